package console

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/multiraft/host"
	"github.com/larchkv/larch/internal/ops/adminpb"
	"github.com/larchkv/larch/internal/server/core"
)

func (h *heat) add(id keyspace.RangeID, start string) {
	h.learn(&keyspace.Descriptor{ID: id, Span: keyspace.Span{Start: start}})
}

// levels records a column, given the level that each range is to be drawn at, in doublings.
func (h *heat) levels(doublings map[keyspace.RangeID]int) {
	var busy []hotRange
	for id, n := range doublings {
		busy = append(busy, hotRange{Range: id, rates: rates{Reads: float32(int(1)<<n - 1)}})
	}
	h.record(busy)
}

// picture shows each row's cells in doublings, with a star for a split.
func picture(m heatMap) string {
	var b strings.Builder
	for r, row := range m.Rows {
		fmt.Fprintf(&b, "\nr%d", row.First)
		for c := range m.Columns {
			cell := m.Cells[c*len(m.Rows)+r]
			fmt.Fprintf(&b, " %s%d", strings.Repeat("*", int(cell/splitFlag)), cell&^splitFlag/levelsPerDoubling)
		}
	}
	return b.String()
}

func TestAMergedRangeLeavesItsKeysAndItsPastToItsHeir(t *testing.T) {
	h := newHeat()
	h.add(3, "m")
	h.add(2, "")
	h.add(4, "t")
	h.levels(map[keyspace.RangeID]int{3: 9, 4: 1})
	h.add(5, "p")
	h.add(6, "x")
	h.levels(map[keyspace.RangeID]int{5: 7, 4: 2, 6: 3})
	h.keepOnly(map[keyspace.RangeID]bool{2: true, 4: true, 6: true})
	h.add(7, "m")
	h.levels(map[keyspace.RangeID]int{2: 4, 7: 5, 4: 6, 6: 8})

	if got, want := picture(h.draw(0, 0)), "\nr2 9 7 4\nr7 9 7 *5\nr4 1 2 6\nr6 1 *3 8"; got != want {
		t.Errorf("all keys look like%s\nand not%s", got, want)
	}
	if got := h.holder("q"); got != 7 {
		t.Errorf("q is in r%d", got)
	}
}

func TestAChildShowsItsParentsPast(t *testing.T) {
	h := newHeat()
	h.add(keyspace.DirectoryRange, "")
	h.add(3, "t")
	h.add(2, "")
	h.levels(map[keyspace.RangeID]int{2: 9, 3: 1})
	h.add(4, "m")
	h.add(2, "") // with its new end
	h.levels(map[keyspace.RangeID]int{2: 8, 4: 7, 5: 3})
	h.add(5, "p")
	h.levels(map[keyspace.RangeID]int{2: 8, 4: 6, 5: 5})

	if got, want := picture(h.draw(0, 0)), "\nr2 9 8 8\nr4 9 *7 6\nr5 9 7 *5\nr3 1 0 0"; got != want {
		t.Errorf("all keys look like%s\nand not%s", got, want)
	}
	if got, want := picture(h.draw(5, 3)), "\nr5 9 7 *5"; got != want {
		t.Errorf("r5 alone looks like%s\nand not%s", got, want)
	}
	for key, want := range map[string]keyspace.RangeID{"": 2, "l": 2, "m": 4, "q": 5, "z": 3} {
		if got := h.holder(key); got != want {
			t.Errorf("%q is in r%d, not r%d", key, got, want)
		}
	}
}

func TestOneHotRangeShowsAmongThousands(t *testing.T) {
	const ranges, hot = 20_000, 12_345
	h := newHeat()
	for i := range ranges {
		h.add(keyspace.RangeID(i+2), fmt.Sprintf("%05d", i))
	}
	for range historyLength + 5 {
		h.levels(map[keyspace.RangeID]int{hot: 9, hot + 1: 1})
	}
	m := h.draw(0, 0)
	if len(m.Rows) != maxRows || len(m.Cells) != maxRows*historyLength {
		t.Fatalf("%d rows and %d cells", len(m.Rows), len(m.Cells))
	}
	covered := 0
	for r, row := range m.Rows {
		covered += row.Ranges
		if holds := row.First <= hot && hot < int(row.First)+row.Ranges; holds != (m.Cells[r] == 9*levelsPerDoubling) {
			t.Errorf("%+v has level %d", row, m.Cells[r])
		}
	}
	if covered != ranges {
		t.Errorf("the rows cover %d ranges", covered)
	}
}

