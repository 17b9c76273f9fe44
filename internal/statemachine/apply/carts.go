package apply

import (
	"time"

	"github.com/larchkv/larch/internal/base/command"
)

// floorLag is how far a range's floor trails its logical time, and so how long it keeps an empty line.
const floorLag = time.Minute

// followHint raises the range's logical time to the cluster time at which a leader made an entry, and has the floor
// follow. The hint only keeps the ranges' logical times close together. A wrong one costs retries and space.
func (m *Machine) followHint(clusterTime time.Duration) {
	m.meta.Logical = max(m.meta.Logical, command.LogicalTimeOf(clusterTime))
	m.meta.Floor = max(m.meta.Floor, m.meta.Logical-command.LogicalTimeOf(floorLag))
}

// cartScratch is the memory that a machine uses again for each command on a cart.
type cartScratch struct{ lines []command.Line }

func (m *Machine) writeCart(call *command.Call) (err error) {
	m.carts.lines, err = call.Commands[0].SummedLines(m.carts.lines)
	call.Status, call.Reason = command.Invalid, "this build does not carry out carts"
	return err
}

func (m *Machine) writeInternal(call *command.Call) error {
	call.Status, call.Reason = command.Invalid, "this build does not carry out carts"
	return nil
}
