package frame_test

import (
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/larchkv/larch/internal/command"
	"github.com/larchkv/larch/internal/frame"
	"github.com/larchkv/larch/internal/keyspace"
)

func call(key string, ops ...command.Op) *command.Call {
	c := &command.Call{Request: command.Request{Key: key}}
	for _, op := range ops {
		c.Commands = append(c.Commands, command.Command{Op: op})
	}
	return c
}

// serve answers every request in a queue.
func serve(t testing.TB, requests *frame.Queue, answer func(*command.Call)) (replies frame.Queue) {
	for _, f := range requests.Frames() {
		calls, err := frame.ReadCalls(f, nil, nil)
		if err != nil {
			t.Fatal(err)
		}
		for _, c := range slices.Backward(calls) {
			answer(c)
			replies.Answer(c)
		}
	}
	return replies
}

func settle(t *testing.T, ledger *frame.Ledger, replies frame.Queue) (settled []*command.Call) {
	for _, f := range replies.Frames() {
		var err error
		if settled, err = ledger.Settle(f, settled); err != nil || len(f) > frame.MaxBytes {
			t.Fatalf("a frame of %d bytes: %v", len(f), err)
		}
	}
	return settled
}

func TestRepliesFindTheirCalls(t *testing.T) {
	const calls = 1000
	var requests frame.Queue
	ledger := frame.NewLedger(1 << 60)
	for i := range calls {
		ledger.Add(call(strings.Repeat("k", i+1), command.Get), &requests)
	}
	ledger.Take(1 << 60)
	replies := serve(t, &requests, func(c *command.Call) { c.Results = append(c.Results, command.Result{Value: c.Key}) })
	settled := settle(t, ledger, replies)
	if len(requests.Frames()) < 2 || len(settled) != calls-1 || ledger.Len() != 0 {
		t.Fatalf("%d frames settled %d calls and left %d", len(requests.Frames()), len(settled), ledger.Len())
	}
	for _, c := range settled {
		if c.Results[0].Value != c.Key {
			t.Fatal("a call got another's reply")
		}
	}
}

func TestManyReadsOfALargeValueFitInAFrame(t *testing.T) {
	var requests frame.Queue
	ledger := frame.NewLedger(0)
	ledger.Add(call("k", slices.Repeat([]command.Op{command.Get}, command.MaxCommands)...), &requests)
	want := slices.Repeat([]command.Result{{Value: strings.Repeat("v", command.MaxValueBytes)}}, command.MaxCommands)
	want[0], want[7] = command.Result{N: 1}, command.Result{Found: true}
	replies := serve(t, &requests, func(c *command.Call) { c.Results = slices.Clone(want) })
	if !reflect.DeepEqual(settle(t, ledger, replies)[0].Results, want) {
		t.Fatal("the results changed on their way")
	}
}

func TestSweepSparesYoungCalls(t *testing.T) {
	var requests frame.Queue
	ledger, old, young := frame.NewLedger(5), call("a", command.Get), call("b", command.Get)
	ledger.Add(old, &requests)
	first := ledger.Sweep()
	ledger.Add(young, &requests)
	if got := slices.Concat(first, ledger.Sweep()); len(first) > 0 || !slices.Equal(got, []*command.Call{old}) || ledger.Len() != 1 {
		t.Fatalf("two sweeps took %v", got)
	}
}

func FuzzReadCalls(f *testing.F) {
	var seed frame.Queue
	seed.AddRequest(1, &call("k", command.Incr, command.Get).Request)
	seed.AddRequest(2, &command.Request{Key: "k", Commands: []command.Command{{Op: command.Reserve, ID: "h", N: 1, M: 9}}})
	f.Add(seed.Frames()[0])
	f.Fuzz(func(t *testing.T, input []byte) {
		calls, _ := frame.ReadCalls(input, nil, nil)
		for _, c := range calls {
			_ = c.Validate()
			var q frame.Queue
			q.AddRequest(c.Tag, &c.Request)
			again, err := frame.ReadCalls(q.Frames()[0], nil, nil)
			if err != nil || len(again) != 1 || again[0].Tag != c.Tag || !reflect.DeepEqual(again[0].Request, c.Request) {
				t.Fatalf("%+v did not survive encoding: %v", c.Request, err)
			}
		}
	})
}

func FuzzSettle(f *testing.F) {
	var seed frame.Queue
	seed.AddReply(0, &command.Reply{Results: []command.Result{{Items: []command.Item{{Key: "k"}}}}})
	seed.AddReply(1, &command.Reply{Results: []command.Result{{Value: "v"}, {Value: "v"}}})
	seed.AddReply(2, &command.Reply{Status: command.Elsewhere, Range: keyspace.Founding(2, []keyspace.Member{{Node: 1}})})
	f.Add(seed.Frames()[0])
	f.Fuzz(func(t *testing.T, input []byte) {
		var requests frame.Queue
		ledger := frame.NewLedger(0)
		for n := 1; n <= 3; n++ {
			ledger.Add(call("k", slices.Repeat([]command.Op{command.Get}, n)...), &requests)
		}
		settled, _ := ledger.Settle(input, nil)
		if len(settled)+ledger.Len() != 3 {
			t.Fatalf("of 3 calls, %d are settled and %d wait", len(settled), ledger.Len())
		}
		for _, c := range settled {
			if c.Status == command.Done && len(c.Results) != len(c.Commands) {
				t.Fatalf("%d results for %d commands", len(c.Results), len(c.Commands))
			}
		}
	})
}
