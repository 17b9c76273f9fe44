// Package diskturns keeps a node's bulk writes and deletions from holding up the syncs of its log.
//
// A sync waits for everything that its device has been given, whoever wrote it. Compactions, flushes and snapshots
// write files of several megabytes, several at once, so a log that shares their disk would wait for tens of megabytes.
// Here they take turns. In a turn, one of them syncs one piece of its file, or deletes one file. The log never waits
// for a turn, so it finds at most one piece ahead of it.
//
// Nothing limits how many turns there are in a second, so bulk work gets all that the log leaves of the disk.
// See journal/stalls.md.
package diskturns

import (
	"cmp"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchkv/larch/internal/storage/room"
)

const (
	// A piece grows and shrinks between these sizes, so that its sync takes about as long as a turn should.
	minPieceBytes, maxPieceBytes = 256 << 10, 4 << 20
	// smallBytes can be synced or deleted out of turn. Labels and manifests are that small, and callers wait for them.
	smallBytes = 64 << 10
	// A turn should take leastTurn. On a disk whose every sync is slow it may take as long as syncsPerTurn of the log's
	// quickest, or nearly all of it would go to that fixed cost.
	leastTurn, syncsPerTurn = 3 * time.Millisecond, 6

	// A file system may discard a deleted file's blocks after the deletion has returned, and syncs wait for that too.
	// So deletions are also spaced out. deletionBytesPerSecond is over five times what a node of the shop needs.
	deletionBytesPerSecond, maxDeletionPause = 400 << 20, 50 * time.Millisecond
	// logActiveFor is how long after a sync of the log another is expected.
	logActiveFor = 100 * time.Millisecond
)

// FS is a real file system on which bulk work takes turns. Files that come from Create are bulk work, and those from
// OpenReadWrite are taken for the log's. A turn waits for other goroutines, so the simulator must not use an FS.
type FS struct {
	vfs.FS
	began time.Time

	// turn holds a token during a turn. Unlike a mutex it serves its waiters in order, so no writer is starved.
	turn       chan struct{}
	pieceBytes atomic.Int64 // changes only in a turn
	// spellTurn is how long a turn may take while even the smallest piece takes too long, as long as the log's syncs are
	// slow too. It fades, since large pieces can themselves keep those slow. It belongs to the turn.
	spellTurn time.Duration

	writtenBytes atomic.Uint64

	// The log's writer sets these.
	logSyncedAt  atomic.Int64 // since began, or zero
	quickestSync atomic.Int64 // lately, or zero
	lastSync     atomic.Int64 // how long it took
}

// New wraps the file system of one node.
func New(fs vfs.FS) *FS {
	turns := &FS{FS: fs, began: time.Now(), turn: make(chan struct{}, 1)}
	turns.pieceBytes.Store(minPieceBytes)
	return turns
}

// Unwrap implements vfs.FS.
func (fs *FS) Unwrap() vfs.FS { return fs.FS }

// WrittenBytes counts what has been written to files. The kernel's own count for the process can be ten times too high,
// since it takes each write to the log for one of the whole folio that caches it.
func (fs *FS) WrittenBytes() uint64 { return fs.writtenBytes.Load() }

// Create implements vfs.FS.
func (fs *FS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := fs.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	return &bulkFile{File: f, fs: fs}, nil
}

// ReuseForWrite implements vfs.FS. A file that has another name too is somebody's copy, and is not overwritten.
func (fs *FS) ReuseForWrite(oldName, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if hasOtherNames(oldName) {
		if err := fs.FS.Remove(oldName); err != nil {
			return nil, err
		}
		return fs.Create(name, category)
	}
	f, err := fs.FS.ReuseForWrite(oldName, name, category)
	if err != nil {
		return nil, err
	}
	return &bulkFile{File: f, fs: fs}, nil
}

func hasOtherNames(name string) bool {
	var info syscall.Stat_t
	return syscall.Stat(name, &info) == nil && info.Nlink > 1
}

// Truncate implements spares.Truncater. It frees blocks, as a deletion does, and so takes a turn.
func (fs *FS) Truncate(name string, bytes int64) error {
	fs.turn <- struct{}{}
	defer func() { <-fs.turn }()
	return os.Truncate(name, bytes)
}

// OpenReadWrite implements vfs.FS.
func (fs *FS) OpenReadWrite(name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := fs.FS.OpenReadWrite(name, category, opts...)
	if err != nil {
		return nil, err
	}
	return logFile{f, fs}, nil
}

