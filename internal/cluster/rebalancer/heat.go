package rebalancer

import (
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/cluster/placement"
	"github.com/larchkv/larch/internal/multiraft/host"
)

const (
	// rateMemory is about how far back the rate by which ranges are placed looks.
	rateMemory = 10 * time.Second
	// A sample of a hot range's keys takes at least this long, and has at least this many.
	sampleTime = 300 * time.Millisecond
	sampleKeys = 32
	// trialTime is for how long one key must divide a hot range's traffic. A sweep has passed by then,
	// or is seen to be passing, and the trial then takes up to twice as long.
	trialTime = 1250 * time.Millisecond
	// trialPeriod replaces roundPeriod meanwhile, so that the trial ends on time.
	trialPeriod = trialTime / 4
	// maxTrials bounds the hot ranges that are sampled in a round.
	maxTrials = 64
	// keptSamples is how many of a trial's samples say where to cut. Older ones are dropped.
	keptSamples = 4
	// scatterTime is for how long the pieces of a hot range may be handed out without waiting their turn.
	scatterTime = 2 * time.Second

	// A group is split for load once applying it has taken saturatedEffort of one worker's time for about effortMemory.
	// Two pieces merge while they take less than mergeEffort together.
	saturatedEffort, mergeEffort = 0.9, 0.6
	effortMemory                 = 3 * time.Second
	// fairCartShare is the part of a range's writes above which carts would lose more by a split than the rest gain.
	fairCartShare = 0.1
	// leastIdleCores is how much of a processor a node must have unused, for a split of a group to be of use.
	leastIdleCores = 0.5
	// leastEffortAge is for how long a range's effort is measured before a merge relies on it.
	leastEffortAge = time.Second
)

// meter follows a range's traffic.
type meter struct {
	commands uint64
	at       time.Duration
	age      time.Duration // for how long it has measured the range's present keys
	latest   float64       // commands a second, over the last round
	smooth   float64
}

func inherited(rate float64) meter {
	if rate == 0 {
		return meter{}
	}
	return meter{smooth: rate, age: rateMemory}
}

func (m *meter) read(commands uint64, now time.Duration) {
	if elapsed := now - m.at; m.at != 0 && elapsed > 0 && commands >= m.commands {
		before := m.latest
		m.latest = float64(commands-m.commands) / elapsed.Seconds()
		// One low reading may be a pause, whose callers the next reading counts.
		if expected := m.smooth * elapsed.Seconds(); expected > 20 && max(before, m.latest) < m.smooth/4 {
			m.age = 0 // a burst is over, and nothing should be moved on its account
		}
		m.age += elapsed
		m.smooth += (m.latest - m.smooth) * min(1, float64(elapsed)/float64(min(m.age, rateMemory)))
		if m.smooth < 0.01 {
			m.smooth = 0
		}
	}
	m.commands, m.at = commands, now
}

// sure returns a rate that the range has now, and not by the luck of one reading.
func (m *meter) sure() float64 { return max(min(m.latest, m.smooth), 0.8*m.latest) }

// halve allows for a split, until the next reading.
func (m *meter) halve() { *m = meter{smooth: m.smooth / 2} }

// effortMeter follows the share of one worker's time that applying a range takes, as far as a split would relieve it.
//
// A round counts as idle if the range took part of an import, which goes as fast as it can however the ranges are cut.
// It does too if carts made a fair part of the writes. Those cost several times as much once they span two ranges, so
// half a store carries fewer than the whole one: see journal/rules.md.
type effortMeter struct {
	last    effortReading
	at, age time.Duration
	latest  float64 // over the last round
	smooth  float64
}

type effortReading struct {
	spent                     time.Duration
	writes, cartWrites, loads uint64
}

func (m *effortMeter) read(status *host.Status, now time.Duration) {
	reading := effortReading{status.Effort, status.Writes, status.CartWrites, status.Loads}
	if elapsed := now - m.at; m.at != 0 && elapsed > 0 {
		hasCarts := float64(reading.cartWrites-m.last.cartWrites) > fairCartShare*float64(reading.writes-m.last.writes)
		if m.latest = 0; !hasCarts && reading.loads == m.last.loads && reading.spent > m.last.spent {
			m.latest = float64(reading.spent-m.last.spent) / float64(elapsed)
		}
		m.age += elapsed
		m.smooth += (m.latest - m.smooth) * min(1, float64(elapsed)/float64(min(m.age, effortMemory)))
	}
	m.last, m.at = reading, now
}

// isSaturated reports whether one range cannot carry the traffic. A single long pause of its worker is not enough.
func (m *effortMeter) isSaturated() bool {
	return m.age >= effortMemory && m.smooth >= saturatedEffort && m.latest >= mergeEffort
}

