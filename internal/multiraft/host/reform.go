package host

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/multiraft/replica"
	"github.com/larchkv/larch/internal/statemachine/apply"
	"github.com/larchkv/larch/internal/storage/raftlog"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// This file is what larch recover asks of a node. It halts every replica of a range that it can reach, and then reforms
// the range around the one with the best log. That begins a new keyspace.Generation, with which all the others are removed.
//
// A reform is one batch, which gives the state its new descriptor, so a crash leaves all of it or none. Nothing uncommitted is saved
// before that. The new replica takes over the halted one's log, and commits the rest of it as any leader would. Pieces have no log,
// so if there are any, the rest is applied in that batch.
//
// A full or stalled disk can take any time to save that batch, long after the operator has given up. The decision cannot be taken back
// meanwhile, so the replicas that it would remove are kept from serving: see unsaved.go.

// Halt is replica.Replica.Halt, for the range as the operator saw it. Once it has succeeded, the replica's log stays as it is.
func (h *Host) Halt(seen *keyspace.Descriptor, heard []keyspace.NodeID, done func(error)) {
	done = h.later(done)
	within(h.ranges.group(seen.ID), done, func(r *replica.Replica) {
		if keyspace.GenerationOf(r.Range().Epoch) > keyspace.GenerationOf(seen.Epoch) {
			done(errors.New("this replica has been reformed meanwhile"))
			return
		}
		r.Halt(heard, done)
	})
}

// Reform is an operator's decision that a halted replica shall be its range's only member, with whatever its log holds.
// Acknowledged writes may be lost. If the replica has the key end, it gives up the keys from there on, some of them to pieces, which are in order.
func (h *Host) Reform(id keyspace.RangeID, end string, pieces []keyspace.Piece, least keyspace.Generation, heard []keyspace.NodeID, done func(error)) {
	done = h.later(done)
	outcome := func(halted *keyspace.Descriptor) []*keyspace.Descriptor {
		d := h.reformed(halted, end, least)
		return append(piecesOf(d, pieces), d)
	}
	h.takeHalted(id, end, pieces, outcome, heard, done, func(g *group, tail []*pb.Entry, done func(error)) error {
		h.cfg.Logger.Warn("reforming a range around this replica alone", "range", id, "keys", g.desc.Load().Span.String())
		return g.reformState(end, pieces, tail, least, done)
	})
}

// Carve is an operator's decision that a halted replica, which its range can do without, shall give some of its keys to pieces.
// The rest of it is then erased. It is saved as having been removed, so a crash cannot bring it back with bounds that no log accounts for.
func (h *Host) Carve(id keyspace.RangeID, pieces []keyspace.Piece, least keyspace.Generation, heard []keyspace.NodeID, done func(error)) {
	done = h.later(done)
	if len(pieces) == 0 {
		done(errors.New("name some pieces"))
		return
	}
	outcome := func(halted *keyspace.Descriptor) []*keyspace.Descriptor {
		return piecesOf(h.reformed(halted, "", least), pieces)
	}
	h.takeHalted(id, pieces[0].Start, pieces, outcome, heard, done, func(g *group, tail []*pb.Entry, done func(error)) error {
		m := g.applier.machine
		h.cfg.Logger.Warn("making ranges of keys that this replica has kept since before a split", "range", id, "pieces", len(pieces))
		left := *m.Meta().Range
		left.End = pieces[0].Start
		left.Members = slices.DeleteFunc(slices.Clone(left.Members), func(m keyspace.Member) bool { return m.Replica == g.self })
		children, err := m.Divide(&left, left.Reformed(h.self.Node, h.self.Store, least), pieces, tail)
		if err == nil {
			h.afterFlush(func() {
				g.startPieces(children)
				g.post(func() { g.erase(true) })
				done(nil)
			})
		}
		return err
	})
}

