package apply

import (
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/harness/knownissue"
	"github.com/larchkv/larch/internal/statemachine/carts"
	"github.com/larchkv/larch/internal/statemachine/entry"
	"github.com/larchkv/larch/internal/storage/statedb"
)

const testLineage = 7

func newRecordingNode(t *testing.T) *node {
	n := newNode(t, 1<<20)
	n.history, n.now = time.Hour, time.Second
	return n
}

// reader follows a node's feed of all keys, two items at a time.
type reader struct {
	*node
	op      command.Op
	cursor  command.Cursor
	filter  command.FeedFilter // for a FeedSweep
	lineage uint64
	// ahead is how far the cluster time that chooses its sweeps is ahead of the hints in the node's writes.
	ahead        time.Duration
	betweenPages func() // may be nil
	// firstWindow, unless it is zero, is that of the range which chooses the sweeps. The node's is then another's.
	// That range is told of otherWindows.
	firstWindow  time.Duration
	otherWindows []time.Duration
}

func (n *node) startReader(op command.Op, ahead time.Duration) *reader {
	r := &reader{node: n, op: op, lineage: testLineage, ahead: ahead}
	if items, code := r.sweep(); len(items) > 0 || code != command.OK {
		n.t.Fatalf("the first sweep gave %v and %v", items, code)
	}
	return r
}

// sweep runs one. Like a host, it gives an entry to each range that asks for one.
func (r *reader) sweep() (items []command.Item, _ command.Code) {
	for {
		call := &command.Call{Request: r.cursor.Request(r.op, 2)}
		if r.op == command.FeedSweep {
			call.Request = r.cursor.FeedRequest(2, r.filter)
		}
		m := r.owner(call.Key)
		read := HistoryRead{Now: r.now + r.ahead, Window: r.history, Lineage: r.lineage}
		if r.firstWindow != 0 {
			read.Window, read.OtherWindows = r.firstWindow, r.otherWindows
		}
		page, awaited, _ := m.OpenHistory(call, read)
		if call.Status == command.Unavailable {
			h := r.header(m)
			h.Now = awaited
			r.commit(m, entry.AppendWrites(nil, h, nil), nil)
			continue
		}
		if page != nil {
			must(r.t, page.Read(func() {}))
		}
		res := &call.Results[0]
		if res.Code != command.OK {
			return items, res.Code
		}
		next, err := r.cursor.Next(res)
		must(r.t, err)
		if r.cursor, items = next, append(items, res.Items...); next.To == 0 {
			return items, command.OK
		}
		if r.betweenPages != nil {
			r.betweenPages()
		}
	}
}

// expectEvents lets enough time pass for a sweep, and compares its events, or its refusal, with some lines.
func (r *reader) expectEvents(want ...string) {
	r.t.Helper()
	r.now += 2 * sweepPeriod
	items, code := r.sweep()
	var got []string
	for _, it := range items {
		e := it.Event()
		got = append(got, fmt.Sprintf("%s %v(%s) %d%+d %d%+d %d%+d", e.Key, e.Kind, e.ID,
			e.OnHand-e.OnHandDelta, e.OnHandDelta, e.Held-e.HeldDelta, e.HeldDelta,
			e.Shortfall-e.ShortfallDelta, e.ShortfallDelta))
	}
	if code != command.OK {
		got = []string{code.String()}
	}
	if got, want := strings.Join(got, "\n"), strings.Join(want, "\n"); got != want {
		r.t.Errorf("the feed has\n%s\nand should have\n%s", got, want)
	}
}

func (n *node) run(key string, commands ...command.Command) {
	n.send(command.Request{Key: key, Commands: commands, Stamp: tickAt(n.now)})
}

func loadOf(id string, count int64, keys ...string) command.Command {
	var rows []byte
	for _, key := range keys {
		rows = command.AppendLoadRow(rows, key, count)
	}
	return command.Command{Op: command.StockLoad, ID: id, Value: string(rows), End: keys[len(keys)-1], Force: true}
}

