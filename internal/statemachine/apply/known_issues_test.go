package apply

import (
	"errors"
	"fmt"
	"testing"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/harness/knownissue"
)

// A range of format 10 must apply entries as that format's release does, so these bugs last until it is finalized.
func TestFormat10KeepsBugsThatFormat11HasMended(t *testing.T) {
	answers := func(n *node, r command.Request, wrong command.Code) error {
		if got := n.send(r).Results[0].Code; got == wrong {
			return fmt.Errorf("the answer is %v", got)
		}
		return nil
	}
	for name, show := range map[string]func(formats.Version) error{
		"refused-transfer-makes-wrongtype": func(format formats.Version) error {
			n := newNode(t, 1<<20).switchedTo(format)
			n.credit("new", 1000, 5)
			return answers(n, n.request("new", command.Command{Op: command.Set, Value: "v"}), command.WrongType)
		},
		"go-refused-commit-sells-on-repeat": func(format formats.Version) error {
			n, inquiry := stocked(t, "k").switchedTo(format), withLines(command.CartCommit, 1)
			inquiry.End = "?"
			n.expectOfCart("cart", inquiry, "NOHOLD")
			n.expectOfCart("cart", withLines(command.CartReserve, 1, "k", 2), "0")
			n.send(n.request("cart", inquiry))
			n.drive("cart")
			if n.send(n.request("k", counts)).Results[0].Held == 0 {
				return errors.New("the repeat has sold the cart")
			}
			return nil
		},
		"undo-runs-across-recovery": func(format formats.Version) error {
			n := recordingNodeOf(t, format)
			n.run("k", loadOf("first", 10, "k"))
			undo := command.Command{Op: command.StockAdd, ID: "undo", N: -1, If: command.IfNotRecounted, M: int64(n.owner("k").meta.Logical)}
			n.owner("k").meta.NoteLoss(1)
			return answers(n, command.Request{Key: "k", Commands: []command.Command{undo}, Stamp: tickAt(n.now)}, command.OK)
		},
	} {
		knownissue.Expect(t, name, show(formats.V10))
		if err := show(formats.V11); err != nil {
			t.Errorf("%s shows in format 11: %v", name, err)
		}
	}
}
