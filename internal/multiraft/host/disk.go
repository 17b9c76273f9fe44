package host

import (
	"errors"
	"io"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larchkv/larch/internal/base/health"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/multiraft/replica"
	"github.com/larchkv/larch/internal/statemachine/entry"
	"github.com/larchkv/larch/internal/storage/datadir"
	"github.com/larchkv/larch/internal/storage/room"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// diskSpace is what a node does as its disk fills; datadir.Space has the thresholds.
//
// A full node transfers its leaderships, and goes on as a follower for as long as it
// safely can. A range refuses writes only once no majority of it has space, and even then
// takes those that free space or end a hold. Half of the reserve is kept for those.
type diskSpace struct {
	host     *Host
	rebuilds rebuilds

	latest           atomic.Pointer[datadir.Space] // nil if the file system cannot say
	full, reclaiming atomic.Bool
	// lastsUntil is how far the log can get on the space that the last check found. A small disk can fill before the next.
	lastsUntil atomic.Int64

	mu sync.Mutex
	// stateBytes is the most that the state has been when a copy was to be kept aside. It will be so again, once the replicas are rebuilt.
	stateBytes int64
}

func (s *diskSpace) get() datadir.Space {
	if latest := s.latest.Load(); latest != nil {
		return *latest
	}
	return datadir.Space{}
}

// spare estimates the bytes that would be free if all that has been logged were flushed.
func (s *diskSpace) spare() int64 { return 2 * (s.lastsUntil.Load() - s.host.cfg.Store.Log.Written()) }

func (s *diskSpace) isFull() bool {
	latest := s.latest.Load()
	return latest != nil && (s.full.Load() || s.spare()-latest.Kept < latest.Reserve)
}

// exhausted is like Space.ReserveExhausted, but counts what has been logged since the last check.
func (s *diskSpace) exhausted() bool {
	latest := s.latest.Load()
	return latest != nil && s.spare() < latest.Exhaustion()
}

// low is like exhausted, for Space.Low.
func (s *diskSpace) low() bool {
	latest := s.latest.Load()
	return latest != nil && s.spare() < latest.Low()
}

// tight reports whether the disk could soon be full.
func (s *diskSpace) tight() bool {
	now := s.get()
	return now.Free-now.Promised-now.Kept < 3*now.Reserve
}

// check measures the disk, and returns how large the log may be.
func (s *diskSpace) check() (logBytes int64) {
	cfg := &s.host.cfg
	now, err := cfg.Store.CheckSpace()
	if err != nil {
		s.latest.Store(nil)
		return cfg.LogBytes
	}
	if s.tight() {
		now.Promised += s.host.unsavedBytes()
	}
	now.Kept += s.rebuilds.review(now.Free - now.Promised - now.Exhaustion())
	s.lastsUntil.Store(cfg.Store.Log.Written() + (now.Free-now.Promised)/2) // what is logged is then stored as well
	s.latest.Store(&now)
	// A disk stays full until it is well clear, or leaderships would come and go with every flush.
	was, free := s.full.Load(), now.Free-now.Promised-now.Kept
	full := free < now.Reserve || was && free < now.Reserve*5/4
	s.full.Store(full)
	switch {
	case full && !was:
		cfg.Logger.Error("the disk is nearly full; transferring leaderships", "free_bytes", now.Free)
	case was && !full:
		cfg.Logger.Info("the disk has space again", "free_bytes", now.Free)
	}
	plenty := free - 2*now.Reserve
	// A store that has only just ceased to be full goes on, or it would be full again at once.
	s.reclaiming.Store(full || plenty < 0 && s.reclaiming.Load())
	cfg.Store.Log.KeepSpares(plenty > cfg.LogBytes)
	cfg.Store.Log.MakeSpares(free > now.Reserve)
	return min(cfg.LogBytes, now.Total/4, max(0, cfg.Store.Log.Bytes()+plenty))
}

// policy tells the store how much of the disk its compactions and snapshots may take.
func (s *diskSpace) policy() statedb.Policy {
	t := &s.host.cfg.Tuning
	p := statedb.Policy{QuotaBytes: math.MaxInt64, Scarce: s.reclaiming.Load(), TreeBytes: t.TreeBytes, JournalBytes: t.JournalBytes, MergeBytes: t.MergeBytes}
	if now := s.latest.Load(); now != nil {
		p.QuotaBytes, p.JournalOverdraftBytes = now.Free-now.Promised-2*now.Floor, 2*now.Floor-now.Floor/4
		p.Exhausted = now.ReserveExhausted()
		if now.Exhaustion() == 3*now.Floor { // or else it is the journal that must shrink, and it will have the room to
			p.LastBytes = now.Floor
		}
		if !s.full.Load() { // merges leave it well clear of that, except for small ones
			p.ReservedBytes = max(0, min(wellClear(*now), p.QuotaBytes-now.Reserve/8))
		}
	}
	return p
}

// wellClear is the quota of a disk that has only just ceased to count as full.
func wellClear(s datadir.Space) int64 { return s.Kept + s.Reserve*5/4 - 2*s.Floor }

// keepAside writes a copy of about that size, and returns its path. It leaves the room to rebuild the replicas that have been erased.
func (s *diskSpace) keepAside(name string, bytes int64, fill func(io.Writer) error) (string, error) {
	store := s.host.cfg.Store
	s.mu.Lock()
	state, quota := store.State.Bytes(), store.State.Quota()
	s.stateBytes = max(s.stateBytes, state)
	var claim *room.Claim
	if bytes+s.stateBytes-state+wellClear(s.get()) <= quota.Unclaimed() {
		claim = quota.Claim(bytes)
	}
	s.mu.Unlock()
	if claim == nil {
		return "", errors.New("there is no room for a copy")
	}
	defer claim.Release()
	return store.KeepAside(name, func(w io.Writer) error { return fill(claim.Writer(w)) })
}

// declines reports whether a follower of d should not take a message's entries, for want of space.
// It always takes those that only tell the time: they are tiny, and ids are forgotten by them.
func (s *diskSpace) declines(d *keyspace.Descriptor, m *replica.Message) bool {
	if !s.isFull() || !slices.ContainsFunc(m.Raft.Entries, func(e *pb.Entry) bool { return !entry.TellsOnlyTime(e) }) {
		return false
	}
	now, spare := s.get(), s.spare()
	switch {
	case spare < now.Floor:
		return true
	case d.IsDirectory():
		return false
	case s.exhausted():
		return m.Needed < health.NoReserve
	}
	return spare-now.Kept < now.Reserve/2 && m.Needed < health.OnlyReserve && !s.rebuilds.underWay(d.ID)
}

// claim sets aside the space for a range's snapshot of that size, in place of a group's state if g is not nil, or returns nil.
// One that is smaller than what it replaces may draw on the reserve: the node may have missed the very deletions that would save it.
// So may one whose replica has been erased to make room for it, and one for a voter that is needed, if the whole of it leaves room for deletes and the ends of holds.
func (s *diskSpace) claim(id keyspace.RangeID, bytes int64, g *group) *room.Claim {
	quota, growth, now := s.host.cfg.Store.State.Quota(), bytes, s.get()
	if g != nil {
		growth -= g.applier.packedSize()
	}
	full, left := s.full.Load(), now.Kept+now.Reserve/2
	if s.rebuilds.underWay(id) {
		full, left = false, now.Exhaustion()
	}
	needed := g != nil && g.isNeededVoter() && bytes+keptFromNeeded(now, bytes)-2*now.Floor <= quota.Unclaimed()
	if growth >= 0 && !needed && (full || growth+left-2*now.Floor > quota.Unclaimed()) {
		return nil
	}
	return quota.Claim(bytes)
}

// keptFromNeeded returns the free space that a needed voter's snapshot of that size must leave. Its other ranges need
// the reserve too, and many snapshots come at once. So they get half of what a full follower has, and only tiny ones more.
// A Floor is always left, which on a small disk is all that it has.
func keptFromNeeded(s datadir.Space, bytes int64) int64 {
	if bytes <= s.Floor/256 {
		return s.Exhaustion() + s.Floor
	}
	forEnds := s.Kept + s.Reserve/2 - s.Exhaustion()
	return s.Exhaustion() + max(s.Floor, forEnds/2)
}

// fitsOnlyInstead reports whether a snapshot of that size has no room beside a state of the old size, but would have in its place.
// A full node must gain an eighth by it, or it would fall behind again at once, and be rebuilt for ever. A learner need not: it is of no use until it has caught up.
// And it must be full no longer without that state, or it would not be given the replica again.
func (s *diskSpace) fitsOnlyInstead(id keyspace.RangeID, bytes, old int64, learner bool) bool {
	now := s.get()
	now.Kept = max(0, now.Kept-s.rebuilds.keptFor(id)) // that room is this range's own
	free := now.Free - now.Promised
	return bytes > free-2*now.Floor && free-now.Kept+old-bytes >= now.Reserve/2 && (!s.full.Load() || (learner || bytes < old-old/8) && free-now.Kept+old >= now.Reserve*5/4)
}
