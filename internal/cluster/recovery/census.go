package recovery

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/cluster/placement"
	"github.com/larchkv/larch/internal/storage/datadir"
	"github.com/larchkv/larch/internal/storage/raftlog"
)

// A census is the reports of one lineage's nodes, and of any that it takes back, arranged by range.
type census struct {
	reports []*Report // in order of node
	// spansLineages says that some of the nodes have missed a plan which others have carried out. They may have replicas
	// which that plan has replaced, or has erased. So no range is kept, and none is sure to have every write.
	spansLineages bool

	directory *directory.Cache
	ranges    map[keyspace.RangeID]*rangeView
	// damaged has the holdings that cannot be read. No rangeView has them, so each is treated as if it had been lost.
	damaged []held
	layout  *placement.Layout // made when hosts first needs it
}

// A held is a holding, and the node that has it.
type held struct {
	*Holding
	on       *Report
	mergedAt uint64 // see rankByMerges
}

// A rangeView is all that the reports say of one range.
type rangeView struct {
	desc     *keyspace.Descriptor // the newest that any replica has
	holdings []held               // in order of node; some may have been removed from the range
	refused  []keyspace.ReplicaID // that some node has been told to excuse
	// distrust is the least doubt about a log at which it no longer counts towards a majority.
	distrust raftlog.Recovery
}

func takeCensus(reports []*Report, o Options) *census {
	c := &census{reports: slices.SortedFunc(slices.Values(reports), byNode), ranges: map[keyspace.RangeID]*rangeView{}}
	distrust := raftlog.Amnesiac
	if o.Restored {
		distrust = raftlog.Unverified
	}
	for _, r := range c.reports {
		c.spansLineages = c.spansLineages || r.Lineage != c.reports[0].Lineage
		for i := range r.Holdings {
			h := held{Holding: &r.Holdings[i], on: r}
			if h.Damaged {
				c.damaged = append(c.damaged, h)
				continue
			}
			v := c.ranges[h.Range.ID]
			if v == nil {
				v = &rangeView{desc: h.Range, distrust: distrust}
				c.ranges[h.Range.ID] = v
			}
			if v.holdings = append(v.holdings, h); h.Range.Epoch > v.desc.Epoch {
				v.desc = h.Range
			}
		}
	}
	for _, h := range c.damaged { // it may be all that shows the sound replicas to be former members
		if v := c.ranges[h.Range.ID]; v != nil && h.Range.Epoch > v.desc.Epoch {
			v.desc = h.Range
		}
	}
	for _, r := range c.reports {
		for _, e := range r.Excuses {
			if v := c.ranges[e.Range]; v != nil && !v.desc.Removed(e.GivenTo) {
				v.refused = append(v.refused, e.Replica)
			}
		}
	}
	for _, v := range c.ranges {
		v.rankByMerges()
	}
	c.mergeDirectories()
	return c
}

func byNode(a, b *Report) int { return cmp.Compare(a.ID, b.ID) }

// mergeDirectories puts the best log first, since two logs may end in different records of the same epoch.
func (c *census) mergeDirectories() {
	var copies [][]command.Record
	if v := c.ranges[keyspace.DirectoryRange]; v != nil {
		copies = append(copies, v.best().on.Records)
	}
	for _, r := range c.reports {
		copies = append(copies, r.Records)
	}
	c.directory = directory.Merge(copies...)
}

// report returns a node's report, or nil.
func (c *census) report(id keyspace.NodeID) *Report {
	if i, found := slices.BinarySearchFunc(c.reports, id, func(r *Report, id keyspace.NodeID) int {
		return cmp.Compare(r.ID, id)
	}); found {
		return c.reports[i]
	}
	return nil
}

