// Package outlier tells a node that it is slow, so that it can stop leading.
//
// While there is traffic, neighbours probe each other some forty times a second.
// Each compares the answers of one with those of the rest, and gives its verdict
// in the next probe. A node is slow when most of them say so. Thus an observer
// that is slow itself accuses nobody, since all look alike to it, and neither does
// anyone when most nodes are slow, since there is then nowhere better to lead from.
//
// Like liveness, this is a hint. It decides who had better lead, never who may.
package outlier

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/internal/keyspace"
	"github.com/larchkv/larch/internal/liveness"
	"github.com/larchkv/larch/internal/peer"
	"github.com/larchkv/larch/internal/sched"
	"github.com/larchkv/larch/internal/wire"
)

const (
	// probePeriod is no round number, lest probes fall into step with a node's stalls.
	probePeriod = 23 * time.Millisecond
	idlePeriod  = 500 * time.Millisecond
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

	probe, echo = 1, 2
)

// Cause is why a node is slow. Its value is its name in metrics and logs, and is empty for a node that is well.
type Cause string

// The causes.
const (
	CPU     Cause = "cpu"     // its own timers are late: it is being stopped, or is short of processor time
	Network Cause = "network" // it runs on time, but its answers arrive late
	Disk    Cause = "disk"    // its log takes long to sync, and for long or with slow reads besides
)

// Tuning says when a node counts as slow.
type Tuning struct {
	SlowAfter time.Duration // no node that answers sooner is slow; zero means that none ever is
	ProbeRate float64       // commands a second from which a node has its neighbours probe it
}

// DefaultTuning suits a server.
func DefaultTuning() Tuning { return Tuning{SlowAfter: 10 * time.Millisecond, ProbeRate: 100} }

// Config is what a Detector needs. None of its functions may block.
type Config struct {
	Runtime sched.Runtime
	Network peer.Network
	Mux     *peer.Mux
	Tuning

	Neighbours func() map[keyspace.NodeID]liveness.Neighbour
	Commands   func() uint64        // that the node has served
	CPUTime    func() time.Duration // that the process has used, for each of its cores
	Syncing    func() time.Duration // for how long the log's present sync has been going
	DiskReads  func() (count uint64, took time.Duration)
	// OnChange is told when the node becomes slow, and when it is well again.
	OnChange func(Cause)
}

// Detector probes a node's neighbours, and keeps what they think of the node.
type Detector struct {
	cfg   Config
	cause atomic.Pointer[Cause]

	mu          sync.Mutex
	self        vitals
	probed      map[keyspace.NodeID]*history
	heard       map[keyspace.NodeID]opinion
	wantedUntil time.Duration // some neighbour wants to be probed

	syncedAt  time.Duration // when its syncs were last not found late
	probation time.Duration
	wellAt    time.Duration // when the probation ends, or last ended
}

// opinion is what a neighbour said in its last probe.
type opinion struct {
	verdict
	rate  float64 // of the commands that it serves
	until time.Duration
}

// New returns a Detector that answers probes, and sends none until Start.
func New(cfg Config) *Detector {
	d := &Detector{cfg: cfg, probed: map[keyspace.NodeID]*history{}, heard: map[keyspace.NodeID]opinion{}}
	// Starting at random keeps an echo meant for an earlier process from matching a probe of ours.
	d.self.next = cfg.Runtime.Random() >> 32
	d.cause.Store(new(Cause))
	cfg.Mux.Handle(peer.Probe, d.receive)
	return d
}

// Start begins probing, whenever there is traffic.
func (d *Detector) Start() { d.cfg.Runtime.After(idlePeriod, d.tick) }

// Slow returns why the node is slow, if it is.
func (d *Detector) Slow() Cause { return *d.cause.Load() }

func (d *Detector) tick() {
	d.mu.Lock()
	now, was, period := d.cfg.Runtime.Now(), d.Slow(), probePeriod
	r := reading{at: now, cpu: d.cfg.CPUTime(), commands: d.cfg.Commands()}
	r.reads, r.readTime = d.cfg.DiskReads()
	number := d.self.note(r)
	wanting := d.cfg.SlowAfter > 0 && (was != "" || d.self.rate() >= d.cfg.ProbeRate)
	if wanting || now < d.wantedUntil {
		if number%judgeEvery == 0 || len(d.probed) == 0 {
			d.chooseProbed(now)
			d.judgeNeighbours(now)
			d.judgeSelf(now)
		}
		d.sendProbes(number, wanting)
	} else {
		clear(d.probed)
		d.self.forget()
		period, d.syncedAt = idlePeriod, now
	}
	is := d.Slow()
	d.mu.Unlock()
	if is != was {
		d.cfg.OnChange(is)
	}
	d.cfg.Runtime.After(period, d.tick)
}

// chooseProbed follows the neighbours. One that stays silent is a matter for liveness, and starts afresh when it is back.
func (d *Detector) chooseProbed(now time.Duration) {
	all := d.cfg.Neighbours()
	live := slices.DeleteFunc(slices.Sorted(maps.Keys(all)), func(id keyspace.NodeID) bool {
		return !all[id].Live && now > all[id].Since+briefSilence
	})
	slices.SortStableFunc(live, func(a, b keyspace.NodeID) int { return cmp.Compare(all[a].Since, all[b].Since) })
	live = live[:min(len(live), maxProbed)]
	maps.DeleteFunc(d.probed, func(id keyspace.NodeID, _ *history) bool { return !slices.Contains(live, id) })
	for _, id := range live {
		if d.probed[id] == nil {
			d.probed[id] = &history{}
		}
	}
}

func (d *Detector) sendProbes(number uint64, wanting bool) {
	for _, id := range slices.Sorted(maps.Keys(d.probed)) {
		h := d.probed[id]
		h.expect(number)
		b := wire.Bool(h.verdict.append(wire.Uint([]byte{probe}, number)), wanting)
		d.cfg.Network.Send(id, peer.Probe, wire.Uint(b, uint64(d.self.rate())))
	}
}

func (d *Detector) receive(from keyspace.NodeID, message []byte) error {
	r := wire.Read(message)
	kind, number := r.Byte(), r.Uint()
	d.mu.Lock()
	defer d.mu.Unlock()
	now := d.cfg.Runtime.Now()
	if kind == echo {
		syncing := time.Duration(r.Int())
		if sent, ok := d.self.sent(number); ok && r.Err() == nil && d.probed[from] != nil {
			d.probed[from].answer(number, now-sent, syncing)
		}
		return r.Err()
	}
	said, wanting, rate := readVerdict(&r), r.Bool(), float64(r.Uint())
	if r.Err() != nil {
		return r.Err()
	}
	d.heard[from] = opinion{verdict: said, rate: rate, until: now + heardLasts}
	if wanting {
		d.wantedUntil = now + heardLasts
	}
	d.cfg.Network.Send(from, peer.Probe, wire.Int(wire.Uint([]byte{echo}, number), d.cfg.Syncing()))
	return nil
}
