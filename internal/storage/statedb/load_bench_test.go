//go:build unix

package statedb_test

import (
	"flag"
	"math/rand/v2"
	"runtime/debug"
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

var importRows = flag.Int("import.rows", 10_000_000, "the rows of BenchmarkImport's range")

// BenchmarkImport gives what a row of an import costs one replica: first as a new key, and then as a new count.
// One goroutine does everything, and syncs are skipped. Run it with -benchtime 1x.
func BenchmarkImport(b *testing.B) {
	defer debug.SetGCPercent(debug.SetGCPercent(400))
	store, a := newBenchStoreOf(b, shopMemoryBytes), &aisle{random: rand.New(rand.NewPCG(1, 1))}
	meta := statedb.Meta{Range: keyspace.Initial(keyspace.FirstRange, nil), Applied: statedb.InitialApplied, Format: formats.Latest}
	check(b, store.Stage(meta).Install())
	env := &apply.Env{
		Store: store.Store, Runtime: world.New(1, nil).Spawn(0), Observer: observe.Nobody{}, Build: formats.ThisBuild,
	}
	var err error
	a.machine, err = apply.Open(env, meta)
	check(b, err)
	shop, now := cartShop{prefix: "larchmont/store/0412/"}, time.Duration(0)
	for _, name := range []string{"first-", "again-"} {
		var executing, saving cost
		store.reset()
		for _, block := range nearlyInOrder(a.random, *importRows/command.MaxLoadRows) {
			load := shop.load(block, a.random, name == "first-")
			now += time.Millisecond
			executing.add(func() { a.apply(b, now, []*command.Call{load}) })
			if a.machine.UnsavedBytes() >= 1<<20 {
				saving.add(func() { check(b, a.machine.Save()) })
				store.PlanWarmUp()
				store.compact(a.random.IntN(64) == 0)
			}
		}
		rows := float64(*importRows)
		b.ReportMetric(float64(executing.cpu)/rows, name+"execute-ns")
		b.ReportMetric(float64(saving.cpu)/rows, name+"save-ns")
		b.ReportMetric(float64(store.cpu)/rows, name+"merge-ns")
		b.ReportMetric(float64(store.fs.runBytes.Load())/rows, name+"written-B")
	}
	b.ReportMetric(0, "ns/op")
}

// nearlyInOrder returns the numbers of so many blocks, as they come from senders that overtake each other.
func nearlyInOrder(random *rand.Rand, blocks int) []int {
	order := make([]int, blocks)
	for i := range order {
		order[i] = i
		if other := i - random.IntN(4); other >= 0 && random.IntN(4) == 0 {
			order[i], order[other] = order[other], order[i]
		}
	}
	return order
}

// load returns one of a block's rows, with random counts.
func (s *cartShop) load(block int, random *rand.Rand, isFirst bool) *command.Call {
	first, last := block*command.MaxLoadRows, (block+1)*command.MaxLoadRows-1
	c := command.Command{Op: command.StockLoad, ID: "again", N: command.QuietLoad, End: s.key(last), Force: true}
	if isFirst {
		c.ID, c.N = "first", command.FirstLoad
	}
	var rows []byte
	for product := first; product <= last; product++ {
		rows = command.AppendLoadRow(rows, s.key(product), random.Int64N(1000))
	}
	c.Value = string(rows)
	return &command.Call{Request: command.Request{Key: s.key(first), Commands: []command.Command{c}, Stamp: ticks.First}}
}
