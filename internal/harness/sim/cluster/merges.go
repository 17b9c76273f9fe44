package cluster

import (
	"github.com/larchkv/larch/internal/base/keyspace"
)

// checkMerges fails if the descriptors seen so far have a range both thaw and be absorbed from one freeze.
func (a *audit) checkMerges(m *Machine) {
	for _, frozen := range a.descriptors {
		if !frozen.IsFrozen() || a.newest[frozen.ID].Epoch == frozen.Epoch {
			continue
		}
		epoch := max(frozen.Epoch, frozen.Freeze.Epoch) + 1
		left := a.descriptors[numbered{frozen.Freeze.Left, keyspace.GenerationOf(epoch), epoch}]
		if left != nil && left.Absorbs(frozen) {
			a.c.Failf("as %v has shown, a range has gone on after the freeze from which it was absorbed", m)
		}
	}
}
