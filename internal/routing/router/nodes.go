package router

import (
	"cmp"
	"slices"
	"time"
	"unsafe"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/roundtrip"
	"github.com/larchkv/larch/internal/sys/prefetch"
)

const (
	// One timer serves all calls. It runs at watchPeriod while any is unfinished or a link is jammed,
	// and at retryPeriod while any is pausing.
	watchPeriod = 50 * time.Millisecond
	retryPeriod = 10 * time.Millisecond
	// ReviewPeriod is the most time between two ticks while any Owner wants reviews.
	ReviewPeriod = 25 * time.Millisecond

	// A node that owes an answer and says nothing at all for answerLimit is avoided, and a distant one a little later:
	// see node.silenceLimit. One that is answering other calls has until AttemptLimit.
	answerLimit = 400 * time.Millisecond
	// deposedLimit replaces AttemptLimit once other calls have been sent on to another leader. The copy may be waiting for a stalled disk.
	deposedLimit = time.Second
	// AttemptLimit is the longest that a Router waits for one copy of a call before it sends another.
	AttemptLimit = 3 * time.Second
	// patiencePerByte gives a large write the time to cross a narrow link before a second copy competes with it.
	patiencePerByte = time.Microsecond
	// A link that has been crawling may stand still for as long, up to crawlGrace, as when a packet is lost.
	crawlGrace = 2 * time.Second

	probePeriod = 100 * time.Millisecond
	// cutOffAfter is longer than followers in one room go on naming a leader that is dead.
	cutOffAfter = 1500 * time.Millisecond
)

// node is what we believe about a node's health.
type node struct {
	id keyspace.NodeID
	// avoided means that it gets nothing but probes until it answers something.
	avoided bool
	probeAt time.Duration // the earliest time for the next probe
	heard   time.Duration
	// owes means that it has said nothing since it was sent a copy at askedAt. That
	// outlasts the call, so silence is noticed however soon each caller gives up.
	owes    bool
	askedAt time.Duration
	// missedGlance means that it has answered no call since it left a glance waiting.
	missedGlance bool
	// redirects counts the copies that it has sent on, for ranges that it had led, since it last served one or was named as a leader.
	redirects int
	// crawled is for how long its link had been crawling, when that was last asked.
	crawled, lookedAt time.Duration
	// deposed means that another node has taken over one of its ranges while it was silent. Until it answers, a link
	// that crawls no longer excuses its silence.
	deposed bool
	// jammedUntil is set once a copy has waited cutOffAfter on its crawling link, and kept ahead for as long as that crawls.
	jammedUntil time.Duration
	jam         jam

	window window
	// meter has the least time that its answers take. That includes its own round trip to a quorum.
	meter roundtrip.Meter
}

// silenceLimit is answerLimit at the node's distance. It allows for TCP to repeat a dropped packet.
func (n *node) silenceLimit() time.Duration {
	return roundtrip.Wait{Near: answerLimit, Trips: roundtrip.ResendTrips}.At(n.meter.RoundTrip())
}

// ask notes that the node has been sent a copy, or a probe.
func (n *node) ask(now time.Duration) {
	if !n.owes {
		n.owes, n.askedAt = true, now
	}
}

// resigned reports whether a node seems to have given up all its leaderships, as a slow one does.
// Asking it about each range in turn would make a command on every one of them late.
func (n *node) resigned() bool { return n.redirects >= 2 }

// cutOff reports whether a node that others name as their leader has been silent for so long that the fault must be in our link to it.
func (n *node) cutOff(now time.Duration) bool {
	return n.avoided && n.owes && now-n.askedAt >= cutOffAfter
}

// jammed reports whether new copies should go round the node's link.
func (n *node) jammed(now time.Duration) bool { return now < n.jammedUntil }

type nodes struct {
	all    []keyspace.NodeID
	byID   map[keyspace.NodeID]*node
	jammed []*node // at the last tick
}

func (ns *nodes) get(id keyspace.NodeID) *node {
	n := ns.byID[id]
	if n == nil {
		if ns.byID == nil {
			ns.byID = map[keyspace.NodeID]*node{}
		}
		n = &node{id: id}
		ns.byID[id] = n
	}
	return n
}

