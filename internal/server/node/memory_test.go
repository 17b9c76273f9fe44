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
		ceilings, share := budget.heapCeilings(), budget.leastPool()
		if pool := budget.poolBeside(share, ceilings[0]+binaryBytes); pool != share {
			t.Errorf("of %d bytes, the pool has %d beside a heap that fits, and not %d", budget, pool, share)
		}
		for heap := ceilings[0]; heap <= ceilings[1]; heap += 1 << 20 {
			for _, allotted := range []int64{share, 2 * share} {
				if pool := budget.poolBeside(allotted, heap+binaryBytes); heap+binaryBytes+pool > int64(budget)/100*105 {
					t.Fatalf("of %d bytes, the pool keeps %d beside a heap of %d", budget, pool, heap)
				}
			}
		}
	}
}
