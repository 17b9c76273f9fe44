// Package liveness is a node's one monitor of its peers. It tells which of its neighbours it can talk to,
// how they say they are, and whether they find it slow.
//
// Nodes exchange heartbeats so that ranges need not. A neighbour is live while its heartbeats keep coming and echo our
// recent ones, so a link that works one way only counts as dead at both ends. Under traffic the heartbeats come faster
// and are answered at once, as probes, by which a node that is slow is found out.
//
// Heartbeats also carry cluster time and the latest tick.
// The rest is a hint: it decides when to hold an election, never who may win one.
package liveness

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/internal/base/clustertime"
	"github.com/larchkv/larch/internal/base/fence"
	"github.com/larchkv/larch/internal/base/health"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/roundtrip"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/network/peer"
)

const (
	heartbeatPeriod = 200 * time.Millisecond
	// echoLimit is how old an echo may be in one room. A healthy one is up to two periods and a round trip old.
	echoLimit = 1300 * time.Millisecond
	// gapLimit is the longest wait for a near neighbour's next heartbeat. It is overdue for the last overdueFor of that.
	gapLimit, overdueFor = 3 * heartbeatPeriod, heartbeatPeriod / 2
	// probedGapLimit replaces gapLimit under traffic, when callers are waiting and fifteen probes have been missed.
	// It outlasts one repeat of a lost packet by TCP, and leaves a new leader half a second to answer within one.
	probedGapLimit = 350 * time.Millisecond
	// interestLasts is how long one Watch, by either side, keeps heartbeats flowing.
	interestLasts = 15 * time.Second
	// steadyAfter is how long a disk must go without a stall to count as steady.
	steadyAfter = 10 * time.Second
	// unknownHold stands for the hold of a heartbeat from a build of format 10, which sends none.
	unknownHold = -1
	// bootBits keeps a Boot to five bytes, since every append carries one.
	bootBits = 35
)

// Report is what a node says of itself in every heartbeat.
type Report struct {
	Store keyspace.StoreID
	health.State
	Directory uint64 // the version up to which it has the directory
	Load      string // for package placement, in that package's encoding
}

// Neighbour is what we know of another node.
type Neighbour struct {
	Report
	Live bool
	// Overdue means that it is about to be given up, or would be if it were near. Another node may have done so already.
	Overdue bool
	// Since is the local time at which Live last changed, or we began to watch.
	Since time.Duration
	// SteadyAt is the local time from which the node's last stall is no longer held against it. A disk that is very
	// slow stalls on and off.
	SteadyAt time.Duration
	// Boot differs for each run of the node's process. Zero means never heard from.
	Boot uint64
	// RoundTrip is the distance to the node, as package roundtrip measures it. It is zero in one room.
	RoundTrip time.Duration
}

// Fit reports whether the node can be relied on to lead or to store.
func (n Neighbour) Fit() bool { return n.Live && !n.Stalled }

// Config is what a Tracker needs.
type Config struct {
	Runtime sched.Runtime
	Clock   *clustertime.Clock // heartbeats keep it in step with the neighbours'
	Ticks   *ticks.Heard       // likewise
	Network peer.Network
	Mux     *peer.Mux
	Fence   *fence.Fence // heartbeats tell an old copy of a node that it is one
	Tuning
}

// Self is the node that a Tracker speaks for. None of its functions may block.
type Self struct {
	Report  func() Report
	Vitals  func() Vitals
	Syncing func() time.Duration // for how long the log's present sync has been going
	Syncs   func() uint64        // how many the log has had
	// IsAbroad reports whether a node is in another region than this one. If it is nil, none is.
	IsAbroad func(keyspace.NodeID) bool
	// Ticked, unless it is nil, is told after each tick, when Finding may have changed. Its calls do not overlap.
	Ticked func()
}

