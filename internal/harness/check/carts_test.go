package check

import (
	"slices"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
)

// Each case doctors one answer of a sound history, and names the promise that must then be found broken.
func TestCartsFindsEachKindOfWrongAnswer(t *testing.T) {
	lines := func(a, b int64) string {
		both := []command.Line{{Key: "a", Quantity: a}, {Key: "b", Quantity: b}}
		return string(command.AppendLines(nil, both...))
	}
	counts := func(onHand, held, shortfall int64) command.Result {
		return command.Result{N: onHand, Held: held, Shortfall: shortfall}
	}
	short := func(has int64) command.Result {
		return command.Result{Code: command.Insufficient, Value: string(command.AppendShortage(nil, 0, has))}
	}
	code := func(c command.Code) command.Result { return command.Result{Code: c} }
	get, sale := command.Command{Op: command.StockGet}, command.Command{Op: command.CartSell, N: 2, Value: lines(1, 1)}
	rival := command.Command{Op: command.CartReserve, N: 1, M: 1, Value: lines(1, 1)}
	sound := []Op{
		{Key: "a", Command: command.Command{Op: command.StockAdd, ID: "1", N: 5}},
		{Key: "b", Command: command.Command{Op: command.StockAdd, ID: "1", N: 5}},
		{Key: "c", Command: command.Command{Op: command.CartReserve, N: 1, M: 8000, Value: lines(3, 2)}},
		3:  {Key: "b", Command: get, Result: counts(5, 2, 0)},
		4:  {Key: "c", Command: sale, Status: command.Unknown},
		5:  {Key: "c", Command: command.Command{Op: command.CartExtend, M: 1}},
		6:  {Key: "a", Command: command.Command{Op: command.StockAdd, ID: "2", N: -3, Force: true}},
		7:  {Key: "a", Command: get, Result: counts(2, 2, 1)},
		8:  {Key: "d", Command: rival, Result: short(0)},
		9:  {Key: "c", Command: command.Command{Op: command.CartRelease}},
		10: {Key: "c", Command: sale},
		11: {Key: "a", Command: get, Result: counts(1, 0, 0)},
		12: {Key: "b", Command: get, Result: counts(4, 0, 0)},
	}
	for i := range sound {
		sound[i].Call = time.Duration(i) * time.Second
		sound[i].Return = sound[i].Call + time.Millisecond
	}
	opts := CartOptions{IDWindow: time.Hour, Quiet: 11 * time.Second}
	if err := Carts(sound, opts).Err(); err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		name   string
		op     int
		answer command.Result
		broken Promise
	}{
		{"a line is not held", 3, counts(5, 0, 0), CartsWhole},
		{"the cart expires early", 5, code(command.Expired), CartsEndOnce},
		{"a till is refused", 6, code(command.Insufficient), ForceApplies},
		{"a short key has stock to spare", 7, counts(3, 2, 2), CartsWhole},
		{"a short key grants a line", 8, code(command.OK), NoOverselling},
		{"a line is refused that had enough", 8, short(1), NoOverselling},
		{"a cart that nobody sold is sold", 9, code(command.Committed), CartsEndOnce},
		{"a sale that was made is denied", 10, code(command.Released), CartsWhole},
		{"a line stays held", 11, counts(1, 1, 0), NothingHeld},
		{"a cart is sold in part", 12, counts(5, 0, 0), CartsWhole},
		{"a line is sold twice", 12, counts(3, 0, 0), CartsWhole},
	} {
		doctored := slices.Clone(sound)
		if doctored[c.op].Result = c.answer; Carts(doctored, opts).Of(c.broken).Kept() {
			t.Errorf("%s, and it is found that %s", c.name, c.broken)
		}
	}
}

