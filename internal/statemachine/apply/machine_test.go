package apply

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/statemachine/entry"
	"github.com/larchkv/larch/internal/storage/calendar"
)

var keys = []string{"a", "a\x00", "a\x00\x01", "b", "c", "d", "e", "f"}

// work runs a seed's requests, calling between before each, and returns their answers.
// Few keys and few ids make repeats, conflicts, expiries and forgotten ids common.
func work(n *node, seed uint64, between func()) (answers []string) {
	r := rand.New(rand.NewPCG(seed, 0))
	var sent []command.Request
	for i := range 600 {
		between()
		if r.IntN(4) == 0 {
			n.pass(time.Duration(r.IntN(1500)) * time.Millisecond)
		}
		k := r.IntN(len(keys))
		ops := []command.Op{
			command.StockAdd, command.StockSet, command.Reserve, command.Reserve, command.Commit, command.Release,
			command.StockGet, command.Holds, command.Extend, command.StockDel,
		}
		if k%3 == 2 {
			ops = []command.Op{command.Set, command.Del, command.Incr, command.Get, command.StockAdd, command.StockDel}
		}
		q := n.request(keys[k], command.Command{
			Op: ops[r.IntN(len(ops))], ID: fmt.Sprint(r.IntN(6)), N: 1 + r.Int64N(2), M: 1 + 4000*r.Int64N(2), Value: fmt.Sprint(i),
		})
		q.Nonce = command.Nonce{Sender: 1, Serial: uint64(i)}
		if i > 0 && r.IntN(5) == 0 {
			q = sent[i-1-r.IntN(min(i, 80))]
			q.Resent = true
		}
		sent = append(sent, q)
		answers = append(answers, fmt.Sprintf("%+v: %+v", q, n.send(q)))
	}
	return answers
}

func TestSavesCrashesAndSplitsChangeNoAnswer(t *testing.T) {
	for seed := range uint64(6) {
		want := work(newNode(t, 1<<20), seed, func() {})

		n, r := newNode(t, 1), rand.New(rand.NewPCG(seed, 1))
		got := work(n, seed, func() {
			switch m, luck := n.machines[r.IntN(len(n.machines))], r.IntN(100); {
			case luck < 10:
				must(t, m.Save())
			case luck < 20:
				m.Release()
			case luck < 22:
				must(t, n.env.Store.Flush())
			case luck < 24:
				n.crash()
			case luck >= 90:
				must(t, m.Save())
				n.compact()
			case luck < 26:
				n.split(keys[r.IntN(len(keys))])
			}
		})
		n.expectUndisturbed(seed, got, want)
	}
}

// expectUndisturbed compares the answers that n got in some work, and then its state with that of its logs.
func (n *node) expectUndisturbed(seed uint64, got, want []string) {
	t := n.t
	for i := range want {
		if got[i] != want[i] {
			t.Fatalf("seed %d, request %d:\n got %s\nwant %s", seed, i, got[i], want[i])
		}
	}

	follower := newNode(t, 1<<20)
	follower.logs = n.logs
	follower.crash()
	if got, want := n.checksums(), follower.checksums(); !maps.Equal(got, want) {
		t.Errorf("seed %d: the checksums are %v, and %v on a replica that only read the logs", seed, got, want)
	}
}

func add(id string, n int64) command.Command {
	return command.Command{Op: command.StockAdd, ID: id, N: n}
}

var (
	counts  = command.Command{Op: command.StockGet}
	reserve = command.Command{Op: command.Reserve, ID: "hold", N: 2, M: 3000}
	commit  = command.Command{Op: command.Commit, ID: "hold"}
)

