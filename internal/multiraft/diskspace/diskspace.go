// Package diskspace shares out a node's disk as it fills, among the log, compactions, snapshots and copies that are kept
// aside. datadir.Use ranks the uses.
//
// A full node transfers its leaderships, and goes on as a follower for as long as it
// safely can. A range refuses writes only once no majority of it has space, and even then
// takes those that free space or end a hold. Half of the reserve is kept for those.
package diskspace

import (
	"errors"
	"io"
	"log/slog"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larchkv/larch/internal/base/health"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/multiraft/replica"
	"github.com/larchkv/larch/internal/statemachine/entry"
	"github.com/larchkv/larch/internal/storage/datadir"
	"github.com/larchkv/larch/internal/storage/room"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// Config is what a Budget needs.
type Config struct {
	Store   *datadir.Store
	Runtime sched.Runtime
	Logger  *slog.Logger
	// CheckPeriod is how often Check is called.
	CheckPeriod time.Duration
	// UnsavedBytes returns about how much has been logged, and has yet to reach the store.
	UnsavedBytes func() int64

	LogBytes                            int64 // the log's usual budget; but see LogLoan
	TreeBytes, JournalBytes, MergeBytes int64 // see statedb.Policy
}

// Budget is one node's account of its disk. Only Check and KeepAside wait for that. Any goroutine may use it.
type Budget struct {
	cfg     Config
	Vacancy Vacancy
	Loan    LogLoan

	latest           atomic.Pointer[datadir.Space] // nil if the file system cannot say
	full, reclaiming atomic.Bool
	// lastsUntil is how far the log can get on the space that the last check found. A small disk can fill before the next.
	lastsUntil atomic.Int64
	spareBytes atomic.Int64 // see statedb.Policy

	// These belong to Check.
	logHead   uint32        // at the last check, or zero
	busyUntil time.Duration // see reviewSpares

	mu sync.Mutex
	// stateBytes is the largest size that the state has had when a copy was to be kept aside. The state will grow back
	// to that size as its erased replicas are rebuilt.
	stateBytes int64
}

// New returns a Budget that has room for anything, until its first Check.
func New(cfg Config) *Budget { return &Budget{cfg: cfg} }

// Latest returns what the last Check measured, which must not be changed. It is nil if the file system cannot say.
func (s *Budget) Latest() *datadir.Space { return s.latest.Load() }

// Space is Latest, with zero in place of nil.
func (s *Budget) Space() datadir.Space {
	if latest := s.latest.Load(); latest != nil {
		return *latest
	}
	return datadir.Space{}
}

// roomFor is Space.RoomFor, but counts what has been logged since the last check, which is then stored as well.
// There is room for anything if the file system cannot say.
func (s *Budget) roomFor(use datadir.Use) int64 {
	latest := s.latest.Load()
	if latest == nil {
		return math.MaxInt64
	}
	return 2*(s.lastsUntil.Load()-s.cfg.Store.Log.Written()) - latest.Headroom(use)
}

// LacksRoomFor reports whether a use must stop.
func (s *Budget) LacksRoomFor(use datadir.Use) bool { return s.roomFor(use) < 0 }

// WasFull reports whether the last Check found the disk full.
func (s *Budget) WasFull() bool { return s.full.Load() }

// IsFull is WasFull, but counts what has been logged since.
func (s *Budget) IsFull() bool { return s.full.Load() || s.LacksRoomFor(datadir.Growing) }

// Reclaiming reports whether the disk is full, or has been and still lacks the room for what is only good to have.
func (s *Budget) Reclaiming() bool { return s.reclaiming.Load() }

// Exhausted reports whether even the writes that free space must stop.
func (s *Budget) Exhausted() bool { return s.LacksRoomFor(datadir.Freeing) }

// Tight reports whether the disk is within a reserve of stopping some use.
func (s *Budget) Tight() bool {
	now := s.Space()
	return now.RoomFor(datadir.Keeping) < now.Reserve
}

// Check measures the disk, and returns how large the log may be. Calls must not overlap.
func (s *Budget) Check() (logBytes int64) {
	cfg := &s.cfg
	now, err := cfg.Store.CheckSpace()
	if err != nil {
		s.latest.Store(nil)
		s.full.Store(false)
		s.spareBytes.Store(0)
		return cfg.LogBytes
	}
	if s.Tight() {
		now.Promised += cfg.UnsavedBytes()
	}
	now.Kept += s.keptForVacancy()
	if lent := s.Loan.lentOf(now.Reserve, cfg.CheckPeriod); !s.full.Load() {
		now.Lent = lent
	}
	s.lastsUntil.Store(cfg.Store.Log.Written() + (now.Free-now.Promised)/2) // what is logged is then stored as well
	s.latest.Store(&now)
	was := s.full.Load()
	full := now.RoomFor(datadir.Growing) < 0 || was && now.RoomFor(datadir.Tidying) < 0
	s.full.Store(full)
	switch {
	case full && !was:
		cfg.Logger.Error("the disk is nearly full; transferring leaderships", "free_bytes", now.Free)
	case was && !full:
		cfg.Logger.Info("the disk has space again", "free_bytes", now.Free)
	}
	plenty := now.RoomFor(datadir.Keeping)
	// A store that has only just ceased to be full goes on, or it would be full again at once.
	s.reclaiming.Store(full || plenty < 0 && s.reclaiming.Load())
	cfg.Store.Log.KeepSpares(plenty > cfg.LogBytes)
	cfg.Store.Log.MakeSpares(now.RoomFor(datadir.Growing) > 0)
	s.reviewSpares(plenty)
	return min(cfg.LogBytes, s.logBytesGiven(now, plenty))
}

// reviewSpares decides how much the state may keep of the files that it has deleted, given the room for Keeping.
//
// The state deletes after each flush, and so in bursts. A flush follows each sixteenth of the log's budget, and gives
// up about four times as much, or more after a long merge. A node that is not busy keeps nothing, since it has no
// syncs to protect, and its operator expects to get back the space of what has been deleted.
func (s *Budget) reviewSpares(roomBytes int64) {
	const logShare, roomShare = 2, 16
	const busyFor = 20 * time.Second // after the log has filled a segment
	now, head := s.cfg.Runtime.Now(), s.cfg.Store.Log.Head()
	if s.logHead != 0 && head != s.logHead {
		s.busyUntil = now + busyFor
	}
	if s.logHead = head; now >= s.busyUntil {
		roomBytes = 0
	}
	s.spareBytes.Store(max(0, min(s.cfg.LogBytes/logShare, roomBytes/roomShare)))
}

// logBytesGiven returns how large the disk lets the log be, if it may take so much more room.
func (s *Budget) logBytesGiven(now datadir.Space, roomBytes int64) int64 {
	return min(now.Total/4, max(0, s.cfg.Store.Log.Bytes()+roomBytes))
}

// UtmostLogBytes returns how large the log may be for followers that are catching up: just short of filling the disk.
func (s *Budget) UtmostLogBytes() int64 {
	now := s.latest.Load()
	if now == nil || s.full.Load() {
		return 0
	}
	return min(s.Loan.LogLimit(s.cfg.LogBytes), s.logBytesGiven(*now, now.RoomFor(datadir.Growing)-now.Reserve/8))
}

// Policy tells the store how much of the disk its compactions and snapshots may take.
func (s *Budget) Policy() statedb.Policy {
	t := &s.cfg
	p := statedb.Policy{
		QuotaBytes: math.MaxInt64, Scarce: s.reclaiming.Load(), SpareBytes: s.spareBytes.Load(),
		TreeBytes: t.TreeBytes, JournalBytes: t.JournalBytes, MergeBytes: t.MergeBytes,
	}
	now := s.latest.Load()
	if now == nil {
		return p
	}
	p.QuotaBytes, p.JournalOverdraftBytes = now.RoomFor(datadir.Reclaiming), -quotaKeptFrom(*now, datadir.CopyingJournal)
	p.Exhausted = now.RoomFor(datadir.Freeing) < 0
	if now.ToReclaim() == now.Floor { // or else it is the journal that must shrink, and it will have the room to
		p.LastBytes = now.Floor
	}
	if !s.full.Load() { // merges leave it well clear of that, except for small ones
		p.ReservedBytes = max(0, min(quotaKeptFrom(*now, datadir.Tidying), p.QuotaBytes-now.Reserve/8))
	}
	return p
}

// quotaKeptFrom returns how much of the store's quota a use must leave. That quota is the room for Reclaiming.
func quotaKeptFrom(s datadir.Space, use datadir.Use) int64 {
	return s.Headroom(use) - s.Headroom(datadir.Reclaiming)
}

// unclaimedFor returns the room for a use that no compaction or snapshot has claimed.
func (s *Budget) unclaimedFor(use datadir.Use) int64 {
	return s.cfg.Store.State.Quota().Unclaimed() - quotaKeptFrom(s.Space(), use)
}

// KeepAside writes a copy of about that size, and returns its path. It leaves the room to rebuild the replicas that
// have been erased.
func (s *Budget) KeepAside(name string, bytes int64, fill func(io.Writer) error) (string, error) {
	store := s.cfg.Store
	s.mu.Lock()
	state, quota := store.State.Bytes(), store.State.Quota()
	s.stateBytes = max(s.stateBytes, state)
	var claim *room.Claim
	if bytes+s.stateBytes-state <= s.unclaimedFor(datadir.Tidying) {
		claim = quota.Claim(bytes)
	}
	s.mu.Unlock()
	if claim == nil {
		return "", errors.New("there is no room for a copy")
	}
	defer claim.Release()
	return store.KeepAside(name, func(w io.Writer) error { return fill(claim.Writer(w)) })
}

// Declines reports whether a follower of d should not take a message's entries, for want of space.
// It always takes those that only tell the time: they are tiny, and ids are forgotten by them.
func (s *Budget) Declines(d *keyspace.Descriptor, m *replica.Message) bool {
	if !s.IsFull() || !slices.ContainsFunc(m.Raft.Entries, func(e *pb.Entry) bool { return !entry.TellsOnlyTime(e) }) {
		return false
	}
	switch {
	case d.IsDirectory() || m.Needed == health.NoReserve:
		return s.LacksRoomFor(datadir.Logging)
	case m.Needed == health.OnlyReserve:
		return s.LacksRoomFor(datadir.Freeing)
	}
	return s.LacksRoomFor(datadir.Following)
}

// Replaced describes the replica whose state a snapshot is to replace.
type Replaced struct {
	Bytes int64 // that a snapshot of that state would take
	// IsNeededVoter says that its range has no majority with space without it.
	IsNeededVoter bool
}

// Claim sets aside the space for a snapshot of that size, in place of an old state if that is not nil, or returns nil.
// All of it must fit beside that state, and what it adds to the disk must be room that some use may take.
func (s *Budget) Claim(bytes int64, old *Replaced) *room.Claim {
	growth := bytes
	if old != nil {
		growth -= old.Bytes
	}
	switch {
	case growth < 0: // the node may have missed the very deletions that would save it
	case old == nil && s.full.Load():
		return nil
	case growth <= s.unclaimedFor(datadir.Following):
	case old != nil && old.IsNeededVoter && bytes+keptFromNeeded(s.Space(), bytes) <= s.unclaimedFor(datadir.Freeing):
	default:
		return nil
	}
	return s.cfg.Store.State.Quota().Claim(bytes)
}

// keptFromNeeded returns how much of the room for Freeing must be left by a snapshot of that size, for a voter without
// which its range has no majority with space.
//
// The node's other ranges need that room too, and many snapshots come at once. So snapshots may take only half of the
// room that a node has when it stops Following. Tiny ones may take more. A Floor is always left, which on a small disk
// is all the room that there is.
func keptFromNeeded(s datadir.Space, bytes int64) int64 {
	if bytes <= s.Floor/256 {
		return s.Floor
	}
	return max(s.Floor, (s.Headroom(datadir.Following)-s.Headroom(datadir.Freeing))/2)
}
