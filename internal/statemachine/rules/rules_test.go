package rules

import (
	"fmt"
	"math"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/harness/knownissue"
)

type cmd = command.Command

func add(id string, n int64) cmd     { return cmd{Op: command.StockAdd, ID: id, N: n} }
func take(id string, n int64) cmd    { return cmd{Op: command.StockSet, ID: id, N: n} }
func reserve(id string, n int64) cmd { return cmd{Op: command.Reserve, ID: id, N: n, M: 1000} }
func commit(id string) cmd           { return cmd{Op: command.Commit, ID: id} }
func release(id string) cmd          { return cmd{Op: command.Release, ID: id} }
func extend(id string) cmd           { return cmd{Op: command.Extend, ID: id, M: 5000} }
func remove(id string) cmd           { return cmd{Op: command.StockDel, ID: id} }
func expire(id string) cmd           { return cmd{ID: id} }
func incr(n int64) cmd               { return cmd{Op: command.Incr, N: n} }

func takeIf(id string, n, expected int64) cmd {
	return cmd{Op: command.StockSet, ID: id, N: n, If: command.IfEqual, M: expected}
}

func forced(c cmd) cmd {
	c.Force = true
	return c
}

func set(value string, when command.Condition) cmd {
	return cmd{Op: command.Set, Value: value, If: when, Expect: "x"}
}

var get, exists, del, counts = cmd{Op: command.Get}, cmd{Op: command.Exists}, cmd{Op: command.Del}, cmd{Op: command.StockGet}

