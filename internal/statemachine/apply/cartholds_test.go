package apply

import (
	"fmt"
	"testing"

	"github.com/larchkv/larch/internal/base/command"
)

func TestACartsHoldIsRememberedWhileItsLineHoldsAndForAWindowAfter(t *testing.T) {
	n := newNode(t, 1<<20)
	n.expect(n.request("k", add("restock", 5)), "5")
	line := string(command.AppendLines(nil, command.Line{Key: "k", Quantity: 2}))
	reserveLine := command.Command{Op: command.CartReserve, N: 1, M: command.MaxTTLMillis, Value: line}
	expectStatus := func(want command.IDStatus) {
		t.Helper()
		n.stored() // compacts
		n.expect(n.request("k", command.Command{Op: command.StockStatus, ID: "h"}), fmt.Sprint(int(want)))
	}
	outwaitTheWindow := func() {
		for range 10 {
			n.pass(window)
		}
	}
	n.expectOfCart("a#hold=h", reserveLine, "0")
	outwaitTheWindow()
	expectStatus(command.IDHeld)
	n.expectOfCart("b#hold=h", reserveLine, "CONFLICT")
	n.expect(n.request("k", command.Command{Op: command.Release, ID: "h"}), "CONFLICT")

	n.expectOfCart("a#hold=h", command.Command{Op: command.CartCommit, N: 1}, "0")
	n.pass(window)
	n.crash()
	expectStatus(command.IDCommitted)
	n.expectOfCart("c#hold=h", reserveLine, "CONFLICT")
	n.expect(n.request("k", counts), "3")
	outwaitTheWindow()
	expectStatus(command.IDUnknown)
}
