package statedb

import (
	"fmt"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchkv/larch/internal/storage/room"
	"github.com/larchkv/larch/internal/sys/netpoll"
)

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
	store *Store
}

func (fs yieldingFS) Unwrap() vfs.FS { return fs.FS }

func (fs yieldingFS) Create(name string, category vfs.DiskWriteCategory) (f vfs.File, err error) {
	create := func() error {
		f, err = fs.FS.Create(name, category)
		return err
	}
	if strings.Contains(fs.PathBase(name), "MANIFEST") { // or the marker that names it
		if err := room.Await(create); err != nil {
			return nil, err
		}
		return manifestFile{f}, nil
	}
	if category == "pebble-memtable-flush" { // the table may point to any save that has been committed
		if err := fs.store.segments.writeOut(fs); err != nil {
			return nil, err
		}
	}
	var claim *room.Claim
	if category == "pebble-compaction" {
		if claim = fs.store.pebbleClaim.Load(); claim == nil {
			return nil, pauseIfFull(errPutOff)
		}
	}
	if err := create(); err != nil {
		return nil, pauseIfFull(err)
	}
	return fs.yielding(f, claim), nil
}

// yielding wraps a new file of a flush, or of the compaction that has that claim.
func (fs yieldingFS) yielding(f vfs.File, compaction *room.Claim) vfs.File {
	sliceEnds := time.Now().Add(timeSlice)
	return &yieldingFile{File: f, flushes: &fs.store.flushes, compaction: compaction, sliceEnds: sliceEnds}
}

func (fs yieldingFS) OpenDir(name string) (vfs.File, error) {
	f, err := fs.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return folderFile{f, fs.store.cfg.Fatal}, nil
}

// folderFile stops the node if a sync fails, since Pebble may panic at that, and a second try can falsely succeed.
type folderFile struct {
	vfs.File
	fatal func(error)
}

func (f folderFile) Sync() error {
	err := f.File.Sync()
	if err != nil {
		f.fatal(fmt.Errorf("state store: %w", err))
	}
	return err
}

// manifestFile waits for room, since Pebble cannot go on after any failure to write it.
type manifestFile struct{ vfs.File }

func (f manifestFile) Write(p []byte) (written int, _ error) {
	err := room.Await(func() error {
		n, err := f.File.Write(p[written:])
		written += n
		return err
	})
	return written, err
}

type yieldingFile struct {
	vfs.File
	flushes    *flushes
	compaction *room.Claim // nil for a flush
	sliceEnds  time.Time
}

func (f *yieldingFile) Write(p []byte) (int, error) {
	if f.compaction == nil {
		f.flushes.advance()
	} else if err := f.compaction.Spend(len(p)); err != nil {
		return 0, pauseIfFull(err)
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
	if f.compaction != nil {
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

// pauseIfFull makes a failure for want of space or descriptors slow. Pebble retries a flush or a compaction at once, and would otherwise spin.
func pauseIfFull(err error) error {
	if err != nil && !Failed(err) {
		time.Sleep(room.Pause)
	}
	return err
}
