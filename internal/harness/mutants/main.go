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
	"slices"
	"strings"
	"time"
)

// patience bounds one command, on the slowest machine.
const patience = 30 * time.Minute

var (
	seeds = flag.Int("seeds", 3000, "how many seeds a bug may survive")
	// both shows which bugs the seeds would find by themselves. It is off since seeds take far longer than a scenario:
	// turn it on after changing how they are drawn. The time was not measured. See journal/sharper-seeds.md.
	both = flag.Bool("both", false, "try the seeds even on a bug that a scenario catches")

	failedScenario = regexp.MustCompile(`--- FAIL: TestScenarios/([\w-]+)`)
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
	for _, name := range names {
		if !slices.ContainsFunc(bugs, func(b bug) bool { return b.name == name }) {
			return fmt.Errorf("there is no bug named %s", name)
		}
	}
	if out, err := command("go", "test", "./internal/harness/sim/scenario"); err != nil {
		return fmt.Errorf("the scenarios fail with no bug put back:\n%s", out)
	}
	var failures []error
	for _, b := range bugs {
		if len(names) > 0 && !slices.Contains(names, b.name) {
			continue
		}
		catchers, err := b.hunt()
		if err == nil && len(catchers) == 0 {
			err = errors.New("it survived")
		}
		if err != nil {
			failures, catchers = append(failures, fmt.Errorf("%s: %w", b.name, err)), []string{"NOT CAUGHT"}
		}
		fmt.Printf("%-30s %s\n", b.name, strings.Join(catchers, ", "))
	}
	return errors.Join(failures...)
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
	if catchers, err = failures(failedScenario, overlay, "./internal/harness/sim/scenario"); err != nil || len(catchers) > 0 && !*both {
		return catchers, err
	}
	seed, err := failingSeed(overlay, filepath.Join(dir, "sim"))
	if seed != "" {
		catchers = append(catchers, "seed "+seed)
	}
	return catchers, err
}

// failures names a package's tests that fail. Any other failure, of the build above all, is an error.
func failures(pattern *regexp.Regexp, overlay, pkg string) (names []string, err error) {
	out, err := command("go", "test", "-vet=off", overlay, pkg)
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
			return nil, fmt.Errorf("%s has %q %d times; bring internal/harness/mutants/bugs.go up to date", e.file, e.old, n)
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
