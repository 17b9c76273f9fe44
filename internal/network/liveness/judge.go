package liveness

import (
	"slices"
	"time"

	"github.com/larchkv/larch/internal/base/health"
	"github.com/larchkv/larch/internal/base/wire"
)

const (
	// A node is slow if its delay is beyond Tuning.SlowAfter, and slowTimes that of the others: healthy
	// machines differ by a factor of two. For one that is starved, or slow already, suspectTimes is enough.
	slowTimes, suspectTimes = 3, 2
	// Flushes and compactions hold up a healthy disk's syncs, so it has this many times SlowAfter.
	diskAllowance = 3
	// Late syncs alone delay nobody, since the followers make a majority. Unless its reads are
	// slow too, a node has this long to get over them, before its store may fall behind.
	slowSyncGrace = 10 * time.Second

	// A node with late timers is starved if it uses less than starvedShare of its cores. Any other that answers late is
	// merely busy if it uses busyShare of them, or serves hotTimes what its neighbours do. Other leaders would fare no better.
	starvedShare, busyShare = 0.5, 0.6
	hotTimes                = 1.5
)

// verdict is what one node thinks of another.
type verdict struct {
	given bool
	// How many times later than the others it answers, and syncs. Zero if that is soon enough anyway.
	answers, syncs uint64
	distant        bool // not even its quickest answer is prompt, as a busy node's would be
}

func (v verdict) append(b []byte) []byte {
	return wire.Bool(wire.Uint(wire.Uint(wire.Bool(b, v.given), v.answers), v.syncs), v.distant)
}

func readVerdict(r *wire.Reader) verdict {
	return verdict{given: r.Bool(), answers: r.Uint(), syncs: r.Uint(), distant: r.Bool()}
}

// judgeNeighbours compares each neighbour with the median of the others.
func (d *detector) judgeNeighbours(now time.Duration, links []*link) {
	var judged []*history
	var answers, syncs []delay
	for _, l := range links {
		if h := l.history; h != nil && h.probes >= window {
			answer, sync := h.delays(&d.self, now)
			judged, answers, syncs, h.verdict = append(judged, h), append(answers, answer), append(syncs, sync), verdict{}
		}
	}
	if len(judged) < 2 || d.SlowAfter == 0 {
		return
	}
	for i, h := range judged {
		h.verdict = verdict{
			given: true, distant: answers[i].floor > d.SlowAfter,
			answers: timesOthers(i, answers, d.SlowAfter), syncs: timesOthers(i, syncs, diskAllowance*d.SlowAfter),
		}
	}
}

func timesOthers(i int, delays []delay, harmless time.Duration) uint64 {
	if delays[i].steady <= harmless {
		return 0
	}
	var others []time.Duration
	for other, d := range delays {
		if other != i {
			others = append(others, d.usual)
		}
	}
	slices.Sort(others)
	return uint64(delays[i].steady / max(others[(len(others)-1)/2], 1))
}

// judgeSelf makes the node slow on its neighbours' word, and well after its probation.
func (d *detector) judgeSelf(now time.Duration, links []*link) {
	var heard opinions
	for _, l := range links {
		if now < l.opinionUntil {
			heard = append(heard, l.opinion)
		}
	}
	switch cause, slow := d.diagnose(now, heard), d.slow != ""; {
	case cause != "" && slow:
		d.wellAt = now + d.probation
	case cause != "" && canShedLeaders(links):
		if now > d.wellAt+relapseTime {
			d.probation = 0
		}
		d.probation = min(max(4*d.probation, minProbation), maxProbation)
		d.wellAt = now + d.probation
		d.slow = cause
	case slow && now > d.wellAt:
		d.slow = ""
	}
}

// canShedLeaders reports whether half of the neighbourhood would still lead. Slow nodes are idle, and so make the nodes
// that took their leaderships look slow: without this limit, the load would be passed round in ever larger lumps.
func canShedLeaders(links []*link) bool {
	leading, slow := 0, 1
	for _, l := range links {
		if l.Live && l.Slow != "" {
			slow++
		} else if l.Live {
			leading++
		}
	}
	return leading >= slow
}

// diagnose returns why the node is slow just now, if it is.
func (d *detector) diagnose(now time.Duration, heard opinions) health.Slowness {
	starved, times := d.self.starved(1.1), uint64(slowTimes)
	if starved || d.slow != "" {
		times = suspectTimes
	}
	late := heard.most(func(v verdict) bool { return v.answers >= times })
	if !heard.most(func(v verdict) bool { return v.syncs >= times }) {
		d.syncedAt = now
	}
	switch {
	case late && starved:
		return health.CPU
	case late && (!d.busy(heard) || heard.most(func(v verdict) bool { return v.distant })):
		return health.Network
	case !late && now > d.syncedAt && (d.slow != "" || now > d.syncedAt+slowSyncGrace || d.self.readTime() > d.SlowAfter/2):
		return health.Disk
	}
	return ""
}

// opinions are the neighbours' latest probes.
type opinions []probe

// most reports whether most of the neighbours that have a verdict, and at least two, say something.
func (heard opinions) most(says func(verdict) bool) bool {
	ayes, all := 0, 0
	for _, o := range heard {
		if o.given {
			all++
		}
		if says(o.verdict) {
			ayes++
		}
	}
	return ayes >= 2 && 2*ayes > all
}

func (d *detector) busy(heard opinions) bool {
	var rates []float64
	for _, o := range heard {
		rates = append(rates, float64(o.rate))
	}
	slices.Sort(rates)
	return d.self.cpuShare() >= busyShare || d.self.rate() > hotTimes*rates[len(rates)/2]
}
