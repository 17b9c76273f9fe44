package router_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/routing/router"
)

// unfilteredLeader answers a sweep as a leader of format 10 does, which knows no filters. Its one key has an event at
// each time, and is sold out by every fifth.
type unfilteredLeader struct{}

func (unfilteredLeader) Locate(*command.Request) *keyspace.Descriptor { return nil }
func (unfilteredLeader) Cancel(router.Ticket)                         {}

func (unfilteredLeader) Start(c *command.Call, _ time.Duration) router.Ticket {
	onHandAt := func(at command.LogicalTime) int64 { return int64(at % 5) }
	sweep, _ := command.DecodeSweep(c.Commands[0].Value)
	var page command.Result
	for sweep.Key = "k"; sweep.After < sweep.To && int64(len(page.Items)) < c.Commands[0].N; {
		sweep.After++
		e := command.Event{Key: "k", Time: sweep.After, OnHand: onHandAt(sweep.After)}
		e.OnHandDelta = e.OnHand - onHandAt(sweep.After-1)
		page.Items = append(page.Items, e.Item())
	}
	page.More, page.Value = sweep.After < sweep.To, sweep.Encode()
	c.Results = []command.Result{page}
	c.Finish(command.Done)
	return router.Ticket{}
}

func TestAFilterHoldsThoughTheLeaderIgnoresIt(t *testing.T) {
	soldOut, _ := command.Crosses(0)
	for _, limit := range []int64{1, 2, 100} {
		var times []int64
		for cursor := (command.Cursor{Sweep: command.Sweep{From: 1, To: 14, After: 1}}); cursor.To != 0; {
			call := &command.Call{Request: cursor.FeedRequest(limit, soldOut)}
			router.Gather(unfilteredLeader{}, call, 1<<20, nil)
			for _, it := range call.Results[0].Items {
				times = append(times, it.N)
			}
			cursor, _ = cursor.Next(&call.Results[0])
		}
		if want := []int64{5, 6, 10, 11}; !slices.Equal(times, want) {
			t.Errorf("%d at a time, the events are those of %v, not %v", limit, times, want)
		}
	}
}

func TestALeaderOfTheLastReleaseIsNamedAsTheCauseOfItsRefusal(t *testing.T) {
	list, source := command.Command{Op: command.CartScan, N: 1}, command.Command{Op: command.CartSource, N: 1, M: 1}
	const oldLeader = "the leader of its range runs an earlier release"
	for _, c := range []struct {
		key          string
		command      command.Command
		reason, want string
	}{
		{"a", list, "unknown operation 97: the client may be newer than this node", oldLeader},
		{"", list, "a key must be 1 to 1024 bytes long, not 0", oldLeader},
		{"a", source, "unknown operation 71: the client may be newer than this node", oldLeader},
		{"a", source, "sourcing needs format 11", "sourcing needs format 11"},
	} {
		w := newWorld(router.Config{}, func(_ keyspace.NodeID, call *command.Call) {
			call.Reason = c.reason
			call.Finish(command.Invalid)
		})
		o := w.call(c.key, c.command.Op)
		o.Commands[0] = c.command
		w.Submit([]*command.Call{&o.Call})
		if o.want(t, command.Invalid); !strings.Contains(o.Reason, c.want) {
			t.Errorf("after %q, the caller is told %q", c.reason, o.Reason)
		}
	}
}
