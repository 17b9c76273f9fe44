package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/cluster/placement"
	"github.com/larchkv/larch/internal/ops/adminpb"
	"github.com/larchkv/larch/internal/server/core"
)

func (s service) SetNodeState(ctx context.Context, request *adminpb.NodeStateRequest) (*adminpb.NodeStateReply, error) {
	m, err := member(ctx, s.Core)
	if err != nil {
		return nil, err
	}
	if request.State > uint32(directory.Removed) {
		return nil, refusal(fmt.Errorf("there is no node state %d", request.State))
	}
	if request.Turn <= 0 {
		return nil, refusal(errUnknownRequest)
	}
	turn := directory.Turn{
		Number: request.Turn, Node: keyspace.NodeID(request.Node), State: directory.State(request.State),
	}
	reply := &adminpb.NodeStateReply{}
	err = await(ctx, func(done func(error)) {
		setState(m, turn, request.SurviveLess, func(err error) {
			if errors.Is(err, directory.ErrConflict) || errors.Is(err, directory.ErrGuard) {
				reply.NextTurn, err = m.Directory.NextTurn(), nil
			}
			done(err)
		})
	})
	if err != nil {
		return nil, err
	}
	return reply, nil
}

// setState makes its checks within the turn, since drains that begin together have each passed the caller's check.
func setState(m *core.Member, turn directory.Turn, mayLessenSurvival bool, done func(error)) {
	m.Directory.TakeTurn(turn, func(err error) {
		isDispensable := false
		if err == nil && turn.State == directory.Draining {
			isDispensable, err = checkDrain(m.Directory, turn.Node, mayLessenSurvival)
		}
		if err != nil {
			done(err)
			return
		}
		m.SetStateIf(turn.Guard(), turn.Node, turn.State, isDispensable, done)
	})
}

// checkDrain says why a node cannot be drained, which is also the first step of its removal. Otherwise it reports
// whether the node is to be marked as dispensable.
func checkDrain(d *directory.Directory, leaver keyspace.NodeID, mayLessenSurvival bool) (isDispensable bool, _ error) {
	fleet, others := d.Fleet(), 0
	for _, n := range fleet.Nodes {
		if n.ID != leaver && n.State == directory.Active {
			others++
		}
	}
	n, _ := fleet.Node(leaver)
	if n.ID == leaver && n.State == directory.Active && others < fleet.Replicas {
		return false, fmt.Errorf("%w: each range needs %d, and only %d besides n%d are active; add a node first",
			errTooFewNodes, fleet.Replicas, others, leaver)
	}
	loss := fleet.CheckLeaving(leaver)
	isMember := func(r *keyspace.Descriptor) bool { _, is := r.On(leaver); return is }
	switch {
	case n.Dispensable || mayLessenSurvival && d.Formats().Active >= formats.V12:
		return true, nil
	case loss == nil || n.Gone && !slices.ContainsFunc(d.Ranges(), isMember): // ranges have lost that survival already
		return false, nil
	case !mayLessenSurvival:
		return false, loss
	case !placement.WouldSpare(fleet, leaver):
		return false, directory.ErrDispensableNeedsUpgrade
	}
	return false, nil
}

// overruled returns an objection, unless it is only that ranges would survive less, and the operator means that.
func overruled(objection error, mayLessenSurvival bool) error {
	if mayLessenSurvival && errors.Is(objection, directory.ErrSurvivesLess) {
		return nil
	}
	return objection
}
