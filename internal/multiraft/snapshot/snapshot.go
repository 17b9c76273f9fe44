// Package snapshot moves a range's state from one node to another.
//
// The sender offers; the receiver reserves the range's keys, and then asks for
// one chunk at a time. So each transfer holds a single chunk in memory at each
// end, a slow disk slows its sender, and any lost message is simply sent again.
// The state is captured only once the offer has been accepted.
package snapshot

import (
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/internal/base/fence"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/network/peer"
	"github.com/larchkv/larch/internal/storage/statedb"
)

const (
	// maxTransfers bounds each direction. A sender queues more; a receiver refuses them.
	maxTransfers = 32
	resendPeriod = 500 * time.Millisecond
	// patience is how long either end goes without a word from the other. It is
	// short, since until then a dead sender's reservation shuts out every other.
	patience = 4 * time.Second
	// maxPreparing is for how long a sender that waits for its apply queue, or its turn, says so.
	maxPreparing = 15 * time.Second
)

// Outcome is how a transfer ended. The numbers are part of the wire format.
type Outcome uint8

const (
	// Failed means that it may be worth trying again.
	Failed Outcome = iota
	// Installed means that the replica has this state or a later one, durably.
	Installed
	// Lost means that the member can never take a snapshot: its disk or its replica is gone.
	Lost
)

// Receiver is the node at the receiving end.
type Receiver interface {
	// Reserve makes room for a member's state, of about that size, or says why not.
	Reserve(d *keyspace.Descriptor, id keyspace.ReplicaID, bytes int64) (Reservation, Outcome)
}

// Reservation keeps a range's keys free for it. Exactly one of its methods is called.
type Reservation interface {
	// Install installs the state, and calls done when it has finished with the staging.
	Install(st *statedb.Staging, done func(Outcome))
	Cancel()
}

// Config is what a Service needs.
type Config struct {
	Runtime     sched.Runtime
	Network     peer.Network
	Mux         *peer.Mux
	Fence       *fence.Fence
	Store       *statedb.Store
	Receiver    Receiver
	ChunkBytes  int
	BytesPerSec int64
	Fatal       func(error) // the store cannot be read
}

// Service sends and receives a node's snapshots. It sends on one worker. It receives on two, which
// share the transfers by their ids, since a node that is being rebuilt has several senders and little else to do.
type Service struct {
	sender
	receivers [2]receiver
	receiving atomic.Int32
}

// New starts a Service.
func New(cfg Config) *Service {
	s := &Service{
		sender: sender{
			cfg: cfg, line: sched.NewQueue(cfg.Runtime.Pool("snapshots-out", 1)),
			pacer: sched.Pacer{BytesPerSec: cfg.BytesPerSec}, active: map[uint64]*outgoing{},
		},
	}
	pool := cfg.Runtime.Pool("snapshots-in", len(s.receivers))
	for i := range s.receivers {
		s.receivers[i] = receiver{cfg: cfg, line: sched.NewQueue(pool), active: map[uint64]*incoming{}, count: &s.receiving}
	}
	cfg.Mux.Handle(peer.Snapshot, s.receive)
	return s
}

// Receiving counts the snapshots on their way in.
func (s *Service) Receiving() int { return int(s.receiving.Load()) }

// Every message is its kind, the transfer's random id, and a number.
type kind uint8

const (
	offer     kind = iota + 1 // the replica id; then the size and the descriptor
	want                      // the number of the chunk wanted; also says "still here"
	chunk                     // its number; then whether it is the last, the Meta and the members' eras if it is the first, and pairs
	end                       // the Outcome
	withdrawn                 // the sender has given up
	preparing                 // the sender is still there, but has no chunk yet
)

func header(k kind, id, number uint64) []byte {
	return wire.Uint(wire.Fixed([]byte{byte(k)}, id), number)
}

func (s *Service) receive(from keyspace.NodeID, message []byte) error {
	r := wire.Read(message)
	k, id, number := kind(r.Byte()), r.Fixed(), r.Uint()
	if r.Err() != nil {
		return r.Err()
	}
	if k == want || k == end {
		s.sender.line.Do(func() { s.sender.hear(from, k, id, number) })
	} else {
		to := &s.receivers[id%uint64(len(s.receivers))]
		to.line.Do(func() { to.hear(from, k, id, number, r) })
	}
	return nil
}
