// Command mutants proves that the tests can fail. It puts known bugs back one at
// a time, and requires the simulator's scenarios, or a bounded batch of its
// seeds, to catch each. Arguments choose bugs by name.
//
// A bug reaches the compiler through an overlay: no source file changes, and the
// production code has no switch. A catch counts only if the same scenario or
// seed passes without the bug. What caught a bug last time is tried first.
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
	"time"

	"golang.org/x/sync/errgroup"
)

// patience bounds one command, on the slowest machine.
const patience = 30 * time.Minute

const (
	scenarios = "./internal/harness/sim/scenario"
	simulator = "./internal/harness/sim/cmd/sim"
)

var (
	seeds = flag.Int("seeds", 3000, "how many seeds a bug may survive")
	// seedsOnly shows which bugs the seeds would find by themselves. It is off since seeds take far longer than a scenario:
	// turn it on after changing how they are drawn. The time was not measured. See journal/sharper-seeds.md.
	seedsOnly = flag.Bool("seeds-only", false, "try the seeds in place of the scenarios")

	record = flag.Bool("record", false, "write what caught each bug to "+catchersFile)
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
	known, err := readCatchers(catchersFile)
	if err != nil {
		return err
	}
	failures := make([]error, len(chosen))
	var hunters errgroup.Group
	hunters.SetLimit(*atOnce)
	for i, b := range chosen {
		hunters.Go(func() error {
			by, err := b.hunt(known.of(b))
			if err == nil && by == "" {
				err = errors.New("it survived")
			}
			if err != nil {
				failures[i], by = fmt.Errorf("%s: %w", b.name, err), "NOT CAUGHT"
			} else {
				known.set(b, by)
			}
			_, err = fmt.Printf("%-40s %s\n", b.name, by)
			return err
		})
	}
	err = hunters.Wait()
	if *record {
		err = errors.Join(err, known.write(catchersFile))
	}
	return errors.Join(err, errors.Join(failures...))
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

// hunt returns what catches b, or nothing if b survives. It begins with likely, if there is one.
func (b bug) hunt(likely catcher) (catcher, error) {
	dir, err := os.MkdirTemp("", "larch-mutant")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(dir)
	overlay, err := b.overlay(dir)
	if err != nil {
		return "", err
	}
	seed, bySeed := likely.seed()
	if *seedsOnly && b.unit == "" {
		return failingSeed(overlay, "1", *seeds)
	}
	var by catcher
	if bySeed {
		by, err = failingSeed(overlay, seed, 1)
	} else if likely != "" {
		by, err = b.failingTest(overlay, likely.runFlag())
	}
	if by == "" && err == nil {
		by, err = b.failingTest(overlay, "-failfast")
	}
	if by == "" && err == nil && b.unit == "" {
		by, err = failingSeed(overlay, "1", *seeds)
	}
	return by, err
}

// failingTest returns the first of the tests for b that fails with it, and passes without it.
// Any other failure, of the build above all, is an error.
func (b bug) failingTest(overlay, flag string) (catcher, error) {
	pkg, pattern := scenarios, failedScenario
	if b.unit != "" {
		pkg, pattern = "./internal/"+b.unit, failedTest
	}
	out, err := command("go", "test", "-vet=off", flag, overlay, pkg)
	if err == nil {
		return "", nil
	}
	match := pattern.FindSubmatch(out)
	if match == nil {
		return "", fmt.Errorf("%w\n%s", err, out)
	}
	by := catcher(match[1])
	if out, err := command("go", "test", "-vet=off", by.runFlag(), pkg); err != nil {
		return "", fmt.Errorf("%s fails without it too:\n%s", by, out)
	}
	return by, nil
}

// failingSeed returns a seed, of count from the first, that fails with the overlay and passes without it.
func failingSeed(overlay, first string, count int) (catcher, error) {
	out, err := command("go", "run", overlay, simulator, "span", "--from", first, "--count", fmt.Sprint(count), "--max-failures=1")
	match := failedSeed.FindSubmatch(out)
	onlyLacksRareEvent := match == nil && bytes.Contains(out, []byte("no seed reached"))
	if err == nil || onlyLacksRareEvent {
		return "", nil
	}
	if match == nil {
		return "", fmt.Errorf("%w\n%s", err, out)
	}
	seed := string(match[1])
	if _, err := command("go", "run", simulator, "seed", seed); err != nil {
		return "", fmt.Errorf("seed %s fails without it too", seed)
	}
	return catcher("seed " + seed), nil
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
