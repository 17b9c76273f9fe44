package statedb

import (
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// deletionBytesPerSecond is over five times what a node of the shop deletes at its highest rate.
	deletionBytesPerSecond = 400 << 20
	// ampleQuotaBytes is the room from which nothing is waiting for the space of deleted files.
	ampleQuotaBytes = 1 << 30
	// maxDeletionPause follows a file that is far larger than this build makes them.
	maxDeletionPause = 50 * time.Millisecond
)

// pacedFS pauses after it has deleted a file, for as long as that file's size is worth.
//
// On a file system that discards what is deleted, the log's syncs wait behind the discards: for 14 to 18 ms each while
// files of 64 MiB go one after another. Files of 4 MiB, 10 ms apart, cannot be seen in them. Only the goroutines that
// do nothing but give space back delete whole files, so no command and no flush waits for these pauses.
type pacedFS struct {
	vfs.FS
	store   *Store
	running atomic.Bool // the store is neither opening nor closing, which wait for their deletions
}

func (fs *pacedFS) Unwrap() vfs.FS { return fs.FS }

func (fs *pacedFS) Remove(name string) error {
	defer time.Sleep(fs.pauseFor(name))
	return fs.FS.Remove(name)
}

func (fs *pacedFS) pauseFor(name string) time.Duration {
	isReal := vfs.Root(fs.FS) == vfs.Default // a simulated disk does not run in real time
	if !isReal || !fs.running.Load() || fs.store.policy.Load().QuotaBytes < ampleQuotaBytes {
		return 0
	}
	info, err := fs.Stat(name)
	if err != nil {
		return 0
	}
	return min(time.Duration(float64(info.Size())/deletionBytesPerSecond*float64(time.Second)), maxDeletionPause)
}
