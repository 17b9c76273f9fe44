package state

import (
	"errors"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchkv/larch/internal/yield"
)

// fullDiskPause is how long a write takes to fail for want of space. Pebble
// retries a failed flush or compaction at once, and would otherwise spin.
const fullDiskPause = 100 * time.Millisecond

const (
	// turn is how long a flush or a compaction runs before it gives way.
	turn = 200 * time.Microsecond
	// leisure is the longest that a compaction then waits for the processor to have nothing better to do.
	leisure = 2 * time.Millisecond
)

// gentleFS makes flushes and compactions give way as they write. Go lets a busy
// goroutine keep its processor for 10 ms, and a command that meets two of those
// on its way has missed its deadline.
type gentleFS struct {
	vfs.FS
	behind *atomic.Bool // compactions cannot wait
}

func (fs gentleFS) Unwrap() vfs.FS { return fs.FS }

func (fs gentleFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := fs.FS.Create(name, category)
	if err != nil {
		return nil, pauseIfFull(err)
	}
	return &gentleFile{File: f, fs: fs, compaction: category == "pebble-compaction", since: time.Now()}, nil
}

type gentleFile struct {
	vfs.File
	fs         gentleFS
	compaction bool
	since      time.Time // it last gave way
}

func (f *gentleFile) Write(p []byte) (int, error) {
	if time.Since(f.since) > turn {
		if f.compaction && !f.fs.behind.Load() {
			yield.WhileBusy(leisure)
		} else {
			yield.Now()
		}
		f.since = time.Now()
	}
	n, err := f.File.Write(p)
	return n, pauseIfFull(err)
}

// Some file systems find that they are full only when they must sync.
func (f *gentleFile) Sync() error     { return pauseIfFull(f.File.Sync()) }
func (f *gentleFile) SyncData() error { return pauseIfFull(f.File.SyncData()) }

// pauseIfFull sleeps in real time. The simulator's disk is never quite full.
func pauseIfFull(err error) error {
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		time.Sleep(fullDiskPause)
	}
	return err
}
