package adminclient

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/routing/seeds"
	"github.com/larchkv/larch/internal/server/admin/adminpb"
)

// SearchPeriod is the longest that a node with a silent neighbour goes without asking its seeds.
const SearchPeriod = 10 * time.Second

// An inquiry is what came of asking an address for its copy of the directory.
type inquiry struct {
	dir     *adminpb.DirectoryReply
	err     error
	emptied bool // a node answers there that belongs to no cluster
}

// fetchEveryone returns a roster of every node that any node knows of. The one that a seed
// has yet to hear of may have the only current replicas, so recover cannot go by less.
func (c *Client) fetchEveryone(ctx context.Context) (*roster, error) {
	if err := c.FindCluster(ctx); err != nil {
		return nil, err
	}
	hosts := seeds.Expand(ctx, c.seeds)
	byAddr := c.inquireEverywhere(ctx, hosts)
	var dirs []*adminpb.DirectoryReply
	for _, addr := range slices.Sorted(maps.Keys(byAddr)) {
		if answer := byAddr[addr]; answer.err == nil {
			dirs = append(dirs, answer.dir)
		}
	}
	if len(dirs) == 0 {
		return nil, byAddr[hosts[0]].err
	}
	slices.SortStableFunc(dirs, func(a, b *adminpb.DirectoryReply) int { return cmp.Compare(b.Version, a.Version) })
	r := c.newRoster(dirs[0])
	r.emptied = map[uint32]bool{}
	answering, err := ownEntries(dirs)
	if err == nil {
		err = c.checkOneHistory(ctx, dirs, answering)
	}
	if err != nil {
		return nil, err
	}
	maps.Copy(r.nodes, answering)
	if i := slices.IndexFunc(dirs, func(dir *adminpb.DirectoryReply) bool { return answering[dir.Node] != nil }); i >= 0 {
		r.latest = dirs[i].Node // not one that knows of its own removal, which is on no roster
	}
	for id, n := range r.nodes {
		if answer := byAddr[n.Addr]; answering[id] == nil && answer.err != nil {
			r.absent[id], r.emptied[id] = answer.err, answer.emptied
		}
	}
	r.callRoll(ctx, seedTimeout) // taking a slow node for a dead one is dearer here than anywhere else
	return r, ctx.Err()
}

// awaitNewcomers waits until no node has only just started, if the directory has lost its majority, and reports whether it has waited.
// Such a node may have been away while others joined and took its place. It hears of those only when they next ask it.
func (r *roster) awaitNewcomers(ctx context.Context) bool {
	const madeKnown = SearchPeriod + 5*time.Second // it takes a seed two seconds to believe a node that it has not heard of
	known, _ := r.published(ctx, nil)              // a failure will show again
	directory := &adminpb.ReplicaFilter{Ranges: []uint64{uint64(keyspace.DirectoryRange)}}
	views := r.gather(ctx, known, func(uint32) *adminpb.ReplicaFilter { return directory })
	if len(views) == 0 || !isDirectory(views[0].Range) || views[0].leader != nil || conditionOf(views[0]) != majorityLost {
		return false
	}
	var waited atomic.Bool
	inParallel(r.present, func(node uint32, _ *adminpb.Summary) {
		if who, err := r.client.Identify(ctx, r.nodes[node].Addr); err == nil && who.Uptime < madeKnown {
			waited.Store(true)
			select {
			case <-time.After(madeKnown - who.Uptime):
			case <-ctx.Done():
			}
		}
	})
	return waited.Load()
}

// inquireEverywhere asks the seeds, and then each address that any answer names.
func (c *Client) inquireEverywhere(ctx context.Context, hosts []string) map[string]inquiry {
	var mu sync.Mutex
	var all sync.WaitGroup
	byAddr := map[string]inquiry{}
	var visit func(addr string) // with mu locked
	visit = func(addr string) {
		if _, asked := byAddr[addr]; asked {
			return
		}
		byAddr[addr] = inquiry{}
		all.Go(func() {
			answer := c.inquire(ctx, addr)
			mu.Lock()
			defer mu.Unlock()
			byAddr[addr] = answer
			for _, n := range answer.dir.GetNodes() {
				visit(n.Addr)
			}
		})
	}
	mu.Lock()
	for _, seed := range hosts {
		visit(seed)
	}
	mu.Unlock()
	all.Wait()
	return byAddr
}

func (c *Client) inquire(ctx context.Context, addr string) inquiry {
	ctx, cancel := context.WithTimeout(ctx, seedTimeout)
	defer cancel()
	dir, err := call(c.addressed(ctx), c, addr, seedTimeout, adminpb.AdminClient.Directory, &adminpb.DirectoryRequest{})
	if err == nil {
		return inquiry{dir: dir}
	}
	who, silence := c.Identify(ctx, addr)
	return inquiry{err: err, emptied: silence == nil && who.Cluster == 0}
}

// ownEntries returns where the nodes that answered say that they are.
func ownEntries(dirs []*adminpb.DirectoryReply) (map[uint32]*adminpb.Node, error) {
	entries := map[uint32]*adminpb.Node{}
	for _, dir := range dirs {
		i := slices.IndexFunc(dir.Nodes, func(n *adminpb.Node) bool { return n.Id == dir.Node })
		if i < 0 {
			continue // it has been removed
		}
		if other := entries[dir.Node]; other != nil && other.Addr != dir.Nodes[i].Addr {
			return nil, fmt.Errorf("n%d answers both at %s and at %s: stop the one that runs on a copy of its folder", dir.Node, other.Addr, dir.Nodes[i].Addr)
		}
		entries[dir.Node] = dir.Nodes[i]
	}
	return entries, nil
}

// checkOneHistory fails if one node that answers has refused another for its history. Their logs cannot be compared, and a copy's often looks the better.
func (c *Client) checkOneHistory(ctx context.Context, dirs []*adminpb.DirectoryReply, answering map[uint32]*adminpb.Node) error {
	for _, dir := range dirs {
		for node, incarnation := range dir.Shunned {
			if answering[node] == nil {
				continue
			}
			if who, err := c.Identify(ctx, answering[node].Addr); err != nil {
				return err
			} else if uint64(who.Store.Incarnation) == incarnation {
				return fmt.Errorf("n%d does not hear n%d, since one of their folders has run in a cluster of copies: see their logs, and stop that one", dir.Node, node)
			}
		}
	}
	return nil
}
