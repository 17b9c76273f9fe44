package apply

import (
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// Shared is the part of a machine that any goroutine may use. A Reader finds its rows there, as of a whole entry:
// the machine publishes what an entry has changed when it has applied all of it, and before anybody is answered.
//
// A row that has been found counts only if the range had the same descriptor before the look-up and after it.
// So one that finishes late, after a split or a snapshot, shows nothing.
type Shared struct {
	env     *Env
	trees   *statedb.Range
	clock   atomic.Int64                        // the range's, which advances before an entry's writes are made
	current atomic.Pointer[keyspace.Descriptor] // as it was last saved, or nil once the machine is closed

	// origin is the local time at which the range's clock, run back from its last entry, would have read zero.
	origin atomic.Int64
	// lastNonce is Meta.LastNonce. A stored nonce that the node has not noted has no later stamp than lastUnseenNonce.
	lastNonce, lastUnseenNonce atomic.Uint64
	// hasEmbedded is a recent Meta.HasEmbedded.
	hasEmbedded atomic.Bool
	_           [4]byte // to fill a cache line
}

// Shared returns what other goroutines may use of the machine.
func (m *Machine) Shared() *Shared { return m.shared }

// SetServed says whether the range's rows are read on this node, which then keeps them in memory.
func (s *Shared) SetServed(served bool) { s.trees.SetServed(served) }

// HasFiles reports whether any of the range's rows or ids are in files.
func (s *Shared) HasFiles() bool { return s.trees.HasFiles() }

// Clock returns the range's clock, as of an entry that is committed.
func (s *Shared) Clock() time.Duration { return time.Duration(s.clock.Load()) }

// HasEmbeddedCarts reports whether a split of the range had better be prepared; see entry.PrepareSplit.
func (s *Shared) HasEmbeddedCarts() bool { return s.hasEmbedded.Load() }

// IDBytes estimates the size of the range's holds and dedup records.
func (s *Shared) IDBytes() int64 { return s.trees.LogicalBytes(statedb.IDs) }

// CartBytes estimates the size of the range's unfinished carts and of the lines on its keys.
func (s *Shared) CartBytes() int64 { return s.trees.LogicalBytes(statedb.Carts) }

// HistoryBytes estimates the disk space of the range's history.
func (s *Shared) HistoryBytes() int64 {
	return s.trees.Packed(statedb.History, s.trees.LogicalBytes(statedb.History))
}

// HoldBytes estimates the part of IDBytes that so many live holds take.
func (s *Shared) HoldBytes(holds int64) int64 { return min(holds*s.trees.BytesPerID(), s.IDBytes()) }

// Packed estimates the disk space of the range without its history, if its rows have that size.
func (s *Shared) Packed(rowBytes int64) int64 {
	return s.trees.Packed(statedb.Rows, rowBytes) + s.trees.Packed(statedb.IDs, s.IDBytes()) +
		s.trees.Packed(statedb.Carts, s.CartBytes())
}

// expiryGrace is for how long past a hold's expiry a read may still show the hold. The entry that expires it normally
// comes in half that time.
const expiryGrace = 400 * time.Millisecond

// overdue takes the local time at which a read began, and returns a time by the range's clock. The read must not show a
// hold that was due to expire before then.
func (s *Shared) overdue(began time.Duration) time.Duration {
	return began - expiryGrace - time.Duration(s.origin.Load())
}
