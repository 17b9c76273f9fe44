package rebalancer

import (
	"maps"
	"slices"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/cluster/placement"
	"github.com/larchkv/larch/internal/multiraft/host"
	"github.com/larchkv/larch/internal/multiraft/replica"
)

// followerSilenceLimit is how long a follower may ignore its leader, on a node that is
// well, before it is replaced. It leaves time to rebuild it within the minute.
const followerSilenceLimit = 30 * time.Second

// ledRange is a range that is led here.
type ledRange struct {
	placement.Range
	estimated bool // its size is a guess
	lost      bool // a member's disk or replica is known to be gone
	meter     meter
	trial     *trial
	effort    effortMeter
	applied   uint64
	mergeState
	ruleState

	seen         time.Duration // the round in which it was last led
	changed      time.Duration // when it was first led, or its descriptor last changed
	importUntil  time.Duration // it counts as being imported into until then
	restUntil    time.Duration // it is not to be moved before
	scatterUntil time.Duration // it is a new piece of a hot range
	published    uint64        // an epoch that the directory is known to have

	move         *move   // under way
	isHandedOver bool    // an heir has been chosen for it, since this node is stopping
	splitting    bool    // being measured or split
	splitBytes   float64 // what counts toward the split size
	diskBytes    float64 // what a copy of it counts against the budgets of moves
	indivisible  float64 // a size at which it was found to have no middle
}

// trackLed brings ledRanges up to date, and returns them in order of id.
func (s *Rebalancer) trackLed(replicas []host.Status) (led []*ledRange) {
	now, splits, unlisted := s.now(), 0, 0
	for i := range replicas {
		status := &replicas[i]
		if !status.Leading {
			continue
		}
		if was := s.ledRanges[status.Range.ID]; was != nil && !status.Range.Covers(was.Span) {
			splits++
		}
		w := s.trackRange(status)
		if w.published == 0 && s.cfg.Directory.Range(w.ID) == nil {
			unlisted++
		}
		w.seen = now
		s.splitter.adopt(w)
		w.meter.read(status.Reads+status.Writes, now)
		if w.effort.at != 0 && status.Loads != w.effort.last.loads {
			w.importUntil = now + rateMemory
		}
		w.effort.read(status, now)
		w.Weight[placement.Rate] = w.meter.smooth
		led = append(led, w)
	}
	maps.DeleteFunc(s.splitter.pieces, func(_ keyspace.RangeID, p piece) bool { return now > p.until })
	// A node's share is reckoned from the directory's count. Until that has caught up, all seem to have too many.
	s.nodePool.noteSplits(max(splits, unlisted), len(led))
	if len(led) < len(s.ledRanges) {
		for id, w := range s.ledRanges {
			if w.seen != now && w.move == nil {
				delete(s.ledRanges, id)
			}
		}
	}
	return led
}

// trackRange returns a range's ledRange, brought up to date.
func (s *Rebalancer) trackRange(status *host.Status) *ledRange {
	w := s.ledRanges[status.Range.ID]
	if w == nil {
		// What the last leader measured is better than what one round here would.
		w = &ledRange{meter: inherited(s.receiver.promises[status.Range.ID].weight[placement.Rate])}
		s.ledRanges[status.Range.ID] = w
	}
	s.refresh(w, status)
	return w
}

func (s *Rebalancer) refresh(w *ledRange, status *host.Status) {
	if w.Descriptor == nil || w.Epoch != status.Range.Epoch {
		w.changed = s.now()
	}
	if w.Descriptor == nil {
		w.disturb(s.now())
	} else if hasSplit := !status.Range.Covers(w.Span); hasSplit {
		w.disturb(s.now())
		w.meter.halve()
		w.effort = effortMeter{}
	}
	w.Descriptor, w.estimated, w.applied = status.Range, status.Estimated, status.Applied
	w.Weight[placement.Count], w.Weight[placement.Bytes] = 1, float64(max(status.Bytes, 0))
	w.splitBytes, w.diskBytes = float64(max(status.SplitBytes, 0)), float64(max(status.DiskBytes, 0))
	w.Lagging, w.Broken, w.lost = w.Lagging[:0], w.Broken[:0], false
	for _, m := range w.Members {
		f := follower(status, m.Node)
		switch {
		case m.Node == s.cfg.Node:
		case f.Lost || f.Silent > followerSilenceLimit && s.nodePool.wellFor(m.Node) > followerSilenceLimit:
			w.Broken, w.lost = append(w.Broken, m.Node), w.lost || f.Lost
		case m.Learner && f.Silent > surveyTime && s.awaitsAbsentMember(w, m):
			w.Broken = append(w.Broken, m.Node)
		case !f.Current:
			w.Lagging = append(w.Lagging, m.Node)
		}
	}
}

// surveyTime is longer than a replica that has lost its mark takes to hear from members that are running.
const surveyTime = 3 * time.Second

// awaitsAbsentMember reports whether a member's node has come back from a crash while another is away. The member then
// takes no part until that one answers. If it is a learner, a new one on the same node is quicker.
func (s *Rebalancer) awaitsAbsentMember(w *ledRange, m keyspace.Member) bool {
	isAway := func(other keyspace.Member) bool {
		return other.Node != s.cfg.Node && !s.cfg.Liveness.Get(other.Node).Live
	}
	hasCrashed := s.cfg.Liveness.Get(m.Node).Store.Incarnation > m.Store.Incarnation
	return hasCrashed && s.nodePool.wellFor(m.Node) > surveyTime && slices.ContainsFunc(w.Members, isAway)
}

// follower returns the leader's view of a member, which is blank for one that Raft has yet to hear of.
func follower(status *host.Status, node keyspace.NodeID) replica.Follower {
	for _, f := range status.Followers {
		if f.Node == node {
			return f
		}
	}
	return replica.Follower{}
}

// busy reports whether the rebalancer is doing something to w.
func (w *ledRange) busy() bool { return w.move != nil || w.splitting || w.merging }

func (w *ledRange) bytes() float64 { return w.Weight[placement.Bytes] }
