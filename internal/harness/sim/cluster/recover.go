package cluster

import (
	"cmp"
	"slices"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/multiraft/host"
	"github.com/larchkv/larch/internal/server/core"
)

// HaltPatience is for how long larch recover asks a replica that refuses to be halted.
const HaltPatience = 5 * time.Second

// Reform takes the steps of larch recover for one range, as an operator who can reach only some machines.
// It does not ask whether the range needs that: the replicas must know. done is not called if a machine dies meanwhile.
func (c *Cluster) Reform(id keyspace.RangeID, reached []*Machine, done func(error)) {
	c.ReformIf(func([]*Machine) bool { return true }, id, reached, done)
}

// ReformIf is Reform by an operator who walks away after halting some machines' replicas, unless sure of those.
func (c *Cluster) ReformIf(sure func(halted []*Machine) bool, id keyspace.RangeID, reached []*Machine, done func(error)) {
	f := &reform{c: c, id: id, sure: sure, done: done, deadline: c.Now() + HaltPatience}
	newest := &keyspace.Descriptor{}
	for _, m := range reached {
		if m.Member() != nil {
			f.heard = append(f.heard, m.ID)
		}
		if s, ok := m.Replica(id); ok && s.Range.Epoch > newest.Epoch {
			newest = s.Range
		}
	}
	for _, m := range reached {
		if s, ok := m.Replica(id); ok && !newest.Removed(s.Replica) {
			f.holders = append(f.holders, m)
		}
	}
	if len(f.holders) == 0 {
		done(host.ErrNoReplica)
		return
	}
	f.seen = newest
	f.halt(f.holders)
}

type reform struct {
	c        *Cluster
	id       keyspace.RangeID
	seen     *keyspace.Descriptor
	heard    []keyspace.NodeID
	holders  []*Machine
	deadline time.Duration
	sure     func(halted []*Machine) bool
	done     func(error)
}

func (f *reform) halt(left []*Machine) {
	if len(left) == 0 {
		f.finish()
		return
	}
	left[0].Do(func(m *core.Member) {
		s, here := m.Host.Replica(f.id)
		if here {
			left[0].Halted = append(left[0].Halted, s.Range)
		}
		m.Host.Halt(f.seen, f.heard, func(err error) {
			if i := slices.Index(left[0].Halted, s.Range); err != nil && i >= 0 {
				left[0].Halted = slices.Delete(left[0].Halted, i, i+1)
			}
			switch {
			case err == nil:
				f.c.After(0, func() { f.halt(left[1:]) })
			case f.c.Now() < f.deadline:
				f.c.After(50*time.Millisecond, func() { f.halt(left) })
			default:
				f.done(err)
			}
		})
	})
}

func (f *reform) finish() {
	if slices.ContainsFunc(f.holders, func(m *Machine) bool { return m.Member() == nil }) || !f.sure(f.holders) {
		return
	}
	best := slices.MaxFunc(f.holders, func(a, b *Machine) int {
		x, _ := a.Replica(f.id)
		y, _ := b.Replica(f.id)
		return cmp.Or(cmp.Compare(x.LastTerm, y.LastTerm), cmp.Compare(x.Last, y.Last))
	})
	s, ok := best.Replica(f.id)
	if !ok {
		f.done(host.ErrNoReplica)
		return
	}
	end, pieces := f.sparingLivingChildren(s.Range)
	generation := keyspace.Generation(f.c.Now() / time.Millisecond)
	f.c.Logf("the operator reforms r%d around %v", f.id, best)
	best.Do(func(m *core.Member) { m.Reform(f.id, end, pieces, generation, f.heard, f.done) })
}

// sparingLivingChildren returns where the first range begins that was split from d, and of which a replica was heard; and the others beyond it.
func (f *reform) sparingLivingChildren(d *keyspace.Descriptor) (end string, pieces []keyspace.Piece) {
	end = d.End
	for _, child := range f.c.Ranges() {
		living := func(id keyspace.NodeID) bool { _, ok := f.c.Machine(id).Replica(child.ID); return ok }
		switch lives := slices.ContainsFunc(f.heard, living); {
		case d.IsDirectory() || child.Start <= d.Start || !d.Contains(child.Start):
		case lives && end == d.End:
			end = child.Start
		case !lives && end != d.End:
			pieces = append(pieces, keyspace.Piece{ID: child.ID, Span: child.Span})
		}
	}
	return end, pieces
}