// mayPartGroups reports whether w needs a second worker, and the node has a processor for one. Without that, its effort
// may be only a wait for a processor, and a split would make its carts dearer just when there is least to spare.
func (p *splitter) mayPartGroups(w *ledRange) bool {
	if !w.effort.isSaturated() {
		return false
	}
	processors := p.cfg.Processors()
	return float64(processors.Cores)*(1-processors.Occupied) >= leastIdleCores
}

// trial is the search for a key at which to split a hot range. One sample
// suggests the key, and all those that are taken afterwards must bear it out.
type trial struct {
	since      time.Duration // when the present sample began
	sample     []string
	key        string
	keyAt      time.Duration
	confirming [][]string // the samples that the key divides
	futile     bool       // a key has failed, or could not be used
}

// splitHot splits the ranges that stay hot on both sides of one key.
func (p *splitter) splitHot(led []*ledRange) {
	// A full node leads only what no other has disk space for, so the pieces would have nowhere to go.
	trials, wanted := 0, p.cfg.SplitRate != 0 && !p.cfg.Host.Stats().Full
	for _, w := range led {
		rate := w.meter.latest
		if w.trial != nil {
			rate *= 2 // so that noise does not end a trial
		}
		staysWhole := w.IsDirectory() || p.isOfOneGroup(w) && !p.mayPartGroups(w)
		if !wanted || staysWhole || w.splitting || !p.balancer.Hot(rate, p.cfg.SplitRate) {
			w.trial = nil
			continue
		}
		trials++
		if trials <= maxTrials {
			p.try(w)
			p.trying = p.trying || w.splitPending()
		}
	}
}

func (p *splitter) try(w *ledRange) {
	keys, now, t := p.cfg.Host.Sample(w.ID), p.now(), w.trial
	if t == nil {
		w.trial = &trial{since: now} // those keys are from some earlier trial
		return
	}
	if !p.mayPartGroups(w) { // each group then counts as one key, which no cut can part
		for i, key := range keys {
			if w.Contains(key) {
				keys[i] = max(p.rules().OutsideGroups(key), w.Start)
			}
		}
	}
	t.sample = append(t.sample, keys...)
	if now-t.since < sampleTime || len(t.sample) < sampleKeys {
		return
	}
	t.confirming = append(t.confirming[max(0, len(t.confirming)-keptSamples+1):], t.sample)
	switch {
	case t.key == "" || !placement.Divides(w.Span, t.key, t.sample):
		t.futile = t.keyAt != 0
		t.key, t.keyAt, t.confirming = placement.Halve(w.Span, t.sample), now, [][]string{t.sample}
	case now-t.keyAt < trialTime:
	case now-t.keyAt < 2*trialTime && placement.Drifts(w.Span, t.key, t.confirming): // a sweep may be about to pass it
	case !w.busy() && p.divisible(w) && p.balancer.Hot(w.meter.sure(), p.cfg.SplitRate):
		rate := w.meter.sure()
		pieces := p.balancer.Pieces(rate, p.cfg.SplitRate)
		if p.rules().PartsGroup(t.key) {
			pieces = 2 // each further piece makes more of the group's carts span ranges
		}
		p.cut(w, rate, placement.Cut(w.Span, t.confirming, t.key, pieces))
		w.trial = &trial{since: now}
	default:
		t.futile = true
	}
	t.since, t.sample = now, nil
}

// cut splits off a hot range's pieces, from the last to the first, so that it is always w that splits.
func (p *splitter) cut(w *ledRange, rate float64, pieces []placement.Piece) {
	last := pieces[len(pieces)-1]
	if len(pieces) == 1 {
		p.expect(w.ID, rate*last.Share)
		return
	}
	p.split(w, last.Start, "load", func(child keyspace.RangeID) {
		if p.rules().PartsGroup(last.Start) {
			p.merger.keepApart(w)
		}
		p.expect(child, rate*last.Share)
		p.cut(w, rate, pieces[:len(pieces)-1])
	})
}

// piece is what is known of a range that has just been cut from a hot one, before any round has measured it.
type piece struct {
	rate  float64
	until time.Duration
}

func (p *splitter) expect(id keyspace.RangeID, rate float64) {
	p.pieces[id] = piece{rate: rate, until: p.now() + scatterTime}
	p.hurry()
}

// adopt starts w's meter from the samples by which it was cut, if it is such a piece.
func (p *splitter) adopt(w *ledRange) {
	if known, ok := p.pieces[w.ID]; ok {
		w.meter, w.scatterUntil = inherited(known.rate), known.until
		delete(p.pieces, w.ID)
	}
}

// splitPending reports whether w is hot, and likely to be split in a moment.
func (w *ledRange) splitPending() bool { return w.trial != nil && !w.trial.futile }
