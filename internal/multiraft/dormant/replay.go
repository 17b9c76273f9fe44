package dormant

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/statemachine/apply"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// A replay brings all of a store's replicas up to their commit indexes.
type replay struct {
	*Replicas
	order    []keyspace.RangeID // the children of splits are added as they are made
	machines map[keyspace.RangeID]*apply.Machine
	stranded map[keyspace.RangeID]bool // at a merge whose right range is not here
	damaged  []statedb.Meta            // these have no machines, and are left as they are
}

// applyCommitted applies and saves all that is known to be committed. The ranges that it absorbs have no machines.
func (r *Replicas) applyCommitted() (*replay, error) {
	p := &replay{Replicas: r, machines: map[keyspace.RangeID]*apply.Machine{}, stranded: map[keyspace.RangeID]bool{}}
	damaged := r.store.Damaged()
	for _, meta := range r.store.Metas {
		if slices.Contains(damaged, meta.Range.ID) {
			p.damaged = append(p.damaged, meta)
			continue
		}
		m, err := apply.Open(&r.env, meta)
		if err != nil {
			return nil, err
		}
		p.add(m)
	}
	for i := 0; i < len(p.order); i++ {
		if err := p.catchUp(p.order[i]); err != nil {
			return nil, err
		}
	}
	return p, nil
}

func (p *replay) add(m *apply.Machine) {
	id := m.Meta().Range.ID
	p.order, p.machines[id] = append(p.order, id), m
}

// catchUp brings one range's machine, if it has one, up to its log's commit index.
// That index is saved lazily, but a split is also known to be committed if its child has a log here.
func (p *replay) catchUp(id keyspace.RangeID) error {
	m := p.machines[id]
	if m == nil || p.logOf(m.Meta()) == nil {
		return nil
	}
	defer m.Release()
	for !p.stranded[id] {
		entries, err := p.nextCommitted(m.Meta(), p.logs[id])
		for i := 0; i < len(entries) && err == nil && !p.stranded[id]; i++ {
			err = p.apply(m, entries[i])
		}
		if err == nil {
			err = m.Save()
		}
		if err != nil || len(entries) == 0 {
			return err
		}
	}
	return nil
}

func (p *replay) apply(m *apply.Machine, e *pb.Entry) error {
	if frozen := m.Needs(e); frozen != nil {
		if err := p.catchUp(frozen.ID); err != nil {
			return err
		}
		right := p.machines[frozen.ID]
		isFrozen := right != nil && right.Meta().Range.Epoch == frozen.Epoch
		if !isFrozen || !m.Shared().CanAbsorb(right.Shared(), frozen.Start) {
			p.stranded[m.Meta().Range.ID] = true
			return nil
		}
		m.Give(right, p.lastReplica(frozen))
		delete(p.machines, frozen.ID)
	}
	effect, err := m.Apply(e, nil)
	if effect.View != nil {
		effect.View.Close()
	} else if effect.Child != nil {
		p.add(effect.Child)
	}
	return err
}
