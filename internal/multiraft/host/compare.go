package host

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/multiraft/replica"
	"github.com/larchkv/larch/internal/statemachine/apply"
	"github.com/larchkv/larch/internal/storage/raftlog"
)

// This file has a busy follower compare its state with its leader's, at the end of each of the leader's saves. The
// follower holds its committed entries until the save comes, executes them, and disputes the save if the results differ.
// A replica that has diverged is so outvoted within seconds, and not only by the next routine checksum.
//
// The log stays the only truth:
//
//   - A follower executes every entry, and takes nothing from a save. So damage on one replica never reaches another.
//   - A save is compared only if the entries that are held, which are committed, include its last by index and term.
//     By Raft's log matching, the leader executed those very entries.
//   - An admin command is never held, so every replica carries it out itself.
//   - Held entries are executed as soon as anything needs the state: a task, or this replica's election. They are also
//     executed if the save is late, or if they take too much memory. The follower rejoins at the end of the next save.
//
// None of that depends on who leads, so a save outlasts the term in which it was made.

const (
	// savePatience is how long a follower waits for a save beyond the time by which the leader should have made it.
	savePatience = time.Second
	// backoffPeriods is for how many ship periods a follower does without saves, after one has been late or wrong.
	backoffPeriods = 10
	// maxWaitingSaves bounds the saves that wait in one range for their entries. The oldest are dropped.
	// A hot key makes hundreds in a second, and a follower that has to execute its entries cannot keep up.
	maxWaitingSaves = 1024
	// Held entries have one part in heldShare of the node's memory, and so have saves that wait.
	heldShare, leastHeldBytes = 32, 2 << 20
)

// comparisons is what all of a node's followers share.
type comparisons struct {
	limitBytes   int64
	heldBytes    atomic.Int64 // of entries
	messageBytes atomic.Int64 // of saveMessages that are queued or waiting

	mu        sync.Mutex
	since     time.Duration
	writes    int64 // that followers have applied since then
	perSecond int64 // in the time before that
}

func (n *comparisons) hasRoomForMessage() bool { return n.messageBytes.Load() < n.limitBytes }

// count adds writes that a follower has applied, and returns how many all of them have lately applied in a second.
func (n *comparisons) count(writes int64, now, period time.Duration) (perSecond int64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.writes += writes
	if elapsed := now - n.since; elapsed > period {
		n.since, n.writes, n.perSecond = now, 0, ratePerSecond(n.writes, elapsed)
	}
	return max(n.perSecond, ratePerSecond(n.writes, period))
}

func ratePerSecond(count int64, in time.Duration) int64 {
	return int64(float64(count) / max(in, time.Millisecond).Seconds())
}

// comparer is a follower's part in that. It belongs to the apply worker.
type comparer struct {
	applier *applier

	// held is committed entries that have yet to be handed back, in order. Part of the first Work may be applied.
	held       []heldWork
	heldWeight int64

	// saves wait for their entries, in order of their ends. They all come from the leader of term.
	saves  []*saveMessage
	term   uint64
	leader keyspace.NodeID
	// promised says that this leader will send its next save, or that its successor is expected to.
	promised bool

	backoffUntil time.Duration // no save is asked for or taken before this
	alarmAt      time.Duration // when an alarm will look whether the save is late, or zero
	// heardAllBefore is the time of the last such alarm, which came through the queue behind every earlier message.
	// Lateness is judged by that, or a follower that is behind would give up saves which are already in its queue.
	heardAllBefore time.Duration

	busyUntil    time.Duration // see noteBusy
	reviewedAt   time.Duration // see reviewLoad
	reviewedLoad apply.Load
}

type heldWork struct {
	*replica.Work
	loaded []*pb.Entry // nil unless some have been executed
}

// entries returns those that come after one index, up to another.
func (w *heldWork) entries(after, to uint64) (_ []*pb.Entry, err error) {
	if w.loaded == nil {
		if w.loaded, err = w.Load(); err != nil {
			return nil, err
		}
	}
	return w.loaded[after+1-w.First : min(to, w.Last.Index)+1-w.First], nil
}

// mayHold reports whether a Work may wait for a save.
func (in *comparer) mayHold(w *replica.Work) bool {
	a := in.applier
	if !in.promised && len(in.saves) == 0 {
		return false
	}
	// A replica that has only just ceased to lead may have callers, and one that recovers waits for its applied index.
	nobodyWaits := !w.Leading && len(w.Proposals) == 0 && w.Recovery == raftlog.Normal
	return nobodyWaits && w.OnlyWrites && a.machine != nil && !a.absorption.stranded
}

