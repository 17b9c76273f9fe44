package sim

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/harness/sim/disk"
	"github.com/larchkv/larch/internal/harness/sim/world"
	"github.com/larchkv/larch/internal/server/core"
)

// The simulator's usual traffic has short keys and few lines, so no bound in bytes is ever near. This test draws its
// sizes from the documented limits instead. Each bound is asserted by its owner: that of an entry by the log, that of a
// change by the store, and that of a message by the network. The test itself checks the pages and the counts, and that
// a node can be rebuilt from nothing afterwards.
//
// The simulated disks are in memory, and take a few hundred times the bytes of the lines that are sent. So the runs take
// turns, and each sends only a few megabytes.

var limitSeeds = flag.Int("limit-seeds", 0, "how many further shapes TestTrafficAtTheDocumentedLimits draws at random")

// shape is the sizes of one run.
type shape struct {
	keyBytes, nameBytes, valueBytes int
	lines                           int // of each cart, and so the number of stock keys
	ranges                          int // over which those lie
	carts                           int // that are reserved at the same moment
	partSales                       int // of one order
}

// corners each have some sizes at their limits, and the others so small that the run is quick.
var corners = map[string]shape{
	"largest carts": longestNames(shape{
		valueBytes: command.MaxValueBytes, lines: command.MaxCartLines, ranges: 1, carts: 4, partSales: 10,
	}),
	"most ranges": longestNames(shape{valueBytes: 1, lines: command.MaxCartLines, ranges: 200, carts: 2, partSales: 2}),
	"most sales":  longestNames(shape{valueBytes: 1, lines: 2, ranges: 2, carts: 64, partSales: 2000}),
}

func longestNames(s shape) shape {
	s.keyBytes, s.nameBytes = command.MaxKeyBytes, command.MaxCartNameBytes
	return s
}

// drawShape favours the limits, and the sizes just below them.
func drawShape(w *world.World) shape {
	size := func(least, most int) int { return world.Pick(w, least, least+w.IntN(most-least), most-1, most, most) }
	s := shape{
		keyBytes: size(8, command.MaxKeyBytes), nameBytes: size(16, command.MaxCartNameBytes),
		valueBytes: size(1, command.MaxValueBytes), lines: size(1, command.MaxCartLines),
	}
	const mostSentBytes, lineOverheadBytes = 3 << 20, 128
	mostCarts := mostSentBytes / (s.lines * (s.keyBytes + lineOverheadBytes))
	s.ranges = world.Pick(w, 1, 1+w.IntN(min(s.lines, 8)), s.lines)
	s.carts, s.partSales = size(1, min(64, mostCarts)), size(1, min(3000, mostCarts))
	return s
}

func TestTrafficAtTheDocumentedLimits(t *testing.T) {
	t.Parallel()
	for _, name := range slices.Sorted(maps.Keys(corners)) {
		t.Run(name, func(t *testing.T) {
			runAtLimits(newTestCluster(t, 1), corners[name])
		})
	}
	for seed := range uint64(*limitSeeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := newTestCluster(t, seed)
			s := drawShape(w.World)
			t.Logf("%+v", s)
			runAtLimits(w, s)
		})
	}
}

// limitsRun is one run of that test.
type limitsRun struct {
	*testCluster
	shape
	keys []string
	// onHand and held are what each of the keys should have.
	onHand, held int64
}

func runAtLimits(w *testCluster, s shape) {
	r := &limitsRun{testCluster: w, shape: s}
	for i := range s.lines {
		r.keys = append(r.keys, r.padded(fmt.Sprintf("0/%03d", i), s.keyBytes))
	}
	r.splitAmong(r.keys, s.ranges)
	start, _ := command.Cursor{}.Next(&r.ask(command.Cursor{}.Request(command.ArchiveSweep, 1))[0])
	for _, step := range []func(){r.stock, r.storeValues, r.sellInParts, r.reserveTogether, r.mergeOnce, r.rebuildANode} {
		if step(); w.Failure() == nil {
			r.checkCounts()
		}
	}
	w.Run(2 * time.Second)
	for _, op := range []command.Op{command.ArchiveSweep, command.FeedSweep} {
		r.sweep(op, start)
	}
	w.VerifyAll(w.Now() + recoveryLimit)
}

