package node

import (
	"testing"

	"github.com/larchkv/larch/internal/sys/gcpace"
)

func TestTheHeapLendsThePoolOnlyWhatItDoesNotNeed(t *testing.T) {
	for _, budget := range []memoryBudget{MinMemoryBytes, 768 << 20, 4 << 30} {
		memory := int64(budget)
		for live := int64(0); live < memory; live += memory / 50 {
			for demand := int64(0); demand < 2*memory; demand += memory / 10 {
				heap, pool := budget.divide(live, demand)
				fits := heap/100*filledPercent+pool <= memory && pool >= budget.leastPool()
				if !fits || heap < min((live+gcpace.LeastRoomBytes(live))/100*limitPercent, budget.mostHeap()) {
					t.Fatalf("of %d bytes, with %d live and %d wanted, the heap gets %d and the pool %d", memory, live, demand, heap, pool)
				}
			}
		}
	}
	if _, pool := memoryBudget(4<<30).divide(900<<20, 2200<<20); pool != 2200<<20 {
		t.Errorf("the rows that a node of the shop leads get only %d MiB", pool>>20)
	}
}

func TestThePoolGivesWayToAHeapThatWouldOverrunTheMemory(t *testing.T) {
	for _, budget := range []memoryBudget{MinMemoryBytes, 256 << 20, 4 << 30} {
		memory := int64(budget)
		if _, pool := budget.squeeze(memory * 45 / 100); pool != budget.leastPool() {
			t.Errorf("of %d bytes, the pool has only %d beside a heap that fits", memory, pool)
		}
		besideShare := memory/100*105 - binaryBytes - budget.leastPool()
		for heap := besideShare; heap < besideShare+budget.leastPool()*3/4; heap += 1 << 20 {
			live := heap * 100 / gcpace.TightLimitBytes(100)
			ceiling, pool := budget.squeeze(live)
			if ceiling < gcpace.TightLimitBytes(live) || binaryBytes+ceiling+pool > memory/100*105 {
				t.Fatalf("of %d bytes, with %d live, the heap may have %d and the pool %d", memory, live, ceiling, pool)
			}
		}
	}
}
