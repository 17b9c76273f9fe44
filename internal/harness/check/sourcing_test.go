package check

import (
	"slices"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
)

// Each case ends a sound history with one doctored answer, and names the promise that must then be found broken.
func TestCartsFindsEachKindOfWrongSourcing(t *testing.T) {
	source := func(version, quantity, least, keep int64) command.Command {
		l := command.SourceLine{Quantity: quantity, Min: least, Keep: keep, Keys: []string{"b", "a"}}
		return command.Command{Op: command.CartSource, N: version, M: 60_000, Value: string(command.AppendSourceLines(nil, l))}
	}
	got := func(a, b int64) command.Result {
		lines := []command.Line{{Key: "a", Quantity: a}, {Key: "b", Quantity: b}}
		lines = slices.DeleteFunc(lines, func(l command.Line) bool { return l.Quantity == 0 })
		return command.Result{Value: string(command.AppendLines(nil, lines...))}
	}
	short := func(has int64) command.Result {
		return command.Result{Code: command.Insufficient, Value: string(command.AppendShortage(nil, 0, has))}
	}
	listed := func(version int64) command.Result {
		return command.Result{Items: []command.Item{{Key: "c", N: version}}}
	}
	list := command.Command{Op: command.CartScan, End: "c\x00", N: 10}
	sound := []Op{
		{Key: "a", Command: command.Command{Op: command.StockAdd, ID: "1", N: 5}},
		{Key: "b", Command: command.Command{Op: command.StockAdd, ID: "1", N: 5}},
		2:  {Key: "c", Command: source(1, 4, 4, 2), Result: got(1, 3)},
		3:  {Key: "b", Command: command.Command{Op: command.StockAdd, ID: "2", N: 1}},
		4:  {Key: "c", Command: source(1, 4, 4, 2), Result: got(1, 3)},
		5:  {Key: "d", Command: source(1, 9, 8, 0), Result: short(7)},
		6:  {Key: "c", Command: source(2, 9, 3, 6), Result: got(1, 3)},
		7:  {Key: "", Command: list, Result: listed(2)},
		8:  {Key: "c", Command: source(3, 8, 1, 0), Status: command.Unknown},
		9:  {Key: "c", Command: command.Command{Op: command.CartCommit, N: 3}},
		10: {Key: "b", Command: command.Command{Op: command.StockGet}},
		11: {Key: "", Command: list},
	}
	for i := range sound {
		sound[i].Call = time.Duration(i) * time.Second
		sound[i].Return = sound[i].Call + time.Millisecond
	}
	opts := CartOptions{IDWindow: time.Hour, Quiet: time.Hour}
	if err := Carts(sound, opts).Err(); err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		name   string
		op     int
		answer command.Result
		broken Promise
	}{
		{"safety stock is taken", 2, got(0, 4), NoOverselling},
		{"a key is passed over that had more", 2, got(2, 2), NoOverselling},
		{"a line gets too many", 2, got(2, 3), CartsEndOnce},
		{"a line gets less than its minimum", 2, got(0, 3), CartsEndOnce},
		{"a line is refused that had enough", 2, short(3), NoOverselling},
		{"a repeat gets another allocation", 4, got(0, 4), CartsEndOnce},
		{"a refusal understates what there was", 5, short(6), NoOverselling},
		{"a refusal names no line", 5, command.Result{Code: command.Insufficient}, NoOverselling},
		{"what the cart holds is given up for safety stock", 6, got(0, 3), CartsEndOnce},
		{"what the cart holds does not count", 6, short(0), CartsEndOnce},
		{"a listing has an old version", 7, listed(1), CartsEndOnce},
		{"a listing lacks an open cart", 7, command.Result{}, CartsEndOnce},
		{"a sourced cart stays held", 10, command.Result{N: 3, Held: 3}, CartsWhole},
		{"a listing has a cart that was sold", 11, listed(3), CartsEndOnce},
	} {
		doctored := slices.Clone(sound[:c.op+1])
		if doctored[c.op].Result = c.answer; Carts(doctored, opts).Of(c.broken).Kept() {
			t.Errorf("%s, and it is found that %s", c.name, c.broken)
		}
	}
}