// padded fills a prefix up with letters that no page can pack.
func (r *limitsRun) padded(prefix string, bytes int) string {
	b := []byte(prefix)
	for len(b) < bytes {
		b = append(b, 'a'+byte(r.IntN(26)))
	}
	return string(b)
}

// splitAmong has some keys lie in so many ranges.
func (r *limitsRun) splitAmong(keys []string, ranges int) {
	var starts []string
	for i := 1; i < ranges; i++ {
		starts = append(starts, keys[i*len(keys)/ranges])
	}
	r.Require("the splits", time.Minute, func() bool {
		for rest := starts; len(rest) > 0; {
			d := r.RangeOf(rest[0])
			within, _ := slices.BinarySearch(rest, d.End)
			if leader, _ := r.Leader(d.ID); leader != nil {
				key := rest[within/2]
				leader.Do(func(m *core.Member) { m.Split(key, func(error) {}) })
			}
			rest = rest[within:]
		}
		r.Run(500 * time.Millisecond)
		starts = slices.DeleteFunc(starts, func(key string) bool { return r.RangeOf(key).Start == key })
		return len(starts) == 0
	})
}

// ask sends requests of one command at the same moment, repeats each until it has its answer, and returns those.
func (r *limitsRun) ask(requests ...command.Request) []command.Result {
	results, open := make([]command.Result, len(requests)), len(requests)
	var send func(i int)
	send = func(i int) {
		r.client.Submit([]*command.Call{{Request: requests[i], Caller: command.CallerFunc(func(call *command.Call) {
			if call.Status != command.Done {
				r.After(100*time.Millisecond, func() { send(i) })
				return
			}
			results[i], open = call.Results[0], open-1
			r.checkAnswer(&requests[i].Commands[0], &results[i])
		})}})
	}
	for i := range requests {
		send(i)
	}
	if !r.Await(time.Millisecond, recoveryLimit, func() bool { return open == 0 }) {
		r.Failf("%d of %d requests for %v are never answered", open, len(requests), requests[0].Commands[0].Op)
	}
	return results
}

func (r *limitsRun) checkAnswer(c *command.Command, res *command.Result) {
	var bytes int
	for i := range res.Items {
		if bytes += res.Items[i].Size(); res.Items[i].Size() > command.MaxItemBytes {
			r.Failf("a page of %v has an item of %d bytes", c.Op, res.Items[i].Size())
		}
	}
	const mostPageBytes = command.MaxPageBytes + command.MaxPageItems*command.ItemBytes + command.MaxItemBytes
	if bytes > mostPageBytes || len(res.Value) > command.MaxItemBytes || res.Code != command.OK {
		r.Failf("%v is answered %v, with items of %d bytes and a value of %d", c.Op, res.Code, bytes, len(res.Value))
	}
}

func requestOf(key string, c command.Command) command.Request {
	return command.Request{Key: key, Commands: []command.Command{c}}
}

// everyKey returns lines that have a quantity of each key.
func (r *limitsRun) everyKey(quantity int64) string {
	var lines []byte
	for _, key := range r.keys {
		lines = command.AppendLines(lines, command.Line{Key: key, Quantity: quantity})
	}
	return string(lines)
}

func (r *limitsRun) newName() string {
	r.serial++
	return r.padded(fmt.Sprint("0/", r.serial, "/"), r.nameBytes)
}

func (r *limitsRun) stock() {
	r.onHand = 1 << 40
	r.ask(requestOf(r.newName(), command.Command{Op: command.StockAdjust, Value: r.everyKey(r.onHand)}))
}

// storeValues puts plain values among the first keys, so that pages and snapshots have both kinds.
func (r *limitsRun) storeValues() {
	var sets []command.Request
	for i := range 3 {
		key := r.padded(fmt.Sprintf("0/%03d!", i), r.keyBytes)
		sets = append(sets, requestOf(key, command.Command{Op: command.Set, Value: strings.Repeat("v", r.valueBytes)}))
	}
	r.ask(sets...)
}

func (r *limitsRun) reserve(quantity int64, ttl time.Duration) command.Command {
	return command.Command{Op: command.CartReserve, N: 1, M: ttl.Milliseconds(), Value: r.everyKey(quantity)}
}

