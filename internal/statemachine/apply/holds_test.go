package apply

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/statemachine/entry"
	"github.com/larchkv/larch/internal/statemachine/holds"
	"github.com/larchkv/larch/internal/statemachine/rules"
	"github.com/larchkv/larch/internal/storage/calendar"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// liveHold is all that a plain model need know of one.
type liveHold struct {
	quantity int64
	deadline time.Duration
}

// listed returns all of a key's holds, page by page.
func (n *node) listed(key string) (ids []string, pages int) {
	c := command.Command{Op: command.Holds, N: 1 << 20}
	for more := true; more; pages++ {
		page := n.send(n.request(key, c)).Results[0]
		for _, item := range page.Items {
			ids, c.ID = append(ids, item.Key), item.Key
		}
		c.ID, more = cmp.Or(page.Value, c.ID), page.More
	}
	return ids, pages
}

// One replica is read all the time, and so settles its rows. Its follower is never read.
func TestHoldsAgreeWithAPlainModel(t *testing.T) {
	const onHand = 1 << 30
	for seed := range uint64(12) {
		n, r := newNode(t, 1<<20), rand.New(rand.NewPCG(seed, 4))
		model, sold := map[string]map[string]liveHold{}, map[string]int64{}
		for _, key := range keys {
			model[key] = map[string]liveHold{}
			n.send(n.request(key, add("restock", onHand)))
		}
		follower := newNode(t, 0)
		for step := range 2000 {
			key, ttl := keys[r.IntN(1+r.IntN(len(keys)))], []int64{1, 1000, 1 + r.Int64N(5000), 1 + r.Int64N(8*window.Milliseconds())}[r.IntN(4)]
			live := model[key]
			maps.DeleteFunc(live, func(_ string, h liveHold) bool { return calendar.Round(h.deadline) < n.now })
			ids := slices.Sorted(maps.Keys(live))
			c := command.Command{ID: fmt.Sprint(step), M: ttl}
			switch luck := r.IntN(200); {
			case luck < 60:
				c.Op, c.N = command.Reserve, 1+r.Int64N(3)
				live[c.ID] = liveHold{c.N, rules.Deadline(&c, n.now, formats.V9)}
				n.send(n.request(key, c))
			case luck < 110 && len(ids) > 0:
				c.Op, c.ID = []command.Op{command.Extend, command.Extend, command.Commit, command.Release}[r.IntN(4)], ids[r.IntN(len(ids))]
				n.expect(n.request(key, c), "0")
				h := live[c.ID]
				delete(live, c.ID)
				if c.Op == command.Extend {
					live[c.ID] = liveHold{h.quantity, max(h.deadline, rules.Deadline(&c, n.now, formats.V9))}
				} else if c.Op == command.Commit {
					sold[key] += h.quantity
				}
			case luck < 120 && len(ids) > 0: // which may leave the row as it was
				old := ids[r.IntN(len(ids))]
				c.Op, c.N = command.Reserve, live[old].quantity
				live[c.ID] = liveHold{c.N, rules.Deadline(&c, n.now, formats.V9)}
				delete(live, old)
				n.send(command.Request{Key: key, Commands: []command.Command{{Op: command.Release, ID: old}, c}, Stamp: tickAt(n.now)})
			case luck < 140:
				n.pass(time.Duration(r.Int64N(int64(time.Second))))
			case luck < 142:
				n.pass(3 * window) // beyond which what has expired is forgotten too
			case luck < 143:
				n.split(key)
			case luck < 150:
				must(t, n.owner(key).Save())
				n.compact()
			case luck < 154:
				n.warm()
			default:
				var held int64
				for _, h := range live {
					held += h.quantity
					if due := n.owner(key).Due(); due == 0 || due > calendar.Round(h.deadline)-n.now+time.Second {
						t.Fatalf("seed %d, step %d: the range wants an entry in %v, and a hold is due in %v", seed, step, due, h.deadline-n.now)
					}
				}
				got := n.send(n.request(key, counts)).Results[0]
				scanned := n.send(n.request(key, command.Command{Op: command.Scan, N: 1})).Results[0].Items[0]
				if listed, _ := n.listed(key); got.N != onHand-sold[key] || got.Held != held || scanned.M != held || !slices.Equal(listed, ids) {
					t.Fatalf("seed %d, step %d: %q has %d held, %d in a scan, by %v; want %d, by %v", seed, step, key, got.Held, scanned.M, listed, held, ids)
				}
			}
			if step%20 == 19 { // often, since later writes would hide a difference
				follower.catchUp(n)
				if !maps.Equal(n.checksums(), follower.checksums()) {
					t.Fatalf("seed %d, step %d: a follower differs", seed, step)
				}
			}
		}
		n.pass(11 * window)
		if pairs := n.stored(); pairs != len(keys) {
			t.Errorf("seed %d: %d pairs remain of %d rows, whose holds have all expired untouched", seed, pairs, len(keys))
		}
	}
}

