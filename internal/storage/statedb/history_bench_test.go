//go:build unix

package statedb_test

import (
	"math"
	"math/rand/v2"
	"runtime/debug"
	"strconv"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/harness/sim/world"
	"github.com/larchkv/larch/internal/statemachine/apply"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// One of the shop's 23 stores takes this share of 30,000 carts a second. A node saves a range at saveBytes.
const cartsPerSecond, saveBytes = 1300, 256 << 10

// BenchmarkHistoryOfCarts gives what the history alone costs a replica, for each cart. One store executes the carts, and
// hands their changes to another, which has nothing else to keep. Syncs are skipped. -benchtime 3600x makes an hour.
func BenchmarkHistoryOfCarts(b *testing.B) {
	defer debug.SetGCPercent(debug.SetGCPercent(400))
	executor, keeper := newBenchStoreOf(b, shopMemoryBytes), newBenchStoreOf(b, shopMemoryBytes/23)
	a := &aisle{store: 412, random: rand.New(rand.NewPCG(1, 1)), later: map[int][]command.Request{}}
	meta := statedb.Meta{Range: keyspace.Initial(keyspace.FirstRange, nil), Format: formats.Latest}
	meta.Applied = statedb.InitialApplied
	executor.load(a, meta)
	check(b, keeper.Stage(meta).Install())
	env := &apply.Env{
		Store: executor.Store, Runtime: world.New(1, nil).Spawn(0), Observer: observe.Nobody{}, Build: formats.ThisBuild,
	}
	var err error
	a.machine, err = apply.Open(env, meta)
	check(b, err)
	from, to := executor.Range(meta.Range.ID), keeper.Range(meta.Range.ID)

	var packing, saving cost
	second := 0
	for b.Loop() {
		second++
		for calls, now := range a.entries(second, a.tradeCarts(second)) {
			if a.apply(b, now, calls); from.UnsavedBytes() < saveBytes {
				continue
			}
			from.MoveHistoryTo(to)
			check(b, from.Save(a.machine.Meta()))
			var delta statedb.Delta
			packing.add(func() { delta = to.Pack() })
			saving.add(func() { check(b, to.SaveDelta(a.machine.Meta(), &delta)) })
		}
		executor.compact(second%flushSeconds == 0)
		keeper.compact(second%flushSeconds == 0)
	}
	carts := float64(second * cartsPerSecond)
	kept, runs := to.Shape(statedb.History)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(packing.cpu)/carts, "pack-ns")
	b.ReportMetric(float64(saving.cpu)/carts, "save-ns")
	b.ReportMetric(float64(keeper.cpu)/carts, "merge-and-flush-ns")
	b.ReportMetric(float64(kept)/carts, "kept-B")
	b.ReportMetric(float64(keeper.fs.runBytes.Load()+keeper.fs.journalBytes.Load())/carts, "written-B")
	b.ReportMetric(float64(runs), "runs")
	reportReads(b, a, to)
}

// reportReads times the reads of a page of changes: of one key, and of all keys since the start and in the last second.
func reportReads(b *testing.B, a *aisle, r *statedb.Range) {
	key := a.key(rowsPerRange / 3)
	for unit, read := range map[string]func() *statedb.Changes{
		"one-key-ms":   func() *statedb.Changes { return r.Changes(keyspace.Span{Start: key, End: key + "\x00"}, 0, 0) },
		"old-page-ms":  func() *statedb.Changes { return r.Changes(keyspace.Span{Start: key}, 0, 0) },
		"last-page-ms": func() *statedb.Changes { return r.Changes(keyspace.Span{Start: key}, r.LastChange()-1e6, 0) },
	} {
		const reads = 20
		var reading cost
		for range reads {
			left := command.MaxPageItems
			reading.add(func() { check(b, read().Read(func(command.Item) bool { left--; return left > 0 })) })
		}
		b.ReportMetric(reading.cpu.Seconds()*1000/reads, unit)
	}
}

// tradeCarts returns one second's writes. So that a short run has a long one's mix, carts end within 40 s.
func (a *aisle) tradeCarts(second int) []command.Request {
	for range cartsPerSecond {
		name := "larchmont/store/0" + strconv.Itoa(a.store) + "/cart/" + a.randomID()
		then := func(seconds int, c command.Command) {
			nonce := command.Nonce{Sender: uint64(1+a.random.IntN(48)) * math.MaxUint32 * 7919, Serial: uint64(second) * 300}
			nonce.Serial += a.random.Uint64N(300)
			request := command.Request{Key: name, Commands: []command.Command{c}, Nonce: nonce, Stamp: ticks.First}
			a.later[second+seconds] = append(a.later[second+seconds], request)
		}
		var lines []byte
		for range 1 + a.random.IntN(6) {
			lines = command.AppendLines(lines, command.Line{Key: a.popularKey(), Quantity: 1 + a.random.Int64N(3)})
		}
		then(0, command.Command{Op: command.CartReserve, N: 1, M: cartTTL.Milliseconds(), Value: string(lines)})
		if thinking := 20 + a.random.IntN(20); a.random.IntN(10) < 7 {
			then(thinking, command.Command{Op: command.CartExtend, M: (cartTTL + time.Minute).Milliseconds()})
			then(thinking, command.Command{Op: command.CartCommit, N: 1})
		} else { // this also stands for an expiry
			then(thinking, command.Command{Op: command.CartRelease})
		}
	}
	due := a.later[second]
	delete(a.later, second)
	for range cartsPerSecond * 9 / 10 {
		due = append(due, a.request(a.popularKey(), command.Command{Op: command.StockAdd, N: 6 + a.random.Int64N(43)}))
	}
	return due
}
