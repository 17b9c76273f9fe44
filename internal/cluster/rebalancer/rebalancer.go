// Package rebalancer looks after the ranges that a node leads: it publishes, repairs, splits, merges, moves and checks
// them, as package placement decides. It does the work of CockroachDB's replicate, split, merge and consistency queues.
//
// No node looks after another's ranges, and a rebalancer hears only from its neighbours and from a few nodes that it
// asks, so its work does not grow with the cluster. It keeps nothing that matters: whoever leads a range next sees from
// the descriptor what is half done.
//
// All its state belongs to one worker. Timers, callbacks and messages only post to that worker.
package rebalancer

import (
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/cluster/leadership"
	"github.com/larchkv/larch/internal/cluster/placement"
	"github.com/larchkv/larch/internal/multiraft/host"
	"github.com/larchkv/larch/internal/network/liveness"
	"github.com/larchkv/larch/internal/network/peer"
)

const (
	// A round looks at every replica, so rounds grow rarer as replicas grow many.
	roundPeriod           = 500 * time.Millisecond
	roundPeriodPerReplica = 25 * time.Microsecond
	// hurryDelay is how soon an extra round follows the last reason for one, and the last round.
	hurryDelay = 100 * time.Millisecond

	// maxUnread bounds the messages waiting for the worker. More are dropped, and their senders ask again.
	maxUnread = 4096
)

// Tuning holds the sizes and periods by which ranges are split, moved and checked.
type Tuning struct {
	SplitBytes   int64         // a larger range is halved; zero means never
	GroupBytes   int64         // replaces a smaller SplitBytes for the keys that a rule keeps together
	SplitRate    float64       // commands a second below which no range is hot; zero means none ever is
	MergeAfter   time.Duration // small neighbours that have been cold for this long merge; zero means never
	ReplaceAfter time.Duration // a node absent for this long has its replicas rebuilt elsewhere; zero means never

	// Each range's checksums are compared once a VerifyPeriod, or as often as
	// VerifyBytesPerSec allows its leader. Zero for either means never.
	VerifyPeriod      time.Duration
	VerifyBytesPerSec int64

	// Still makes no move or transfer for the sake of balance, so that ranges stay where a test has put them. It is off since nodes
	// then stay uneven: turn it on only in such tests. Its gain was not measured. journal/balance.md is on what it turns off.
	Still bool
}

// DefaultTuning suits a server.
func DefaultTuning() Tuning {
	return Tuning{
		SplitBytes: 128 << 20, GroupBytes: 4 << 30, SplitRate: 500,
		MergeAfter: 2 * time.Minute, ReplaceAfter: 10 * time.Minute,
		VerifyPeriod: 10 * time.Minute, VerifyBytesPerSec: 2 << 20,
	}
}

// Host is the part of a host.Host that a Rebalancer uses.
type Host interface {
	Replicas() []host.Status
	Replica(keyspace.RangeID) (host.Status, bool)
	Stats() host.Stats
	Sample(keyspace.RangeID) []string
	Split(key string, child keyspace.RangeID, automatic bool, done func(error))
	Merge(left, right *keyspace.Descriptor, done func(error))
	Change(id keyspace.RangeID, epoch uint64, c keyspace.Change, done func(error))
	Transfer(id keyspace.RangeID, to keyspace.NodeID)
	PrepareToLead(keyspace.RangeID) (ready bool)
	ExpectCalls(perSec float64)
	Measure(id keyspace.RangeID, done func(middle string, err error))
	SeekKeys(id keyspace.RangeID, span keyspace.Span, use func(seek func(from string) string), done func(error))
	AskIfServed(d *keyspace.Descriptor, done func(isServed bool))
	Verify(id keyspace.RangeID, awaited bool, done func(host.Verdict, error))
}

// Config is what a Rebalancer needs.
type Config struct {
	Node      keyspace.NodeID
	Store     keyspace.StoreID
	Runtime   sched.Runtime
	Network   peer.Network
	Mux       *peer.Mux
	Liveness  *liveness.Tracker
	Directory *directory.Directory
	Host      Host
	Governor  *leadership.Governor
	Observer  observe.Observer
	Logger    *slog.Logger
	// Processors describes the node's cores as they are now. It must not block.
	Processors func() liveness.Processors
	Tuning
}

// Rebalancer looks after the ranges that one node leads.
type Rebalancer struct {
	cfg    Config
	worker *sched.Queue
	report atomic.Pointer[string]
	unread atomic.Int64 // messages that wait for the worker

	// The rest belongs to the worker.

	period     time.Duration // between rounds
	lastRound  time.Duration
	idle       sched.Lull
	hurries    int // calls of hurry
	lastStats  host.Stats
	view       *placement.View
	balancer   *placement.Balancer
	ledRanges  map[keyspace.RangeID]*ledRange
	publishing bool
	// followsRules says that the last round found no range that the rules want split or merged.
	followsRules bool

	nodePool  nodePool
	receiver  receiver
	mover     mover
	surveyor  surveyor
	leaders   leaders
	splitter  splitter
	merger    merger
	verifier  verifier
	registrar registrar

	leaderless leaderless
}

