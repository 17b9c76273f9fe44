package adminclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/ops/adminpb"
)

const drainPollPeriod = 500 * time.Millisecond

// ErrRemovedAlready refuses to drain a node that has been removed.
var ErrRemovedAlready = errors.New("has been removed already")

// DrainProgress is how far a node is from having nothing. Its counts include the directory range.
type DrainProgress struct {
	Node    keyspace.NodeID `json:"node"`
	Total   int             `json:"total"` // ranges that it was a member of
	Left    int             `json:"left"`
	Leaders int             `json:"leaders"`
	Moving  int             `json:"moving"` // of those left, the ones that are on their way
	// Obstacle is what keeps some of them where they are, if anything is seen to.
	Obstacle string `json:"obstacle,omitempty"`
}

// Drain moves every replica off a node, live or not, and reports progress until none is left.
// It gives up once none has left for ProgressTimeout; the node then stays draining.
// If the other nodes are too few to take over, or ranges would survive less without the node, it changes nothing.
func (c *Client) Drain(ctx context.Context, node keyspace.NodeID, report func(DrainProgress)) error {
	r, err := c.fetchRoster(ctx, rosterTimeout)
	if err != nil {
		return err
	}
	if slices.Contains(r.removed, uint32(node)) {
		return fmt.Errorf("n%d %w", node, ErrRemovedAlready)
	}
	if r.nodes[uint32(node)] == nil {
		return fmt.Errorf("the cluster has no node n%d; larch status lists them", node)
	}
	if why := r.shortage(uint32(node)); why != "" {
		return fmt.Errorf("cannot drain n%d: %s", node, why)
	}
	// The node that takes the request checks this too, but it expects the nodes that have just gone down to come back.
	if loss := r.fleet().CheckLeaving(node); loss != nil && !c.MayLessenSurvival {
		p, err := c.drainProgress(ctx, node, false)
		if isLostAlready := r.present[uint32(node)] == nil && err == nil && p.Left == 0; !isLostAlready {
			return fmt.Errorf("cannot drain n%d: %w", node, loss)
		}
	}
	if err := c.SetNodeState(ctx, node, directory.Draining); err != nil {
		return err
	}
	return c.awaitDrained(ctx, node, report)
}

func (c *Client) awaitDrained(ctx context.Context, node keyspace.NodeID, report func(DrainProgress)) error {
	total, least := 0, math.MaxInt
	for deadline := time.Now().Add(c.ProgressTimeout); ; {
		look, cancel := context.WithTimeout(ctx, max(time.Until(deadline), seedTimeout))
		p, err := c.drainProgress(look, node, false)
		if err == nil && p.Left == 0 { // a copy that is behind may lack a learner that is about to be promoted
			p, err = c.drainProgress(look, node, true)
		}
		cancel()
		if err != nil {
			return fmt.Errorf("n%d goes on draining: %w", node, err)
		}
		total = max(total, p.Left)
		p.Total = total
		report(p)
		switch {
		case p.Left == 0:
			return nil
		case p.Left < least:
			least, deadline = p.Left, time.Now().Add(c.ProgressTimeout)
		case time.Now().After(deadline):
			why := cmp.Or(p.Obstacle, fmt.Sprintf("none has left for %v; run this again to go on waiting", c.ProgressTimeout))
			return fmt.Errorf("n%d still has %d replicas, and goes on draining: %s", node, p.Left, why)
		}
		select {
		case <-time.After(drainPollPeriod):
		case <-ctx.Done():
			return fmt.Errorf("n%d goes on draining: %w", node, ctx.Err())
		}
	}
}

func (c *Client) drainProgress(ctx context.Context, node keyspace.NodeID, caughtUp bool) (DrainProgress, error) {
	p := DrainProgress{Node: node}
	r, err := c.fetchRoster(ctx, rosterTimeout)
	if err != nil {
		return p, err
	}
	r.caughtUp = caughtUp
	published, err := r.published(ctx, nil)
	if err != nil {
		return p, err
	}
	id := uint32(node)
	isMember := func(d *adminpb.Range) bool {
		return slices.ContainsFunc(d.Members, func(m *adminpb.Member) bool { return m.Node == id })
	}
	// The directory may be behind the replicas either way, so both are asked, and the later epoch counts.
	filter := &adminpb.ReplicaFilter{SharedWith: []uint32{id}}
	for _, d := range published {
		if isMember(d) {
			filter.Ranges = append(filter.Ranges, d.Id)
		}
	}
	views := r.gather(ctx, published, func(uint32) *adminpb.ReplicaFilter { return filter })
	for _, v := range views {
		if !isMember(v.Range) {
			continue
		}
		p.Left++
		p.Leaders += count(v.leader.GetNode() == id)
		p.Moving += count(len(v.Members) > r.wanted)
		if p.Obstacle == "" {
			p.Obstacle = r.drainObstacle(v, id)
		}
	}
	if unable := r.unable(id); p.Obstacle == "" && p.Left > 0 && p.Moving == 0 && len(unable) > 0 {
		p.Obstacle = "nothing is moving, and the copysets that would take over may need " + names(unable) + ", down or full"
	}
	if loss := r.fleet().CheckLeaving(node); loss != nil && p.Left > 0 && p.Moving == 0 && !c.MayLessenSurvival {
		p.Obstacle = loss.Error()
	}
	if why := r.shortage(id); why != "" && p.Left > 0 {
		p.Obstacle = why
	}
	return p, ctx.Err()
}

// unable lists the active nodes, but for one, that can take no replica.
func (r *roster) unable(leaver uint32) (nodes []uint32) {
	for id, n := range r.nodes {
		if s := r.present[id]; id != leaver && n.State == directory.Active.String() && (s == nil || s.Full || s.Stalled) {
			nodes = append(nodes, id)
		}
	}
	slices.Sort(nodes)
	return nodes
}

// shortage says why the other nodes cannot take over from one, if they cannot.
func (r *roster) shortage(leaver uint32) string {
	able := -len(r.unable(leaver))
	for id, n := range r.nodes {
		able += count(id != leaver && n.State == directory.Active.String())
	}
	if able >= r.wanted {
		return ""
	}
	return fmt.Sprintf("each range needs %d nodes, and only %d others are up, active and have disk space; add a node first", r.wanted, able)
}

// drainObstacle says what keeps a range from leaving a node, if anything does.
func (r *roster) drainObstacle(v *view, leaver uint32) string {
	// A range that has only just left may be known from the leaver's stale replica alone. Its other nodes are up.
	voterDown := slices.ContainsFunc(v.voters(), func(node uint32) bool { return r.present[node] == nil })
	if v.leader == nil && voterDown && conditionOf(v) != electing {
		return r.diagnose(v).String()
	}
	for _, m := range v.Members {
		if m.Node != leaver && r.present[m.Node] == nil {
			return fmt.Sprintf("%s cannot spare a replica while n%d is down", labelOf(v.Range).Name(), m.Node)
		}
	}
	return ""
}
