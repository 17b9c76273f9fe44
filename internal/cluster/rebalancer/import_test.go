package rebalancer_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/harness/sim/cluster"
)

func TestNoRangeIsMovedForBalanceWhileItIsImportedInto(t *testing.T) {
	const ranges = 24
	f := newFleet(t, 3, 1, func(c *cluster.Config) { c.Rebalancer.SplitRate, c.Rebalancer.MergeAfter = 0, 0 })
	f.split(ranges)
	f.within(time.Minute, f.even())
	isImporting := true
	var load func(block int)
	load = func(block int) {
		for i := range ranges {
			first := fmt.Sprintf("%s/%06d", key(i), block)
			rows := string(command.AppendLoadRow(nil, first, 1))
			f.send(first, command.Command{Op: command.StockLoad, ID: "import", Value: rows, End: first}, func(*command.Call) {})
		}
		if isImporting {
			f.After(200*time.Millisecond, func() { load(block + 1) })
		}
	}
	load(0)
	f.Run(2 * time.Second)
	for range 3 {
		f.add()
	}
	moved := f.count(observe.SnapshotInstalled)
	// The directory is the one range that takes no loads.
	if f.Run(20 * time.Second); f.count(observe.SnapshotInstalled) > moved+2 {
		t.Errorf("%d replicas were copied", f.count(observe.SnapshotInstalled)-moved)
	}
	isImporting = false
	f.within(time.Minute, f.even())
}
