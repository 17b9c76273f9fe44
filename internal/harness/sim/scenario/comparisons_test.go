package scenario

import (
	"fmt"
	"slices"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/harness/sim/cluster"
)

// keepBusy writes to the key "busy" until each follower has raised an event anew, and is holding entries for a save.
func (s *story) keepBusy(l line) string {
	event, id := observe.Event(arg(l, "until", string(observe.SaveAudited))), s.RangeOf("busy").ID
	leader, _ := s.Leader(id)
	isAwaited := func(m *cluster.Machine) bool {
		status, _ := m.Replica(id)
		return m != leader && (raised(m, event) == 0 || status.AwaitingSave == 0)
	}
	s.forgetEvents()
	for began := s.Now(); slices.ContainsFunc(s.Machines, isAwaited); s.Run(50 * time.Millisecond) {
		if s.Now() > began+10*time.Second || s.Failure() != nil { // time stands still after a failure
			return fmt.Sprint("no ", event)
		}
		s.ids++
		s.ask("busy", command.Command{Op: command.StockAdd, N: 1, ID: fmt.Sprint("busy", s.ids)})
	}
	return ""
}