func hold(id string, ttl time.Duration) command.Command {
	return command.Command{Op: command.Reserve, ID: id, N: 1, M: ttl.Milliseconds()}
}

// Each request leaves the settled row as it was, while the saved one still counts the first hold and is older than the index.
func TestReplicasAgreeAfterARequestThatChangesOnlyARowsIndex(t *testing.T) {
	for name, commands := range map[string][]command.Command{
		"an extension":               {{Op: command.Extend, ID: "1", M: 5000}},
		"one hold for another":       {{Op: command.Release, ID: "1"}, hold("new", 5*time.Second)},
		"a sale that is made up for": {{Op: command.Commit, ID: "1"}, add("return", 1), hold("new", 5*time.Second)},
	} {
		n, follower := newNode(t, 1<<20), newNode(t, 0)
		n.expect(n.request("k", add("restock", 9)), "9")
		for i, ttl := range []time.Duration{time.Second, 3 * time.Second, 4 * time.Second} {
			n.send(n.request("k", hold(fmt.Sprint(i), ttl)))
		}
		n.pass(2 * time.Second)
		q := command.Request{Key: "k", Commands: commands, Stamp: tickAt(n.now)}
		must(t, q.Validate())
		n.send(q)
		n.expect(n.request("k", add("more", 1)), "10")
		follower.catchUp(n)
		if !maps.Equal(n.checksums(), follower.checksums()) {
			t.Errorf("after %s, a follower differs", name)
		}
	}
}

func TestALookUpThatAnExtensionOvertakesShowsNoExpiry(t *testing.T) {
	n := newNode(t, 1<<20)
	n.expect(n.request("k", add("restock", 5)), "5")
	n.expect(n.request("k", reserve), "3")
	m := n.owner("k")
	must(t, m.Save())
	// No event lies between the look-up and its use, so this moves the clock alone, as an extension and then time would have.
	n.onEvent = func(observe.Event) { m.shared.clock.Add(int64(window)) }
	call := &command.Call{Request: n.request("k", counts)}
	if outcome, err := m.Shared().Read(call, true); outcome != Found || err != nil || call.Results[0].Held != 2 {
		t.Errorf("got %v, %v: %+v", outcome, err, call.Results)
	}
}

func TestAForgottenIDDoesNotReturnWithALongerWindow(t *testing.T) {
	n := newNode(t, 1<<20)
	n.expect(n.request("k", add("id", 1)), "1")
	n.pass(3 * window)
	m, calls := n.owner("k"), []*command.Call{{Request: n.request("k", add("id", 1))}}
	header := n.header(m)
	header.Ticks = header.Ticks.WithWindow(10 * window)
	n.commit(m, entry.AppendWrites(nil, header, calls), calls)
	if calls[0].Results[0].N != 2 {
		t.Errorf("a replica that has yet to merge its runs answers %+v", calls[0].Reply)
	}
}

func TestHoldsAreListedAmongManyThatHaveEnded(t *testing.T) {
	const ids = 6*command.MaxPageItems + 1
	n := newNode(t, 1<<20)
	n.send(n.request("k", add("~restock", ids)))
	var want []string
	for i := range ids {
		id, ttl := fmt.Sprintf("%06d", i), time.Second
		if i == 0 || i == ids/3-1 || i == ids/3 || i == ids-1 {
			want, ttl = append(want, id), time.Hour
		}
		n.send(n.request("k", hold(id, ttl)))
	}
	n.pass(2 * time.Second)
	if got, pages := n.listed("k"); !slices.Equal(got, want) || pages != 1 {
		t.Errorf("%d pages list %v, not %v", pages, got, want)
	}
}

