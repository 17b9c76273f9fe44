package adminclient

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/ops/adminpb"
)

// ErrInitialized reports that Init found nothing left to do.
var ErrInitialized = directory.ErrInitialized

// DefaultReplicas is how many replicas a range gets in a local cluster of that many nodes.
func DefaultReplicas(nodes int) int {
	if nodes < 3 {
		return 1
	}
	return 3
}

// Identity is what a node says of itself.
type Identity struct {
	directory.Profile
	PID   int
	Ready bool // it is a member, and takes commands

	Format    uint64        // see peer.Format
	Uptime    time.Duration // of the process
	MovedFrom string        // where its folder had last run, if the process began at another address
	// WaitsAsCopy says that its folder is a copy, so that it is not the node which the Profile names.
	WaitsAsCopy bool
	Removed     bool // it has heard that it was removed, and so will never be ready
	Retired     bool // see directory.Cache.Retired
}

// Identify asks one node who it is.
func (c *Client) Identify(ctx context.Context, addr string) (Identity, error) {
	reply, err := call(ctx, c, addr, seedTimeout, adminpb.AdminClient.Identify, &adminpb.Empty{})
	if err != nil {
		return Identity{}, err
	}
	profile, err := adminpb.DecodeProfile(reply.Profile)
	return Identity{
		Profile: profile, PID: int(reply.Pid), Ready: reply.Ready,
		Format: reply.Profile.GetFormat(), Uptime: time.Duration(reply.UptimeNs), MovedFrom: reply.MovedFrom,
		WaitsAsCopy: reply.WaitsAsCopy, Removed: reply.Removed, Retired: reply.Retired,
	}, err
}

// AwaitListening waits until each of the client's nodes answers, member or not. They must be of one format.
func (c *Client) AwaitListening(ctx context.Context) error {
	formats := map[uint64]bool{}
	for _, addr := range c.seeds {
		for {
			who, err := c.Identify(ctx, addr)
			if err == nil {
				formats[who.Format] = true
				break
			}
			if errors.Is(err, ErrRefused) || pause(ctx) != nil {
				return err
			}
		}
	}
	if len(formats) > 1 {
		return adminpb.ErrOtherFormat
	}
	return nil
}

// Init bootstraps a cluster on the client's nodes, or finishes a bootstrap that was interrupted.
// Without an id window in the settings, the cluster gets the longest that any of the nodes was started with.
// It waits until every node has heard all of its seeds.
//
// With zero replicas it takes the default, and then refuses a cluster that has too few nodes for it, seeds included.
// That is most likely one machine of a larger cluster, which is being provisioned again on a new disk.
func (c *Client) Init(ctx context.Context, settings directory.Settings) (directory.BootstrapPlan, error) {
	var nodes []directory.Bootstrapper
	leastNodes := 0
	if settings.Replicas == 0 {
		settings.Replicas, leastNodes = 3, 3
	}
	for _, addr := range c.seeds {
		nodes = append(nodes, remoteNode{ctx, c, addr, &leastNodes})
	}
	return directory.Init(nodes, settings, rand.Uint64())
}

// remoteNode is a directory.Bootstrapper at the other end of a connection.
type remoteNode struct {
	ctx    context.Context
	client *Client
	addr   string
	// leastNodes is asked only of the first node to be prepared, so that a refusal leaves none bound to the plan.
	leastNodes *int
}

func (n remoteNode) Profile() (directory.Profile, error) {
	who, err := n.client.Identify(n.ctx, n.addr)
	return who.Profile, err
}

func (n remoteNode) Prepare(plan directory.BootstrapPlan) error {
	request := &adminpb.PrepareRequest{Plan: plan.Append(nil), LeastNodes: uint32(*n.leastNodes)}
	var objection error
	for {
		_, err := call(n.ctx, n.client, n.addr, callTimeout, adminpb.AdminClient.Prepare, request)
		if err == nil {
			*n.leastNodes = 0
			return nil
		}
		if objection == nil || hasTimeLeft(n.ctx) {
			objection = err
		}
		if errors.Is(err, ErrRefused) || pause(n.ctx) != nil {
			return objection
		}
	}
}

// hasTimeLeft reports whether a call that has just failed was not cut short by ctx. gRPC can notice a deadline
// a moment before the context does.
func hasTimeLeft(ctx context.Context) bool {
	deadline, limited := ctx.Deadline()
	return ctx.Err() == nil && (!limited || time.Now().Before(deadline))
}

func (n remoteNode) Bootstrap(cluster uint64) error {
	_, err := call(n.ctx, n.client, n.addr, callTimeout, adminpb.AdminClient.Bootstrap, &adminpb.BootstrapRequest{Cluster: cluster})
	return err
}
