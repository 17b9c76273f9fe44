package host

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/invariants"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/multiraft/readindex"
	"github.com/larchkv/larch/internal/storage/raftlog"
	"github.com/larchkv/larch/internal/storage/statedb"
	"github.com/larchkv/larch/internal/sys/prefetch"
)

// registry is what this node has of each range: a group, an incoming snapshot, an orphan log or a tombstone.
//
// Its invariants are:
//
//   - No two groups share a key.
//   - A snapshot is accepted only for keys that no other group or snapshot has.
//   - A range has a group or an orphan log, never both.
//
// No callback runs while the registry is locked, unless its method says so.
type registry struct {
	mu         sync.RWMutex
	groups     map[keyspace.RangeID]*group
	byKey      keyspace.Map[*group]
	incoming   map[keyspace.RangeID]*incomingSnapshot
	orphans    map[keyspace.RangeID]*raftlog.Range // logs whose state has yet to come, by a split or a snapshot
	tombstones statedb.Tombstones
	postponed  map[keyspace.RangeID]*keyspace.Descriptor // that remove an orphan; see removeOrphan

	// These mirror groups and byKey for readers that take no lock. They change only while mu is held.
	byID             groupTable
	keyIndex         atomic.Pointer[keyIndex] // nil if byKey has changed since one was made
	unindexedLookUps atomic.Int64
}

// newRegistry begins with every log an orphan.
func newRegistry(logs []*raftlog.Range, tombstones statedb.Tombstones) *registry {
	r := &registry{
		groups: map[keyspace.RangeID]*group{}, incoming: map[keyspace.RangeID]*incomingSnapshot{}, tombstones: tombstones,
		orphans: map[keyspace.RangeID]*raftlog.Range{}, postponed: map[keyspace.RangeID]*keyspace.Descriptor{},
	}
	for _, log := range logs {
		if log.Replica <= tombstones.Of(log.ID()) && log.Replica != 0 {
			log.Drop() // its removal was flushed, and then we crashed
		} else {
			r.orphans[log.ID()] = log
		}
	}
	return r
}

// group takes no lock.
func (r *registry) group(id keyspace.RangeID) *group { return r.byID.get(id) }

// lookUp returns all that is here of a range.
func (r *registry) lookUp(id keyspace.RangeID) (g *group, orphan *raftlog.Range, tombstone keyspace.ReplicaID) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.groups[id], r.orphans[id], r.tombstones.Of(id)
}

func (r *registry) groupAt(key string) *group {
	r.mu.RLock()
	defer r.mu.RUnlock()
	g, _ := r.byKey.Find(key)
	return g
}

// overlapping returns the groups that have any key of a span.
func (r *registry) overlapping(span keyspace.Span) (groups []*group) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	for _, g := range r.byKey.Overlapping(span) {
		groups = append(groups, g)
	}
	return groups
}

// locate finds each call's group, or nil. It seldom takes a lock.
func (r *registry) locate(calls []*command.Call, groups []*group) {
	index := r.keyIndex.Load()
	if index == nil {
		index = r.reindex(len(calls))
	} else {
		index.bounds.Prefetch(len(calls))
	}
	for i, c := range calls {
		switch {
		case len(c.Commands) > 0 && c.System():
			groups[i] = r.group(keyspace.DirectoryRange)
		case index == nil:
			groups[i] = r.groupAt(c.Key)
		default:
			groups[i] = index.find(c.Key)
		}
		if g := groups[i]; g != nil {
			prefetch.Read(&g.id)
			prefetch.Read(&g.reads)
		}
	}
}

// reindex notes look-ups that found no keyIndex. Once those have cost about as much as making one does, it makes
// one, and until then it returns nil. So a node with many ranges that keep splitting does not spend its time here.
func (r *registry) reindex(lookUps int) *keyIndex {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if r.unindexedLookUps.Add(int64(lookUps)) < int64(len(r.groups)) {
		return nil
	}
	index := newKeyIndex(&r.byKey)
	r.unindexedLookUps.Store(0)
	r.keyIndex.Store(index)
	return index
}

func (r *registry) size() int {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return len(r.groups)
}

// all returns the groups in order of range id.
func (r *registry) all() []*group {
	r.mu.RLock()
	groups := slices.AppendSeq(make([]*group, 0, len(r.groups)), maps.Values(r.groups))
	r.mu.RUnlock()
	slices.SortFunc(groups, func(a, b *group) int { return cmp.Compare(a.id, b.id) })
	return groups
}

