package statedb

import (
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchkv/larch/internal/sys/pread"
)

// A tableFile is one of Pebble's tables, open for reading. It has a descriptor only during a read.
//
// Pebble keeps every table that an iterator or a compaction spans open, whatever its MaxOpenFiles, and a nearly full
// disk can leave thousands of layers. Tables are read seldom and in large blocks, so opening one for each read costs
// little. Pebble deletes no table that it has open.
type tableFile struct {
	vfs.File // nil, since Pebble calls no other method on a table that it reads
	fs       vfs.FS
	name     string
}

// with opens the file for one use.
func (t tableFile) with(use func(vfs.File) error) error {
	f, err := t.fs.Open(t.name)
	if err != nil {
		return pauseIfFull(err)
	}
	if err := use(f); err != nil {
		_ = f.Close()
		return err // as it is, since callers compare it with io.EOF
	}
	return f.Close()
}

func (t tableFile) ReadAt(p []byte, offset int64) (n int, _ error) {
	err := t.with(func(f vfs.File) (err error) {
		n, err = f.ReadAt(p, offset)
		return err
	})
	return n, pread.Mark(t.name, err)
}

func (t tableFile) Prefetch(offset, length int64) error {
	return t.with(func(f vfs.File) error { return f.Prefetch(offset, length) })
}

func (t tableFile) Stat() (vfs.FileInfo, error) { return t.fs.Stat(t.name) }
func (t tableFile) Fd() uintptr                 { return vfs.InvalidFd }
func (t tableFile) Close() error                { return nil }

// readingFS bounds the descriptors and the memory that Pebble takes to read its files. It changes none of them.
type readingFS struct {
	vfs.FS
	cfg Config
}

func (fs readingFS) Unwrap() vfs.FS { return fs.FS }

func (fs readingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	switch base := fs.PathBase(name); {
	case strings.HasSuffix(base, ".sst"):
		if _, err := fs.Stat(name); err != nil { // Pebble recognises a lost table only by a failure to open it
			return nil, err
		}
		return tableFile{fs: fs.FS, name: name}, nil
	case strings.HasPrefix(base, "MANIFEST-"):
		return fs.openManifest(name)
	}
	return fs.openStream(name, options...)
}

// A streamFile is one of Pebble's other files, which it reads from start to end.
type streamFile struct {
	vfs.File
	name string
}

func (f streamFile) Read(p []byte) (int, error) {
	n, err := f.File.Read(p)
	return n, pread.Mark(f.name, err)
}

func (fs readingFS) openStream(name string, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := fs.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	return streamFile{f, name}, nil
}

func (fs readingFS) openManifest(name string) (vfs.File, error) {
	f, err := fs.openStream(name)
	if err != nil {
		return nil, err
	}
	if info, err := f.Stat(); err != nil || info.Size() <= longManifestBytes {
		return f, nil
	}
	defer f.Close()
	return condenseManifest(fs.cfg, f)
}
