package host

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/multiraft/replica"
	"github.com/larchkv/larch/internal/network/peer"
	"github.com/larchkv/larch/internal/statemachine/apply"
	"github.com/larchkv/larch/internal/statemachine/entry"
	"github.com/larchkv/larch/internal/storage/calendar"
)

// This file is the leader's part in a merge; absorb.go is each replica's. One node leads both ranges, and has them
// take these steps:
//
//  0. If their clocks differ and the slower has many live holds, that one skips ahead, and a later attempt goes on.
//  1. Every member confirms that its two replicas are at the present epochs, that their files keep to their own sides,
//     and that this is flushed. Both ranges serve meanwhile.
//  2. The right range freezes. Every member confirms that it has applied the freeze, and that its log durably says so.
//     It can then come to the frozen state again by itself, when the right range has no other replica left.
//  3. The left range commits the merge.
//
// Nothing here is needed for safety, and nothing here is durable. Whoever leads a frozen range outside such an attempt
// has the left range abort, and thaws on the proof of that.

// ErrUnmergeable refuses a merge that would not succeed if it were tried again soon.
var ErrUnmergeable = errors.New("the ranges cannot be merged")

var (
	errNotAligned  = errors.New("the two ranges are not yet neighbours on the same nodes")
	errUnconfirmed = errors.New("a replica is down, is behind, or is still compacting after a split; see larch status")
	errLongLeap    = errors.New("the clocks did not meet, and too many holds are live to be moved quickly")
	errManyHolds   = fmt.Errorf("%w: their clocks differ, and too many holds are live to be moved quickly; "+
		"try again when fewer are, or after larch upgrade finalize", ErrUnmergeable)
	errManySectors = fmt.Errorf("%w: they have lately been made of too many others; try again in an id window",
		ErrUnmergeable)
	errClocksFarApart = fmt.Errorf("%w: one of their clocks would have to be moved by centuries", ErrUnmergeable)
	// ErrMending refuses a merge soon after larch recover.
	ErrMending = fmt.Errorf("%w: the cluster has lately been recovered, and lost sales could no longer be found; "+
		"try again in a quarter of an hour", ErrUnmergeable)
)

const (
	// Members are asked again after each period, and the attempt ends if one has not confirmed within the patience.
	readyPeriod, readyPatience   = 250 * time.Millisecond, 5 * time.Second
	frozenPeriod, frozenPatience = 5 * time.Millisecond, 100 * time.Millisecond
	// frozenCommits times what the freeze itself took replaces frozenPatience on slow links and disks.
	frozenCommits = 4
	// A member that has not confirmed a freeze in time is given twice as long for the next, up to this.
	maxFrozenPatience = 2 * time.Second
	// maxSectors bounds those of a merged range, all of which are in its Meta.
	maxSectors = 256
	// leapCartBytes of carts and lines can be scanned in a few milliseconds.
	leapCartBytes = 1 << 20
	// closeClocks is the difference up to which a merge is timed so that neither range has to leap.
	closeClocks = calendar.Grain / 2
)

// merger has the node's attempts. All its state belongs to its queue.
type merger struct {
	host     *Host
	queue    *sched.Queue
	attempts map[keyspace.RangeID]*mergeAttempt // by the left range
	watched  map[*group]bool                    // frozen, and led here
	// patience is how long each node is given to confirm a freeze, judging by the last that it was asked about.
	patience map[keyspace.NodeID]time.Duration
}

type mergeAttempt struct {
	left, right *group
	asked       mergeMessage      // the present step's question
	awaited     []keyspace.NodeID // the members that have yet to confirm it
	askedAt     time.Duration
	terms       entry.MergeTerms
	frozenAt    time.Duration // the local time by which the freeze is dated
	done        func(error)

	leftCanLeap, rightCanLeap bool // as found since the freeze
}

func (m *merger) start(h *Host) {
	m.host, m.queue = h, sched.NewQueue(h.pools.step)
	m.attempts, m.watched = map[keyspace.RangeID]*mergeAttempt{}, map[*group]bool{}
	m.patience = map[keyspace.NodeID]time.Duration{}
	h.cfg.Mux.Handle(peer.Merge, m.receive)
}

