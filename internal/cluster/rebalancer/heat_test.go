package rebalancer_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/harness/sim/cluster"
)

// read sends a thousand reads a second until the test ends.
func (f *fleet) read(next func(i int) int) {
	i := 0
	var burst func()
	burst = func() {
		for range 20 {
			i++
			f.send(key(next(i)), command.Command{Op: command.Get}, func(c *command.Call) {
				if c.Status != command.Done {
					f.Failf("a read ended %v", c.Status)
				}
			})
		}
		f.After(20*time.Millisecond, burst)
	}
	burst()
}

func TestAHotRangeSplitsAtTheMiddleOfItsTraffic(t *testing.T) {
	// At the default rate each half would be just at the threshold, and might split at any later moment.
	f := newFleet(t, 3, 1, func(cfg *cluster.Config) { cfg.Rebalancer.SplitRate = 700 })
	f.within(10*time.Second, nil)
	f.read(func(int) int { return 5000 + f.IntN(1000) })
	f.within(5*time.Second, func() error {
		if len(f.Ranges()) == 2 {
			return fmt.Errorf("%v is whole", f.Ranges()[1])
		}
		return nil
	})
	if at := f.Ranges()[1].End; at < key(5300) || at > key(5700) {
		t.Errorf("it split at %s", at)
	}
	f.Run(20 * time.Second)
	f.checkStill()
	if n := len(f.Ranges()) - 1; n > 2 {
		t.Errorf("it went on to make %d ranges", n)
	}
}

func TestNoUselessSplits(t *testing.T) {
	for name, next := range map[string]func(int) int{
		"one key": func(int) int { return 7 },
		"mostly one key": func(i int) int {
			if i%10 == 0 {
				return i * 7 % 1000
			}
			return 500
		},
		"ascending": func(i int) int { return i },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, 3, 1, nil)
			f.within(10*time.Second, nil)
			f.read(next)
			f.Run(30 * time.Second)
			if len(f.Ranges()) != 2 {
				t.Errorf("it split: %v", f.Ranges())
			}
		})
	}
}

func TestASweepSplitsNothing(t *testing.T) {
	const ranges, keysEach, readers = 8, 1500, 10
	f := newFleet(t, 3, 1, nil)
	f.splitEvery(ranges, keysEach)
	f.within(10*time.Second, nil)
	// The readers go through all keys in order, some ahead of others, so each range is hot on both sides of any key.
	for range 2 {
		f.read(func(i int) int { return (i + i%readers*keysEach/readers) % (ranges * keysEach) })
	}
	f.Run(30 * time.Second)
	if n := len(f.Ranges()) - 1; n != ranges {
		t.Errorf("%d ranges became %d", ranges, n)
	}
}

func TestASaleOnOneRangeIsSpreadWithinFiveSeconds(t *testing.T) {
	// The least and the most of 12,000 reads a second that a node may serve. Beyond three nodes, it takes copies.
	for nodes, bounds := range map[int][2]uint64{3: {3000, 5000}, 6: {500, 4000}} {
		t.Run(fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
			f := newFleet(t, nodes, 1, nil)
			f.within(10*time.Second, nil)
			for range 12 {
				f.read(func(int) int { return f.IntN(1 + f.IntN(10_000)) })
			}
			f.Run(4 * time.Second)
			for second := 5; second <= 10; second++ {
				before := f.reads()
				f.Run(time.Second)
				for i, after := range f.reads() {
					if rate := after - before[i]; rate < bounds[0] || rate > bounds[1] {
						t.Errorf("in second %d, n%d served %d reads", second, i+1, rate)
					}
				}
			}
		})
	}
}

func (f *fleet) reads() (served []uint64) {
	for _, m := range f.Machines {
		served = append(served, m.Member().Host.Stats().Reads)
	}
	return served
}

func TestTheOnlyBusyRangeStaysWithItsLeader(t *testing.T) {
	f := newFleet(t, 3, 1, nil)
	f.within(10*time.Second, nil)
	for range 8 {
		f.read(func(int) int { return 7 })
	}
	f.checkStill()
}
