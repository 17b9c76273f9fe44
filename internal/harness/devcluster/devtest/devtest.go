// Package devtest gives a test the larch binary, and clusters that end with it.
//
// The binary is built without cgo, as it ships, and with the environment's GOFLAGS. GOFLAGS=-race puts the
// nodes themselves under the race detector, which needs cgo. Under -short these tests are skipped.
package devtest

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/harness/devcluster"
)

const (
	startTimeout    = 2 * time.Minute
	nodeMemoryBytes = 512 << 20
	nodeCores       = 2
)

var builds sync.Map // build tags → func() (string, error)

// Binary builds cmd/larch with some build tags, once, and returns its path.
func Binary(t testing.TB, tags ...string) string {
	t.Helper()
	if testing.Short() {
		t.Skip("runs real processes")
	}
	once, _ := builds.LoadOrStore(strings.Join(tags, ","), sync.OnceValues(func() (string, error) { return build(tags) }))
	path, err := once.(func() (string, error))()
	if err != nil {
		t.Fatal(err)
	}
	return path
}

// build keeps its output under bin/, where the tests of other packages find it up to date.
func build(tags []string) (string, error) {
	out, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}", "github.com/larchkv/larch").Output()
	if err != nil {
		return "", fmt.Errorf("finding the module: %w", err)
	}
	root := strings.TrimSpace(string(out))
	name, cgo := append([]string{"test"}, tags...), "CGO_ENABLED=0"
	if strings.Contains(os.Getenv("GOFLAGS"), "-race") {
		name, cgo = append(name, "race"), "CGO_ENABLED=1" // make test runs both kinds at once
	}
	dir := filepath.Join(root, "bin", strings.Join(name, "-"))
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return "", err
	}
	lock, err := os.Open(dir)
	if err != nil {
		return "", err
	}
	defer lock.Close()
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX); err != nil {
		return "", err
	}
	path := filepath.Join(dir, "larch")
	args := []string{"build", "-buildvcs=false", "-o", path}
	if len(tags) > 0 { // even an empty -tags would override those in GOFLAGS
		args = append(args, "-tags", strings.Join(tags, ","))
	}
	cmd := exec.Command("go", append(args, "./cmd/larch")...)
	cmd.Dir, cmd.Env = root, append(os.Environ(), cgo)
	if out, err := cmd.CombinedOutput(); err != nil {
		return "", fmt.Errorf("building larch: %w\n%s", err, out)
	}
	return path, nil
}

// Start runs an initialized cluster of small nodes until the test ends. The test
// fails if by then a node has ended by itself and has not been started again, or was ever broken.
func Start(t testing.TB, cfg devcluster.Config) *devcluster.Cluster {
	t.Helper()
	c := Launch(t, cfg)
	ctx, cancel := context.WithTimeout(t.Context(), startTimeout)
	defer cancel()
	if err := c.Init(ctx); err != nil {
		t.Fatal(err)
	}
	return c
}

// Launch is Start without initializing the cluster.
func Launch(t testing.TB, cfg devcluster.Config) *devcluster.Cluster {
	t.Helper()
	if cfg.Binary == "" {
		cfg.Binary = Binary(t)
	}
	if cfg.Dir == "" {
		cfg.Dir = t.TempDir()
	}
	if cfg.MemoryBytes == 0 {
		cfg.MemoryBytes = nodeMemoryBytes
	}
	if cfg.Cores == 0 {
		cfg.Cores = nodeCores
	}
	cfg.Env = append([]string{"GORACE=halt_on_error=1 atexit_sleep_ms=0"}, cfg.Env...)
	c, err := devcluster.Launch(cfg)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		c.Close()
		for _, n := range c.Nodes() {
			if err := n.Crashed(); err != nil {
				t.Error(err)
			} else if t.Failed() {
				t.Logf("the log of node %d ends with:\n%s", n.Index+1, n.LogTail())
			}
		}
	})
	return c
}
