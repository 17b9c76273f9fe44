package main

import (
	"crypto/rand"
	"errors"
	"io"
	"os"
	"path/filepath"
	"syscall"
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

func TestAnExportReplacesNothingButAFile(t *testing.T) {
	t.Chdir(t.TempDir())
	if err := os.WriteFile("counts.csv", []byte("apples,99\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	for _, target := range []string{"counts.csv", ".", "unmounted/counts.csv"} {
		link := rand.Text()
		if err := os.Symlink(target, link); err != nil {
			t.Fatal(err)
		}
		err := writeWhole(link, func(to io.Writer) error { _, err := io.WriteString(to, "apples,3\n"); return err })
		if still, _ := os.Readlink(link); still != target || (err == nil) != (target == "counts.csv") {
			t.Errorf("a link to %s now leads to %q, after %v", target, still, err)
		}
	}
	if got, _ := os.ReadFile("counts.csv"); string(got) != "apples,3\n" {
		t.Errorf("the link's file holds %q", got)
	}
	if info, _ := os.Stat("counts.csv"); info.Mode() != 0o600 {
		t.Errorf("its mode has become %v", info.Mode())
	}
}

func TestAnExportKeepsTheOldFilesOwnerAndMode(t *testing.T) {
	path, owner := filepath.Join(t.TempDir(), "counts.csv"), os.Getuid()
	if owner == 0 {
		owner = 1000
	}
	err := errors.Join(os.WriteFile(path, nil, 0o600), os.Chmod(path, 0o666), os.Chown(path, owner, -1),
		writeWhole(path, func(io.Writer) error { return nil }))
	if err != nil {
		t.Fatal(err)
	}
	info, _ := os.Stat(path)
	if got := info.Sys().(*syscall.Stat_t).Uid; int(got) != owner || info.Mode() != 0o666 {
		t.Errorf("the file is now user %d's, with mode %v", got, info.Mode())
	}
}