func TestAPageOfAScanSettlesFewRowsFromTheirIndexes(t *testing.T) {
	n := newNode(t, 1<<20)
	const rows = 2*maxSettled + 1
	for i := range rows {
		key := fmt.Sprintf("k%04d", i)
		n.expect(n.request(key, add("restock", 2)), "2")
		n.expect(n.request(key, hold("short", time.Second)), "1")
		n.expect(n.request(key, hold("long", time.Hour)), "0")
	}
	n.pass(2 * time.Second)
	var sizes []int
	for page := (command.Result{More: true, Value: "k"}); page.More; {
		page = n.send(n.request(page.Value, command.Command{Op: command.Scan, N: rows})).Results[0]
		sizes = append(sizes, len(page.Items))
		if slices.ContainsFunc(page.Items, func(item command.Item) bool { return item.M != 1 }) {
			t.Errorf("page %d has a row that does not hold one", len(sizes))
		}
	}
	if want := []int{maxSettled, maxSettled, 1}; !slices.Equal(sizes, want) {
		t.Errorf("the pages have %v rows, not %v", sizes, want)
	}
}

func TestOnFullDisksOnlyWhatFreesSomethingLeavesADedupRecord(t *testing.T) {
	n := newNode(t, 1<<20)
	n.send(n.request("plain", command.Command{Op: command.Set, Value: "x"}))
	n.expect(n.request("old", add("restock", 5)), "5")
	n.expect(n.request("k", add("restock", 5)), "5")
	n.expect(n.request("k", reserve), "3")
	n.expect(n.request("k", hold("dropped", time.Hour)), "2")
	n.full = true
	send := func(key string, op command.Op, id, want string) {
		t.Helper()
		n.now++
		q := n.request(key, command.Command{Op: op, ID: id})
		q.Nonce, q.Resent = command.Nonce{Sender: 1, Serial: uint64(n.now)}, true
		n.expect(q, want)
	}
	send("k", command.Commit, "hold", "0")
	send("k", command.StockDel, "while held", command.DiskFull.String())
	send("k", command.Release, "dropped", "0")
	send("old", command.StockDel, "delist", "0")
	send("plain", command.Del, "", "0")

	before := n.stored()
	send("k", command.Commit, "hold", "0")
	send("old", command.StockDel, "delist", "0")
	send("k", command.Release, "never made", command.DiskFull.String())
	send("old", command.StockDel, "again", command.DiskFull.String())
	send("plain", command.Del, "", command.DiskFull.String())
	if after := n.stored(); after != before {
		t.Errorf("%d pairs became %d", before, after)
	}
	n.expect(n.request("k", counts), "3")
}

// A row that has lain idle until its first hold was forgotten is counted afresh from its index, whose names have only whole milliseconds.
func TestARecountWithinAMillisecondOfAnExpiryKeepsEveryLiveHold(t *testing.T) {
	hold := func(id string, quantity int64, ttl time.Duration) command.Command {
		return command.Command{Op: command.Reserve, ID: id, N: quantity, M: ttl.Milliseconds()}
	}
	lapsing := hold("lapsing", 10, 3*window)
	expiry := calendar.Round(rules.Deadline(&lapsing, 0, formats.V9))
	for past, want := range map[time.Duration]string{-1: "1000/110", 0: "1000/110", 1: "1000/100", time.Millisecond - 1: "1000/100", time.Millisecond: "1000/100"} {
		n := newNode(t, 1<<20)
		for _, c := range []command.Command{add("restock", 1000), hold("abandoned", 1, time.Second), lapsing, hold("order", 100, time.Hour)} {
			n.send(n.request("k", c))
		}
		n.pass(expiry + past)
		n.expect(n.request("k", counts), want)
	}
}

func TestImpossibleCountsStopTheNodeInEveryBuild(t *testing.T) {
	for count, held := range map[int64]int64{5: -1, -math.MaxInt64: 1} {
		func() {
			defer func() {
				if recover() == nil {
					t.Errorf("a row was written with %d of %d held", held, count)
				}
			}()
			newNode(t, 1<<20).machines[0].changeRow("k", rules.Row{}, rules.Row{Kind: rules.Stock, Count: count, Held: held})
		}()
	}
}

