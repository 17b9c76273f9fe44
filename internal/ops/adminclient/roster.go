package adminclient

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc/metadata"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/ops/adminpb"
)

// rosterTimeout is how long a node may take to say that it is there.
const rosterTimeout = 1500 * time.Millisecond

// A roster is a cluster's nodes, and which of them answer. Later calls go only to
// those, so that a frozen node costs one timeout and not one for each step.
type roster struct {
	client  *Client
	cluster uint64
	wanted  int // replicas a range
	window  time.Duration
	nodes   map[uint32]*adminpb.Node
	removed []uint32
	// encodedRules and copysets are the rest of the fleet, from the same copy of the directory as the nodes.
	encodedRules []byte
	copysets     []*adminpb.Copyset

	present map[uint32]*adminpb.Summary
	absent  map[uint32]error
	ahead   uint32 // the node whose copy of the directory this is, if not a seed's
	// caughtUp makes published a linearizable read, which needs the directory's majority.
	caughtUp bool
}

// fetchRoster begins with the first seed to answer. That may be cut off or behind, so it goes by whichever of its nodes knows most.
func (c *Client) fetchRoster(ctx context.Context, timeout time.Duration) (*roster, error) {
	dir, err := callAny(ctx, c, seedTimeout, adminpb.AdminClient.Directory, &adminpb.DirectoryRequest{WithRules: true})
	if err != nil {
		return nil, err
	}
	r := c.newRoster(dir)
	r.callRoll(ctx, timeout)
	if ahead := r.aheadOf(dir); ahead != 0 {
		r.catchUp(ctx, ahead, timeout)
	}
	r.dropStrays(dir)
	return r, ctx.Err()
}

// hearers counts the present nodes that hear a node.
func (r *roster) hearers() map[uint32]int {
	hearers := map[uint32]int{}
	for _, summary := range r.present {
		for _, node := range summary.InTouch {
			hearers[node]++
		}
	}
	return hearers
}

// sideOf returns the nodes to which a chain of heartbeats joins one, and the nodes whose history any of those disputes.
func (r *roster) sideOf(first uint32) (joined, disputed map[uint32]bool) {
	joined, disputed = map[uint32]bool{}, map[uint32]bool{}
	for next := []uint32{first}; len(next) > 0; next = next[1:] {
		if node := next[0]; !joined[node] {
			joined[node], next = true, append(next, r.present[node].GetInTouch()...)
			maps.Copy(disputed, setOf(r.present[node].GetDisputed()))
		}
	}
	return joined, disputed
}

// majorityBeyond returns the directory's leader, if a network partition parts a seed from it, and otherwise zero.
// The seed's side may have more nodes, as a large region has, but the majority that counts is the directory's.
func (r *roster) majorityBeyond(seed uint32) (leader uint32) {
	joined, disputed := r.sideOf(seed)
	for node, summary := range r.present {
		switch {
		case !slices.Contains(summary.Led, uint64(keyspace.DirectoryRange)):
		case joined[node] || disputed[node]:
			return 0
		default:
			leader = node
		}
	}
	return leader
}

// aheadOf returns the node that has followed the directory furthest beyond a seed, or zero. A copy from another
// cluster may seem to have, but no member hears it. So the seed must hear that node, or be the more cut off of the two:
// fewer nodes hear the seed, or the directory's majority is on the other side.
func (r *roster) aheadOf(seed *adminpb.DirectoryReply) (ahead uint32) {
	version, heard, hearers := seed.Version, r.present[seed.Node].GetInTouch(), r.hearers()
	withMajority, _ := r.sideOf(r.majorityBeyond(seed.Node))
	for node, summary := range r.present {
		isLessHeard := hearers[seed.Node] < hearers[node] || len(heard) == 0 && len(summary.InTouch) > 0
		cutOff := isLessHeard || withMajority[node]
		outvoted := cutOff && slices.Contains(summary.Disputed, seed.Node) // it is the seed that is the stray
		if summary.Version > version && (slices.Contains(heard, node) || cutOff) || outvoted && ahead == 0 {
			ahead, version = node, summary.Version
		}
	}
	return ahead
}

// dropStrays takes a node for absent if it seems to be of another history than the one that we go by: no chain of
// heartbeats joins the two, and it is disputed or has followed a directory further. Its later epochs would hide our own
// ranges' members.
func (r *roster) dropStrays(seed *adminpb.DirectoryReply) {
	version := cmp.Or(r.present[r.ahead].GetVersion(), seed.Version)
	joined, disputed := r.sideOf(cmp.Or(r.ahead, seed.Node))
	for node, summary := range r.present {
		if !joined[node] && (disputed[node] || node != seed.Node && summary.Version > version) {
			delete(r.present, node)
			r.absent[node] = fmt.Errorf("the other nodes do not hear what answers at %s, which may be on an old folder "+
				"or a clone: see its log", r.nodes[node].Addr)
		}
	}
}

