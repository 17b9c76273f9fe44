package apply

import (
	"testing"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/statemachine/carts"
)

func (n *node) credit(key string, step command.LogicalTime, units int64) {
	w := carts.Write{Step: step, Hold: -units, Cause: command.EventAdjust}
	n.send(n.request(key, command.Command{Op: command.CartLine, ID: "t", Value: string(w.Append(nil))}))
}

func TestACreditThatIsUndecidedGivesItsKeyNoType(t *testing.T) {
	n, set := newNode(t, 1<<20).switchedToFormat10(), command.Command{Op: command.Set, Value: "v"}
	n.credit("new", 1000, 5)
	for _, c := range []command.Command{
		{Op: command.Get}, {Op: command.Del}, {Op: command.Set, If: command.IfPresent}, {Op: command.Set, If: command.IfEqual},
	} {
		if res := n.send(n.request("new", c)).Results[0]; res.Code != command.OK || res.Found {
			t.Errorf("%+v: %+v", c, res)
		}
	}
	n.credit("new", 2000, 0)
	n.expect(n.request("new", set), "0")
	n.expectReplayToAgree()
}

func TestANewValueBesideAnUndecidedCreditIsToldToTryAgain(t *testing.T) {
	for format, want := range map[formats.Version]string{formats.V10: "WRONGTYPE", formats.V11: "TRYAGAIN"} {
		n := newNode(t, 1<<20).switchedTo(format)
		n.credit("new", 1000, 5)
		refused := n.request("new", command.Command{Op: command.Incr, N: 1})
		refused.Nonce = command.Nonce{Sender: 1, Serial: 1}
		n.expect(refused, want)
		n.expect(n.request("new", command.Command{Op: command.Set, Value: "v"}), want)
		n.credit("new", 2000, 0)
		n.expect(refused, want) // a late copy of an attempt that was refused
		n.expect(n.request("new", command.Command{Op: command.Incr, N: 1}), "1")
		n.expectReplayToAgree()
	}
}

func TestFormat9RefusesPlainWritesBesideACreditAsItsReleaseDoes(t *testing.T) {
	n := newNode(t, 1<<20)
	n.credit("new", 1000, 5)
	for _, op := range []command.Op{command.Del, command.Set, command.Incr} {
		n.expect(n.request("new", command.Command{Op: op}), "WRONGTYPE")
	}
}
