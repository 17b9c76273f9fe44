package apply

import (
	"testing"

	"github.com/larchkv/larch/internal/base/command"
)

func TestCartsAreSoldAndReleasedOnFullDisks(t *testing.T) {
	n := stocked(t, "k", "l")
	for _, cart := range []string{"sold", "released"} {
		n.expectOfCart(cart, withLines(command.CartReserve, 1, "k", 3, "l", 3), "0")
	}
	n.full = true
	n.expectOfCart("sold", withLines(command.CartCommit, 1), "0")
	n.expectOfCart("released", withLines(command.CartSell, 2, "k", 1), "0")
	n.expectOfCart("released", command.Command{Op: command.CartRelease}, "0")
	n.expect(n.request("k", command.Command{Op: command.StockGet}), "96")
	n.expect(n.request("l", command.Command{Op: command.StockGet}), "97")
}
