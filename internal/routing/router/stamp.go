package router

import (
	"time"

	"github.com/larchkv/larch/internal/base/ticks"
)

// A client whose process was frozen wakes with a tick that the ranges may refuse. So its
// new writes wait for a refresh, and then take the latest tick that is safe for them.

// refreshPatience is the longest that a write waits. It then goes with what has been heard.
const refreshPatience = time.Second

// refresh is what a client had heard by a local time.
type refresh struct {
	ticks.Reading
	at time.Duration
}

// NoteRefresh says that a client has just asked a node for the ticks, as it does at least every other period.
func (r *Router) NoteRefresh() {
	r.refreshed.Store(&refresh{r.cfg.Ticks.Reading(), r.cfg.Runtime.Now()})
}

// arrival is what was known when a call was submitted, however long it then waits for the router.
type arrival struct {
	heard ticks.Tick
	// overdue is the last refresh, if that was too long ago. The call's stamp may then rise as far as ceiling.
	overdue *refresh
	ceiling ticks.Tick
}

func (r *Router) arrive() arrival {
	last := r.refreshed.Load()
	a := arrival{heard: r.cfg.Ticks.Reading().Now}
	if last == nil {
		return a
	}
	if ago := r.cfg.Runtime.Now() - last.at; ago > last.Tolerance() {
		a.overdue, a.ceiling = last, last.LatestStampAfter(ago)
	}
	return a
}

// awaitsRefresh reports whether f's first copy must wait. Once it has said no, f's stamp is final.
func (r *Router) awaitsRefresh(w *work, f *Flight) bool {
	last := f.overdue
	if last == nil {
		return false
	}
	hasNews := r.refreshed.Load() != last || r.now(w)-r.answeredAt < last.Tolerance() // replies bring ticks too
	if !hasNews && r.now(w)-f.started < refreshPatience {
		return true
	}
	if heard := r.cfg.Ticks.Reading(); heard.Since == last.Since {
		f.call.Stamp = max(f.call.Stamp, min(heard.Now, f.ceiling))
	}
	f.overdue = nil
	return false
}
