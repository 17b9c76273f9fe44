package main

import (
	"go/ast"
	"go/build"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// A bug's new text can name something that has since gone, though its old text is still there.
func TestEveryBugOfOnePackageStillCompiles(t *testing.T) {
	if testing.Short() {
		t.Skip("slow under the race detector")
	}
	c := newChecker(t)
	for _, b := range bugs {
		edited, _ := b.apply("../..") // TestEveryBugStillApplies reports that
		dir := filepath.Dir(b.edits[0].file)
		if slices.ContainsFunc(b.edits, func(e edit) bool { return filepath.Dir(e.file) != dir }) {
			continue // one of its packages may use what it adds to another
		}
		if err := c.check(filepath.Join("../..", dir), edited); err != nil {
			t.Errorf("%s: %v", b.name, err)
		}
	}
}

// A checker checks the types of one package at a time, against the others as they are without any bug.
type checker struct {
	positions *token.FileSet
	config    types.Config
	unedited  map[string]*ast.File
}

func newChecker(t *testing.T) *checker {
	list, err := exec.Command("go", "list", "-export", "-deps", "-f={{.ImportPath}} {{.Export}}",
		"../../...").Output()
	if err != nil {
		t.Fatal(err)
	}
	exports := map[string]string{}
	for line := range strings.Lines(string(list)) {
		path, file, _ := strings.Cut(strings.TrimSpace(line), " ")
		exports[path] = file
	}
	c := &checker{positions: token.NewFileSet(), unedited: map[string]*ast.File{}}
	c.config.Importer = importer.ForCompiler(c.positions, "gc", func(path string) (io.ReadCloser, error) {
		return os.Open(exports[path])
	})
	return c
}

func (c *checker) check(dir string, edited map[string][]byte) error {
	pkg, err := build.ImportDir(dir, 0)
	if err != nil {
		return err
	}
	files := make([]*ast.File, len(pkg.GoFiles))
	for i, name := range pkg.GoFiles {
		path := filepath.Join(dir, name)
		if text, isEdited := edited[path]; isEdited {
			files[i], err = parser.ParseFile(c.positions, path, text, parser.SkipObjectResolution)
		} else if files[i] = c.unedited[path]; files[i] == nil {
			files[i], err = parser.ParseFile(c.positions, path, nil, parser.SkipObjectResolution)
			c.unedited[path] = files[i]
		}
		if err != nil {
			return err
		}
	}
	_, err = c.config.Check(dir, c.positions, files, nil)
	return err
}