func holdFor(id string, quantity int64, ttl time.Duration) command.Command {
	return command.Command{Op: command.Reserve, ID: id, N: quantity, M: ttl.Milliseconds()}
}

func TestAReaderThatIsGainingIsNotTrimmed(t *testing.T) { must(t, gainOnTheWriter(t, 0, false)) }

func TestAReaderThatIsGainingIsNotTrimmedWhereALaterRangeKeepsLess(t *testing.T) {
	must(t, gainOnTheWriter(t, 30*24*time.Hour, true))
}

func TestKnownIssueAGainingReaderIsTrimmedByARangeThatItsFirstHasNotHeardOf(t *testing.T) {
	knownissue.Expect(t, "gaining-reader-is-trimmed", gainOnTheWriter(t, 30*24*time.Hour, false))
}

func gainOnTheWriter(t *testing.T, firstWindow time.Duration, isFirstTold bool) error {
	const keys, eventPeriod = 8, 10 * time.Second
	n, made, read := newRecordingNode(t), 0, 0
	r := n.startReader(command.FeedSweep, 0)
	if r.firstWindow = firstWindow; isFirstTold {
		r.otherWindows = []time.Duration{time.Second, n.history}
	}
	r.betweenPages = func() { // a page has two events, so the reader is twice as fast as the writer
		n.now += eventPeriod
		n.run(fmt.Sprint("k", made%keys), add(fmt.Sprint(made), 1))
		made++
	}
	for n.now < n.history*9/10 {
		r.betweenPages()
	}
	for made-read > keys {
		items, code := r.sweep()
		if read += len(items); code != command.OK {
			return fmt.Errorf("%v, when it was %v behind", code, time.Duration(made-read)*eventPeriod)
		}
	}
	return nil
}

func TestTheLeaderFiltersAsItReads(t *testing.T) {
	n := newRecordingNode(t)
	r := n.startReader(command.FeedSweep, 0)
	r.filter, _ = command.Crosses(2)
	for i, delta := range []int64{1, 1, 1, 5, -6, -2, 9} {
		n.run("k", add(fmt.Sprint(i), delta))
	}
	r.expectEvents("k add(2) 2+1 0+0 0+0", "k add(4) 8-6 0+0 0+0", "k add(6) 0+9 0+0 0+0")
}

func TestEachChangeOfACountHasOneEvent(t *testing.T) {
	n := newRecordingNode(t)
	r := n.startReader(command.FeedSweep, 0)
	take := command.Command{Op: command.StockSet, ID: "take", N: 10}
	n.run("k", add("a", 10), add("a", 10), add("refused", -11), take, take, // one request, with repeats
		holdFor("sold", 2, time.Hour), holdFor("freed", 3, time.Hour))
	n.run("k", command.Command{Op: command.Extend, ID: "sold", M: 2 * time.Hour.Milliseconds()})
	n.run("k", command.Command{Op: command.StockAdd, ID: "till", N: -7, Force: true})
	n.run("k", command.Command{Op: command.Commit, ID: "sold"}, command.Command{Op: command.Release, ID: "freed"})
	n.run("k", command.Command{Op: command.Release, ID: "early"}, command.Command{Op: command.StockDel, ID: "d"})
	n.run("plain", command.Command{Op: command.Set, Value: "v"})
	r.expectEvents(
		"k add(a) 0+10 0+0 0+0", "k set(take) 10+0 0+0 0+0", "k reserve(sold) 10+0 0+2 0+0",
		"k reserve(freed) 10+0 2+3 0+0", "k add(till) 10-5 5+0 0+2", "k commit(sold) 5-2 5-2 2+0",
		"k release(freed) 3-2 3-3 2-2", "k del(d) 1-1 0+0 0+0")
	r.expectEvents()
}