func TestPiecesHaveTheWritesThatTheRestOfTheLogTook(t *testing.T) {
	leader, survivor := newNode(t, 1<<20), newNode(t, 1<<20)
	parent := leader.machines[0]
	leader.expect(leader.request("z", add("first", 5)), "5")
	leader.expect(leader.request("z", reserve), "3")
	leader.split("x")
	leader.sendTo(parent, leader.request("z", add("refused", 100)))
	leader.expect(leader.request("u", add("last", 7)), "7")

	m := survivor.machines[0]
	d := m.Meta().Range
	pieces := []Piece{
		{Descriptor: &keyspace.Descriptor{ID: 8, Span: keyspace.Span{End: "m"}}},
		{Descriptor: &keyspace.Descriptor{ID: 9, Span: keyspace.Span{Start: "t"}}},
	}
	survivor.onEvent = func(e observe.Event) {
		if e == observe.StateSaved {
			t.Error("what may never be committed was saved under the old descriptor")
		}
	}
	must(t, m.Dissolve(leader.logs[d.ID], pieces, 1))
	must(t, survivor.env.Store.Flush())
	survivor.onEvent = nil
	survivor.crash()
	survivor.expect(survivor.request("z", counts), "5/2")
	survivor.expect(survivor.request("u", counts), "7")
	survivor.expect(survivor.request("u", add("last", 7)), "7")
}

func TestASplitCutShortAtAnyStepHappensOnce(t *testing.T) {
	for _, step := range []observe.Event{observe.SplitStarting, observe.SplitStaged, observe.SplitCommitted} {
		n := newNode(t, 1<<20)
		n.expect(n.request("z", add("restock", 5)), "5")
		n.expect(n.request("z", reserve), "3")
		crashed := n.disk
		n.onEvent = func(e observe.Event) {
			if e == step { // the worst moment for somebody else's flush
				must(t, n.env.Store.Flush())
				crashed = n.disk.Copy()
			}
		}
		n.split("m")
		want := n.checksums()

		must(t, n.env.Store.Close())
		n.disk, n.onEvent = crashed, nil
		n.replay()
		if got := n.checksums(); len(n.machines) != 2 || !maps.Equal(got, want) {
			t.Errorf("after a crash at %s there are %d ranges, with checksums %v and not %v", step, len(n.machines), got, want)
		}
		n.expect(n.request("z", add("restock", 5)), "5")
		n.expect(n.request("z", counts), "5/2")
	}
}

func TestWhatWasProposedBeforeASplitIsJudgedAfterIt(t *testing.T) {
	n := newNode(t, 1<<20)
	parent := n.machines[0]
	late := entry.AdminCommand{Kind: entry.Split, Epoch: parent.Meta().Range.Epoch, Key: "f", Child: 9}
	n.split("m")
	for _, c := range []command.Command{add("id", 1), counts} {
		if reply := n.sendTo(parent, n.request("z", c)); reply.Status != command.Redirect {
			t.Errorf("the parent answered %+v for its child's key", reply)
		}
	}
	if effect := n.commit(parent, late.Append(nil, n.header(parent)), nil); !effect.Refused || !n.split("m").Refused {
		t.Error("an admin command for an old epoch, or a split at a range's start, was carried out")
	}
	n.expect(n.request("z", counts), "0")
}

func TestAHoldLastsItsTimeAndThenStaysExpired(t *testing.T) {
	n := newNode(t, 1<<20)
	n.expect(n.request("k", add("restock", 5)), "5")
	n.expect(n.request("k", reserve), "3")
	n.pass(3 * time.Second)
	n.split("k")
	n.crash()
	n.expect(n.request("k", counts), "5/2")
	if n.owner("k").Due() == 0 {
		t.Error("the range does not ask to be told the time")
	}
	n.pass(10*time.Millisecond + calendar.Grain)
	n.expect(n.request("k", counts), "5")
	n.expect(n.request("k", commit), "EXPIRED")
}

func TestAnExtendedHoldLastsItsLongestTimeAndKeepsItsID(t *testing.T) {
	extend := func(ttl time.Duration) command.Command {
		return command.Command{Op: command.Extend, ID: "hold", M: ttl.Milliseconds()}
	}
	n := newNode(t, 1<<20)
	n.expect(n.request("k", add("restock", 5)), "5")
	n.expect(n.request("k", reserve), "3")
	must(t, n.owner("k").Save())
	n.pass(2 * time.Second)
	n.expect(n.request("k", extend(5*window)), "0")
	n.expect(n.request("k", extend(time.Millisecond)), "0")
	listed := n.send(n.request("k", command.Command{Op: command.Holds, N: 9})).Results[0].Items
	if len(listed) != 1 || listed[0].M != (5*window).Milliseconds() {
		t.Errorf("the holds are %+v", listed)
	}
	n.split("k")
	must(t, n.env.Store.Flush())
	n.crash()
	n.pass(5 * window)
	n.expect(n.request("k", reserve), "3")
	n.expect(n.request("k", counts), "5/2")
	n.pass(window/100 + calendar.Grain)
	n.expect(n.request("k", counts), "5")
	n.expect(n.request("k", extend(window)), "EXPIRED")
}

