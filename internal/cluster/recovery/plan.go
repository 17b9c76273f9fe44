package recovery

import (
	"cmp"
	"maps"
	"slices"
	"sort"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/cluster/ticker"
)

// A Plan says how some frozen nodes begin a new lineage. Every survivor gets the same one, and does its own part.
//
// The kept ranges and the founded ones have every key between them. No replica that is kept has a key of a founded
// range. So a kept replica that applies an old split can only ever create a range that was kept too.
type Plan struct {
	Head
	// Kept is the ranges that go on as they are, with their logs, in order of id.
	Kept []*keyspace.Descriptor
	// Founded is the directory, and then the new ranges in order of key.
	Founded []Founded
	// Excuses are for the members of kept ranges that do not go on.
	Excuses []keyspace.Excuse
	// Records are the new directory's, apart from those of ranges.
	Records []command.Record
}

// Head says who takes part in a plan, and what they become.
type Head struct {
	Cluster   uint64
	Lineage   keyspace.Lineage
	Survivors []Survivor // in order of node
}

// A Survivor is a node, in the freeze in which it reported.
type Survivor struct {
	Node  keyspace.NodeID
	Nonce uint64
}

// Founded is a new range, and where its keys come from.
type Founded struct {
	Range *keyspace.Descriptor
	From  keyspace.RangeID // zero if no replica gives it any, and its own id if a restore does
	Index uint64           // the end of that replica's log
	Loss  Loss
	// Committed is the index up to which some member knows that log to be committed. It is zero unless the range may
	// lack LaterWrites, and every member runs a build that distrusts the rest: all must make the same first state.
	Committed uint64
}

// Loss says what a founded range may lack. The numbers are part of the disk and wire formats.
type Loss uint8

const (
	// NoLoss means that a majority of the old range is among the survivors.
	NoLoss Loss = iota
	// LaterWrites are those that only the nodes which are given up had acknowledged.
	LaterWrites
	// Everything means that no survivor has the keys.
	Everything
)

// draft returns the plan by which a census's nodes become a lineage of a cluster. It is a pure function.
func (c *census) draft(cluster uint64, lineage keyspace.Lineage, o Options) *Plan {
	p := &Plan{Head: c.head(cluster, lineage)}
	tiles := c.tiles()
	kept := c.keepable(tiles)
	for _, id := range slices.Sorted(maps.Keys(kept)) {
		p.Kept, p.Excuses = append(p.Kept, kept[id].desc), append(p.Excuses, kept[id].excuses()...)
	}

	p.Founded = []Founded{c.foundDirectory(lineage)}
	for _, t := range tiles {
		if !t.staysWith(kept) {
			p.Founded = append(p.Founded, c.found(t, lineage, len(p.Founded)))
		}
	}
	var first keyspace.RangeID
	p.Records, first = c.directory.Refound(c.nodesAfter(p, o), len(p.Founded), uint64(lineage))
	p.Records = append(p.Records, directory.AllStraysKnown(c.reports[0].Lineage)...)
	p.Records = c.withNextTicks(p.Records, ticks.Reading{})
	if slices.ContainsFunc(p.Founded[1:], func(f Founded) bool { return f.Loss != NoLoss }) {
		p.Records = c.directory.WithUnfinishedRecovery(p.Records)
	}
	if o.NewCluster {
		p.Records = append(p.Records, directory.Separation(c.addrs()))
	} else if cluster == c.reports[0].Cluster { // the originals of copies are given up too
		for _, r := range c.copies() {
			p.Records = append(p.Records, c.directory.StrayRecords(r.ID, c.originOf(r))...)
		}
	}
	for i, f := range p.Founded[1:] {
		f.Range.ID = first + keyspace.RangeID(i)
	}
	return p
}

func (c *census) head(cluster uint64, lineage keyspace.Lineage) Head {
	h := Head{Cluster: cluster, Lineage: lineage}
	for _, r := range c.reports {
		h.Survivors = append(h.Survivors, Survivor{r.ID, r.Freeze.Nonce})
	}
	return h
}

// withNextTicks has a directory's ticks begin a later generation, since it may have lost some that the ranges have
// heard of. If the ranges are restored, and have heard another cluster's ticks, the generation is later than that one's
// too, and the id window is the longer of the two.
func (c *census) withNextTicks(records []command.Record, restored ticks.Reading) []command.Record {
	latest := c.ticks()
	latest.Now, latest.Window = max(latest.Now, restored.Now), max(latest.Window, restored.Window)
	records = slices.DeleteFunc(records, func(rec command.Record) bool { return rec.Name == ticker.RecordName })
	return append(records, ticker.NextGeneration(latest))
}

func (c *census) ticks() ticks.Reading {
	if latest, recorded := ticker.Parse(c.directory.Record(ticker.RecordName)); recorded {
		return latest
	}
	return ticks.Founding(c.directory.Fleet().IDWindow)
}

