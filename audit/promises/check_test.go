//go:build linux

package main

import (
	"bufio"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/larchkv/larch/client"
)

const quietHolds = "0 1 STOCK.RESERVE k~hold-quiet a 1 500 = :9; 0 1 STOCK.RESERVE k~hold-quiet b 4 9000 = :5; "

// Each history is sound with the words before a bar, and breaks its promise with those after.
// A line is: call and return in seconds, the command, "=", the reply. A "+" first puts it in the pipeline.
var doctored = []struct{ breaks, history string }{
	{"P2 no-order", "0 1 SET k a = OK; 2 3 SET k b = OK; 4 5 GET k = $b|$a"},
	{"P2 no-order", "0 1 SET k a = UNKNOWN; 2 3 GET k = $a; 4 5 SEEN k = $a|nil"},
	{"P2 no-order", "0 1 INCRBY k 1 = UNKNOWN; 2 3 GET k = $1|$2"},
	{"P2 no-order", "0 1 STOCK.ADD k 5 i = :5; 2 3 GET k = WRONGTYPE|nil"},
	{"P2 no-order", "0 1 STOCK.ADD k 5 i = :5; 9 25 STOCK.ADD k 5 i = STALE; 26 27 STOCK.GET k = [5_0]|[10_0]"},
	{"P2 no-order", "0 1 STOCK.ADD k 5 i = :5; 2 3 STOCK.ADD k 6 i = CONFLICT|:11"},
	{"P2 no-order", "0 1 STOCK.ADD k 5 i = :5; 2 3 STOCK.RELEASE k h = OK; 4 5 STOCK.RESERVE k h 1 9000 = RELEASED|:4"},
	{"P2 no-order", "0 1 STOCK.ADD k 5 i = :5; 2 3 STOCK.RESERVE k h 1 9000 = :4; 4 5 STOCK.DEL k d = INSUFFICIENT|OK"},
	{"P2 no-order", "0 1 STOCK.ADD k 5 i = :5; 2 3 STOCK.RESERVE k h 1 100 = :4; 4 4 STOCK.HOLDS k = []; 5 5 STOCK.GET k = [5_0]|[5_1]"},
	{"P2 no-order", "0 1 STOCK.ADD k 5 i = :5; 2 3 STOCK.RESERVE k h 1 100 = :4; 4 5 STOCK.COMMIT k h = EXPIRED|NOHOLD"},
	{"P2 no-order", "0 1 SET k a = OK; 2 3 STOCK.ADD k 5 i = WRONGTYPE; 4 5 DEL k = :1; 6 7 STOCK.ADD k 6 i = CONFLICT|:6"},
	{"P2 no-order", "0 1 STOCK.ADD k 5 i = :5; 2 3 STOCK.ADD k 9223372036854775807 j = ERR|INSUFFICIENT"},
	{"P2 no-order", "0 1 STOCK.ADD k 5 i = :5; 2 3 STOCK.RESERVE k h 1 9000 = :4; 4 5 STOCK.RELEASE k h = OK; " +
		"6 7 STOCK.RESERVE k h 1 9000 = RELEASED|:4"},
	{"P20 no-order", "0 1 STOCK.ADD k 5 i = :5; 2 3 STOCK.RESERVE k h 1 100 = EXPIRED; " +
		"4 5 STOCK.RESERVE k g 1 9000 = :4|EXPIRED"},
	{"P15 bounds", "0 1 STOCK.GET k = [0_0]|[0_1]"},
	{"P16 other-answer", "0 1 STOCK.ADD k -1 i = INSUFFICIENT; 2 3 STOCK.ADD k 5 j = :5; 4 5 STOCK.ADD k -1 i = INSUFFICIENT|:4"},
	{"P16 wrongtype-forgotten", "0 1 SET k a = OK; 2 3 STOCK.ADD k 5 i = WRONGTYPE; 4 5 DEL k = :1; 6 7 STOCK.ADD k 5 i = WRONGTYPE|:5"},
	{"P18 other-answer", "0 1 STOCK.ADD k 5 i = :5; 8 9 STOCK.ADD k 5 i = :5|:10"},
	{"P17 two-endings", "0 1 STOCK.ADD k 5 i = :5; 2 3 STOCK.RESERVE k h 1 9000 = :4; 4 5 STOCK.COMMIT k h = OK; 6 7 STOCK.EXTEND k h 1 = COMMITTED|RELEASED"},
	{"P20 no-order", "0 1 STOCK.ADD k 5 i = :5; 2 3 STOCK.RESERVE k h 1 4000 = :4; 3 3 STOCK.ADD k -9 j = UNKNOWN; 4 5 STOCK.GET k = [5_1]|[5_0]"},
	{"P20 no-order", "0 1 STOCK.ADD k 5 i = :5; 2 2 STOCK.RESERVE k h 1 2000 = :4; 3 3 STOCK.EXTEND k h 4000 = OK; 5 6 STOCK.COMMIT k h = OK|EXPIRED"},
	{"P21 late-expiry", "100 101 STOCK.ADD k 5 i = :5; 102 102 STOCK.RESERVE k h 1 1000 = :4; 106 107 STOCK.GET k = [5_0]|[5_1]"},
	{"P21 hold-outlasts-a-fault", "0 1 STOCK.ADD k 5 i = :5; 2 2 STOCK.RESERVE k h 1 1000 = :4; 106 107 STOCK.GET k = [5_0]|[5_1]"},
	{"P21 hold-outlasts-a-fault", "0 1 STOCK.ADD k 5 i = :5; 97 97 STOCK.RESERVE k h 1 1000 = :4; 97.4 97.4 STOCK.GET k = [5_1]; 97.8 97.8 STOCK.GET k = [5_1]; 99 99 STOCK.GET k = TRYAGAIN; 102.1 102.1 STOCK.GET k = [5_1]; 102.3 102.3 SEEN k = [5_0]|[5_1]"},
	{"P21 late-during-a-fault", "0 1 STOCK.ADD k 5 i = :5; 2 2 STOCK.RESERVE k h 1 1 = :4; 2.5 2.5 EXISTS k = :1; 3 3 EXISTS k = :1; 3.5 3.5 EXISTS k = :1; 4 4 STOCK.GET k = [5_1]; 4.5 4.5 STOCK.GET k = [5_0]|[5_1]"},
	{"P21 late-expiry", "100 101 STOCK.ADD k 5 i = :5; 101 101 STOCK.RESERVE k h 1 1000 = UNKNOWN; 102 102 STOCK.RESERVE k h 1 1000 = :4; 106 107 STOCK.EXTEND k h 9000 = EXPIRED|OK"},
	{"P21 late-expiry", "100 101 STOCK.ADD k 5 i = :5; 102 102 STOCK.RESERVE k h 1 1000 = :4; 106 107 STOCK.HOLDS k = []|[h=1]"},
	{"P21 late-expiry", "100 101 STOCK.ADD k 5 i = :5; 102 102 STOCK.RESERVE k h 1 1000 = :4; 106 107 STOCK.COMMIT k h = EXPIRED|OK"},
	{"P2 no-order", "0 1 STOCK.ADD k 5 i = :5; 2 3 STOCK.ADD k 1 j = :6; 4 5 EXPORTED k = :6|:5"},
	{"P28 no-order", "+0 1 SET k a = OK; +0 1 SET k b = OK; 2 3 GET k = $b|$a"},
	{"P28 no-order", "+0 1 SET k a = UNKNOWN; +0 1 SET k b = OK; 2 3 GET k = $b|$a"},
	{"P30 no-order", "0 1 SET k a = TRYAGAIN; 2 3 GET k = nil|$a"},
	{"P31 early-stale", "0 1 STOCK.ADD k 5 i = UNKNOWN|STALE"},
	{"P15 quiet-count", quietHolds + "3 3 STOCK.GET k~hold-quiet = [ALL_5]|[ALL_7]"},
	{"P20 quiet-hold-missing", quietHolds + "3 3 STOCK.GET k~hold-quiet = [ALL_4]|[ALL_1]"},
	{"P22 quiet-hold-returns", quietHolds + "2 2 STOCK.GET k~hold-quiet = [ALL_4]; 3 3 STOCK.GET k~hold-quiet = [ALL_4]|[ALL_5]"},
	{"P42 silence", "0 60 GET k = TRYAGAIN|SILENT"},
}