func TestADeletedRecordLeavesNothingButItsIDs(t *testing.T) {
	remove := func(id string) command.Command { return command.Command{Op: command.StockDel, ID: id} }
	n := newNode(t, 1<<20)
	n.expect(n.request("k", add("restock", 5)), "5")
	n.expect(n.request("k", reserve), "3")
	n.expect(n.request("k", remove("too soon")), "INSUFFICIENT")
	must(t, n.owner("k").Save())
	n.now += 4 * time.Second // the delete's own entry brings the time
	n.expect(n.request("k", remove("delist")), "0")
	n.expect(n.request("k", add("restock", 5)), "5")
	n.expect(n.request("k", commit), "EXPIRED")
	if page := n.send(n.request("", command.Command{Op: command.Scan, N: 9})).Results[0]; len(page.Items) != 0 {
		t.Errorf("a scan lists %+v", page.Items)
	}
	n.pass(3 * window)
	if pairs, bytes := n.stored(), n.owner("k").Meta().Bytes; pairs != 0 || bytes != 0 {
		t.Errorf("%d pairs and %d bytes remain", pairs, bytes)
	}
}

func TestIDsAreKeptForTheWindowAndThenTheirSpaceIsGivenBack(t *testing.T) {
	n := newNode(t, 1<<20)
	for i := range 500 {
		n.expect(n.request("k", add(fmt.Sprint(i), 1)), fmt.Sprint(i+1))
	}
	n.pass(window)
	n.expect(n.request("k", add("0", 1)), "1")
	n.pass(2 * window)
	if pairs, due := n.stored(), n.owner("k").Due(); pairs != 1 || due != 0 {
		t.Errorf("%d pairs remain, and the range wants an entry at %v", pairs, due)
	}
	n.expect(n.request("k", add("0", 1)), "501")
}

func TestACopyThatWasHeldUpIsNeverAppliedTwice(t *testing.T) {
	for _, c := range []command.Command{add("id", 1), {Op: command.Incr, N: 1}} {
		n := newNode(t, 1<<20)
		q := n.request("k", c)
		q.Nonce = command.Nonce{Sender: 1, Serial: 1}
		n.expect(q, "1")
		for q.Resent = true; n.now < window; n.pass(window / 10) {
			n.expect(q, "1")
		}
		n.expect(q, "1")
		for range 30 {
			n.pass(window / 10)
			n.expect(q, "stale")
		}
	}
}

func TestAScanStopsAtTheRangesEndAndSaysWhereToGoOn(t *testing.T) {
	n := newNode(t, 1<<20)
	for _, key := range keys {
		n.send(n.request(key, add("id", 1)))
	}
	n.split("c")
	var got []string
	for page := (command.Result{More: true}); page.More; {
		page = n.send(n.request(page.Value, command.Command{Op: command.Scan, N: 3})).Results[0]
		for _, item := range page.Items {
			got = append(got, item.Key)
		}
	}
	if !slices.Equal(got, keys) {
		t.Errorf("got %q", got)
	}
}

func TestReadsBetweenWritesAreAnsweredAsTheyFirstWere(t *testing.T) {
	n := newNode(t, 1<<20)
	q := n.request("k", add("first", 5))
	q.Commands, q.Nonce = append(q.Commands, counts, add("second", 1), counts), command.Nonce{Sender: 1}
	must(t, q.Validate())
	answers := func() (got []int64) {
		for _, result := range n.send(q).Results {
			got = append(got, result.N)
		}
		return got
	}
	first := answers()
	n.expect(n.request("k", add("third", 10)), "16")
	if repeat := answers(); !slices.Equal(first, []int64{5, 5, 6, 6}) || !slices.Equal(repeat, []int64{5, 5, 6, 16}) {
		t.Errorf("got %v, and for the repeat %v", first, repeat)
	}
}
