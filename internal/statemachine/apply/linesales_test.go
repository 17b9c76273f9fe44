package apply

import (
	"testing"

	"github.com/larchkv/larch/internal/base/command"
)

func TestANameThatIsUsedAgainAfterARecoveryIsNoRepeat(t *testing.T) {
	n := stocked(t, "k").switchedToFormat10()
	meta := &n.owner("cart").meta
	meta.AddGap()
	for _, want := range []string{"98", "96"} {
		n.expectOfCart("cart", withLines(command.CartReserve, 1, "k", 2), "0")
		n.expectOfCart("cart", withLines(command.CartCommit, 1), "0")
		n.expect(n.request("k", counts), want)
		// The record's range forgets the cart before the key's does.
		n.pass(window)
		n.send(n.request("a", add(want, 1)))
		meta.Forgotten = meta.Clock
	}
}