// Each story runs on one key, which starts out missing.
var stories = map[string][]struct {
	cmd
	want string
}{
	"a missing key has no stock": {{counts, "0/0"}, {add("a", -1), "INSUFFICIENT"}, {exists, "false"}},
	"a sale": {
		{add("a", 10), "10"}, {reserve("h", 3), "7"}, {counts, "10/3"}, {commit("h"), "0"}, {counts, "7/0"},
		{commit("h"), "0"}, {release("h"), "COMMITTED"}, {reserve("h", 3), "7"}, {counts, "7/0"},
	},
	"a release": {
		{add("a", 10), "10"}, {reserve("h", 3), "7"}, {release("h"), "0"}, {release("h"), "0"},
		{commit("h"), "RELEASED"}, {reserve("h", 3), "RELEASED"}, {reserve("h", 4), "CONFLICT"}, {counts, "10/0"},
	},
	"an expiry": {
		{add("a", 10), "10"}, {reserve("h", 3), "7"}, {expire("h"), ""}, {counts, "10/0"},
		{release("h"), "0"}, {commit("h"), "EXPIRED"}, {reserve("h", 3), "EXPIRED"}, {counts, "10/0"},
	},
	"held stock cannot be taken away": {
		{add("a", 10), "10"}, {reserve("h", 8), "2"}, {reserve("i", 3), "INSUFFICIENT"},
		{add("b", -3), "INSUFFICIENT"}, {take("c", 7), "INSUFFICIENT"}, {take("d", 8), "0"}, {counts, "8/8"},
	},
	"a shortfall is taken from what is released, expires or is delivered": {
		{add("a", 10), "10"}, {reserve("h", 3), "7"}, {reserve("i", 2), "5"}, {forced(add("till", -12)), "5"},
		{counts, "5/5 short 7"}, {release("h"), "0"}, {counts, "2/2 short 4"}, {reserve("j", 1), "INSUFFICIENT"},
		{expire("i"), ""}, {counts, "0/0 short 2"}, {add("b", -1), "INSUFFICIENT"}, {add("c", 1), "0"},
		{add("d", 0), "0"}, {counts, "0/0 short 1"}, {add("e", 4), "3"}, {counts, "3/0"},
	},
	"a hold stands under a shortfall": {
		{add("a", 40), "40"}, {reserve("h", 2), "38"}, {forced(take("t", 0)), "0"}, {counts, "2/2 short 2"},
		{remove("d"), "INSUFFICIENT"}, {extend("h"), "0"}, {commit("h"), "0"}, {counts, "0/0 short 2"},
		{remove("e"), "0"}, {counts, "0/0"}, {exists, "false"},
	},
	"a stock-take replaces the shortfall": {
		{add("a", 3), "3"}, {reserve("h", 3), "0"}, {forced(add("b", -9)), "3"}, {take("c", 2), "INSUFFICIENT"},
		{forced(takeIf("d", 2, 3)), "MISMATCH"}, {forced(takeIf("e", 2, -6)), "0"}, {counts, "3/3 short 1"},
		{take("f", 5), "0"}, {counts, "5/3"},
	},
	"a forced change happens once": {
		{forced(add("a", -2)), "0"}, {forced(add("a", -2)), "0"}, {add("a", -2), "CONFLICT"}, {counts, "0/0 short 2"},
		{add("b", -1), "INSUFFICIENT"}, {forced(add("b", -1)), "CONFLICT"}, {exists, "true"},
	},
	"a shortfall does not overflow": {
		{add("z", math.MinInt64), "INSUFFICIENT"},
		{forced(add("a", math.MinInt64)), "ERR"}, {add("b", 5), "5"}, {reserve("h", 5), "0"},
		{forced(add("c", -math.MaxInt64)), "5"}, {forced(add("d", -1)), "ERR"}, {commit("h"), "0"},
		{counts, fmt.Sprint("0/0 short ", math.MaxInt64)}, {add("e", math.MaxInt64), "0"}, {counts, "0/0"},
	},
	"a refusal is remembered": {
		{reserve("h", 1), "INSUFFICIENT"}, {add("b", -1), "INSUFFICIENT"}, {add("a", 5), "5"},
		{reserve("h", 1), "INSUFFICIENT"}, {add("b", -1), "INSUFFICIENT"}, {commit("h"), "NOHOLD"}, {release("h"), "0"},
	},
	"a repeat gets the first answer": {{add("a", 5), "5"}, {add("b", 1), "6"}, {add("a", 5), "5"}, {counts, "6/0"}},
	"an id means one command": {
		{add("a", 5), "5"}, {add("a", 6), "CONFLICT"}, {take("a", 5), "CONFLICT"}, {reserve("a", 5), "CONFLICT"},
		{commit("a"), "CONFLICT"}, {release("a"), "CONFLICT"}, {counts, "5/0"},
	},
	"an extension leaves the reserve as it was": {
		{add("a", 10), "10"}, {reserve("h", 3), "7"}, {extend("h"), "0"}, {extend("h"), "0"}, {reserve("h", 3), "7"},
		{cmd{Op: command.Reserve, ID: "h", N: 3, M: 5000}, "CONFLICT"}, {counts, "10/3"}, {commit("h"), "0"}, {counts, "7/0"},
	},
	"only a live hold is extended": {
		{add("a", 10), "10"}, {extend("a"), "CONFLICT"}, {extend("h"), "NOHOLD"}, {reserve("h", 1), "9"}, {commit("h"), "0"},
		{extend("h"), "COMMITTED"}, {reserve("i", 1), "8"}, {expire("i"), ""}, {extend("i"), "EXPIRED"}, {release("j"), "0"},
		{extend("j"), "RELEASED"}, {reserve("k", 99), "INSUFFICIENT"}, {extend("k"), "NOHOLD"}, {counts, "9/0"},
	},
	"held stock is not deleted": {
		{add("a", 10), "10"}, {reserve("h", 3), "7"}, {remove("d"), "INSUFFICIENT"}, {expire("h"), ""},
		{remove("d"), "INSUFFICIENT"}, {counts, "10/0"}, {remove("e"), "0"}, {exists, "false"}, {counts, "0/0"},
	},
	"a delete happens once": {
		{remove("d"), "0"}, {exists, "false"}, {add("a", 5), "5"}, {remove("d"), "0"}, {counts, "5/0"}, {remove("a"), "CONFLICT"},
		{add("d", 0), "CONFLICT"}, {commit("d"), "CONFLICT"}, {release("d"), "CONFLICT"}, {extend("d"), "CONFLICT"},
	},
	"ids outlast the record": {
		{add("a", 10), "10"}, {reserve("h", 3), "7"}, {commit("h"), "0"}, {remove("d"), "0"}, {add("a", 10), "10"}, {exists, "false"},
		{set("x", 0), "true"}, {add("a", 10), "10"}, {reserve("h", 3), "7"}, {commit("h"), "0"}, {release("h"), "COMMITTED"},
		{extend("h"), "COMMITTED"}, {remove("d"), "0"}, {remove("e"), "WRONGTYPE"}, {extend("i"), "WRONGTYPE"}, {get, "x"},
	},
	"an overflow is remembered": {
		{add("a", math.MaxInt64), fmt.Sprint(math.MaxInt64)}, {add("b", 1), "ERR"}, {take("b", 1), "CONFLICT"},
		{take("c", 1), "0"}, {add("b", 1), "ERR"}, {counts, "1/0"},
	},
	"the wrong type is remembered": {
		{set("x", 0), "true"}, {add("a", 1), "WRONGTYPE"}, {take("t", 1), "WRONGTYPE"}, {remove("d"), "WRONGTYPE"}, {reserve("h", 1), "WRONGTYPE"},
		{commit("i"), "WRONGTYPE"}, {release("i"), "WRONGTYPE"}, {get, "x"}, {del, "true"}, {add("b", 5), "5"},
		{add("a", 1), "WRONGTYPE"}, {take("t", 1), "WRONGTYPE"}, {remove("d"), "WRONGTYPE"}, {reserve("h", 1), "WRONGTYPE"},
		{add("a", 2), "CONFLICT"}, {commit("h"), "NOHOLD"}, {counts, "5/0"}, {reserve("i", 1), "4"},
	},
	"a release that comes first":   {{add("a", 5), "5"}, {release("h"), "0"}, {reserve("h", 1), "RELEASED"}, {counts, "5/0"}},
	"a commit that comes first":    {{add("a", 5), "5"}, {commit("h"), "NOHOLD"}, {reserve("h", 1), "4"}},
	"a conditional stock-take":     {{takeIf("a", 9, 1), "MISMATCH"}, {takeIf("b", 9, 0), "0"}, {counts, "9/0"}},
	"stock is not a plain value":   {{add("a", 1), "1"}, {get, "WRONGTYPE"}, {set("x", 0), "WRONGTYPE"}, {del, "WRONGTYPE"}, {exists, "true"}},
	"a plain value is not stock":   {{set("x", 0), "true"}, {counts, "WRONGTYPE"}, {add("a", 1), "WRONGTYPE"}, {del, "true"}, {add("b", 1), "1"}},
	"only whole numbers increment": {{set("01", 0), "true"}, {incr(1), "ERR"}, {set("+1", 0), "true"}, {incr(1), "ERR"}},
	"increments":                   {{incr(-2), "-2"}, {get, "-2"}, {incr(math.MinInt64), "ERR"}, {incr(5), "3"}},
	"conditions": {
		{set("x", command.IfPresent), "false"}, {set("x", command.IfEqual), "false"}, {set("x", command.IfAbsent), "true"},
		{set("y", command.IfAbsent), "false"}, {set("y", command.IfEqual), "true"}, {set("z", command.IfEqual), "false"}, {get, "y"},
	},
}

