// Package outlier judges whether a node is slow, so that it can stop leading.
//
// While there is traffic, neighbours probe each other some forty times a second.
// Each compares the answers of one with those of the rest, and gives its verdict
// in the next probe. A node is slow when most of them say so. Thus an observer
// that is slow itself accuses nobody, since all look alike to it, and neither does
// anyone when most nodes are slow, since there is then nowhere better to lead from.
//
// The package has no timer and sends nothing. Its probes are package liveness's beats.
package outlier

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/larchkv/larch/internal/health"
	"github.com/larchkv/larch/internal/keyspace"
	"github.com/larchkv/larch/internal/wire"
)

const (
	// ProbePeriod is no round number, lest probes fall into step with a node's stalls.
	ProbePeriod = 23 * time.Millisecond
	// Verdicts are given anew after each judgeEvery probes.
	judgeEvery = 4
	// maxProbed bounds the neighbours that are probed. Those known longest come first.
	maxProbed = 16
	// briefSilence is how long one is still probed after it was given up: a slow node may come and go.
	briefSilence = 300 * time.Millisecond
	// heardLasts is how long a neighbour's verdict counts, and its wish to be probed.
	heardLasts = 1500 * time.Millisecond

	// A node is well again when it has not been found slow for its probation. That
	// grows fourfold with each relapse, since some nodes are slow only while they lead.
	minProbation = 3 * time.Second
	maxProbation = 5 * time.Minute
	relapseTime  = time.Minute
)

// Tuning says when a node counts as slow.
type Tuning struct {
	SlowAfter time.Duration // no node that answers sooner is slow; zero means that none ever is
	ProbeRate float64       // commands a second from which a node has its neighbours probe it
}

// DefaultTuning suits a server.
func DefaultTuning() Tuning { return Tuning{SlowAfter: 10 * time.Millisecond, ProbeRate: 100} }

// Vitals is what a node has done since its process started.
type Vitals struct {
	CPUTime      time.Duration // for each of its cores
	Commands     uint64
	DiskReads    uint64
	DiskReadTime time.Duration
}

// Neighbour is another node, as liveness knows it.
type Neighbour struct {
	ID         keyspace.NodeID
	Live, Slow bool
	Since      time.Duration // when Live last changed
}

// Probe asks for an answer at once, and says what its sender thinks of its receiver. The zero Probe is none.
type Probe struct {
	Number uint64
	verdict
	wanting bool   // the sender wants to be probed
	rate    uint64 // of the commands that it serves
}

// Append encodes p.
func (p Probe) Append(b []byte) []byte {
	if p.Number == 0 {
		return wire.Uint(b, p.Number)
	}
	return wire.Uint(wire.Bool(p.verdict.append(wire.Uint(b, p.Number)), p.wanting), p.rate)
}

// ReadProbe decodes one.
func ReadProbe(r *wire.Reader) Probe {
	number := r.Uint()
	if number == 0 {
		return Probe{}
	}
	return Probe{Number: number, verdict: readVerdict(r), wanting: r.Bool(), rate: r.Uint()}
}

// Detector keeps how a node's neighbours answer, and what they think of the node. It has no lock of its own.
type Detector struct {
	cfg Tuning

	self        vitals
	probed      map[keyspace.NodeID]*history
	heard       map[keyspace.NodeID]opinion
	wanting     bool
	wantedUntil time.Duration // some neighbour wants to be probed

	slow      health.Slowness
	syncedAt  time.Duration // when its syncs were last not found late
	probation time.Duration
	wellAt    time.Duration // when the probation ends, or last ended
}

// opinion is a neighbour's last probe.
type opinion struct {
	Probe
	until time.Duration
}

// New returns a Detector of a node that is well.
func New(cfg Tuning) *Detector {
	return &Detector{cfg: cfg, self: vitals{next: 1}, probed: map[keyspace.NodeID]*history{}, heard: map[keyspace.NodeID]opinion{}}
}

// Slow returns why the node is slow, if it is.
func (d *Detector) Slow() health.Slowness { return d.slow }

// Starved reports whether the node's own ticks have taken half as long again as they should, while its cores had time to spare.
func (d *Detector) Starved() bool { return d.self.count > partProbes && d.self.starved(1.5) }

// Tick takes the node's vitals, and reports whether it is probing. If so, the next must come after ProbePeriod.
// neighbours lists them in order of id.
func (d *Detector) Tick(now time.Duration, v Vitals, neighbours func() []Neighbour) (probing bool) {
	number := d.self.note(reading{at: now, Vitals: v})
	d.wanting = d.cfg.SlowAfter > 0 && (d.slow != "" || d.Starved() || d.self.rate() >= d.cfg.ProbeRate)
	if !d.wanting && now >= d.wantedUntil {
		clear(d.probed)
		d.self.forget()
		d.syncedAt = now
		return false
	}
	if number%judgeEvery == 0 || len(d.probed) == 0 {
		all := neighbours()
		d.chooseProbed(now, all)
		d.judgeNeighbours(now)
		d.judgeSelf(now, all)
	}
	for _, h := range d.probed {
		h.expect(number)
	}
	return true
}

// chooseProbed follows the neighbours. One that stays silent is a matter for liveness, and starts afresh when it is back.
func (d *Detector) chooseProbed(now time.Duration, all []Neighbour) {
	live := slices.DeleteFunc(slices.Clone(all), func(n Neighbour) bool { return !n.Live && now > n.Since+briefSilence })
	slices.SortStableFunc(live, func(a, b Neighbour) int { return cmp.Compare(a.Since, b.Since) })
	live = live[:min(len(live), maxProbed)]
	maps.DeleteFunc(d.probed, func(id keyspace.NodeID, _ *history) bool {
		return !slices.ContainsFunc(live, func(n Neighbour) bool { return n.ID == id })
	})
	for _, n := range live {
		if d.probed[n.ID] == nil {
			d.probed[n.ID] = &history{}
		}
	}
}

// ProbeFor returns what the last Tick has for a neighbour.
func (d *Detector) ProbeFor(node keyspace.NodeID) Probe {
	h := d.probed[node]
	if h == nil {
		return Probe{}
	}
	return Probe{Number: d.self.next - 1, verdict: h.verdict, wanting: d.wanting, rate: uint64(d.self.rate())}
}

// Hear takes a neighbour's probe.
func (d *Detector) Hear(now time.Duration, from keyspace.NodeID, p Probe) {
	d.heard[from] = opinion{p, now + heardLasts}
	if p.wanting {
		d.wantedUntil = now + heardLasts
	}
}

// Answered takes the answer to one of ours, which says for how long the neighbour's present sync had been going.
func (d *Detector) Answered(now time.Duration, from keyspace.NodeID, number uint64, syncing time.Duration) {
	if sent, ok := d.self.sent(number); ok && d.probed[from] != nil {
		d.probed[from].answer(number, now-sent, syncing)
	}
}