// Merge makes one range of two neighbours, if they still have those descriptors. Both must be led here, and be aligned.
func (h *Host) Merge(left, right *keyspace.Descriptor, done func(error)) {
	m := &h.merger
	t := &mergeAttempt{left: h.ranges.group(left.ID), right: h.ranges.group(right.ID), done: h.later(done)}
	t.asked = mergeMessage{askReady, keyspace.Freeze{Left: left.ID, Epoch: left.Epoch}, right.ID, right.Epoch}
	m.queue.Do(func() {
		switch {
		case t.left == nil || t.right == nil:
			t.done(ErrNoReplica)
		case !left.Borders(right) || !left.AlignedWith(right):
			t.done(errNotAligned)
		case left.IsFrozen() || right.IsFrozen() || m.attempts[left.ID] != nil:
			t.done(replica.ErrBusy)
		default:
			m.attempts[left.ID] = t
			inspect := m.then(t, m.inspect)
			h.awaitChild(t.left, inspect, func(*replica.Replica) { inspect(nil) })
		}
	})
}

// then returns a callback that takes an attempt on to a step, or ends it with an error. Any worker may call that.
func (m *merger) then(t *mergeAttempt, step func(*mergeAttempt)) func(error) {
	return func(err error) {
		m.queue.Do(func() {
			if err != nil {
				m.end(t, err)
			} else {
				step(t)
			}
		})
	}
}

func (m *merger) end(t *mergeAttempt, err error) {
	delete(m.attempts, t.left.id)
	t.awaited = nil
	t.done(err)
}

func (m *merger) after(d time.Duration, f func()) {
	m.host.cfg.Runtime.After(d, func() { m.queue.Do(f) })
}

// inspect asks both machines for their pegs, and whether the merge would be quick.
func (m *merger) inspect(t *mergeAttempt) {
	now, next := m.host.cfg.Runtime.Now(), m.then(t, func(t *mergeAttempt) { m.poll(t, readyPeriod, readyPatience) })
	leftAhead := t.left.applier.shared.Load().ClockAt(now) - t.right.applier.shared.Load().ClockAt(now)
	t.left.inspect(&t.terms.LeftPeg, -leftAhead, func(err error) {
		t.right.inspect(&t.terms.RightPeg, leftAhead, func(other error) { next(cmp.Or(err, other)) })
	})
}

// inspect takes the peg of a range whose clock is so far behind its neighbour's, or says why it cannot merge now.
// If that is for its holds, it begins a Skip.
func (g *group) inspect(peg *ticks.Peg, behind time.Duration, done func(error)) {
	g.applier.do(func() (err error) {
		machine, isQuick := g.applier.machine, true
		if machine != nil && behind > closeClocks && !machine.Meta().Skipping.IsPending() {
			isQuick, err = g.host.leapsQuickly(machine)
		}
		switch {
		case machine == nil || err != nil:
			done(ErrNoReplica)
		case g.host.isMending.Load():
			done(ErrMending)
		case machine.Meta().FloorHeldUntil != 0: // the merged range would have the higher of the two floors
			g.do((*replica.Replica).TellTime) // only an entry ends that period
			done(ErrMending)
		case machine.Meta().Skipping.IsPending():
			done(calendar.ErrSkipping)
		case !machine.CanSkip(behind): // nor could it leap
			done(errClocksFarApart)
		case !isQuick && machine.Meta().Format < formats.V11:
			done(errManyHolds)
		case !isQuick:
			g.beginSkip(machine.SkipCommand(behind), done)
		case len(machine.Meta().Sectors) >= maxSectors/2:
			done(errManySectors)
		default:
			*peg = machine.StretchedPeg()
			done(nil)
		}
		return err
	})
}

// leapsQuickly reports whether a merge's own entry could move a range's holds. Finding them takes a scan of its carts
// and lines, so from format 11 a range with many of those is not even asked.
func (h *Host) leapsQuickly(m *apply.Machine) (bool, error) {
	if isLarge := m.Holds() > h.cfg.LeapHolds || m.Shared().CartBytes() > leapCartBytes; isLarge && m.Meta().Format >= formats.V11 {
		return false, nil
	}
	return m.CanLeap()
}

