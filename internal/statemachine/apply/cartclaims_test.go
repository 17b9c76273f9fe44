package apply

import (
	"fmt"
	"strings"
	"testing"

	"github.com/larchkv/larch/internal/base/command"
)

// In a story, "+a" is a reserve with the claim a, "+" one with none, "-a" abandons a, and "extend" extends the cart.
func TestACartIsReleasedWhenAllWhoMayHaveItHaveAbandonedIt(t *testing.T) {
	for story, want := range map[string]command.CartState{
		"+a -a":              command.CartReleased,
		"+a +a -a":           command.CartReleased,
		"+a +b -a -b":        command.CartReleased,
		"+a +b -b +b -a":     command.CartReleased,
		"-a +a":              command.NoCart,
		"-a +b +a -b":        command.CartReleased,
		"-a +b":              command.CartOpen,
		"+a -b":              command.CartOpen,
		"+a +b -a -a":        command.CartOpen,
		"+a + -a":            command.CartOpen,
		"+ +a -a":            command.CartOpen,
		"+a extend +b -a -b": command.CartOpen,

		"+a +b +c +d +e +f +g +h +i -a -b -c -d -e -f -g -h": command.CartOpen,
	} {
		n := stocked(t, "k").switchedToFormat10()
		for step := range strings.FieldsSeq(story) {
			c := withLines(command.CartReserve, 1, "k", 1)
			if c.ID = step[1:]; step == "extend" {
				c = command.Command{Op: command.CartExtend, M: 1}
			} else if step[0] == '-' {
				c = command.Command{Op: command.CartAbandon, ID: c.ID}
			}
			n.send(n.request("cart", c))
			n.drive("cart")
		}
		held := n.send(n.request("k", counts)).Results[0].Held
		if got := n.shownCart("cart").State; got != want || (held == 1) != (want == command.CartOpen) {
			t.Errorf("%s: the cart is %q with %d held, want %q", story, got, held, want)
		}
		n.expectReplayToAgree()
	}
}

func TestAReaderWithAPrefixKnowsAForeignCartByItsHold(t *testing.T) {
	n := stocked(t, "k")
	for _, cart := range []string{"a-secret#hold=z", "k#hold=m", "secret#hold=b", "plain", "secret#hold=plain"} {
		n.expectOfCart(cart, withLines(command.CartReserve, 1, "k", 1), "0")
	}
	n.send(n.request("k", command.Command{Op: command.Reserve, ID: "c#hold=d", N: 1, M: 1e6}))
	for limit := range int64(6) {
		var listed []string
		for c, more := (command.Command{Op: command.Holds, N: limit + 1, Expect: "k"}), true; more; {
			page := n.send(n.request("k", c)).Results[0]
			for _, it := range page.Items {
				listed, c.ID = append(listed, fmt.Sprint(it.Key, ":", it.N)), it.Key
			}
			more = page.More
		}
		if got := strings.Join(listed, " "); got != "b:1 c#hold=d:1 k#hold=m:1 plain:2 z:1" {
			t.Errorf("pages of %d list %s", limit+1, got)
		}
	}
	status := n.send(n.request("k", command.Command{Op: command.StockStatus, ID: "b", Expect: "k"})).Results[0]
	if status.Value != "*#hold=b" {
		t.Errorf("the hold leads to %q", status.Value)
	}
}

func TestAReaderWithAPrefixSeesNoForeignKeyInAnEvent(t *testing.T) {
	n := newRecordingNode(t)
	n.expect(n.request("k", command.Command{Op: command.StockAdd, ID: "an#hold=id", N: 9}), "9")
	n.expectOfCart("secret#hold=h", withLines(command.CartReserve, 1, "k", 1), "0")
	n.expectOfCart("secret#hold=h", withLines(command.CartCommit, 1), "0")
	read := command.Command{Op: command.StockHistory, N: 9, Value: command.Sweep{}.Encode(), Expect: "k"}
	call := &command.Call{Request: n.request("k", read)}
	page, _, _ := n.owner("k").OpenHistory(call, HistoryRead{Now: n.now, Window: n.history, Lineage: testLineage})
	must(t, page.Read(func() {}))
	var ids []string
	for _, it := range call.Results[0].Items {
		ids = append(ids, it.Event().ID)
	}
	if got := strings.Join(ids, " "); got != "an#hold=id h h" {
		t.Errorf("the events have the ids %s", got)
	}
}

func TestARepeatedAbandonWaitsUntilTheLinesAreFree(t *testing.T) {
	n := stocked(t, "k").switchedToFormat10()
	reserve, abandon := withLines(command.CartReserve, 1, "k", 1), command.Command{Op: command.CartAbandon, ID: "a"}
	reserve.ID = abandon.ID
	n.expectOfCart("cart", reserve, "0")
	for range 2 {
		if n.send(n.request("cart", abandon)).Status == command.Done {
			t.Fatal("it was answered while a line was held")
		}
	}
	n.expectOfCart("cart", abandon, "0")
}
