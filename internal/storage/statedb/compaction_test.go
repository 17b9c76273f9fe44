package statedb

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/harness/sim/disk"
	"github.com/larchkv/larch/internal/storage/sortedrun"
)

// The rows are dense, so that most of the oldest run is copied in stretches, and each stretch ends at a newer row, a
// deletion, a key of another length, a bound or the end of a page.
func TestAMergeOfDenseRowsKeepsTheNewestOfEachWithinItsBounds(t *testing.T) {
	for seed := range uint64(200) {
		random, span := rand.New(rand.NewPCG(seed, 1)), int64(math.Pow10(3+int(seed%14)))
		key := func() string {
			return fmt.Sprintf("%s%017d%s", "k"[:seed%2], random.Int64N(span), "0:"[:random.IntN(60)/59*random.IntN(3)])
		}
		m := merge{whole: true}
		if seed%3 > 0 {
			a, b := key(), key()
			m.bounds = Bounds{[]byte(min(a, b)), []byte(max(a, b))}
		}
		want := map[string]string{}
		for age, rows := range []int{2000, 200, 20} {
			run := map[string]string{}
			for range rows {
				run[key()] = []string{fmt.Sprintf("<%d%d>", age, random.IntN(200)), ""}[random.IntN(10)/9*min(age, 1)]
			}
			o := newOutput(Rows, age == 0, int64(rows))
			for _, key := range slices.Sorted(maps.Keys(run)) {
				o.add([]byte(key), []byte(run[key]))
			}
			made, _ := o.finish()
			m.inputs = append(made, m.inputs...)
			maps.Copy(want, run)
		}
		m.output = newOutput(Rows, true, 0)
		_, err := m.advance(math.MaxInt, math.MaxInt)
		must(t, err)
		merged, _ := m.finish()

		var logical int64
		maps.DeleteFunc(want, func(key, value string) bool { return value == "" || !m.bounds.contain([]byte(key)) })
		in := sortedrun.NewMerge(runsOf(merged), nil, nil)
		for _, key := range slices.Sorted(maps.Keys(want)) {
			if !in.Next() || string(in.Key) != key || string(in.Value) != want[key] {
				t.Fatalf("seed %d: read %q = %q, want %q = %q", seed, in.Key, in.Value, key, want[key])
			}
			logical += int64(len(key) + len(want[key]))
		}
		if all := sum(merged); in.Next() || all.pairs != int64(len(want)) || all.logical != logical {
			t.Fatalf("seed %d: the run counts %+v, and should have %d pairs of %d bytes", seed, all, len(want), logical)
		}
	}
}

// saveWrites saves so many writes, each with a row, an id and a change.
func saveWrites(t *testing.T, r *Range, meta *Meta, random *rand.Rand, writes int) {
	for range writes {
		meta.Logical += 1000
		c := Change{Key: fmt.Sprintf("sku/%09d", random.IntN(1e9)), Time: meta.Logical, Kind: command.EventAdd}
		c.ID = fmt.Sprintf("%016x%016x%016x", random.Uint64(), random.Uint64(), random.Uint64())
		r.Put(Rows, []byte(c.Key), []byte("<12>"))
		r.Put(IDs, Name(nil, c.Key, c.ID), append(AppendTimestamp(nil, time.Second), "done"...))
		r.Record(&c)
	}
	delta := r.Pack()
	must(t, r.SaveDelta(meta, &delta))
}

func TestALongStreamOfSavesLeavesFewRunsAndRewritesLittle(t *testing.T) {
	const saves = 400
	random, meta := rand.New(rand.NewPCG(1, 2)), &Meta{Range: describe(2, "", "")}
	leader := treesOf(t, open(t, disk.New()), meta.Range)
	var written [trees]int64
	seen, mostRuns := map[uint64]bool{}, 0
	for range saves {
		saveWrites(t, leader, meta, random, 400)
		compactAll(t, leader.store, Policy{QuotaBytes: math.MaxInt64, TreeBytes: DefaultTreeBytes / 2})
		_, runs := leader.Shape(IDs)
		mostRuns = max(mostRuns, runs)
		for tree := range trees {
			for _, l := range filesOf(leader.trees[tree].current()) {
				if !seen[l.Number] {
					seen[l.Number], written[tree] = true, written[tree]+l.Bytes
				}
			}
		}
	}
	if mostRuns > 14 {
		t.Errorf("the ids have had up to %d runs", mostRuns)
	}
	if kept, _ := leader.Shape(IDs); written[IDs] > 4*kept {
		t.Errorf("%d bytes of ids have been written, to keep %d", written[IDs], kept)
	}
	if kept, _ := leader.Shape(History); written[History] > kept {
		t.Errorf("%d bytes of history have been written, to keep %d", written[History], kept)
	}
}

func TestTheFiltersOfAMergeAreNoLargerThanItsKeysNeed(t *testing.T) {
	const keys, filterBytesPerKey = 5000, 2
	indexBytes := func(fileBytes int64) int64 {
		cfg := config(disk.New().Mount(nil))
		cfg.FileBytes = fileBytes
		s, meta := openWith(t, cfg), &Meta{Range: describe(2, "", "")}
		r := treesOf(t, s, meta.Range)
		for i := range keys {
			r.Put(Carts, numberedKey(i), append(AppendTimestamp(nil, Forever), make([]byte, 50)...))
		}
		must(t, r.Save(meta))
		compactAll(t, s, eager)
		return s.IndexBytes()
	}
	if whole, cut := indexBytes(1<<20), indexBytes(250<<10); cut > whole+keys*filterBytesPerKey/10 {
		t.Errorf("the index of one file takes %d bytes, and those of two take %d", whole, cut)
	}
}
