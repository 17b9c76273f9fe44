package command

import (
	"cmp"
	"fmt"
	"strings"
)

const refusalStands = " (a sale that was refused stays so; " +
	"sell under a higher version, which a commit needs reserved first)"

// A code means something else of a cart, or of an adjustment, than of one key.
var (
	cartAdvice = map[Code]string{
		Mismatch:  "the cart is at another version, or holds fewer than these lines; read it again" + refusalStands,
		Conflict:  "this version, name or hold was used with other arguments; read the cart, which may be sold",
		Expired:   "the cart ran out; reserve again under a new name",
		Released:  "the cart was released; reserve again under a new name",
		Committed: "the cart was already sold",
		NoHold: "no such cart was held when this first came: it had not been granted, " +
			"or it ended longer ago than the id window" + refusalStands,
		WrongType: "the key of a line holds a plain value",
	}
	adjustmentAdvice = map[Code]string{
		Conflict:  "this name was used with other arguments, or for a cart; choose a new name",
		Expired:   "a key could not be reached in time, and nothing was changed; try again under a new name",
		WrongType: cartAdvice[WrongType],
	}
)

// Explain tells a person why c was refused with res. Every API puts this after the code's word.
func (res *Result) Explain(c *Command) string {
	switch {
	case res.Code == Insufficient && c.Op.Cart():
		return describeShortages(res.Shortages(c))
	case res.Code == Insufficient && c.Op == StockDel:
		return fmt.Sprintf("%d available, and some more are held; end the holds first", res.N)
	case res.Code == Insufficient:
		return fmt.Sprintf("%d available", res.N)
	case res.Code == Mismatch && c.Op == StockSet && res.N != 0: // a range says the count from format 12
		return fmt.Sprintf("the count is %d, which is on hand less the shortfall; read it and count again", c.M+res.N)
	case res.Code == Conflict && res.Found && c.Op.OnHold():
		return "this is a line of a cart, which only the commands on that cart can end or extend"
	case c.Op == StockAdjust:
		return cmp.Or(adjustmentAdvice[res.Code], res.Code.Advice()) + nameLines(res.refusedLines(c))
	case c.Op == CartSource:
		return cmp.Or(cartAdvice[res.Code], res.Code.Advice()) + nameSourceKey(c, res.refusedLines(c))
	case c.Op.Cart():
		return cmp.Or(cartAdvice[res.Code], res.Code.Advice()) + nameLines(res.refusedLines(c))
	}
	return res.Code.Advice()
}

// nameLines returns a text such as " (line 2, line 5)", or nothing for no lines.
func nameLines(refused []Shortage) string {
	if len(refused) == 0 {
		return ""
	}
	texts := make([]string, len(refused))
	for i, r := range refused {
		texts[i] = fmt.Sprint("line ", r.Line)
	}
	return " (" + strings.Join(texts, ", ") + ")"
}

func describeShortages(shortages []Shortage) string {
	texts := make([]string, len(shortages))
	for i, s := range shortages {
		texts[i] = fmt.Sprintf("line %d has %d", s.Line, s.Available)
	}
	return strings.Join(texts, ", ")
}
