package host

import (
	"cmp"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/multiraft/readindex"
	"github.com/larchkv/larch/internal/multiraft/replica"
	"github.com/larchkv/larch/internal/multiraft/retention"
	"github.com/larchkv/larch/internal/statemachine/apply"
)

// History returns the node's budget for its ranges' histories.
func (h *Host) History() *retention.Budget { return h.history }

// reviewHistories returns the least room in any range that is led here, and the least that any has kept.
func (h *Host) reviewHistories(now time.Duration) (least, kept time.Duration) {
	least, kept = retention.Unlimited, retention.Unlimited
	for _, g := range h.ranges.all() {
		kept = min(kept, g.reviewHistory(now))
		least = min(least, cmp.Or(time.Duration(g.historyRoom.Load()), retention.Unlimited))
	}
	return least, kept
}

// reviewHistory limits the range's window to the room that there is. Only an entry can trim, so it has an idle leader
// make one whenever a quarter of the window is overdue, or a second of it if room is short.
//
// It returns how far back the history is complete, which is unlimited unless this node leads the range.
func (g *group) reviewHistory(now time.Duration) (kept time.Duration) {
	h, a := g.host, &g.applier
	if a.shared.Load() == nil || g.leaderNode() != h.self.Node {
		g.historyRoom.Store(0)
		return retention.Unlimited
	}
	var full keyspace.NodeID
	if refusal := g.historyRefusal.Load(); refusal != nil && h.cfg.Runtime.Now() < refusal.until {
		full = refusal.node
	}
	room := h.history.RoomIn(g.desc.Load(), full)
	g.historyRoom.Store(int64(max(room, retention.NoRoom)))
	window, from := g.HistoryWindow(), a.untrimmedFrom.Load()
	overdue := window / 4
	if window < h.cfg.HistoryWindow() {
		overdue = min(overdue, time.Second)
	}
	if from != 0 && now > command.LogicalTime(from).Duration()+window+overdue {
		g.do((*replica.Replica).TellTime)
	}
	return max(0, now-command.LogicalTime(a.trimmed.Load()).Duration())
}

// historyRefusal says that a member has room for a snapshot of the range only with less history.
type historyRefusal struct {
	node  keyspace.NodeID
	until time.Duration // a local time
}

// noteHistoryRefused has a member count as having no room for history, for long enough to offer it a snapshot again.
func (g *group) noteHistoryRefused(by keyspace.NodeID) {
	const period = 15 * time.Second
	g.historyRefusal.Store(&historyRefusal{by, g.host.cfg.Runtime.Now() + period})
}

// HistoryWindow implements replica.Host.
func (g *group) HistoryWindow() time.Duration {
	return g.host.history.WindowWithin(time.Duration(g.historyRoom.Load()))
}

// openHistory begins a read of the history that came at a local time. It reports whether another worker will finish
// it, so that the range's writes need not wait. Otherwise the call has its Status.
func (a *applier) openHistory(read readindex.Read, began time.Duration) (handedOver bool, _ error) {
	g, h := a.group, a.group.host
	now := h.cfg.Clock.Now()
	asked := now - (h.cfg.Runtime.Now() - began) // or each try would choose a later sweep, and wait again
	page, awaited, err := a.machine.OpenHistory(read.Call, apply.HistoryRead{
		Now: asked, Window: g.HistoryWindow(), OtherWindows: h.history.ShortWindows(),
		Lineage: h.self.Cluster ^ uint64(h.self.Lineage),
	})
	if page != nil {
		g.readAside(read, page.Read)
		return true, nil
	}
	// The sweep's end was read off another node's clock, which may be a message's delay ahead of ours.
	// One from further ahead gets no entries: they could not reach it, and a caller must not be able to move the clock.
	const maxAhead = 100 * time.Millisecond
	if ahead := awaited - now; read.Call.Status == command.Unavailable && ahead <= 0 {
		g.do((*replica.Replica).TellTime)
	} else if read.Call.Status == command.Unavailable && ahead < maxAhead {
		h.cfg.Runtime.After(ahead, func() { g.do((*replica.Replica).TellTime) })
	}
	return false, err
}
