package directory

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
)

// forkPrefix begins the name of a record that remembers a trace of another history, once that is proven to be one.
const forkPrefix = "fork/"

// ErrForked turns away a member whose folder has run in a second cluster, made of copies of this one's.
var ErrForked = errors.New("the data folder has run in another cluster, made of copies of this one's folders, so nothing in it can be trusted here; " +
	"mend --join, or empty the folder")

// vet decides whether a member that asks us as its seed, or answers us as ours, shares our history. Only then may it teach us anything.
// asker is whichever of the two has asked, and so may be about to hear, or to say, that it has moved.
//
// Copies that run apart keep the cluster's id, and their logs and incarnations look later than the real ones.
// They can be heard only by being taken for nodes that have moved, so this is the one place where they can be stopped. Two things give them away:
//
//   - They have had dealings with a node at one address, which we hear at another. One of us is wrong about that node, and it
//     may be we. So this lasts only while we hear it, and if it is an old copy it will find out from its own seeds.
//   - They bear a trace of a decision that the cluster never took, though the cluster goes on deciding without them.
//     That is proof, and is remembered for a day when the cluster cannot.
//
// A trace alone proves nothing while we have no majority, since it is we who may have been away. We then believe it, as we must to find the others again.
// Nor does a majority prove anything if it may be one that larch recover has given up.
func (d *Directory) vet(p Profile, asker keyspace.NodeID, done func(error)) {
	var current atomic.Bool
	if d.traceOf(p) != "" {
		d.CatchUp(func(err error) {
			if err == nil {
				d.readAll(readOfReformed(p), func() { current.Store(true) })
			}
		})
	}
	var look func(wait time.Duration)
	look = func(wait time.Duration) {
		current, trace, moved := current.Load() && !d.mayBeGivenUp(p), d.traceOf(p), d.addresses.movesLive(p.Addresses, asker)
		switch {
		case trace != "" && d.Record(forkPrefix+trace).Epoch != 0:
			done(ErrForked)
		case trace != "" && current:
			d.cfg.Logger.Error("ignoring a node whose folder has run in a cluster of copies; check every node's --join", "trace", trace, "addr", p.Addr)
			d.writer.publish(command.Record{Name: forkPrefix + trace, Epoch: 1}, func(error) { done(ErrForked) })
		case wait > 0 && (trace != "" || moved != 0):
			d.cfg.Runtime.After(movePoll, func() { look(wait - movePoll) })
		case moved != 0:
			done(fmt.Errorf("%s has n%d at another address than the one at which it is running; if its folder has run in a cluster of copies, mend --join", p.Addr, moved))
		default:
			done(nil)
		}
	}
	look(moveWait)
}

// traceOf names something that a member shows to have been decided, and that the cache lacks. It is empty if there is nothing.
func (d *Directory) traceOf(p Profile) string {
	known, ok := d.Fleet().Node(p.Node)
	if !ok {
		return fmt.Sprintf("node/%d/%x", p.Node, p.Store.Disk)
	}
	if keyspace.GenerationOf(p.Version) < keyspace.GenerationOf(d.Version()) {
		return "" // what it knows was given up by larch recover, and it is about to hear so
	}
	for _, rec := range p.Addresses {
		if rec.Version != 0 && rec.Epoch > d.Record(rec.Name).Epoch {
			return fmt.Sprintf("%s/%d", rec.Name, rec.Epoch)
		}
	}
	// At its own address, it is the node itself that an operator has gone on from.
	if r := p.Reformed; r != nil && known.Addr != p.Addr && !d.knowsOf(r) {
		return fmt.Sprintf("reform/%d/%d", p.Node, keyspace.GenerationOf(r.Epoch))
	}
	return ""
}

// mayBeGivenUp reports whether a member's directory may be ours, reformed while we were down. It is of a later generation; it has every
// node that we know where we have it, unlike a cluster of copies; and we have yet to hear from a member that it could have gone on from.
func (d *Directory) mayBeGivenUp(p Profile) bool {
	ours := d.Range(keyspace.DirectoryRange)
	if ours == nil || keyspace.GenerationOf(p.Version) <= keyspace.GenerationOf(d.Version()) {
		return false
	}
	movedTo := map[keyspace.NodeID]string{}
	for _, rec := range p.Addresses {
		told, _ := parseAddress(rec)
		movedTo[told.node] = told.addr
	}
	elsewhere := func(n Node) bool {
		known, _ := parseAddress(d.Record(addressName(n.ID)))
		return known.addr != movedTo[n.ID]
	}
	unheard := func(m keyspace.Member) bool { return m.Node != d.cfg.Self.ID && d.cfg.Liveness.Get(m.Node).Boot == 0 }
	_, member := ours.On(d.cfg.Self.ID) // or else we need not hear its members
	return member && !slices.ContainsFunc(d.Fleet().Nodes, elsewhere) && slices.ContainsFunc(ours.Members, unheard)
}

// knowsOf reports whether the cache has some of a range's keys in its generation, or in a later one.
func (d *Directory) knowsOf(r *keyspace.Descriptor) bool {
	return slices.ContainsFunc(d.Ranges(), func(known *keyspace.Descriptor) bool {
		return known.IsDirectory() == r.IsDirectory() && known.Overlaps(r.Span) && keyspace.GenerationOf(known.Epoch) >= keyspace.GenerationOf(r.Epoch)
	})
}

// readOfReformed returns a read that shows whether the keys which a member has reformed are served without it.
func readOfReformed(p Profile) []command.Request {
	if p.Reformed == nil || p.Reformed.IsDirectory() {
		return nil
	}
	return []command.Request{readOf(p.Reformed)}
}

func readOf(r *keyspace.Descriptor) command.Request {
	return command.Request{Key: cmp.Or(r.Start, "\x00"), Commands: []command.Command{{Op: command.Exists}}}
}
