package apply

import (
	"time"

	"github.com/larchkv/larch/internal/base/command"
)

// floorLag is how far a range's floor trails its logical time, and so how long it keeps an empty line.
// A write that takes longer than this to reach a key costs its cart one more step.
const floorLag = 10 * time.Second

// followHint raises the range's logical time to the cluster time at which a leader made an entry, and has the floor
// follow. The hint only keeps the ranges' logical times close together. A wrong one costs retries and space.
func (m *Machine) followHint(clusterTime time.Duration) {
	m.meta.Logical = max(m.meta.Logical, command.LogicalTimeOf(clusterTime))
	m.meta.Floor = max(m.meta.Floor, m.meta.Logical-command.LogicalTimeOf(floorLag))
}

// follow gives the write that is being applied a later logical time than its cause, which lies in another range.
func (m *Machine) follow(cause command.LogicalTime) { m.meta.Logical = max(m.meta.Logical, cause+1) }
