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
	// A flush or a compaction runs for a turn before it gives way.
	turn, longestTurn = 200 * time.Microsecond, 5 * time.Millisecond
	// leisure is the longest that a compaction then waits for the processor to have nothing better to do.
	leisure = 2 * time.Millisecond
)

// gentleFS makes Pebble's flushes and compactions give way as they write. Go lets a busy
// goroutine keep its processor for 10 ms, and a command that meets two of those
// on its way has missed its deadline.
type gentleFS struct {
	vfs.FS
	room *atomic.Int64 // that compactions may still take
}

func (fs gentleFS) Unwrap() vfs.FS { return fs.FS }

func (fs gentleFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := fs.FS.Create(name, category)
	if err != nil {
		return nil, pauseIfFull(err)
	}
	return &gentleFile{File: f, fs: fs, compaction: category == "pebble-compaction", turnEnds: time.Now().Add(turn)}, nil
}

type gentleFile struct {
	vfs.File
	fs         gentleFS
	compaction bool
	turnEnds   time.Time
}

func (f *gentleFile) Write(p []byte) (int, error) {
	if f.compaction && f.fs.room.Add(-int64(len(p))) < 0 {
		return 0, pauseIfFull(syscall.ENOSPC)
	}
	if now := time.Now(); now.After(f.turnEnds) {
		f.giveWay(now)
	}
	n, err := f.File.Write(p)
	return n, pauseIfFull(err)
}

// giveWay lets work that cannot wait run for as long again as it has waited. A
// starved flush would stop every write, and so must have half a processor.
func (f *gentleFile) giveWay(since time.Time) {
	if f.compaction {
		netpoll.YieldWhileBusy(leisure)
		f.turnEnds = time.Now().Add(turn)
		return
	}
	netpoll.Yield()
	now := time.Now()
	f.turnEnds = now.Add(min(max(now.Sub(since), turn), longestTurn))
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
