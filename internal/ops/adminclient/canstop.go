package adminclient

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"strings"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/ops/adminpb"
)

// ErrNoSuchNode reports a name that stands for no node.
var ErrNoSuchNode = errors.New("is no node of this cluster")

// StopVerdict says whether some nodes can be stopped together without stopping a range.
type StopVerdict struct {
	Nodes   []keyspace.NodeID `json:"nodes"`
	CanStop bool              `json:"can_stop"`
	Ranges  []Dependant       `json:"ranges"` // that cannot do without the nodes; the directory range too
}

// Dependant is a range that would have no majority without the nodes of a StopVerdict.
type Dependant struct {
	Label
	Why string `json:"why"`
}

// CanStop finds out whether every range would keep a working majority without the named nodes.
// A name is a node's id or address, or a host, which stands for all the nodes on it. The answer reserves nothing.
func (c *Client) CanStop(ctx context.Context, names ...string) (*StopVerdict, error) {
	r, err := c.fetchRoster(ctx, rosterTimeout)
	if err != nil {
		return nil, err
	}
	stopping, err := r.resolve(names)
	if err != nil {
		return nil, err
	}
	// The directory's list shows a range even if none of its replicas answers.
	published, err := r.published(ctx, nil)
	if err != nil {
		return nil, err
	}
	published = slices.DeleteFunc(published, func(d *adminpb.Range) bool { return !hasMemberOn(d, stopping) })

	verdict := &StopVerdict{Ranges: r.dependants(ctx, published, stopping)}
	verdict.CanStop = len(verdict.Ranges) == 0
	for _, node := range stopping {
		verdict.Nodes = append(verdict.Nodes, keyspace.NodeID(node))
	}
	return verdict, ctx.Err()
}

// resolve returns the nodes that some names stand for, in order.
func (r *roster) resolve(names []string) ([]uint32, error) {
	named := map[uint32]bool{}
	for _, name := range names {
		found := false
		for id, n := range r.nodes {
			host, _, _ := net.SplitHostPort(n.Addr)
			aliases := []string{fmt.Sprint(id), fmt.Sprint("n", id), n.Addr, host}
			if slices.ContainsFunc(aliases, func(alias string) bool { return strings.EqualFold(alias, name) }) {
				named[id], found = true, true
			}
		}
		if !found {
			return nil, fmt.Errorf("%q %w: give an id, address or host as larch status shows it", name, ErrNoSuchNode)
		}
	}
	return slices.Sorted(maps.Keys(named)), nil
}

// dependants returns the ranges that need the stopping nodes at each of a few looks. One look is not enough:
// under load a sound follower is behind now and then, and a leadership in transit is seen at neither end.
func (r *roster) dependants(ctx context.Context, published []*adminpb.Range, stopping []uint32) []Dependant {
	clearedAt := map[uint64]uint64{} // by range, the epoch in which it was seen not to need them
	for look := 0; ; look++ {
		dependants := []Dependant{}
		for _, v := range r.examine(ctx, published, nil, stopping) {
			switch why := r.whyNeeded(v, stopping); {
			case why == "":
				clearedAt[v.Id] = v.Epoch
			case clearedAt[v.Id] != v.Epoch:
				dependants = append(dependants, Dependant{labelOf(v.Range), why})
			}
		}
		if len(dependants) == 0 || look == furtherLooks || pause(ctx) != nil {
			return dependants
		}
	}
}

// whyNeeded says why a range cannot do without the stopping nodes, or returns "" if it can.
func (r *roster) whyNeeded(v *view, stopping []uint32) string {
	if !hasMemberOn(v.Range, stopping) {
		return ""
	}
	var able []uint32
	var whys []string
	members := adminpb.DecodeMembers(v.Range)
	for i, m := range v.Members {
		if stops := slices.Contains(stopping, m.Node); stops && m.Learner {
			members.Members[i].Learner, members.Members[i].Joining = false, true // as it may be by the time that it stops
		} else if !stops && !m.Learner {
			if why := r.whyCannotStandIn(v, m, stopping); why != "" {
				whys = append(whys, fmt.Sprintf("n%d %s", m.Node, why))
			} else {
				able = append(able, m.Node)
			}
		}
	}
	isPromoting := members.IsJoint() && !adminpb.DecodeMembers(v.Range).IsJoint()
	// The voters that such learners replace may have left by then, and may be the able ones.
	for i, m := range members.Members {
		if isPromoting && len(members.StayingVoters()) > r.wanted && slices.Contains(able, uint32(m.Node)) {
			members.Members[i].Leaving = true
		}
	}
	isAble := func(m keyspace.Member) bool { return slices.Contains(able, uint32(m.Node)) }
	switch lacking := members.Tally(isAble).Lacks(); {
	case lacking > 0:
		shortfall := fmt.Sprintf("it would have %d of the %d voters that it needs", len(able), len(able)+lacking)
		return strings.Join(append(whys, shortfall), "; ")
	case !r.inTouchWithEachOther(able, members):
		return names(able) + " do not hear each other"
	case v.leader == nil:
		return "it has no leader to say which replicas are current"
	}
	return ""
}

// whyCannotStandIn says why a voter cannot be counted on to make a majority, if it cannot.
func (r *roster) whyCannotStandIn(v *view, m *adminpb.Member, stopping []uint32) string {
	if why := r.memberTrouble(v, m); why != "" {
		return why
	}
	switch node := r.present[m.Node]; {
	case node.Leaving:
		return "is shutting down"
	case node.Stalled:
		return "has a stalled disk"
	case node.Full:
		return "has a nearly full disk"
	case v.on(m.Node).GetLast() < v.leader.GetTruncated():
		return "needs a snapshot"
	case node.DeadLink && !r.leavesRelay(stopping):
		return "has a dead link, which no other node would be left to bridge"
	}
	return ""
}

// leavesRelay reports whether a node whose links all work would still run, and so could take messages round a dead one.
func (r *roster) leavesRelay(stopping []uint32) bool {
	for id, node := range r.present {
		if !node.DeadLink && !slices.Contains(stopping, id) {
			return true
		}
	}
	return false
}

// inTouchWithEachOther reports whether one of some present nodes could lead a quorum of some members among them.
func (r *roster) inTouchWithEachOther(nodes []uint32, members *keyspace.Descriptor) bool {
	hears := func(a, b uint32) bool { return slices.Contains(r.present[a].InTouch, b) }
	return slices.ContainsFunc(nodes, func(leader uint32) bool {
		return members.HasQuorum(func(m keyspace.Member) bool {
			other := uint32(m.Node)
			return other == leader || slices.Contains(nodes, other) && hears(leader, other) && hears(other, leader)
		})
	})
}

func hasMemberOn(d *adminpb.Range, nodes []uint32) bool {
	return slices.ContainsFunc(d.Members, func(m *adminpb.Member) bool { return slices.Contains(nodes, m.Node) })
}