// nodes returns those that are members of any group's range, in order.
func (r *registry) nodes() []keyspace.NodeID {
	nodes := map[keyspace.NodeID]bool{}
	r.mu.RLock()
	defer r.mu.RUnlock()
	for _, g := range r.groups {
		for _, m := range g.desc.Load().Members {
			nodes[m.Node] = true
		}
	}
	return slices.Sorted(maps.Keys(nodes))
}

// checkTerms answers another node's leaders: see package readindex.
func (r *registry) checkTerms(b []byte, checks []readindex.TermCheck, vouch func(command.Credential) command.Status) []byte {
	for _, c := range checks {
		if g := r.group(c.Range); g != nil {
			prefetch.Read(&g.self)
			prefetch.Read(&g.term)
		}
	}
	var verdict command.Status
	for i, c := range checks {
		if i == 0 || c.Credential != checks[i-1].Credential {
			verdict = vouch(c.Credential)
		}
		var term uint64
		if g := r.group(c.Range); g != nil && g.self == c.Replica && !g.abstains.Load() {
			term = g.term.Load()
		}
		switch {
		case verdict == command.Unauthenticated:
			b = append(b, byte(readindex.Revoked))
		case verdict != command.Done:
			b = append(b, byte(readindex.Abstained))
		case c.Replica == 0:
			b = append(b, byte(readindex.Confirmed))
		default:
			b = append(b, byte(c.Judge(term)))
		}
	}
	return b
}

// split is a parent, and the descriptor that a split has left it with.
type split struct {
	parent *group
	left   *keyspace.Descriptor
}

// add registers a group with a descriptor's keys. logFor, which is called with the registry locked, is given the range's
// orphan log, if any, and returns the group's. If the group is the child of a split, its parent shrinks at the
// same moment, so that the child's keys never look free.
func (r *registry) add(g *group, d *keyspace.Descriptor, from *split, logFor func(orphan *raftlog.Range) *raftlog.Range) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.groups[g.id] != nil {
		panic(fmt.Sprintf("%v: the range is here already", d))
	}
	g.log = logFor(r.orphans[g.id])
	g.adopted, g.tombstone = g.log == r.orphans[g.id], r.tombstones.Of(g.id)
	delete(r.orphans, g.id)
	if from != nil {
		r.occupy(from.parent, from.left)
	}
	r.groups[g.id] = g
	r.occupy(g, d)
	r.byID.put(g.id, g) // last, since its readers take no lock
}

// resize gives a group the keys of a state that has replaced its own. The groups that it has absorbed lose theirs.
func (r *registry) resize(g *group, d *keyspace.Descriptor, absorbed ...*group) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, other := range absorbed {
		r.freeKeys(other)
		other.parking.keyless.Store(true)
	}
	r.occupy(g, d)
}

func (r *registry) occupy(g *group, d *keyspace.Descriptor) {
	r.freeKeys(g)
	g.desc.Store(d)
	if d.IsDirectory() {
		return
	}
	if invariants.Enabled {
		for span, other := range r.byKey.Overlapping(d.Span) {
			panic(fmt.Sprintf("%v: r%d has %v already", d, other.id, span))
		}
	}
	r.byKey.Put(d.Span, g)
}

func (r *registry) freeKeys(g *group) {
	r.keyIndex.Store(nil)
	if d := g.desc.Load(); d != nil && !d.IsDirectory() && !g.parking.keyless.Load() {
		r.byKey.Clear(d.Span)
	}
}

// remove frees the keys of a group whose erasure is durable. Without a tombstone, its log becomes an orphan.
func (r *registry) remove(g *group, tombstone keyspace.ReplicaID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.byID.put(g.id, nil)
	r.freeKeys(g)
	delete(r.groups, g.id)
	if tombstone != 0 {
		r.tombstones.Raise(g.id, tombstone)
		g.log.Drop()
	} else {
		r.orphans[g.id] = g.log
	}
}

// reservation is the registry's answer to a snapshot.
type reservation uint8

const (
	reserved    reservation = iota
	tooOld                  // its replica has been removed from this node
	supersedes              // it is for a later replica than the group that is here
	overlapping             // another range has some of its keys
	notNow                  // another is coming for the range, or it does not fit
)

