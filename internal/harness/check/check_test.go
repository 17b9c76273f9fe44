package check

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
)

const window = 1000 * time.Millisecond

// Each of these makes an answered op on the key "k".

func done(c command.Command, res command.Result) Op { return Op{Key: "k", Command: c, Result: res} }

func get(value string) Op {
	return done(command.Command{Op: command.Get}, command.Result{Found: value != "", Value: value})
}

func set(value string) Op {
	return done(command.Command{Op: command.Set, Value: value}, command.Result{Found: true})
}

func del() Op { return done(command.Command{Op: command.Del}, command.Result{Found: true}) }

func incr(answer int64) Op {
	return done(command.Command{Op: command.Incr, N: 1}, command.Result{N: answer})
}

func counts(onHand, held int64) Op {
	return done(command.Command{Op: command.StockGet}, command.Result{N: onHand, Held: held})
}

func add(id string, delta, answer int64) Op {
	return done(command.Command{Op: command.StockAdd, ID: id, N: delta}, command.Result{N: answer})
}

func reserve(hold string, quantity, ttl, answer int64) Op {
	return done(command.Command{Op: command.Reserve, ID: hold, N: quantity, M: ttl}, command.Result{N: answer})
}

func commit(hold string) Op {
	return done(command.Command{Op: command.Commit, ID: hold}, command.Result{})
}

func release(hold string) Op {
	return done(command.Command{Op: command.Release, ID: hold}, command.Result{})
}

func extend(hold string, ttl int64) Op {
	return done(command.Command{Op: command.Extend, ID: hold, M: ttl}, command.Result{})
}

func remove(id string) Op {
	return done(command.Command{Op: command.StockDel, ID: id}, command.Result{})
}

func holds(rows ...command.Item) Op {
	return done(command.Command{Op: command.Holds, N: 10}, command.Result{Items: rows})
}

func scan(limit int64, rows ...command.Item) Op {
	return done(command.Command{Op: command.Scan, N: limit}, command.Result{Items: rows}).on("a")
}

func row(key, value string) command.Item { return command.Item{Key: key, Value: value} }

func (o Op) on(key string) Op                { o.Key = key; return o }
func (o Op) refused(code command.Code) Op    { o.Result = command.Result{Code: code}; return o }
func (o Op) failed(status command.Status) Op { o.Status, o.Result = status, command.Result{}; return o }
func (o Op) lost() Op                        { return o.failed(command.Unknown) }
func (o Op) piped() Op                       { o.Pipeline = 1; return o.during(1, 50) }

func (o Op) during(call, ret time.Duration) Op {
	o.Call, o.Return = call*time.Millisecond, ret*time.Millisecond
	return o
}

// timed makes each op that has no times follow the one before it.
func timed(ops []Op) []Op {
	var now time.Duration
	for i := range ops {
		if ops[i].Return == 0 {
			ops[i].Call, ops[i].Return = now+time.Millisecond, now+2*time.Millisecond
		}
		now = ops[i].Return
	}
	return ops
}

func broken(r *Report) (promises []Promise) {
	for _, v := range r.Verdicts {
		if !v.Kept() {
			promises = append(promises, v.Promise)
		}
	}
	return promises
}

