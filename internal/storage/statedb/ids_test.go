package statedb

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/harness/sim/disk"
	"github.com/larchkv/larch/internal/storage/sortedrun"
)

// dayOfIDs is a range with many settled ids in its oldest run, whose reads of files are counted.
type dayOfIDs struct {
	*Store
	t     *testing.T
	meta  *Meta
	disk  *disk.Disk
	reads int
}

const settledAt, today = time.Hour, 20 * time.Hour

// scatteredName gives the ids of one key an order that has nothing to do with i, as random ones have.
func scatteredName(i int) []byte {
	return Name(nil, "sku", fmt.Sprintf("%016x", sortedrun.Hash(fmt.Append(nil, i))))
}

func newDayOfIDs(t *testing.T, ids int, indexBytes int64) *dayOfIDs {
	d := &dayOfIDs{t: t, meta: &Meta{Range: describe(2, "", "")}}
	d.mount(disk.New(), indexBytes)
	d.put(0, ids, settledAt)
	return d
}

func (d *dayOfIDs) mount(platter *disk.Disk, indexBytes int64) {
	cfg := config(platter.Mount(func(op disk.Op, path string) error {
		if op == disk.Read && strings.Contains(path, RunsDir) {
			d.reads++
		}
		return nil
	}))
	cfg.FileBytes, cfg.IndexBytes = 256<<10, indexBytes
	d.Store, d.disk = openWith(d.t, cfg), platter
}

// put gives some of the names a timestamp, or deletes them if that is zero, and has them go to a file.
func (d *dayOfIDs) put(from, to int, at time.Duration) {
	r := treesOf(d.t, d.Store, d.meta.Range)
	for i := from; i < to; i++ {
		if at == 0 {
			r.Put(IDs, scatteredName(i), nil)
		} else {
			r.Put(IDs, scatteredName(i), append(AppendTimestamp(nil, at), "an answer"...))
		}
	}
	must(d.t, r.Save(d.meta))
	compactAll(d.t, d.Store, eager)
	must(d.t, errors.Join(d.Flush(), d.Sweep()))
}

// count returns how many of some names GetSince finds, and how often it read a file for them.
func (d *dayOfIDs) count(from, to int, since time.Duration) (found, reads int) {
	d.reads = 0
	for i := from; i < to; i++ {
		must(d.t, d.Range(2).GetSince(scatteredName(i), since, func(value []byte) error {
			if at, _ := SplitTimestamp(value); len(value) > 0 && at >= since {
				found++
			}
			return nil
		}))
	}
	return found, d.reads
}

func TestTheOldestIDsKeepTheirFiltersOnlyAsFarAsMemoryAllows(t *testing.T) {
	const ids, lookUps = 100_000, 1000 // their filters take over 200 KB, and their indexes 25
	for _, c := range []struct {
		memory                int64
		leastReads, mostReads int
	}{
		{1 << 20, 0, lookUps / 50},
		{140 << 10, lookUps / 50, lookUps / 12}, // they are folded once
		{90 << 10, lookUps / 12, lookUps / 3},   // twice
		{40 << 10, lookUps * 3 / 4, lookUps},
	} {
		d := newDayOfIDs(t, ids, c.memory)
		for _, when := range []string{"as written", "after a restart"} {
			if found, _ := d.count(0, lookUps, 0); found != lookUps {
				t.Fatalf("with %d bytes, %s, %d ids of %d are remembered", c.memory, when, found, lookUps)
			}
			found, reads := d.count(ids, ids+lookUps, 0)
			if found > 0 || reads < c.leastReads || reads > c.mostReads || d.IndexBytes() > c.memory {
				t.Errorf("with %d bytes, %s, indexes take %d; new ids took %d reads, and %d were found",
					c.memory, when, d.IndexBytes(), reads, found)
			}
			d.Range(2).Put(IDs, scatteredName(-1), nil) // a save notes the order of files that have been opened since
			must(t, d.Range(2).Save(d.meta))
			// Only a file whose index is in memory can say without a read that it has no recent record.
			if _, reads := d.count(ids, ids+lookUps, today); reads > 0 {
				t.Errorf("with %d bytes, %s, indexes were read again %d times", c.memory, when, reads)
			}
			d.mount(d.disk.Copy(), c.memory)
		}
	}
}

