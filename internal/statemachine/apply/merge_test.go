package apply

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/statemachine/entry"
	"github.com/larchkv/larch/internal/storage/calendar"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// This file is the model of time across merges. Real machines split and merge at random, while their clocks lose time
// as they do in outages. Each answer is judged by real time, which only the model knows.

const modelWindow = 10 * time.Second

var trackedKeys = []string{"a", "b", "c", "d", "e"}

type timeModel struct {
	*rand.Rand
	t *testing.T
	// The two replicas compact and restart at different times.
	replicas  [2]*node
	now       time.Duration
	lastEntry map[keyspace.RangeID]time.Duration
	keys      map[string]*trackedKey
	serial    int
}

type trackedKey struct {
	onHand, events int64
	ids            []*trackedID
	logical, floor command.LogicalTime
}

// trackedID is a delivery's id, or a hold if it has a ttl.
type trackedID struct {
	name      string
	sent, ttl time.Duration
	lost      time.Duration // by the key's clock, since then
	ended     bool          // the hold has been seen expired
	forgotten bool
}

func newTimeModel(t *testing.T, seed uint64) *timeModel {
	w := &timeModel{
		Rand: rand.New(rand.NewPCG(seed, 0)), t: t, replicas: [2]*node{newNode(t, 0), newNode(t, 0)},
		now: time.Second, lastEntry: map[keyspace.RangeID]time.Duration{}, keys: map[string]*trackedKey{},
	}
	for _, key := range trackedKeys {
		w.keys[key] = new(trackedKey)
	}
	for _, key := range trackedKeys {
		w.deliver(key)
	}
	return w
}

func TestTimeAcrossSplitsAndMerges(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newTimeModel(t, seed)
			for range 500 {
				w.step(trackedKeys[w.IntN(len(trackedKeys))])
			}
			w.requireAllForgotten()
		})
	}
}

func (w *timeModel) step(key string) {
	w.now += time.Duration(w.Int64N(int64([]time.Duration{time.Millisecond, time.Second / 10, time.Second}[w.IntN(3)])))
	switch w.IntN(12) {
	case 0, 1:
		w.deliver(key)
	case 2, 3:
		id := w.newID(key, time.Duration(1+w.IntN(8000))*time.Millisecond)
		w.write(key, command.Command{Op: command.Reserve, ID: id.name, N: 1, M: id.ttl.Milliseconds()})
	case 4:
		w.loseTime(key)
	case 5:
		w.split(key)
	case 6:
		w.merge(key)
	case 7:
		n := w.replicas[w.IntN(2)]
		n.checksums()
		n.compact()
		must(w.t, n.env.Store.Flush())
		n.crash()
	case 8:
		w.cutHistory(key)
	default:
		w.check(key)
	}
}

func (w *timeModel) rangeOf(key string) *keyspace.Descriptor {
	return w.replicas[0].owner(key).Meta().Range
}

// eachKeyWith visits the keys of the range that has one.
func (w *timeModel) eachKeyWith(key string, visit func(string, *trackedKey)) {
	for _, other := range trackedKeys {
		if w.rangeOf(key).Contains(other) {
			visit(other, w.keys[other])
		}
	}
}

// header is as a leader makes it, with a peg whenever the range wants one.
func (w *timeModel) header(key string) entry.Header {
	m := w.replicas[0].owner(key)
	h := entry.Header{Elapsed: w.now - w.lastEntry[m.meta.Range.ID], Now: w.now, History: time.Hour}
	h.Ticks = ticks.Reading{Now: tickAt(w.now.Truncate(time.Second)), Window: modelWindow, Since: ticks.First}
	if w.lastEntry[m.meta.Range.ID] = w.now; m.Agenda().Due(h.Ticks) {
		h.Peg = h.Ticks.Peg(m.meta.Clock)
	}
	return h
}

func (w *timeModel) commit(key string, data []byte) {
	for _, n := range w.replicas {
		if n.commit(n.owner(key), data, nil).Refused {
			w.t.Fatalf("%v refuses an admin command", w.rangeOf(key))
		}
	}
}

