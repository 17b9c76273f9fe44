package apply

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/statemachine/carts"
	"github.com/larchkv/larch/internal/statemachine/entry"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// withLines returns a command whose lines are pairs of a key and a quantity.
func withLines(op command.Op, version int64, pairs ...any) command.Command {
	c := command.Command{Op: op, N: version}
	for i := 0; i < len(pairs); i += 2 {
		line := command.Line{Key: pairs[i].(string), Quantity: int64(pairs[i+1].(int))}
		c.Value += string(command.AppendLines(nil, line))
	}
	if op == command.CartReserve {
		c.M = time.Hour.Milliseconds()
	}
	return c
}

// drive does what a driver would until a cart is settled, and returns how many steps that took.
// The writes to some keys may meet a full disk.
func (n *node) drive(cart string, onFullDisks ...string) (steps int) {
	for ; steps < 30; steps++ {
		loaded, err := n.owner(cart).loadCart(cart)
		must(n.t, err)
		var r carts.Record
		if must(n.t, r.Decode(cart, string(loaded.Append(nil, cart, formats.V11)))); r.Settled() {
			break
		}
		note := carts.Note{Step: r.Step}
		for i, it := range r.Items {
			if it.Owed {
				write := command.Command{Op: command.CartLine, ID: cart, Value: string(r.WriteTo(i).Append(nil))}
				n.full = slices.Contains(onFullDisks, it.Key)
				note.Add(i, carts.ReplyOf(&n.send(n.request(it.Key, write)).Results[0]))
				n.full = false
			}
		}
		for later := range r.LaterKeys() {
			if later.IsEmpty(&n.send(n.request(later.Key, command.Command{Op: command.StockGet})).Results[0]) {
				note.Empty.Add(later.Index)
			}
		}
		n.send(n.request(cart, command.Command{Op: command.CartNote, Value: string(note.Append(nil))}))
	}
	return steps
}

// expectOfCart sends a command, drives its cart, and checks the answer to a repeat.
func (n *node) expectOfCart(cart string, c command.Command, want string) {
	n.t.Helper()
	n.send(n.request(cart, c))
	n.drive(cart)
	n.expect(n.request(cart, c), want)
}

func stocked(t *testing.T, keys ...string) *node {
	n := newNode(t, 1<<20)
	for _, key := range keys {
		n.split(key)
		n.expect(n.request(key, command.Command{Op: command.StockAdd, ID: "first", N: 100}), "100")
	}
	return n
}

func TestARecordFarBehindALinesFloorCatchesUpInOneStep(t *testing.T) {
	n := stocked(t, "k")
	ahead := carts.Write{Step: command.LogicalTimeOf(24 * time.Hour)}
	n.send(n.request("k", command.Command{Op: command.CartLine, ID: "other", Value: string(ahead.Append(nil))}))
	n.send(n.request("cart", withLines(command.CartReserve, 1, "k", 2)))
	if steps := n.drive("cart"); steps != 2 {
		t.Errorf("it took %d steps, and not one that was too old and one that was granted", steps)
	}
	n.expect(n.request("k", command.Command{Op: command.StockGet}), "100/2")
}

func TestLinesAreListedAmongTheHoldsOnPagesOfAnySize(t *testing.T) {
	n := stocked(t, "k")
	for _, cart := range []string{"a", "c", "d", "e", "g"} {
		n.expectOfCart(cart, withLines(command.CartReserve, 1, "k", 2), "0")
	}
	n.expectOfCart("e", command.Command{Op: command.CartRelease}, "0")
	for _, hold := range []string{"b", "d", "f"} {
		n.send(n.request("k", command.Command{Op: command.Reserve, ID: hold, N: 1, M: 1000}))
	}
	list := func(limit int64) (text string) {
		for c := (command.Command{Op: command.Holds, N: limit}); ; {
			page := n.send(n.request("k", c)).Results[0]
			for _, it := range page.Items {
				if text, c.ID = text+fmt.Sprint(it.Key, it.N), it.Key; it.M == command.EndsWithCart {
					text += "*"
				}
			}
			if !page.More {
				return text
			}
		}
	}
	for limit := range int64(7) {
		if got := list(limit + 1); got != "a2*b1c2*d3*f1g2*" {
			t.Errorf("pages of %d list %s", limit+1, got)
		}
	}
	n.pass(2 * time.Second)
	if got := list(3); got != "a2*c2*d2*g2*" {
		t.Errorf("once the single holds have expired, it lists %s", got)
	}
	n.expect(n.request("k", command.Command{Op: command.StockGet}), "100/8")
	n.expect(n.request("k", command.Command{Op: command.StockStatus, ID: "a"}), fmt.Sprint(int(command.IDHeld)))
	n.expect(n.request("k", command.Command{Op: command.Release, ID: "a"}), "CONFLICT")
	n.expect(n.request("k", command.Command{Op: command.Release, ID: "h"}), "0")
	n.expect(n.request("k", command.Command{Op: command.Reserve, ID: "h", N: 1, M: 1}), "RELEASED")
	n.expect(n.request("k", command.Command{Op: command.StockDel, ID: "x"}), "INSUFFICIENT")
}

