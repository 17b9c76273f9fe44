package host

import (
	"sync"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/multiraft/admission"
)

// answers gathers the calls that one apply worker has applied, so that their callers take them back together.
// The zero value is ready for use.
type answers struct {
	host     *Host
	calls    []*command.Call
	released admission.Tally
}

// add takes calls that a group has applied, once readers can see their effects. It runs on the group's apply worker.
func (a *answers) add(g *group, calls []*command.Call) {
	if len(calls) == 0 {
		return
	}
	a.host = g.host
	a.released.Release(&g.share, calls)
	for _, c := range calls {
		switch {
		case g.applier.waitsForCart(c):
		case c.Status == command.Redirect:
			g.host.reroute(g, c)
		case c.Status == command.DiskFull:
			g.host.admission.Refuse(c, c.Status, command.NoCause)
		default:
			g.host.counts.refusals.Count(c)
			a.calls = append(a.calls, c)
		}
	}
}

var spareAnswers = sync.Pool{New: func() any { return new(answers) }}

// flushOn is flush by a worker of a pool.
func (a *answers) flushOn(pool sched.Pool) {
	task := spareAnswers.Get().(*answers)
	*task, *a = *a, *task
	sched.SubmitLong(pool, task)
}

// Run implements sched.Task.
func (a *answers) Run() {
	a.flush()
	a.host = nil
	spareAnswers.Put(a)
}

// flush hands back all that have been added.
func (a *answers) flush() {
	if a.host == nil {
		return
	}
	a.host.admission.Settle(&a.released)
	command.FinishAll(a.calls)
	const keptCalls = 1 << 13 // a node has few such lists
	a.calls = emptiedWithin(a.calls, keptCalls)
}