func (in *comparer) hold(w *replica.Work) {
	a := in.applier
	w.Gather()
	in.held, in.heldWeight = append(in.held, heldWork{Work: w}), in.heldWeight+w.Weight
	a.group.host.comparisons.heldBytes.Add(w.Weight)
	a.awaitingSave.Add(int64(w.Last.Index + 1 - w.First))
}

// lastHeardFrom reports whether the latest word about saves came from that node, as the leader of that term.
func (in *comparer) lastHeardFrom(leader keyspace.NodeID, term uint64) bool {
	return leader == in.leader && term == in.term
}

func (in *comparer) hearFromLeader(m *saveMessage) {
	h := in.applier.group.host
	if h.cfg.Runtime.Now() < in.backoffUntil {
		return
	}
	if m.term != in.term {
		in.forgetSaves()
	}
	in.term, in.leader, in.promised = m.term, m.node, m.kind == saveFollowed
	if m.save == nil {
		return
	}
	in.noteBusy()
	place, _ := slices.BinarySearchFunc(in.saves, m, func(x, y *saveMessage) int {
		return cmp.Compare(x.save.To.Index, y.save.To.Index)
	})
	in.saves = slices.Insert(in.saves, place, m)
	h.comparisons.messageBytes.Add(m.weight())
	if len(in.saves) > maxWaitingSaves {
		in.takeFirstSave()
	}
}

func (in *comparer) takeFirstSave() *apply.Save {
	m := in.saves[0]
	in.saves = slices.Delete(in.saves, 0, 1)
	in.applier.group.host.comparisons.messageBytes.Add(-m.weight())
	return m.save
}

// forgetSaves drops the saves that wait, and the promise of more.
func (in *comparer) forgetSaves() {
	for in.promised = false; len(in.saves) > 0; {
		in.takeFirstSave()
	}
}

func (in *comparer) backOff() {
	cfg := &in.applier.group.host.cfg
	in.backoffUntil = cfg.Runtime.Now() + backoffPeriods*cfg.shipPeriod()
	in.forgetSaves()
}

// advanceHeld applies the held entries that saves have come for, and the rest too unless they may go on waiting.
func (in *comparer) advanceHeld() error {
	a := in.applier
	h := a.group.host
	if err := in.useSaves(); err != nil || a.machine == nil {
		return err
	}
	if !in.lastHeardFrom(a.group.leaderNode(), a.group.term.Load()) {
		in.forgetSaves()
	}
	if len(in.held) == 0 {
		return nil
	}
	lateAt := in.held[0].Committed + 2*h.cfg.shipPeriod() + savePatience
	if in.promised && in.heardAllBefore >= lateAt {
		h.cfg.Observer.Event(observe.SaveLate, a.group.id)
		in.backOff()
	}
	hasRoom := in.heldWeight < h.cfg.ApplyBytes && h.comparisons.heldBytes.Load() < h.comparisons.limitBytes
	if !in.promised || !hasRoom {
		return in.executeHeld(in.lastHeld())
	}
	if in.alarmAt == 0 {
		in.alarmAt = lateAt
		h.wheel.At(lateAt, sched.Func(func() { a.queue(job{alarm: lateSaveAlarm}) }))
	}
	return nil
}

// noteAlarm is told that the lateSaveAlarm has come through the applier's queue.
func (in *comparer) noteAlarm() { in.heardAllBefore, in.alarmAt = in.alarmAt, 0 }

// applyHeld brings the state up to all that has been committed and queued so far.
func (in *comparer) applyHeld() error {
	if err := in.useSaves(); err != nil || len(in.held) == 0 || in.applier.machine == nil {
		return err
	}
	return in.executeHeld(in.lastHeld())
}

func (in *comparer) lastHeld() uint64 { return in.held[len(in.held)-1].Last.Index }

// holds reports whether an entry is among those held.
func (in *comparer) holds(id raftlog.EntryID) bool {
	return slices.ContainsFunc(in.held, func(w heldWork) bool {
		return w.First <= id.Index && id.Index <= w.Last.Index && w.TermAt(id.Index) == id.Term
	})
}

