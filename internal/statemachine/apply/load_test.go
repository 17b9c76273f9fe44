package apply

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/statemachine/entry"
)

// load makes a request that sets each of the keys to one count.
func (n *node) load(id string, count int64, keys ...string) command.Request {
	var rows []byte
	for _, key := range keys {
		rows = command.AppendLoadRow(rows, key, count)
	}
	q := n.request(keys[0], command.Command{Op: command.StockLoad, ID: id, Value: string(rows), End: keys[len(keys)-1]})
	must(n.t, q.Validate())
	return q
}

func TestALoadAppliesOnceThoughASplitPartsItsRows(t *testing.T) {
	n := newNode(t, 1<<20)
	n.split("y")
	n.expect(n.request("n", counts), "0")
	n.expect(n.load("take", 5, "a", "n", "z"), "2")
	n.expect(n.request("z", counts), "0")
	n.expect(n.request("n", add("sale", -1)), "4")

	n.split("m")
	n.crash()
	repeat := n.load("take", 5, "a", "n", "z")
	n.expect(repeat, "2")
	repeat.Commands[0].If = command.IfEqual
	n.expect(repeat, "2")
	n.expect(n.request("n", counts), "4")

	n.expect(n.load("take", 6, "a", "n", "z"), "CONFLICT")
	n.expect(n.request("a", add("take", 1)), "CONFLICT")
	n.expect(n.request("a", command.Command{Op: command.Release, ID: "take"}), "CONFLICT")
	n.expect(n.request("a", reserve), "3")
	n.expect(n.load(reserve.ID, 6, "a"), "CONFLICT")
}

func TestALoadIsItsStockTakesOneByOne(t *testing.T) {
	loaded, single, r := newNode(t, 1), newNode(t, 1<<20), rand.New(rand.NewPCG(1, 2))
	for i := range 500 {
		id, key := fmt.Sprint(i), keys[r.IntN(len(keys))]
		other := []command.Command{{Op: command.Del}, {Op: command.Del}, {Op: command.Set}, {Op: command.Reserve, ID: id + "r", N: 2, M: 3000}}[r.IntN(4)]
		for _, n := range []*node{loaded, single} {
			n.pass(300 * time.Millisecond)
			n.send(n.request(key, other))
		}
		if r.IntN(3) == 0 {
			must(t, loaded.machines[0].Save())
		}
		if i < 50 { // while keys are free to come and go
			continue
		}
		from := r.IntN(len(keys))
		some, count, condition := keys[from:from+1+r.IntN(len(keys)-from)], r.Int64N(5), command.IfEqual*command.Condition(r.IntN(2))
		q := loaded.load(id, count, some...)
		q.Commands[0].If = condition
		first, again := loaded.send(q).Results[0], loaded.send(q).Results[0]
		for j, key := range some {
			want := single.send(single.request(key, command.Command{Op: command.StockSet, ID: id, N: count, If: condition})).Results[0].Code
			if first.RowCode(j) != want || again.RowCode(j) != want {
				t.Fatalf("load %d, %q: got %v and then %v, want %v", i, key, first.RowCode(j), again.RowCode(j), want)
			}
		}
		read := loaded.request(key, counts)
		if got, want := fmt.Sprint(loaded.send(read)), fmt.Sprint(single.send(read)); got != want {
			t.Fatalf("after load %d, %q is %s and not %s", i, key, got, want)
		}
	}
	if got, want := loaded.machines[0].Meta().Bytes, single.machines[0].Meta().Bytes; got != want {
		t.Errorf("the range counts %d bytes, not %d", got, want)
	}
	follower := newNode(t, 1<<20)
	follower.logs = loaded.logs
	follower.crash()
	if !maps.Equal(loaded.checksums(), follower.checksums()) {
		t.Error("a replica that only read the log differs")
	}
}

func TestASparseLoadFindsRowsBeyondItsScan(t *testing.T) {
	n := newNode(t, 1)
	n.send(n.request("b", command.Command{Op: command.Set, Value: strings.Repeat("x", 1000)}))
	n.expect(n.request("c", add("restock", 5)), "5")
	n.expect(n.request("c", reserve), "3")
	must(t, n.machines[0].Save())
	if res := n.send(n.load("take", 1, "a", "b", "c", "d")).Results[0]; res.N != 4 ||
		res.RowCode(0) != command.OK || res.RowCode(1) != command.WrongType || res.RowCode(2) != command.Insufficient || res.RowCode(3) != command.OK {
		t.Errorf("%+v", res)
	}
}