// staysWith reports whether a tile's keys belong to one of some ranges. Its holding may have them only from before a
// split.
func (t tile) staysWith(kept map[keyspace.RangeID]*rangeView) bool {
	return t.Holding != nil && kept[t.Range.ID] != nil && kept[t.Range.ID].desc.Covers(t.Span)
}

// keepable returns the ranges that can go on as they are, each with only the replicas that go on.
//
// A replica that has missed a split cannot go on if any of its keys go to a new range. That may cost its own range the
// majority, and then that range's keys go to new ranges too. So this repeats until nothing more changes.
func (c *census) keepable(tiles []tile) map[keyspace.RangeID]*rangeView {
	kept := map[keyspace.RangeID]*rangeView{}
	for id, v := range c.ranges {
		if c.spansLineages || v.absorbed(tiles) || v.mayYetMerge() {
			continue
		}
		if !v.desc.IsDirectory() && !v.loneVoterInDoubt() && !v.forgotSplit(tiles) {
			kept[id] = &rangeView{v.desc, slices.Clone(v.holdings), v.refused, v.distrust}
		}
	}
	for changed := true; changed; {
		changed = false
		var founded keyspace.Map[bool]
		for _, t := range tiles {
			if !t.staysWith(kept) {
				founded.Put(t.Span, true)
			}
		}
		for id, v := range kept {
			v.holdings = slices.DeleteFunc(v.holdings, func(h held) bool { return overlaps(&founded, h.Range.Span) })
			if len(v.holdings) == 0 || !v.whole() {
				delete(kept, id)
				changed = true
			}
		}
	}
	return kept
}

// forgotSplit reports whether a child of the range exists, though its best log lacks the split. Some disk has been put
// back.
func (v *rangeView) forgotSplit(tiles []tile) bool {
	latest := v.best().Latest
	next := sort.Search(len(tiles), func(i int) bool { return tiles[i].Start > latest.Start })
	return next < len(tiles) && latest.Contains(tiles[next].Start)
}

func overlaps(spans *keyspace.Map[bool], s keyspace.Span) bool {
	for range spans.Overlapping(s) {
		return true
	}
	return false
}

// found plans the n-th new range, but for its id. Every replica that is just like the best one becomes a member.
func (c *census) found(t tile, lineage keyspace.Lineage, n int) Founded {
	if t.Holding == nil {
		return Founded{Range: newRange(0, t.Span, lineage, c.hosts(0, t.Span, n)), Loss: Everything}
	}
	v := c.ranges[t.Range.ID]
	var members []*Report
	var committed []uint64
	for _, h := range v.holdings {
		if h.End == t.Holding.End && h.Range.Epoch == t.Range.Epoch && h.Range.Span == t.Range.Span {
			members, committed = append(members, h.on), append(committed, h.Committed)
		}
	}
	f := Founded{
		Range: newRange(0, t.Span, lineage, members), From: t.Range.ID, Index: t.Holding.End.Index, Loss: LaterWrites,
	}
	f.Range.Automatic = t.Range.Automatic && t.Start == t.Range.Start
	if c.hasEveryWrite(v) && v.desc.Covers(t.Span) {
		f.Loss = NoLoss
	} else if len(committed) > 0 && slices.Min(committed) != 0 {
		f.Committed = slices.Max(committed)
	}
	return f
}

// hasEveryWrite reports whether a range's best log has all that was acknowledged. A lone voter in doubt is a majority by
// its own account, but its folder may be from before the range grew on to nodes that are absent, or unknown to it.
func (c *census) hasEveryWrite(v *rangeView) bool {
	othersMayKnow := c.directory.Fleet().Replicas != 1 && (len(c.absent()) > 0 || len(c.reports) == 1)
	return !c.spansLineages && v.whole() && !(v.loneVoterInDoubt() && othersMayKnow)
}

func (c *census) foundDirectory(lineage keyspace.Lineage) Founded {
	hosts := c.hosts(keyspace.DirectoryRange, keyspace.Span{}, 0)
	f := Founded{Range: newRange(keyspace.DirectoryRange, keyspace.Span{}, lineage, hosts), Loss: LaterWrites}
	if v := c.ranges[keyspace.DirectoryRange]; v != nil && c.hasEveryWrite(v) {
		f.Loss = NoLoss
	}
	return f
}

func (p *Plan) revokeTokens(o Options) {
	for i, rec := range p.Records {
		if value, isToken := o.Revoke(rec); isToken {
			p.Records[i].Value, p.Records[i].Epoch = value, rec.Epoch+1
		}
	}
}