// Tracker exchanges heartbeats with the nodes that are watched, or that watch us.
type Tracker struct {
	cfg       Config
	boot      uint64
	self      Self
	listeners []func(keyspace.NodeID)

	// known is replaced, never changed, so the hot path reads it without a lock.
	known   atomic.Pointer[map[keyspace.NodeID]Neighbour]
	starved atomic.Bool

	mu       sync.Mutex
	links    map[keyspace.NodeID]*link
	detector detector
	lastTick time.Duration
	seen     map[keyspace.NodeID]fence.Position
}

// link is the exchange of heartbeats with one neighbour. Tracker.mu guards it.
type link struct {
	Neighbour
	node        keyspace.NodeID
	wantedUntil time.Duration // we watch it
	wantsUntil  time.Duration // it watches us
	heartbeatAt time.Duration // when its next heartbeat is due, unless it is probed sooner
	theirStamp  time.Duration // of its newest heartbeat, to be echoed
	stampCameAt time.Duration // when that heartbeat arrived
	liveUntil   time.Duration // by its echoes
	heardAt     time.Duration // or later, if it is being given time
	resetAt     time.Duration // echoes of heartbeats sent before this prove nothing
	echo        Echo
	meter       roundtrip.Meter

	history      *history // nil unless it is probed
	opinion      probe    // its latest
	opinionUntil time.Duration
	pauses       pauses
}

// heartbeat is the one message that Trackers exchange. Its stamp is the sender's local time. Its echo is the stamp of
// the last heartbeat that the sender had from the recipient, so each end compares only readings of its own clock.
type heartbeat struct {
	Report
	incarnations   fence.Stamp
	syncs          uint64
	boot, echoBoot uint64
	stamp, echo    time.Duration
	held           time.Duration // for how long the sender had the echo before it sent this
	cluster        time.Duration
	ticks          ticks.Reading
	watching       bool
	hurry          bool // the sender does not yet count us live: answer at once

	probe    probe
	answered uint64        // the number of the probe that it answers, if any
	syncing  time.Duration // with that
}

// New returns a Tracker that is silent until Start.
func New(cfg Config) *Tracker {
	t := &Tracker{cfg: cfg, boot: cfg.Runtime.Random()>>(64-bootBits) | 1, links: map[keyspace.NodeID]*link{}}
	t.seen = map[keyspace.NodeID]fence.Position{}
	t.detector = detector{Tuning: cfg.Tuning, self: vitals{next: 1}}
	t.publish()
	cfg.Mux.Handle(peer.Heartbeat, t.receive)
	cfg.Mux.OnReset(t.reset)
	return t
}

// Boot is what neighbours know as this process's Boot.
func (t *Tracker) Boot() uint64 { return t.boot }

// OnChange registers f to be told when a neighbour dies, returns, restarts,
// stalls or recovers. It must be called before Start, and f must not block.
func (t *Tracker) OnChange(f func(keyspace.NodeID)) { t.listeners = append(t.listeners, f) }

// Start begins to send heartbeats, before the network starts.
func (t *Tracker) Start(self Self) {
	t.self, t.detector.isAbroad, t.lastTick = self, self.IsAbroad, t.cfg.Runtime.Now()
	t.cfg.Runtime.After(heartbeatPeriod, t.tick)
}

// Starved reports whether this node is kept from running for much of the time, whether or not the others are too.
func (t *Tracker) Starved() bool { return t.starved.Load() }

// Finding returns whether this node is slower than its neighbours just now, and why.
func (t *Tracker) Finding() Finding {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.detector.finding
}

// Watch keeps heartbeats flowing with node for some seconds. Callers repeat it while they care.
func (t *Tracker) Watch(node keyspace.NodeID) {
	t.mu.Lock()
	defer t.mu.Unlock()
	now := t.cfg.Runtime.Now()
	t.link(node, now).wantedUntil = now + interestLasts
}

// Get returns what is known of node: the zero Neighbour, if neither watches the other.
func (t *Tracker) Get(node keyspace.NodeID) Neighbour { return (*t.known.Load())[node] }

// RoundTrip returns the measured distance to a node. It is zero for one that is no neighbour.
func (t *Tracker) RoundTrip(node keyspace.NodeID) time.Duration { return t.Get(node).RoundTrip }

