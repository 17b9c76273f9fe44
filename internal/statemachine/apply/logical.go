package apply

import (
	"math"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
)

// floorLag is how far a range's floor trails its logical time, and so how long it keeps an empty line.
// A write that takes longer than this to reach a key costs its cart one more step.
const floorLag = 10 * time.Second

// mendPeriod is for how long a recovered range holds its floor, and so keeps its empty lines.
const mendPeriod = 15 * time.Minute

// holdFloor is for a state that goes on without the rest of its log.
//
// A key with no line for a cart counts that cart's sale as made if the floor has passed it. This state's floor is still
// before every sale of which it has no trace. So while it stays there, each record that has survived can make its sale,
// and only once. The period begins with the range's next entry.
func (m *Machine) holdFloor() {
	if m.meta.Format >= formats.V10 {
		m.meta.FloorHeldUntil = math.MaxInt64
	}
}

// followHint raises the range's logical time to the cluster time at which a leader made an entry, and has the floor
// follow. The hint only keeps the ranges' logical times close together. A wrong one costs retries and space.
func (m *Machine) followHint(clusterTime time.Duration) {
	m.meta.Logical = max(m.meta.Logical, command.LogicalTimeOf(clusterTime))
	if m.meta.Logical < m.meta.FloorHeldUntil {
		m.meta.FloorHeldUntil = min(m.meta.FloorHeldUntil, m.meta.Logical+command.LogicalTimeOf(mendPeriod))
		return
	}
	m.meta.FloorHeldUntil = 0
	m.meta.Floor = max(m.meta.Floor, floorAt(m.meta.Logical))
}

func floorAt(now command.LogicalTime) command.LogicalTime {
	return now - command.LogicalTimeOf(floorLag)
}

// follow gives the write that is being applied a later logical time than its cause, which lies in another range.
func (m *Machine) follow(cause command.LogicalTime) { m.meta.Logical = max(m.meta.Logical, cause+1) }