func TestTheTTLOfARefusedFirstVersionDoesNotCount(t *testing.T) {
	n := stocked(t, "k")
	n.expectOfCart("cart", withLines(command.CartReserve, 1, "k", 101), "INSUFFICIENT")
	brief := withLines(command.CartReserve, 2, "k", 1)
	brief.M = 1000
	n.expectOfCart("cart", brief, "0")
	n.pass(2 * time.Second)
	n.expectOfCart("cart", brief, "EXPIRED")
}

func TestOneEntryEndsOnlyAFewLargeCartsAndAnyNumberOfSmallOnes(t *testing.T) {
	n := stocked(t, "k")
	var lines []any
	for i := range command.MaxCartLines {
		lines = append(lines, fmt.Sprintf("%01000d", i), 1)
	}
	var releases []*command.Call
	for i := range 20 {
		reserve := withLines(command.CartReserve, 1, "k", 1)
		if i%2 == 0 {
			reserve = withLines(command.CartReserve, 1, lines...)
		}
		name := fmt.Sprint("cart", i)
		n.send(n.request(name, reserve))
		releases = append(releases, &command.Call{Request: n.request(name, command.Command{Op: command.CartRelease})})
	}
	m := n.owner("cart")
	must(t, m.Save())
	n.commit(m, entry.AppendWrites(nil, n.header(m), releases), releases)
	if m.UnsavedBytes() > 2*maxRecordBytes {
		t.Errorf("the entry has written %d bytes", m.UnsavedBytes())
	}
	for i, call := range releases {
		if putOff, mayBe := call.Status == command.Overloaded, i%2 == 0 && i > 0; putOff && !mayBe {
			t.Errorf("the release of cart %d was put off", i)
		}
	}
	follower := newNode(t, 0)
	if follower.catchUp(n); !maps.Equal(follower.checksums(), n.checksums()) {
		t.Error("a follower has put off other commands")
	}
}

func TestARefusedAdjustmentLeavesItsKeysAsTheyWere(t *testing.T) {
	n := stocked(t, "k")
	n.send(n.request("plain", command.Command{Op: command.Set, Value: "v"}))
	n.expectOfCart("t1", withLines(command.StockAdjust, 0, "k", -101, "new", 101), "INSUFFICIENT")
	onPlain := withLines(command.StockAdjust, 0, "k", -101, "plain", 1, "new", 1)
	n.expectOfCart("t2", onPlain, "WRONGTYPE")
	if text := n.send(n.request("t2", onPlain)).Results[0].Explain(&onPlain); !strings.HasSuffix(text, "(line 2)") {
		t.Errorf("the refusal does not name its line: %s", text)
	}
	n.expectOfCart("t3", withLines(command.StockAdjust, 0, "k", math.MaxInt64-99, "new", 1), "ERR")
	n.expect(n.request("k", command.Command{Op: command.StockGet}), "100")
	if n.send(n.request("new", command.Command{Op: command.Exists})).Results[0].Found {
		t.Error("a credit that was never made has left a record")
	}
}

func TestATokenReachesNoCartWithLinesOutsideItsPrefix(t *testing.T) {
	n := stocked(t, "s1/k", "s2/k")
	n.expectOfCart("s1/cart", withLines(command.CartReserve, 1, "s1/k", 1, "s2/k", 1), "0")
	for _, op := range []command.Op{command.CartGet, command.CartRelease, command.CartCommit} {
		n.expect(n.request("s1/cart", command.Command{Op: op, N: 1, Expect: "s1/"}), "forbidden")
	}
	n.expectOfCart("s1/cart", command.Command{Op: command.CartCommit, N: 1, Expect: "s"}, "0")
}

