package main

import (
	"bytes"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
)

// catchersFile has a line for each bug: its name, and the scenario, test or seed that last caught it.
const catchersFile = "internal/harness/mutants/catchers.txt"

// A catcher is a scenario's name, "Histories/N" for a random history, a test's name, or "seed N".
type catcher string

// seed returns the seed that c names, if it names one.
func (c catcher) seed() (int, bool) { return c.numberAfter("seed ") }

// history returns the random history that c names, if it names one.
func (c catcher) history() (int, bool) { return c.numberAfter("Histories/") }

func (c catcher) numberAfter(prefix string) (int, bool) {
	rest, hasPrefix := strings.CutPrefix(string(c), prefix)
	number, err := strconv.Atoi(rest)
	return number, hasPrefix && err == nil
}

// testFlags returns the flags with which go test runs c alone.
func (c catcher) testFlags() []string {
	if history, ok := c.history(); ok {
		return historyFlags(history, 1)
	}
	name := regexp.QuoteMeta(string(c))
	if strings.HasPrefix(name, "Test") {
		return []string{"-run=^" + name + "$"}
	}
	return []string{"-run=^TestScenarios$/^" + name + "$"}
}

func historyFlags(first, count int) []string {
	return []string{"-run=^TestRandomHistories$", fmt.Sprint("-first-story=", first), fmt.Sprint("-stories=", count)}
}

// catchers remembers what caught each bug. It only decides what is tried first, so a stale line costs time and no more.
type catchers struct {
	mu    sync.Mutex
	byBug map[string]catcher
}

func readCatchers(path string) (*catchers, error) {
	text, err := os.ReadFile(path)
	known := &catchers{byBug: map[string]catcher{}}
	for line := range strings.Lines(string(text)) {
		name, by, _ := strings.Cut(strings.TrimSpace(line), " ")
		known.byBug[name] = catcher(by)
	}
	return known, err
}

func (c *catchers) of(b bug) catcher {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.byBug[b.name]
}

func (c *catchers) set(b bug, by catcher) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.byBug[b.name] = by
}

// write saves the catchers of the bugs that still exist.
func (c *catchers) write(path string) error {
	var lines [][]byte
	for _, b := range bugs {
		if by := c.of(b); by != "" {
			lines = append(lines, fmt.Appendln(nil, b.name, by))
		}
	}
	slices.SortFunc(lines, bytes.Compare)
	return os.WriteFile(path, bytes.Join(lines, nil), 0o644)
}
