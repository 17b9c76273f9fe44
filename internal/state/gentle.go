package state

import (
	"runtime"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// gentleFS makes flushes and compactions give way after each block that they
// write. Go lets a busy goroutine keep its processor for 10 ms, and a command
// that meets two of those on its way has missed its deadline.
type gentleFS struct{ vfs.FS }

func (fs gentleFS) Unwrap() vfs.FS { return fs.FS }

func (fs gentleFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := fs.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	return gentleFile{f}, nil
}

type gentleFile struct{ vfs.File }

func (f gentleFile) Write(p []byte) (int, error) {
	runtime.Gosched()
	return f.File.Write(p)
}
