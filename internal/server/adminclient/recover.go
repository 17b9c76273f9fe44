package adminclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/server/admin/adminpb"
)

// recoverParallelism bounds the ranges being acted on at once.
const recoverParallelism = 64

// A condition is why a range has no leader.
type condition int

const (
	electing     condition = iota // it should get one by itself
	waiting                       // a majority is there, but too few of them may vote yet
	majorityLost                  // too few voters are left
)

func conditionOf(v *view) condition {
	voters, heard, free := v.voters(), 0, 0
	for _, node := range voters {
		if r := v.on(node); r != nil {
			heard++
			free += count(len(r.Waiting) == 0)
		}
	}
	switch majority := len(voters)/2 + 1; {
	case heard < majority:
		return majorityLost
	case free < majority:
		return waiting
	default:
		return electing
	}
}

// Action is what a Remedy does.
type Action string

const (
	// StopWaiting lets recovering replicas vote, though some members have not answered their recovery requests.
	StopWaiting Action = "stop-waiting"
	// Reform makes one survivor the range's only member. Others are then added as usual.
	Reform Action = "reform"
	// Nothing can be done, or safely done; Risk says why.
	Nothing Action = "nothing"
)

// Remedy is how to bring back one range that will not come back by itself, and at what price.
type Remedy struct {
	Label
	Why    string            `json:"why"`
	Action Action            `json:"action"`
	On     []keyspace.NodeID `json:"on"` // the nodes that act
	// KeptIndex is the end of the best log that is left. Any later entry is lost.
	KeptIndex uint64 `json:"kept_index"`
	Risk      string `json:"risk"`
}

// PlanRecovery finds the ranges that have lost their majority or whose recovering replicas
// wait for an absent member. It changes nothing.
func (c *Client) PlanRecovery(ctx context.Context) ([]Remedy, error) {
	_, plan, err := c.planRecovery(ctx)
	return plan, err
}

// PlanFurtherRecovery follows Recover. It waits until every range has a leader,
// or until those that have none have had time to show why, and plans for them.
func (c *Client) PlanFurtherRecovery(ctx context.Context) ([]Remedy, error) {
	const timeout, period = 7 * time.Second, 500 * time.Millisecond
	for deadline := time.Now().Add(timeout); time.Now().Before(deadline) && ctx.Err() == nil; {
		time.Sleep(period)
		if status, err := c.Status(ctx); err == nil && status.Unavailable == 0 {
			break
		}
	}
	return c.PlanRecovery(ctx)
}

func (c *Client) planRecovery(ctx context.Context) (*roster, []Remedy, error) {
	// Taking a slow node for a dead one is dearer here than anywhere else.
	r, err := c.fetchRoster(ctx, seedTimeout)
	if err != nil {
		return nil, nil, err
	}
	views, err := r.everything(ctx)
	return r, r.plan(views), err
}

func (r *roster) plan(views []*view) []Remedy {
	plan := []Remedy{}
	for i, v := range views {
		if v.leader != nil || conditionOf(v) == electing {
			continue
		}
		remedy := chooseRemedy(v, views[i+1:])
		remedy.Label, remedy.Why = labelOf(v.Range), r.diagnose(v).Why
		plan = append(plan, remedy)
	}
	return plan
}

// chooseRemedy chooses the remedy for v. later is the ranges that follow it in key order.
func chooseRemedy(v *view, later []*view) Remedy {
	if len(v.replicas) == 0 {
		return Remedy{Action: Nothing, Risk: "no replica is left: its keys are lost unless one of its nodes returns"}
	}
	best := slices.MaxFunc(v.replicas, func(a, b *adminpb.Replica) int {
		return cmp.Or(cmp.Compare(a.LastTerm, b.LastTerm), cmp.Compare(a.Last, b.Last), cmp.Compare(b.Node, a.Node))
	})
	remedy := Remedy{KeptIndex: best.Last}
	gone := silent(v.Range, func(node uint32) bool { return v.on(node) != nil })
	remedy.Risk = fmt.Sprintf("keeps n%d's log up to index %d; later writes, if %s acknowledged any, are lost", best.Node, best.Last, cmp.Or(names(gone), "a replica"))
	if other := overlappingRange(best.Range, later); other != nil {
		remedy.Action = Nothing
		remedy.Risk = fmt.Sprintf("its survivors missed the split that made %s, and the two would hold the same keys", labelOf(other.Range).Name())
	} else if conditionOf(v) == majorityLost {
		remedy.Action, remedy.On = Reform, []keyspace.NodeID{keyspace.NodeID(best.Node)}
	} else {
		remedy.Action = StopWaiting
		for _, r := range v.replicas {
			if len(r.Waiting) > 0 {
				remedy.On = append(remedy.On, keyspace.NodeID(r.Node))
			}
		}
		slices.Sort(remedy.On)
	}
	return remedy
}

// overlappingRange finds a range with a living replica that starts within the bounds that a survivor believes in.
func overlappingRange(believed *adminpb.Range, later []*view) *view {
	for _, other := range later {
		if isDirectory(believed) || !spanOf(believed).Contains(string(other.Start)) {
			break
		}
		if len(other.replicas) > 0 {
			return other
		}
	}
	return nil
}

// Recover carries out the remedies that an operator has confirmed. It looks
// again first, and leaves alone any range whose remedy is no longer the same:
// a node may have returned while the operator was thinking.
func (c *Client) Recover(ctx context.Context, confirmed []Remedy) error {
	r, plan, err := c.planRecovery(ctx)
	if err != nil {
		return err
	}
	current := map[keyspace.RangeID]Remedy{}
	for _, remedy := range plan {
		current[remedy.Range] = remedy
	}
	failures := make([]error, len(confirmed))
	var all errgroup.Group
	all.SetLimit(recoverParallelism)
	for i, remedy := range confirmed {
		all.Go(func() error {
			if err := r.apply(ctx, remedy, current[remedy.Range]); err != nil {
				failures[i] = fmt.Errorf("%s: %w", remedy.Name(), err)
			}
			return nil
		})
	}
	all.Wait()
	return errors.Join(failures...)
}

func (r *roster) apply(ctx context.Context, confirmed, current Remedy) error {
	if current.Action != confirmed.Action || !slices.Equal(current.On, confirmed.On) || current.KeptIndex < confirmed.KeptIndex {
		return errors.New("left alone, because its state has changed; run larch recover again")
	}
	for _, node := range confirmed.On {
		request := &adminpb.RecoverRequest{Range: uint64(confirmed.Range), Reform: confirmed.Action == Reform}
		if _, err := ask(ctx, r, uint32(node), callTimeout, adminpb.AdminClient.Recover, request); err != nil {
			return err
		}
	}
	return nil
}
