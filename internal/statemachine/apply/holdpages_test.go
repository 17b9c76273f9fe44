package apply

import (
	"errors"
	"fmt"
	"testing"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/harness/knownissue"
)

// The pages are joined as package router joins them. A shopper swaps hold z for hold a after the first.
func TestThePagesOfAKeysHoldsShowOneMoment(t *testing.T) {
	n := newNode(t, 1<<20)
	for i := range maxListed + 1 {
		n.send(n.request("k", command.Command{Op: command.StockAdd, ID: fmt.Sprint("id", i), N: 1}))
	}
	n.expect(n.request("k", command.Command{Op: command.Reserve, ID: "z", N: 1, M: 1000}), fmt.Sprint(maxListed))
	list := command.Command{Op: command.Holds, N: 10}
	page := n.send(n.request("k", list)).Results[0]
	n.expect(n.request("k", command.Command{Op: command.Reserve, ID: "a", N: 1, M: 1000}), fmt.Sprint(maxListed-1))
	n.expect(n.request("k", command.Command{Op: command.Release, ID: "z"}), "0")
	if list.ID = page.Value; page.More {
		page.Items = append(page.Items, n.send(n.request("k", list)).Results[0].Items...)
	}
	var shown error
	if len(page.Items) == 0 {
		shown = errors.New("no hold is listed, though one was live at every moment")
	}
	knownissue.Expect(t, "holds-listing-not-linearizable", shown)
}