func TestStories(t *testing.T) {
	for name, story := range stories {
		var row Row
		outcomes := map[string]Outcome{}
		for i, step := range story {
			outcome := outcomes[step.ID]
			if got := run(&step.cmd, &row, &outcome); got != step.want {
				t.Errorf("%s, step %d: got %s, want %s", name, i+1, got, step.want)
			}
			// Both go through their encodings, as they do in a store.
			in := wire.Read(outcome.Append(nil))
			outcomes[step.ID] = ReadOutcome(&in)
			var err error
			row.Due = time.Second // as package holds would have it, if anything is held
			row, err = DecodeRow(row.Append(nil))
			if err != nil || row.Held < 0 || row.Held > row.OnHand() {
				t.Errorf("%s, step %d: the row is %+v", name, i+1, row)
			}
		}
	}
}

func TestADeadlineIsNeverEarlyAndShowsItsWholeTTL(t *testing.T) {
	const now = time.Hour
	for _, millis := range []int64{1, 999, 1001, 999_999, 1_000_001, 9_999_999, 10_000_001, command.MaxTTLMillis} {
		c, ttl := cmd{Op: command.Extend, M: millis}, time.Duration(millis)*time.Millisecond
		for v, late := range map[formats.Version]time.Duration{
			formats.V9: time.Second, formats.V10: max(time.Second, time.Duration(millis+9999)/10_000*time.Millisecond),
		} {
			deadline := Deadline(&c, now, v)
			left := MillisLeft(deadline, now, v)
			if deadline <= now+ttl || deadline > now+ttl+late || left != millis || MillisLeft(deadline, deadline+now, v) != 0 {
				t.Errorf("a ttl of %v ends after %v, with %d ms left at first", ttl, deadline-now, left)
			}
			if left := MillisLeft(Deadline(&c, now+1, v), now+1, v); left != millis {
				t.Errorf("a ttl of %v has %d ms left at first, when its deadline is rounded up most", ttl, left)
			}
		}
	}
}

