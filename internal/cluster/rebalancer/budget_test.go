package rebalancer

import (
	"testing"

	"github.com/larchkv/larch/internal/cluster/placement"
)

// copyOf returns a move of one replica, which takes so many MiB on disk, and seven times that by its weight.
func copyOf(diskMiB float64, endangered bool) *move {
	m := &move{ledRange: new(ledRange), copies: 1, diskBytes: diskMiB * (1 << 20), endangered: endangered}
	m.weight[placement.Bytes] = 7 * m.diskBytes
	return m
}

func (v *mover) admits(m *move) bool {
	fits := v.fitsBudget(m)
	if fits {
		m.ledRange.move, v.moves, v.sending = m, append(v.moves, m), v.sending+m.cost()
	}
	return fits
}

func TestMovesAreBudgetedByTheirBytesOnDisk(t *testing.T) {
	v, begun := new(mover), 0
	for v.admits(copyOf(18, false)) {
		begun++
	}
	if begun != 19 {
		t.Errorf("%d ranges of the usual size are copied at once", begun)
	}
}

func TestARepairDoesNotWaitForTheMoveOfAStore(t *testing.T) {
	v := new(mover)
	for i, step := range []struct{ endangered, want bool }{{false, true}, {false, false}, {true, true}, {true, false}} {
		if got := v.admits(copyOf(2048, step.endangered)); got != step.want {
			t.Errorf("store %d, whose being in danger is %v: %v", i, step.endangered, got)
		}
	}
}
