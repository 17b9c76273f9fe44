package host

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/multiraft/replica"
)

// unsavedReforms is the ranges that an operator has decided on, and that the disk has yet to save.
//
// Such a descriptor is no proof of anybody's removal, since a crash would lose it. But members that return meanwhile must not serve, since
// it may as well be saved. They are told to wait. This node answers none of their recovery requests, so they wait for its proof, or for the operator.
type unsavedReforms struct {
	mu     sync.Mutex
	ranges atomic.Pointer[[]*keyspace.Descriptor] // replaced, never changed, so that each message can look without a lock
}

func (u *unsavedReforms) all() []*keyspace.Descriptor {
	if ranges := u.ranges.Load(); ranges != nil {
		return *ranges
	}
	return nil
}

// until lists some ranges, and returns a done that first takes them off the list.
func (u *unsavedReforms) until(ranges []*keyspace.Descriptor, done func(error)) func(error) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.ranges.Store(new(slices.Concat(u.all(), ranges)))
	return func(err error) {
		u.mu.Lock()
		u.ranges.Store(new(slices.DeleteFunc(slices.Clone(u.all()), func(d *keyspace.Descriptor) bool { return slices.Contains(ranges, d) })))
		u.mu.Unlock()
		done(err)
	}
}

// piecesOf returns the descriptors of a reformed replica's pieces.
func piecesOf(reformed *keyspace.Descriptor, pieces []keyspace.Piece) (ranges []*keyspace.Descriptor) {
	for _, p := range pieces {
		d := *reformed
		d.ID, d.Span = p.ID, p.Span
		ranges = append(ranges, &d)
	}
	return ranges
}

// warnOfReforms tells a message's sender of those that may be the end of its replica.
func (h *Host) warnOfReforms(m *replica.Message) {
	unsaved := h.unsaved.all()
	if len(unsaved) == 0 || !m.ExpectsReply() {
		return
	}
	published := h.cfg.RangeOf(m.Range)
	for _, d := range unsaved {
		if d.ID == m.Range || published == nil || d.Reclaims(published) {
			warning := m.Reply(replica.Reforming)
			warning.Descriptor = d
			h.send(&warning)
		}
	}
}

// awaitReform is Learn for a descriptor that is unsaved. The replicas that it would destroy only wait.
func (h *Host) awaitReform(d *keyspace.Descriptor) {
	doomed := h.ranges.wouldReclaim(d)
	if g := h.ranges.group(d.ID); g != nil && d.Removed(g.self) {
		doomed = append(doomed, g)
	}
	for _, g := range doomed {
		g.do((*replica.Replica).AwaitReform)
	}
}