func (w *timeModel) write(key string, c command.Command) {
	q := command.Request{Key: key, Commands: []command.Command{c}, Stamp: tickAt(w.now.Truncate(time.Second))}
	w.commit(key, entry.AppendWrites(nil, w.header(key), []*command.Call{{Request: q}}))
}

func (w *timeModel) read(key string, c command.Command) command.Result {
	return w.replicas[w.IntN(2)].send(command.Request{Key: key, Commands: []command.Command{c}}).Results[0]
}

func (w *timeModel) newID(key string, ttl time.Duration) *trackedID {
	w.serial++
	id := &trackedID{name: fmt.Sprint("id", w.serial), sent: w.now, ttl: ttl}
	w.keys[key].ids = append(w.keys[key].ids, id)
	return id
}

func (w *timeModel) deliver(key string) {
	w.write(key, add(w.newID(key, 0).name, 1000))
	w.keys[key].onHand += 1000
	w.keys[key].events++
}

// loseTime has a range's clock miss all the time since its last entry, and often some seconds more.
func (w *timeModel) loseTime(key string) {
	if w.IntN(4) == 0 {
		w.now += time.Duration(w.Int64N(int64(3 * modelWindow)))
	}
	w.allowLateness(key, w.now-w.lastEntry[w.rangeOf(key).ID])
	w.lastEntry[w.rangeOf(key).ID] = w.now
}

func (w *timeModel) allowLateness(key string, by time.Duration) {
	w.eachKeyWith(key, func(_ string, k *trackedKey) {
		for _, id := range k.ids {
			id.lost += by
		}
	})
}

// cutHistory has a range trim all of its history, as it does on a full disk.
func (w *timeModel) cutHistory(key string) {
	h := w.header(key)
	h.History = 0
	w.commit(key, entry.AppendWrites(nil, h, nil))
	w.eachKeyWith(key, func(_ string, k *trackedKey) { k.events = 0 })
}

func (w *timeModel) split(key string) {
	if d := w.rangeOf(key); d.Start != key && key != trackedKeys[0] {
		w.serial++
		cmd := entry.AdminCommand{Kind: entry.Split, Epoch: d.Epoch, Key: key, Child: keyspace.RangeID(w.serial)}
		w.commit(key, cmd.Append(nil, w.header(key)))
		w.lastEntry[cmd.Child] = w.now
	}
}

// merge has the range of a key absorb its right neighbour.
func (w *timeModel) merge(key string) {
	w.mergeWithin(key, time.Duration(w.Int64N(int64(time.Second/5))))
}

func (w *timeModel) mergeWithin(key string, frozenFor time.Duration) {
	left := w.rangeOf(key)
	if left.End == "" {
		return
	}
	leader := w.replicas[w.IntN(2)]
	var terms entry.MergeTerms
	terms.LeftPeg, terms.RightPeg = leader.owner(key).StretchedPeg(), leader.owner(left.End).StretchedPeg()
	freeze := entry.AdminCommand{Kind: entry.Freeze, Epoch: w.rangeOf(left.End).Epoch}
	freeze.Freeze = keyspace.Freeze{Left: left.ID, Epoch: left.Epoch}
	w.commit(left.End, freeze.Append(nil, w.header(left.End)))
	terms.Right, terms.FrozenFor = w.rangeOf(left.End), frozenFor
	w.now += terms.FrozenFor
	if w.IntN(2) == 0 {
		w.deliver(key)
	}
	// Only one replica gets as far as this write, which must do nothing.
	late := []*command.Call{{Request: leader.request(left.End, add("late", 1))}}
	leader.commit(leader.owner(left.End), entry.AppendWrites(nil, w.header(left.End), late), nil)

	for _, n := range w.replicas {
		m, right := n.owner(key), n.owner(left.End)
		for !m.Shared().CanAbsorb(right.Shared(), left.End) {
			n.compact()
		}
		m.Give(right, 1)
		n.machines = slices.DeleteFunc(n.machines, func(other *Machine) bool { return other == right })
	}
	merge := entry.AdminCommand{Kind: entry.Merge, Epoch: left.Epoch, Merge: &terms}
	w.commit(key, merge.Append(nil, w.header(key)))
	w.allowLateness(key, calendar.Grain)
	w.eachKeyWith(key, func(key string, _ *trackedKey) { w.check(key) })
	if first, second := w.replicas[0].checksums(), w.replicas[1].checksums(); !maps.Equal(first, second) {
		w.t.Fatalf("at %v the replicas differ: %x and %x", w.now, first, second)
	}
}