func (g *group) beginSkip(cmd entry.AdminCommand, done func(error)) {
	within(g, done, func(r *replica.Replica) {
		r.ProposeAdmin(cmd, func(err error) { done(cmp.Or(err, calendar.ErrSkipping)) })
	})
}

// poll asks the members the attempt's question, until all have confirmed it.
func (m *merger) poll(t *mergeAttempt, period, patience time.Duration) {
	h, question := m.host, t.asked
	t.askedAt = h.cfg.Runtime.Now()
	deadline := t.askedAt + patience
	for _, member := range t.left.desc.Load().Members {
		t.awaited = append(t.awaited, member.Node)
	}
	var ask func()
	ask = func() {
		switch {
		case t.asked != question || len(t.awaited) == 0:
		case !question.describes(t.left, t.right):
			m.end(t, replica.ErrChanged)
		case !h.Leads(t.left.id):
			m.end(t, replica.ErrNotLeader)
		case h.cfg.Runtime.Now() > deadline:
			m.adjustPatience(t, t.awaited...)
			m.end(t, errUnconfirmed)
		default:
			for _, node := range t.awaited {
				m.send(node, question)
			}
			m.after(period, ask)
		}
	}
	ask()
}

// noteConfirmed takes a member's answer, and after the last goes on to the next step.
func (m *merger) noteConfirmed(from keyspace.NodeID, answer mergeMessage) {
	t := m.attempts[answer.Left]
	if t == nil || answer != t.asked.confirmation() || !slices.Contains(t.awaited, from) {
		return
	}
	m.adjustPatience(t, from)
	t.awaited = slices.DeleteFunc(t.awaited, func(node keyspace.NodeID) bool { return node == from })
	switch {
	case len(t.awaited) > 0:
	case t.asked.kind == askReady:
		m.freeze(t)
	default:
		m.inspectFrozen(t)
	}
}

// adjustPatience notes that some members have taken until now, or longer, to confirm a freeze.
func (m *merger) adjustPatience(t *mergeAttempt, nodes ...keyspace.NodeID) {
	if t.asked.kind != askFrozen {
		return
	}
	for _, node := range nodes {
		m.patience[node] = min(2*(m.host.cfg.Runtime.Now()-t.askedAt), maxFrozenPatience)
	}
}

func (m *merger) freeze(t *mergeAttempt) {
	rt := m.host.cfg.Runtime
	cmd := entry.AdminCommand{Kind: entry.Freeze, Epoch: t.asked.rightEpoch, Freeze: t.asked.Freeze}
	t.asked.kind, t.asked.rightEpoch = askFrozen, t.asked.rightEpoch+1
	frozen := m.then(t, func(t *mergeAttempt) {
		t.terms.Right = t.right.desc.Load()
		patience := max(frozenPatience, frozenCommits*(rt.Now()-t.frozenAt))
		for _, member := range t.terms.Right.Members {
			patience = max(patience, m.patience[member.Node])
		}
		m.poll(t, frozenPeriod, patience)
	})
	m.host.awaitChild(t.right, frozen, func(r *replica.Replica) {
		t.frozenAt = r.Now()
		r.ProposeAdmin(cmd, frozen)
	})
}

// untilClocksShareGrain returns how long a merge should wait, so that two close clocks need no leap.
func (m *merger) untilClocksShareGrain(t *mergeAttempt) time.Duration {
	const proposalTime = 5 * time.Millisecond
	left, right := t.clocksAt(m.host.cfg.Runtime.Now())
	slower, faster := min(left, right), max(left, right)
	leapIsFree := t.left.applier.holds.Load()+t.right.applier.holds.Load() == 0 && t.leftCanLeap && t.rightCanLeap
	if leapIsFree || faster-slower > closeClocks+proposalTime || faster+proposalTime <= calendar.Round(slower) {
		return 0
	}
	return calendar.Round(slower) - slower + time.Millisecond
}