// catchUp takes another node's list of nodes, if it gives one, and calls those that are new or have moved.
func (r *roster) catchUp(ctx context.Context, ahead uint32, timeout time.Duration) {
	dir, err := ask(ctx, r, ahead, timeout, adminpb.AdminClient.Directory, &adminpb.DirectoryRequest{WithRules: true})
	if err != nil {
		return
	}
	later := r.client.newRoster(dir)
	nodes := later.nodes
	for id := range r.present {
		if n := nodes[id]; n != nil && n.Addr != r.nodes[id].Addr {
			return // it has just answered elsewhere, so this is a list of copies
		}
	}
	for id, old := range r.nodes {
		if nodes[id].GetAddr() != old.Addr {
			delete(r.present, id)
			delete(r.absent, id)
		}
	}
	r.wanted, r.window, r.encodedRules, r.copysets = later.wanted, later.window, later.encodedRules, later.copysets
	if r.nodes = nodes; r.present[ahead] != nil { // it may know of its own removal
		r.ahead = ahead
	}
	r.callRoll(ctx, timeout)
}

func (c *Client) newRoster(dir *adminpb.DirectoryReply) *roster {
	r := &roster{
		client: c, cluster: dir.Cluster, wanted: int(dir.Replicas), window: time.Duration(dir.IdWindowNs),
		nodes: map[uint32]*adminpb.Node{}, present: map[uint32]*adminpb.Summary{}, absent: map[uint32]error{},
		removed: dir.RemovedIds, encodedRules: dir.Rules, copysets: dir.Copysets,
	}
	for _, n := range dir.Nodes {
		r.nodes[n.Id] = n
	}
	return r
}

// callRoll finds out which of the nodes answer, unless that is known.
func (r *roster) callRoll(ctx context.Context, timeout time.Duration) {
	var mu sync.Mutex
	expected := maps.Clone(r.nodes)
	maps.DeleteFunc(expected, func(id uint32, _ *adminpb.Node) bool { return r.absent[id] != nil || r.present[id] != nil })
	inParallel(expected, func(id uint32, _ *adminpb.Node) {
		summary, err := ask(ctx, r, id, timeout, wholeSummary, &adminpb.SummaryRequest{})
		mu.Lock()
		defer mu.Unlock()
		if err != nil {
			r.absent[id] = err
		} else {
			r.present[id] = summary
		}
	})
}

// ask makes one call to a node on the roster.
func ask[Request, Reply any](ctx context.Context, r *roster, node uint32, timeout time.Duration, m method[Request, Reply], request Request) (Reply, error) {
	ctx = metadata.AppendToOutgoingContext(ctx, adminpb.AddresseeKey, adminpb.Addressee(r.cluster, keyspace.NodeID(node)))
	return call(ctx, r.client, r.nodes[node].Addr, timeout, m, request)
}

func inParallel[V any](byNode map[uint32]V, f func(node uint32, v V)) {
	var all sync.WaitGroup
	for node, v := range byNode {
		all.Go(func() { f(node, v) })
	}
	all.Wait()
}

// published returns the ranges in the directory, but for some.
func (r *roster) published(ctx context.Context, except []uint64) ([]*adminpb.Range, error) {
	dir, err := r.directoryWithRanges(ctx, except)
	return dir.GetRanges(), err
}

func (r *roster) directoryWithRanges(ctx context.Context, except []uint64) (*adminpb.DirectoryReply, error) {
	request := &adminpb.DirectoryRequest{WithRanges: true, Except: except, CaughtUp: r.caughtUp}
	if r.present[r.ahead] != nil {
		if dir, err := ask(ctx, r, r.ahead, callTimeout, wholeDirectory, request); err == nil {
			return dir, nil
		}
	}
	return callAny(ctx, r.client, callTimeout, wholeDirectory, request)
}

// gather asks each present node for the replicas that its filter selects, and
// groups them by range, together with ranges known otherwise. A node that fails becomes absent.
func (r *roster) gather(ctx context.Context, known []*adminpb.Range, filter func(node uint32) *adminpb.ReplicaFilter) []*view {
	var mu sync.Mutex
	var replicas []*adminpb.Replica
	inParallel(maps.Clone(r.present), func(node uint32, _ *adminpb.Summary) {
		list, err := ask(ctx, r, node, callTimeout, wholeReplicaList, filter(node))
		mu.Lock()
		defer mu.Unlock()
		if err != nil {
			delete(r.present, node)
			r.absent[node] = err
		}
		replicas = append(replicas, list.GetReplicas()...)
	})
	return assemble(known, replicas)
}

// everything returns every range that the directory or any present node knows of.
func (r *roster) everything(ctx context.Context) ([]*view, error) {
	known, err := r.published(ctx, nil)
	if err != nil {
		return nil, err
	}
	return r.gather(ctx, known, func(uint32) *adminpb.ReplicaFilter { return &adminpb.ReplicaFilter{All: true} }), ctx.Err()
}