// Farthest returns the longest round trip to any neighbour, for a timer that may wait for any of them.
func (t *Tracker) Farthest() (roundTrip time.Duration) {
	for _, n := range t.All() {
		roundTrip = max(roundTrip, n.RoundTrip)
	}
	return roundTrip
}

// Nearest returns the shortest round trip to any live neighbour, or zero if there is none.
func (t *Tracker) Nearest() time.Duration {
	roundTrip, isAlone := roundtrip.Max, true
	for _, n := range t.All() {
		if n.Live {
			roundTrip, isAlone = min(roundTrip, n.RoundTrip), false
		}
	}
	if isAlone {
		return 0
	}
	return roundTrip
}

// All returns every neighbour. The map must not be changed.
func (t *Tracker) All() map[keyspace.NodeID]Neighbour { return *t.known.Load() }

// Seen returns the latest incarnation and count of syncs that this process has heard from a node. Unlike Live it is no
// hint: the node's folder has certainly come that far.
func (t *Tracker) Seen(node keyspace.NodeID) fence.Position {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.seen[node]
}

// Echo is a neighbour's answer to one of our heartbeats. Unlike Live it is no hint, and makes no allowance for pauses.
type Echo struct {
	Node      keyspace.NodeID
	Sent      time.Duration // the local time at which that heartbeat left
	Directory uint64        // the neighbour's version, at some later time
}

// Echoes returns each neighbour's latest, in no order.
func (t *Tracker) Echoes() (echoes []Echo) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, l := range t.links {
		if l.echo.Node != 0 {
			echoes = append(echoes, l.echo)
		}
	}
	return echoes
}

// link finds or makes a link. A new one is presumed live for one echoLimit,
// so that meeting a node is not taken for its failure.
func (t *Tracker) link(node keyspace.NodeID, now time.Duration) *link {
	l := t.links[node]
	if l == nil {
		l = &link{node: node, Neighbour: Neighbour{Live: true, Since: now}, liveUntil: now + echoLimit, heardAt: now + echoLimit - gapLimit}
		t.links[node] = l
		t.publish()
	}
	return l
}

func (t *Tracker) publish() {
	if old := t.known.Load(); old != nil && maps.EqualFunc(*old, t.links, func(n Neighbour, l *link) bool { return n == l.Neighbour }) {
		return
	}
	known := make(map[keyspace.NodeID]Neighbour, len(t.links))
	for node, l := range t.links {
		known[node] = l.Neighbour
	}
	t.known.Store(&known)
}

func (t *Tracker) tick() {
	report, vitals := t.self.Report(), t.self.Vitals()
	t.mu.Lock()
	now, period := t.cfg.Runtime.Now(), heartbeatPeriod
	links := slices.SortedFunc(maps.Values(t.links), func(a, b *link) int { return cmp.Compare(a.node, b.node) })
	paused := now-t.lastTick > heartbeatPeriod*3/2 || t.detector.probing && now-t.lastTick > probedGapLimit/2
	died, due := review(links, now, paused)
	t.lastTick = now
	t.detector.tick(now, vitals, links, report.Slow != "")
	t.starved.Store(t.detector.starved())
	if t.detector.probing {
		period = probePeriod
	}
	for _, l := range links {
		switch probe := t.detector.nextProbe(l); {
		case now > max(l.wantedUntil, l.wantsUntil) && !paused:
			delete(t.links, l.node)
		case probe.number != 0 || now+period > l.heartbeatAt:
			l.heartbeatAt = now + heartbeatPeriod
			t.send(l, heartbeat{Report: report, stamp: now, hurry: !l.Live, probe: probe})
		}
	}
	t.publish()
	t.mu.Unlock()
	t.announce(died...)
	if t.self.Ticked != nil {
		t.self.Ticked()
	}
	if wait := min(period, due-now); wait < heartbeatPeriod {
		t.cfg.Runtime.After(wait, t.tick) // probes and deadlines keep their own time
	} else {
		sched.NextChore(t.cfg.Runtime, heartbeatPeriod, t.tick)
	}
}

