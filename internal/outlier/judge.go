package outlier

import (
	"maps"
	"slices"
	"time"

	"github.com/larchkv/larch/internal/keyspace"
)

const (
	// A neighbour is slow if its delay is beyond Tuning.SlowAfter, and this many times that of the others.
	timesOthers = 3
	// Flushes and compactions hold up a healthy disk's syncs, so it has this many times SlowAfter.
	diskAllowance = 3

	// A node is merely busy if it uses busyShare of its cores, or hotShare of them
	// while it serves hotTimes what its neighbours do. Its heirs would fare no better.
	busyShare          = 0.85
	hotShare, hotTimes = 0.5, 1.5
)

// verdict is what one node thinks of another. The numbers are part of the wire format.
type verdict byte

const (
	cannotSay verdict = iota
	prompt
	answersLate
	syncsLate
)

// judgeNeighbours compares each neighbour with the median of the others.
func (d *Detector) judgeNeighbours(now time.Duration) {
	answers, syncs := map[keyspace.NodeID]delay{}, map[keyspace.NodeID]delay{}
	for id, h := range d.probed {
		if h.probes >= window {
			answers[id], syncs[id] = h.delays(&d.self, now)
		}
	}
	for id, h := range d.probed {
		switch {
		case h.probes < window || len(answers) < 2 || d.cfg.SlowAfter == 0:
			h.verdict = cannotSay
		case standsOut(id, answers, d.cfg.SlowAfter, h.verdict == answersLate):
			h.verdict = answersLate
		case standsOut(id, syncs, diskAllowance*d.cfg.SlowAfter, h.verdict == syncsLate):
			h.verdict = syncsLate
		default:
			h.verdict = prompt
		}
	}
}

// standsOut reports whether one of two or more delays is far beyond the rest. It takes less to go on saying so.
func standsOut(id keyspace.NodeID, delays map[keyspace.NodeID]delay, least time.Duration, already bool) bool {
	var others []time.Duration
	for other, d := range delays {
		if other != id {
			others = append(others, d.usual)
		}
	}
	slices.Sort(others)
	limit := max(least, timesOthers*others[(len(others)-1)/2])
	if already {
		return delays[id].usual > limit*3/4
	}
	return delays[id].least > limit
}

// judgeSelf makes the node slow on the word of most of its neighbours, and of two at least, and well after its probation.
func (d *Detector) judgeSelf(now time.Duration) {
	maps.DeleteFunc(d.heard, func(_ keyspace.NodeID, o opinion) bool { return now > o.until })
	votes := map[verdict]int{}
	for _, o := range d.heard {
		votes[o.verdict]++
	}
	against, slow := votes[answersLate]+votes[syncsLate], d.Slow() != ""
	switch accused := against >= 2 && against > votes[prompt]; {
	case accused && slow:
		d.wellAt = now + d.probation
	case accused && !d.busy():
		if d.probation = min(4*d.probation, maxProbation); d.probation == 0 || now > d.wellAt+relapseTime {
			d.probation = minProbation
		}
		d.wellAt = now + d.probation
		d.cause.Store(new(d.diagnose(votes)))
	case slow && now > d.wellAt:
		d.cause.Store(new(Cause))
	}
}

func (d *Detector) busy() bool {
	var rates []float64
	for _, o := range d.heard {
		rates = append(rates, o.rate)
	}
	slices.Sort(rates)
	share := d.self.cpuShare()
	return share >= busyShare || share >= hotShare && d.self.rate() > hotTimes*rates[len(rates)/2]
}

func (d *Detector) diagnose(votes map[verdict]int) Cause {
	switch {
	case votes[syncsLate] > votes[answersLate]:
		return Disk
	case d.self.lateTimers():
		return CPU
	}
	return Network
}