func TestFiltersComeBackWholeWhenTheIndexesHaveRoomAgain(t *testing.T) {
	const ids, lookUps = 100_000, 1000
	d := newDayOfIDs(t, ids, 40<<10)
	_, before := d.count(ids, ids+lookUps, 0)
	d.cfg.IndexBytes = 1 << 20
	must(t, d.Sweep())
	warm(d.Store)
	if _, after := d.count(ids, ids+lookUps, 0); before < lookUps/2 || after > lookUps/50 {
		t.Errorf("new ids took %d reads while memory was short, and %d afterwards", before, after)
	}
}

func TestLiveHoldsAreFoundWithoutReadingTheSettledIDsAroundThem(t *testing.T) {
	const ids = 100_000
	d := &dayOfIDs{t: t, meta: &Meta{Range: describe(2, "", "")}}
	d.mount(disk.New(), 0)
	for i := range 6 { // these go to the oldest run
		treesOf(t, d.Store, d.meta.Range).Put(IDs, scatteredName(ids+i), AppendTimestamp(nil, today+time.Hour))
	}
	d.put(0, ids, settledAt)
	d.put(ids+4, ids+2000, settledAt) // two of them are committed
	d.put(ids+3, ids+100, 0)          // and one is deleted
	d.put(2*ids, 2*ids+1, today)
	const live = 4

	d.reads = 0
	listed := 0
	must(t, d.Range(2).ScanSince(IDBounds("sku", ""), today, func(_, value []byte) bool {
		if at, _ := SplitTimestamp(value); at >= today {
			listed++
		}
		return true
	}))
	if listed != live || d.reads > 20 { // of 800 pages
		t.Errorf("%d holds of %d were listed, with %d reads", listed, live, d.reads)
	}
	if found, _ := d.count(ids, ids+6, today); found != live-1 {
		t.Errorf("%d of the oldest run's holds are live, want %d", found, live-1)
	}
}

func TestIDsAreMergedIntoTheOldestRunOnceTheyAreAsMany(t *testing.T) {
	const ids = 40_000
	d := newDayOfIDs(t, ids, 0)
	d.put(ids, 2*ids+ids/6, settledAt)
	layers := d.Range(2).trees[IDs].current()
	if runLength(layers) != len(layers) || len(layers) < 4 {
		t.Errorf("of %d files, %d are the newest run", len(layers), runLength(layers))
	}
}

func TestHoldsThatEndOnAFullDiskGiveBackTheRoomOfTheirRecordsThoughNothingIsForgotten(t *testing.T) {
	h := newLongHolds(t, disk.New(), func(int) bool { return false })
	r, before := h.Range(0), h.folder.Bytes()
	for ended := range slices.Chunk(h.names, len(h.names)/20) {
		for _, name := range ended {
			r.Put(IDs, name, AppendTimestamp(nil, 12*time.Hour))
		}
		must(t, r.Save(h.meta))
		full := Policy{QuotaBytes: roomLeft, Scarce: true, Exhausted: true, TreeBytes: DefaultTreeBytes}
		if after := h.settle(full) + h.journalBytes.Load(); after > before*21/20 {
			t.Fatalf("the ids went from %d bytes to %d", before, after)
		}
	}
}

func TestNoncesGiveTheirSpaceBackUntouchedOnceTheHorizonHasPassedThem(t *testing.T) {
	for _, quota := range []int64{1 << 30, 0} {
		d := newDayOfIDs(t, 0, 0)
		for i := range 50_000 {
			d.Range(2).Put(IDs, scatteredName(i), append(AppendTick(nil, 1000), "an answer"...))
		}
		d.meta.Horizon, d.meta.Forgotten = 1000, today
		d.put(0, 0, 0)
		d.mount(d.disk.Copy(), 0)
		if d.SetPolicy(eager); d.NextCompaction() != nil || d.IDUsage().Bytes < 1<<20 {
			t.Fatalf("nonces that still count are taken for garbage: %+v", d.IDUsage())
		}
		d.meta.Horizon++
		must(t, d.Range(2).Save(d.meta))
		if compactAll(t, d.Store, Policy{QuotaBytes: quota, TreeBytes: 1}); d.Range(2).HasIDs() {
			t.Errorf("with room for %d bytes, they still take %+v", quota, d.IDUsage())
		}
	}
}
