package main

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

func TestEveryBugStillApplies(t *testing.T) {
	for _, b := range bugs {
		if _, err := b.apply("../.."); err != nil {
			t.Errorf("%s: %v", b.name, err)
		}
	}
}

func TestTheIndexCitesOnlyWhatExists(t *testing.T) {
	page := read(t, "README.md")
	for _, name := range regexp.MustCompile("`(\\w+(?:-\\w+)+)`").FindAllStringSubmatch(page, -1) {
		_, err := os.Stat("../sim/scenario/testdata/" + name[1])
		if err != nil && !slices.ContainsFunc(bugs, func(b bug) bool { return b.name == name[1] }) {
			t.Errorf("%s is neither a scenario nor a mutant", name[1])
		}
	}
	for _, name := range regexp.MustCompile("`(\\w+)\\.(Test\\w+)`").FindAllStringSubmatch(page, -1) {
		files, _ := filepath.Glob("../../*/" + name[1] + "/*_test.go") // the pattern is well formed
		if !slices.ContainsFunc(files, func(file string) bool { return strings.Contains(read(t, file), "func "+name[2]+"(") }) {
			t.Errorf("there is no test %s", name[0])
		}
	}
}

func read(t *testing.T, path string) string {
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}
