package host

import (
	"time"

	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/multiraft/replica"
)

// appendPressure says which of a node's followers should take no more entries for now. Their
// leaders then go on with the others, and send the entries again later.
type appendPressure struct {
	onAll bool
	// applyBehind bears only on a follower that has entries to apply.
	applyBehind bool
	// backlogPinsLog bears only on a follower that its range can do without: see group.maySitOut.
	backlogPinsLog bool
}

func (h *Host) appendPressure() appendPressure {
	behind, full := h.backlogged()
	storeStalled := h.writeStalled() && !h.disk.IsFull()
	return appendPressure{full || storeStalled || h.logBacklogged(), behind, h.janitor.backlogPinsLog.Load()}
}

func (p appendPressure) drops(g *group) bool {
	return p.onAll || p.backlogPinsLog && g.maySitOut() || p.applyBehind && g.applier.busy()
}

// respite is a leader's word, in its term, that the range can do without this follower until a local time.
type respite struct {
	term  uint64
	until time.Duration
}

// maySitOut reports whether a follower may drop entries, on a node whose log is pinned by a backlog. The log is freed
// from its tail, so the entries of every range swell it, and not only those of the ranges that are behind.
//
// Only the leader knows whether the other members take its entries, so the janitor asks it for a respite. A leader of
// format 11 cannot be asked. Its follower goes by liveness alone, and so risks only a range that has a backlog.
func (g *group) maySitOut() bool {
	isSpared := g.hasBacklog.Load()
	if g.Format() >= formats.V12 && g.id != keyspace.DirectoryRange {
		g.wantsRespite.Store(true)
		isSpared = g.hasRespite()
	}
	return isSpared && g.host.othersSuffice(g.desc.Load())
}

func (g *group) hasRespite() bool {
	r := g.respite.Load()
	return r != nil && r.term == g.term.Load() && g.host.cfg.Runtime.Now() < r.until
}

// askForRespites asks on behalf of the followers that have been sent entries since the last time, or have a respite.
func (h *Host) askForRespites() {
	for _, g := range h.ranges.all() {
		if g.wantsRespite.Swap(false) || g.hasRespite() {
			g.do((*replica.Replica).AskForRespite)
		}
	}
}

// shouldPutOff reports whether an append of entries that are already committed should be dropped while compactions are
// behind. A follower that catches up is sent entries as fast as it takes them, and would keep the store's memory at its
// limit. Nobody waits for that follower, so long as the other members make a majority.
func (h *Host) shouldPutOff(d *keyspace.Descriptor, m *replica.Message) bool {
	committed := m.Raft.GetIndex()+uint64(len(m.Raft.Entries)) <= m.Raft.GetCommit()
	return committed && h.cfg.Store.State.CompactionBehind() && !h.disk.IsFull() && h.othersSuffice(d)
}

func (h *Host) othersSuffice(d *keyspace.Descriptor) bool {
	return d.HasQuorum(func(m keyspace.Member) bool { return m.Node != h.self.Node && h.cfg.Liveness.Get(m.Node).Fit() })
}

func (a *applier) busy() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return len(a.jobs) > 0
}