// takeHalted stops a halted replica that has the pieces, all from end on, and has the apply worker run replace. outcome says which ranges will come of that.
// If there are pieces, replace is given the rest of the log. An acknowledged write may be there, since the commit index is saved lazily.
func (h *Host) takeHalted(id keyspace.RangeID, end string, pieces []keyspace.Piece, outcome func(halted *keyspace.Descriptor) []*keyspace.Descriptor,
	heard []keyspace.NodeID, done func(error), replace func(g *group, tail []*pb.Entry, done func(error)) error) {
	g := h.ranges.group(id)
	within(g, done, func(r *replica.Replica) {
		if !r.Halted() {
			done(replica.ErrNotHalted)
			return
		}
		for _, p := range pieces {
			d := r.Range()
			within := !d.IsDirectory() && d.Contains(p.Start) && (p.End == d.End || p.End > p.Start && d.Contains(p.End))
			if !within || end <= d.Start || p.Start < end || h.ranges.group(p.ID) != nil {
				done(fmt.Errorf("this replica cannot give %v to r%d", p.Span, p.ID))
				return
			}
		}
		ranges := outcome(r.Range())
		if err := h.objectToRemedy(r.Range(), ranges, heard); err != nil {
			done(err)
			return
		}
		saved := h.unsaved.until(ranges, done)
		g.stop(func(r *replica.Replica) { r.Retire(0) })
		g.enter(replacing)
		rest := new(raftlog.Fetch)
		if len(pieces) > 0 {
			rest = r.Tail()
		}
		g.applier.do(func() error {
			tail, err := rest.Load()
			if err != nil || g.applier.machine == nil {
				return err
			}
			return replace(g, tail, saved)
		})
	})
}

// objectToRemedy refuses to put ranges in the place of old, if a node that has it, or any of their keys, has returned since the operator looked.
// That can be long ago, since a halt waits for the disk, and such nodes may have served meanwhile. Any that return later are told to wait.
func (h *Host) objectToRemedy(old *keyspace.Descriptor, ranges []*keyspace.Descriptor, heard []keyspace.NodeID) error {
	if !h.cfg.Abreast(true) { // so it may take nodes for dead that have long been back
		return errors.New("left alone, because this node has stood still, and has yet to hear who else is running; run larch recover again")
	}
	neighbours := h.cfg.Liveness.All()
	for _, node := range slices.Sorted(maps.Keys(neighbours)) {
		if n := neighbours[node]; !n.Live || n.Boot == 0 || slices.Contains(heard, node) {
			continue
		}
		has := func(d *keyspace.Descriptor) bool {
			if d == nil {
				return false
			}
			_, member := d.On(node)
			return member
		}
		loses := func(d *keyspace.Descriptor) bool {
			return has(d) && slices.ContainsFunc(ranges, func(next *keyspace.Descriptor) bool { return next.Reclaims(d) })
		}
		published := func(next *keyspace.Descriptor) bool { return has(h.cfg.RangeOf(next.ID)) }
		if has(old) || slices.ContainsFunc(ranges, published) || h.cfg.AnyRange(loses) {
			return fmt.Errorf("left alone, because this node is in touch with n%d, which the operator has not heard", node)
		}
	}
	return nil
}

// OnceAbreast runs a remedy when the node knows who is running, which it does not just after a start or a standstill.
// If that takes too long, the remedy is run so as to be refused.
func (h *Host) OnceAbreast(remedy func()) {
	const patience, poll = 5 * time.Second, 50 * time.Millisecond
	deadline := h.cfg.Runtime.Now() + patience
	var look func()
	look = func() {
		if h.cfg.Abreast(true) || h.cfg.Runtime.Now() > deadline {
			remedy()
			return
		}
		h.cfg.Runtime.After(poll, look)
	}
	look()
}

// reformed returns a halted replica's next descriptor.
func (h *Host) reformed(halted *keyspace.Descriptor, end string, least keyspace.Generation) *keyspace.Descriptor {
	d := halted.Reformed(h.self.Node, h.self.Store, least)
	if end > d.Start && d.Contains(end) && !d.IsDirectory() {
		d.End = end
	}
	return d
}