type fakeNode struct {
	now     time.Duration
	traffic []host.Traffic
	sample  []string
	timings uint64
}

func (n *fakeNode) Now() time.Duration                         { return n.now }
func (n *fakeNode) Traffic() []host.Traffic                    { return n.traffic }
func (n *fakeNode) SampleForDisplay(keyspace.RangeID) []string { return n.sample }
func (n *fakeNode) Refused(command.Status) uint64              { return 0 }

func (n *fakeNode) latencies() []*adminpb.Bucket {
	return []*adminpb.Bucket{{Stage: "sync", BoundSeconds: 0.002, Count: n.timings}}
}

func TestAMeterGivesRatesSinceItWasLastAsked(t *testing.T) {
	n := &fakeNode{timings: 5, traffic: []host.Traffic{{Range: 2, Reads: 100}, {Range: 4, Writes: 7}, {Range: 5, Writes: 900}}}
	m := NewMeter(n, n.latencies)
	if p := m.measure(n); len(p.Ranges)+len(p.Latencies) > 0 {
		t.Fatalf("the first report is %v", p)
	}
	n.now, n.timings = 2*time.Second, 8
	n.traffic = []host.Traffic{{Range: 2, Reads: 300}, {Range: 3, Writes: 10}, {Range: 4, Writes: 7}, {Range: 5, Writes: 2}}
	p := m.measure(n)
	if got := fmt.Sprint(p.Ranges, p.Reads, p.Writes, p.Latencies[0].Count); got != "[2 3 5] [100 0 0] [0 5 1] 3" {
		t.Errorf("the report is %s", got)
	}
	n.now += minSpan / 2
	if m.measure(n) != p {
		t.Error("a second viewer got a report of its own")
	}
	n.now, n.traffic = n.now+time.Hour, []host.Traffic{{Range: 2, Reads: 1e6}}
	if p := m.measure(n); len(p.Ranges) > 0 {
		t.Errorf("the traffic of an hour is given as the present: %v", p)
	}
}

func TestAMeterTellsHotKeysFromDrawnOnes(t *testing.T) {
	n := &fakeNode{}
	m := NewMeter(n, n.latencies)
	var p *adminpb.TrafficReport
	for i := range uint64(400) {
		n.now, n.traffic = n.now+time.Second, []host.Traffic{{Range: 2, Reads: 1000 * i}}
		n.sample = []string{"hot", "hot", "hot", fmt.Sprint("cold", i)}
		p = m.measure(n)
	}
	if len(p.Keys) != 1 || string(p.Keys[0].Key) != "hot" || p.Keys[0].Rate < 749 || p.Keys[0].Rate > 751 || len(m.keys) > keptKeys {
		t.Errorf("of %d keys kept, the hot ones are %v", len(m.keys), p.Keys)
	}
}

func TestPercentilesAreOfAllNodesTogether(t *testing.T) {
	got := summarize([]*adminpb.Bucket{
		{Stage: "sync", BoundSeconds: 0.001, Count: 490}, {Stage: "sync", BoundSeconds: 0.001, Count: 490},
		{Stage: "sync", BoundSeconds: 0.128, Count: 20},
	})["sync"]
	if got.Median < 500 || got.Median > 1000 || got.Tail < 64_000 || got.Tail > 128_000 {
		t.Errorf("got %+v", got)
	}
}

func TestThePageIsServedBeforeTheNodeHasJoined(t *testing.T) {
	c, mux := New(Config{Member: func() *core.Member { return nil }}), http.NewServeMux()
	defer c.Close()
	c.Register(mux)
	for path, want := range map[string]int{"/": 200, "/console/draw.js": 200, "/console/view": 503, "/other": 404} {
		reply := httptest.NewRecorder()
		mux.ServeHTTP(reply, httptest.NewRequest("GET", path, nil))
		if reply.Code != want {
			t.Errorf("%s: %d, not %d", path, reply.Code, want)
		}
	}
}

func TestTheWatchEndsWhenNobodyLooks(t *testing.T) {
	c := &Console{watch: &watch{}}
	c.look(nil)
	if c.retire() {
		t.Error("it ended while somebody was looking")
	}
	c.askedAt = c.askedAt.Add(-2 * linger)
	if !c.retire() || c.watch != nil {
		t.Error("it went on")
	}
}
