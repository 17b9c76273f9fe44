package multiraft

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/internal/keyspace"
	"github.com/larchkv/larch/internal/sched"
	"github.com/larchkv/larch/internal/state"
	"github.com/larchkv/larch/internal/store"
)

// reclaimRest is the pause between two passes over a full store's deletions.
const reclaimRest = 2 * time.Second

// space is what a node does as its disk fills; store.Space has the thresholds.
//
// A full node hands over its leaderships, and goes on as a follower for as long as it
// safely can. A range refuses writes only once no majority of it has room, and even then
// takes those that free space or end a hold. Half of the reserve is kept for those.
type space struct {
	host      *Host
	reclaimer *sched.Serial

	latest atomic.Pointer[store.Space] // nil if the file system cannot say
	full   atomic.Bool

	// These belong to the reclaimer.
	deletions []state.Bounds // that this pass has yet to reach
	restUntil time.Duration
}

func (s *space) start(h *Host) {
	s.host, s.reclaimer = h, sched.NewSerial(h.cfg.Runtime.Pool("reclaim", 1), s.reclaim)
}

func (s *space) get() store.Space {
	if latest := s.latest.Load(); latest != nil {
		return *latest
	}
	return store.Space{}
}

// check measures the disk, and returns how large the log may be.
func (s *space) check() (logBytes int64) {
	cfg := &s.host.cfg
	now, err := cfg.Store.CheckSpace()
	if err != nil {
		return cfg.LogBytes
	}
	s.latest.Store(&now)
	// A disk stays full until it is well clear, or leaderships would come and go with every flush.
	was := s.full.Load()
	full := now.Free < now.Reserve || was && now.Free < now.Reserve*5/4
	s.full.Store(full)
	switch {
	case full && !was:
		cfg.Logger.Error("the disk is nearly full; handing over leaderships", "free_bytes", now.Free)
	case was && !full:
		cfg.Logger.Info("the disk has room again", "free_bytes", now.Free)
	}
	if full {
		s.host.wakeLeaders() // each time, since one that found no heir has gone back to sleep
		s.reclaimer.Wake()
	}
	plenty := now.Free - 2*now.Reserve
	cfg.Store.Log.KeepSpares(plenty > now.Reserve)
	return min(cfg.LogBytes, max(0, cfg.Store.Log.Bytes()+plenty))
}

// reclaim compacts one table's deletions each time that it runs.
func (s *space) reclaim() {
	cfg := &s.host.cfg
	var err error
	switch {
	case !s.full.Load():
		s.deletions = nil
	case len(s.deletions) > 0:
		err = cfg.Store.State.Reclaim(s.deletions[0])
		s.deletions, s.restUntil = s.deletions[1:], cfg.Runtime.Now()+reclaimRest
	case cfg.Runtime.Now() >= s.restUntil:
		s.deletions, err = cfg.Store.State.Deletions()
		s.restUntil = cfg.Runtime.Now() + reclaimRest
	}
	if err != nil {
		cfg.Logger.Debug("cannot reclaim space just now", "error", err)
	}
	if len(s.deletions) > 0 {
		s.reclaimer.Wake()
	}
}

// declines reports whether a follower of d should take no entries, for want of room.
func (s *space) declines(d *keyspace.Descriptor) bool {
	if !s.full.Load() {
		return false
	}
	now := s.get()
	return now.Exhausted() || now.Free < now.Reserve/2 && !d.IsDirectory() && s.othersHaveRoom(d)
}

func (s *space) othersHaveRoom(d *keyspace.Descriptor) bool {
	roomy := slices.DeleteFunc(slices.Clone(d.Members), func(m keyspace.Member) bool {
		n := s.host.cfg.Liveness.Get(m.Node)
		return m.Learner || !n.Live || n.Full
	})
	return len(roomy) >= d.Majority()
}

// admits reports whether there is room for a snapshot of that size, in place of a group's state if g is not nil.
// A full node takes one that is smaller than what it replaces: it may have missed the very deletions that would save it.
func (s *space) admits(bytes int64, g *group, othersArriving int) bool {
	if !s.full.Load() {
		return true
	}
	now := s.get()
	return g != nil && othersArriving == 0 && bytes < g.applier.bytes.Load() && bytes < now.Free-2*now.Floor
}

// Room implements replica.Host.
func (g *group) Room() (full, exhausted bool) {
	s := &g.host.space
	return s.full.Load(), s.get().Exhausted()
}
