package liveness

import (
	"cmp"
	"slices"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/wire"
)

// While there is traffic, neighbours probe each other some forty times a second.
// Each compares the answers of one with those of the rest, and gives its verdict
// in the next probe. A node is slow when most of them say so. Thus an observer
// that is slow itself accuses nobody, since all look alike to it, and neither does
// anyone when most nodes are slow, since there is then nowhere better to lead from.

const (
	// probePeriod is no round number, lest probes fall into step with a node's stalls.
	probePeriod = 23 * time.Millisecond
	// Verdicts are given anew after each judgeEvery probes.
	judgeEvery = 4
	// maxProbed bounds the neighbours that are probed. Those known longest come first.
	maxProbed = 16
	// briefSilence is how long one is still probed after it was given up: a slow node may come and go.
	briefSilence = 300 * time.Millisecond
	// heardLasts is how long a neighbour's verdict counts, and its wish to be probed.
	heardLasts = 1500 * time.Millisecond
	// trafficLasts is how long a starved node goes on asking for probes, once it serves too little to call for them.
	trafficLasts = 10 * time.Second
)

// Tuning says when a node counts as slow.
type Tuning struct {
	SlowAfter time.Duration // no node that answers sooner is slow; zero means that none ever is
	ProbeRate float64       // commands a second from which a node has its neighbours probe it
}

// DefaultTuning suits a server.
func DefaultTuning() Tuning { return Tuning{SlowAfter: 10 * time.Millisecond, ProbeRate: 100} }

// Processors describes the cores that a node runs on, as they are now.
type Processors struct {
	Cores    int     // that the process can use
	Occupied float64 // the share of their time that is taken, by the process or by anything else
}

// Vitals is what a node has done since its process started, and on which processors.
type Vitals struct {
	Processors
	CPUTime      time.Duration
	Commands     uint64
	DiskReads    uint64
	DiskReadTime time.Duration
}

// probe asks for an answer at once, and says what its sender thinks of its receiver. The zero probe is none.
type probe struct {
	number uint64
	verdict
	wanting bool   // the sender wants to be probed
	rate    uint64 // of the commands that it serves
}

func (p probe) append(b []byte) []byte {
	if p.number == 0 {
		return wire.Uint(b, p.number)
	}
	return wire.Uint(wire.Bool(p.verdict.append(wire.Uint(b, p.number)), p.wanting), p.rate)
}

func readProbe(r *wire.Reader) probe {
	number := r.Uint()
	if number == 0 {
		return probe{}
	}
	return probe{number: number, verdict: readVerdict(r), wanting: r.Bool(), rate: r.Uint()}
}

// detector judges whether the neighbours are slow, and by their word whether this node is.
type detector struct {
	Tuning
	isAbroad     func(keyspace.NodeID) bool // see Self
	self         vitals
	pauses       pauses // its own
	probing      bool
	wanting      bool
	wantedUntil  time.Duration // some neighbour wants to be probed
	trafficUntil time.Duration // the node has lately served ProbeRate

	finding  Finding
	syncedAt time.Duration // when its syncs were last not found late
}

// starved reports whether the node's own ticks have taken half as long again as they should, while its cores had time to spare.
func (d *detector) starved() bool { return d.self.count > partProbes && d.self.starved(1.5) }

// tick takes the node's vitals, and whether it has given up leading for being slow.
// While the detector is probing, the next tick must come after probePeriod.
func (d *detector) tick(now time.Duration, v Vitals, links []*link, isSlow bool) {
	number, was := d.self.note(reading{at: now, Vitals: v}), d.probing
	if was {
		d.pauses.note(now, number, now)
	}
	busy := d.self.rate() >= d.ProbeRate
	if busy {
		d.trafficUntil = now + trafficLasts
	}
	// Probes cost CPU. If being starved were reason enough for them, they would spread over a crowded machine and never end.
	d.wanting = d.SlowAfter > 0 && (busy || isSlow || d.starved() && now < d.trafficUntil)
	d.probing = d.wanting || now < d.wantedUntil
	if number%judgeEvery == 0 || d.probing != was {
		d.chooseProbed(now, links)
	}
	if !d.probing {
		d.self.forget()
		d.syncedAt, d.finding = now, Finding{}
	} else if number%judgeEvery == 0 {
		d.judgeNeighbours(now, links)
		d.finding = d.judgeSelf(now, links, isSlow)
	}
}

// chooseProbed gives some links a history. A neighbour that stays silent starts afresh when it is back.
func (d *detector) chooseProbed(now time.Duration, links []*link) {
	chosen := 0
	for _, l := range slices.SortedStableFunc(slices.Values(links), func(a, b *link) int { return cmp.Compare(a.Since, b.Since) }) {
		if !d.probing || chosen == maxProbed || !l.Live && now > l.Since+briefSilence {
			l.history = nil
			continue
		}
		chosen++
		if l.history == nil {
			l.history = new(history)
		}
	}
}

// nextProbe returns this tick's probe for a neighbour.
func (d *detector) nextProbe(l *link) probe {
	if l.history == nil {
		return probe{}
	}
	l.history.expect(d.self.next - 1)
	return probe{number: d.self.next - 1, verdict: l.history.verdict, wanting: d.wanting, rate: uint64(d.self.rate())}
}

// hear takes in a heartbeat, which may carry a probe, the answer to one, or both.
func (d *detector) hear(now time.Duration, l *link, b *heartbeat) {
	if b.probe.number != 0 {
		l.opinion, l.opinionUntil = b.probe, now+heardLasts
		l.pauses.note(now, b.probe.number, b.stamp)
	}
	if b.probe.wanting {
		d.wantedUntil = now + heardLasts
	}
	if sent, ok := d.self.sent(b.answered); ok && l.history != nil {
		l.history.answer(b.answered, now-sent, b.syncing)
	}
}
