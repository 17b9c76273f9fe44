package host

import (
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/internal/base/health"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/storage/datadir"
)

// transferPeriod is how often an ailing node's leaders look for transferees, since one that found none quiesces again.
const transferPeriod = 500 * time.Millisecond

// Health returns the node's opinion of itself. It is cheap.
func (h *Host) Health() health.State {
	s := health.State{Slow: h.cfg.Slow(), Starved: h.cfg.Liveness.Starved()}
	s.Leaving, s.Stalled, s.Full = h.leaderships.leaving.Load(), h.stalls.Stalled(), h.disk.IsFull()
	s.ReserveLow, s.ReserveExhausted = h.disk.LacksRoomFor(datadir.Recording), h.disk.Exhausted()
	s.DeadLink, s.Uninformed = h.health.deadLink.Load(), h.cfg.Uninformed()
	s.SlowSync = h.stalls.SlowSync()
	s.HistoryRoom = h.history.Room()
	return s
}

// Health implements replica.Host.
func (g *group) Health() health.State { return g.host.Health() }

// IsPressed implements replica.Host.
func (g *group) IsPressed(node keyspace.NodeID) bool {
	return g.host.cfg.IsPressed != nil && g.host.cfg.IsPressed(node)
}

// HomeRank implements replica.Host.
func (g *group) HomeRank(node keyspace.NodeID) int { return g.host.cfg.HomeRank(g.desc.Load(), node) }

// LastSync implements replica.Host.
func (g *group) LastSync() time.Duration { return g.host.cfg.Store.Log.LastWrite() }

// Commands counts those that the node has served since its process started.
func (h *Host) Commands() uint64 { return h.counts.commands() }

// localHealth has an ailing node transfer its leaderships, whatever ails it.
type localHealth struct {
	host     *Host
	deadLink atomic.Bool

	// These belong to look.
	was           health.State
	transferredAt time.Duration
}

func (l *localHealth) look() {
	h := l.host
	now := h.cfg.Runtime.Now()
	h.stalls.Look()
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
