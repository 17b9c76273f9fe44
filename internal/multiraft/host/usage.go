package host

import (
	"math"

	"github.com/larchkv/larch/internal/storage/datadir"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// IDUsage describes the space that the ids of all the replicas take.
func (h *Host) IDUsage() statedb.IDUsage { return h.cfg.Store.State.IDUsage() }

// IndexBytes returns the memory that the indexes and filters of the store's files take.
func (h *Host) IndexBytes() int64 { return h.cfg.Store.State.IndexBytes() }

// RoomBytes returns how much more can be stored before the disk counts as full. It is huge if that is not known.
func (h *Host) RoomBytes() int64 {
	space := h.disk.Latest()
	if space == nil {
		return math.MaxInt64
	}
	return space.RoomFor(datadir.Growing)
}