func newRange(
	id keyspace.RangeID, span keyspace.Span, lineage keyspace.Lineage, members []*Report,
) *keyspace.Descriptor {
	first := lineage.Generation().First()
	d := &keyspace.Descriptor{ID: id, Epoch: first, Span: span, NextReplica: keyspace.ReplicaID(first)}
	for _, r := range members {
		d.Members = append(d.Members, keyspace.Member{Replica: d.NextReplica, Node: r.ID, Store: r.Store})
		d.NextReplica++
	}
	return d
}

// nodesAfter returns the new directory's nodes. Those that are given up stay listed, so that an emptied folder can take
// each one's place, unless the survivors are to be a cluster of their own.
func (c *census) nodesAfter(p *Plan, o Options) (nodes []directory.Node) {
	needed := map[keyspace.NodeID]bool{}
	for _, d := range p.ranges() {
		for _, m := range d.Members {
			needed[m.Node] = true
		}
	}
	fleet := c.directory.Fleet()
	for _, r := range c.reports {
		n := r.Node
		known, _ := fleet.Node(n.ID)
		n.Region, n.Dispensable = known.Region, known.Dispensable // which a report does not carry
		n.Zone = cmp.Or(n.Zone, known.Zone)
		if known.State != directory.Removed || !needed[n.ID] {
			n.State = known.State
		}
		nodes = append(nodes, n)
	}
	for _, n := range fleet.Nodes {
		if c.report(n.ID) != nil {
			continue
		}
		if n.Gone = true; o.NewCluster {
			n.State = directory.Removed
		}
		nodes = append(nodes, n)
	}
	return nodes
}

func (p *Plan) ranges() []*keyspace.Descriptor {
	all := slices.Clone(p.Kept)
	for _, f := range p.Founded {
		all = append(all, f.Range)
	}
	return all
}

// Includes reports whether a node is one of the survivors.
func (h Head) Includes(node keyspace.NodeID) bool {
	return slices.ContainsFunc(h.Survivors, func(s Survivor) bool { return s.Node == node })
}

// risksNoMoreThan reports whether p has the survivors of a plan that an operator has confirmed, and loses nothing that
// the operator was not warned of.
func (p *Plan) risksNoMoreThan(confirmed *Plan) bool {
	sameNode := func(a, b Survivor) bool { return a.Node == b.Node }
	if p.Cluster != confirmed.Cluster || !slices.EqualFunc(p.Survivors, confirmed.Survivors, sameNode) {
		return false
	}
	var warned keyspace.Map[Loss]
	warned.Put(keyspace.Span{}, NoLoss)
	for _, f := range confirmed.Founded[1:] {
		warned.Put(f.Range.Span, f.Loss)
	}
	for _, f := range p.Founded[1:] {
		for _, loss := range warned.Overlapping(f.Range.Span) {
			if f.Loss > loss {
				return false
			}
		}
	}
	return p.Founded[0].Loss <= confirmed.Founded[0].Loss
}

// Append encodes p.
func (p *Plan) Append(b []byte) []byte {
	b = wire.List(p.Head.append(b), p.Kept, (*keyspace.Descriptor).Append)
	b = wire.List(b, p.Founded, func(f Founded, b []byte) []byte {
		return wire.Uint(wire.Uint(wire.Uint(f.Range.Append(b), f.From), f.Index), f.Loss)
	})
	b = wire.List(wire.List(b, p.Excuses, appendExcuse), p.Records, command.Record.Append)
	for _, f := range p.Founded { // a node of format 11 reads no further
		b = wire.Uint(b, f.Committed)
	}
	return b
}

// ReadPlan decodes a Plan.
func ReadPlan(in *wire.Reader) *Plan {
	p := &Plan{Head: readHead(in), Kept: wire.ReadList(in, keyspace.ReadDescriptor)}
	p.Founded = wire.ReadList(in, func(in *wire.Reader) Founded {
		return Founded{
			Range: keyspace.ReadDescriptor(in), From: keyspace.RangeID(in.Uint()), Index: in.Uint(), Loss: Loss(in.Uint()),
		}
	})
	p.Excuses, p.Records = wire.ReadList(in, readExcuse), wire.ReadList(in, command.ReadRecord)
	for i := 0; i < len(p.Founded) && in.More(); i++ {
		p.Founded[i].Committed = in.Uint()
	}
	if len(p.Founded) == 0 || !p.Founded[0].Range.IsDirectory() {
		in.Fail()
	}
	return p
}

func (h Head) append(b []byte) []byte {
	return wire.List(wire.Uint(wire.Fixed(b, h.Cluster), h.Lineage), h.Survivors, func(s Survivor, b []byte) []byte {
		return wire.Fixed(wire.Uint(b, s.Node), s.Nonce)
	})
}

func readHead(in *wire.Reader) Head {
	return Head{in.Fixed(), keyspace.Lineage(in.Uint()), wire.ReadList(in, func(in *wire.Reader) Survivor {
		return Survivor{keyspace.NodeID(in.Uint()), in.Fixed()}
	})}
}