func run(c *cmd, row *Row, outcome *Outcome) string {
	var r command.Result
	switch {
	case c.Op == 0:
		row.Held, outcome.Fate = row.Held-outcome.N, Expired // as package holds would have it
		return ""
	case !c.Op.Writes():
		r = Read(c, *row)
	case c.Op.Plain():
		r = WritePlain(c, row)
	default:
		r = WriteStock(c, row, outcome, formats.Latest)
	}
	switch {
	case r.Code != command.OK:
		return r.Code.String()
	case r.Shortfall != 0:
		return fmt.Sprint(r.N, "/", r.Held, " short ", r.Shortfall)
	case c.Op == command.StockGet:
		return fmt.Sprint(r.N, "/", r.Held)
	case c.Op == command.Get:
		return r.Value
	case c.Op == command.Exists || c.Op == command.Set || c.Op == command.Del:
		return fmt.Sprint(r.Found)
	}
	return fmt.Sprint(r.N)
}

func TestAnIncrementDoesNotCopyALongValue(t *testing.T) {
	row := Row{Kind: Plain, Value: strings.Repeat("1", command.MaxValueBytes)}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	code := increment(1, &row).Code
	runtime.ReadMemStats(&after)
	if bytes := after.TotalAlloc - before.TotalAlloc; code != command.NotInteger || bytes >= command.MaxValueBytes {
		t.Errorf("it answered %d, and allocated %d bytes", code, bytes)
	}
}

func TestAHoldOutlastsAnOrdinaryCrystal(t *testing.T) {
	const gainsOneIn = 10_000
	for ttl := time.Second; ttl.Milliseconds() <= command.MaxTTLMillis; ttl *= 2 {
		if early := ttl + ttl/gainsOneIn - Deadline(&cmd{M: ttl.Milliseconds()}, 0, formats.V10); early > 0 {
			t.Errorf("a hold of %v ends %v early", ttl, early)
		}
	}
}

// See journal/bugs/fast-oscillator-ends-hold.md for why this and the test above cannot both pass.
func TestAHoldOfADayExpiresWithinTwoSeconds(t *testing.T) {
	const ttl = 24 * time.Hour
	var shown error
	if late := Deadline(&cmd{M: ttl.Milliseconds()}, 0, formats.V10) - ttl; late > 2*time.Second {
		shown = fmt.Errorf("it ends %v late", late)
	}
	knownissue.Expect(t, "fast-oscillator-ends-hold", shown)
}