// gapLimit is the shorter one if each end of the link was probing the other when it was last heard from. A
// neighbour that is known to pause has the longer one, since its silence is far likelier to be another pause than its
// death, and elections would only move its ranges to and fro.
func (l *link) gapLimit() time.Duration {
	if l.history != nil && l.heardAt < l.opinionUntil && l.heardAt >= l.pauses.longUntil {
		return probedGapLimit
	}
	return gapLimit
}

// resendTime is how much longer than a near neighbour a distant one is waited for.
func (l *link) resendTime() time.Duration {
	return roundtrip.Wait{Trips: roundtrip.ResendTrips}.At(l.RoundTrip)
}

// overdueAt returns when the neighbour becomes Overdue, which is no later for a distant one. Otherwise its nearest
// follower would miss it first, and ask the farthest for a vote in vain.
func (l *link) overdueAt() time.Duration {
	silentAt := l.heardAt + l.gapLimit() - overdueFor
	if l.RoundTrip == 0 {
		return silentAt
	}
	return min(silentAt, l.liveUntil-l.resendTime())
}

// review gives up the neighbours whose time has run out, and returns them, and when to look again.
func review(links []*link, now time.Duration, paused bool) (died []keyspace.NodeID, next time.Duration) {
	next = now + heartbeatPeriod
	for _, l := range links {
		if !l.Live {
			continue
		}
		if paused { // the silence is not the neighbour's fault
			l.liveUntil, l.heardAt = max(l.liveUntil, now+echoLimit/2), max(l.heardAt, now)
		}
		l.Overdue = now >= l.overdueAt()
		due := l.heardAt + l.gapLimit() + l.resendTime()
		if !l.Overdue {
			due = l.overdueAt()
		}
		if now >= due || now > l.liveUntil {
			l.Live, l.Since = false, now
			died = append(died, l.node)
		} else {
			next = min(next, due)
		}
	}
	return died, next
}

// send completes a heartbeat that has its report, its stamp and its reason.
func (t *Tracker) send(l *link, b heartbeat) {
	b.incarnations, b.boot = t.cfg.Fence.Stamp(l.node), t.boot
	b.cluster, b.ticks = t.cfg.Clock.Now(), t.cfg.Ticks.Reading()
	b.echoBoot, b.echo, b.watching, b.syncs = l.Boot, l.theirStamp, b.stamp <= l.wantedUntil, t.self.Syncs()
	b.held = b.stamp - l.stampCameAt
	t.cfg.Network.Send(l.node, peer.Heartbeat, b.append(make([]byte, 0, 128)))
}

func (t *Tracker) receive(from keyspace.NodeID, message []byte) error {
	b, err := readHeartbeat(message)
	if err != nil {
		return err
	}
	t.cfg.Clock.Observe(b.cluster)
	report := t.self.Report()
	if !t.cfg.Fence.Admit(from, b.incarnations) {
		if b.watching || b.hurry { // the reply is neither, so it draws none
			t.send(&link{node: from, wantedUntil: -1}, heartbeat{Report: report, stamp: t.cfg.Runtime.Now()})
		}
		return nil
	}
	t.cfg.Ticks.Hear(b.ticks)

	t.mu.Lock()
	now := t.cfg.Runtime.Now()
	l := t.link(from, now)
	before := l.Neighbour
	if seen := t.seen[from]; cmp.Or(cmp.Compare(b.incarnations.From, seen.Incarnation), cmp.Compare(b.syncs, seen.Syncs)) >= 0 {
		t.seen[from] = fence.Position{Incarnation: b.incarnations.From, Syncs: b.syncs}
	}
	if b.boot != l.Boot || b.stamp >= l.theirStamp { // or it has been overtaken
		t.hear(l, &b, now)
	}
	if b.echoBoot == t.boot { // or it speaks of an earlier process
		t.detector.hear(now, l, &b)
		l.measure(now, &b)
	}
	if met := l.Boot != before.Boot; met || b.hurry || b.probe.number != 0 {
		t.send(l, heartbeat{Report: report, stamp: now, hurry: met && !l.Live, answered: b.probe.number, syncing: t.self.Syncing()})
	}
	if l.Neighbour != before {
		t.publish()
	}
	changed := l.Live != before.Live || l.Boot != before.Boot || l.Stalled != before.Stalled
	t.mu.Unlock()
	if changed {
		t.announce(from)
	}
	return nil
}

