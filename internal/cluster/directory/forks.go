package directory

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/fence"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/wire"
)

// forkPrefix begins the name of a record that remembers a trace of another history, once that is proven to be one.
const forkPrefix = "fork/"

// ErrForked turns away a member whose folder has run in a second cluster, made of copies of this one's.
var ErrForked = errors.New("the data folder has run in another cluster, made of copies of this one's folders, so nothing in it can be trusted here; " +
	"mend --join, or empty the folder")

// ErrOutrun turns away a member for good: larch recover was run on a copy of its folder, while the cluster went on with the original.
var ErrOutrun = errors.New("larch recover was run on this data folder, which is an old copy: the cluster has run on with a later one; " +
	"start the node on its own folder, or on an empty one")

// Past is what a member shows of where its folder has been.
type Past struct {
	Reformed *keyspace.Descriptor // of one of its replicas in the latest generation, if that is not the first
	History  fence.History
	Stay     Stay
}

// Encode encodes p.
func (p Past) Encode() []byte {
	b := wire.Bool(wire.Uint(wire.Uint(p.History.Append(nil), p.Stay.ID), p.Stay.Version), p.Reformed != nil)
	if p.Reformed != nil {
		b = p.Reformed.Append(b)
	}
	return b
}

// DecodePast undoes Encode.
func DecodePast(b []byte) (Past, error) {
	if len(b) == 0 {
		return Past{}, nil
	}
	r := wire.Read(b)
	p := Past{History: fence.ReadHistory(&r), Stay: Stay{r.Uint(), r.Uint()}}
	if r.Bool() {
		p.Reformed = keyspace.ReadDescriptor(&r)
	}
	if r.Err() != nil {
		return Past{}, r.Err()
	}
	return p, nil
}

// Dialled is told of each node of the cluster that connects, at whatever address, and says why it must not be heard, if its past is the reason.
func (d *Directory) Dialled(node keyspace.NodeID, p Past) error {
	n, known := d.Fleet().Node(node)
	if !known {
		d.noteStranger()
	}
	if err := d.vetPast(node, p); err != nil || !known {
		return err
	}
	return d.vetStay(n, p)
}

// vetStay keeps out a node with a stay that the cache lacks, until that has come or vet has found nothing against the node. It dials again meanwhile.
func (d *Directory) vetStay(n Node, p Past) error {
	trace := d.doubtedStay(n.ID, p)
	if trace == "" {
		return nil
	} else if d.Record(forkPrefix+trace).Epoch != 0 {
		return ErrForked
	}
	found, _ := d.hearings.LoadOrStore(trace, new(hearing))
	h := found.(*hearing)
	if h.passed.Load() {
		return nil
	}
	d.noteStranger() // as it may know better than the cache
	h.vetting.run(func(done func()) {
		d.cfg.Runtime.After(0, func() {
			d.vet(Profile{Addr: n.Addr, Node: n.ID, Version: p.Stay.Version, Past: p}, n.ID, func(err error) {
				h.passed.Store(err == nil)
				done()
			})
		})
	})
	return fmt.Errorf("n%d's folder has run somewhere that this node has not heard of; that passes if this one has been away, "+
		"but not if the folder has run in a cluster of copies", n.ID)
}

// outran reports whether this process has seen a node do something that a folder of it lacks.
func (d *Directory) outran(node keyspace.NodeID, p Past) bool {
	return p.History.Lacks(d.cfg.Liveness.Seen(node))
}

// vetPast refuses a node that brings a reform which we have not heard of, made on a folder that lacks something which we have seen that node do.
//
// The folder may be a stray copy. Or it may be a backup, from which an operator went on when all else seemed lost, and then we must give way.
// But that is only for nodes that were down. So what we have seen is kept in memory alone: a process that has it was running at the time of
// the reform, or else has heard the original since.
func (d *Directory) vetPast(node keyspace.NodeID, p Past) error {
	if p.Reformed == nil {
		return nil
	}
	if (d.outran(node, p) || d.Record(forkPrefix+outrunTrace(node, p)).Epoch != 0) && d.isNews(p.Reformed) {
		return fmt.Errorf("larch recover was run on an old copy of n%d's folder, while this node was running; stop that copy, "+
			"or restart this node if the copy is to replace the cluster's data", node)
	}
	return nil
}

func outrunTrace(node keyspace.NodeID, p Past) string {
	return fmt.Sprintf("outrun/%d/%d", node, keyspace.GenerationOf(p.Reformed.Epoch))
}

