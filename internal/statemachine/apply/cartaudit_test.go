package apply

import (
	"testing"

	"github.com/larchkv/larch/internal/base/command"
)

// Only its record can lead an audit to a line that a recovery has lost.
func TestARecordIsListedWhileItChanges(t *testing.T) {
	n := stocked(t, "k", "l")
	n.send(n.request("cart", withLines(command.CartReserve, 1, "k", 1, "l", 3)))
	n.drive("cart")
	n.send(n.request("cart", withLines(command.CartReserve, 2, "k", 2, "l", 3)))
	list, err := n.owner("cart").listCarts("cart", &command.Command{Op: command.CartList})
	if must(t, err); len(list.Items) != 2 || list.Items[1].Key != "l" || list.Items[1].N != 3 {
		t.Errorf("the list has %+v", list.Items)
	}
}
