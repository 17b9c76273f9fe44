package host

import (
	"errors"
	"fmt"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/multiraft/replica"
	"github.com/larchkv/larch/internal/statemachine/entry"
)

// ErrPreparingSplit refuses a split while the range readies its carts for another, or for an earlier request of the same.
var ErrPreparingSplit = fmt.Errorf("%w: it readies its carts for a split", replica.ErrBusy)

// Split divides the range led here that holds key; child must be an unused id.
// A key that already starts a range is a success. Unless the split is automatic, only an operator can undo it.
// It takes some seconds if the range has a great many carts.
func (h *Host) Split(key string, child keyspace.RangeID, automatic bool, done func(error)) {
	g, done := h.ranges.groupAt(key), h.later(done)
	h.prepareSplit(g, key, done, func() {
		h.awaitChild(g, done, func(r *replica.Replica) {
			if d := r.Range(); d.IsFrozen() {
				done(replica.ErrBusy)
			} else if d.Start == key && (automatic || !d.Automatic) {
				done(nil)
			} else {
				r.ProposeAdmin(entry.AdminCommand{
					Kind: entry.Split, Epoch: d.Epoch, Key: key, Child: child, Stores: h.storesOf(d), Automatic: automatic,
				}, done)
			}
		})
	})
}

// prepareSplit has a range ready its carts for a split, one entry at a time, and then calls ready. Otherwise it calls
// fail. A range prepares for one split at a time, since a second would undo the progress of the first.
func (h *Host) prepareSplit(g *group, key string, fail func(error), ready func()) {
	if g == nil || !g.hasEmbeddedCarts() {
		ready()
		return
	}
	if !g.preparingSplit.CompareAndSwap(false, true) {
		fail(ErrPreparingSplit)
		return
	}
	end := func(err error) {
		if g.preparingSplit.Store(false); err == nil {
			ready()
		} else {
			fail(err)
		}
	}
	var step func()
	step = func() {
		within(g, end, func(r *replica.Replica) {
			cmd := entry.AdminCommand{Kind: entry.PrepareSplit, Epoch: r.Range().Epoch, Key: key, Matched: r.MatchedByAll()}
			r.ProposeAdmin(cmd, h.later(func(err error) {
				isRefused := errors.Is(err, replica.ErrChanged)
				switch hasChanged := g.desc.Load().Epoch != cmd.Epoch; {
				case err == nil, isRefused && hasChanged:
					step()
				case isRefused:
					end(nil)
				default:
					end(err)
				}
			}))
		})
	}
	step()
}

func (g *group) hasEmbeddedCarts() bool {
	shared := g.applier.shared.Load()
	return shared != nil && shared.HasEmbeddedCarts()
}

// storesOf says what was last heard of the members' stores. Old news only makes a member more careful.
func (h *Host) storesOf(d *keyspace.Descriptor) (stores []keyspace.StoreID) {
	for _, m := range d.Members {
		switch n := h.cfg.Liveness.Get(m.Node); {
		case m.Node == h.self.Node:
			stores = append(stores, h.self.Store)
		case n.Boot != 0:
			stores = append(stores, n.Store)
		default:
			stores = append(stores, h.cfg.StoreOf(m.Node))
		}
	}
	return stores
}