func TestCartsFindsARefusedCommitThatSells(t *testing.T) {
	commit, refused := command.Command{Op: command.CartCommit, N: 1}, command.Result{Code: command.NoHold}
	for _, repeat := range []command.Result{refused, {}} {
		ops := []Op{
			{Command: commit, Result: refused},
			{Command: command.Command{Op: command.CartReserve, N: 1, M: 8000}},
			{Command: commit, Result: repeat},
		}
		for i := range ops {
			at := time.Duration(i) * time.Second
			ops[i].Key, ops[i].Format10, ops[i].Call, ops[i].Return = "c", true, at, at+time.Millisecond
		}
		if err := Carts(ops, CartOptions{IDWindow: time.Hour}).Err(); (err == nil) != (repeat.Code == command.NoHold) {
			t.Errorf("a repeat that got %v is judged %v", repeat.Code, err)
		}
	}
}

func TestACartIsJudgedHoweverOftenItWasRetried(t *testing.T) {
	for _, last := range []command.Code{command.OK, command.Released} {
		commit := command.Command{Op: command.CartCommit, N: 1}
		ops := slices.Concat(
			[]Op{{Command: command.Command{Op: command.CartReserve, N: 1, M: 8000}}},
			slices.Repeat([]Op{{Command: commit, Status: command.Unknown}}, 2*maxCartOps),
			[]Op{{Command: commit, Result: command.Result{Code: last}}},
		)
		for i := range ops {
			at := time.Duration(i) * time.Millisecond
			ops[i].Key, ops[i].Call, ops[i].Return = "c", at, at+time.Microsecond
		}
		if err := Carts(ops, CartOptions{IDWindow: time.Hour}).Err(); (err == nil) != (last == command.OK) {
			t.Errorf("a commit that at last got %v is judged %v", last, err)
		}
	}
}

func TestCartsAllowsALostCartOnlyIfARecoveryFoundItChangingAndOnlyIfItSoldNothing(t *testing.T) {
	reserve := func(version int64) command.Command {
		line := command.AppendLines(nil, command.Line{Key: "a", Quantity: version + 1})
		return command.Command{Op: command.CartReserve, N: version, M: 60_000, Value: string(line)}
	}
	commit, lost := command.Command{Op: command.CartCommit, N: 1}, command.Result{Code: command.Lost}
	between := func(fromMillis, untilMillis int) Doubt {
		from := time.Duration(fromMillis) * time.Millisecond
		return Doubt{DoubtFrom: from, LossFrom: from, LossUntil: time.Duration(untilMillis) * time.Millisecond}
	}
	whileChanging := between(2500, 2600)
	for _, c := range []struct {
		name    string
		doubt   Doubt
		change  command.Status // of the second reserve
		repeat  command.Result
		onHand  int64
		isSound bool
	}{
		{"the cart is lost", whileChanging, command.Unknown, lost, 5, true},
		{"the cart was at rest", whileChanging, command.Unavailable, lost, 5, false},
		{"the change came after the recovery", between(1500, 1600), command.Unknown, lost, 5, false},
		{"there was no recovery", Doubt{}, command.Unknown, lost, 5, false},
		{"the recovery came before this history", Doubt{DoubtFrom: 1}, command.Unknown, lost, 5, false},
		{"the recovery came later", between(3500, 3600), command.Unknown, lost, 5, false},
		{"the lost cart has sold", whileChanging, command.Unknown, lost, 3, false},
		{"the lost cart sells on a repeat", whileChanging, command.Unknown, command.Result{}, 3, false},
	} {
		ops := []Op{
			{Key: "a", Command: command.Command{Op: command.StockAdd, ID: "1", N: 5}},
			{Key: "c", Command: reserve(1)},
			{Key: "c", Command: reserve(2), Status: c.change},
			{Key: "c", Command: commit, Status: command.Stale}, // as an API shows it
			{Key: "c", Command: commit, Result: c.repeat},
			{Key: "a", Command: command.Command{Op: command.StockGet}, Result: command.Result{N: c.onHand}},
		}
		for i := range ops {
			ops[i].Call = time.Duration(i) * time.Second
			ops[i].Return = ops[i].Call + time.Millisecond
		}
		err := Carts(ops, CartOptions{IDWindow: time.Hour, Quiet: time.Hour, Doubt: c.doubt}).Err()
		if (err == nil) != c.isSound {
			t.Errorf("%s: got %v", c.name, err)
		}
	}
}