func TestALoadWithADeadlineAppliesOnceHoweverLateItComes(t *testing.T) {
	const deadline = 1000 * window
	for _, lost := range []time.Duration{0, deadline / 2} { // by the range's clock
		n := newNode(t, 1<<20)
		load := func(id string) command.Result {
			m, calls := n.owner("a"), []*command.Call{{Request: n.load(id, 5, "a", "n")}}
			calls[0].Commands[0].If, calls[0].Commands[0].M = command.IfInTime, int64(tickAt(deadline))
			s := n.header(m)
			s.Elapsed = max(n.now-lost-m.Meta().Clock, 0)
			n.commit(m, entry.AppendWrites(nil, s, calls), calls)
			return calls[0].Results[0]
		}
		load("take")
		n.expect(n.request("n", add("sold out", -5)), "0")
		for _, n.now = range []time.Duration{3 * window, deadline / 2, deadline, deadline + 1, deadline + 3*window, 2 * deadline} {
			if res := load("take"); res.N != 2 && (res.Code != command.Expired || n.now <= deadline) {
				t.Errorf("at %v a copy got %+v", n.now, res)
			}
			n.expect(n.request("n", counts), "0")
			n.stored()
			n.crash()
		}
		if res, pairs := load("never sent"), n.stored(); res.Code != command.Expired || pairs != 2 {
			t.Errorf("a late load got %+v, and %d pairs remain of two rows", res, pairs)
		}
	}
}

func TestADeadlineOutlastsANewGenerationOfTicks(t *testing.T) {
	const day = 24 * time.Hour
	n := newNode(t, 1<<20)
	n.switchedToFormat10()
	reading := ticks.Founding(window)
	load := func(id string, deadline time.Duration) command.Code {
		m, calls := n.owner("a"), []*command.Call{{Request: n.load(id, 5, id)}}
		calls[0].Commands[0].If, calls[0].Commands[0].M = command.IfInTime, int64(tickAt(deadline))
		calls[0].Stamp = reading.Now
		n.commit(m, entry.AppendWrites(nil, entry.Header{Ticks: reading}, calls), calls)
		return calls[0].Results[0].Code
	}
	for id, deadline := range map[string]time.Duration{"sent": 30 * day, "forgotten": day} {
		load(id, deadline)
		n.expect(n.request(id, add("sold out", -5)), "0")
	}
	reading.Now = tickAt(2 * day)
	load("forgotten", day)

	const left = 28 * day
	var counted time.Duration
	for i, since := range []time.Duration{0, day, 2 * day, left, left + time.Second} {
		if i%2 == 0 {
			reading = reading.NextGeneration()
		}
		reading.Now, counted = reading.Now.Add(since-counted), since
		want := []command.Code{command.OK, command.OK, command.Expired}
		if since > left {
			want[0], want[1] = command.Expired, command.Expired
		}
		got := []command.Code{load("sent", 30*day), load(fmt.Sprint("unsent", since), 30*day), load("forgotten", day)}
		if !slices.Equal(got, want) {
			t.Errorf("after %v the loads got %v, not %v", since, got, want)
		}
		n.expect(n.request("sent", counts), "0")
		n.expect(n.request("forgotten", counts), "0")
		n.stored()
		n.crash()
	}
	if got := load("kept", 40*day); got != command.OK {
		t.Errorf("a load with days left got %v", got)
	}
	reading = reading.NextGeneration()
	n.owner("a").meta.NoteLoss(reading.Now.Generation())
	if got := load("lost", 40*day); got != command.Expired {
		t.Errorf("a load whose record a recovery may have lost got %v", got)
	}
}

func TestALoadCheckNamesMissingRowsAndTellsOfALoss(t *testing.T) {
	n := newNode(t, 1<<20)
	n.send(n.request("b", command.Command{Op: command.Set, Value: strings.Repeat("x", 1000)})) // which ends the scan
	n.expect(n.request("a", add("restock", 0)), "0")
	n.expect(n.request("d", add("restock", 5)), "5")
	check := n.load("check", 1, "a", "aa", "b", "c", "d")
	check.Commands[0].Op = command.LoadCheck
	if res := n.send(check).Results[0]; res.N != 5 || res.Value != "\x00\x01\x00\x01" || res.Shortfall != 9 {
		t.Errorf("in format 9: %+v", res)
	}
	n.switchedToFormat10()
	n.owner("a").meta.NoteLoss(2)
	if res := n.send(check).Results[0]; res.Held != 2 || res.Shortfall != 10 {
		t.Errorf("after a loss in format 10: %+v", res)
	}
}

func TestAGuardedStockTakeSeesASaleThatMovedOnlyTheShortfall(t *testing.T) {
	n := newNode(t, 1<<20).switchedTo(formats.V11)
	explain := func(id string, expected int64) string {
		c := command.Command{Op: command.StockSet, ID: id, N: 3, If: command.IfEqual, M: expected}
		res := n.send(n.request("k", c)).Results[0]
		return res.Code.String() + " " + res.Explain(&c)
	}
	sell := func(id string) {
		n.expect(n.request("k", command.Command{Op: command.StockAdd, ID: id, N: -5, Force: true}), "0")
	}
	require := func(got, want string) {
		if t.Helper(); !strings.HasPrefix(got, want) {
			t.Errorf("got %q, want %q", got, want)
		}
	}
	sell("a")
	require(explain("early", -5), "MISMATCH the count is not")
	require(explain("blind", 0), "OK") // as 377cd68f applies it
	sell("b")

	n.switchedTo(formats.V12)
	require(explain("early", -5), "MISMATCH the count is not") // a repeat invents no count
	require(explain("late", 0), "MISMATCH the count is -2,")
	require(explain("far", math.MaxInt64), "MISMATCH the count is -2,")
	require(explain("right", -2), "OK")
	require(explain("late", 0), "MISMATCH the count is -2,")
	n.expectReplayToAgree()
}