func TestHonestHistoriesPass(t *testing.T) {
	ten := add("a", 10, 10)
	for name, ops := range map[string][]Op{
		"overlapping writes in either order":  {set("x").during(1, 9), set("y").during(2, 8), get("x").during(10, 11)},
		"an unknown write lands late":         {set("x"), set("y").lost(), get("x"), get("y")},
		"an unknown write never lands":        {incr(1), incr(0).lost(), incr(2)},
		"a retry settles an unknown":          {ten.lost(), counts(10, 0), add("b", 1, 11), ten, counts(11, 0)},
		"a sale after an unanswered conflict": {ten, reserve("h", 3, 500, 7), reserve("h", 4, 500, 0).lost(), commit("h"), counts(7, 0)},
		"a sale":                              {ten, reserve("h", 3, 500, 7), counts(10, 3), commit("h"), commit("h"), counts(7, 0)},
		"a repeat after the hold's end":       {ten, reserve("h", 3, 500, 7), commit("h"), reserve("h", 3, 500, 7), counts(7, 0)},
		"a release that came first":           {ten, release("h"), reserve("h", 3, 500, 0).refused(command.Released)},
		"another use of an id":                {ten, add("a", 5, 0).refused(command.Conflict), counts(10, 0)},
		"an id used again after the window":   {ten, add("a", 10, 20).during(1500, 1501), counts(20, 0)},
		"an id remembered beyond the window":  {ten, ten.during(1500, 1501), counts(10, 0)},
		"expiry, late and in any order": {
			ten, reserve("g", 1, 20, 9), reserve("h", 2, 30, 7), counts(10, 3).during(90, 91), counts(10, 1),
			holds(command.Item{Key: "g", N: 1}), release("h"), commit("h").refused(command.Expired), commit("g"), counts(9, 0),
		},
		"an extension, sent twice": {
			ten, reserve("h", 3, 20, 7), extend("h", 500), reserve("h", 3, 20, 7), commit("h").during(400, 401),
			extend("h", 500).refused(command.Committed),
		},
		"an extension that is lost": {ten, reserve("h", 3, 20, 7), extend("h", 500).lost(), counts(10, 0).during(30, 31)},
		"an extension that is late": {ten, reserve("h", 3, 20, 7), extend("h", 500).refused(command.Expired).during(30, 31)},
		"a delete once a hold has expired": {
			ten, reserve("h", 3, 20, 7), remove("d").refused(command.Insufficient), remove("e").during(30, 31), scan(5),
		},
		"ids outlast a delete": {
			ten, reserve("h", 3, 500, 7), commit("h"), remove("d"), set("x"), release("h").refused(command.Committed),
			add("a", 5, 0).refused(command.Conflict), remove("e").refused(command.WrongType), get("x"),
		},
		"expiry makes room":            {ten, reserve("h", 10, 20, 0), add("b", -4, 6).during(30, 31), holds()},
		"a full page hides later keys": {set("x").on("b"), set("y"), scan(1, row("b", "x"))},
		"a pipeline with a hole":       {incr(1).piped(), incr(0).lost().piped(), incr(2).piped(), get("2")},
		"the wrong type":               {ten, get("").refused(command.WrongType)},
		"stale after the window":       {set("x").failed(command.Stale).during(1, 1200), get("x")},
	} {
		if err := History(timed(ops), Options{IDWindow: window}).Err(); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestDoctoredHistoriesFail(t *testing.T) {
	ten, hold := add("a", 10, 10), reserve("h", 3, 500, 7)
	order, count := []Promise{Linearizable}, []Promise{Linearizable, Conserved}
	for name, c := range map[string]struct {
		want []Promise
		ops  []Op
	}{
		"a stale read":                   {order, []Op{set("x"), set("y"), get("x")}},
		"a read that goes back":          {order, []Op{set("x"), set("y").lost(), get("y"), get("x")}},
		"an increment applied twice":     {order, []Op{incr(0).lost(), get("2")}},
		"a refused write that landed":    {order, []Op{set("x").failed(command.Unavailable), get("x")}},
		"a scan that misses a key":       {order, []Op{set("x"), scan(5)}},
		"a scan that invents a key":      {order, []Op{set("x"), scan(5, row("b", "y"), row("k", "x"))}},
		"a scan with a key twice":        {[]Promise{ScansInOrder}, []Op{set("x"), scan(5, row("k", "x"), row("k", "x"))}},
		"a lost delivery":                {count, []Op{ten, add("b", 5, 15), counts(10, 0)}},
		"a delivery applied twice":       {count, []Op{ten.lost(), ten, counts(20, 0)}},
		"a sale applied twice":           {count, []Op{ten, hold, commit("h"), commit("h"), counts(4, 0)}},
		"a sale of the wrong quantity":   {count, []Op{ten, hold, reserve("h", 4, 500, 0).lost(), commit("h"), counts(6, 0)}},
		"more held than on hand":         {count, []Op{ten, counts(10, 11)}},
		"overselling":                    {order, []Op{ten, reserve("g", 11, 500, -1)}},
		"a repeat with a new answer":     {[]Promise{ExactlyOnce}, []Op{ten, add("a", 10, 20)}},
		"a refusal that is overturned":   {[]Promise{ExactlyOnce}, []Op{hold.refused(command.Insufficient), ten, hold}},
		"a wrong type that is forgotten": {[]Promise{ExactlyOnce}, []Op{set("x"), ten.refused(command.WrongType), del(), ten}},
		"a refused delivery that lands":  {count, []Op{set("x"), ten.refused(command.WrongType), del(), ten.lost(), counts(10, 0)}},
		"an overflow that is forgotten":  {[]Promise{ExactlyOnce}, []Op{add("m", math.MaxInt64, math.MaxInt64), ten.refused(command.Overflow), remove("d"), ten}},
		"a conflict that is not told":    {order, []Op{ten, add("a", 5, 15)}},
		"a hold that ends twice":         {order, []Op{ten, hold, commit("h"), release("h")}},
		"an expired hold that returns":   {order, []Op{ten, hold, counts(10, 0).during(600, 601), commit("h")}},
		"an early expiry that is told":   {[]Promise{HoldsLast}, []Op{ten, hold, commit("h").refused(command.Expired)}},
		"an early expiry that is read":   {[]Promise{HoldsLast}, []Op{ten, hold, counts(10, 0).during(400, 401)}},
		"an early expiry in a listing":   {[]Promise{HoldsLast}, []Op{ten, hold, holds()}},
		"an extension that is ignored":   {[]Promise{HoldsLast}, []Op{ten, hold, extend("h", 900), counts(10, 0).during(600, 601)}},
		"an extension that shortens":     {[]Promise{HoldsLast}, []Op{ten, hold, extend("h", 1), counts(10, 0).during(400, 401)}},
		"a second extension ignored":     {[]Promise{HoldsLast}, []Op{ten, hold, extend("h", 500), extend("h", 500).during(300, 301), holds().during(700, 701)}},
		"an ended hold is extended":      {order, []Op{ten, hold, release("h"), extend("h", 500)}},
		"held stock is deleted":          {order, []Op{ten, hold, remove("d"), commit("h")}},
		"a deleted record is listed":     {order, []Op{ten, remove("d"), ten, scan(5, command.Item{Key: "k", Stock: true})}},
		"a delete applied twice":         {order, []Op{remove("d"), ten, remove("d"), counts(0, 0)}},
		"an id lost with its record":     {[]Promise{ExactlyOnce}, []Op{ten, remove("d"), set("x"), ten.refused(command.WrongType)}},
		"an ending lost with its record": {order, []Op{ten, hold, commit("h"), remove("d"), commit("h").refused(command.NoHold)}},
		"a pipeline out of order":        {[]Promise{PipelineOrder}, []Op{incr(2).piped(), incr(1).piped()}},
		"an unknown write that follows":  {[]Promise{PipelineOrder}, []Op{set("x").lost().piped(), set("y").piped(), get("x")}},
		"an error that is final":         {[]Promise{OnlyRetryable}, []Op{get(""), get("").failed(command.Invalid)}},
		"stale within the window":        {[]Promise{OnlyRetryable}, []Op{get(""), set("x").failed(command.Stale)}},
		"nothing answered":               {order, []Op{set("x").lost()}},
	} {
		r := History(timed(c.ops), Options{IDWindow: window})
		if got := broken(r); !slices.Equal(got, c.want) {
			t.Errorf("%s: broke %q, want %q\n%v", name, got, c.want, r.Err())
		}
	}
}

func TestFailureNamesTheAnswerAndDrawsIt(t *testing.T) {
	f := History(timed([]Op{set("x"), set("y"), get("x")}), Options{}).Of(Linearizable).Examples[0]
	if !strings.Contains(f.Text, `GET → "x"`) || !bytes.Contains(f.Picture, []byte("<html")) {
		t.Errorf("got %q and a picture of %d bytes", f.Text, len(f.Picture))
	}
}

func TestGivingUpIsAFailure(t *testing.T) {
	var ops []Op
	for i := range 30 {
		ops = append(ops, set(fmt.Sprint(i)).lost())
	}
	err := History(timed(append(ops, get(""), get("0"))), Options{Budget: 10_000}).Err()
	if err == nil || !strings.Contains(err.Error(), "gave up") {
		t.Errorf("got %v", err)
	}
}

func TestSeeingTooLittleIsAFailure(t *testing.T) {
	r := History(timed([]Op{set("x")}), Options{AtLeast: map[Promise]int{HoldsLast: 1}})
	if got := broken(r); !slices.Equal(got, []Promise{HoldsLast}) {
		t.Errorf("broke %q", got)
	}
}
