package host

import (
	"errors"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/internal/base/chores"
	"github.com/larchkv/larch/internal/base/clustertime"
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/fence"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/health"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/multiraft/admission"
	"github.com/larchkv/larch/internal/multiraft/diskspace"
	"github.com/larchkv/larch/internal/multiraft/readindex"
	"github.com/larchkv/larch/internal/multiraft/replica"
	"github.com/larchkv/larch/internal/multiraft/retention"
	"github.com/larchkv/larch/internal/multiraft/snapshot"
	"github.com/larchkv/larch/internal/multiraft/stall"
	"github.com/larchkv/larch/internal/multiraft/upkeep"
	"github.com/larchkv/larch/internal/network/liveness"
	"github.com/larchkv/larch/internal/network/pace"
	"github.com/larchkv/larch/internal/network/peer"
	"github.com/larchkv/larch/internal/statemachine/apply"
	"github.com/larchkv/larch/internal/storage/datadir"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// Config is what a Host needs.
type Config struct {
	Store     *datadir.Store // already adopted
	Runtime   sched.Runtime
	Workers   sched.Pool // the node's main pool, on which groups are stepped
	Clock     *clustertime.Clock
	Ticks     *ticks.Heard
	Network   peer.Network
	Mux       *peer.Mux
	Liveness  *liveness.Tracker
	Fence     *fence.Fence
	Observer  observe.Observer
	Logger    *slog.Logger
	Carts     CartDriver
	Admission *admission.Controller
	Build     formats.Build
	Tuning

	// ReadTicks reads the directory's count linearizably. It must not block.
	ReadTicks func(done func(ticks.Reading, error))
	// HistoryWindow returns for how long the cluster keeps its changes, in whole seconds. It must be cheap.
	HistoryWindow func() time.Duration
	// WallMillis reads the wall clock, only to label those changes. It must be cheap.
	WallMillis func() int64
	// HomeRank is as in directory.Fleet. It must not block.
	HomeRank func(*keyspace.Descriptor, keyspace.NodeID) int
	// IsPressed is as in replica.Host, or nil. It must not block.
	IsPressed func(keyspace.NodeID) bool
	// CPUTime returns the processor time that the process has used. It must not block.
	CPUTime func() time.Duration
	// Slow says why the node has given up leading for being slow, if it has. It must not block.
	Slow func() health.Slowness
	// HasDeadLink reports whether some neighbour answers only through another. It must not block.
	HasDeadLink func() bool
	// Uninformed reports whether the node cannot yet vouch for access tokens; see health.State. It must be cheap.
	Uninformed func() bool
	// StoreOf returns a node's store as the directory has it. It must not block.
	StoreOf func(keyspace.NodeID) keyspace.StoreID
	// Spared reports whether this node is to be given no new replica. It must not block.
	Spared func() bool
	// RangeOf returns a range as the directory has it, or nil. It must not block.
	RangeOf func(keyspace.RangeID) *keyspace.Descriptor
	// RangeBefore is that of the directory.Cache. It must not block.
	RangeBefore func(*keyspace.Descriptor) *keyspace.Descriptor
	// Removed reports whether the directory has it that a node has left. It must not block.
	Removed func(keyspace.NodeID) bool
	// Vouch judges an access token for another node: Done, Unauthenticated if the token is revoked, or Unavailable if
	// this node cannot say. It must not block.
	Vouch func(command.Credential) command.Status
	// Compatriots returns the other nodes that are in service in this one's region, or none if it has no region.
	// It must not block.
	Compatriots func() []keyspace.NodeID
	// Replicated reports whether ranges are meant to have more than one replica. It must not block.
	Replicated func() bool
	// Abreast reports whether the node may serve, having listened long enough to know that larch recover did not give
	// it up while it was away. byItself asks on behalf of a range that has no other voter. It must be cheap.
	Abreast func(byItself bool) bool
	// OnRange is told the descriptor of a local replica whenever one opens, changes or is removed.
	OnRange func(*keyspace.Descriptor)
	// OnRecords is fed by the local replica of the directory, if there is one,
	// leader or not. With earlier calls, records holds every change up to version.
	OnRecords func(records []command.Record, version uint64)
}

// Tuning holds the sizes and periods that shape a Host's work.
type Tuning struct {
	Cores       int
	MemoryBytes int64
	IDWindow    time.Duration // with which the node would found a cluster

	TrimEntries        uint64        // a range is due for trimming after this many
	LogBytes           int64         // beyond this, the log is trimmed whoever needs it; but see diskspace.LogLoan
	FollowerPatience   time.Duration // how long entries are kept for an absent follower
	LongReplay         time.Duration // a follower whose backlog will take longer asks for a shortcut
	BusyRate           int           // commands a second from which the node works in rounds
	ApplyBytes         int64         // of one range's entries, dispatched to an apply worker and not yet applied
	SaveBytes          int           // a range's changed rows are saved at this size
	SavePeriod         time.Duration // or at this age
	PipelineCommands   int           // that a range must commit together for several workers to share their applying
	FlushPeriod        time.Duration
	DeferFlushCommands uint64 // a node that serves this many in half a second puts off flushes for moves, to share them
	TreeBytes          int64  // see statedb.Policy
	JournalBytes       int64  // likewise
	MergeBytes         int64  // likewise
	SnapshotChunkBytes int
	ChoreBytesPerSec   int64 // see chores.Config
	// LeapHolds is the most live holds that a merge moves in its own entry. A range with more skips ahead of the merge.
	LeapHolds int
	// FeignNoRoom treats half of all snapshots as if they fitted only in place of the old state. It gains nothing, and is
	// for the simulator, whose ranges are too small to need that: see journal/headroom.md.
	FeignNoRoom bool

	// A follower compares its state with its leader's saves while its range has CompareRangeRate writes a second, and all its node's
	// followers together have CompareNodeRate.
	CompareRangeRate, CompareNodeRate int64

	Outliers liveness.Tuning

	// NoFastPath replicates through raft alone. It is off since the fast paths save much CPU.
	// Turn it on to rule them out as the cause of a fault. See journal/without-raft.md.
	NoFastPath bool
	// CrossCheck asks raft whether it agrees with all that the fast paths do, so that a mistake of theirs is a panic.
	// It is off since it does the work that they save; neither its cost nor its gain was measured. Turn it on in tests,
	// as the simulator does. See journal/without-raft.md.
	CrossCheck bool
	// ContendOneIn has a round treat one group in so many as if it were being stepped. It is zero since it only costs
	// time. The simulator sets it, since its tasks never overlap. See journal/replication-by-rounds.md.
	ContendOneIn uint64
}

// DefaultTuning suits a node with that many cores and that much memory.
func DefaultTuning(cores int, memoryBytes int64) Tuning {
	return Tuning{
		Cores: cores, MemoryBytes: memoryBytes, IDWindow: ticks.DefaultWindow,
		TrimEntries: 10_000, LogBytes: 2 << 30, FollowerPatience: 10 * time.Minute, LongReplay: 10 * time.Second,
		BusyRate: pace.DefaultBusyRate, SaveBytes: 1 << 20, SavePeriod: 8 * time.Second, FlushPeriod: 30 * time.Second,
		ApplyBytes: 1 << 20, DeferFlushCommands: 500, TreeBytes: statedb.DefaultTreeBytes,
		CompareRangeRate: 25, CompareNodeRate: 2000, PipelineCommands: lookaheadWrites,
		SnapshotChunkBytes: 128 << 10, ChoreBytesPerSec: 256 << 20, LeapHolds: 1000,
		Outliers: liveness.DefaultTuning(),
	}
}

// electionGap is the mean time between the elections that a node causes by coming back from a reboot.
const electionGap = time.Millisecond

// ErrNoReplica ends an operation on a range that is not here, or not running just now.
// Package replica has the other errors with which one can end.
var ErrNoReplica = errors.New("this node has no such replica")

// Host is a node's replicas. Its methods never block unless they say so, and
// callbacks run once, in bounded time, on any worker, and must not block.
type Host struct {
	isMending atomic.Bool // see SetMending

	cfg      Config
	self     datadir.Identity
	settings replica.Settings
	env      apply.Env
	excuses  excuses

	pools                pools
	listings, cartCounts turns
	wheel                *sched.Wheel
	ranges               *registry
	route                atomic.Pointer[Route] // nil until SetRoute

	// On a call's way:
	admission    *admission.Controller
	readIndex    *readindex.Service
	nearVouchers nearVouchers
	counts       counts
	// chargedUnconfirmed counts the calls that both admission and readIndex count: cold reads, and writes with a token.
	chargedUnconfirmed atomic.Int64

	leaderships // whose exported methods are the Host's

	applyQueue  applyQueue
	comparisons comparisons

	// On a message's way:
	leading   leading
	early     earlyMessages
	ahead     entriesAhead
	catchUp   catchUp
	snapshots *snapshot.Service

	// Beside those:
	chores     *chores.Budget
	flusher    *upkeep.Flusher   // makes saves durable
	compactor  *upkeep.Compactor // merges the trees' runs
	janitor    janitor           // runs the periodic chores
	pegger     pegger            // lets ranges forget old ids
	merger     merger            // leads the merges of neighbouring ranges
	disk       *diskspace.Budget
	history    *retention.Budget
	memory     memory
	stalls     *stall.Detector
	health     localHealth
	neighbours neighbourChanges

	// wantedFormat is the version that UpgradeRanges was last given.
	wantedFormat atomic.Uint32
	// mayHaveOldRanges is false only while every replica here has switched to wantedFormat.
	mayHaveOldRanges atomic.Bool
}

// pools are a node's workers, apart from those that belong to one of its parts.
type pools struct {
	step             sched.Pool // never waits for a disk
	apply            sched.Pool // for ranges whose callers are waiting
	applyLowPriority sched.Pool // for the others
	applyBehind      behindPool // for those, while the node is far behind
	save             sched.Pool // leaders' saves, for which no other range must wait
	fetch            sched.Pool // see coldRead
	background       sched.Pool // measuring ranges
	survey           sched.Pool // of carts, which must not wait behind a measuring to expire
	backlog          sched.Pool // surveys of the past, for which the others must not wait
	count            sched.Pool // of open carts, for the gauges
	history          sched.Pool // reads of it and listings of holds, for which no write must wait
	install          sched.Pool // on apply workers, new replicas would hold up every range
}

func newPools(cfg *Config) pools {
	rt := cfg.Runtime
	// Apply workers wait for the disk for what the page cache lacks, so there are more of them than cores.
	appliers := max(4, 4*cfg.Cores)
	return pools{
		step:             cfg.Workers,
		apply:            rt.Pool("apply", appliers),
		applyLowPriority: rt.LowPriorityPool("apply-low", appliers),
		save:             rt.Pool("save", max(2, cfg.Cores)),
		fetch:            rt.DiskPool("fetch", fetchersPerCore*max(1, cfg.Cores)),
		background:       rt.Pool("background", 2),
		survey:           rt.Pool("survey", 1),
		backlog:          rt.Pool("backlog", 1),
		count:            rt.LowPriorityPool("count", 1),
		history:          rt.Pool("history", max(2, cfg.Cores/4)),
		install:          rt.Pool("install", 2),
	}
}

type counts struct {
	reads, writes atomic.Uint64 // commands served
	chores        atomic.Uint64 // those of them that were chores
	refusals      command.Refusals
}

func (c *counts) commands() uint64 { return c.reads.Load() + c.writes.Load() }

// Open loads the store's replicas, registers with Mux and Liveness, and starts them.
func Open(cfg Config) (*Host, error) {
	tombstones, err := cfg.Store.State.Tombstones()
	if err != nil {
		return nil, err
	}
	h := newHost(cfg, tombstones)
	damaged := cfg.Store.Damaged()
	var machines []*apply.Machine
	for _, meta := range cfg.Store.Metas {
		m, err := apply.Open(&h.env, meta)
		if slices.Contains(damaged, meta.Range.ID) {
			err = nil // the machine is needed only to erase the state
		}
		if h.failed(err) { // it reads the directory's rows, and damage there must be noted or every start would fail alike
			return nil, err
		}
		machines = append(machines, m)
	}
	cfg.Store.Metas, cfg.Store.Logs = nil, nil

	// All must be in place before any replays a split or takes a snapshot.
	var groups []*group
	for _, m := range machines {
		self, _ := m.Meta().Range.On(h.self.Node)
		groups = append(groups, h.register(m, self.Replica, cfg.Store.RecoveryOfNew(self), nil))
	}
	for _, g := range groups {
		g.departure.damaged = slices.Contains(damaged, g.id)
	}
	for _, g := range groups {
		g.start(true, false)
	}
	h.janitor.start(h)
	h.pegger.host = h
	h.pegger.awaitRound()
	return h, nil
}

func newHost(cfg Config, tombstones statedb.Tombstones) *Host {
	rt := cfg.Runtime
	h := &Host{
		cfg: cfg, self: cfg.Store.Identity(), ranges: newRegistry(cfg.Store.Logs, tombstones),
		settings: replica.Settings{
			Runtime: rt, Clock: cfg.Clock, Observer: cfg.Observer, Boot: cfg.Liveness.Boot(), Origin: cfg.Store.Origin,
			Ticks: cfg.Ticks, TrimEntries: cfg.TrimEntries, FollowerPatience: cfg.FollowerPatience, ApplyBytes: cfg.ApplyBytes,
			RejoinSpread: time.Duration(len(cfg.Store.Logs)) * electionGap, NoFastPath: cfg.NoFastPath, CrossCheck: cfg.CrossCheck,
			WallMillis: cfg.WallMillis,
		},
		env: apply.Env{
			Store:   cfg.Store.State,
			Runtime: rt, Observer: cfg.Observer, OnRecords: cfg.OnRecords, Build: cfg.Build,
		},
		pools: newPools(&cfg), admission: cfg.Admission,
		wheel: sched.NewWheel(rt, 50*time.Millisecond),
	}
	h.admission.WatchRanges(h.followersLag, h.pools.apply, h.pools.fetch)
	h.admission.WatchSyncs(cfg.Store.Log.LastWrite)
	h.memory.saveBytes.Store(int64(cfg.SaveBytes))
	h.applyQueue.host, h.comparisons.limitBytes = h, max(cfg.MemoryBytes/heldShare, leastHeldBytes)
	h.excuses.host = h
	h.excuses.load()
	h.disk = diskspace.New(diskspace.Config{
		Store: cfg.Store, Runtime: rt, Logger: cfg.Logger, CheckPeriod: janitorPeriod, UnsavedBytes: h.unsavedBytes,
		LogBytes: cfg.LogBytes, TreeBytes: cfg.TreeBytes, JournalBytes: cfg.JournalBytes, MergeBytes: cfg.MergeBytes,
	})
	workers := upkeep.Config{
		Store: cfg.Store, Runtime: rt, Observer: cfg.Observer, Logger: cfg.Logger,
		Disk: h.disk, Cores: cfg.Cores, QueueDelay: h.admission.Delay,
	}
	h.flusher = upkeep.NewFlusher(workers)
	h.compactor = upkeep.NewCompactor(workers, h.flusher)
	h.leaderships.host, h.leaderships.warmer = h, upkeep.NewWarmer(workers)
	h.history = retention.New(retention.Config{
		Self: h.self.Node, Store: cfg.Store, Disk: h.disk, Liveness: cfg.Liveness, Observer: cfg.Observer,
		Window: cfg.HistoryWindow,
	})
	h.health.host = h
	h.stalls = stall.New(stall.Config{Store: cfg.Store, Liveness: cfg.Liveness, Space: h.disk.Space, QueueDelay: h.admission.Delay})
	h.chores = h.newChores()
	h.catchUp = catchUp{host: h, line: sched.NewQueue(rt.Pool("catch-up", 1))}
	h.readIndex = readindex.New(readindex.Config{
		Runtime: rt, Network: cfg.Network, Mux: cfg.Mux, Fence: cfg.Fence, Observer: cfg.Observer,
		Check: func(b []byte, from keyspace.NodeID, checks []readindex.TermCheck) []byte {
			h.excuses.voidChecks(from, checks)
			return h.ranges.checkTerms(b, checks, func(token command.Credential) command.Status {
				if token.Given() && cfg.Removed(from) { // a revocation may not have waited for that node
					return command.Unavailable
				}
				return cfg.Vouch(token)
			})
		},
		Denied: h.denied, Live: h.isLive, Vouchers: h.vouchers,
	})
	h.snapshots = snapshot.New(snapshot.Config{
		Runtime: rt, Network: cfg.Network, Mux: cfg.Mux, Fence: cfg.Fence, Store: cfg.Store.State, Receiver: (*snapshotReceiver)(h),
		ChunkBytes: cfg.SnapshotChunkBytes, Fatal: cfg.Store.Fail, Build: cfg.Build,
		MemoryBytes: cfg.MemoryBytes, Observer: cfg.Observer, Chores: h.chores, KindOf: h.kindOfSnapshot,
	})
	cfg.Mux.Handle(peer.Replica, h.receive)
	cfg.Mux.Handle(peer.CatchUp, h.receive)
	cfg.Mux.Handle(peer.Saves, h.receiveSaveMessage)
	cfg.Mux.Handle(peer.Round, h.receiveRound)
	h.leading.start(h)
	h.merger.start(h)
	h.neighbours.host = h
	cfg.Liveness.OnChange(func(node keyspace.NodeID) {
		h.neighbours.add(node)
		if !cfg.Liveness.Get(node).Live {
			h.readIndex.GiveUpOnSilent()
		}
	})
	return h
}

func (h *Host) isLive(node keyspace.NodeID) bool { return h.cfg.Liveness.Get(node).Live }

// failed stops the node if err is not nil, and reports whether it was.
func (h *Host) failed(err error) bool {
	if err != nil {
		h.cfg.Store.Fail(err)
	}
	return err != nil
}
