package rebalancer

import (
	"math"
	"slices"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
)

const (
	// Measurements that only correct an estimate are paced. Those of ranges that are too large are not.
	measureBytesPerSec = 16 << 20
	leastMeasureGap    = 2 * time.Millisecond
	// maxMeasurements bounds those queued in a round. The rest are found again in the next.
	maxMeasurements = 512
)

// splitter divides the ranges that are too large or too hot, or that the rules want cut. It also measures those whose
// size is a guess.
type splitter struct {
	*Rebalancer
	pieces    map[keyspace.RangeID]piece // that no round has yet found
	queue     []*ledRange
	wanted    bool // the last round found some
	trying    bool // the last round found a hot range that is likely to be split
	measuring bool
	notBefore time.Duration // for a paced measurement
}

func (p *splitter) round(led []*ledRange) {
	p.splitForRules(led)
	p.splitHot(led)
	var guessed []*ledRange
	p.queue = nil
	for _, w := range led {
		switch {
		case w.IsDirectory() || w.busy():
		case p.large(w) && p.divisible(w):
			p.queue = append(p.queue, w)
		case w.estimated && len(guessed) < maxMeasurements && p.now() > w.changed:
			guessed = append(guessed, w)
		}
	}
	p.queue = append(p.queue[:min(len(p.queue), maxMeasurements)], guessed...)
	p.wanted = len(p.queue) > 0
	p.measure()
}

// splitForRules makes one of the cuts that the rules want in each range. The halves are then surveyed afresh.
func (p *splitter) splitForRules(led []*ledRange) {
	for _, w := range led {
		key, err := p.cutFor(w)
		if err != nil {
			w.obstacle = err
		}
		if key != "" && !w.busy() && p.divisible(w) {
			p.split(w, key, "rule", func(keyspace.RangeID) { p.hurry() })
		}
	}
}

// sizeLimit returns the size above which a range is split, depending on whether it has only one group's keys.
func (s *Rebalancer) sizeLimit(ofOneGroup bool) float64 {
	switch {
	case s.cfg.SplitBytes == 0:
		return math.Inf(1)
	case ofOneGroup:
		return float64(max(s.cfg.SplitBytes, s.cfg.GroupBytes))
	}
	return float64(s.cfg.SplitBytes)
}

// large reports whether w is to be split for its size. The rules' cuts come first, since they may leave one group.
func (p *splitter) large(w *ledRange) bool {
	return !p.awaitsCut(w) && w.splitBytes > max(p.sizeLimit(p.isOfOneGroup(w)), w.indivisible*5/4)
}

// divisible reports whether now is a good time to split w. A follower that is up but behind may
// be receiving a snapshot, and would then need one of each half; it is waited for, within reason.
func (p *splitter) divisible(w *ledRange) bool {
	catchingUp := slices.ContainsFunc(w.Lagging, func(id keyspace.NodeID) bool { return p.nodePool.wellFor(id) > 0 })
	return !catchingUp || w.splitBytes > 2*p.sizeLimit(p.isOfOneGroup(w))
}

// measure reads through the queued ranges, one at a time.
func (p *splitter) measure() {
	for len(p.queue) > 0 && p.queue[0].busy() {
		p.queue = p.queue[1:]
	}
	if p.measuring || len(p.queue) == 0 || !p.large(p.queue[0]) && p.now() < p.notBefore {
		return
	}
	w := p.queue[0]
	p.queue, p.measuring, w.splitting = p.queue[1:], true, true
	p.cfg.Host.Measure(w.ID, func(middle string, err error) {
		p.post(func() {
			p.measuring, w.splitting = false, false
			if status, ok := p.cfg.Host.Replica(w.ID); ok && status.Leading && err == nil {
				p.refresh(w, &status)
				p.measured(w, middle)
			}
			gap := leastMeasureGap + seconds(w.splitBytes/measureBytesPerSec)
			p.notBefore = p.now() + gap
			p.after(gap, p.measure)
			p.measure()
		})
	})
}

func (p *splitter) measured(w *ledRange, middle string) {
	switch {
	case !p.large(w):
	case middle == "":
		w.indivisible = w.splitBytes
	case w.Contains(middle):
		if key := p.edgeNear(w, middle); key != "" {
			p.split(w, key, "size", func(keyspace.RangeID) {})
		}
	}
}

// edgeNear moves the middle of a large range to an edge of its group, unless that group is all that the range has.
// It returns "" if the group has come since the range was surveyed, so that the next survey must find its edge.
func (p *splitter) edgeNear(w *ledRange, middle string) string {
	rules := p.rules()
	if !rules.PartsGroup(middle) || p.isOfOneGroup(w) {
		return middle
	}
	if start := rules.At(middle).Group; start > w.Start {
		return start
	}
	// The group began at the Start or before it, so the first edge is where it ends or another interrupts it.
	if v := p.surveyOf(w); v.Optional.Count > 0 {
		return v.Optional.First[0]
	} else if v.Needed.Count > 0 {
		return v.Needed.First[0]
	}
	return ""
}

// split calls then, on the worker, if it succeeds.
func (p *splitter) split(w *ledRange, key, cause string, then func(child keyspace.RangeID)) {
	w.splitting = true
	parent := w.ID
	p.cfg.Directory.NewRangeID(func(child keyspace.RangeID, err error) {
		done := func(err error) {
			p.cfg.Logger.Debug("split a range", "range", parent, "key", key, "cause", cause, "error", err)
			p.post(func() {
				w.splitting, w.obstacle = false, err
				if err == nil {
					p.publishHalves(parent, child)
					then(child)
				}
			})
		}
		if err != nil {
			done(err)
			return
		}
		p.cfg.Host.Split(key, child, true, done)
	})
}

// publishHalves does not leave a split to the rounds: a half that is soon
// handed to another leader would wait for that one's round as well as ours.
func (p *splitter) publishHalves(halves ...keyspace.RangeID) {
	var ranges []*keyspace.Descriptor
	for _, id := range halves {
		if status, _ := p.cfg.Host.Replica(id); status.Range != nil {
			ranges = append(ranges, status.Range)
		}
	}
	p.cfg.Directory.PublishRanges(ranges, func() {})
}
