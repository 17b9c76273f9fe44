package state

import (
	"errors"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchkv/larch/internal/yield"
)

func (fs gentleFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := fs.FS.Open(name, opts...)
	if err != nil || f.Fd() == vfs.InvalidFd {
		return f, err
	}
	return &coldFile{File: f, fd: f.Fd()}, nil
}

// coldFile lets other goroutines run while the disk fetches a block.
//
// Go takes a processor away from a blocked system call only after longer than an
// SSD needs. So a plain read idles its core, and however many workers there are,
// the disk is asked for no more blocks at once than there are idle cores.
type coldFile struct {
	vfs.File
	fd    uintptr
	plain atomic.Bool // the file system cannot say what it has in memory
}

func (f *coldFile) ReadAt(p []byte, offset int64) (int, error) {
	if !f.plain.Load() {
		switch whole, err := readCached(f.fd, p, offset); {
		case whole:
			return len(p), nil
		case errors.Is(err, errors.ErrUnsupported):
			f.plain.Store(true)
		case f.Prefetch(offset, int64(len(p))) == nil:
			yield.Now()
		}
	}
	return f.File.ReadAt(p, offset) // which reports any error
}
