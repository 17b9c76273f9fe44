// Package fence shuts out copies of a node that a later one has replaced.
//
// A machine's mark proves that a folder is the latest that ran on that machine, but not that no copy of it has run
// elsewhere since. Only the other nodes can know that. Two copies that both took part in a range could vote twice in a
// term, or acknowledge entries that only one of them has.
//
// So a copy starts a later incarnation, and takes part in a range only once so many other members have answered its
// recovery request that every majority includes one of them. Before it answers, each records that incarnation durably,
// and from then on it ignores the earlier ones.
//
// What a replica knows of its members' incarnations goes with its recovery responses, its votes, its snapshots and
// every membership change. So a member that was away, or came later, learns it before it could count on an old copy.
//
// A message's Stamp says in which incarnation it was sent, and the latest that its sender knows of the recipient. That
// is how an old copy finds out. It then admits no message at all, and package directory has its folder replaced.
package fence

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/base/wire"
)

// maxWaitingBytes bounds what waits for incarnations to be saved, should the disk stall. Each waiter counts for
// leastBytes at least, which still allows a recovery request from each of 20,000 ranges at once.
const maxWaitingBytes, leastBytes = 16 << 20, 512

// Incarnations is the latest incarnation that is known of some nodes.
type Incarnations map[keyspace.NodeID]keyspace.Incarnation

// Config is what a Fence needs.
type Config struct {
	Runtime     sched.Runtime
	Node        keyspace.NodeID
	Incarnation keyspace.Incarnation
	Known       Incarnations // as last saved
	// Save makes the incarnations durable, or stops the node and reports false.
	Save func(Incarnations) bool
}

// Fence is one node's knowledge of incarnations. Its methods never block.
type Fence struct {
	cfg   Config
	saver *sched.Serial

	// latest is replaced, never changed, so the hot path reads it without a lock.
	latest     atomic.Pointer[Incarnations]
	superseded atomic.Bool

	mu           sync.Mutex
	saved        *Incarnations
	waiting      []func()
	waitingBytes int // also of those that a save under way has taken
}

// New returns a Fence that knows what was saved.
func New(cfg Config) *Fence {
	known := Incarnations{}
	maps.Copy(known, cfg.Known)
	known[cfg.Node] = cfg.Incarnation
	f := &Fence{cfg: cfg, saved: &known}
	f.latest.Store(&known)
	f.saver = sched.NewSerial(cfg.Runtime.Pool("fence", 1), f.save)
	return f
}

// Incarnation returns the incarnation that this node is in.
func (f *Fence) Incarnation() keyspace.Incarnation { return f.cfg.Incarnation }

// Stamp is what a message says of the incarnations at its two ends.
type Stamp struct{ From, To keyspace.Incarnation }

// Append encodes s.
func (s Stamp) Append(b []byte) []byte { return wire.Uint(wire.Uint(b, s.From), s.To) }

// ReadStamp decodes a Stamp.
func ReadStamp(r *wire.Reader) Stamp {
	return Stamp{From: keyspace.Incarnation(r.Uint()), To: keyspace.Incarnation(r.Uint())}
}

// Stamp returns the stamp for a message to a node.
func (f *Fence) Stamp(to keyspace.NodeID) Stamp {
	return Stamp{From: f.cfg.Incarnation, To: f.Latest(to)}
}

// Admit learns from a message's stamp, and reports whether both ends are in their latest incarnations.
func (f *Fence) Admit(from keyspace.NodeID, s Stamp) bool {
	if s.To > f.cfg.Incarnation {
		f.Learn(f.cfg.Node, s.To)
	}
	latest := f.Latest(from)
	if s.From > latest {
		f.Learn(from, s.From)
	}
	return s.From >= latest && !f.superseded.Load()
}

// Latest returns a node's latest known incarnation, or zero.
func (f *Fence) Latest(node keyspace.NodeID) keyspace.Incarnation { return f.All()[node] }

// Saved returns the latest incarnation of a node that a restart would remember, or zero.
func (f *Fence) Saved(node keyspace.NodeID) keyspace.Incarnation {
	f.mu.Lock()
	defer f.mu.Unlock()
	return (*f.saved)[node]
}

// Learn notes that a node has been in an incarnation. Earlier ones are shut out at once, and for good soon after.
func (f *Fence) Learn(node keyspace.NodeID, incarnation keyspace.Incarnation) {
	if incarnation > f.Latest(node) {
		f.LearnAll(Incarnations{node: incarnation})
	}
}

// LearnAll takes what another node knows.
func (f *Fence) LearnAll(incarnations Incarnations) {
	if f.All().cover(incarnations) {
		return
	}
	f.mu.Lock()
	next := maps.Clone(f.All())
	for node, incarnation := range incarnations {
		next[node] = max(next[node], incarnation)
	}
	f.superseded.Store(next[f.cfg.Node] > f.cfg.Incarnation)
	f.latest.Store(&next)
	f.mu.Unlock()
	f.saver.Wake()
}

// cover reports whether e knows all that other does.
func (e Incarnations) cover(other Incarnations) bool {
	for node, incarnation := range other {
		if incarnation > e[node] {
			return false
		}
	}
	return true
}

// All returns all that is known. The map must not be changed.
func (f *Fence) All() Incarnations { return *f.latest.Load() }

// Of returns what is known of a range's members.
func (f *Fence) Of(d *keyspace.Descriptor) Incarnations {
	incarnations := Incarnations{}
	for _, m := range d.Members {
		incarnations[m.Node] = f.Latest(m.Node)
	}
	return incarnations
}

// Append encodes e.
func (e Incarnations) Append(b []byte) []byte {
	b = wire.Len(b, len(e))
	if len(e) == 0 {
		return b
	}
	for _, node := range slices.Sorted(maps.Keys(e)) {
		b = wire.Uint(wire.Uint(b, node), e[node])
	}
	return b
}

// ReadIncarnations decodes what Append wrote. It returns nil if there are none.
func ReadIncarnations(r *wire.Reader) (incarnations Incarnations) {
	for n := r.Len(); n > 0 && r.Err() == nil; n-- {
		if incarnations == nil {
			incarnations = Incarnations{}
		}
		node := keyspace.NodeID(r.Uint())
		incarnations[node] = keyspace.Incarnation(r.Uint())
	}
	return incarnations
}

// WhenSaved calls done, which must not block, once all that has been learnt so far is durable.
// bytes is the memory that done keeps. If too much is waiting already, it reports false, and never calls done.
func (f *Fence) WhenSaved(bytes int, done func()) bool {
	f.mu.Lock()
	saved, fits := f.saved == f.latest.Load(), f.waitingBytes < maxWaitingBytes
	if !saved && fits {
		f.waiting = append(f.waiting, done)
		f.waitingBytes += max(bytes, leastBytes)
	}
	f.mu.Unlock()
	if saved {
		done()
	} else {
		f.saver.Wake()
	}
	return saved || fits
}

func (f *Fence) save() {
	f.mu.Lock()
	latest, saved, waiting, bytes := f.latest.Load(), f.saved, f.waiting, f.waitingBytes
	f.waiting = nil
	f.mu.Unlock()
	if latest != saved && !f.cfg.Save(*latest) {
		return
	}
	f.mu.Lock()
	f.saved, f.waitingBytes = latest, f.waitingBytes-bytes
	f.mu.Unlock()
	for _, done := range waiting {
		done()
	}
}
