package statedb

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/larchkv/larch/internal/harness/sim/disk"
	"github.com/larchkv/larch/internal/storage/bufferpool"
	"github.com/larchkv/larch/internal/storage/sortedrun"
)

// findRow is what any goroutine finds of a row.
func findRow(r *Range, key []byte, use func(value []byte) error) error {
	var f RowFinder
	defer f.Reset()
	f.Add(r, key)
	f.Find(true)
	value, err := f.Row(0)
	if err != nil {
		return err
	}
	return use(value)
}

func warm(s *Store) {
	s.PlanWarmUp()
	for warmer := new(sortedrun.Warmer); s.WarmIndex() || s.WarmKernel(warmer) || s.WarmPool(warmer); {
	}
}

// countedStore is a store that counts the reads of its runs.
type countedStore struct {
	*Store
	disk  *disk.Disk
	reads int
}

func openCounted(t *testing.T, platter *disk.Disk, poolBytes, indexBytes int64) *countedStore {
	s := &countedStore{disk: platter}
	cfg := config(platter.Mount(func(op disk.Op, path string) error {
		if op == disk.Read && strings.Contains(path, RunsDir) {
			s.reads++
		}
		return nil
	}))
	cfg.FileBytes, cfg.IndexBytes, cfg.BufferPool = 64<<10, indexBytes, bufferpool.New(poolBytes)
	s.Store = openWith(t, cfg)
	return s
}

func numberedKey(i int) []byte { return fmt.Appendf(nil, "store/%d/gtin/%09d", i/20_000, i%20_000*977) }

// stock gives a range so many rows, in files.
func (s *countedStore) stock(t *testing.T, meta *Meta, rows int) *Range {
	r := treesOf(t, s.Store, meta.Range)
	for i := range rows {
		r.Put(Rows, numberedKey(i), fmt.Appendf(nil, "<%d>", i))
	}
	must(t, r.Save(meta))
	compactAll(t, s.Store, eager)
	must(t, s.Flush())
	return r
}

// inMemory returns how many of every tenth of those rows are found without waiting.
func inMemory(t *testing.T, r *Range, rows int) (found int) {
	var f RowFinder
	for i := 0; i < rows; i += 10 {
		f.Add(r, numberedKey(i))
	}
	f.Find(false)
	for i := 0; i < rows; i += 10 {
		if value, err := f.Row(i / 10); err == nil && string(value) == fmt.Sprintf("<%d>", i) {
			found += 10
		} else if !errors.Is(err, ErrWouldWait) {
			t.Fatalf("row %d is %q, %v", i, value, err)
		}
	}
	return found
}

func TestAWarmUpBringsTheRangesThatAreServedIntoMemoryAndNoOthers(t *testing.T) {
	const rows = 30_000 // which take 300 KB
	s := openCounted(t, disk.New(), 0, 0)
	s.stock(t, &Meta{Range: describe(2, "", "")}, rows)
	s.stock(t, &Meta{Range: describe(3, "", "")}, rows)
	s = openCounted(t, s.disk.Copy(), 400<<10, 0)
	leader, follower := s.Range(2), s.Range(3)
	for range 3 {
		leader.SetServed(true)
		follower.SetServed(false)
		warm(s.Store)
		inMemory(t, leader, 1) // a look-up that misses shows that its Stack is out of date
		s.reads = 0
		if led, followed := inMemory(t, leader, rows), inMemory(t, follower, rows); led != rows || followed+s.reads > 0 {
			t.Fatalf("%d rows that are served are in memory, and %d others; they took %d reads", led, followed, s.reads)
		}
		if warm(s.Store); s.reads > 0 {
			t.Fatalf("a second warm-up made %d reads", s.reads)
		}
		leader, follower = follower, leader
	}
	requireNoLeaks(t, s.Store)
}

func TestAFollowerKeepsThePagesOfItsNewerRowsThoughTheLeadersFillThePool(t *testing.T) {
	const rows, changed = 100_000, 3000
	s, meta := openCounted(t, disk.New(), 256<<10, 0), &Meta{Range: describe(3, "", "")}
	leader, follower := s.stock(t, &Meta{Range: describe(2, "", "")}, rows), s.stock(t, meta, rows)
	leader.SetServed(true)
	for i := range changed {
		follower.Put(Rows, numberedKey(i*7), []byte("<changed>"))
	}
	must(t, follower.Save(meta))
	compactAll(t, s.Store, eager)
	readAll := func(r *Range, count, stride int) (reads int) {
		before := s.reads
		for i := range count {
			must(t, r.Get(Rows, numberedKey(i*stride), func([]byte) error { return nil }))
		}
		return s.reads - before
	}
	for range 30 {
		warm(s.Store)
		readAll(follower, changed/10, 70)
		readAll(leader, rows/50, 50)
	}
	if reads := readAll(follower, changed, 7); reads > 0 {
		t.Errorf("the rows that have changed take %d reads", reads)
	}
	for range searchedPlans + 1 {
		warm(s.Store)
	}
	if readAll(follower, changed, 7) == 0 {
		t.Error("a follower that has been idle still has pages in the pool")
	}
}

