package rebalancer

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/cluster/placement"
	"github.com/larchkv/larch/internal/multiraft/host"
	"github.com/larchkv/larch/internal/multiraft/replica"
)

// This file decides which neighbours merge, and brings them together. The left range's leader asks the right range's
// for its figures. If the two would make a range that is far from splitting, it summons the right range: that moves to
// the left one's copyset, and hands over its leadership. The host does the rest.
//
// The pieces of a group that a rule keeps together merge at once, whoever parted them, and however busy they are,
// unless one range could not hold or carry them.

const (
	// Two ranges merge by themselves only if they have less than these parts of what would split them again.
	mergeRateShare, mergeBytesShare = 3.0 / 4, 7.0 / 8
	// mergeIDFactor times the split size bounds them with their ids, which count for moves though not for splits.
	mergeIDFactor = 8
	// maxAutomaticMerges bounds those under way from one node, and maxMerges those with an operator's too.
	maxAutomaticMerges, maxMerges = 8, 256
	// summonsPeriod is how often a right range is summoned. Either side gives up after mergeSilence without the other.
	summonsPeriod, mergeSilence = 50 * time.Millisecond, 2 * time.Second
	// effortScale turns a share of a worker's time into the whole number that a message carries.
	effortScale = 1000
)

var errNoNeighbour = errors.New("the range that begins there does not answer; see larch status")

// merger merges the ranges that are led here with their right neighbours.
type merger struct {
	*Rebalancer
	pairs map[keyspace.RangeID]*pair // by the right range
}

// pair is a merge on its way.
type pair struct {
	left     *ledRange
	right    keyspace.RangeID
	operator func(error) // is told the outcome; nil if the merge is automatic
	ofGroup  bool        // both are pieces of one group

	began, heardAt time.Duration
	figures        *message // the right range's latest, which suit a merge; nil until it has answered
	handedOver     bool     // to the host
}

// mergeState is what a ledRange has for merges.
type mergeState struct {
	calmSince     time.Duration // it has been led here, and has neither split nor been nearly hot
	askAt         time.Duration // when it next asks its right neighbour
	askPeriod     time.Duration // which doubles for as long as nothing comes of asking
	merging       bool          // it is the left range of a pair, or the host has both
	summonedUntil time.Duration // it is the right range of a pair
}

// Merge removes the boundary at a key, whoever made it, if the range that ends there is led here.
func (s *Rebalancer) Merge(key string, done func(error)) {
	s.post(func() {
		var left host.Status
		right := s.cfg.Directory.RangeFrom(key)
		if right != nil {
			if published := s.cfg.Directory.RangeBefore(right); published != nil {
				left, _ = s.cfg.Host.Replica(published.ID)
			}
		}
		if !left.Leading || !left.Range.Borders(right) || s.balancer == nil {
			done(replica.ErrNotLeader)
			return
		}
		if w := s.trackRange(&left); w.busy() || s.merger.pairs[right.ID] != nil || len(s.merger.pairs) >= maxMerges {
			done(replica.ErrBusy)
		} else if s.needsBoundary(w) && !s.rules().PartsGroup(key) || s.wouldLeaveItsRegion(w, right) {
			done(fmt.Errorf("%w: %w", host.ErrUnmergeable, errRuleNeedsEdge))
		} else {
			s.merger.begin(&pair{left: w, right: right.ID, operator: done, ofGroup: s.rules().PartsGroup(key)})
		}
	})
}

// wouldLeaveItsRegion reports whether a range is confined to a region, and would not be with its neighbour's keys.
func (s *Rebalancer) wouldLeaveItsRegion(left *ledRange, right *keyspace.Descriptor) bool {
	both := keyspace.Span{Start: left.Start, End: right.End}
	return s.rules().Of(left.Span).ConfinedTo() != s.rules().Of(both).ConfinedTo()
}

func (g *merger) round(led []*ledRange) {
	now := g.now()
	for _, w := range led {
		if g.nearlyHot(w.rate()) {
			w.disturb(now)
		}
		isFree := !w.busy() && now >= max(w.askAt, w.summonedUntil) && len(g.pairs) < maxAutomaticMerges
		if g.endsInsideGroup(w) {
			if isFree {
				g.reunite(w)
			}
			continue
		}
		if !isFree || w.End == "" || !g.isCalm(w) || !g.needsNoCut(w) || g.needsBoundary(w) {
			continue
		}
		w.askPeriod = min(max(2*w.askPeriod, g.cfg.MergeAfter/32), g.cfg.MergeAfter)
		w.askAt = now + sched.Jitter(g.cfg.Runtime, w.askPeriod)
		right := g.cfg.Directory.RangeFrom(w.End)
		if right != nil && right.Automatic && g.pairs[right.ID] == nil && g.suits(w, &message{}) {
			g.begin(&pair{left: w, right: right.ID})
		}
	}
}

