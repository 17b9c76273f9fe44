package main

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"
)

func TestAnExportThatFailsSpoilsNoOtherToTheSameFile(t *testing.T) {
	folder := t.TempDir()
	path := filepath.Join(folder, "counts.csv")
	err := writeWhole(path, func(first io.Writer) error {
		io.WriteString(first, "apples,3\n")
		if writeWhole(path, func(io.Writer) error { return errors.New("interrupted") }) == nil {
			t.Error("the second export succeeded")
		}
		_, err := io.WriteString(first, "pears,0\n")
		return err
	})
	got, _ := os.ReadFile(path)
	files, _ := os.ReadDir(folder)
	if err != nil || string(got) != "apples,3\npears,0\n" || len(files) != 1 {
		t.Errorf("the first ended with %v, and left %q in %v", err, got, files)
	}
}