func TestEachCheckPassesASoundHistoryAndFailsADoctoredOne(t *testing.T) {
	for _, d := range doctored {
		for side := range 2 {
			r := newRecord(10 * time.Second)
			r.Calm = []Span{{100 * time.Second, never}}
			for i, line := range strings.Split(d.history, "; ") {
				w := strings.Fields(line)
				replies := strings.Split(strings.NewReplacer("_", " ", "ALL", fmt.Sprint(quietOnHand)).Replace(w[len(w)-1]), "|")
				o := &Op{Words: w[2 : len(w)-2], Reply: replies[side%len(replies)]}
				o.Call, _ = time.ParseDuration(w[0] + "s")
				o.Ret, _ = time.ParseDuration(w[1] + "s")
				if line[0] == '+' {
					o.Pipe, o.Seq = 1, i+1
				}
				r.add(o)
			}
			if r.check(); side == 0 && len(r.Broken) > 0 || side == 1 && r.Broken[d.breaks] == nil {
				t.Errorf("%v gave %v", d, r.Broken)
			}
		}
	}
}

func TestTheOtherChecksCanFail(t *testing.T) {
	counted := func(final int64) bool {
		r := newRecord(time.Second)
		r.Tallies["k"] = &Tally{Acked: 5, Unknown: 1, Final: final}
		r.check()
		return len(r.Broken) == 0
	}
	prompt := func(ret time.Duration) bool {
		return newRecord(time.Second).checkReplies([]*Op{{Words: []string{"GET", "k"}, Reply: "nil", Ret: ret, Due: 7}})
	}
	ledger := func(read string, excused ...Span) bool {
		r := newRecord(time.Second)
		r.checkLedger("P62", "", []*Op{{Words: []string{"STOCK.ADD", "k"}, Reply: ":1", Call: 3, Ret: 4}, {Words: []string{"STOCK.GET", "k"}, Reply: read, Call: 8, Ret: 9}}, excused)
		return len(r.Broken) == 0
	}
	summed := func(sums ...int32) bool { return (&Tally{Acked: 2, Unknown: 1, Final: 3, sums: sums}).sound() }
	settled := func(second string) bool {
		r, get := newRecord(time.Second), []string{"STOCK.GET", "k"}
		r.checkLedger("P62", "", []*Op{{Words: get, Reply: "[1 0]", Call: 6, Ret: 7}, {Words: get, Reply: second, Call: 8, Ret: 9}}, []Span{{2, 5}})
		return len(r.Broken) == 0
	}
	fits := func(status string) bool { _, ok := peakMiB(status); return ok }
	has := func(text string) bool { _, ok := hasFields([]byte(text), "id"); return ok }
	ranges := func(applied int, end string) []Range {
		return []Range{{ID: 1, End: end, Replicas: []Replica{{1, 9, 9, false}, {2, applied, applied, false}}}, {ID: 2, Start: "m"}}
	}
	good, keys := ranges(9, "m"), strings.Fields
	for check, works := range map[string]bool{
		"counts":   counted(5) && counted(6) && !counted(4) && !counted(7),
		"sums":     summed(3, 1) && !summed(2, 2) && !summed(1, 4) && !summed(0, 1),
		"settled":  settled("[1 0]") && !settled("[0 0]"),
		"cleared":  cleared(":3", ":0") && cleared("TRYAGAIN", ":3") && cleared("UNKNOWN", ":1") && !cleared("TRYAGAIN", ":2") && !cleared(":2", ":0") && !cleared(":3", ":1"),
		"catch-up": behind(good, good) == "" && behind(good, ranges(8, "m")) != "",
		"tiling":   tiles(good, keys("m")) && !tiles(good, keys("n")) && !tiles(ranges(9, "l"), nil) && !tiles(ranges(9, "n"), nil) && !tiles(good[:1], nil),
		"listing":  listed(keys("a b"), "a", "c", 2) && !listed(keys("b a"), "a", "c", 0) && !listed(keys("a a"), "a", "c", 0) && !listed(keys("c"), "a", "c", 0) && !listed(keys("a b"), "a", "c", 1),
		"values":   shrink(expand("B1:99")) == "B1:99" && shrink(expand("B1:99")[:98]+"?") != "B1:99",
		"lateness": prompt(7) && !prompt(8),
		"ledgers":  ledger("[1 0]") && !ledger("[0 0]") && ledger("[0 0]", Span{2, 5}) && !ledger("[0 0]", Span{5, 6}) && !ledger("[2 0]", Span{2, 5}),
		"fields":   has(`[{"id": 1}]`) && !has(`{"name": 1}`) && !has(""),
		"memory":   fits("VmHWM:\t 570000 kB") && !fits("VmHWM:\t 580000 kB"),
		"crash":    !alarm.MatchString("level=INFO") && alarm.MatchString("x\npanic: y"),
		"space":    freed([]Range{{Start: "h", Bytes: 9}}, "h", "i", 100) && !freed([]Range{{Start: "h", Bytes: 10}}, "h", "i", 100) && !freed([]Range{{Start: "h", Holds: 1}}, "h", "i", 100) && !freed(nil, "h", "i", 100),
		"problems": problems(`{"problems": []}`) == 0 && problems(`{"problems": ["On n1"]}`) == 1 && problems("{}") == -1 && problems("no answer") == -1,
		"usage":    fmt.Sprint(usage([]Range{{Start: "a", Bytes: 9}, {Start: "h", Bytes: 1, Holds: 2}, {Start: "h/5", Bytes: 3}, {Start: "i", Holds: 9}}, "h", "i")) == "2 4 2",
		"import":   wrongRows("key,on_hand\na,1\n", map[string]int{"a": 1}) == 0 && wrongRows("a,9\n", map[string]int{"a": 1, "b": 2}) == 2,
	} {
		if !works {
			t.Errorf("the check of %s passes a doctored record, or fails a sound one", check)
		}
	}
}