// check tells a key's range the time, and judges all that it then shows of the key.
func (w *timeModel) check(key string) {
	w.commit(key, entry.AppendWrites(nil, w.header(key), nil))
	k, m := w.keys[key], w.replicas[0].owner(key)
	var held int64
	for _, id := range k.ids {
		if w.checkID(key, id) == command.IDHeld {
			held++
		}
	}
	if row := w.read(key, command.Command{Op: command.StockGet}); row.N != k.onHand || row.Held != held {
		w.t.Fatalf("at %v, %s has %d/%d, and should have %d/%d", w.now, key, row.N, row.Held, k.onHand, held)
	}
	if events := w.deliveriesInHistory(key); events != k.events {
		w.t.Fatalf("at %v, %s has %d deliveries in its history, and should have %d", w.now, key, events, k.events)
	}
	if m.meta.Logical < k.logical || m.meta.Floor < k.floor || held > 0 && m.Holds() == 0 {
		w.t.Fatalf("at %v, %s has %d holds, and has gone from %+v to %+v", w.now, key, held, k, m.meta)
	}
	k.logical, k.floor = m.meta.Logical, m.meta.Floor
}

func (w *timeModel) checkID(key string, id *trackedID) command.IDStatus {
	status := command.IDStatus(w.read(key, command.Command{Op: command.StockStatus, ID: id.name}).N)
	age, isHeld, isForgotten := w.now-id.sent, status == command.IDHeld, status == 0
	for fault, is := range map[string]bool{
		"has ended early":        !isHeld && age < id.ttl,
		"is late":                isHeld && age > id.ttl*101/100+id.lost+calendar.Grain+time.Millisecond,
		"is live again":          isHeld && id.ended,
		"is forgotten too early": isForgotten && age < id.ttl+modelWindow,
		"is remembered again":    !isForgotten && id.forgotten,
	} {
		if is {
			w.t.Fatalf("at %v, %+v of %s %s", w.now, *id, key, fault)
		}
	}
	id.ended, id.forgotten = !isHeld, isForgotten
	return status
}

// requireAllForgotten goes on splitting and merging, which must not keep any id for good.
func (w *timeModel) requireAllForgotten() {
	began := w.now // merges deliver more meanwhile
	for ; w.now < began+8*modelWindow; w.now += 2 * time.Second {
		w.split(trackedKeys[w.IntN(len(trackedKeys))])
		w.merge(trackedKeys[w.IntN(len(trackedKeys))])
		for _, key := range trackedKeys {
			w.check(key)
		}
	}
	for key, k := range w.keys {
		isOverdue := func(id *trackedID) bool { return id.sent <= began && !id.forgotten }
		if i := slices.IndexFunc(k.ids, isOverdue); i >= 0 {
			w.t.Errorf("at %v, %s still remembers %+v", w.now, key, *k.ids[i])
		}
	}
}

func (w *timeModel) deliveriesInHistory(key string) (deliveries int64) {
	history := command.Command{Op: command.StockHistory, N: 1000, Value: command.Sweep{}.Encode()}
	call := &command.Call{Request: command.Request{Key: key, Commands: []command.Command{history}}}
	page, _, _ := w.replicas[w.IntN(2)].owner(key).OpenHistory(call, HistoryRead{Now: w.now, Window: time.Hour})
	must(w.t, page.Read(func() {}))
	for _, item := range call.Results[0].Items {
		if item.Event().Kind == command.EventAdd {
			deliveries++
		}
	}
	return deliveries
}

// bothSides returns a model of two ranges, with the keys a and c.
func bothSides(t *testing.T) *timeModel {
	w := newTimeModel(t, 0)
	w.split("c")
	return w
}

