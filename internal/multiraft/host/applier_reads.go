package host

import (
	"cmp"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/multiraft/readindex"
)

func (a *applier) queueRead(read readindex.Read) {
	a.queue(job{read: read, began: a.group.host.cfg.Runtime.Now()})
}

// answer makes a read that needs the machine, and adds it to those whose leader is to be confirmed.
func (a *applier) answer(j job) error {
	g, read, call := a.group, j.read, j.read.Call
	if !g.stillReads(read.State) { // only this worker changes the state, so it can ask beforehand
		g.Reroute([]*command.Call{call})
		return nil
	}
	if isChore(call) {
		defer g.host.chargeRead(g.host.cfg.Runtime.Now())
	}
	call.Status = command.Redirect
	switch {
	case a.machine == nil:
	case call.Commands[0].Op.ReadsHistory():
		if handedOver, err := a.openHistory(read, j.began); handedOver || err != nil {
			return err
		}
	case call.Commands[0].Op == command.Holds:
		page, err := a.machine.OpenHolds(call, j.began)
		if page != nil {
			g.listHolds(read, page)
		}
		if page != nil || err != nil {
			return err
		}
	case call.Commands[0].Op == command.CartScan:
		page, err := a.machine.OpenCartsPage(call, j.began, &j.arrival)
		if page != nil {
			g.readAside(read, page.Read)
		}
		if page != nil || err != nil {
			return err
		}
	default:
		if err := a.machine.Read(call, j.began); err != nil {
			return err
		}
	}
	if a.waitsForCart(call) {
		g.release(call)
		a.updateDriver()
		return nil
	}
	if call.Status == command.Unavailable {
		a.awaitExpiry(j)
		return nil
	}
	g.release(call)
	switch call.Status {
	case command.Done:
		a.read = append(a.read, read)
	case command.Forbidden:
		call.Finish(call.Status)
	case command.Overloaded: // its cart has yet to be checked after a recovery
		a.updateDriver()
		call.Finish(call.Status)
	default:
		g.host.reroute(g, call)
	}
	return nil
}

// readAside has another worker finish a read that may take long, so that the range's writes need not wait for it.
func (g *group) readAside(read readindex.Read, finish func(yield func()) error) {
	g.host.pools.history.Submit(sched.Func(func() { g.finishRead(read, finish) }))
}

// finishRead runs on a history worker. It makes a read, and has it confirmed or refused.
func (g *group) finishRead(read readindex.Read, finish func(yield func()) error) {
	h := g.host
	if isChore(read.Call) {
		defer h.chargeRead(h.cfg.Runtime.Now())
	}
	switch err := finish(sched.YieldSparingly(h.cfg.Runtime)); {
	case h.failed(err):
	case read.Call.Status != command.Done:
		g.Refuse([]*command.Call{read.Call}, read.Call.Status)
	default:
		g.release(read.Call)
		h.readIndex.Confirm([]readindex.Read{read})
	}
}

// awaitExpiry keeps a read until the next entries have been applied, or refuses it. A new
// copy would begin later, and on a slow range a busy key always has some hold that is overdue.
func (a *applier) awaitExpiry(j job) {
	const limit, period = 3 * time.Second, 250 * time.Millisecond
	h := a.group.host
	now := h.cfg.Runtime.Now()
	if now > j.began+limit || j.read.Call.PastDeadline(h.cfg.Runtime) {
		a.group.Refuse([]*command.Call{j.read.Call}, command.Unavailable)
		return
	}
	a.overdue = append(a.overdue, j)
	if !a.rereadSet {
		a.rereadSet = true
		h.wheel.At(now+period, sched.Func(func() {
			a.do(func() error {
				a.rereadSet = false
				return a.reread()
			})
		}))
	}
}

func (a *applier) reread() (err error) {
	jobs := a.overdue
	a.overdue = nil
	for _, j := range jobs {
		err = cmp.Or(err, a.answer(j))
	}
	return err
}
