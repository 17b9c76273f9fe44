package statedb

import (
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/harness/sim/disk"
)

// A third of the rows are deleted, all over the key space, with a quota of only a quarter of the store.
func TestAStoreWithLimitedCompactionsGivesSpaceBack(t *testing.T) {
	const ranges, rows, rowBytes = 10, 300, 2 << 10
	const whole = ranges * rows * rowBytes
	platter := disk.New()
	s := open(t, platter)
	change := func(step int, do func(r *Range, key []byte)) {
		for id := range keyspace.RangeID(ranges) {
			d := describe(id, "", "")
			for i := 0; i < rows; i += step {
				do(treesOf(t, s, d), fmt.Appendf(nil, "v%05d", i))
			}
			must(t, s.Range(id).Save(&Meta{Range: d}))
		}
	}
	change(1, func(r *Range, key []byte) {
		value := make([]byte, rowBytes)
		rand.Read(value)
		r.Put(Rows, key, value)
	})
	compactAll(t, s, eager)
	change(3, func(r *Range, key []byte) {
		r.Put(Rows, key, nil)
		r.Free(rowBytes)
	})
	must(t, s.Flush())
	s = open(t, platter.Copy()) // the garbage must not be forgotten
	for range ranges {
		compactAll(t, s, Policy{QuotaBytes: whole / 4, Scarce: true, TreeBytes: DefaultTreeBytes})
		must(t, errors.Join(s.Flush(), s.Reclaim()))
		s.db.TestOnlyWaitForCleaning() // Pebble deletes in the background, and only Reclaim counts its files
		must(t, s.Reclaim())
	}
	if left := s.Bytes(); left > whole*3/4 {
		t.Errorf("%d bytes are left of %d", left, whole)
	}
}

func TestForgottenIDsGiveTheirSpaceBackUntouched(t *testing.T) {
	for _, ids := range []int{10, 30_000} {
		for _, treeBytes := range []int64{1, math.MaxInt64} {
			s, d := open(t, disk.New()), describe(2, "", "")
			r, policy := treesOf(t, s, d), Policy{QuotaBytes: math.MaxInt64, TreeBytes: treeBytes}
			for i := range ids {
				r.Put(IDs, Name(nil, fmt.Sprint(i), "id"), AppendTimestamp(nil, time.Duration(1+i)*time.Millisecond))
			}
			for _, forgotten := range []int{0, ids * 3 / 4, ids + 1} {
				must(t, r.Save(&Meta{Range: d, Forgotten: time.Duration(forgotten) * time.Millisecond}))
				compactAll(t, s, policy)
				if left := sum(r.trees[IDs].current()).pairs; left != int64(ids-max(forgotten-1, 0)) {
					t.Errorf("%d of %d ids are left when %d are forgotten", left, ids, forgotten)
				}
			}
			requireNoLeaks(t, s)
			if r.HasIDs() || len(runFiles(t, s)) > 0 {
				t.Errorf("%d forgotten ids leave %v", ids, runFiles(t, s))
			}
		}
	}
}

func TestARecordThatLastsDoesNotKeepForgottenIDsOnAFullDisk(t *testing.T) {
	const ids = 30_000
	s, d := open(t, disk.New()), describe(2, "", "")
	r := treesOf(t, s, d)
	r.Put(IDs, Name(nil, "!", "a load of the first keys"), AppendTimestamp(nil, 30*24*time.Hour))
	for i := range ids {
		r.Put(IDs, Name(nil, fmt.Sprint(i), "id"), AppendTimestamp(nil, time.Duration(1+i)*time.Millisecond))
	}
	must(t, r.Save(&Meta{Range: d}))
	compactAll(t, s, eager)
	must(t, r.Save(&Meta{Range: d, Forgotten: time.Hour}))
	compactAll(t, s, Policy{QuotaBytes: s.folder.Bytes() / 4, Scarce: true, TreeBytes: DefaultTreeBytes})
	if left := sum(r.trees[IDs].current()).pairs; left != 1 {
		t.Errorf("%d records are left", left)
	}
}

func TestFilesThatHoldOnlyGarbageGoThoughThereIsNoQuota(t *testing.T) {
	const pairs = 30_000 // too many for a save to merge
	s, d := open(t, disk.New()), describe(2, "", "")
	r := treesOf(t, s, d)
	for i := range pairs {
		r.Put(Rows, fmt.Append(nil, i), []byte("row"))
		r.Put(IDs, Name(nil, fmt.Sprint(i), "id"), AppendTimestamp(nil, time.Duration(1+i)*time.Millisecond))
	}
	must(t, r.Save(&Meta{Range: d}))
	compactAll(t, s, eager)
	for i := range pairs {
		r.Put(Rows, fmt.Append(nil, i), nil)
		r.Free(20)
	}
	must(t, r.Save(&Meta{Range: d, Forgotten: time.Hour}))
	compactAll(t, s, Policy{QuotaBytes: -1, Scarce: true, TreeBytes: DefaultTreeBytes})
	requireNoLeaks(t, s)
	if len(runFiles(t, s)) > 0 {
		t.Errorf("%v remain", runFiles(t, s))
	}
}

func TestThousandsOfSmallRangesMakeNoFile(t *testing.T) {
	s := open(t, disk.New())
	key := func(i int) string { return fmt.Sprintf("%05d", i) }
	meta := &Meta{Range: describe(0, "", "")}
	r := treesOf(t, s, meta.Range)
	for i := 1; i <= 3000; i++ {
		r.Put(Rows, []byte(key(i-1)), []byte("row"))
		r.Put(IDs, Name(nil, key(i-1), "id"), AppendTimestamp(nil, time.Second))
		left, right := meta.Range.Split(key(i), keyspace.RangeID(i))
		meta = &Meta{Range: right}
		var err error
		r, err = r.Split(&Meta{Range: left}, meta)
		must(t, errors.Join(err, r.Save(meta)))
	}
	compactAll(t, s, Policy{QuotaBytes: math.MaxInt64, TreeBytes: DefaultTreeBytes})
	if len(runFiles(t, s)) > 0 {
		t.Errorf("there are %d files", len(runFiles(t, s)))
	}
	requireNoLeaks(t, s)
}
