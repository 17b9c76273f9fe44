package host

import (
	"time"

	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/multiraft/readindex"
	"github.com/larchkv/larch/internal/statemachine/apply"
)

// maxListingWait is how long a listing may wait for its turn. A call from another node carries no deadline, so only
// its age shows that its caller may have gone. If the caller still waits, its router sends the listing again.
const maxListingWait = time.Second

// listHolds has another worker finish a listing of holds. One that searches the range's carts waits for its turn,
// and is refused if that comes too late, or once its deadline has passed. Its key may be in hundreds of thousands.
//
// Invariant: such listings occupy at most one of the history workers, of which there are at least two, and give it up
// after each listing. So the feed, exports, backups and other reads never queue behind them.
func (g *group) listHolds(read readindex.Read, page *apply.HoldsPage) {
	if !page.SearchesCarts() {
		g.readAside(read, page.Read)
		return
	}
	h, rt := g.host, g.host.cfg.Runtime
	queuedAt := rt.Now()
	finish := func(yield func()) error {
		if rt.Now()-queuedAt > maxListingWait || read.Call.PastDeadline(rt) {
			page.Abandon()
		}
		return page.Read(func() {
			if yield(); read.Call.PastDeadline(rt) {
				page.Abandon()
			}
		})
	}
	h.listings.add(func(done func()) {
		h.pools.history.Submit(sched.Func(func() {
			g.finishRead(read, finish)
			done()
		}))
	})
}