func (m *merger) commit(t *mergeAttempt) {
	done := m.then(t, func(t *mergeAttempt) {
		m.host.cfg.Observer.Took(observe.Frozen, m.host.cfg.Runtime.Now()-t.frozenAt)
		m.end(t, nil)
	})
	within(t.left, done, func(r *replica.Replica) {
		t.terms.FrozenFor = r.Now() - t.frozenAt // the left range's next entry adds the time after that
		if !t.isQuickAt(r.Now()) {
			done(errLongLeap) // the next attempt may need no leap
			return
		}
		if t.left.Format() >= formats.V12 {
			t.terms.LeftCanLeap, t.terms.RightCanLeap = t.leftCanLeap, t.rightCanLeap
		}
		r.ProposeAdmin(entry.AdminCommand{Kind: entry.Merge, Epoch: t.asked.Epoch, Merge: &t.terms}, done)
	})
}

// isQuickAt reports whether a merge that is dated by a local time would need no long leap.
func (t *mergeAttempt) isQuickAt(now time.Duration) bool {
	_, leftLeap, rightLeap := calendar.Align(t.clocksAt(now))
	return (leftLeap == 0 || t.leftCanLeap) && (rightLeap == 0 || t.rightCanLeap)
}

// clocksAt returns what the ranges' clocks would read in such a merge. The right range must have frozen.
func (t *mergeAttempt) clocksAt(now time.Duration) (left, right time.Duration) {
	return t.left.applier.shared.Load().ClockAt(now), t.right.applier.shared.Load().Clock() + now - t.frozenAt
}

// inspectFrozen finds out which of the ranges could leap, and goes on to commit. The first inspection does not settle
// that: holds or a Skip may have come since, and it passes over close clocks, which a late proposal makes leap.
func (m *merger) inspectFrozen(t *mergeAttempt) {
	next := m.then(t, func(t *mergeAttempt) { m.after(m.untilClocksShareGrain(t), func() { m.commit(t) }) })
	t.left.inspectLeap(&t.leftCanLeap, func(err error) {
		t.right.inspectLeap(&t.rightCanLeap, func(other error) { next(cmp.Or(err, other)) })
	})
}

// inspectLeap finds out whether a leap of the range would be quick. It refuses a range that has a Skip pending, since
// the merge's entry would have to take all its steps.
func (g *group) inspectLeap(isQuick *bool, done func(error)) {
	g.applier.do(func() (err error) {
		machine := g.applier.machine
		if machine != nil {
			*isQuick, err = g.host.leapsQuickly(machine)
		}
		switch {
		case machine == nil || err != nil:
			done(ErrNoReplica)
		case machine.Meta().Skipping.IsPending():
			done(calendar.ErrSkipping)
		default:
			done(nil)
		}
		return err
	})
}

// mayCommit reports whether an attempt here has yet to settle a freeze.
func (m *merger) mayCommit(f keyspace.Freeze) bool {
	t := m.attempts[f.Left]
	return t != nil && t.asked.kind == askFrozen && t.asked.Freeze == f
}

// watch is told of a frozen range that is led here, and looks after it for as long as both are so.
func (m *merger) watch(g *group) {
	m.queue.Do(func() {
		if !m.watched[g] {
			m.watched[g] = true
			m.seekThaw(g, frozenPeriod)
		}
	})
}

func (m *merger) seekThaw(g *group, wait time.Duration) {
	h, d := m.host, g.desc.Load()
	proves := func(left *keyspace.Descriptor) bool { return left != nil && left.Thaws(d) }
	isOurs := d.IsFrozen() && g.leaderNode() == h.self.Node
	g.parking.overdue.Store(isOurs && wait == readyPeriod)
	switch {
	case !isOurs:
		delete(m.watched, g)
		return
	case m.mayCommit(d.Freeze):
		wait = frozenPeriod
	case proves(h.ranges.before(d.Start)) || proves(h.cfg.RangeBefore(d)):
		g.do(func(r *replica.Replica) {
			r.ProposeAdmin(entry.AdminCommand{Kind: entry.Thaw, Epoch: d.Epoch}, func(error) {})
		})
	default:
		for _, member := range d.Members { // the left range has the same nodes, until it has decided
			m.send(member.Node, mergeMessage{kind: askAbort, Freeze: d.Freeze})
		}
	}
	m.after(wait, func() { m.seekThaw(g, min(wait*3/2, readyPeriod)) })
}
