package host

import (
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/multiraft/replica"
)

// appendPressure says which of a node's followers should take no more entries for now. Their
// leaders then go on with the others, and send the entries again later.
type appendPressure struct {
	onAll bool
	// applyBehind bears only on a follower that has entries to apply.
	applyBehind bool
	// backlogPinsLog bears only on a follower that has a backlog, and only while its range has a majority without it.
	backlogPinsLog bool
}

func (h *Host) appendPressure() appendPressure {
	behind, full := h.backlogged()
	storeStalled := h.writeStalled() && !h.disk.IsFull()
	return appendPressure{full || storeStalled || h.logBacklogged(), behind, h.janitor.backlogPinsLog.Load()}
}

func (p appendPressure) drops(g *group) bool {
	swellsLog := p.backlogPinsLog && g.hasBacklog.Load() && g.host.othersSuffice(g.desc.Load())
	return p.onAll || swellsLog || p.applyBehind && g.applier.busy()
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
