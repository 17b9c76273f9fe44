package directory

import (
	"errors"
	"fmt"
	"sync"

	"github.com/larchkv/larch/internal/base/keyspace"
)

// This file is what a node does on meeting one of another lineage. It takes nothing from that node, and erases nothing.
// If the other lineage is the later, larch recover has gone on without us, and we freeze so as to serve no old data.

// ErrOutrun turns away a member for good: larch recover was run on a clone of its folder, while the cluster went on
// with the original. The same comes of an original that runs again after the operator has said that it is off. No node
// can tell which side is wanted, so the advice destroys neither.
var ErrOutrun = errors.New("larch recover was run on this data folder, which is a copy, and the cluster has run on " +
	"with a later one. Keep both folders, since each may have the only copy of some writes. " +
	"To go on from this one, stop the nodes that larch recover gave up, and start this one again; " +
	"otherwise start the node on its other folder, or on a new one")

func (d *Directory) otherLineage(node keyspace.NodeID, theirs keyspace.Lineage) error {
	survivor, givenUp := node, d.cfg.Self.ID
	if theirs < d.cfg.Lineage {
		survivor, givenUp = givenUp, survivor
	}
	return fmt.Errorf("larch recover has gone on with n%d and without n%d, so they cannot work together; "+
		"stop the one that is not wanted, and move its data away, which may be the only copy of some writes", survivor, givenUp)
}

// survives reports whether a folder is, for all that we know, the very one that we knew as that node.
//
// A survivor may have met a later run of our own node, if an empty folder or a copy of ours has since taken our place.
// But so has any node of a cluster that was made of copies. So that is allowed only in a node that we have known, whose
// own history we can check.
func (d *Directory) survives(node keyspace.NodeID, p Past) bool {
	check := d.checkContinuity
	if _, isKnown := d.Fleet().Node(node); isKnown && node != d.cfg.Self.ID {
		check = d.checkContinues
	}
	return check(node, p) == nil && !d.outran(node, p)
}

// meetLaterLineage freezes this node, if one of a later lineage is a true survivor. The caller has made sure that this
// is the only folder running as that node: it has the address on record, or the node is silent there.
func (d *Directory) meetLaterLineage(node keyspace.NodeID, p Past) {
	if !d.survives(node, p) {
		d.disputes.note(node)
	} else if !d.givenUp.Swap(true) {
		d.cfg.Logger.Error("freezing, since larch recover has gone on without this node", "survivor", node)
		d.cfg.GivenUp(p.Lineage)
	}
}

// hearOfLaterLineage is meetLaterLineage for a node at any address, which has asked us as its seed or answered as ours.
func (d *Directory) hearOfLaterLineage(p Profile, done func()) {
	known, _ := d.Fleet().Node(p.Node)
	if known.Addr == p.Addr && p.Node != d.cfg.Self.ID {
		d.meetLaterLineage(p.Node, p.Past)
		done()
		return
	}
	d.awaitSilence(p.Node, moveWait, func(silent bool) {
		if silent {
			d.meetLaterLineage(p.Node, p.Past)
		}
		done()
	})
}

// answerLaterLineage answers a member of a later lineage that has asked us as its seed.
func (d *Directory) answerLaterLineage(p Profile, done func(Welcome, error)) {
	refusal := d.refusal(p, d.otherLineage(p.Node, p.Lineage))
	if d.survives(p.Node, p.Past) {
		d.hearOfLaterLineage(p, func() { done(refusal, nil) })
		return
	}
	refusal.Outrun = true
	if known, listed := d.Fleet().Node(p.Node); !listed {
		d.noteStranger(p.Node, p.Past)
	} else if known.Addr == p.Addr {
		d.disputes.note(p.Node)
	}
	// Clients may find it at its original's address, so it must stop, if this cluster still has its directory's majority.
	// Failing that, it must have the refusal before its wait for news is over.
	var answer sync.Once
	d.cfg.Runtime.After(newsWait/2, func() { answer.Do(func() { done(refusal, nil) }) })
	d.CatchUp(func(err error) {
		if err == nil {
			d.disown(p.Node, p.History.Present(), func() { answer.Do(func() { done(Welcome{}, ErrOutrun) }) })
		}
	})
}
