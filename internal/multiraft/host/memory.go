package host

import "sync/atomic"

// Whatever grows with the traffic has a share of the node's memory: one part in so many.
// The state store has shares of its own, which come to about three tenths.
const (
	entriesShare  = 16 // committed entries are read back from the log
	backlogShare  = 16 // followers take no entries; from half of it, those that are behind with applying take none
	arrivedShare  = 64 // followers take no entries until the step workers have caught up
	unsyncedShare = 32 // followers take no entries until the log has caught up
	unsavedShare  = 32 // ranges save sooner, and keep smaller memtables between their saves
	slotsShare    = 16 // the index of the log: see janitor.keepSlotsWithinShare

	// leastShareBytes is the smallest share that is enforced by refusing.
	leastShareBytes = 8 << 20
	// maxLogBacklogBytes bounds what followers append ahead of a slow disk, whatever memory there is.
	maxLogBacklogBytes = 32 << 20
	// leastSaveBytes is the size below which saving costs more than the memory is worth.
	leastSaveBytes = 4 << 10
	// overfullSaves is how many saves' worth a range may gather while it cannot conveniently be saved.
	overfullSaves = 4
)

// memory is what a Host's replicas take, all together.
type memory struct {
	unstepped    atomic.Int64 // bytes of entries in the inboxes
	applyBacklog atomic.Int64 // bytes of entries in the apply queues

	saveBytes       atomic.Int64 // SaveBytes, or less if all the ranges together could not have that much
	backgroundSaves atomic.Int64 // that have yet to be written
}

// noteUnstepped counts entries into the inboxes, or out. Most messages and steps have none, and leave the count's cache
// line alone.
func (m *memory) noteUnstepped(bytes int64) {
	if bytes != 0 {
		m.unstepped.Add(bytes)
	}
}

// shareMemory works out the limit that depends on the number of ranges.
func (h *Host) shareMemory() {
	unsaved := h.cfg.MemoryBytes / unsavedShare / int64(h.ranges.size()+1)
	h.memory.saveBytes.Store(min(int64(h.cfg.SaveBytes), max(unsaved, leastSaveBytes)))
	h.cfg.Store.State.SetKeptMemtableBytes(3 * unsaved) // a buffer that grows by appending has room to spare
}

// unsavedBytes is about how much has been logged, and has yet to reach the store. It visits every range.
func (h *Host) unsavedBytes() int64 {
	bytes := h.memory.applyBacklog.Load()
	for _, g := range h.ranges.all() {
		bytes += g.applier.unsaved.Load()
	}
	return bytes
}

// backlogged reports whether the apply queues have used half their share of memory, and whether they or the inboxes
// have used all of theirs. What each replica may have waiting is bounded too, but a node has thousands.
func (h *Host) backlogged() (behind, full bool) {
	backlog, limit := h.memory.applyBacklog.Load(), max(h.cfg.MemoryBytes/backlogShare, 2*leastShareBytes)
	outrun := h.memory.unstepped.Load() > max(h.cfg.MemoryBytes/arrivedShare, leastShareBytes)
	return backlog > limit/2, backlog > limit || outrun
}

// writeStalled reports whether the store has no memory for more writes. The entries that wait to be applied have their
// own share, but a value is stored twice: in its row, and in the history. The second copy is counted here beforehand.
func (h *Host) writeStalled() bool {
	return h.cfg.Store.State.WriteStalled(h.memory.applyBacklog.Load() + h.memory.unstepped.Load())
}

// logBacklogged reports whether what waits to be synced has its share.
func (h *Host) logBacklogged() bool {
	return h.cfg.Store.Log.BacklogBytes() > min(max(h.cfg.MemoryBytes/unsyncedShare, leastShareBytes), maxLogBacklogBytes)
}
