package apply

import (
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
)

func TestAGuardedAddIsRefusedAfterAnyRecount(t *testing.T) {
	for name, recount := range map[string]func(*node){
		"a stock-take":   func(n *node) { n.run("k", command.Command{Op: command.StockSet, ID: "x", N: 3}) },
		"a confirmation": func(n *node) { n.run("k", command.Command{Op: command.StockSet, ID: "x", N: 8}) },
		"a delete":       func(n *node) { n.run("k", command.Command{Op: command.StockDel, ID: "x"}) },
		"an import":      func(n *node) { n.run("k", loadOf("x", 3, "k")) },
		"a silent row":   func(n *node) { n.run("j", loadOf("x", 8, "j", "k")) },
		"a lost history": func(n *node) { n.history = 0; n.run("j", add("x", 1)); n.history = time.Hour },
	} {
		t.Run(name, func(t *testing.T) {
			n := newRecordingNode(t)
			now := func() command.LogicalTime { return n.owner("k").meta.Logical }
			takeOne := func(id string, after command.LogicalTime, want command.Code) int64 {
				t.Helper()
				c := command.Command{Op: command.StockAdd, ID: id, N: -1, If: command.IfNotRecounted, M: int64(after)}
				must(t, c.Validate("k"))
				got := n.send(command.Request{Key: "k", Commands: []command.Command{c}, Stamp: tickAt(n.now)}).Results[0]
				if got.Code != want {
					t.Fatalf("%s got %v, not %v", id, got.Code, want)
				}
				return got.N
			}
			n.run("k", loadOf("first", 10, "k"))
			read := now()
			n.run("k", add("sale", -1))
			n.run("j", command.Command{Op: command.StockSet, ID: "neighbour", N: 8})
			takeOne("early", read, command.OK)

			recount(n)
			n.run("k", add("delivery", 5))
			takeOne("late", read, command.Mismatch)
			n.split("k") // which also saves the history
			takeOne("late", read, command.Mismatch)
			if repeated := takeOne("early", read, command.OK); repeated != 8 {
				t.Errorf("a repeat got %d", repeated)
			}
			if first, second := takeOne("late", now(), command.OK), takeOne("late", now(), command.OK); first != second {
				t.Errorf("two attempts under one id left %d and %d", first, second)
			}
		})
	}
}
