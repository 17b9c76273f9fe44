package spares

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchkv/larch/internal/harness/sim/disk"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// write makes a file and its name durable.
func write(t *testing.T, s *Shelf, path, text string, expectedBytes int64) {
	t.Helper()
	f, err := s.Create(path, expectedBytes)
	must(t, err)
	_, err = f.Write([]byte(text))
	must(t, errors.Join(err, f.SyncData(), f.Close()))
	dir, err := s.fs.OpenDir("/")
	must(t, err)
	must(t, dir.Sync())
}

// stocked returns a shelf whose spares have those sizes, and are named by them.
func stocked(t *testing.T, fs vfs.FS, limitBytes int64, sizes ...int) *Shelf {
	s := NewShelf(fs)
	s.SetLimit(limitBytes)
	for _, size := range sizes {
		write(t, s, fmt.Sprint("/", size), strings.Repeat("o", size), 0)
		s.Add(fmt.Sprint("/", size), int64(size))
	}
	must(t, s.Sweep())
	return s
}

func requireFiles(t *testing.T, fs vfs.FS, want string) {
	t.Helper()
	names, err := fs.List("/")
	if slices.Sort(names); err != nil || strings.Join(names, " ") != want {
		t.Fatalf("the folder has %q, and should have %q; %v", names, want, err)
	}
}

func TestANewFileTakesTheNearestSpareAndKeepsNoneOfItsBytes(t *testing.T) {
	for _, size := range []int{0, 60, 110, 150} {
		d, text := disk.New(), strings.Repeat("n", size)
		s := stocked(t, d.Mount(nil), 1000, 80, 110, 120)
		write(t, s, "/new", text, 100)
		requireFiles(t, s.fs, "120 80 new")
		if d.LoseUnsynced(); string(d.Contents("/new")) != text {
			t.Errorf("after a power cut, a file of %d bytes has %q", size, d.Contents("/new"))
		}
	}
}

func TestASpareOfAnotherSizeIsLeftAlone(t *testing.T) {
	s := stocked(t, disk.New().Mount(nil), 1000, 10, 200)
	write(t, s, "/new", "n", 100)
	requireFiles(t, s.fs, "10 200 new")
}

func TestTheOldestSparesGoBeyondTheLimit(t *testing.T) {
	s := stocked(t, disk.New().Mount(nil), 60, 40, 30, 20, 0)
	requireFiles(t, s.fs, "0 20 30")
	s.SetLimit(0)
	must(t, s.Sweep())
	requireFiles(t, s.fs, "")
}

func TestAFileSystemThatCannotTruncateHasNoSpares(t *testing.T) {
	requireFiles(t, stocked(t, vfs.NewMem(), 1000, 100).fs, "")
}

func TestASpareThatSomebodyHasDeletedIsNoLoss(t *testing.T) {
	s := stocked(t, disk.New().Mount(nil), 1000, 100)
	must(t, s.fs.Remove("/100"))
	write(t, s, "/new", "n", 100)
	requireFiles(t, s.fs, "new")
}

func TestASpareThatSomebodyHasLengthenedIsCutToo(t *testing.T) {
	d, text := disk.New(), strings.Repeat("n", 100)
	s := stocked(t, d.Mount(nil), 1000, 100)
	write(t, s, "/100", strings.Repeat("o", 200), 0)
	if write(t, s, "/new", text, 100); string(d.Contents("/new")) != text {
		t.Errorf("the file has %q", d.Contents("/new"))
	}
}

func TestASpareThatCannotBeReusedIsDeleted(t *testing.T) {
	s := stocked(t, disk.New().Mount(func(op disk.Op, path string) error {
		if op == disk.Name && path == "/new" {
			return syscall.ENOSPC
		}
		return nil
	}), 1000, 100)
	if _, err := s.Create("/new", 100); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("got %v", err)
	}
	requireFiles(t, s.fs, "")
}
