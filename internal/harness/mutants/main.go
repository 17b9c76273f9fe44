// Command mutants proves that the tests can fail. It puts known bugs back one at
// a time, and requires the simulator's scenarios, or a bounded batch of its
// seeds, to catch each. Arguments choose bugs by name.
//
// A bug reaches the compiler through an overlay: no source file changes, and the
// production code has no switch. A catch counts only if the same scenario or
// seed passes without the bug.
package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
)

// patience bounds one command, on the slowest machine.
const patience = 30 * time.Minute

const scenarios = "./internal/harness/sim/scenario"

var (
	seeds = flag.Int("seeds", 3000, "how many seeds a bug may survive")
	// both shows which bugs the seeds would find by themselves. It is off since seeds take far longer than a scenario:
	// turn it on after changing how they are drawn. The time was not measured. See journal/sharper-seeds.md.
	both = flag.Bool("both", false, "try the seeds even on a bug that a scenario catches")

	atOnce = flag.Int("j", max(1, runtime.NumCPU()/4), "how many bugs to try side by side")
	share  = flag.String("share", "0/1", "try only the Kth of every N bugs, given as K/N; K may be any number, such as the count of commits")

	failedScenario = regexp.MustCompile(`--- FAIL: (?:TestScenarios/|TestRandom)(Histories/\d+|[a-z\d][\w-]*)`)
	failedTest     = regexp.MustCompile(`(?m)^--- FAIL: (\w+)`)
	failedSeed     = regexp.MustCompile(`(?m)^seed (\d+) failed`)
)

func main() {
	flag.Parse()
	if err := run(flag.Args()); err != nil {
		fmt.Fprintln(os.Stderr, "mutants:", err)
		os.Exit(1)
	}
}

func run(names []string) error {
	chosen, err := choose(names)
	if err != nil {
		return err
	}
	if out, err := command("go", "test", scenarios); err != nil {
		return fmt.Errorf("the scenarios fail with no bug put back:\n%s", out)
	}
	failures := make([]error, len(chosen))
	var hunters errgroup.Group
	hunters.SetLimit(*atOnce)
	for i, b := range chosen {
		hunters.Go(func() error {
			catchers, err := b.hunt()
			if err == nil && len(catchers) == 0 {
				err = errors.New("it survived")
			}
			if err != nil {
				failures[i], catchers = fmt.Errorf("%s: %w", b.name, err), []string{"NOT CAUGHT"}
			}
			_, err = fmt.Printf("%-30s %s\n", b.name, strings.Join(catchers, ", "))
			return err
		})
	}
	return errors.Join(hunters.Wait(), errors.Join(failures...))
}

// choose returns the named bugs, or all if none is named, thinned out as -share says.
func choose(names []string) ([]bug, error) {
	var k, n uint
	if _, err := fmt.Sscanf(*share, "%d/%d", &k, &n); err != nil || n == 0 {
		return nil, fmt.Errorf("-share must be K/N, not %q", *share)
	}
	for _, name := range names {
		if !slices.ContainsFunc(bugs, func(b bug) bool { return b.name == name }) {
			return nil, fmt.Errorf("there is no bug named %s", name)
		}
	}
	var chosen []bug
	for i, b := range bugs {
		named := len(names) == 0 || slices.Contains(names, b.name)
		if named && uint(i)%n == k%n {
			chosen = append(chosen, b)
		}
	}
	return chosen, nil
}

// hunt returns the scenarios, the seed or the tests that catch b.
func (b bug) hunt() (catchers []string, err error) {
	dir, err := os.MkdirTemp("", "larch-mutant")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	overlay, err := b.overlay(dir)
	if err != nil {
		return nil, err
	}
	if b.unit != "" {
		if out, err := command("go", "test", "./internal/"+b.unit); err != nil {
			return nil, fmt.Errorf("its tests fail without it:\n%s", out)
		}
		return failures(failedTest, overlay, "./internal/"+b.unit)
	}
	if catchers, err = failures(failedScenario, overlay, scenarios); err != nil || len(catchers) > 0 && !*both {
		return catchers, err
	}
	seed, err := failingSeed(overlay, filepath.Join(dir, "sim"))
	if seed != "" {
		catchers = append(catchers, "seed "+seed)
	}
	return catchers, err
}

// failures names the first of a package's tests that fail. Any other failure, of the build above all, is an error.
func failures(pattern *regexp.Regexp, overlay, pkg string) (names []string, err error) {
	out, err := command("go", "test", "-vet=off", "-failfast", overlay, pkg)
	for _, match := range pattern.FindAllSubmatch(out, -1) {
		names = append(names, string(match[1]))
	}
	if err != nil && names == nil {
		return nil, fmt.Errorf("%w\n%s", err, out)
	}
	return names, nil
}

func failingSeed(overlay, binary string) (string, error) {
	const sim = "./internal/harness/sim/cmd/sim"
	if out, err := command("go", "build", overlay, "-o", binary, sim); err != nil {
		return "", fmt.Errorf("%w\n%s", err, out)
	}
	out, _ := command(binary, "span", fmt.Sprint("--count=", *seeds), "--max-failures=1")
	match := failedSeed.FindSubmatch(out)
	if match == nil {
		return "", nil
	}
	seed := string(match[1])
	if _, err := command("go", "run", sim, "seed", seed); err != nil {
		return "", fmt.Errorf("seed %s fails without it too", seed)
	}
	return seed, nil
}

// apply returns the files that b changes, by path.
func (b bug) apply(internal string) (map[string][]byte, error) {
	files := map[string][]byte{}
	for _, e := range b.edits {
		path := filepath.Join(internal, e.file)
		text, ok := files[path]
		if !ok {
			var err error
			if text, err = os.ReadFile(path); err != nil {
				return nil, err
			}
		}
		if n := bytes.Count(text, []byte(e.old)); n != 1 {
			return nil, fmt.Errorf("%s has %q %d times; bring the mutant up to date", e.file, e.old, n)
		}
		files[path] = bytes.Replace(text, []byte(e.old), []byte(e.new), 1)
	}
	return files, nil
}

// overlay writes the changed files to dir, and returns the flag that makes the compiler read them.
func (b bug) overlay(dir string) (string, error) {
	files, err := b.apply("internal")
	replace := map[string]string{}
	for path, text := range files {
		replace[path] = filepath.Join(dir, fmt.Sprint(len(replace), ".go"))
		err = errors.Join(err, os.WriteFile(replace[path], text, 0o600))
	}
	index, _ := json.Marshal(map[string]any{"Replace": replace}) // strings cannot fail
	path := filepath.Join(dir, "overlay.json")
	return "-overlay=" + path, errors.Join(err, os.WriteFile(path, index, 0o600))
}

func command(name string, args ...string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	cmd := exec.CommandContext(ctx, name, args...)
	cmd.Env = append(os.Environ(), "CGO_ENABLED=0")
	return cmd.CombinedOutput()
}
