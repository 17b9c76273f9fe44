package adminclient

import (
	"context"
	"sync"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/ops/adminpb"
)

// This file is for a caller that is itself a node. It has the directory, so it need not fetch a roster.

// assumeRoster returns a roster on which every node that is wanted counts as present.
func (c *Client) assumeRoster(cluster uint64, fleet *directory.Fleet, wanted func(keyspace.NodeID) bool) *roster {
	r := &roster{
		client: c, cluster: cluster, wanted: fleet.Replicas,
		nodes: map[uint32]*adminpb.Node{}, present: map[uint32]*adminpb.Summary{}, absent: map[uint32]error{},
	}
	for _, n := range fleet.Nodes {
		if id := uint32(n.ID); n.State != directory.Removed && wanted(n.ID) {
			r.nodes[id], r.present[id] = &adminpb.Node{Id: id, Addr: n.Addr}, &adminpb.Summary{}
		}
	}
	return r
}

// TrafficReports returns the traffic of every node that answers in time.
func (c *Client) TrafficReports(ctx context.Context, cluster uint64, fleet *directory.Fleet, timeout time.Duration) map[keyspace.NodeID]*adminpb.TrafficReport {
	r := c.assumeRoster(cluster, fleet, func(keyspace.NodeID) bool { return true })
	var mu sync.Mutex
	reports := map[keyspace.NodeID]*adminpb.TrafficReport{}
	inParallel(r.nodes, func(id uint32, _ *adminpb.Node) {
		if report, err := ask(ctx, r, id, timeout, adminpb.AdminClient.ReportTraffic, &adminpb.Empty{}); err == nil {
			mu.Lock()
			defer mu.Unlock()
			reports[keyspace.NodeID(id)] = report
		}
	})
	return reports
}

// Inspect asks one range's members about it, and says what is wrong with it, if anything is.
func (c *Client) Inspect(ctx context.Context, cluster uint64, fleet *directory.Fleet, d *keyspace.Descriptor) (Range, Trouble) {
	r := c.assumeRoster(cluster, fleet, func(node keyspace.NodeID) bool {
		_, member := d.On(node)
		return member
	})
	ctx, cancel := context.WithTimeout(ctx, rosterTimeout)
	defer cancel()
	v := r.gather(ctx, []*adminpb.Range{adminpb.EncodeRange(d)}, func(uint32) *adminpb.ReplicaFilter {
		return &adminpb.ReplicaFilter{Ranges: []uint64{uint64(d.ID)}}
	})[0]
	return describe(v), r.diagnose(v)
}