// absent returns the cluster's nodes that have not reported.
func (c *census) absent() (nodes []directory.Node) {
	for _, n := range c.directory.Fleet().Nodes {
		if n.State != directory.Removed && c.report(n.ID) == nil {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

func (c *census) addrs() (addrs []string) {
	for _, r := range c.reports {
		addrs = append(addrs, r.Addr)
	}
	return addrs
}

// views returns the ranges in order of id.
func (c *census) views() []*rangeView {
	return slices.SortedFunc(maps.Values(c.ranges), func(a, b *rangeView) int { return cmp.Compare(a.desc.ID, b.desc.ID) })
}

// onlyCopies reports whether none of the folders is known to be an original.
func (c *census) onlyCopies() bool {
	return !slices.ContainsFunc(c.reports, func(r *Report) bool { return r.Provenance == datadir.Settled })
}

// outlived looks for a witness that knows a report's node by an incarnation which its folder never had. If there is
// one, it also returns the latest incarnation that anybody knows of that node. Otherwise it returns zeros.
func (c *census) outlived(r *Report) (latest keyspace.Incarnation, witness keyspace.NodeID) {
	for _, other := range c.reports {
		latest = max(latest, other.Met[r.ID])
	}
	for _, other := range c.reports {
		if r.History.Omits(other.Met[r.ID]) {
			return latest, other.ID
		}
	}
	return 0, 0
}

// dispute says why the folders' logs cannot be compared, if they are of different histories. A clone's often looks the
// better.
func (c *census) dispute() *DisputeError {
	for _, r := range c.reports {
		if c.directory.Disowns(r.ID, r.History) {
			return &DisputeError{Node: r.ID}
		}
	}
	for _, r := range c.reports {
		if _, witness := c.outlived(r); witness != 0 {
			return &DisputeError{Node: r.ID, Witness: witness}
		}
	}
	return nil
}

// DisputeError reports nodes that answer, but have different histories.
type DisputeError struct {
	Node keyspace.NodeID
	// Witness has met an incarnation of Node that the folder never had. If it is zero, the directory has disowned the
	// folder.
	Witness keyspace.NodeID
}

func (e *DisputeError) Error() string {
	if e.Witness == 0 {
		return fmt.Sprintf("the folder of n%d has run in a cluster of clones: "+
			"stop that node, and run larch recover again", e.Node)
	}
	if e.Witness == e.Node {
		return fmt.Sprintf("the folder of n%d is an old one, and the node has run on another since: stop it, and run larch "+
			"recover again. If the cluster must go on from that backup, add --restored", e.Node)
	}
	return fmt.Sprintf("n%d has met a later run of n%d than any on that node's present folder. "+
		"Either the folder of n%[2]d is "+
		"an old one, or that of n%[1]d has run in a cluster of clones: stop the wrong one, and run larch recover again. "+
		"If all are this cluster's own backups, from different times, add --restored", e.Witness, e.Node)
}

// of returns the holding of a member, if its node has reported that very replica.
func (v *rangeView) of(m keyspace.Member) (held, bool) {
	i := slices.IndexFunc(v.holdings, func(h held) bool { return h.on.ID == m.Node && h.Replica == m.Replica })
	if i < 0 || slices.Contains(v.refused, m.Replica) {
		return held{}, false
	}
	return v.holdings[i], true
}

// remembers reports whether a member is there, with all that it ever acknowledged.
func (v *rangeView) remembers(m keyspace.Member) bool {
	h, there := v.of(m)
	return there && h.Recovery < v.distrust
}

// mayVote reports whether a member is there, running, and waiting for nobody.
func (v *rangeView) mayVote(m keyspace.Member) bool {
	h, there := v.of(m)
	return there && h.on.Running && !h.Waiting
}

// whole reports whether the best log is sure to have every write that the range has acknowledged. A change of members
// at its end may have been committed, so that takes a majority both before and after the change.
func (v *rangeView) whole() bool {
	return v.desc.HasQuorum(v.remembers) && v.best().Latest.HasQuorum(v.remembers)
}

// current reports whether a member is there, with no doubt about its log.
func (v *rangeView) current(m keyspace.Member) bool {
	h, there := v.of(m)
	return there && h.Recovery == raftlog.Normal
}

// loneVoterInDoubt reports whether the range has one voter, which has started without its mark. Nobody can vouch for
// that.
func (v *rangeView) loneVoterInDoubt() bool {
	return v.desc.Voters() == 1 && !v.desc.HasQuorum(v.current)
}

// excuses returns one for each member that the others might otherwise wait for in vain.
func (v *rangeView) excuses() (excuses []keyspace.Excuse) {
	for _, m := range slices.Concat(v.desc.Members, v.best().Latest.Members) {
		e := keyspace.Excuse{Range: v.desc.ID, Replica: m.Replica, Node: m.Node}
		if !v.remembers(m) && !v.mayVote(m) && !slices.Contains(excuses, e) {
			excuses = append(excuses, e)
		}
	}
	return excuses
}

// inForce reports whether every member that is there has been given an excuse, in its present incarnation.
func (v *rangeView) inForce(e keyspace.Excuse) bool {
	return !slices.ContainsFunc(v.desc.Members, func(m keyspace.Member) bool {
		h, there := v.of(m)
		if !there {
			return false
		}
		taken := datadir.Excuse{Excuse: e, GivenIn: h.on.Store.Incarnation, GivenTo: m.Replica}
		return !slices.Contains(h.on.Excuses, taken)
	})
}

func (v *rangeView) best() held { return slices.MaxFunc(v.holdings, byRecency) }

// byRecency orders two holdings that share a key, by how late a state of that key they have.
//
// The one that has come through a later merge is the later. Between two merges there are only splits: the range that
// starts later was split from the other, and so has all that the other ever had of its keys. Within a range the better
// log wins, as in an election.
func byRecency(a, b held) int {
	return cmp.Or(
		cmp.Compare(keyspace.GenerationOf(a.Range.Epoch), keyspace.GenerationOf(b.Range.Epoch)),
		cmp.Compare(a.mergedAt, b.mergedAt),
		cmp.Compare(a.Range.Start, b.Range.Start),
		cmp.Compare(a.End.Term, b.End.Term), cmp.Compare(a.End.Index, b.End.Index),
		cmp.Compare(a.Range.Epoch, b.Range.Epoch),
		cmp.Compare(b.on.ID, a.on.ID),
	)
}

// A tile is some keys, and the holding with the latest state of them. That is nil if no node has them.
type tile struct {
	keyspace.Span
	held
}

// tiles divides all keys among the holdings, in order.
func (c *census) tiles() (tiles []tile) {
	var all []held
	for _, v := range c.views() {
		if !v.desc.IsDirectory() {
			all = append(all, v.holdings...)
		}
	}
	slices.SortStableFunc(all, byRecency)
	var latest keyspace.Map[held]
	latest.Put(keyspace.Span{}, held{})
	for _, h := range all {
		latest.Put(h.Range.Span, h)
	}
	for span, h := range latest.Overlapping(keyspace.Span{}) {
		tiles = append(tiles, tile{span, h})
	}
	return tiles
}

func (c *census) hasEveryKey() bool {
	return !slices.ContainsFunc(c.tiles(), func(t tile) bool { return t.Holding == nil })
}

// allRemoved reports whether some reports show that each of some nodes has left the cluster.
func allRemoved(reports []*Report, nodes ...keyspace.NodeID) bool {
	var copies [][]command.Record
	for _, r := range reports {
		copies = append(copies, r.Records)
	}
	fleet := directory.Merge(copies...).Fleet()
	return !slices.ContainsFunc(nodes, func(id keyspace.NodeID) bool {
		n, _ := fleet.Node(id)
		return n.State != directory.Removed
	})
}
