package client

import (
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/sched"
	larchpb "github.com/larchkv/larch/proto"
)

// NodesAfter returns the addresses that a client has once it has taken some pages of the topology.
func NodesAfter(c *Client, pages ...*larchpb.TopologyResponse) map[keyspace.NodeID]string {
	t := topology{client: c, nodes: map[keyspace.NodeID]string{}, epochs: map[keyspace.NodeID]int64{}}
	for _, page := range pages {
		t.take(page)
	}
	return t.nodes
}

// Readdress has a client dial the nodes elsewhere, until their records change.
func Readdress(c *Client, addresses map[keyspace.NodeID]string) { c.links.setAddresses(addresses) }

// WithRouterRuntime has a client await its answers by another clock.
func WithRouterRuntime(rt sched.Runtime) Option { return func(o *options) { o.routerRuntime = rt } }
