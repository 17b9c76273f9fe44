// Package snapshot moves a range's state from one node to another.
//
// The sender offers, and the receiver reserves the range's keys. Only then is the state captured. The sender keeps a
// window of chunks in flight, and the receiver stages them in order, answering each with the number of the next. Both
// ends do each chunk in a turn of package chores, so a transfer takes only what callers leave of either node.
//
//	sender                      receiver
//	offer(descriptor, size) ->  Reserve
//	Capture                 <-  want(0, room)
//	chunk(0, Meta, file)    ->  staged
//	chunk(1, file)          ->
//	                        <-  want(1)
//	...
//	chunk(n, last, pairs)   ->  staged, and then installed
//	Done                    <-  end(Outcome)
//
// A chunk that is unanswered may only be slow, so the sender first asks after it, in a small message that goes the same
// way. If it was lost, the transfer goes on from that chunk. It does so even after a long silence: see patience.
// It does not outlast a restart of either end.
//
// A range's files go as they are if the receiver has the room, and the rest goes as pairs; see statedb.View.CopyFiles.
//
// A chunk never divides a pair or a page, and those may be larger than any message. Such a chunk begins with fragments,
// which are numbered, answered and sent again as chunks are.
//
// The receiving replica does not change until the last chunk has been staged, so a transfer may
// fail at any earlier point. Every reservation is either installed or cancelled, exactly once.
// A sender is told Installed only if that is true, but may be told Failed of a snapshot that was installed.
package snapshot

