package host

import (
	"github.com/larchkv/larch/internal/base/command"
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

// flush hands back all that have been added.
func (a *answers) flush() {
	if a.host == nil {
		return
	}
	a.host.admission.Settle(&a.released)
	command.FinishAll(a.calls)
	a.calls = emptied(a.calls)
}