// A commit that is refused leaves no trace in its cart, so only its nonce can bar a copy that was held up.
func TestALateCopyOfARefusedCommitSellsNothing(t *testing.T) {
	n := stocked(t, "k")
	first := n.request("cart", command.Command{Op: command.CartCommit, N: 1})
	first.Nonce = command.Nonce{Sender: 1, Serial: 1}
	second := first
	second.Resent = true
	n.expect(second, "NOHOLD")
	n.expectOfCart("cart", withLines(command.CartReserve, 1, "k", 1), "0")
	n.expect(first, "NOHOLD")
}

func TestAChangeThatMeetsAFullDiskIsUndoneAndSpendsNoVersion(t *testing.T) {
	n := stocked(t, "k", "l")
	n.expectOfCart("cart", withLines(command.CartReserve, 1, "k", 1), "0")
	change := withLines(command.CartReserve, 2, "k", 5, "l", 5)
	brief := change
	brief.M = 1
	for _, cart := range []string{"cart", "fresh"} {
		n.send(n.request(cart, brief))
		n.pass(time.Second)
		n.drive(cart, "l")
	}
	n.expect(n.request("k", command.Command{Op: command.StockGet}), "100/1")
	if n.send(n.request("fresh", command.Command{Op: command.CartGet})).Results[0].Found {
		t.Error("a cart is left of an attempt that was never applied")
	}
	n.expectOfCart("cart", change, "0")
	n.expect(n.request("l", command.Command{Op: command.StockGet}), "100/5")
}

func TestFinishedCartsGiveAllTheirSpaceBackAlikeOnEveryReplica(t *testing.T) {
	n := stocked(t, "k")
	for i := range 200 {
		cart := fmt.Sprint("cart", i)
		n.expectOfCart(cart, withLines(command.CartReserve, 1, "k", 1), "0")
		if i%50 == 0 {
			n.stored()
		}
		n.expectOfCart(cart, command.Command{Op: command.CartRelease}, "0")
	}
	n.pass(window)
	n.expect(n.request("cart0", withLines(command.CartReserve, 1, "k", 1)), "RELEASED")
	n.pass(4 * window)
	if pairs := n.stored(); pairs != 1 {
		t.Errorf("%d rows and ids are left", pairs)
	}
	for _, m := range n.machines {
		if m.trees.Has(statedb.Carts) {
			t.Errorf("the tree of carts of %v still takes space", m.Meta().Range)
		}
	}
	follower := newNode(t, 0)
	if follower.catchUp(n); !maps.Equal(follower.checksums(), n.checksums()) {
		t.Error("a replica that has compacted nothing differs")
	}
}

func TestAShelfKeepsNoCopyOfAPlainValue(t *testing.T) {
	n := oneStore(t)
	n.run("note", command.Command{Op: command.Set, Value: "a megabyte"})
	shelf, err := n.owner("note").shelf("note", "cart", true, false)
	if must(t, err); !shelf.Row.Exists() || shelf.Row.Value != "" {
		t.Errorf("the shelf has the row %+v", shelf.Row)
	}
}

func TestACartsCommandIsNotStaleWhileAnEarlierCopyIsBeingCarriedOut(t *testing.T) {
	n := stocked(t, "k", "l").switchedTo(formats.V12)
	n.expectOfCart("cart", withLines(command.CartReserve, 1, "k", 1, "l", 1), "0")
	commit := n.request("cart", command.Command{Op: command.CartCommit, N: 1})
	n.send(commit)
	n.owner("cart").meta.Horizon = commit.Stamp + 1
	if reply := n.send(commit); reply.Cause != command.Unsettled {
		t.Errorf("while its lines have yet to be sold, the commit is %v", reply.Status)
	}
	n.drive("cart")
	n.expect(commit, "stale")
}

func TestARecordThatStoresNoLinesAgreesWithThemInAnAudit(t *testing.T) {
	n := oneStore(t)
	n.run("k", add("more", 3))
	n.run("cart", withLines(command.CartReserve, 1, "k", 3))
	held := func(key string, peek command.Command) int64 {
		peek.Op = command.CartPeek
		return carts.GlimpseOf(&n.send(n.request(key, peek)).Results[0]).Held
	}
	if record, line := held("cart", command.Command{Value: "k"}), held("k", command.Command{ID: "cart"}); record != line {
		t.Errorf("the record says %d, and the line %d", record, line)
	}
}
