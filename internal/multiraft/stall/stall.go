// Package stall finds out whether a node's disk has stalled: whether a sync of the log, a flush of the state or a read
// is taking so long that another node had better lead.
//
// The verdict decides only who leads. A wrong one costs time, and never a right answer.
package stall

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/internal/network/liveness"
	"github.com/larchkv/larch/internal/storage/datadir"
)

const (
	// stallLimit is how much longer than usualSync one sync may take before the node gives up its leaderships.
	stallLimit = time.Second
	// A sync counts as slow from leastSlowSync, in steps of a fifth of that. Beyond maxUsualSync no election could end.
	leastSlowSync, maxUsualSync = 500 * time.Millisecond, 4 * time.Second
	// flushSyncs is about how many syncs a flush takes, in which it shows no progress.
	flushSyncs = 4
	// hurtingStallLimit replaces stallLimit if the workers are held up as well, as by reads from the same disk.
	hurtingStallLimit = 400 * time.Millisecond
	// flushStallLimit is how long a flush of the state may get nowhere. Commands do not wait for it at first.
	flushStallLimit = 2 * time.Second
	// readStallLimit is how long one read of the state may take. It may hold up a range's applying.
	readStallLimit = 2 * time.Second
	// Period is how often Look is to be called.
	Period = hurtingStallLimit / 4
)

// Config is what a Detector needs. Its functions must not block.
type Config struct {
	Store    *datadir.Store
	Liveness *liveness.Tracker
	// Space returns the disk's space, as it was last measured.
	Space func() datadir.Space
	// QueueDelay returns how long tasks wait for the node's workers.
	QueueDelay func() time.Duration
}

// Detector watches one node's disk. It never waits for that disk. Any goroutine may ask for its findings.
type Detector struct {
	cfg      Config
	stalled  atomic.Bool
	slowSync atomic.Int64

	// These belong to Look.
	usual         time.Duration // see usualSync
	syncStuck     time.Duration // see watchSync
	flushProgress uint64
	flushStuck    time.Duration
	readRound     uint64
	readStuck     time.Duration
}

// New returns a Detector that has found no stall.
func New(cfg Config) *Detector { return &Detector{cfg: cfg} }

// Look judges the disk afresh. It must be called once in each Period, by one goroutine at a time.
func (d *Detector) Look() {
	d.usual = d.usualSync()
	stuck := d.watchSync(d.cfg.Store.Log.Stuck()) - d.usual
	flush, read := d.flushStalled(), d.readStalled()
	d.stalled.Store(flush || read || d.syncStalled(stuck))
}

// Stalled returns the verdict of the last Look.
func (d *Detector) Stalled() bool { return d.stalled.Load() }

// SlowSync returns what the neighbours are to be told: see health.State.SlowSync.
func (d *Detector) SlowSync() time.Duration { return time.Duration(d.slowSync.Load()) }

// SyncOverdue reports whether the log's present sync would count as a stall if the neighbours' disks were quick.
func (d *Detector) SyncOverdue() bool { return d.cfg.Store.Log.Stuck() > stallLimit }

// watchSync takes the age of the log's present sync, and returns as much of it as the process has been running for.
// A sync that a pause of the process has interrupted has long ended, and its worker has only not heard so yet.
func (d *Detector) watchSync(age time.Duration) time.Duration {
	d.syncStuck = min(age, d.syncStuck+2*Period) // which allows for Looks that are late
	return d.syncStuck
}

// flushStalled reports whether the state cannot be saved. A disk that is known to be out of space counts as full
// instead of stalled.
func (d *Detector) flushStalled() bool {
	progress, pending := d.cfg.Store.State.Flushing()
	d.flushStuck += Period
	if !pending || progress != d.flushProgress {
		d.flushProgress, d.flushStuck = progress, 0
	}
	return d.flushStuck > flushStallLimit+flushSyncs*d.usual && d.cfg.Space().RoomFor(datadir.Freeing) >= 0
}

// readStalled reports whether a read of the state hangs, as one of a bad sector can while writes go on.
func (d *Detector) readStalled() bool {
	d.readStuck += Period
	if round := d.cfg.Store.State.ReadRound(); round != d.readRound {
		d.readRound, d.readStuck = round, 0
	}
	return d.readStuck > readStallLimit
}

// syncStalled reports whether the log's present sync, which is so much later than usual, counts as a stall.
func (d *Detector) syncStalled(late time.Duration) bool {
	if late <= hurtingStallLimit {
		return false
	}
	return late > stallLimit || d.Stalled() || d.cfg.QueueDelay() > hurtingStallLimit
}

// usualSync returns how long a sync takes both here and at most of the live neighbours, or zero if that is not long.
// So much of a wait is no stall, since no other node would do better. A disk that is slow alone gains nothing by it.
func (d *Detector) usualSync() time.Duration {
	own := d.cfg.Store.Log.LastWrite().Truncate(leastSlowSync / 5)
	if own < leastSlowSync {
		own = 0
	}
	if d.slowSync.Store(int64(own)); own == 0 {
		return 0
	}
	var others []time.Duration
	for _, n := range d.cfg.Liveness.All() {
		switch {
		case !n.Live:
		case n.Stalled: // however quick its last sync was
			others = append(others, maxUsualSync)
		default:
			others = append(others, n.SlowSync)
		}
	}
	if len(others) == 0 {
		return 0
	}
	slices.Sort(others)
	return min(own, others[(len(others)-1)/2], maxUsualSync)
}