func (r *limitsRun) sellInParts() {
	order, lot := r.newName(), r.everyKey(1)
	r.ask(requestOf(order, r.reserve(int64(r.partSales)+1, time.Hour)))
	for i := 0; i < r.partSales && r.Failure() == nil; i++ {
		r.ask(requestOf(order, command.Command{Op: command.CartSell, N: int64(2 + i), Value: lot}))
	}
	r.ask(requestOf(order, command.Command{Op: command.CartRelease}))
	r.onHand -= int64(r.partSales)
}

// reserveTogether reserves the carts, by their keys or by sourcing. It then sells a quarter of them, releases a
// quarter, lets a quarter expire, and leaves the rest open.
func (r *limitsRun) reserveTogether() {
	const shortTTL = 5 * time.Second
	var sourced []byte
	for _, key := range r.keys {
		sourced = command.AppendSourceLines(sourced, command.SourceLine{Quantity: 1, Min: 1, Keys: []string{key}})
	}
	var reserves, endings []command.Request
	for i := range r.carts {
		name, reserve := r.newName(), r.reserve(1, time.Hour)
		if i%3 == 1 {
			reserve.Op, reserve.Value = command.CartSource, string(sourced)
		}
		reserves = append(reserves, requestOf(name, reserve))
		ending := command.Command{Op: command.CartGet}
		switch i % 4 {
		case 0:
			r.held++
		case 1:
			ending = command.Command{Op: command.CartExtend, M: shortTTL.Milliseconds()}
			reserves[i].Commands[0].M = shortTTL.Milliseconds()
		case 2:
			ending, r.onHand = command.Command{Op: command.CartCommit, N: 1}, r.onHand-1
		case 3:
			ending = command.Command{Op: command.CartRelease}
		}
		endings = append(endings, requestOf(name, ending))
	}
	r.ask(reserves...)
	r.ask(requestOf("", command.Command{Op: command.CartScan, N: command.MaxPageItems}))
	r.ask(requestOf(r.keys[0], command.Command{Op: command.Holds, N: command.MaxPageItems}))
	r.ask(endings...)
	r.Run(shortTTL + 2*time.Second)
}

// mergeOnce joins the first range, which has the carts' records and the values, to the next.
func (r *limitsRun) mergeOnce() {
	boundary := r.RangeOf("0").End
	r.Require("the merge", repairLimit, func() bool {
		if leader, _ := r.Leader(r.RangeOf("0").ID); leader != nil {
			leader.Do(func(m *core.Member) { m.Merge(boundary, func(error) {}) })
		}
		r.Run(time.Second)
		return r.RangeOf("0").End != boundary
	})
}

func (r *limitsRun) rebuildANode() {
	m := r.Any()
	m.Kill()
	m.Disk = disk.New()
	m.Start()
	r.Run(time.Second)
	r.Settle(r.Now()+repairLimit, r.NeedsRepair)
}

func (r *limitsRun) checkCounts() {
	scan, found := command.Command{Op: command.Scan, N: command.MaxPageItems}, 0
	for page := (command.Result{More: true}); page.More && r.Failure() == nil; {
		page = r.ask(requestOf(page.Value, scan))[0]
		for _, row := range page.Items {
			if !row.Stock {
				continue
			}
			if found++; row.N != r.onHand || row.M != r.held {
				r.Failf("%.5s has %d on hand and %d held, and not %d and %d", row.Key, row.N, row.M, r.onHand, r.held)
			}
		}
	}
	if found != r.lines {
		r.Failf("%d of %d keys are found", found, r.lines)
	}
}

// sweep reads all of the history since a cursor.
func (r *limitsRun) sweep(op command.Op, cursor command.Cursor) {
	began, items := cursor.From, 0
	for r.Failure() == nil && (cursor.To != 0 || cursor.From == began) {
		page := r.ask(cursor.Request(op, command.MaxPageItems))[0]
		items += len(page.Items)
		cursor, _ = cursor.Next(&page)
	}
	if least := r.lines * r.partSales; items < least {
		r.Failf("%v gives %d items for %d sales of a line", op, items, least)
	}
}