func TestOnFullDisksEachCommandOfARequestIsJudgedByItself(t *testing.T) {
	n := newNode(t, 1<<20)
	n.expect(n.request("k", add("restock", 5)), "5")
	n.expect(n.request("k", reserve), "3")
	n.full = true
	send := func(nonce uint64, resent bool, want string, commands ...command.Command) {
		t.Helper()
		reply := n.send(command.Request{Key: "k", Commands: commands, Stamp: tickAt(n.now), Nonce: command.Nonce{Sender: 1, Serial: nonce}, Resent: resent})
		var got []command.Status
		for i := range commands {
			got = append(got, reply.StatusOf(i))
		}
		if fmt.Sprint(got) != want {
			t.Errorf("request %d: got %v, want %s", nonce, got, want)
		}
	}
	extend, unknown := command.Command{Op: command.Extend, ID: reserve.ID, M: 1}, command.Command{Op: command.Release, ID: "unknown"}
	before := n.stored()
	send(1, false, "[done disk full done disk full]", extend, unknown, extend, add("delivery", 1))
	send(2, false, "[disk full disk full]", unknown, unknown)
	if after := n.stored(); after != before {
		t.Errorf("%d pairs became %d", before, after)
	}
	send(3, true, "[done disk full]", extend, unknown)
	send(4, false, "[disk full done done]", unknown, commit, command.Command{Op: command.StockDel, ID: "delist"})
	n.full = false
	send(3, false, "[done disk full]", extend, unknown) // the first copy, which its caller was told would never apply
	n.expect(n.request("k", command.Command{Op: command.Commit, ID: unknown.ID}), "NOHOLD")
	n.expect(n.request("k", counts), "0")
}

func TestARowThatWasStoredWithImpossibleCountsIsAnError(t *testing.T) {
	for _, row := range []rules.Row{
		{Kind: rules.Stock, Count: math.MinInt64},
		{Kind: rules.Stock, Count: 5, Held: -1, Due: time.Hour},
		{Kind: rules.Stock, Count: -math.MaxInt64, Held: 6, Due: time.Hour},
		{Kind: rules.Stock, Count: -25, Held: 24},
		{Kind: rules.Stock, Count: 5, Held: 2},
	} {
		n := newNode(t, 1<<20)
		m := n.machines[0]
		m.meta.Clock = time.Second
		m.trees.Put(statedb.Rows, []byte("k"), row.Append(nil))
		if got, err := m.row("k"); err == nil {
			t.Errorf("%+v was read as %+v", row, got)
		}
	}
}

func TestARowOfAnUnknownKindIsAnError(t *testing.T) {
	for _, kind := range []rules.Kind{rules.Missing, rules.Stock + 1} {
		if row, err := rules.DecodeRow([]byte{byte(kind), 2, 0}); err == nil {
			t.Errorf("it was read as %+v", row)
		}
	}
}

func TestAStoredHoldThatIsLargerThanItsRowIsAnError(t *testing.T) {
	for _, op := range []command.Op{command.Commit, command.Release, command.Extend} {
		n := newNode(t, 1<<20)
		n.send(n.request("k", add("restock", 5)))
		n.send(n.request("k", command.Command{Op: command.Reserve, ID: "h", N: 2, M: time.Hour.Milliseconds()}))
		m := n.machines[0]
		m.name = statedb.Name(nil, "k", "h")
		m.putHold(holds.Hold{Outcome: rules.Outcome{Op: command.Reserve, N: 3, Fate: rules.Live}, Expiry: m.meta.Clock + time.Hour})
		if err := m.write(&command.Call{Request: n.request("k", command.Command{Op: op, ID: "h", M: 1})}); err == nil {
			t.Errorf("%v took it as it stood", op)
		}
	}
}

func TestAnIndexThatHoldsMoreThanItsRowIsAnError(t *testing.T) {
	m := newNode(t, 1<<20).machines[0]
	row := rules.Row{Kind: rules.Stock, Count: 5, Held: 2, Due: time.Millisecond, Indexed: true}
	hold := holds.Hold{Outcome: rules.Outcome{Op: command.Reserve, N: 3, Fate: rules.Live}, Expiry: calendar.Grain}
	if err := m.holds.Add("k", &row, hold); err != nil {
		t.Fatal(err)
	}
	m.meta.Clock = time.Hour
	if got, err := m.settle("k", row); err == nil {
		t.Errorf("the row was settled as %+v", got)
	}
}

func TestALongHoldAllowsForACrystalFromFormat10(t *testing.T) {
	n := stocked(t, "k").switchedToFormat10()
	n.send(n.request("k", command.Command{Op: command.Reserve, ID: "h", N: 1, M: (24 * time.Hour).Milliseconds()}))
	for i, wait := range []time.Duration{24*time.Hour + 8*time.Second, time.Second} {
		n.pass(wait)
		if held := n.send(n.request("k", counts)).Results[0].Held; held != int64(1-i) {
			t.Errorf("at %v, %d are held", n.now, held)
		}
	}
}