// useSaves goes through the saves whose entries have all come.
func (in *comparer) useSaves() error {
	a := in.applier
	for len(in.saves) > 0 && a.machine != nil {
		end := in.saves[0].save.To
		isPast := end.Index <= a.machine.Meta().Applied.Index
		if !isPast && !in.holds(end) {
			return nil
		}
		if save := in.takeFirstSave(); !isPast {
			if err := in.useSave(save); errors.Is(err, apply.ErrDiverged) {
				in.dispute(err)
			} else if err != nil {
				return err
			}
			save.Discard()
		}
	}
	return nil
}

// useSave takes the machine to the end of a save, whose last entry is held.
func (in *comparer) useSave(save *apply.Save) error {
	a := in.applier
	if err := in.executeHeld(save.To.Index); err != nil {
		return err
	}
	a.group.host.cfg.Observer.Event(observe.SaveAudited, a.group.id)
	return a.machine.Compare(save)
}

// executeHeld executes the held entries up to an index.
func (in *comparer) executeHeld(to uint64) error {
	a := in.applier
	for a.machine.Meta().Applied.Index < to {
		w := &in.held[0]
		entries, err := w.entries(a.machine.Meta().Applied.Index, to)
		if err != nil {
			return err
		}
		if err := a.execute(w.Work, entries); err != nil {
			return err
		}
		in.handBackHeld()
	}
	return nil
}

// handBackHeld returns to the replica each held Work whose entries have all been applied.
func (in *comparer) handBackHeld() {
	a := in.applier
	for len(in.held) > 0 && in.held[0].Last.Index <= a.machine.Meta().Applied.Index {
		w := in.held[0].Work
		in.held = slices.Delete(in.held, 0, 1)
		in.heldWeight -= w.Weight
		a.group.host.comparisons.heldBytes.Add(-w.Weight)
		a.awaitingSave.Add(-int64(w.Last.Index + 1 - w.First))
		a.handBack(w)
	}
	a.showProgress()
}

// dispute tells the leader that its state differs from ours. We keep ours, and the replicas then vote by checksum.
func (in *comparer) dispute(why error) {
	g := in.applier.group
	g.host.cfg.Logger.Error("a replica differs from its leader", "range", g.id, "leader", in.leader, "error", why)
	g.host.cfg.Observer.Event(observe.SaveDisputed, g.id)
	g.sendSaveMessage(in.leader, saveDisputed, in.term, nil)
	in.backOff()
}

// noteBusy remembers that the range's saves are being shipped, by this replica or to it, until the next is overdue.
func (in *comparer) noteBusy() {
	cfg := &in.applier.group.host.cfg
	in.busyUntil = cfg.Runtime.Now() + 2*cfg.shipPeriod() + savePatience
}

func (in *comparer) wasBusy() bool { return in.applier.group.host.cfg.Runtime.Now() < in.busyUntil }

// askNewLeader asks for saves at once, if the range was busy enough for them under its last leader.
func (in *comparer) askNewLeader() {
	if g := in.applier.group; in.wasBusy() && g.follows() {
		g.sendSaveMessage(g.leaderNode(), savesWanted, g.term.Load(), nil)
	}
}

// reviewLoad asks the leader for its saves, if the range and the node are busy. A save has a fixed cost, and it is on a
// busy node that most writes would build on a damaged row before the next routine checksum.
func (in *comparer) reviewLoad() {
	a := in.applier
	g, h := a.group, a.group.host
	now, period := h.cfg.Runtime.Now(), h.cfg.shipPeriod()
	elapsed := now - in.reviewedAt
	if elapsed < period || a.machine == nil {
		return
	}
	if awaitsSave := len(in.held) > 0 && a.machine.Load() == in.reviewedLoad; awaitsSave {
		return
	}
	load := a.machine.Load().Minus(in.reviewedLoad)
	in.reviewedAt, in.reviewedLoad = now, a.machine.Load()
	if load.Writes <= 0 || h.cfg.NoFastPath || g.id == keyspace.DirectoryRange {
		return
	}
	nodeIsBusy := h.comparisons.count(load.Writes, now, 2*period) >= h.cfg.CompareNodeRate
	rangeIsBusy := ratePerSecond(load.Writes, elapsed) >= h.cfg.CompareRangeRate
	worthwhile := nodeIsBusy && rangeIsBusy && areSmall(load.EntryBytes, load.Writes)
	leader := g.leaderNode()
	if follows := leader != 0 && leader != h.self.Node; follows && worthwhile && now >= in.backoffUntil {
		g.sendSaveMessage(leader, savesWanted, g.term.Load(), nil)
	}
}
