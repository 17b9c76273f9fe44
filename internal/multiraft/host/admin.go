package host

import (
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/multiraft/replica"
	"github.com/larchkv/larch/internal/statemachine/apply"
	"github.com/larchkv/larch/internal/statemachine/entry"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// later returns a done that runs on a later task. Called from within a step, it could not ask for the group's status.
func (h *Host) later(done func(error)) func(error) {
	return func(err error) { h.pools.step.Submit(sched.Func(func() { done(err) })) }
}

// within runs f in the step of a group whose replica is running, or else ends with ErrNoReplica.
func within(g *group, done func(error), f func(*replica.Replica)) {
	if g == nil {
		done(ErrNoReplica)
		return
	}
	g.post(func() {
		if g.replica == nil {
			done(ErrNoReplica)
		} else {
			f(g.replica)
		}
	})
}

// awaitChild is like within, for an admin command that changes the descriptor. It holds f back until the
// child of the range's last split can do without its parent, or else ends with ErrBusy.
func (h *Host) awaitChild(g *group, done func(error), f func(*replica.Replica)) {
	const firstDelay, lastDelay = 2 * time.Millisecond, 512 * time.Millisecond
	var try func(delay time.Duration)
	try = func(delay time.Duration) {
		within(g, done, func(r *replica.Replica) {
			switch {
			case h.established(keyspace.RangeID(g.applier.child.Load()), r.Range()):
				f(r)
			case delay > lastDelay:
				done(replica.ErrBusy)
			default:
				h.cfg.Runtime.After(delay, func() { try(2 * delay) })
			}
		})
	}
	try(firstDelay)
}

// established reports whether the child of a parent's last change is known to have committed an entry, or is
// no range at all. A majority of its members then have its state, or will get it by replaying their own logs.
func (h *Host) established(id keyspace.RangeID, parent *keyspace.Descriptor) bool {
	child, _, tombstone := h.ranges.lookUp(id)
	if id == 0 || tombstone != 0 || child != nil && child.applier.applied.Load() > statedb.InitialApplied.Index {
		return true
	}
	asCreated := &keyspace.Descriptor{ID: id, Epoch: parent.Epoch, Span: keyspace.Span{Start: parent.End}}
	published, heir := h.cfg.RangeOf(id), h.cfg.RangeBefore(asCreated)
	return published != nil && published.Epoch > parent.Epoch || heir != nil && heir.Reclaims(asCreated)
}

// Change alters the members of a range led here, if it is still at epoch.
// A learner is sent its snapshot unasked. A leader cannot demote itself.
func (h *Host) Change(id keyspace.RangeID, epoch uint64, c keyspace.Change, done func(error)) {
	done = h.later(done)
	h.awaitChild(h.ranges.group(id), done, func(r *replica.Replica) {
		if _, err := r.Range().With(c); r.Range().Epoch == epoch && (err != nil || c.Node == h.self.Node) {
			done(keyspace.ErrBadChange)
		} else if h.excuses.comeBefore(r.Range(), c) {
			done(replica.ErrBusy)
		} else {
			r.ProposeAdmin(entry.AdminCommand{Kind: entry.Change, Epoch: epoch, Change: c}, done)
		}
	})
}

// Measure reads through a range led here, corrects its size, and finds the key that halves it, if any does.
func (h *Host) Measure(id keyspace.RangeID, done func(middle string, err error)) {
	g := h.ranges.group(id)
	if g == nil {
		done("", ErrNoReplica)
		return
	}
	g.applier.view(func(view *statedb.View) {
		if view == nil {
			done("", ErrNoReplica)
			return
		}
		h.pools.background.Submit(sched.Func(func() {
			var totals apply.RowTotals
			measured, err := view.Measure(totals.Add, h.cfg.Runtime.Yield)
			view.Close()
			finish := h.later(func(err error) { done(measured.Middle, err) })
			if h.failed(err) || !view.Meta.Estimated {
				finish(err)
				return
			}
			within(g, finish, func(r *replica.Replica) { r.ProposeAdmin(totals.Correction(&view.Meta), finish) })
		}))
	})
}