// endsInsideGroup reports whether w's End parts a group.
func (g *merger) endsInsideGroup(w *ledRange) bool { return g.rules().PartsGroup(w.End) }

// reunite begins to merge a piece of a group with the next. A range is in one pair at a time, so that many pieces
// merge in few rounds, and do not all wait for the last two.
func (g *merger) reunite(w *ledRange) {
	right := g.cfg.Directory.RangeFrom(w.End)
	if right == nil || g.now() < w.apartUntil || !g.isReadyPiece(w) || g.pairs[w.ID] != nil || g.pairs[right.ID] != nil {
		return
	}
	if local := g.ledRanges[right.ID]; local == nil || !local.busy() {
		g.begin(&pair{left: w, right: right.ID, ofGroup: true})
	}
}

// isReadyPiece reports whether w has only one group's keys, and it is known what applying them takes.
func (g *merger) isReadyPiece(w *ledRange) bool {
	return g.isOfOneGroup(w) && g.needsNoCut(w) && w.effort.age >= leastEffortAge
}

// keepApart notes that one range could not hold or carry w and the next piece of its group.
func (g *merger) keepApart(w *ledRange) {
	w.apartUntil = g.now() + max(g.cfg.MergeAfter, rateMemory)
}

// disturb begins a range's wait for a merge afresh.
func (m *mergeState) disturb(now time.Duration) { m.calmSince, m.askAt, m.askPeriod = now, 0, 0 }

// rate is the higher of the range's two readings.
func (w *ledRange) rate() float64 { return max(w.meter.latest, w.meter.smooth) }

func (g *merger) nearlyHot(rate float64) bool {
	return g.cfg.SplitRate != 0 && g.balancer.Hot(rate/mergeRateShare, g.cfg.SplitRate)
}

func (g *merger) isCalm(w *ledRange) bool {
	return g.cfg.MergeAfter != 0 && g.now() >= w.calmSince+g.cfg.MergeAfter && !w.estimated
}

// suits reports whether a range, and a right neighbour with those figures, should merge by themselves.
func (g *merger) suits(left *ledRange, right *message) bool {
	return g.isSmall(left, right, g.sizeLimit(false)) && !g.nearlyHot(left.rate()+right.weight[placement.Rate])
}

// fitsOneRange is suits for two pieces of a group.
func (g *merger) fitsOneRange(left *ledRange, right *message) bool {
	effort := left.effort.smooth + float64(right.effort)/effortScale
	return g.isSmall(left, right, g.sizeLimit(true)) && (effort < mergeEffort || g.cfg.SplitRate == 0)
}

func (g *merger) isSmall(left *ledRange, right *message, limit float64) bool {
	return left.splitBytes+right.weight[placement.Bytes] <= mergeBytesShare*limit &&
		left.bytes()+right.load.Held[placement.Bytes] <= mergeIDFactor*limit
}

func (g *merger) begin(p *pair) {
	p.began, p.heardAt, p.left.merging, g.pairs[p.right] = g.now(), g.now(), true, p
	g.advance(p)
}

func (g *merger) end(p *pair, err error) {
	g.cfg.Logger.Debug("merged two ranges", "left", p.left.ID, "right", p.right, "error", err)
	delete(g.pairs, p.right)
	if p.ofGroup && err == nil {
		g.hurry()
	} else if p.ofGroup {
		p.left.askAt = g.now() + sched.Jitter(g.cfg.Runtime, roundPeriod)
	}
	if !errors.Is(err, replica.ErrBusy) {
		p.left.obstacle = err
	}
	if p.left.merging = false; p.operator != nil {
		p.operator(err)
	}
}

// advance asks or summons the right range, until it is here.
func (g *merger) advance(p *pair) {
	if g.pairs[p.right] != p {
		return
	}
	left, _ := g.cfg.Host.Replica(p.left.ID)
	right, isHere := g.cfg.Host.Replica(p.right)
	if !left.Leading {
		g.end(p, replica.ErrNotLeader)
		return
	}
	g.refresh(p.left, &left)
	published, now := g.cfg.Directory.Range(p.right), g.now()
	switch {
	case !g.view.Sound(&p.left.Range):
		g.end(p, errors.New("a replica is down, behind or being moved; see larch status"))
	case published == nil || now > p.heardAt+mergeSilence || now > p.began+p.patience():
		g.end(p, errNoNeighbour)
	case isHere && p.operator == nil && !p.ofGroup && !right.Range.Automatic:
		g.end(p, replica.ErrChanged)
	case p.figures != nil && right.Leading && left.Range.AlignedWith(right.Range) && !g.trackRange(&right).busy():
		g.handOver(p, right.Range)
	default:
		question := message{kind: askFigures, rangeID: p.right}
		if p.figures != nil {
			question.kind = summons
		}
		for _, m := range published.Members {
			g.send(m.Node, question)
		}
		g.after(summonsPeriod, func() { g.advance(p) })
	}
}

