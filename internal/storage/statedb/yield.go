package statedb

import (
	"errors"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchkv/larch/internal/sys/netpoll"
)

// fullDiskPause is how long a write takes to fail for want of space. Pebble
// retries a failed flush or compaction at once, and would otherwise spin.
const fullDiskPause = 100 * time.Millisecond

const (
	// A flush or a compaction runs for a time slice before it yields.
	timeSlice, maxTimeSlice = 200 * time.Microsecond, 5 * time.Millisecond
	// maxYield is the longest that a compaction then waits for the processor to have nothing better to do.
	maxYield = 2 * time.Millisecond
)

// yieldingFS makes Pebble's flushes and compactions yield as they write. Go lets a busy
// goroutine keep its processor for 10 ms, and a command that meets two of those
// on its way has missed its deadline.
//
// Pebble starts those goroutines itself, outside any sched.Runtime, so this file uses real time and package netpoll.
type yieldingFS struct {
	vfs.FS
	quota *atomic.Int64 // the bytes that compactions may still write
}

func (fs yieldingFS) Unwrap() vfs.FS { return fs.FS }

func (fs yieldingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := fs.FS.Create(name, category)
	if err != nil {
		return nil, pauseIfFull(err)
	}
	return &yieldingFile{File: f, fs: fs, compaction: category == "pebble-compaction", sliceEnds: time.Now().Add(timeSlice)}, nil
}

type yieldingFile struct {
	vfs.File
	fs         yieldingFS
	compaction bool
	sliceEnds  time.Time
}

func (f *yieldingFile) Write(p []byte) (int, error) {
	if f.compaction && f.fs.quota.Add(-int64(len(p))) < 0 {
		return 0, pauseIfFull(syscall.ENOSPC)
	}
	if now := time.Now(); now.After(f.sliceEnds) {
		f.yield(now)
	}
	n, err := f.File.Write(p)
	return n, pauseIfFull(err)
}

// yield lets other work run. A flush then goes on for as long as it has waited, since a
// starved one would stop every write, and so must have half a processor.
func (f *yieldingFile) yield(since time.Time) {
	if f.compaction {
		netpoll.YieldWhileBusy(maxYield)
		f.sliceEnds = time.Now().Add(timeSlice)
		return
	}
	netpoll.Yield()
	now := time.Now()
	f.sliceEnds = now.Add(min(max(now.Sub(since), timeSlice), maxTimeSlice))
}

// Some file systems find that they are full only when they must sync.
func (f *yieldingFile) Sync() error     { return pauseIfFull(f.File.Sync()) }
func (f *yieldingFile) SyncData() error { return pauseIfFull(f.File.SyncData()) }

// pauseIfFull sleeps in real time. The simulator's disk is never quite full.
func pauseIfFull(err error) error {
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		time.Sleep(fullDiskPause)
	}
	return err
}