// vet decides whether a member that asks us as its seed, or answers us as ours, shares our history. Only then may it teach us anything.
// asker is whichever of the two has asked, and so may be about to hear, or to say, that it has moved.
//
// Copies that run apart keep the cluster's id, and their logs and incarnations look later than the real ones.
// Four things give them away:
//
//   - They have had dealings with a node at one address, which we hear at another. One of us is wrong about that node, and it
//     may be we. So this lasts only while we hear it, and if it is an old copy it will find out from its own seeds.
//   - They bear a trace of a decision that the cluster never took, though the cluster goes on deciding without them.
//     That is proof, and is remembered for a day when the cluster cannot.
//   - They have been reformed from a state that we have seen their node leave behind. That needs no majority, and every connection is checked for it: see vetPast.
//   - They have had a stay that the directory lacks. That is a trace, and every connection is checked for it too: see vetStay.
//
// A trace alone proves nothing while we have no majority, since it is we who may have been away. We then believe it, as we must to find the others again.
// Nor does a majority prove anything if it may be one that larch recover has given up.
func (d *Directory) vet(p Profile, asker keyspace.NodeID, done func(error)) {
	refuse := func(err error) {
		if len(p.History) > 0 {
			d.shunned.Store(p.Node, p.History[len(p.History)-1].Incarnation)
		}
		done(err)
	}
	var told, current, recorded atomic.Bool
	if d.traceOf(p) != "" {
		asked := d.cfg.Runtime.Now()
		d.catchUp(staysName(p.Node), func(value string) { recorded.Store(!p.Stay.missingFrom(parseStays(value))) }, func(err error) {
			if err == nil {
				told.Store(true)
				d.absence.hearDirectory(asked)
				d.readAll(readsAgainst(p), func() { current.Store(true) })
			}
		})
	}
	grace := newsWait // for a directory that we hear, whose leader may be just back: until it answers, nobody can make a proof
	var look func(wait time.Duration)
	look = func(wait time.Duration) {
		current, p := current.Load(), p
		if recorded.Load() {
			p.Stay = Stay{}
		}
		current = current && !d.mayBeGivenUp(p) && !d.restsOnStay(p)
		trace, moved := d.traceOf(p), d.addresses.movesLive(p.Addresses, asker)
		outrun, verdict := d.vetPast(p.Node, p.Past), ErrForked
		if outrun != nil {
			verdict = ErrOutrun
		}
		switch {
		case trace != "" && d.Record(forkPrefix+trace).Epoch != 0:
			refuse(verdict)
		case trace != "" && current:
			d.cfg.Logger.Error("ignoring a node whose folder has run in a cluster of copies; check every node's --join", "trace", trace, "addr", p.Addr)
			d.writer.publish(command.Record{Name: forkPrefix + trace, Epoch: 1}, func(error) { refuse(verdict) })
		case wait > 0 && (trace != "" || moved != 0):
			if trace != "" {
				provable := d.mayYetProve(p)
				if d.absence.prolong(provable); provable && !told.Load() && grace > 0 {
					wait, grace = wait+movePoll, grace-movePoll
				}
			}
			d.cfg.Runtime.After(movePoll, func() { look(wait - movePoll) })
		case outrun != nil:
			refuse(outrun)
		case moved != 0:
			done(fmt.Errorf("%s has n%d at another address than the one at which it is running; if its folder has run in a cluster of copies, mend --join", p.Addr, moved))
		default:
			done(nil)
		}
	}
	wait := moveWait
	if d.lackedStay(p.Node, p.Stay) != "" && d.outran(p.Node, p.Past) {
		wait += 2 * newsWait // a leader that is just back answers no read until it has waited for this very node
	}
	look(wait)
}

// mayYetProve reports whether proof against a member can come from the nodes that we hear. If not, it may be bringing the news that we were given up.
func (d *Directory) mayYetProve(p Profile) bool {
	ours := d.Range(keyspace.DirectoryRange)
	if ours == nil || d.laterThanOurs(p.Version) {
		return false
	}
	lead := 0
	for _, m := range ours.Members {
		switch {
		case m.Learner:
		case m.Node == d.cfg.Self.ID || d.cfg.Liveness.Get(m.Node).Live && d.cfg.Liveness.Get(m.Node).Boot != 0:
			lead++
		default:
			lead--
		}
	}
	return lead > 0
}

