package host

import (
	"sync"
	"time"

	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/multiraft/readindex"
	"github.com/larchkv/larch/internal/statemachine/apply"
)

// maxListingWait is how long a listing may wait for its turn. A call from another node carries no deadline, so only
// its age shows that its caller may have gone. If the caller still waits, its router sends the listing again.
const maxListingWait = time.Second

// listingQueue has the listings of holds that search a range's carts. One takes a second if its key is in 300,000.
//
// Invariant: they occupy at most one of the history workers, of which there are at least two, and give it up after each
// listing. So the feed, exports, backups and other reads never queue behind them.
type listingQueue struct {
	mu      sync.Mutex
	waiting []func() // oldest first, beginning with the one that has been given to a worker
}

func (q *listingQueue) add(workers sched.Pool, listing func()) {
	q.mu.Lock()
	q.waiting = append(q.waiting, listing)
	isFirst := len(q.waiting) == 1
	q.mu.Unlock()
	if isFirst {
		q.submit(workers, listing)
	}
}

func (q *listingQueue) submit(workers sched.Pool, listing func()) {
	workers.Submit(sched.Func(func() {
		listing()
		q.mu.Lock()
		q.waiting[0], q.waiting = nil, q.waiting[1:]
		rest := q.waiting
		q.mu.Unlock()
		if len(rest) > 0 {
			q.submit(workers, rest[0])
		}
	}))
}

// listHolds has another worker finish a listing of holds. One that searches the range's carts waits for its turn,
// and is refused if that comes too late, or once its deadline has passed.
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
	h.listings.add(h.pools.history, func() { g.finishRead(read, finish) })
}
