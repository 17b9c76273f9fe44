package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
)

// A bug is a mistake that Larch could have, and the edits that put it in.
type bug struct {
	name  string
	edits []edit
	// unit names the package whose own tests must catch a bug that no whole cluster shows.
	unit string
}

// steadyUnits are the packages whose catching tests, like the simulator, run on one thread in virtual time.
var steadyUnits = []string{
	"harness/sim", "cluster/rebalancer", "multiraft/readindex", "multiraft/replica", "multiraft/snapshot",
}

// isSteady reports whether the code alone decides if b is caught, however busy the machine is.
func (b bug) isSteady() bool { return b.unit == "" || slices.Contains(steadyUnits, b.unit) }

// testedPackage returns the package whose tests must catch b.
func (b bug) testedPackage() string {
	if b.unit == "" {
		return scenarios
	}
	return "./internal/" + b.unit
}

// An edit replaces text that occurs exactly once in a file under internal.
type edit struct{ file, old, new string }

func before(file, anchor, code string) edit { return edit{file, anchor, code + "\n" + anchor} }

// bugs has every mutant. Each bugs_*.go file adds those of one subject.
var bugs []bug

// register adds some mutants. It returns a value so that a declaration can call it.
func register(more []bug) struct{} {
	bugs = append(bugs, more...)
	return struct{}{}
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
