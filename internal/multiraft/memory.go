package multiraft

import (
	"slices"
	"sync/atomic"

	"github.com/larchkv/larch/internal/apply"
	"github.com/larchkv/larch/internal/command"
	"github.com/larchkv/larch/internal/holds"
)

// Whatever grows with the traffic has a share of the node's memory: one part in so many.
// The state store has another quarter.
const (
	rowCacheShare    = 4  // when it is full, rows are read from the store
	looseFilterShare = 64 // comes out of that, for the state store's filter of changed rows
	tablesShare      = 4  // filters of ids have what holds leave of it, and then ids are looked for in the store
	holdsShare       = 8  // the ranges that have most holds spill some to the store
	entriesShare     = 16 // committed entries are read back from the log
	backlogShare     = 16 // followers take no entries; from half of it, those that are behind with applying take none
	arrivedShare     = 64 // followers take no entries until the step workers have caught up
	unsavedShare     = 32 // ranges save sooner

	// leastShareBytes is the smallest share that is enforced by refusing.
	leastShareBytes = 8 << 20
	// maxHoldBytes is the memory that a hold with the longest name takes.
	maxHoldBytes = 2 * (command.MaxKeyBytes + command.MaxIDBytes)
	// leastSaveBytes is the size below which saving costs more than the memory is worth.
	leastSaveBytes = 4 << 10
)

// memory is what a Host's replicas take, all together.
type memory struct {
	unstepped              atomic.Int64 // bytes of entries in the inboxes
	applyBacklog           atomic.Int64 // bytes of entries in the apply queues
	holdBytes, filterBytes atomic.Int64

	saveBytes     atomic.Int64 // SaveBytes, or less if all the ranges together could not have that much
	residentHolds atomic.Int64 // ResidentHolds, or less likewise
}

// noteUnstepped counts entries into the inboxes, or out. Most messages and steps have none, and leave the count's cache line alone.
func (m *memory) noteUnstepped(bytes int64) {
	if bytes != 0 {
		m.unstepped.Add(bytes)
	}
}

// footprint is what has been counted for one machine.
type footprint struct{ holdBytes, filterBytes int }

// account brings a footprint up to date. A machine that is gone is nil.
func (m *memory) account(counted *footprint, machine *apply.Machine) {
	var now footprint
	if machine != nil {
		now.holdBytes, now.filterBytes = machine.Memory()
	}
	if now != *counted {
		m.holdBytes.Add(int64(now.holdBytes - counted.holdBytes))
		m.filterBytes.Add(int64(now.filterBytes - counted.filterBytes))
		*counted = now
	}
}

// shareMemory works out the limits that depend on what is in use.
func (h *Host) shareMemory() {
	m, total := &h.memory, h.cfg.MemoryBytes
	unsaved := total / unsavedShare / int64(h.Health().Replicas+1)
	m.saveBytes.Store(min(int64(h.cfg.SaveBytes), max(unsaved, leastSaveBytes)))

	holdBytes := m.holdBytes.Load()
	h.env.Filters.Set(total/tablesShare - holdBytes - m.filterBytes.Load())
	h.shareHolds(max(total/holdsShare, leastShareBytes))
}

// shareHolds sets the one limit on each range's resident holds at which they all fit, and has those above it spill.
func (h *Host) shareHolds(bytes int64) {
	m, limit := &h.memory, int64(h.cfg.ResidentHolds)
	if m.holdBytes.Load() < min(bytes*7/8, limit*int64(holds.ResidentBytes)) {
		m.residentHolds.Store(limit)
		return
	}
	groups := h.allGroups()
	counts, total := make([]int64, len(groups)), int64(0)
	for i, g := range groups {
		counts[i] = g.applier.resident.Load()
		total += counts[i]
	}
	each := min(max(m.holdBytes.Load()/max(total, 1), int64(holds.ResidentBytes)), maxHoldBytes)
	limit = min(limit, level(counts, bytes/each))
	m.residentHolds.Store(limit)
	for _, g := range groups {
		// A busy range spills whenever it saves, and is asked only if that is not enough.
		if a := &g.applier; a.resident.Load() > limit+limit/8 {
			a.do(a.spill)
		}
	}
}

// level returns the highest limit on each count at which their sum is within room. It sorts them.
func level(counts []int64, room int64) int64 {
	slices.Sort(counts)
	for i, count := range counts {
		if share := room / int64(len(counts)-i); count > share || i == len(counts)-1 {
			return max(share, 1)
		}
		room -= count
	}
	return max(room, 1)
}

// backlogged reports whether the apply queues have half their share, and whether they or the inboxes have all of theirs.
// What each replica may have waiting is bounded too, but a node has thousands.
func (h *Host) backlogged() (behind, full bool) {
	backlog, limit := h.memory.applyBacklog.Load(), max(h.cfg.MemoryBytes/backlogShare, 2*leastShareBytes)
	outrun := h.memory.unstepped.Load() > max(h.cfg.MemoryBytes/arrivedShare, leastShareBytes)
	return backlog > limit/2, backlog > limit || outrun
}
