package multiraft

import (
	"slices"
	"sync/atomic"

	"github.com/larchkv/larch/internal/apply"
	"github.com/larchkv/larch/internal/command"
)

// Whatever grows with the traffic has a share of the node's memory: one part in so many.
// The state store has another quarter.
const (
	rowCacheShare = 4  // when it is full, rows are read from the store
	tablesShare   = 4  // filters of ids have what holds leave of it, and then ids are looked for in the store
	holdsShare    = 8  // new holds are refused
	entriesShare  = 16 // committed entries are read back from the log
	backlogShare  = 16 // followers take no entries; from half of it, those that are behind with applying take none
	arrivedShare  = 64 // followers take no entries until the step workers have caught up
	unsavedShare  = 32 // ranges save sooner

	// leastShareBytes is the smallest share that is enforced by refusing.
	leastShareBytes = 8 << 20
	// leastSaveBytes is the size below which saving costs more than the memory is worth.
	leastSaveBytes = 4 << 10
)

// memory is what a Host's replicas take, all together.
type memory struct {
	unstepped              atomic.Int64 // bytes of entries in the inboxes
	applyBacklog           atomic.Int64 // bytes of entries in the apply queues
	holdBytes, filterBytes atomic.Int64

	saveBytes atomic.Int64 // SaveBytes, or less if all the ranges together could not have that much
	holdsFull atomic.Bool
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
	if full := holdBytes > max(total/holdsShare, leastShareBytes); m.holdsFull.Swap(full) != full && full {
		h.cfg.Logger.Warn("live holds fill their share of memory; refusing new ones until some end", "bytes", holdBytes)
	}
}

// backlogged reports whether the apply queues have half their share, and whether they or the inboxes have all of theirs.
// What each replica may have waiting is bounded too, but a node has thousands.
func (h *Host) backlogged() (behind, full bool) {
	backlog, limit := h.memory.applyBacklog.Load(), max(h.cfg.MemoryBytes/backlogShare, 2*leastShareBytes)
	outrun := h.memory.unstepped.Load() > max(h.cfg.MemoryBytes/arrivedShare, leastShareBytes)
	return backlog > limit/2, backlog > limit || outrun
}

// wantsRoom reports whether a call would add a hold to a node that has too many.
func (h *Host) wantsRoom(c *command.Call) bool {
	return h.memory.holdsFull.Load() && slices.ContainsFunc(c.Commands, func(c command.Command) bool { return c.Op == command.Reserve })
}
