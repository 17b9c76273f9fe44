package host

import (
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/multiraft/replica"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// Image passes done what this node's replica of a range has applied, or nil if it has no such replica.
// done must not block, and must see that the image is closed.
func (h *Host) Image(id keyspace.RangeID, done func(*statedb.Image)) {
	g := h.ranges.group(id)
	if g == nil {
		done(nil)
		return
	}
	g.applier.view(func(view *statedb.View) {
		if view == nil {
			done(nil)
			return
		}
		defer view.Close()
		done(h.cfg.Store.State.Range(id).Image(view.Meta))
	})
}

// AnnounceCommit has the followers of a range that is led here apply what it has committed. Unless more entries come,
// they would otherwise hear of that only after a tick or two.
func (h *Host) AnnounceCommit(id keyspace.RangeID) {
	if g := h.ranges.group(id); g != nil {
		g.do((*replica.Replica).RequestHeartbeat)
	}
}

// ImageFailed is told why a part of an image could not be read, and waits for the disk. It treats damage as any other
// read would, if the range needs that page. Damage that no range accounts for would cost the node its whole store.
func (h *Host) ImageFailed(image *statedb.Image, err error) {
	if statedb.Failed(err) && !h.failed(image.ReadThrough()) {
		h.cfg.Logger.Warn("a backup cannot copy a file, though the range can be read", "range", image.Meta.Range.ID, "error", err)
	}
}
