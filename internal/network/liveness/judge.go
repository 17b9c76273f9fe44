package liveness

import (
	"slices"
	"time"

	"github.com/larchkv/larch/internal/base/health"
	"github.com/larchkv/larch/internal/base/roundtrip"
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
	// From saturatedShare, a node's processors are full, whether with its own work, the kernel's or their host's.
	saturatedShare = 0.9
	// A node's timers are late if they take lateTimers times as long as they should. Saturated processors can do that
	// much, but only stopping the process makes it stoppedTimers.
	lateTimers, stoppedTimers = 1.1, 1.3
)

// verdict is what one node thinks of another.
type verdict struct {
	given bool
	// How many times later than the others it answers, and syncs. Zero only if that is soon enough anyway.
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
	var distances []time.Duration
	for _, l := range links {
		if h := l.history; h != nil && h.probes >= window {
			distance := d.distance(l)
			answer, sync := h.delays(&d.self, now, distance)
			distances = append(distances, distance)
			judged, answers, syncs, h.verdict = append(judged, h), append(answers, answer), append(syncs, sync), verdict{}
		}
	}
	if len(judged) < 2 || d.SlowAfter == 0 {
		return
	}
	for i, h := range judged {
		// TCP takes up to two round trips to repeat a dropped packet, which holds up all the probes behind it.
		harmless := roundtrip.Wait{Near: d.SlowAfter, Trips: 2}.At(distances[i])
		h.verdict = verdict{
			given: true, distant: answers[i].floor > harmless,
			answers: timesOthers(i, answers, harmless), syncs: timesOthers(i, syncs, diskAllowance*d.SlowAfter),
		}
	}
}

// distance returns the round trip that is not held against a neighbour. Within a region, none is to be expected, and a
// link that has been slow for long must not pass for a long one.
func (d *detector) distance(l *link) time.Duration {
	if d.isAbroad == nil || !d.isAbroad(l.node) {
		return 0
	}
	return l.RoundTrip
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
	return max(1, uint64(delays[i].steady/max(others[(len(others)-1)/2], 1)))
}

// Finding is what a node's neighbours and its own vitals say of it just now. The zero Finding means that it is prompt.
// What the node then leads is for package leadership to decide.
type Finding struct {
	// Overworked means that it answers later than the others, and has enough work to explain that.
	Overworked bool
	// Impaired is why it is slower than the others, if its work does not explain that.
	Impaired health.Slowness
}

// judgeSelf takes the word of most of the neighbours. isSuspect says that the node has lately been found impaired.
func (d *detector) judgeSelf(now time.Duration, links []*link, isSuspect bool) Finding {
	var heard opinions
	for _, l := range links {
		if now < l.opinionUntil {
			heard = append(heard, l.opinion)
		}
	}
	starved, times := d.self.isKeptOffCores(), uint64(slowTimes)
	if starved || isSuspect {
		times = suspectTimes
	}
	late := heard.most(func(v verdict) bool { return v.answers >= times })
	if !heard.most(func(v verdict) bool { return v.syncs >= times }) {
		d.syncedAt = now
	}
	lateSyncsMatter := isSuspect || now > d.syncedAt+slowSyncGrace || d.self.readTime() > d.SlowAfter/2
	switch {
	case d.pausesLikeOthers(now, links) && heard.most(func(v verdict) bool { return v.answers > 0 }):
		return Finding{}
	case late && starved:
		return Finding{Impaired: health.CPU}
	case d.self.isSaturated() && heard.most(func(v verdict) bool { return v.answers > 0 }):
		return Finding{Overworked: true}
	case late && (!d.busy(heard) || heard.most(func(v verdict) bool { return v.distant })):
		return Finding{Impaired: health.Network}
	case late:
		return Finding{Overworked: true}
	case now > d.syncedAt && lateSyncsMatter:
		return Finding{Impaired: health.Disk}
	}
	return Finding{}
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
