// Package retention makes the ranges' histories give way before a disk fills.
//
// Each node works out for how long a history it has room, and tells its neighbours. A leader puts the shortest of its
// members' windows in each entry, by which all of them trim alike. No reader has a say in it.
package retention

import (
	"cmp"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/multiraft/diskspace"
	"github.com/larchkv/larch/internal/network/liveness"
	"github.com/larchkv/larch/internal/storage/datadir"
)

const (
	// historyShare is one in how many bytes the histories may take, of those that nothing else on the disk needs.
	// The others are for their merges, and for whatever is written while trimmed files wait to be deleted.
	historyShare = 4
	// minorityWindow is kept even if a minority of a range's nodes has no room for it. Such a node can fall behind
	// without harm, whereas a reader that keeps up should not have to start again because one disk is full.
	minorityWindow = 10 * time.Second

	// NoRoom is the least room that can be stated, since zero stands for no limit in a health.State.
	NoRoom = time.Nanosecond
	// stalledInFormat11 is what a node of that release states while its compactions are far behind. It limits nothing:
	// such a shortage lasts for moments, in which writes wait, whereas a history that has been cut is gone for good.
	stalledInFormat11 = 2 * NoRoom
	// Unlimited is room for any window.
	Unlimited = time.Duration(math.MaxInt64)
)

// Config is what a Budget needs. Its functions must be cheap.
type Config struct {
	Self     keyspace.NodeID
	Store    *datadir.Store
	Disk     *diskspace.Budget
	Liveness *liveness.Tracker
	Observer observe.Observer
	// Window returns for how long the cluster keeps its changes, in whole seconds.
	Window func() time.Duration
}

// Budget is the room that one node has for histories. Any goroutine may ask for its findings.
type Budget struct {
	cfg   Config
	bytes atomic.Int64 // of all the node's histories
	room  atomic.Int64 // see health.State.HistoryRoom
	// leastRoom is the least of that and of the room in each range that is led here. Zero is room for all.
	leastRoom atomic.Int64
	// leastKept is how far back the histories of all the ranges that are led here are complete.
	leastKept atomic.Int64
	// shortWindows is what ShortWindows returns, or nil before the first Review.
	shortWindows atomic.Pointer[[]time.Duration]
}

// New returns a Budget that has room for any window, until its first Review.
func New(cfg Config) *Budget { return &Budget{cfg: cfg} }

// Review follows a check of the disk, at a cluster time. It then has reviewRanges visit the node's ranges, which returns
// the least of their rooms, and of how far back their histories are complete. Calls must not overlap.
func (b *Budget) Review(now time.Duration, reviewRanges func(now time.Duration) (room, kept time.Duration)) {
	space, room := b.cfg.Store.State.HistorySpace(), time.Duration(0)
	if disk := b.cfg.Disk.Latest(); disk != nil {
		if budget := historyBudgetBytes(disk, space.Bytes); budget == 0 {
			room = NoRoom
		} else if space.Bytes > budget {
			room = max(space.Fits(budget, now), NoRoom)
		}
	}
	b.bytes.Store(space.Bytes)
	b.room.Store(int64(room))
	if b.WindowWithin(room) < b.cfg.Window() {
		b.cfg.Observer.Event(observe.HistoryShortened, 0)
	}
	b.noteShortWindows(room)
	least, kept := reviewRanges(now)
	b.leastRoom.Store(int64(min(least, cmp.Or(room, Unlimited))))
	b.leastKept.Store(int64(kept))
}

func (b *Budget) noteShortWindows(ownRoom time.Duration) {
	var windows []time.Duration
	note := func(room time.Duration) {
		if window := b.WindowWithin(max(room, minorityWindow)); window < b.cfg.Window() {
			windows = append(windows, window)
		}
	}
	note(cmp.Or(ownRoom, Unlimited))
	for _, n := range b.cfg.Liveness.All() {
		if n.Live {
			note(statedRoom(n.HistoryRoom))
		}
	}
	slices.Sort(windows)
	b.shortWindows.Store(&windows)
}

// ShortWindows returns the windows to which this node or its neighbours have shortened their ranges' histories.
// The caller must not change them.
func (b *Budget) ShortWindows() []time.Duration {
	if windows := b.shortWindows.Load(); windows != nil {
		return *windows
	}
	return nil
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
func (b *Budget) roomOn(node keyspace.NodeID) (room time.Duration, live bool) {
	if node == b.cfg.Self {
		return cmp.Or(time.Duration(b.room.Load()), Unlimited), true
	}
	n := b.cfg.Liveness.Get(node)
	if !n.Live {
		return Unlimited, false
	}
	return statedRoom(n.HistoryRoom), true
}

// statedRoom returns the limit that a neighbour's health.State.HistoryRoom sets.
func statedRoom(stated time.Duration) time.Duration {
	if stated == 0 || stated == stalledInFormat11 {
		return Unlimited
	}
	return stated
}

// RoomIn returns for how long a history a range's members have room. full, unless it is zero, is a member that has
// refused a snapshot for the history in it. That member counts as having no room, and has no more say than any other.
func (b *Budget) RoomIn(d *keyspace.Descriptor, full keyspace.NodeID) time.Duration {
	return roomAmong(d, func(node keyspace.NodeID) (time.Duration, bool) {
		room, live := b.roomOn(node)
		if node == full {
			room = NoRoom
		}
		return room, live
	})
}

func roomAmong(d *keyspace.Descriptor, roomOn func(keyspace.NodeID) (room time.Duration, live bool)) time.Duration {
	quorumKeeps := func(window time.Duration) bool {
		return d.HasQuorum(func(m keyspace.Member) bool {
			room, live := roomOn(m.Node)
			return live && room >= window
		})
	}
	least, assured := Unlimited, time.Duration(0)
	for _, m := range d.Members {
		room, _ := roomOn(m.Node)
		least = min(least, room)
	}
	for i := 0; i < len(d.Members) && least < minorityWindow; i++ {
		room, _ := roomOn(d.Members[i].Node)
		if window := min(room, minorityWindow); quorumKeeps(window) {
			assured = max(assured, window)
		}
	}
	return max(least, assured)
}

// WindowWithin returns the cluster's window, or as many whole seconds as fit in some room. Zero is room for any.
func (b *Budget) WindowWithin(room time.Duration) time.Duration {
	if window := b.cfg.Window(); room == 0 || window <= room {
		return window
	}
	return room.Truncate(time.Second)
}

// Window returns the cluster's window, as far as the node has heard.
func (b *Budget) Window() time.Duration { return b.cfg.Window() }

// Bytes returns the disk space of the node's histories.
func (b *Budget) Bytes() int64 { return b.bytes.Load() }

// Room returns what the neighbours are to be told: see health.State.HistoryRoom.
func (b *Budget) Room() time.Duration { return time.Duration(b.room.Load()) }

// OwnWindow returns how much of the cluster's window the node has room for.
func (b *Budget) OwnWindow() time.Duration { return b.WindowWithin(b.Room()) }

// ShortestWindow returns the least window that the node, or any range that it leads, has room for. A range's is also
// limited by its other members' disks.
func (b *Budget) ShortestWindow() time.Duration {
	return b.WindowWithin(time.Duration(b.leastRoom.Load()))
}

// Kept returns how far back a reader can go in every range that the node leads, up to the cluster's window. That
// is less than ShortestWindow in a young cluster, and for a while after anything has trimmed the history.
func (b *Budget) Kept() time.Duration {
	return min(time.Duration(b.leastKept.Load()), b.cfg.Window()).Truncate(time.Second)
}
