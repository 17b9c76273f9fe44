package datadir

import (
	"errors"
	"log/slog"
	"os"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchkv/larch/internal/base/observe"
)

// unsureFS cannot say whether one file exists.
type unsureFS struct {
	vfs.FS
	path string
}

func (u unsureFS) Stat(path string) (vfs.FileInfo, error) {
	if path == u.path {
		return nil, syscall.EIO
	}
	return u.FS.Stat(path)
}

func TestAFileOfWhichTheDiskCannotTellIsNotTakenToBeAbsent(t *testing.T) {
	for _, name := range []string{labelFile, logDir, damagedFile} {
		m := newMachine(t)
		before := m.Identity()
		m.stop()
		_, err := Open(Config{
			FS: unsureFS{m.disk.Mount(nil), "/data/" + name}, Dir: "/data", Marks: m.marks, Runtime: m.Spawn(0),
			Observer: observe.Nobody{}, Logger: slog.New(slog.DiscardHandler), MemoryBytes: 8 << 20, SegmentBytes: 4 << 10,
		})
		if !errors.Is(err, syscall.EIO) || errors.Is(err, ErrCorrupt) {
			t.Fatalf("with no word on %s, the opening ended with %v", name, err)
		}
		m.disk.Unmount()
		if must(t, m.start()); m.Identity().Store != before.Store {
			t.Errorf("after a passing error on %s, the store is %v and not %v", name, m.Identity().Store, before.Store)
		}
	}
}

// unlistable is a disk whose root may be passed through, and not opened.
type unlistable struct{ vfs.FS }

func (u unlistable) OpenDir(name string) (vfs.File, error) {
	if name == "/" {
		return nil, os.ErrPermission
	}
	return u.FS.OpenDir(name)
}

func TestAFolderOpensUnderAParentThatCannotBeListed(t *testing.T) {
	m := newMachine(t)
	m.stop()
	m.wrap = func(fs vfs.FS) vfs.FS { return unlistable{fs} }
	must(t, m.start())
}