// Remove implements vfs.FS. A node that is opening or closing has no log to protect, and deletes at once.
func (fs *FS) Remove(name string) error {
	info, err := fs.Stat(name)
	if err != nil || info.Size() < smallBytes || !fs.logIsActive() {
		return fs.FS.Remove(name)
	}
	fs.turn <- struct{}{}
	err = fs.FS.Remove(name)
	<-fs.turn
	time.Sleep(min(timeFor(info.Size(), deletionBytesPerSecond), maxDeletionPause))
	return err
}

func timeFor(bytes int64, bytesPerSecond float64) time.Duration {
	return time.Duration(float64(bytes) / bytesPerSecond * float64(time.Second))
}

func (fs *FS) logIsActive() bool {
	at := time.Duration(fs.logSyncedAt.Load())
	return at != 0 && time.Since(fs.began) < at+logActiveFor
}

// syncInTurn syncs so many bytes, and suits the size of later pieces to the time that it took.
func (fs *FS) syncInTurn(bytes int64, sync func() error) error {
	fs.turn <- struct{}{}
	defer func() { <-fs.turn }()
	began := time.Now()
	err := sync()
	took, piece := time.Since(began), fs.pieceBytes.Load()
	fs.spellTurn = min(fs.spellTurn*31/32, syncsPerTurn*time.Duration(fs.lastSync.Load()))
	switch allowed := max(leastTurn, syncsPerTurn*time.Duration(fs.quickestSync.Load()), fs.spellTurn); {
	case took > allowed && piece == minPieceBytes && bytes <= minPieceBytes+smallBytes:
		// If it has waited for something else, larger pieces cost little more, and without them flushes would fall
		// behind until all writes stopped. If the disk is only narrow, they stay within three times this one.
		fs.spellTurn = 3 * took
	case took > allowed:
		fs.pieceBytes.Store(max(piece*3/4, minPieceBytes))
	case bytes >= piece && took < allowed/2:
		fs.pieceBytes.Store(min(piece*2, maxPieceBytes))
	case bytes >= piece:
		fs.pieceBytes.Store(min(piece*9/8, maxPieceBytes))
	}
	return err
}

// bulkFile syncs each piece as soon as it has been written.
type bulkFile struct {
	vfs.File
	fs       *FS
	unsynced int64 // bytes
	// failure is that of a piece's sync. The kernel reports it only once, so every later sync must.
	failure error
}

func (f *bulkFile) Write(p []byte) (written int, err error) {
	for len(p) > 0 && err == nil {
		var n int
		n, err = f.File.Write(p[:min(len(p), minPieceBytes)])
		p, written, f.unsynced = p[n:], written+n, f.unsynced+int64(n)
		f.fs.writtenBytes.Add(uint64(n))
		if err == nil && f.unsynced >= f.fs.pieceBytes.Load() {
			_ = f.SyncData() // the writer learns of a failure at its own sync, as it would have without this one
		}
	}
	return written, err
}

func (f *bulkFile) Sync() error     { return f.sync(f.File.Sync) }
func (f *bulkFile) SyncData() error { return f.sync(f.File.SyncData) }

// SyncTo does nothing. It would hand the device data out of turn, and promises no durability.
func (f *bulkFile) SyncTo(int64) (fullSync bool, err error) { return false, nil }

func (f *bulkFile) sync(sync func() error) error {
	var err error
	if f.unsynced < smallBytes {
		err = sync()
	} else {
		err = f.fs.syncInTurn(f.unsynced, sync)
	}
	if f.unsynced = 0; err != nil && (f.failure == nil || room.Shortage(f.failure)) { // a shortage must not hide worse
		f.failure = err
	}
	return f.failure
}

// logFile notes when the log syncs, and how quickly.
type logFile struct {
	vfs.File
	fs *FS
}

// WriteAt also counts the earlier part of the first block, which the disk is given again.
func (f logFile) WriteAt(p []byte, offset int64) (int, error) {
	const blockBytes = 4 << 10
	n, err := f.File.WriteAt(p, offset)
	f.fs.writtenBytes.Add(uint64(offset%blockBytes) + uint64(n))
	return n, err
}

func (f logFile) SyncData() error {
	// The quickest sync rises by one part in forgetting at each slower one, so it follows a disk that has changed.
	const forgetting = 256
	began := time.Now()
	err := f.File.SyncData()
	took := int64(time.Since(began))
	quickest := cmp.Or(f.fs.quickestSync.Load(), took)
	f.fs.quickestSync.Store(min(took, quickest+quickest/forgetting))
	f.fs.lastSync.Store(took)
	f.fs.logSyncedAt.Store(int64(began.Sub(f.fs.began)) + took)
	return err
}