func TestABusyPageComesIntoAPoolThatIsFull(t *testing.T) {
	const rows = 30_000
	s := openCounted(t, disk.New(), 64<<10, 0)
	r := s.stock(t, &Meta{Range: describe(2, "", "")}, rows)
	r.SetServed(true)
	for range 10 {
		warm(s.Store)
		s.reads = 0
		for i := 0; i < rows; i += rows / 10 {
			must(t, findRow(r, numberedKey(i), func([]byte) error { return nil }))
		}
	}
	if s.reads > 0 || s.BufferPoolBytes() > 64<<10 {
		t.Errorf("ten busy rows still take %d reads, with %d bytes in the pool", s.reads, s.BufferPoolBytes())
	}
}

func TestTheIndexesOfOtherRangesDoNotEvictThoseThatAreServed(t *testing.T) {
	const rows, indexBytes = 20_000, 20 << 10 // of which a range needs 8 KB
	s := openCounted(t, disk.New(), 1<<20, indexBytes)
	leader := s.stock(t, &Meta{Range: describe(2, "", "")}, rows)
	leader.SetServed(true)
	warm(s.Store)
	for id := leader.id + 1; id < 8; id++ {
		s.stock(t, &Meta{Range: describe(id, "", "")}, rows)
	}
	if found := inMemory(t, leader, rows); found != rows || s.IndexBytes() > indexBytes {
		t.Errorf("%d rows are found in memory, and indexes take %d bytes", found, s.IndexBytes())
	}
}

func TestLookUpsAgreeWithAMapWhateverHappensToTheRange(t *testing.T) {
	for seed := range uint64(4) {
		random, meta := rand.New(rand.NewPCG(seed, 1)), &Meta{Range: describe(2, "", "")}
		s := openCounted(t, disk.New(), int64(seed%2)<<20, int64(seed/2)<<10)
		r := treesOf(t, s.Store, meta.Range)
		put, shown := map[string]string{}, map[string]string{}
		anyKey := func() []byte { return numberedKey(random.IntN(1+random.IntN(600)) * 99) }
		for step := range 600 {
			served := step/40%4 > 0
			r.SetServed(served)
			var ahead Lookahead
			var finder RowFinder
			keys := make([][]byte, random.IntN(80))
			for i := range keys {
				keys[i] = anyKey()
				ahead.Add(r, Rows, keys[i])
				finder.Add(r, keys[i])
			}
			ahead.Run()
			r.Publish()
			maps.Copy(shown, put)
			for _, key := range keys[:random.IntN(len(keys)/2+1)] {
				put[string(key)] = strings.Repeat(fmt.Sprint("<", step, ">"), []int{0, 1, 1, 1, 1, 9, 9, 400}[random.IntN(8)])
				r.Put(Rows, key, []byte(put[string(key)]))
			}
			switch random.IntN(16) {
			case 0, 1:
				must(t, r.Save(meta))
				maps.Copy(shown, put)
			case 2:
				compactAll(t, s.Store, eager)
			case 3:
				warm(s.Store)
			case 4:
				must(t, s.Sweep())
			}
			finder.Find(true)
			for i, key := range keys {
				got, err := finder.Row(i)
				excused := errors.Is(err, ErrUnpublished) && (!served || len(shown[string(key)]) > maxPublishedBytes)
				if !excused && (err != nil || string(got) != shown[string(key)]) {
					t.Fatalf("seed %d, step %d: others find %s = %.20q, %v; want %.20q", seed, step, key, got, err, shown[string(key)])
				}
				must(t, r.Get(Rows, key, func(got []byte) error {
					if string(got) != put[string(key)] {
						t.Fatalf("seed %d, step %d: the owner finds %s = %.20q; want %.20q", seed, step, key, got, put[string(key)])
					}
					return nil
				}))
			}
			ahead.Reset()
		}
	}
}

// The owner is stopped after each slot of a Publish, as when it loses its core.
func TestNoReaderSeesSomeRowsOfAPublishBeforeTheOthers(t *testing.T) {
	const rows = 3
	r := treesOf(t, open(t, disk.New()), describe(2, "", ""))
	r.SetServed(true)
	r.publisher.wantedSlots = 64
	putAll := func(value string) {
		for i := range rows {
			r.Put(Rows, numberedKey(i), []byte(value))
		}
	}
	show := func() (seen string) {
		for i := range rows {
			err := findRow(r, numberedKey(i), func(value []byte) error { seen += string(value); return nil })
			if errors.Is(err, ErrUnpublished) {
				seen += "?"
			} else {
				must(t, err)
			}
		}
		return seen
	}
	putAll("a")
	r.Publish()
	putAll("b")
	for i, want := range []string{"?aa", "??a", "???"} {
		if r.publisher.storeSlot(r.publisher.pending[i]); show() != want {
			t.Errorf("after %d slots readers see %q, and not %q", i+1, show(), want)
		}
	}
	if r.Publish(); show() != "bbb" {
		t.Errorf("in the end readers see %q", show())
	}
}

func TestAnIdleRangeKeepsNoTableOfPublishedRows(t *testing.T) {
	s, meta := open(t, disk.New()), &Meta{Range: describe(2, "", "")}
	r := treesOf(t, s, meta.Range)
	r.SetServed(true)
	for i := range 100_000 {
		r.Put(Rows, numberedKey(i%3), []byte("<1>"))
		r.Publish()
	}
	if bytes := len(r.publisher.table.records); bytes > 64<<10 {
		t.Errorf("three busy rows take %d bytes", bytes)
	}
	must(t, r.Save(meta))
	for !r.Idle() {
		r.Release()
	}
	if r.publisher.table != nil || r.published.Load() != nil {
		t.Error("the table is still there")
	}
}