// The right range's clock has stood still from a peg until that ripened, so it has forgotten right up to its clock.
func TestAMergeNeverTurnsTheClockBackPastWhatIsForgotten(t *testing.T) {
	w := bothSides(t)
	for _, pause := range []time.Duration{80 * time.Millisecond, time.Second, time.Second, 5 * modelWindow} {
		w.now += pause
		if w.lastEntry[w.rangeOf("a").ID] = w.now; pause >= time.Second {
			w.lastEntry[w.rangeOf("c").ID] = w.now
		}
		w.check("c")
	}
	w.now += 10 * time.Millisecond // so that the left clock is early in the same Grain
	w.mergeWithin("a", 0)
	w.deliver("c")
	w.check("c")
}

// The left range's peg is about to ripen, and its clock is beyond the date of the right range's newest id.
func TestOneSidesPegDoesNotForgetTheOthersIDs(t *testing.T) {
	w := bothSides(t)
	w.now += 3 * modelWindow
	w.deliver("a")
	for range 24 {
		w.now += time.Second
		w.check("a")
	}
	w.lastEntry[w.rangeOf("c").ID] = w.now
	w.deliver("c")
	w.mergeWithin("a", 0)
	for range 9 {
		w.now += time.Second
		w.check("c")
	}
}

func TestAMergeAdoptsFilesAndRewritesOnlyLiveHolds(t *testing.T) {
	const ids, holds = 50_000, maxLeapPairs - 100
	w := bothSides(t)
	for _, side := range []string{"a", "c"} {
		var calls []*command.Call
		for i := range ids {
			key := fmt.Sprint(side, i%holds)
			calls = append(calls, &command.Call{Request: w.replicas[0].request(key, add(fmt.Sprint(i), 1))})
			if reserve := (command.Command{Op: command.Reserve, ID: "h", N: 1, M: 60_000}); i < holds {
				calls = append(calls, &command.Call{Request: w.replicas[0].request(key, reserve)})
			}
		}
		w.commit(side, entry.AppendWrites(nil, w.header(side), calls))
	}
	w.now += time.Second
	w.lastEntry[w.rangeOf("a").ID] = w.now
	for _, n := range w.replicas {
		n.checksums()
		n.compact()
	}
	n := w.replicas[0]
	store := n.env.Store

	// A compaction of the left range is under way, and ends after the merge.
	w.deliver("a")
	n.checksums()
	store.SetPolicy(statedb.Policy{QuotaBytes: math.MaxInt64, TreeBytes: 1})
	compaction := store.NextCompaction()
	must(t, store.Flush())
	stored, began, postponed := store.Bytes(), time.Time{}, false
	n.onEvent = func(e observe.Event) {
		switch postponed = postponed || e == observe.HoldsPostponed; e {
		case observe.MergeStarting:
			began = time.Now()
		case observe.MergeCommitted:
			t.Logf("with %d holds, it took %v and journalled %d bytes", holds, time.Since(began), store.Unflushed())
		}
	}
	w.mergeWithin("a", 0)
	if !postponed || store.Bytes() != stored {
		t.Errorf("the files went from %d bytes to %d; holds were postponed: %v", stored, store.Bytes(), postponed)
	}
	for ended, err := false, error(nil); !ended; must(t, err) {
		ended, err = compaction.Step()
	}
	must(t, store.Flush())
	if n.crash(); !maps.Equal(n.checksums(), w.replicas[1].checksums()) {
		t.Error("the replicas differ after a restart")
	}
}

func TestSplittingAndMergingAgainAddsNoSectors(t *testing.T) {
	w := newTimeModel(t, 0)
	upgrade := entry.AdminCommand{Kind: entry.Upgrade, Format: formats.V10}
	w.commit("a", upgrade.Append(nil, w.header("a")))
	w.split("c")
	w.cutHistory("c")
	for range 6 {
		w.merge("a")
		w.split("d")
	}
	if sectors := w.replicas[0].owner("a").Meta().Sectors; len(sectors) == 0 || len(sectors) > 3 {
		t.Errorf("three stretches of keys have the sectors %v", sectors)
	}
}
