package router

import "time"

// A large value on a narrow link may be the very thing that jams it. A second copy by another node helps if only that
// link is narrow. If the narrow part is one that all links share, it makes both copies twice as slow, and nothing
// smaller than the value can tell the two cases apart. So a value goes round once it cannot cross its link by its
// deadline anyway: the call then has nothing to lose.

// jam is when a node's link became jammed, and how many bytes had crossed it by then.
type jam struct {
	since      time.Duration
	movedBytes uint64
}

// noteJam has new copies go round a node's link, which has been found crawling.
func (r *Router) noteJam(n *node, now time.Duration) {
	moved, _ := r.cfg.Links.(Narrow).Progress(n.id)
	n.jam, n.jammedUntil = jam{now, moved}, now+crawlGrace
	r.nodes.jammed = append(r.nodes.jammed, n)
}

// askWhoLeads takes a copy that is out on a crawling link. A frozen node's link crawls too, since its kernel goes on
// taking bytes. So once the node has been silent for the usual limit, the range's other voters are asked whether one of
// them leads. That ends when the link counts as jammed, since copies then go round it anyway.
func (r *Router) askWhoLeads(w *work, a *attempt) {
	n, to, now := a.node, a.target, r.now(w)
	silentSince := max(a.sent, n.window.answeredAt)
	switch {
	case to == nil || to.IsDirectory() || a.Forward: // the node was not asked as the leader of a user's key
	case n.jammed(now) || now-silentSince < n.silenceLimit():
	case a.large > 0 || r.isArriving(n): // a large value explains the silence
	case to.served != n.id && to.servedAt > silentSince:
		n.deposed, n.avoided, n.heard = true, true, n.window.answeredAt
	case now >= n.probeAt:
		n.probeAt = now + probePeriod
		for _, m := range to.Members {
			if other := r.nodes.get(m.Node); other != n && !other.avoided && !m.Learner {
				r.sendProbe(w, other, a.Key, to)
			}
		}
	}
}

// isArriving reports whether a node's link is in the middle of a message from it.
func (r *Router) isArriving(n *node) bool {
	_, arrivingBytes := r.cfg.Links.(Narrow).Progress(n.id)
	return arrivingBytes > 0
}

// cannotCrossInTime reports whether the copy that is out on a jammed link, or its answer, is too large for the rate of
// that link. The link has a quarter of the call's time to recover, and a copy that has gone round does not go again.
func (r *Router) cannotCrossInTime(f *Flight, now time.Duration) bool {
	a, n := f.attempt, f.attempt.node
	allowed, measured := f.deadline-a.sent, now-n.jam.since
	if a.Forward || now-a.sent < allowed/4 || measured < answerLimit {
		return false
	}
	moved, bytes := r.cfg.Links.(Narrow).Progress(n.id)
	if a.Writes() {
		bytes = a.large
	}
	bytesPerSecond := float64(moved-n.jam.movedBytes) / measured.Seconds()
	return float64(bytes) > bytesPerSecond*allowed.Seconds()
}
