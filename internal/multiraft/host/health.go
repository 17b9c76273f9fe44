package host

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/internal/base/health"
	"github.com/larchkv/larch/internal/base/keyspace"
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
	healthPeriod   = hurtingStallLimit / 4
	// transferPeriod is how often an ailing node's leaders look for transferees, since one that found none quiesces again.
	transferPeriod = 500 * time.Millisecond
)

// Health returns the node's opinion of itself. It is cheap.
func (h *Host) Health() health.State {
	s := health.State{Slow: h.cfg.Slow(), Starved: h.cfg.Liveness.Starved()}
	s.Leaving, s.Stalled, s.Full = h.leaderships.leaving.Load(), h.health.stalled.Load(), h.disk.isFull()
	s.ReserveLow, s.ReserveExhausted = h.disk.lacksRoomFor(datadir.Recording), h.disk.exhausted()
	s.DeadLink, s.Uninformed = h.health.deadLink.Load(), h.cfg.Uninformed()
	s.SlowSync = time.Duration(h.health.slowSync.Load())
	s.HistoryRoom = time.Duration(h.history.room.Load())
	return s
}

// Health implements replica.Host.
func (g *group) Health() health.State { return g.host.Health() }

// HomeRank implements replica.Host.
func (g *group) HomeRank(node keyspace.NodeID) int { return g.host.cfg.HomeRank(g.desc.Load(), node) }

// LastSync implements replica.Host.
func (g *group) LastSync() time.Duration { return g.host.cfg.Store.Log.LastWrite() }

// Commands counts those that the node has served since its process started.
func (h *Host) Commands() uint64 { return h.counts.commands() }

// localHealth finds a stalled disk, and has an ailing node transfer its leaderships, whatever ails it.
type localHealth struct {
	host              *Host
	stalled, deadLink atomic.Bool
	slowSync          atomic.Int64

	// These belong to look.
	was           health.State
	usual         time.Duration // see usualSync
	transferredAt time.Duration
	flushProgress uint64
	flushStuck    time.Duration
	readRound     uint64
	readStuck     time.Duration
}

// flushStalled reports whether the state cannot be saved. A disk that is known to be out of space counts as full
// instead of stalled.
func (l *localHealth) flushStalled() bool {
	progress, pending := l.host.cfg.Store.State.Flushing()
	l.flushStuck += healthPeriod
	if !pending || progress != l.flushProgress {
		l.flushProgress, l.flushStuck = progress, 0
	}
	return l.flushStuck > flushStallLimit+flushSyncs*l.usual && l.host.disk.get().RoomFor(datadir.Freeing) >= 0
}

// readStalled reports whether a read of the state hangs, as one of a bad sector can while writes go on.
func (l *localHealth) readStalled() bool {
	l.readStuck += healthPeriod
	if round := l.host.cfg.Store.State.ReadRound(); round != l.readRound {
		l.readRound, l.readStuck = round, 0
	}
	return l.readStuck > readStallLimit
}

// syncStalled reports whether the log's present sync, which is so much later than usual, counts as a stall.
func (l *localHealth) syncStalled(late time.Duration) bool {
	if late <= hurtingStallLimit {
		return false
	}
	return late > stallLimit || l.was.Stalled || l.host.admission.Delay() > hurtingStallLimit
}

// usualSync returns how long a sync takes both here and at most of the live neighbours, or zero if that is not long.
// So much of a wait is no stall, since no other node would do better. A disk that is slow alone gains nothing by it.
func (l *localHealth) usualSync() time.Duration {
	own := l.host.cfg.Store.Log.LastWrite().Truncate(leastSlowSync / 5)
	if own < leastSlowSync {
		own = 0
	}
	if l.slowSync.Store(int64(own)); own == 0 {
		return 0
	}
	var others []time.Duration
	for _, n := range l.host.cfg.Liveness.All() {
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

func (l *localHealth) look() {
	h := l.host
	l.usual = l.usualSync()
	stuck, now := h.cfg.Store.Log.Stuck()-l.usual, h.cfg.Runtime.Now()
	flush, read := l.flushStalled(), l.readStalled()
	l.stalled.Store(flush || read || l.syncStalled(stuck))
	l.deadLink.Store(h.cfg.HasDeadLink())
	is := h.Health()
	if is.Stalled && !l.was.Stalled {
		h.cfg.Logger.Warn("the disk has stalled; transferring leaderships")
	}
	if is.Ailing() && h.leaderships.count.Load() > 0 && (is != l.was || now >= l.transferredAt+transferPeriod) {
		l.transferredAt = now
		h.leaderships.wakeAll()
	}
	l.was = is
}