// Shunned returns the incarnation in which each node was last refused for its history, unless it has been heard in that since.
func (d *Directory) Shunned() fence.Incarnations {
	shunned := fence.Incarnations{}
	for key, value := range d.shunned.Range {
		if node, incarnation := key.(keyspace.NodeID), value.(keyspace.Incarnation); d.cfg.Liveness.Seen(node).Incarnation != incarnation {
			shunned[node] = incarnation
		}
	}
	return shunned
}

// traceOf names something that a member shows to have been decided, and that the cache lacks. It is empty if there is nothing.
func (d *Directory) traceOf(p Profile) string {
	// One that has been given up may rightly know what the survivor missed. But so does an older copy seem
	// to, whose logs would count in any range that was not reformed. Such a copy has always moved.
	known, ok := d.Fleet().Node(p.Node)
	givenUp := d.overruled(p)
	unreformed := func(r *keyspace.Descriptor) bool { return d.givenUp(r.Epoch) }
	if givenUp && (known.Addr == p.Addr || !slices.ContainsFunc(d.Ranges(), unreformed)) {
		return ""
	}
	if !ok && !givenUp {
		return fmt.Sprintf("node/%d/%x", p.Node, p.Store.Disk)
	}
	if move := d.lackedMove(p.Addresses); move != "" {
		return move
	}
	// At its own address, it is the node itself that an operator has gone on from.
	if r := p.Reformed; known.Addr != p.Addr && d.isNews(r) {
		return fmt.Sprintf("reform/%d/%d", p.Node, keyspace.GenerationOf(r.Epoch))
	}
	if d.vetPast(p.Node, p.Past) != nil {
		return outrunTrace(p.Node, p.Past)
	}
	return d.doubtedStay(p.Node, p.Past)
}

// lackedMove names an address that some directory has committed, and that c lacks, if there is one.
func (c *Cache) lackedMove(addresses []command.Record) string {
	for _, rec := range addresses {
		if rec.Version != 0 && rec.Epoch > c.Record(rec.Name).Epoch {
			return fmt.Sprintf("%s/%d", rec.Name, rec.Epoch)
		}
	}
	return ""
}

// overruled reports whether a member's directory has been given up, and it brings no reform of its own.
func (d *Directory) overruled(p Profile) bool { return d.givenUp(p.Version) && !d.isNews(p.Reformed) }

func (d *Directory) laterThanOurs(version uint64) bool {
	return keyspace.GenerationOf(version) > keyspace.GenerationOf(d.Version())
}

// mayBeGivenUp reports whether a member's directory may be ours, reformed while we were down. It is of a later generation; it has every
// node that we know where we have it, unlike a cluster of copies; and we have yet to hear from a member that it could have gone on from.
func (d *Directory) mayBeGivenUp(p Profile) bool {
	ours := d.Range(keyspace.DirectoryRange)
	if ours == nil || !d.laterThanOurs(p.Version) {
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

// isNews reports whether a replica, if there is one, is of a reform that the cache has no range of, and that is later than
// some range. It stands for all that were reformed with it, and those may have other keys.
func (d *Directory) isNews(reformed *keyspace.Descriptor) (overrules bool) {
	if reformed == nil {
		return false
	}
	for _, known := range d.Ranges() {
		order := cmp.Compare(keyspace.GenerationOf(known.Epoch), keyspace.GenerationOf(reformed.Epoch))
		if order == 0 {
			return false
		}
		overrules = overrules || order < 0
	}
	return overrules
}

// restsOnStay reports whether all that we have against a member is a stay that the cache lacks. That proves nothing, unless we have seen its node go on without
// that folder: a survivor's is the same, and so is a backup's that is later than the directory's.
func (d *Directory) restsOnStay(p Profile) bool {
	stay := d.lackedStay(p.Node, p.Stay)
	return stay != "" && stay == d.traceOf(p) && !d.outran(p.Node, p.Past)
}

// readsAgainst returns the reads that must be answered without a member, before its trace is proof: one of the keys that it has reformed.
func readsAgainst(p Profile) []command.Request {
	if p.Reformed == nil || p.Reformed.IsDirectory() {
		return nil
	}
	return []command.Request{readOf(p.Reformed)}
}

func readOf(r *keyspace.Descriptor) command.Request {
	return command.Request{Key: cmp.Or(r.Start, "\x00"), Commands: []command.Command{{Op: command.Exists}}}
}
