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

// ImageFailed is told why an image could not be read. It treats damage as it would if any other read had met that.
func (h *Host) ImageFailed(err error) {
	if statedb.Failed(err) {
		h.failed(err)
	}
}