func TestAnExpiryHasOneEventWhateverFindsIt(t *testing.T) {
	n := newRecordingNode(t)
	for _, key := range []string{"loaded", "settled", "written"} {
		n.run(key, add("a", 9), holdFor("first", 1, time.Second), holdFor("second", 2, 2*time.Second))
	}
	n.pass(3 * time.Second)
	r := n.startReader(command.FeedSweep, 0)
	n.expect(n.request("written", counts), "9") // a read settles the row too, and must not take the event away
	n.run("written", add("b", 1))
	n.run("loaded", loadOf("file", 4, "loaded", "new"))
	n.run("settled", command.Command{Op: command.StockSettle})
	n.run("settled", command.Command{Op: command.StockSettle})
	r.expectEvents(
		"loaded expire() 9+0 3-3 0+0", "loaded import(file) 9-5 0+0 0+0", "new import(file) 0+4 0+0 0+0",
		"settled expire() 9+0 3-3 0+0", "written expire() 9+0 3-3 0+0", "written add(b) 9+1 0+0 0+0")
}

// The leaders' hints lag by a minute here, so only the sweeps themselves bring the ranges' logical times forward.
func TestNoRangeWritesBehindACursor(t *testing.T) {
	n := newRecordingNode(t)
	n.split("m")
	r := n.startReader(command.FeedSweep, time.Minute)
	n.run("z", add("1", 1))
	r.expectEvents("z add(1) 0+1 0+0 0+0")
	n.split("y")
	n.run("a", add("2", 1))
	n.run("z", add("2", 1))
	r.expectEvents("a add(2) 0+1 0+0 0+0", "z add(2) 1+1 0+0 0+0")
}

func TestASweepLeavesLaterEventsToTheNext(t *testing.T) {
	n := newRecordingNode(t)
	r := n.startReader(command.FeedSweep, 0)
	n.now += 3 * time.Second
	n.run("k", add("1", 1))
	if items, _ := r.sweep(); len(items) > 0 {
		t.Errorf("a sweep that ended at %d has %v", r.cursor.From, items)
	}
	r.expectEvents("k add(1) 0+1 0+0 0+0")
}

func TestAReaderWhoWouldMissAChangeIsTold(t *testing.T) {
	firstLoad := loadOf("file", 5, "x", "z")
	firstLoad.N = command.FirstLoad
	for name, cause := range map[string]func(*reader){
		"age":           func(r *reader) { r.run("z", add("1", 1)); r.pass(time.Hour + time.Second) },
		"a first load":  func(r *reader) { r.run("x", firstLoad) },
		"a new lineage": func(r *reader) { r.lineage++ },
		"a pause":       func(r *reader) { r.history = 0; r.run("z", add("1", 1)); r.history = time.Hour },
	} {
		t.Run(name, func(t *testing.T) {
			n := newRecordingNode(t)
			r := n.startReader(command.FeedSweep, 0)
			cause(r)
			n.split("m")
			r.cursor.Start = "m" // the child must know it too
			r.expectEvents("TRIMMED")

			r = n.startReader(command.FeedSweep, 0)
			n.run("k", add("2", 1))
			r.expectEvents("k add(2) 0+1 0+0 0+0")
		})
	}
}

func TestAFirstLoadThatFindsARowHasItsEvents(t *testing.T) {
	n := newRecordingNode(t)
	r := n.startReader(command.FeedSweep, 0)
	load := loadOf("file", 5, "a", "b")
	load.N = command.FirstLoad
	n.run("b", add("1", 1))
	n.run("a", load)
	r.expectEvents("a import(file) 0+5 0+0 0+0", "b add(1) 0+1 0+0 0+0", "b import(file) 1+4 0+0 0+0")
}

func TestTheChangesAddUpToEveryTree(t *testing.T) {
	for seed := range uint64(4) {
		n := newRecordingNode(t)
		n.history = 1000 * time.Hour
		r, step := n.startReader(command.ArchiveSweep, 0), 0
		work(n, seed, func() {
			switch step++; {
			case step%97 == 0:
				n.crash()
			case step%31 == 0:
				n.compact()
			}
		})
		r.expectChangesToMakeEveryTree()
	}
}

