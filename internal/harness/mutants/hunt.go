package main

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"time"
)

// patience bounds one command, on the slowest machine.
const patience = 30 * time.Minute

const (
	scenarios = "./internal/harness/sim/scenario"
	simulator = "./internal/harness/sim/cmd/sim"
)

var (
	failedScenario = regexp.MustCompile(`--- FAIL: (?:TestScenarios/|TestRandom)(Histories/\d+|[a-z\d][\w-]*)`)
	failedTest     = regexp.MustCompile(`(?m)^--- FAIL: (\w+)`)
	failedSeed     = regexp.MustCompile(`(?m)^seed (\d+) failed`)
)

// searchingSeeds is held during a search, which takes every core and a heap for each.
var searchingSeeds sync.Mutex

// A hunt looks for what catches one bug. Each of its attempts returns a catcher, or nothing if the bug survives it.
type hunt struct {
	bug
	dir     string // for its files
	overlay string // the flag that puts the bug in
	cache   buildCache
}

type attempt func() (catcher, error)

// findCatcher returns what catches b, or nothing if b survives. It begins with likely, if there is one.
func (b bug) findCatcher(likely catcher, cache buildCache) (catcher, error) {
	dir, err := os.MkdirTemp("", "larch-mutant")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(dir)
	overlay, err := b.overlay(dir)
	if err != nil {
		return "", err
	}
	if cache, err = cache.fork(filepath.Join(dir, "cache")); err != nil {
		return "", err
	}
	for _, try := range (hunt{b, dir, overlay, cache}).plan(likely) {
		if by, err := try(); by != "" || err != nil {
			return by, err
		}
	}
	return "", nil
}

// plan orders the attempts. Any change of the code moves the seeds and the random histories, so when one of those no
// longer catches its bug, others of its kind come next.
func (h hunt) plan(likely catcher) []attempt {
	allTests := h.tests("-failfast")
	seed, bySeed := likely.seed()
	_, byHistory := likely.history()
	switch {
	case h.unit != "" && likely == "":
		return []attempt{allTests}
	case h.unit != "":
		return []attempt{h.tests(likely.testFlags()...), allTests}
	case *seedsOnly:
		return []attempt{h.searchSeeds}
	case likely == "":
		return []attempt{allTests, h.searchSeeds}
	case bySeed:
		return []attempt{func() (catcher, error) { return h.failingSeed(seed, seed) }, h.searchSeeds, allTests}
	case byHistory:
		usual, more := h.tests(historyFlags(0, 12)...), h.tests(historyFlags(12, 100)...)
		return []attempt{h.tests(likely.testFlags()...), usual, more, allTests, h.searchSeeds}
	default:
		return []attempt{h.tests(likely.testFlags()...), allTests, h.searchSeeds}
	}
}

// tests looks for a test, of those that the flags choose, that fails with the bug and passes without it.
// Any other failure, of the build above all, is an error.
func (h hunt) tests(flags ...string) attempt {
	pkg, pattern := h.testedPackage(), failedScenario
	if h.unit != "" {
		pattern = failedTest
	}
	return func() (catcher, error) {
		out, err := h.cache.command("go", append([]string{"test", "-vet=off", h.overlay, pkg}, flags...)...)
		if err == nil {
			return "", nil
		}
		err = fmt.Errorf("%w\n%s", err, out)
		for _, match := range pattern.FindAllSubmatch(out, -1) {
			by := catcher(match[1])
			out, failure := h.cache.command("go", append([]string{"test", "-vet=off", pkg}, by.testFlags()...)...)
			if failure == nil {
				return by, nil
			}
			err = fmt.Errorf("%s fails without it too:\n%s", by, out)
		}
		return "", err
	}
}

func (h hunt) searchSeeds() (catcher, error) {
	searchingSeeds.Lock()
	defer searchingSeeds.Unlock()
	return h.failingSeed(1, *seeds)
}

// failingSeed returns the lowest seed, from first to last, that fails with the bug.
func (h hunt) failingSeed(first, last int) (catcher, error) {
	mutant := filepath.Join(h.dir, "sim")
	if out, err := h.cache.command("go", "build", "-o", mutant, h.overlay, simulator); err != nil {
		return "", fmt.Errorf("%w\n%s", err, out)
	}
	return lowestFailingSeed(h.cache.command, mutant, first, last)
}

// lowestFailingSeed runs the seeds on a simulator that has a bug. A seed that fails without the bug too is an error:
// it has found one in the real code.
func lowestFailingSeed(run func(string, ...string) ([]byte, error), mutant string, first, last int) (catcher, error) {
	out, err := run(mutant, "span", fmt.Sprint("--from=", first), fmt.Sprint("--count=", last-first+1), "--max-failures=1")
	failed := failedSeeds(out)
	if len(failed) == 0 {
		if onlyLacksRareEvent := bytes.Contains(out, []byte("no seed reached")); err != nil && !onlyLacksRareEvent {
			return "", fmt.Errorf("%w\n%s", err, out)
		}
		return "", nil
	}
	seed := slices.Min(failed) // every seed before it has run, but timing decides which of the later ones have
	if out, err := run("go", "run", simulator, "seed", fmt.Sprint(seed)); err != nil {
		return "", fmt.Errorf("seed %d fails without it too: %w\n%s", seed, err, out)
	}
	return catcher(fmt.Sprint("seed ", seed)), nil
}

func failedSeeds(spanOutput []byte) (failed []int) {
	for _, match := range failedSeed.FindAllSubmatch(spanOutput, -1) {
		seed, _ := strconv.Atoi(string(match[1])) // the pattern takes only digits
		failed = append(failed, seed)
	}
	return failed
}

// command runs a program that builds in c.
func (c buildCache) command(name string, args ...string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	cmd := exec.CommandContext(ctx, name, args...)
	cmd.Env = append(os.Environ(), "CGO_ENABLED=0")
	if c != "" {
		cmd.Env = append(cmd.Env, "GOCACHE="+string(c))
	}
	return cmd.CombinedOutput()
}
