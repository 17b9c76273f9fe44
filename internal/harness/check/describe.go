package check

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/larchkv/larch/internal/base/command"
)

// String shows the op on one line, for a trace.
func (o Op) String() string {
	answer := o.Status.String()
	if o.Status == command.Done {
		answer = describeResult(o.Command.Op, &o.Result)
	}
	return fmt.Sprintf("%v..%v client %d %q: %s → %s", o.Call, o.Return, o.Client, o.Key, describeCommand(&o.Command), answer)
}

func (e *event) String() string {
	if e.unsure {
		return describeCommand(&e.Command) + " → unknown"
	}
	return describeCommand(&e.Command) + " → " + describeResult(e.Command.Op, &e.Result)
}

func (s *state) String() string {
	switch s.kind {
	case absent:
		return "absent"
	case plain:
		return fmt.Sprintf("%.40q", s.value)
	}
	text := describeCounts(s.onHand(), s.held, s.shortfall())
	for _, id := range s.ids {
		if id.phase == live {
			text += fmt.Sprintf(" %s×%d until %v", id.first.Command.ID, id.first.Command.N, id.settled)
		}
	}
	return text
}

func describeCounts(onHand, held, shortfall int64) string {
	if shortfall != 0 {
		return fmt.Sprintf("[%d, %d] short %d", onHand, held, shortfall)
	}
	return fmt.Sprintf("[%d, %d]", onHand, held)
}

func describeCommand(c *command.Command) string {
	if c.Force {
		unforced := *c
		unforced.Force = false
		return describeCommand(&unforced) + " FORCE"
	}
	switch c.Op {
	case command.Get:
		return "GET"
	case command.Exists:
		return "EXISTS"
	case command.Scan:
		return fmt.Sprintf("RANGE to %q LIMIT %d", c.End, c.N)
	case command.StockGet:
		return "STOCK.GET"
	case command.StockStatus:
		return "STOCK.STATUS " + c.ID
	case command.CartScan:
		return fmt.Sprintf("CART.LIST to %q LIMIT %d", c.End, c.N)
	case command.Holds:
		return fmt.Sprintf("STOCK.HOLDS AFTER %q LIMIT %d", c.ID, c.N)
	case command.Set:
		return fmt.Sprintf("SET %.40q%s", c.Value, describeCondition(c.If, fmt.Sprintf("%.40q", c.Expect)))
	case command.Del:
		return "DEL"
	case command.Incr:
		return fmt.Sprintf("INCRBY %d", c.N)
	case command.StockAdd:
		return fmt.Sprintf("STOCK.ADD %d %s", c.N, c.ID)
	case command.StockSet:
		return fmt.Sprintf("STOCK.SET %d %s%s", c.N, c.ID, describeCondition(c.If, strconv.FormatInt(c.M, 10)))
	case command.Reserve:
		return fmt.Sprintf("STOCK.RESERVE %s %d %dms", c.ID, c.N, c.M)
	case command.StockDel:
		return "STOCK.DEL " + c.ID
	case command.Extend:
		return fmt.Sprintf("STOCK.EXTEND %s %dms", c.ID, c.M)
	case command.Commit:
		return "STOCK.COMMIT " + c.ID
	case command.Release:
		return "STOCK.RELEASE " + c.ID
	}
	if c.Op.Cart() {
		return describeCartCommand(c)
	}
	return fmt.Sprintf("operation %d", c.Op)
}

func describeCartCommand(c *command.Command) string {
	if c.Op == command.CartSource {
		return describeSourcing(c)
	}
	text := map[command.Op]string{
		command.CartGet: "CART.GET", command.CartRelease: "CART.RELEASE", command.StockAdjust: "STOCK.ADJUST",
		command.CartReserve: fmt.Sprintf("CART.RESERVE %d %dms", c.N, c.M),
		command.CartExtend:  fmt.Sprintf("CART.EXTEND %dms", c.M),
		command.CartCommit:  fmt.Sprintf("CART.COMMIT %d", c.N),
		command.CartSell:    fmt.Sprintf("CART.SELL %d", c.N),
	}[c.Op]
	for key, quantity := range c.Lines() {
		text += fmt.Sprintf(" %q %d", key, quantity)
	}
	return text
}

func describeCondition(c command.Condition, expected string) string {
	return map[command.Condition]string{command.IfAbsent: " NX", command.IfPresent: " XX", command.IfEqual: " IFEQ " + expected}[c]
}

func describeResult(op command.Op, res *command.Result) string {
	if res.Code != command.OK {
		return res.Code.String()
	}
	switch op {
	case command.Get:
		if !res.Found {
			return "nil"
		}
		return fmt.Sprintf("%.40q", res.Value)
	case command.Exists, command.Set, command.Del:
		return strconv.FormatBool(res.Found)
	case command.Incr, command.StockAdd, command.Reserve:
		return strconv.FormatInt(res.N, 10)
	case command.StockGet:
		return describeCounts(res.N, res.Held, res.Shortfall)
	case command.StockStatus:
		return command.IDStatus(res.N).String()
	case command.CartGet:
		return fmt.Sprint(res.Cart())
	case command.CartSource:
		return fmt.Sprint(res.Allocation())
	case command.Scan, command.Holds, command.CartScan:
		return describeItems(res.Items)
	}
	return "OK"
}

func describeItems(items []command.Item) string {
	texts := make([]string, len(items))
	for i, it := range items {
		if it.N == 0 && !it.Stock {
			texts[i] = fmt.Sprintf("%q=%.40q", it.Key, it.Value)
		} else {
			texts[i] = fmt.Sprintf("%q=[%d, %d]", it.Key, it.N, it.M)
		}
	}
	return "{" + strings.Join(texts, " ") + "}"
}
