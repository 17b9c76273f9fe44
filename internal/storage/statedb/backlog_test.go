package statedb

import (
	"fmt"
	"math"
	"testing"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/harness/sim/disk"
)

func TestCompactionsAreUrgentWhileRunsPileUpInATreeThatIsSearched(t *testing.T) {
	policy := Policy{QuotaBytes: math.MaxInt64, TreeBytes: 16 << 10}
	for _, isSearched := range []bool{false, true} {
		s, meta := open(t, disk.New()), &Meta{Range: describe(2, "", "")}
		r := treesOf(t, s, meta.Range)
		s.SetPolicy(policy)
		for row := 0; s.JournalBytes() < 3*policy.TreeBytes; row++ {
			if s.JournalBytes() < policy.TreeBytes && s.CompactionUrgent() {
				t.Fatalf("compactions are urgent with %d bytes in the journal", s.JournalBytes())
			}
			if r.Put(Rows, numberedKey(row), fmt.Appendf(nil, "<%d>", row)); row%100 > 0 {
				continue
			}
			if isSearched {
				must(t, r.Get(Rows, []byte("missing"), func([]byte) error { return nil }))
			}
			must(t, r.Save(meta))
		}
		if s.CompactionUrgent() != isSearched {
			t.Errorf("if it is %v that the tree is searched, it is %v that compactions are urgent", isSearched, !isSearched)
		}
		compactAll(t, s, policy)
		if compactAll(t, s, policy); s.CompactionUrgent() {
			t.Error("compactions are still urgent, though none is due")
		}
	}
}

func TestLongMergesLeaveAWorkerForTheRunsInMemory(t *testing.T) {
	const ranges, rows = MaxLongMerges + 2, 150_000 // which fill over longMergeFiles
	for _, areWasteful := range []bool{false, true} {
		s := openCounted(t, disk.New(), 0, 0)
		for id := range keyspace.RangeID(ranges) {
			s.stock(t, &Meta{Range: describe(2+id, "", "")}, rows)
		}
		for id := range keyspace.RangeID(ranges) {
			r := s.Range(2 + id)
			for i := range rows / 3 {
				r.Put(Rows, numberedKey(3*i), fmt.Appendf(nil, "<%d>", rows+i))
			}
			if areWasteful {
				r.Free(r.LogicalBytes(Rows) / 2)
			}
			must(t, r.Save(&Meta{Range: describe(r.id, "", "")}))
		}
		s.SetPolicy(eager)
		var long []*Compaction
		for c := s.NextCompaction(); c != nil; c = s.NextCompaction() {
			if c.isLong {
				long = append(long, c)
			} else {
				must(t, finish(c))
			}
		}
		for _, c := range long {
			must(t, finish(c))
		}
		if len(long) != MaxLongMerges || s.JournalBytes() > 0 {
			t.Errorf("%d long merges ran together, and %d bytes are left in memory", len(long), s.JournalBytes())
		}
	}
}

func TestTheIndexesBorrowOnlyWhatTheJournalLeavesThem(t *testing.T) {
	const memoryBytes = 4 << 30
	s := &Store{cfg: Config{MemoryBytes: memoryBytes}}
	s.SetPolicy(Policy{})
	if budget := s.indexBudget(); budget < memoryBytes/4 {
		t.Errorf("beside an empty journal, the indexes may have only %d bytes", budget)
	}
	for journalBytes := int64(0); journalBytes <= 2*memoryBytes/journalShare; journalBytes += 1 << 20 {
		s.journalBytes.Store(journalBytes)
		budget := s.indexBudget()
		if budget < memoryBytes/indexShare || journalBytes+budget+s.recentBudget() > memoryBytes/indexShare+2*memoryBytes/journalShare {
			t.Fatalf("beside a journal of %d bytes, the indexes may have %d", journalBytes, budget)
		}
	}
}