func TestAChainNeverGoesBackOrShowsARefusedLink(t *testing.T) {
	var sets []*Op
	for i, reply := range []string{"UNKNOWN", "OK", "TRYAGAIN", "BROKEN", "BROKEN"} {
		sets = append(sets, &Op{Words: []string{"SET", "k", fmt.Sprint(i + 1)}, Reply: reply, Ret: 1})
	}
	for replies, sound := range map[string]bool{"$2 $4 TRYAGAIN $5": true, "$1": false, "nil": false, "$3": false, "$5 $4": false, "$6": false} {
		var reads []*Op
		for i, reply := range strings.Fields(replies) {
			reads = append(reads, &Op{Words: []string{"GET", "k"}, Reply: reply, Call: time.Duration(2 + i), Ret: time.Duration(2 + i)})
		}
		r := newRecord(time.Second)
		if r.checkChain(sets, reads); (len(r.Broken) == 0) != sound {
			t.Errorf("%s gave %v", replies, r.Broken)
		}
	}
}

func TestBothProtocolsGiveOneFormOfReply(t *testing.T) {
	c := redisConn{in: bufio.NewReader(strings.NewReader("%1\r\n$5\r\nproto\r\n:3\r\n_\r\n$-1\r\n*2\r\n:5\r\n:1\r\n"))}
	for _, want := range []string{"[proto 3]", "nil", "nil", "[5 1]"} {
		if reply, err := c.read(); err != nil || flat(reply) != want {
			t.Errorf("read %v, %v, and not %s", reply, err, want)
		}
	}
}

func TestACartIsJudgedByWhatItsCallsSaid(t *testing.T) {
	for k, sound := range map[Checkout]bool{
		{lines: 2, sold: 2}:                                     true,
		{lines: 2, sold: 1, held: 1}:                            false,
		{lines: 2, sold: 2, lapsed: true}:                       false,
		{lines: 2, held: 1, commit: client.ErrExpired}:          true,
		{lines: 2, sold: 1, commit: client.ErrExpired}:          false,
		{lines: 2, repeated: true, reserve: client.ErrReleased}: true,
		{lines: 2, repeated: true, commit: client.ErrReleased}:  false,
		{lines: 2, reserve: client.ErrInsufficient}:             true,
		{lines: 2, held: 1, reserve: client.ErrInsufficient}:    false,

		{lines: 2, held: 1, reserve: client.ErrUnknown, unreleased: true}: true,
		{lines: 2, sold: 1, reserve: client.ErrUnknown, unreleased: true}: false,
	} {
		if k.sound() != sound {
			t.Errorf("%+v was judged wrongly", k)
		}
	}
}