// patience is how long the right range may take to come.
func (p *pair) patience() time.Duration {
	if p.figures == nil {
		return mergeSilence
	}
	return stepTimeout/2 + seconds(p.figures.load.Held[placement.Bytes]/stepBytesPerSec)
}

func (g *merger) handOver(p *pair, right *keyspace.Descriptor) {
	summoned := g.ledRanges[p.right]
	p.handedOver, summoned.merging = true, true
	g.cfg.Host.Merge(p.left.Descriptor, right, func(err error) {
		g.post(func() {
			if summoned.merging = false; err == nil {
				p.left.meter.smooth += p.figures.weight[placement.Rate]
				p.left.effort.smooth += float64(p.figures.effort) / effortScale
				p.left.askAt, p.left.askPeriod, p.left.apartUntil = 0, 0, 0
				g.splitter.publishHalves(p.left.ID)
			}
			g.end(p, err)
		})
	})
}

// hearFigures takes the right range's answer to a question or a summons.
func (g *merger) hearFigures(m message) {
	p := g.pairs[m.rangeID]
	if p == nil || p.handedOver {
		return
	}
	bytes, limit := p.left.splitBytes+m.weight[placement.Bytes], g.sizeLimit(p.ofGroup)
	switch automatic := p.operator == nil; {
	case automatic && (!m.yes || !p.ofGroup && !g.suits(p.left, &m)):
		g.end(p, replica.ErrBusy)
	case automatic && p.ofGroup && !g.fitsOneRange(p.left, &m):
		g.keepApart(p.left)
		g.end(p, replica.ErrBusy)
	case bytes > limit:
		g.end(p, fmt.Errorf("%w: together they have %d KiB, and a range splits at %d KiB",
			host.ErrUnmergeable, int64(bytes)>>10, int64(limit)>>10))
	default:
		p.figures, p.heardAt, p.left.apartUntil = &m, g.now(), 0
	}
}

// isWilling reports whether w may be merged into its left neighbour without an operator.
func (g *merger) isWilling(w *ledRange) bool {
	if g.rules().PartsGroup(w.Start) {
		return !w.merging && g.isReadyPiece(w)
	}
	return g.isCalm(w) && g.needsNoCut(w) && !g.endsInsideGroup(w)
}

// answer is the right range's part. Whoever leads it can take the next step, so it remembers next to nothing.
func (g *merger) answer(from keyspace.NodeID, m message) {
	status, _ := g.cfg.Host.Replica(m.rangeID)
	if !status.Leading {
		return
	}
	w := g.trackRange(&status)
	reply := message{
		kind: figures, rangeID: w.ID, yes: m.kind == summons || g.isWilling(w),
		weight: placement.Weight{placement.Bytes: w.splitBytes, placement.Rate: w.rate()},
		load:   placement.Load{Held: w.Weight},
	}
	if g.rules().PartsGroup(w.Start) {
		reply.effort = uint64(w.effort.smooth * effortScale)
		if reply.yes {
			w.summonedUntil = g.now() + mergeSilence // so that it does not begin a pair of its own before the summons
			w.obstacle = nil                         // and what stopped its last one no longer says why it waits
		}
	}
	g.send(from, reply)
	if m.kind != summons {
		return
	}
	w.summonedUntil = g.now() + mergeSilence
	left := g.cfg.Directory.RangeBefore(w.Descriptor)
	if w.busy() || left == nil || !left.Borders(w.Descriptor) || !g.view.Sound(&w.Range) {
		return
	}
	if home := (placement.Range{Descriptor: left}); left.AlignedWith(w.Descriptor) {
		g.cfg.Host.Transfer(w.ID, from)
	} else if g.now() >= w.restUntil && g.view.Settled(&home) {
		var to placement.Copyset
		for _, m := range left.Members {
			to = append(to, m.Node)
		}
		slices.Sort(to)
		g.mover.begin(g.mover.newMove(w, to))
	}
}