import (
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/internal/base/chores"
	"github.com/larchkv/larch/internal/base/fence"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/network/peer"
	"github.com/larchkv/larch/internal/storage/room"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// LargeBytes is the size from which one snapshot can keep a link busy by itself.
const LargeBytes = 64 << 20

const (
	// maxLargeForVoters bounds the large snapshots that a node sends to the voters of another. A state is captured only
	// when its turn comes, so each is fresh as it arrives. If all went at once, all would arrive last and be stale.
	// The rebalancer bounds those of learners.
	maxLargeForVoters = 2
	// maxTransfers bounds what a node sends to another, and what it receives. A sender queues more; a receiver refuses them.
	maxTransfers = 32
	resendPeriod = 500 * time.Millisecond
	// longestPause is the longest that a sender with a working link says nothing of a transfer.
	longestPause = 2 * resendPeriod
	// transferTimeout is how long either end waits for a message from the other, about any transfer: one may be queued
	// behind the rest. An older transfer waits longer, but may have to give way: see receiver.dropSilent.
	transferTimeout = 4 * time.Second
	// maxPatience bounds the time for which a silent transfer keeps its files on both disks.
	maxPatience = 2 * time.Minute
	// A move ranks as a repair after longMove. Its sender keeps the log meanwhile, and can do so only for some minutes.
	longMove = time.Minute
	// maxPreparing is for how long a sender that waits for its apply queue says so.
	maxPreparing = 15 * time.Second
)

// patience returns the silence after which a transfer is given up, if it had been getting on for so long.
// To begin again would take as long, so waiting at most doubles the loss.
func patience(lasted time.Duration) time.Duration {
	return min(max(lasted, transferTimeout), maxPatience)
}

// kindOf returns the kind of chore that a member's snapshot is, once it has been getting on for so long.
func (cfg *Config) kindOf(d *keyspace.Descriptor, to keyspace.Member, lasted time.Duration) chores.Kind {
	k := cfg.KindOf(d, to)
	if k == chores.Move && lasted > longMove {
		return chores.Repair
	}
	return k
}

// handled describes a chunk that has been sent or staged.
type handled struct {
	bytes      int
	isOfFile   bool
	isFollowed bool // by another that is ready
}

// stint is the work that one worker has done since it last made way for others, on whichever transfers.
type stint struct {
	worked time.Duration
	chunks int
}

// inOneTurn handles the chunks of a turn that has come, and charges for them.
//
// Making way for all other work takes milliseconds on a busy node. A chunk of pairs takes about as long, but a chunk of
// a file takes a tenth of that. So the worker makes way only once it has done a chore's piece. That may take many
// turns, since each of many transfers has only one chunk in flight.
// A file's chunk is not charged by the clock, since nearly all of its time is a wait for the disk.
func (s *stint) inOneTurn(cfg *Config, k chores.Kind, handle func() handled) {
	const pieceTime, maxChunks, fileByteTime = time.Millisecond, 16, time.Nanosecond
	if s.worked >= pieceTime || s.chunks >= maxChunks {
		cfg.Runtime.Yield()
		*s = stint{}
	}
	var cost chores.Cost
	for s.chunks < maxChunks && s.worked+cost.Time < pieceTime {
		began := cfg.Runtime.Now()
		c := handle()
		if cost.Bytes += c.bytes; c.isOfFile {
			cost.Time += time.Duration(c.bytes) * fileByteTime
		} else {
			cost.Time += cfg.Runtime.Now() - began
		}
		if s.chunks++; !c.isFollowed {
			break
		}
	}
	s.worked += cost.Time
	cfg.Chores.Charge(k, cost)
}

// Outcome is how a transfer ended. The numbers are part of the wire format.
type Outcome uint8

const (
	// Failed means that it may be worth trying again.
	Failed Outcome = iota
	// Installed means that the replica has this state or a later one, durably.
	Installed
	// Lost means that the member can never take a snapshot: its disk or its replica is gone.
	Lost
	// NoRoomForHistory is like Failed, but the snapshot would fit if its range gave up its history.
	NoRoomForHistory
)

// Size is about what a snapshot takes on disk, what its receiver may erase to make room, and whether it is needed.
type Size struct {
	Bytes        int64 // without the history
	HistoryBytes int64
	// OthersHave is the last entry that a majority of the voters has synced without the receiver, or zero if unknown.
	OthersHave uint64
	// NeedlessFrom is where the sender's log begins, if the receiver had no state that the log reaches when it was last
	// heard. A split may have given it one since. It is zero for a snapshot that is sent for another reason.
	NeedlessFrom uint64
}

// Receiver is the node at the receiving end.
type Receiver interface {
	// Reserve sets aside the keys and the disk space for a member's state, of about that size, or says why not.
	Reserve(d *keyspace.Descriptor, id keyspace.ReplicaID, size Size) (Reservation, Outcome)
}

// Reservation keeps a range's keys free for it. Exactly one of Install and Cancel is called.
type Reservation interface {
	// Room is the disk space that has been set aside for it.
	Room() *room.Claim
	// HasApplied reports whether the replica has meanwhile come as far as an entry by itself. It must not block.
	HasApplied(index uint64) bool
	// Install installs the state, and calls done when it has finished with the staging.
	Install(st *statedb.Staging, done func(Outcome))
	Cancel()
}

// Config is what a Service needs.
type Config struct {
	Runtime  sched.Runtime
	Network  peer.Network
	Mux      *peer.Mux
	Fence    *fence.Fence
	Store    *statedb.Store
	Receiver Receiver
	Build    formats.Build
	Observer observe.Observer
	Chores   *chores.Budget
	// KindOf says what kind of chore a member's snapshot is just now. It must not block.
	KindOf      func(*keyspace.Descriptor, keyspace.Member) chores.Kind
	ChunkBytes  int
	MemoryBytes int64       // the node's whole budget
	Fatal       func(error) // the store cannot be read or written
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
			cfg: cfg, worker: sched.NewQueue(cfg.Runtime.Pool("snapshots-out", 1)),
			active: map[uint64]*outgoing{},
		},
	}
	pool := cfg.Runtime.Pool("snapshots-in", len(s.receivers))
	for i := range s.receivers {
		s.receivers[i] = receiver{
			cfg: cfg, service: s, worker: sched.NewQueue(pool),
			active: map[uint64]*incoming{}, heardAt: map[keyspace.NodeID]time.Duration{},
		}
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
	want                      // the number of the first chunk that has not been staged; then the room for files
	chunk                     // its number; then whether it is the last, the Meta and the members' incarnations if it is the first, and state
	end                       // the Outcome
	withdrawn                 // the sender has given up
	preparing                 // the sender is still there, but has no chunk yet
	enquiry                   // the number of a chunk that has not been answered; then the number of the enquiry
	missed                    // the number of an enquiry that has come without its chunk
	fragment                  // as a chunk's number; then bytes that go before those of the next chunk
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
	if k == want || k == end || k == missed {
		var roomBytes int64
		if k == want && r.More() {
			roomBytes = r.Int()
		}
		s.sender.worker.Do(func() { s.sender.handle(from, k, id, number, roomBytes) })
	} else {
		to := &s.receivers[id%uint64(len(s.receivers))]
		to.worker.Do(func() { to.handle(from, k, id, number, r) })
	}
	return nil
}