// expectChangesToMakeEveryTree takes a reader that began with the node, and returns the largest item of its one sweep.
func (r *reader) expectChangesToMakeEveryTree() (largestBytes int) {
	r.now += 2 * sweepPeriod
	items, _ := r.sweep()
	replayed := map[string]string{}
	for _, it := range items {
		largestBytes = max(largestBytes, it.Size())
		change, err := statedb.DecodeChange(it)
		must(r.t, err)
		must(r.t, change.Puts(func(tree statedb.Tree, name, value []byte) {
			place := fmt.Sprintf("%d %q", tree, name)
			isForgotten := tree == statedb.IDs && !r.owner(it.Key).Meta().Remembers(name, value)
			if replayed[place] = string(value); len(value) == 0 || isForgotten {
				delete(replayed, place)
			}
		}))
	}
	if stored := r.pairsButNonces(); len(stored) == 0 || !maps.Equal(stored, replayed) {
		r.t.Errorf("the range has\n%.200q\nand its changes make\n%.200q", stored, replayed)
	}
	return largestBytes
}

// Format 11 stores the ending as one change, which must come in parts. Format 12 stores several.
func TestTheEndingOfALongOrderIsSweptInItemsThatFitAPage(t *testing.T) {
	const lots = 50
	for _, format := range []formats.Version{formats.V11, formats.V12} {
		n := newRecordingNode(t).switchedTo(format)
		r := n.startReader(command.ArchiveSweep, 0)
		var all, lot []any
		for i := range 64 {
			key := fmt.Sprintf("%01000d", i)
			n.run(key, add("delivery", lots))
			all, lot = append(all, key, lots), append(lot, key, 1)
		}
		n.run("order", withLines(command.CartReserve, 1, all...))
		for i := range int64(lots) {
			n.expectOfCart("order", withLines(command.CartSell, 2+i, lot...), "0")
		}
		n.expectOfCart("order", command.Command{Op: command.CartRelease}, "0")
		n.run("z", add("later", 1))
		must(t, n.owner("order").Save())
		var storedBytes int
		must(t, n.owner("order").trees.Changes(keyspace.Span{}, 0, 0).Read(func(it command.Item) bool {
			storedBytes = max(storedBytes, it.Size())
			return true
		}))
		if isOversized := storedBytes > 2*command.MaxItemBytes; isOversized != (format < formats.V12) {
			t.Errorf("format %v has stored a change of %d bytes", format, storedBytes)
		}
		if bytes := r.expectChangesToMakeEveryTree(); bytes > command.MaxItemBytes {
			t.Errorf("in format %v, a sweep has an item of %d bytes", format, bytes)
		}
	}
}

func (n *node) pairsButNonces() map[string]string {
	pairs := map[string]string{}
	for _, m := range n.machines {
		for _, tree := range []statedb.Tree{statedb.Rows, statedb.IDs, statedb.Carts} {
			view, err := m.View()
			must(n.t, err)
			must(n.t, view.Each(tree, func(name, value []byte) {
				key, _ := statedb.SplitName(name)
				nonces := strings.TrimRight(string(statedb.NonceName(nil, key, 0, 0)), "\x00")
				if tree != statedb.IDs || !strings.HasPrefix(string(name), nonces) {
					pairs[fmt.Sprintf("%d %q", tree, name)] = string(value)
				}
			}))
			view.Close()
		}
	}
	return pairs
}

func TestAHoldFromBeforeTheUpgradeIsAttendedTo(t *testing.T) {
	n := newRecordingNode(t)
	n.run("k", add("a", 9), holdFor("old", 1, time.Hour))
	m := n.owner("k")
	m.trees.Put(statedb.Carts, statedb.ShortName(nil, "k"), nil) // disk format 8 has neither the list nor logical time
	m.meta.Logical = 0
	n.pass(time.Second)
	surveyor := m.Surveyor(carts.Scope{Before: 2 * time.Hour, Limit: 1000})
	if found, err := surveyor.Run(func() {}); err != nil || len(found.Soon) != 1 || n.tally("k").ShortKeys != 0 {
		t.Errorf("a survey finds %+v, %v", found, err)
	}
}