// New returns a Rebalancer that has registered with Mux and does nothing until Start.
func New(cfg Config) *Rebalancer {
	s := &Rebalancer{cfg: cfg, period: roundPeriod, ledRanges: map[keyspace.RangeID]*ledRange{}}
	s.worker = sched.NewQueue(cfg.Runtime.Pool("rebalancer", 1))
	s.report.Store(new(string))
	s.nodePool = nodePool{Rebalancer: s, probed: map[keyspace.NodeID]probed{}}
	s.receiver = receiver{Rebalancer: s, promises: map[keyspace.RangeID]promise{}}
	s.mover = mover{Rebalancer: s, refusedUntil: map[keyspace.NodeID]time.Duration{}, inheriting: map[keyspace.RangeID]bool{}}
	s.surveyor.Rebalancer = s
	s.leaders = leaders{Rebalancer: s, decliningUntil: map[keyspace.NodeID]time.Duration{}}
	s.splitter = splitter{Rebalancer: s, pieces: map[keyspace.RangeID]piece{}}
	s.merger = merger{Rebalancer: s, pairs: map[keyspace.RangeID]*pair{}}
	s.verifier = verifier{Rebalancer: s}
	s.registrar = registrar{Rebalancer: s, suspects: map[keyspace.NodeID]suspicion{}}
	s.leaderless.Rebalancer = s
	cfg.Mux.Handle(peer.Placement, s.receive)
	return s
}

// Start begins the rounds.
func (s *Rebalancer) Start() { s.post(s.tick) }

// Load returns the node's load, encoded for its heartbeats.
func (s *Rebalancer) Load() string { return *s.report.Load() }

// post has the worker run f. What is posted is bounded by the operations under way, and by maxUnread.
func (s *Rebalancer) post(f func()) {
	s.worker.Do(func() {
		f()
		s.receiver.announce()
	})
}

func (s *Rebalancer) after(d time.Duration, f func()) { s.cfg.Runtime.After(d, func() { s.post(f) }) }

func (s *Rebalancer) now() time.Duration { return s.cfg.Runtime.Now() }

func (s *Rebalancer) tick() {
	stats := s.cfg.Host.Stats()
	s.period = roundPeriod + time.Duration(stats.Replicas)*roundPeriodPerReplica
	if !s.idle.Due(s.now(), !s.quiet(stats), stats.Replicas) {
		sched.NextChore(s.cfg.Runtime, roundPeriod, func() { s.post(s.tick) })
		return
	}
	s.lastRound, s.lastStats = s.now(), stats
	s.round()
	// The jitter keeps neighbours from acting in step on the same stale figures.
	wait := s.period*3/4 + time.Duration(s.cfg.Runtime.Random()%uint64(s.period/2))
	if s.splitter.trying {
		wait = s.period - roundPeriod + trialPeriod
	}
	s.after(wait, s.tick)
}

// hurry asks for an extra round, for work that takes several. The pieces of a hot range may each need three, on as many
// nodes, and a range that the rules cut needs two for each halving.
func (s *Rebalancer) hurry() {
	s.hurries++
	latest := s.hurries
	s.after(hurryDelay, func() {
		switch {
		case latest != s.hurries:
		case s.now() < s.lastRound+hurryDelay: // too short a time to measure rates over
			s.hurry()
		default:
			s.lastRound = s.now()
			s.round()
		}
	})
}

// quiet reports whether the last round left nothing to do, and little has happened since.
func (s *Rebalancer) quiet(now host.Stats) bool {
	const few = 100 // commands
	then := s.lastStats
	return s.view != nil && s.view.Fleet == s.cfg.Directory.Fleet() &&
		s.receiver.current.Ability == s.cfg.Governor.Outcome().Ability &&
		now.Replicas == then.Replicas && now.Leaders == then.Leaders && now.Reads+now.Writes < then.Reads+then.Writes+few &&
		len(s.receiver.promises)+len(s.mover.plans)+len(s.mover.moves)+len(s.leaderless.since) == 0 &&
		!s.splitter.wanted && s.followsRules && !s.receiver.current.IsRepairing
}

// round looks at everything afresh, and starts what is needed, the most pressing first.
func (s *Rebalancer) round() {
	replicas := s.cfg.Host.Replicas()
	led := s.trackLed(replicas)
	s.receiver.weigh(replicas, led)
	s.view = s.nodePool.buildView()
	s.publish(led)
	s.registrar.round()
	s.leaderless.round(replicas)
	s.splitter.trying, s.followsRules = false, true
	if len(led) == 0 || len(s.view.Sets) == 0 {
		s.mover.plans = nil
		return
	}
	s.cfg.Directory.PrefetchRangeIDs()
	s.mover.repair(led)
	s.balancer = placement.NewBalancer(s.view)
	s.surveyor.round(led)
	s.splitter.round(led)
	s.merger.round(led)
	s.leaders.round(led)
	s.followsRules = s.surveyor.report(led)
	if !s.cfg.Still && !s.cfg.Host.Stats().Leaving {
		s.mover.scatter(led)
		if s.now() >= s.nodePool.calmAt && !s.nodePool.lull {
			s.mover.balance(led)
		}
	}
	s.mover.admit()
	s.verifier.round(led)
}

// publish brings the directory up to date with the ranges led here. One that is
// moving changes a dozen times, and is left until it has arrived or is slow to.
func (s *Rebalancer) publish(led []*ledRange) {
	if s.publishing {
		return
	}
	var behind []*keyspace.Descriptor
	for _, w := range led {
		switch {
		case w.published == w.Epoch:
		case !s.cfg.Directory.Behind(w.Descriptor):
			w.published = w.Epoch
		case w.move == nil || w.IsDirectory() || s.now()-w.move.began > s.period:
			behind = append(behind, w.Descriptor)
		}
	}
	if len(behind) > 0 {
		s.publishing = true
		s.cfg.Directory.PublishRanges(behind, func() { s.post(func() { s.publishing = false }) })
	}
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }
