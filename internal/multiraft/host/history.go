package host

import (
	"cmp"
	"math"
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/multiraft/readindex"
	"github.com/larchkv/larch/internal/multiraft/replica"
	"github.com/larchkv/larch/internal/statemachine/apply"
	"github.com/larchkv/larch/internal/storage/datadir"
)

const (
	// historyShare is one in how many bytes the histories may take, of those that nothing else on the disk needs.
	// The others are for their merges, and for whatever is written while trimmed files wait to be deleted.
	historyShare = 4
	// minorityWindow is kept even if a minority of a range's nodes has no room for it. Such a node can fall behind
	// without harm, whereas a reader that keeps up should not have to start again because one disk is full.
	minorityWindow = 10 * time.Second

	// noRoom is the least room that can be stated, since zero stands for unlimited in a health.State.
	noRoom = time.Nanosecond
	// stalled and flooded are stated by a node that is short of memory, as one that catches up can be. A shorter
	// window would not relieve it, since it would still record each change. So the range keeps all or nothing.
	stalled, flooded = 2 * noRoom, 3 * noRoom
	unlimited        = time.Duration(math.MaxInt64)
)

// historyBudget makes the ranges' histories give way before a disk fills.
//
// Each node works out for how long a history it has room, and tells its neighbours. A leader puts the shortest of its
// members' windows in each entry, by which all of them trim alike. No reader has a say in it.
type historyBudget struct {
	host  *Host
	bytes atomic.Int64 // of all the node's histories
	room  atomic.Int64 // see health.State.HistoryRoom
	// leastRoom is the least of that and of the room in each range that is led here. Zero is room for all.
	leastRoom atomic.Int64
	// leastKept is how far back the histories of all the ranges that are led here are complete.
	leastKept atomic.Int64

	// These belong to review.
	largeBytes               int64
	reviewedAt, floodedUntil time.Duration
}

// isFlooded reports whether large values have lately come faster than the node has the memory to store them twice.
// Their copies are garbage for the collector, which can fall behind. For as long as it does not, any rate will do.
func (b *historyBudget) isFlooded() bool {
	const floodShare, pause = 8, 30 * time.Second // one part in so many of the node's memory, each second
	cfg := &b.host.cfg
	now, total := cfg.Runtime.Now(), cfg.Store.State.LargeChangeBytes()
	bearable := float64(max(cfg.MemoryBytes/floodShare, leastShareBytes)) * max(now-b.reviewedAt, janitorPeriod).Seconds()
	if float64(total-b.largeBytes) > bearable && cfg.NearsMemoryLimit() {
		b.floodedUntil = now + pause
	}
	b.largeBytes, b.reviewedAt = total, now
	return now < b.floodedUntil
}

// review is the janitor's, and follows its check of the disk.
func (b *historyBudget) review() {
	h := b.host
	now, space, room := h.cfg.Clock.Now(), h.cfg.Store.State.HistorySpace(), time.Duration(0)
	if disk := h.disk.Latest(); disk != nil {
		if budget := historyBudgetBytes(disk, space.Bytes); budget == 0 {
			room = noRoom
		} else if space.Bytes > budget {
			room = max(space.Fits(budget, now), noRoom)
		}
	}
	switch isFlooded, isStalled := b.isFlooded(), h.cfg.Store.State.HistoryStalled(); {
	case (isFlooded || isStalled) && room != 0: // the disk needs its trim all the same
		room = noRoom
	case isStalled:
		room = stalled
	case isFlooded:
		room = flooded
	}
	b.bytes.Store(space.Bytes)
	b.room.Store(int64(room))
	if h.windowWithin(room) < h.cfg.HistoryWindow() {
		h.cfg.Observer.Event(observe.HistoryShortened, 0)
	}
	least, kept := cmp.Or(room, unlimited), unlimited
	for _, g := range h.ranges.all() {
		kept = min(kept, g.reviewHistory(now))
		least = min(least, cmp.Or(time.Duration(g.historyRoom.Load()), unlimited))
	}
	b.leastRoom.Store(int64(least))
	b.leastKept.Store(int64(kept))
}

// historyBudgetBytes returns how large a node's histories may be, given how large they are.
//
// Nodes that share a disk know nothing of each other, and each takes the others' histories for data that must stay.
// They still settle at equal sizes, which for three nodes come to half of what nothing else needs.
func historyBudgetBytes(disk *datadir.Space, bytes int64) int64 {
	spare := disk.RoomFor(datadir.Keeping)
	if spare <= 0 {
		return 0
	}
	return (spare + bytes) / historyShare
}

// roomOn returns for how long a history a node has room. One that is not live sets no limit.
func (b *historyBudget) roomOn(node keyspace.NodeID) (room time.Duration, live bool) {
	if node == b.host.self.Node {
		return cmp.Or(time.Duration(b.room.Load()), unlimited), true
	}
	n := b.host.cfg.Liveness.Get(node)
	if !n.Live {
		return unlimited, false
	}
	return cmp.Or(n.HistoryRoom, unlimited), true
}

// roomAmong returns for how long a history a range's members have room.
func roomAmong(d *keyspace.Descriptor, roomOn func(keyspace.NodeID) (room time.Duration, live bool)) time.Duration {
	// A flood of the range's own reaches all its members, so one that is down is no sign of it.
	isFlooded := !d.HasQuorum(func(m keyspace.Member) bool {
		room, _ := roomOn(m.Node)
		return room > flooded
	})
	quorumKeeps := func(window time.Duration) bool {
		return d.HasQuorum(func(m keyspace.Member) bool {
			room, live := roomOn(m.Node)
			return live && (room >= window || room == flooded && !isFlooded)
		})
	}
	least, assured := unlimited, time.Duration(0)
	for _, m := range d.Members {
		room, _ := roomOn(m.Node)
		if overruled := room == flooded && !isFlooded || room == stalled && quorumKeeps(time.Second); !overruled {
			least = min(least, room)
		}
	}
	for i := 0; i < len(d.Members) && least < minorityWindow; i++ {
		room, _ := roomOn(d.Members[i].Node)
		if window := min(room, minorityWindow); quorumKeeps(window) {
			assured = max(assured, window)
		}
	}
	return max(least, assured)
}

// reviewHistory limits the range's window to the room that there is. Only an entry can trim, so it has an idle leader
// make one whenever a quarter of the window is overdue, or a second of it if room is short.
//
// It returns how far back the history is complete, which is unlimited unless this node leads the range.
func (g *group) reviewHistory(now time.Duration) (kept time.Duration) {
	h, a := g.host, &g.applier
	if a.shared.Load() == nil || g.leaderNode() != h.self.Node {
		g.historyRoom.Store(0)
		return unlimited
	}
	room := roomAmong(g.desc.Load(), h.history.roomOn)
	if h.cfg.Runtime.Now() < time.Duration(g.shedHistoryUntil.Load()) {
		room = noRoom
	}
	g.historyRoom.Store(int64(max(room, noRoom)))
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

// shedHistory has the range do without its history for long enough to offer a snapshot again.
func (g *group) shedHistory() {
	const period = 15 * time.Second
	g.shedHistoryUntil.Store(int64(g.host.cfg.Runtime.Now() + period))
}

// HistoryWindow implements replica.Host.
func (g *group) HistoryWindow() time.Duration {
	return g.host.windowWithin(time.Duration(g.historyRoom.Load()))
}

// windowWithin returns the cluster's window, or as many whole seconds as fit in some room. Zero is room for any.
func (h *Host) windowWithin(room time.Duration) time.Duration {
	if window := h.cfg.HistoryWindow(); room == 0 || window <= room {
		return window
	}
	return room.Truncate(time.Second)
}

// HistoryWindow returns the cluster's window, as far as the node has heard.
func (h *Host) HistoryWindow() time.Duration { return h.cfg.HistoryWindow() }

// History returns the disk space of the node's histories, and how much of the cluster's window it has room for.
func (h *Host) History() (bytes int64, window time.Duration) {
	return h.history.bytes.Load(), h.windowWithin(time.Duration(h.history.room.Load()))
}

// ShortestHistory returns the least window that the node, or any range that it leads, has room for. A range's is also
// limited by its other members' disks.
func (h *Host) ShortestHistory() time.Duration {
	return h.windowWithin(time.Duration(h.history.leastRoom.Load()))
}

// KeptHistory returns how far back a reader can go in every range that the node leads, up to the cluster's window. That
// is less than ShortestHistory in a young cluster, and for a while after anything has trimmed the history.
func (h *Host) KeptHistory() time.Duration {
	return min(time.Duration(h.history.leastKept.Load()), h.cfg.HistoryWindow()).Truncate(time.Second)
}

// openHistory begins a read of the history that came at a local time. It reports whether another worker will finish
// it, so that the range's writes need not wait. Otherwise the call has its Status.
func (a *applier) openHistory(read readindex.Read, began time.Duration) (handedOver bool, _ error) {
	g, h := a.group, a.group.host
	now := h.cfg.Clock.Now()
	asked := now - (h.cfg.Runtime.Now() - began) // or each try would choose a later sweep, and wait again
	page, awaited, err := a.machine.OpenHistory(read.Call, apply.HistoryRead{
		Now: asked, Window: g.HistoryWindow(), Lineage: h.self.Cluster ^ uint64(h.self.Lineage),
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