func (t *Tracker) hear(l *link, b *heartbeat, now time.Duration) {
	if l.Stalled && !b.Stalled {
		l.SteadyAt = now + steadyAfter
	}
	l.Report, l.Boot, l.theirStamp, l.stampCameAt = b.Report, b.boot, b.stamp, now
	l.heardAt = max(l.heardAt, now)
	if b.watching {
		l.wantsUntil = now + interestLasts
	}
	switch {
	case b.echoBoot != t.boot || b.echo < l.resetAt:
	case l.RoundTrip > 0 && b.hurry && b.echo == l.echo.Sent:
		// A distant neighbour has given us up, and has heard nothing since. We answer at once. Unless it echoes that,
		// the link works only one way, and to wait out echoLimit as well would leave its ranges unserved for long.
		l.liveUntil = min(l.liveUntil, now+probedGapLimit+l.resendTime())
	default:
		l.liveUntil, l.echo = max(l.liveUntil, b.echo+echoLimit+l.resendTime()), Echo{Node: l.node, Sent: b.echo, Directory: b.Directory}
	}
	if !l.Live && now <= l.liveUntil {
		l.Live, l.Since = true, now
	}
	l.Overdue = l.Live && now >= l.overdueAt()
}

// measure times the exchange that a heartbeat ends. An echo that was held for long is left out, since the two clocks
// may run at slightly different rates.
func (l *link) measure(now time.Duration, b *heartbeat) {
	if b.held != unknownHold && b.held <= gapLimit {
		l.meter.Observe(now, now-b.echo-b.held)
		l.RoundTrip = l.meter.RoundTrip()
	}
}

func (t *Tracker) reset(node keyspace.NodeID) {
	t.mu.Lock()
	l := t.links[node]
	died := l != nil && l.Live
	if died {
		now := t.cfg.Runtime.Now()
		l.Live, l.Since, l.resetAt, l.liveUntil = false, now, now, now-1
		t.publish()
	}
	t.mu.Unlock()
	if died {
		t.announce(node)
	}
}

func (t *Tracker) announce(nodes ...keyspace.NodeID) {
	for _, node := range nodes {
		for _, f := range t.listeners {
			f(node)
		}
	}
}

func (b *heartbeat) append(out []byte) []byte {
	out = wire.Fixed(wire.Fixed(wire.Uint(b.incarnations.Append(out), b.syncs), b.boot), b.echoBoot)
	out = b.ticks.Append(wire.Int(wire.Int(wire.Int(out, b.stamp), b.echo), b.cluster))
	out = b.Store.Append(wire.Bool(wire.Bool(out, b.watching), b.hurry))
	out = wire.Int(wire.Uint(b.probe.append(b.State.Append(out)), b.answered), b.syncing)
	out = wire.Bytes(wire.Uint(out, b.Directory), b.Load)
	return wire.Int(out, b.held) // last, since a build of format 10 stops reading before it
}

func readHeartbeat(message []byte) (heartbeat, error) {
	r := wire.Read(message)
	b := heartbeat{incarnations: fence.ReadStamp(&r), syncs: r.Uint(), boot: r.Fixed(), echoBoot: r.Fixed()}
	b.stamp, b.echo, b.cluster = time.Duration(r.Int()), time.Duration(r.Int()), time.Duration(r.Int())
	b.ticks = ticks.ReadReading(&r)
	b.watching, b.hurry, b.Store = r.Bool(), r.Bool(), keyspace.ReadStoreID(&r)
	b.State, b.probe, b.answered, b.syncing = health.Read(&r), readProbe(&r), r.Uint(), time.Duration(r.Int())
	b.Directory, b.Load = r.Uint(), string(r.Bytes())
	if b.held = unknownHold; r.More() {
		b.held = time.Duration(r.Int())
	}
	return b, r.Err()
}
