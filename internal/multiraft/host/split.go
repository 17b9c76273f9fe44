package host

import (
	"errors"
	"fmt"
	"time"

	"github.com/larchkv/larch/internal/base/chores"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/multiraft/replica"
	"github.com/larchkv/larch/internal/statemachine/entry"
)

// ErrPreparingSplit says that the range is readying its carts for this split or another, which it will make unasked.
var ErrPreparingSplit = fmt.Errorf("%w: it readies its carts for a split", replica.ErrBusy)

var errNoRoomToSplit = fmt.Errorf("%w: its disks have no room to ready its carts for a split", replica.ErrBusy)

const (
	// awaitedSteps is how many steps of that are taken at once, while the split's caller waits. A store with a day's sales
	// needs a hundred thousand more. Those are a chore, and the caller is let go, since it may have repairs to make.
	awaitedSteps = 256
	// stepTime is about what a step costs its three replicas together; see loadRowTime.
	stepTime = 6 * time.Millisecond
	// After its first few, each step is padded to the size of as many writes as take that long. Its followers could
	// otherwise fall minutes behind, and be taken for current. To wait for them would need their applied indexes.
	unpaddedSteps, stepBytes = 8, 32 << 10
)

// Split divides the range led here that holds key; child must be an unused id.
// A key that already starts a range is a success. Unless the split is automatic, only an operator can undo it.
func (h *Host) Split(key string, child keyspace.RangeID, automatic bool, done func(error)) {
	g, done := h.ranges.groupAt(key), h.later(done)
	h.prepareSplit(g, key, done, func(done func(error)) {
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

// prepareSplit has a range ready its carts for a split, one entry at a time, and then calls ready with what is to be told
// of the outcome. A range prepares for one split at a time, since a second would undo the progress of the first.
func (h *Host) prepareSplit(g *group, key string, done func(error), ready func(done func(error))) {
	if g == nil || !g.hasEmbeddedCarts() {
		ready(done)
		return
	}
	if !g.preparingSplit.CompareAndSwap(false, true) {
		done(ErrPreparingSplit)
		return
	}
	end := func(err error) {
		if g.preparingSplit.Store(false); err == nil {
			ready(done)
		} else {
			done(err)
		}
	}
	var step func()
	steps := 0
	next := func() {
		if steps++; steps == awaitedSteps {
			done(ErrPreparingSplit)
			done = func(error) {}
		}
		if steps < awaitedSteps {
			step()
		} else {
			h.chores.Await(chores.Move, chores.Cost{Time: stepTime}, step)
		}
	}
	step = func() {
		within(g, end, func(r *replica.Replica) {
			if r.LacksDiskSpace() {
				end(errNoRoomToSplit)
				return
			}
			cmd := entry.AdminCommand{Kind: entry.PrepareSplit, Epoch: r.Range().Epoch, Key: key}
			if steps >= unpaddedSteps {
				cmd.Padding = stepBytes
			}
			r.ProposeAdmin(cmd, h.later(func(err error) {
				isRefused := errors.Is(err, replica.ErrChanged)
				switch hasChanged := g.desc.Load().Epoch != cmd.Epoch; {
				case err == nil, isRefused && hasChanged:
					next()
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
