package main

import (
	"bytes"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
)

// catchersFile has a line for each bug: its name, and the scenario, test or seed that last caught it.
const catchersFile = "internal/harness/mutants/catchers.txt"

// A catcher is a scenario's name, "Histories/N" for a random history, a test's name, or "seed N".
type catcher string

// seed returns the seed that c names, if it names one.
func (c catcher) seed() (string, bool) { return strings.CutPrefix(string(c), "seed ") }

// runFlag returns the flag with which go test runs c alone.
func (c catcher) runFlag() string {
	name := regexp.QuoteMeta(string(c))
	if history, ok := strings.CutPrefix(name, "Histories/"); ok {
		return "-run=^TestRandomHistories$/^" + history + "$"
	}
	if strings.HasPrefix(name, "Test") {
		return "-run=^" + name + "$"
	}
	return "-run=^TestScenarios$/^" + name + "$"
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