// usable returns a node, unless it is avoided. Wanting such a node is what gets
// it probed, with a read of our own, so that no caller pays for finding out.
func (r *Router) usable(w *work, id keyspace.NodeID) *node {
	if id == 0 {
		return nil
	}
	n := r.nodes.get(id)
	if !n.avoided {
		return n
	}
	r.probe(w, n)
	return nil
}

// probe asks a node for a sign of life, unless it has just been asked.
func (r *Router) probe(w *work, n *node) {
	if now := r.now(w); now >= n.probeAt {
		n.probeAt = now + probePeriod
		r.sendProbe(w, n, n.probeKey(), nil)
	}
}

// sendProbe reads a key. If its range is given, a node that serves the read is noted as that range's leader.
func (r *Router) sendProbe(w *work, n *node, key string, to *target) {
	probe := new(attempt).prepare(r)
	probe.node, probe.sent, probe.Key, probe.target = n, r.now(w), key, to
	n.window.open++
	n.ask(probe.sent)
	probe.Commands = append(probe.Commands, command.Command{Op: command.Exists})
	w.send(n.id, &probe.Call)
}

// probeKey is empty for a node that is only silent, which then refuses the probe at once. A real read could wait for
// its range's election, and the node would seem dead. One that is avoided must show that it would take a real command.
func (n *node) probeKey() string {
	if n.avoided {
		return "\x00"
	}
	return ""
}

// anyNode draws a usable node. It prefers one that is no known member of the range, since those are asked anyway.
func (r *Router) anyNode(w *work, to *target) (member *node) {
	all, first := r.nodes.all, r.cfg.Runtime.Random()>>1
	for i := range uint64(len(all)) {
		n := r.usable(w, all[(first+i)%uint64(len(all))])
		if n != nil && (to == nil || !to.has(n.id)) {
			return n
		}
		member = cmp.Or(member, n)
	}
	return member
}

// wayRound returns a node that could pass f on and is not jammed, or nil. Each try begins with another.
func (r *Router) wayRound(w *work, f *Flight, to *target) *node {
	if to == nil {
		return nil
	}
	ids := r.nodes.all
	if len(to.Members) > 1 {
		ids = nil
		for _, m := range to.Members {
			ids = append(ids, m.Node)
		}
	}
	for i := range ids {
		if n := r.usable(w, ids[(f.tries+i)%len(ids)]); n != nil && !n.jammed(r.now(w)) {
			return n
		}
	}
	return nil
}

// goesRound reports whether a copy for n should be passed on if n does not lead, because the link to another member is jammed.
func (r *Router) goesRound(n *node, to *target) bool {
	return to != nil && slices.ContainsFunc(r.nodes.jammed, func(j *node) bool { return j != n && to.has(j.id) })
}

// tickBy makes sure of a tick no later than at.
func (r *Router) tickBy(w *work, at time.Duration) {
	if r.ticking && r.tickAt <= at {
		return
	}
	r.ticking, r.tickAt = true, at
	r.cfg.Runtime.After(at-r.now(w), func() { r.tick(at) })
}

func (r *Router) tick(at time.Duration) {
	w := r.begin()
	defer r.end(w)
	if !r.ticking || r.tickAt != at {
		return // an earlier tick took this one's place
	}
	r.ticking = false
	r.crowded.Store(len(r.flights) >= crowdCalls)
	now := r.now(w)
	// If this process was the one that stood still, the silence is not the nodes' fault.
	stoodStill := now-at > answerLimit/2
	r.nodes.jammed = slices.DeleteFunc(r.nodes.jammed, func(n *node) bool {
		if r.crawled(n, now) > 0 {
			n.jammedUntil = now + crawlGrace
		}
		return !n.jammed(now)
	})
	// Backwards, because a flight that completes is replaced by the last one.
	for i := len(r.flights) - 1; i >= 0; i-- {
		f := r.flights[i]
		r.warmUpBefore(i)
		r.review(w, f)
		switch {
		case r.outOfTime(w, f), !f.out && f.withdrawn():
			r.giveUp(w, f)
		case f.out:
			r.watch(w, f, stoodStill)
		case now >= f.due:
			r.dispatch(w, f)
		default:
			r.tickBy(w, now+retryPeriod)
		}
	}
	if len(r.flights) > 0 || len(r.nodes.jammed) > 0 {
		r.tickBy(w, now+watchPeriod)
	}
}

