package adminclient

import (
	"context"
	"sync"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/server/admin/adminpb"
)

// This file is for a caller that is itself a node. It has the directory, so it needs no roll call.

// presume returns a roll on which every node that is wanted counts as present.
func (c *Client) presume(cluster uint64, fleet *directory.Fleet, wanted func(keyspace.NodeID) bool) *roll {
	r := &roll{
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

// TrafficReports takes the pulse of every node that answers in time.
func (c *Client) TrafficReports(ctx context.Context, cluster uint64, fleet *directory.Fleet, timeout time.Duration) map[keyspace.NodeID]*adminpb.TrafficReport {
	r := c.presume(cluster, fleet, func(keyspace.NodeID) bool { return true })
	var mu sync.Mutex
	pulses := map[keyspace.NodeID]*adminpb.TrafficReport{}
	inParallel(r.nodes, func(id uint32, _ *adminpb.Node) {
		if pulse, err := ask(ctx, r, id, timeout, adminpb.AdminClient.ReportTraffic, &adminpb.Empty{}); err == nil {
			mu.Lock()
			defer mu.Unlock()
			pulses[keyspace.NodeID(id)] = pulse
		}
	})
	return pulses
}

// Inspect asks one range's members about it, and says what is wrong with it, if anything is.
func (c *Client) Inspect(ctx context.Context, cluster uint64, fleet *directory.Fleet, d *keyspace.Descriptor) (Range, Trouble) {
	r := c.presume(cluster, fleet, func(node keyspace.NodeID) bool {
		_, member := d.On(node)
		return member
	})
	ctx, cancel := context.WithTimeout(ctx, rollCallTimeout)
	defer cancel()
	v := r.gather(ctx, []*adminpb.Range{adminpb.EncodeRange(d)}, func(uint32) *adminpb.ReplicaFilter {
		return &adminpb.ReplicaFilter{Ranges: []uint64{uint64(d.ID)}}
	})[0]
	return describe(v), r.diagnose(v)
}
