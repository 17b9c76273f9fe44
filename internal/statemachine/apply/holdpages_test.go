package apply

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/routing/router"
)

// lister is a router.Source that reads a node's pages, and calls between after each.
type lister struct {
	node    *node
	between func()
}

func (lister) Locate(*command.Request) *keyspace.Descriptor { return nil }
func (lister) Cancel(router.Ticket)                         {}

func (l lister) Start(c *command.Call, _ time.Duration) router.Ticket {
	c.Results = l.node.send(l.node.request(c.Key, c.Commands[0])).Results
	l.between()
	c.Finish(command.Done)
	return router.Ticket{}
}

// names lists the holds of k as the Go client does, in pages of two short names. It ends with any failure's status.
func (l lister) names(c command.Command) string {
	c.Op, c.N = command.Holds, math.MaxInt64
	listing := router.Listing{Source: l, Key: "k", Command: c, MaxReplyBytes: 3 * command.ItemBytes}
	var names []string
	for page := range listing.Pages(nil) {
		if page.Status != command.Done {
			return strings.Join(append(names, page.Status.String()), " ")
		}
		for _, item := range page.Results[0].Items {
			names = append(names, item.Key)
		}
	}
	return strings.Join(names, " ")
}

func (n *node) hold(names ...string) {
	for _, name := range names {
		n.send(n.request("k", command.Command{Op: command.Reserve, ID: name, N: 1, M: 1000}))
	}
}

func (n *node) release(name string) {
	n.send(n.request("k", command.Command{Op: command.Release, ID: name}))
}

// A shopper swaps hold z for hold a after the first page.
func TestThePagesOfAKeysHoldsShowOneMoment(t *testing.T) {
	n := newNode(t, 1<<20)
	for i := range 3 * command.MaxPageItems {
		n.send(n.request("k", add(fmt.Sprint("id", i), 1)))
	}
	n.hold("z")
	if got := (lister{n, func() { n.hold("a"); n.release("z") }}).names(command.Command{}); got != "z" {
		t.Errorf("the holds are listed as %q", got)
	}
}

func TestAListingOfSeveralPagesIsOfItsLastPagesMomentOrIsRefused(t *testing.T) {
	refused := "b c " + command.Unavailable.String()
	more := withLines(command.CartReserve, 2, "k", 3)
	for name, c := range map[string]struct {
		change func(*node)
		want   string
	}{
		"nothing changes":             {func(*node) {}, "b c d e f"},
		"a hold begins before AFTER":  {func(n *node) { n.hold("0") }, "b c d e f"},
		"later holds begin and end":   {func(n *node) { n.hold("g"); n.release("e") }, "b c d f g"},
		"a listed hold ends":          {func(n *node) { n.release("b") }, refused},
		"a hold begins among those":   {func(n *node) { n.hold("bb") }, refused},
		"a listed hold is swapped":    {func(n *node) { n.hold("bb"); n.release("b") }, refused},
		"a listed cart takes another": {func(n *node) { n.expectOfCart("c", more, "0") }, refused},
	} {
		n := stocked(t, "k")
		n.hold("a", "b", "d", "e")
		for _, cart := range []string{"c", "f"} {
			n.expectOfCart(cart, withLines(command.CartReserve, 1, "k", 2), "0")
		}
		if got := (lister{n, func() { c.change(n) }}).names(command.Command{ID: "a"}); got != c.want {
			t.Errorf("if %s, the holds are listed as %q, and not as %q", name, got, c.want)
		}
	}
}

func TestThePagesOfAReaderWithAPrefixAreCheckedByTheNamesThatItIsShown(t *testing.T) {
	n := stocked(t, "k")
	for _, cart := range []string{"z#hold=a", "y#hold=b", "k-cart", "a#hold=m", "b#hold=n"} {
		n.expectOfCart(cart, withLines(command.CartReserve, 1, "k", 1), "0")
	}
	if got := (lister{n, func() {}}).names(command.Command{Expect: "k"}); got != "a b k-cart m n" {
		t.Errorf("the holds are listed as %q", got)
	}
}

func TestAHoldAndALineOfOneNameAreAddedUpOnlyAtTheCallersLimit(t *testing.T) {
	n := stocked(t, "k").switchedTo(formats.Latest)
	n.hold("a", "b", "c")
	n.expectOfCart("b", withLines(command.CartReserve, 1, "k", 2), "0")
	if got := (lister{n, func() {}}).names(command.Command{}); got != "a b b c" { // the first page has room for one b
		t.Errorf("the holds are listed as %q", got)
	}
	limited := n.send(n.request("k", command.Command{Op: command.Holds, N: 2})).Results[0]
	if len(limited.Items) != 2 || limited.Items[1].N != 3 {
		t.Errorf("with a limit of two, the holds are listed as %+v", limited.Items)
	}
}

func TestAPageOfHoldsIsOfTheMomentAtWhichItWasOpened(t *testing.T) {
	n := stocked(t, "k")
	n.hold("saved")
	m := n.owner("k")
	must(t, m.Save())
	n.hold("unsaved")
	n.expectOfCart("cart", withLines(command.CartReserve, 1, "k", 2), "0")
	call := &command.Call{Request: n.request("k", command.Command{Op: command.Holds, N: 10})}
	page, err := m.OpenHolds(call, -time.Hour)
	must(t, err)
	n.release("saved")
	n.release("unsaved")
	n.expectOfCart("cart", command.Command{Op: command.CartRelease}, "0")
	n.hold("later")
	must(t, m.Save())
	must(t, page.Read(func() {}))
	var names []string
	for _, item := range call.Results[0].Items {
		names = append(names, item.Key)
	}
	if got := strings.Join(names, " "); got != "cart saved unsaved" {
		t.Errorf("the holds are listed as %q", got)
	}
}

func TestAPageOfHoldsThatIsAbandonedMidwayGivesNoAnswer(t *testing.T) {
	n := oneStore(t)
	n.run("k", add("more", 3000))
	for i := range 3000 {
		n.run(fmt.Sprint("cart", i), withLines(command.CartReserve, 1, "k", 1))
	}
	call := &command.Call{Request: n.request("k", command.Command{Op: command.Holds, N: 10})}
	page, err := n.owner("k").OpenHolds(call, 0)
	must(t, err)
	yields := 0
	must(t, page.Read(func() {
		yields++
		page.Abandon()
	}))
	if yields != 1 || call.Status != command.Unavailable || len(call.Results) != 0 {
		t.Errorf("after %d yields, the listing ended %v with %+v", yields, call.Status, call.Results)
	}
}
