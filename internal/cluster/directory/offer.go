package directory

import (
	"slices"
	"sync/atomic"

	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/network/liveness"
)

// offer is the original's half of a move, where ranges have one replica. The copy's half is witnesses.
//
// A node that stops in good order offers its folder for a move. If it then starts again, a copy may have taken its place
// or may yet do so. So it serves nothing until one of the copy's witnesses has heard it. A witness that has met the copy
// does not hear the original, and one that has heard the original first does not bear the copy out.
type offer struct {
	d      *Directory
	stands atomic.Bool
}

// ShouldOfferMove reports whether this node, which is stopping, should offer its folder. It does not where a move needs no
// offer, or where the witnesses are seen to be stopping too, and so could bear none out.
func (d *Directory) ShouldOfferMove() bool {
	witnesses, neighbours := d.offer.witnesses(), d.cfg.Liveness.All()
	isAway := func(id keyspace.NodeID) bool {
		n, watched := neighbours[id]
		return watched && (!n.Live || n.Leaving)
	}
	canBeBorneOut := d.Formats().Active >= formats.V10 && len(witnesses) > 0 && !slices.ContainsFunc(witnesses, isAway)
	return d.Established() && d.Fleet().Replicas == 1 && canBeBorneOut
}

func (o *offer) witnesses() (ids []keyspace.NodeID) {
	for _, n := range o.d.Fleet().Nodes {
		if o.d.mayWitness(n) {
			ids = append(ids, n.ID)
		}
	}
	return ids
}

// tick seeks a witness, since a node that shares no range may have no neighbour.
func (o *offer) tick() {
	if !o.stands.Load() {
		return
	}
	if cfg, ids := &o.d.cfg, o.witnesses(); len(ids) > 0 {
		cfg.Liveness.Watch(ids[cfg.Runtime.Random()%uint64(len(ids))])
	}
}

// withdrawIfHeard reports whether the node is free of its offer.
func (o *offer) withdrawIfHeard() bool {
	if !o.stands.Load() {
		return true
	}
	witnesses := o.witnesses() // there are none once larch recover has given them all up
	isOfWitness := func(e liveness.Echo) bool { return slices.Contains(witnesses, e.Node) }
	if len(witnesses) > 0 && !slices.ContainsFunc(o.d.cfg.Liveness.Echoes(), isOfWitness) {
		return false
	}
	o.stands.Store(false)
	o.d.cfg.WithdrawOffer()
	return true
}