// reserve keeps any other state from coming for a snapshot's range or keys, until cancel. It sets the
// snapshot's group. fits is called with the registry locked, and told how many others are incoming.
func (r *registry) reserve(in *incomingSnapshot, fits func() bool) reservation {
	r.mu.Lock()
	defer r.mu.Unlock()
	id, replica := in.desc.ID, in.self.Replica
	g, orphan := r.groups[id], r.orphans[id]
	in.group, in.hasLog = g, orphan != nil && orphan.Replica == replica
	switch {
	case replica <= r.tombstones.Of(id) || g != nil && replica < g.self || orphan != nil && replica < orphan.Replica:
		return tooOld
	case g != nil && g.desc.Load().Removed(replica): // after a restart, such a state does not know which replica it was
		return tooOld
	case g != nil && replica > g.self:
		return supersedes
	case g != nil && g.departure.recorded.Load():
		return tooOld
	case g != nil && g.wasDismissed.Load():
		return notNow
	case r.overlaps(in):
		return overlapping
	case r.incoming[id] != nil || !fits():
		return notNow
	}
	r.incoming[id] = in
	return reserved
}

// isReceiving reports whether a snapshot of a range has a reservation.
func (r *registry) isReceiving(id keyspace.RangeID) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.incoming[id] != nil
}

// isReceivingForVoter reports whether any voter's snapshot has a reservation.
func (r *registry) isReceivingForVoter() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, in := range r.incoming {
		if !in.self.Learner {
			return true
		}
	}
	return false
}

// overlaps reports whether another range has any of a snapshot's keys. Usually
// that is its parent, which has yet to apply the split and may still write them.
// A range that a merge has ended does not count, if the snapshot replaces a state: see applier.subsume.
func (r *registry) overlaps(in *incomingSnapshot) bool {
	if in.desc.IsDirectory() {
		return false
	}
	for _, g := range r.byKey.Overlapping(in.desc.Span) {
		if subsumed := in.group != nil && in.desc.Absorbs(g.desc.Load()); g != in.group && !subsumed {
			return true
		}
	}
	for _, other := range r.incoming {
		if !other.desc.IsDirectory() && other.desc.Overlaps(in.desc.Span) {
			return true
		}
	}
	return false
}

func (r *registry) cancel(in *incomingSnapshot) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.incoming, in.desc.ID)
}

// removeOrphan empties an orphan log, if d proves its replica removed.
func (r *registry) removeOrphan(d *keyspace.Descriptor, orphan *raftlog.Range) {
	r.mu.Lock()
	defer r.mu.Unlock()
	ancestor, _ := r.byKey.Find(d.Start)
	switch {
	case r.orphans[d.ID] != orphan:
		r.postponed[d.ID] = d // it has just been adopted
	case !d.Removed(orphan.Replica) || orphan.Replica <= r.tombstones.Of(d.ID):
	case ancestor != nil && !d.IsDirectory():
		r.postponed[d.ID] = d // a replay may yet bring its state, and its log may hold splits of its own
	default:
		// This tombstone is only in memory. So the log stays, empty, to say that the
		// replica has forgotten, should an old snapshot bring it back.
		r.tombstones.Raise(d.ID, orphan.Replica)
		orphan.Recovery = raftlog.Amnesiac
		orphan.Reset(orphan.Base())
	}
}

// takePostponed returns the descriptors that removeOrphan had to put off, in order of range id.
func (r *registry) takePostponed() []*keyspace.Descriptor {
	r.mu.Lock()
	defer r.mu.Unlock()
	postponed := slices.SortedFunc(maps.Values(r.postponed), func(a, b *keyspace.Descriptor) int { return cmp.Compare(a.ID, b.ID) })
	clear(r.postponed)
	return postponed
}

func (r *registry) orphanIDs() []keyspace.RangeID {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return slices.Sorted(maps.Keys(r.orphans))
}

// withOrphan calls f, with the registry locked, if a range's log is still an orphan.
func (r *registry) withOrphan(id keyspace.RangeID, f func(*raftlog.Range)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if log := r.orphans[id]; log != nil {
		f(log)
	}
}

// oldestPin returns the oldest segment that any log pins, or head if that is older. At tail or below it is not exact.
func (r *registry) oldestPin(tail, head uint32) uint32 {
	r.mu.RLock()
	defer r.mu.RUnlock()
	oldest := head
	for _, g := range r.groups {
		oldest = min(oldest, g.log.Pin())
		if oldest <= tail {
			return oldest // as it nearly always is, and there may be a great many more
		}
	}
	for _, orphan := range r.orphans {
		oldest = min(oldest, orphan.Pin())
	}
	return oldest
}
