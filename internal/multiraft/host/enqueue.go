package host

import "github.com/larchkv/larch/internal/base/command"

// queuedCall is a call that has been charged to a group, on its way to the group's replica.
// It is a write, or a read that came while the replica had published no read state.
type queuedCall struct {
	group *group
	call  *command.Call
}

// enqueue puts calls into their groups' inboxes, in order. It does not keep the slice.
func (h *Host) enqueue(calls []queuedCall) {
	for _, queued := range calls {
		g := queued.group
		g.mu.Lock()
		g.inbox.calls = append(g.inbox.calls, queued.call)
		first := len(g.inbox.calls) == 1
		g.mu.Unlock()
		if first {
			g.stepper.Wake()
		}
	}
}
