package rebalancer_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/harness/sim/cluster"
	"github.com/larchkv/larch/internal/server/core"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// On six nodes a sale's pieces are scattered over the copysets, so they must be brought together again.
func TestMovingSalesLeaveNoRangesBehind(t *testing.T) {
	const sales, ranges, keysPerRange = 8, 12, 10_000
	f := newFleet(t, 6, 1, func(c *cluster.Config) {
		c.Rebalancer.SplitRate, c.Rebalancer.MergeAfter = 100, 4*time.Second
	})
	f.splitEvery(ranges, keysPerRange)
	before, first, width, most := len(f.Ranges()), 0, 1000, 0
	f.read(func(int) int { return first + f.IntN(width) })
	for sale := range sales {
		first = sale * keysPerRange
		f.Run(6 * time.Second)
		most = max(most, len(f.Ranges()))
	}
	if splits := f.count(observe.SplitCommitted) / 3; splits < 4*sales || most-before > splits*2/3 {
		t.Errorf("%d splits took %d ranges to %d", splits, before, most)
	}
	width = 1 // one key gives no reason to split
	f.within(2*time.Minute, func() error {
		if now := len(f.Ranges()); now > before+2 { // the hot key may keep a range to itself
			return fmt.Errorf("there are %d ranges, where there were %d", now, before)
		}
		return f.NeedsRepair()
	})
	f.Run(5 * time.Second)
	for _, m := range f.Machines {
		if known := m.Member().Directory.RangeCount(); known != len(f.Ranges())-1 {
			t.Errorf("%v's directory has %d ranges of %d", m, known, len(f.Ranges())-1)
		}
	}
	present := len(f.Ranges()) // before the records are read, which lets time pass
	if stored := f.storedRangeRecords(); stored != present {
		t.Errorf("the directory range has the records of %d ranges, and there are %d", stored, present)
	}
}

func (f *fleet) storedRangeRecords() (records int) {
	leader, _ := f.Leader(keyspace.DirectoryRange)
	leader.Do(func(m *core.Member) {
		m.Host.Image(keyspace.DirectoryRange, func(image *statedb.Image) {
			defer image.Close()
			_ = image.Each(statedb.Rows, 0, func(name, _ []byte) error { // an error shows as a wrong count
				if strings.HasPrefix(string(name), "range/") {
					records++
				}
				return nil
			})
		})
	})
	f.Run(time.Second)
	return records
}

func TestAnOperatorCanAdoptAnAutomaticBoundary(t *testing.T) {
	f := newFleet(t, 3, 1, func(c *cluster.Config) {
		c.Rebalancer.SplitRate, c.Rebalancer.MergeAfter = 200, 2*time.Second
	})
	f.splitEvery(2, 5000)
	first, width := 0, 1000
	f.read(func(int) int { return first + f.IntN(width) })
	f.Run(6 * time.Second)
	adopted := f.Ranges()[3]
	if !adopted.Automatic {
		t.Fatalf("the sale has left %v", f.Ranges())
	}
	leader, _ := f.Leader(adopted.ID)
	leader.Do(func(m *core.Member) { m.Split(adopted.Start, func(error) {}) })
	first, width = 9000, 1
	f.Run(30 * time.Second)
	if ranges := f.Ranges()[1:]; len(ranges) != 3 || ranges[1].Start != adopted.Start {
		t.Errorf("with a boundary at %s, the ranges are %v", adopted.Start, ranges)
	}
}
