package bell_test

import (
	"runtime"
	"sync"
	"testing"

	"github.com/larchkv/larch/internal/sys/bell"
)

func TestNoRingIsLostOrHeardTwice(t *testing.T) {
	const turns = 20_000
	var there, back bell.Bell
	go func() {
		for range turns {
			back.Ring(there.Wait(0))
		}
	}()
	for turn := range turns {
		there.Ring(1 << (turn % 8))
		if news := back.Wait(0); news != 1<<(turn%8) {
			t.Fatalf("turn %d brought %b", turn, news)
		}
	}
	back.Ring(1)
	back.Ring(4)
	if news := back.Wait(0); news != 5 {
		t.Errorf("two rings brought %b", news)
	}
}

func TestRingingAllocatesNothing(t *testing.T) {
	first, second := new(bell.Bell), new(bell.Bell)
	if n := testing.AllocsPerRun(10, func() { bell.RingAll([]*bell.Bell{first, second}, 1) }); n != 0 {
		t.Errorf("it made %v allocations", n)
	}
}

// A goroutine may have several bells, and wait for them in any order.
func TestABellWithoutASleeperHoldsUpNoOther(t *testing.T) {
	for range 300 {
		bells := make([]*bell.Bell, 40)
		var sleepers sync.WaitGroup
		for i := range bells {
			b := new(bell.Bell)
			if bells[i] = b; i%3 != 0 {
				sleepers.Go(func() { b.Wait(0) })
			}
		}
		runtime.Gosched()
		sleepers.Go(func() { bell.RingAll(bells[5:25], 2) })
		bell.RingAll(bells, 1)
		sleepers.Wait()
	}
}
