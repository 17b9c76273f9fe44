//go:build sdk

// Package test holds the client packages to one set of expectations. Run it with make test-sdk, which builds the wheel
// and the tarball first. They are installed outside the checkout, and every test uses those installations.
//
// Each language has a small driver that turns lines of JSON into calls. So a test is written once, here, and runs
// through the blocking Python client, the asyncio client and the TypeScript client.
package test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/harness/devcluster"
	"github.com/larchkv/larch/internal/harness/devcluster/devtest"
)

// waitLimit is the longest that Larch promises anything to take.
const waitLimit = time.Minute

var (
	checkout string // the top of the repository
	outside  string // the folder in which the packages are installed and run
)

func TestMain(m *testing.M) {
	var errCheckout, errOutside error
	checkout, errCheckout = filepath.Abs("../..")
	outside, errOutside = os.MkdirTemp("", "larch-sdk")
	// A test mostly waits, but the three nodes of a cluster must be scheduled in time to hear each other.
	errFlag := flag.Set("test.parallel", strconv.Itoa(min(max(2, runtime.GOMAXPROCS(0)/2), 6)))
	if err := errors.Join(errCheckout, errOutside, errFlag); err != nil {
		log.Fatal(err)
	}
	defer os.RemoveAll(outside)
	m.Run()
}

var errNotBuilt = errors.New("its package was not built, for want of tools; see the output of sdk/tools.sh")

func built(pattern string) (string, error) {
	found, err := filepath.Glob(filepath.Join(checkout, "out/sdk/packages", pattern))
	if len(found) != 1 {
		return "", errors.Join(errNotBuilt, err)
	}
	return found[0], nil
}

func runOutside(name string, args ...string) error {
	cmd := exec.Command(name, args...)
	cmd.Dir = outside
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%v: %w\n%s", cmd, err, out)
	}
	return nil
}

// installPython installs the wheel beside the interpreter's own redis-py, and returns that interpreter.
var installPython = sync.OnceValues(func() (string, error) {
	wheel, err := built("*.whl")
	if err != nil {
		return "", err
	}
	path, err := os.ReadFile(filepath.Join(checkout, "out/sdk/python-path"))
	if err != nil {
		return "", err
	}
	python := strings.TrimSpace(string(path))
	return python, runOutside(python, "-m", "pip", "install", "--no-index", "--no-deps", "--target", "site", wheel)
})

// installNode installs the tarball with its dependencies. It copies the scripts there too, since Node looks for
// packages beside the script that imports them.
var installNode = sync.OnceValue(func() error {
	tarball, err := built("*.tgz")
	if err != nil {
		return err
	}
	return errors.Join(
		runOutside("npm", "install", "--prefix", outside, "--prefer-offline", "--no-audit", "--no-fund", tarball),
		os.CopyFS(outside, os.DirFS(filepath.Join(checkout, "sdk/typescript/test"))),
		runOutside("cp", filepath.Join(checkout, "examples/node/checkout.mjs"), outside),
	)
})

// needs skips a test whose package could not be built, unless SDK_REQUIRED forbids that.
func needs(t testing.TB, installErr error) {
	t.Helper()
	if errors.Is(installErr, errNotBuilt) && os.Getenv("SDK_REQUIRED") == "" {
		t.Skip(installErr)
	}
	must(t, installErr)
}

// python returns a command that runs a script, named from the top of the repository, with the installed package.
func python(t testing.TB, script string, args ...string) *exec.Cmd {
	t.Helper()
	interpreter, err := installPython()
	needs(t, err)
	cmd := program(t, interpreter, append([]string{"-B", filepath.Join(checkout, script)}, args...)...)
	cmd.Env = append(cmd.Env, "PYTHONPATH="+filepath.Join(outside, "site"))
	return cmd
}

// node returns a command that runs one of the scripts which installNode has copied.
func node(t testing.TB, script string, args ...string) *exec.Cmd {
	t.Helper()
	needs(t, installNode())
	return program(t, "node", append([]string{script}, args...)...)
}

func program(t testing.TB, name string, args ...string) *exec.Cmd {
	ctx, cancel := context.WithTimeout(context.Background(), 10*waitLimit)
	t.Cleanup(cancel)
	cmd := exec.CommandContext(ctx, name, args...)
	cmd.Dir, cmd.Env = outside, os.Environ()
	return cmd
}

// output runs a command that must succeed, and returns what it printed.
func output(t testing.TB, cmd *exec.Cmd) string {
	t.Helper()
	var complaints strings.Builder
	cmd.Stderr = &complaints
	out, err := cmd.Output()
	if err != nil {
		t.Fatalf("%v: %v\n%s%s", cmd, err, out, &complaints)
	}
	return string(out)
}

// larch runs a verb of the command line.
func larch(t testing.TB, args ...string) string {
	t.Helper()
	return strings.TrimSpace(output(t, program(t, devtest.Binary(t), args...)))
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// eventually waits until check has no objection.
func eventually(t *testing.T, check func() error) {
	t.Helper()
	deadline := time.Now().Add(waitLimit)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			t.Fatalf("after %v: %v", waitLimit, err)
		}
		time.Sleep(50 * time.Millisecond)
	}
}

func redisPorts(c *devcluster.Cluster) (addresses []string) {
	for _, n := range c.Nodes() {
		addresses = append(addresses, n.Resp)
	}
	return addresses
}

func dial(t *testing.T, c *devcluster.Cluster) *client.Client {
	t.Helper()
	dialled, err := client.Dial(t.Context(), c.Addrs(), client.WithTimeout(waitLimit))
	must(t, err)
	t.Cleanup(func() { dialled.Close() })
	return dialled
}

func TestWhatOnlyOneLanguageHas(t *testing.T) {
	t.Parallel()
	addresses := "SDK_ADDRESSES=" + devtest.Start(t, devcluster.Config{Nodes: 1}).Node(0).Resp
	run := func(t *testing.T, cmd *exec.Cmd) {
		cmd.Env = append(cmd.Env, addresses)
		output(t, cmd)
	}
	t.Run("python", func(t *testing.T) { run(t, python(t, "sdk/python/tests/test_python.py")) })
	t.Run("javascript", func(t *testing.T) { run(t, node(t, "javascript.test.mjs")) })
	t.Run("typescript's declarations", func(t *testing.T) {
		tools := filepath.Join(checkout, "sdk/typescript/node_modules")
		run(t, node(t, tools+"/typescript/bin/tsc", "--noEmit", "--strict", "--skipLibCheck", "--module", "nodenext",
			"--typeRoots", tools+"/@types", "types.mts"))
	})
}

func BenchmarkBesideTheBareLibraries(b *testing.B) {
	address := devtest.Start(b, devcluster.Config{}).Node(0).Resp
	for b.Loop() {
		fmt.Print("\n", output(b, python(b, "sdk/python/tests/bench.py", address)))
		fmt.Print(output(b, node(b, "bench.mjs", address)))
	}
}