// warmUpBefore asks for the memory of the flights that a tick comes to soon after the i-th. In an overload there are
// tens of thousands, and without this their misses would prolong it.
func (r *Router) warmUpBefore(i int) {
	const ahead = 8
	prefetch.WriteFrom(r.flights[max(0, i-2*ahead)], unsafe.Offsetof(Flight{}.first))
	f := r.flights[max(0, i-ahead)]
	prefetch.Read(&f.first.course)
	prefetch.Read(&f.call.Deadline)
}

// review gives f's Owner its turn, if that wants one.
func (r *Router) review(w *work, f *Flight) {
	if f.reviewer != nil && f.reviewer.Review(r.now(w)) {
		r.tickBy(w, r.now(w)+ReviewPeriod)
	} else {
		f.reviewer = nil
	}
}

// watch sends another copy if the one that is out is overdue.
func (r *Router) watch(w *work, f *Flight, excused bool) {
	a, now := f.attempt, r.now(w)
	n := a.node
	crawled := r.crawled(n, now)
	if crawled > 0 && !n.deposed {
		r.askWhoLeads(w, a)
	}
	if n.deposed {
		a.waitsFrom = a.sent
	} else if crawled > 0 { // the copy or its answer may be on the way, and another would only queue behind it
		a.waitsFrom, excused = min(a.waitsFrom+2*crawled, now+crawlGrace), true
		if now-a.sent >= cutOffAfter && !n.jammed(now) {
			r.noteJam(n, now)
		}
	}
	if excused {
		n.heard = now
	}
	since := a.sent
	if n.owes {
		since = min(since, n.askedAt)
	}
	if silence := now - max(since, n.heard); silence >= n.silenceLimit() {
		n.avoided = true
	} else if silence >= n.silenceLimit()/2 && a.Writes() { // it may only be waiting for slow disks, which a read need not
		r.probe(w, n)
	}
	shouldGoRound := n.jammed(now) && (a.cheap() || r.cannotCrossInTime(f, now))
	if a.overdue(now, f.patience) || shouldGoRound && r.wayRound(w, f, a.target) != nil {
		if a.target != nil {
			a.target.passOver(n.id)
		}
		f.patience = min(2*max(f.patience, answerLimit), AttemptLimit)
		f.abandon()
		r.retry(w, f, a.target)
	}
}

// crawled returns for how long a node's link has been crawling since the last tick.
func (r *Router) crawled(n *node, now time.Duration) time.Duration {
	if links, ok := r.cfg.Links.(Narrow); ok && n.lookedAt != now {
		if n.crawled = 0; links.Crawls(n.id) {
			n.crawled = min(now-n.lookedAt, watchPeriod)
		}
		n.lookedAt = now
	}
	return n.crawled
}

// cheap reports whether a is only held up by what jams its link, and so costs little to repeat. A read's answer may be large.
func (a *attempt) cheap() bool { return a.large == 0 && (a.Writes() || a.node.window.largeOut > 0) }

// overdue reports whether another copy would stand a better chance than a.
func (a *attempt) overdue(now, patience time.Duration) bool {
	n, to, waited := a.node, a.target, now-a.waitsFrom
	// A link that refuses new calls may still answer old ones, so avoidance alone is not enough.
	silent := n.avoided && now-n.heard >= n.silenceLimit()
	// If the way round crawls too, the narrow part is one that the links share, and more copies would only fill it.
	shared := a.Forward && now < a.waitsFrom
	switch {
	case to != nil && to.served != n.id && to.servedAt > a.sent && !shared: // another node has served a later call
		return silent || now-a.sent >= n.silenceLimit()/2
	case waited < patience:
		return false
	}
	return silent || to != nil && to.leader != n.id && waited >= deposedLimit || waited >= AttemptLimit
}