// led returns the ranges that have a leader, with no replica but that one.
func (r *roster) led(ctx context.Context) []*view {
	views := r.gather(ctx, nil, func(uint32) *adminpb.ReplicaFilter { return &adminpb.ReplicaFilter{Leading: true} })
	return slices.DeleteFunc(views, func(v *view) bool { return v.leader == nil })
}

// A view is what several nodes said of one range.
type view struct {
	*adminpb.Range                    // the newest that anyone gave
	replicas       []*adminpb.Replica // of those members that were heard from
	leader         *adminpb.Replica   // or nil
	removed        []*adminpb.Replica // that have yet to hear of it
}

// assemble returns views in key order, after that of the directory range. Ranges that have been reclaimed have none.
func assemble(known []*adminpb.Range, replicas []*adminpb.Replica) []*view {
	byID := map[uint64]*view{}
	learn := func(d *adminpb.Range) {
		if v := byID[d.Id]; v == nil || v.Epoch < d.Epoch {
			byID[d.Id] = &view{Range: d}
		}
	}
	for _, d := range known {
		learn(d)
	}
	for _, r := range replicas {
		learn(r.Range)
	}
	for _, r := range replicas {
		v := byID[r.Range.Id]
		if !v.isMember(r) {
			v.removed = append(v.removed, r)
			continue
		}
		v.replicas = append(v.replicas, r)
		if r.Leading && r.Term >= v.leader.GetTerm() {
			v.leader = r
		}
	}
	for _, v := range byID {
		if v.leader != nil && conditionOf(v) == waiting && !v.leaderHasMajority() {
			v.leader = nil
		}
	}
	views := slices.SortedFunc(maps.Values(byID), func(a, b *view) int { return inKeyOrder(a.Range, b.Range) })
	return keyspace.WithoutReclaimed(views, func(v *view) *keyspace.Descriptor { return adminpb.DecodeBounds(v.Range) })
}

func (v *view) isMember(r *adminpb.Replica) bool {
	return slices.ContainsFunc(v.Members, func(m *adminpb.Member) bool { return m.Replica == r.Id && m.Node == r.Node })
}

// leaderHasMajority leaves out the followers that are waiting to recover. The leader counts them
// for a second or two before it steps down, since their nodes are live.
func (v *view) leaderHasMajority() bool {
	return v.hasQuorum(func(node uint32) bool {
		if r := v.on(node); r != nil {
			return len(r.Waiting) == 0
		}
		// The leader may reach that node, though we do not.
		return !slices.Contains(v.leader.Lagging, node) && !slices.Contains(v.leader.Lost, node)
	})
}

// hasQuorum reports whether the voters on the nodes that count can decide for the range.
func (v *view) hasQuorum(counts func(node uint32) bool) bool {
	return adminpb.DecodeMembers(v.Range).HasQuorum(func(m keyspace.Member) bool { return counts(uint32(m.Node)) })
}

func inKeyOrder(a, b *adminpb.Range) int {
	directoryFirst := count(isDirectory(b)) - count(isDirectory(a))
	return cmp.Or(directoryFirst, bytes.Compare(a.Start, b.Start), cmp.Compare(b.Epoch, a.Epoch), cmp.Compare(a.Id, b.Id))
}

// on returns the replica on a node, or nil.
func (v *view) on(node uint32) *adminpb.Replica {
	if i := slices.IndexFunc(v.replicas, func(r *adminpb.Replica) bool { return r.Node == node }); i >= 0 {
		return v.replicas[i]
	}
	return nil
}

func (v *view) voters() (nodes []uint32) {
	for _, m := range v.Members {
		if !m.Learner {
			nodes = append(nodes, m.Node)
		}
	}
	return nodes
}

func (v *view) stayingVoters() int { return len(adminpb.DecodeMembers(v.Range).StayingVoters()) }

func isDirectory(r *adminpb.Range) bool { return r.Id == uint64(keyspace.DirectoryRange) }

func spanOf(r *adminpb.Range) keyspace.Span {
	return keyspace.Span{Start: string(r.Start), End: string(r.End)}
}

// names writes nodes as "n1, n4".
func names(nodes []uint32) string {
	words := make([]string, len(nodes))
	for i, n := range nodes {
		words[i] = fmt.Sprintf("n%d", n)
	}
	return strings.Join(words, ", ")
}

// Label is how a report names a range.
type Label struct {
	Range keyspace.RangeID `json:"range"` // zero for keys that no range holds
	Start string           `json:"start"`
	End   string           `json:"end"`
}

func labelOf(r *adminpb.Range) Label {
	return Label{keyspace.RangeID(r.Id), string(r.Start), string(r.End)}
}

// Name names the range for a person.
func (l Label) Name() string {
	switch span := (keyspace.Span{Start: l.Start, End: l.End}); l.Range {
	case 0:
		return "keys " + span.String()
	case keyspace.DirectoryRange:
		return "r1 (the directory)"
	default:
		return fmt.Sprintf("r%d %v", l.Range, span)
	}
}

func setOf[T comparable](items []T) map[T]bool {
	set := make(map[T]bool, len(items))
	for _, item := range items {
		set[item] = true
	}
	return set
}