// reformState runs on the apply worker.
func (g *group) reformState(end string, pieces []keyspace.Piece, tail []*pb.Entry, least keyspace.Generation, done func(error)) error {
	h, m := g.host, g.applier.machine
	d := h.reformed(m.Meta().Range, end, least)
	if d.End != m.Meta().Range.End {
		view, err := m.View()
		if err != nil {
			return err
		}
		g.keepAside(view, "this replica gives up keys that it had kept since before a split")
	}
	g.applier.machine = nil
	return h.startReformed(m, d, pieces, tail, g, func() {
		g.post(func() { g.enter(gone) })
		done(nil)
	})
}

// Reformed returns the descriptor of a replica of the latest generation that is here, or nil if all are of the first.
func (h *Host) Reformed() (latest *keyspace.Descriptor) {
	var generation keyspace.Generation
	for _, g := range h.ranges.all() {
		if of := keyspace.GenerationOf(g.self); of > generation {
			latest, generation = g.desc.Load(), of
		}
	}
	return latest
}

// Recreate is an operator's decision that a range of which no replica is left shall begin again here, with no rows.
// The directory begins with what this node remembers of it.
func (h *Host) Recreate(lost *keyspace.Descriptor, least keyspace.Generation, heard []keyspace.NodeID, done func(error)) {
	done = h.later(done)
	d := lost.Reformed(h.self.Node, h.self.Store, least)
	if err := h.objectToRemedy(lost, []*keyspace.Descriptor{d}, heard); err != nil {
		done(err)
		return
	}
	in := &incomingSnapshot{host: h, desc: d, self: d.Members[0]}
	if h.ranges.reserve(in, func() bool { return true }) != reserved {
		done(errors.New("this node has a replica with some of those keys"))
		return
	}
	done = h.unsaved.until([]*keyspace.Descriptor{d}, done)
	h.cfg.Logger.Warn("creating an empty range in the place of one that has no replica left", "range", d.ID, "keys", d.Span.String())
	h.pools.install.Submit(sched.Func(func() {
		m, err := h.ingest(h.cfg.Store.State.Stage(statedb.Meta{Range: d, Applied: statedb.InitialApplied}))
		if !h.failed(err) {
			h.failed(h.startReformed(m, d, nil, nil, nil, func() { in.Cancel(); done(nil) }))
		}
	}))
}

// startReformed gives a machine a reformed descriptor and, once that is durable, a group. Until then nothing
// may hear of the new generation, not even the cache of the directory, which is fed as the machine is opened.
// from is the group that had the machine, if any.
func (h *Host) startReformed(m *apply.Machine, d *keyspace.Descriptor, pieces []keyspace.Piece, tail []*pb.Entry, from *group, started func()) error {
	var halted keyspace.ReplicaID
	if from != nil {
		halted = from.self
	}
	var records []command.Record
	if d.IsDirectory() {
		records = h.cfg.Salvage()
	}
	children, err := m.Reform(d, pieces, tail, halted, records)
	if err != nil {
		return err
	}
	h.afterFlush(func() {
		from.startPieces(children)
		if m, err := apply.Open(&h.env, *m.Meta()); !h.failed(err) {
			h.register(m, d.Members[0].Replica, raftlog.Normal, nil).start(true, true)
			started()
		}
	})
	return nil
}

func (h *Host) afterFlush(f func()) { h.flusher.soon(func() { h.pools.install.Submit(sched.Func(f)) }) }

// startPieces splits each from g's end, so that its keys never look free.
func (g *group) startPieces(pieces []statedb.Meta) {
	for _, meta := range slices.Backward(pieces) {
		h, left := g.host, *g.desc.Load()
		left.End = meta.Range.Start
		if m, err := apply.Open(&h.env, meta); !h.failed(err) {
			h.register(m, meta.Range.Members[0].Replica, raftlog.Normal, &split{g, &left}).start(true, true)
		}
	}
}
