package host

import (
	"sync"
	"sync/atomic"

	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/multiraft/readindex"
)

// pendingReads have their results, and have yet to be confirmed. That is queued on the main pool,
// behind the other streams of the round, so all of a round's reads share their questions.
type pendingReads struct {
	host   *Host
	serial *sched.Serial
	spare  []readindex.Read // belongs to confirm
	count  atomic.Int64

	mu      sync.Mutex
	pending []readindex.Read
}

func (r *pendingReads) add(reads []readindex.Read) {
	if len(reads) == 0 {
		return
	}
	r.mu.Lock()
	first := len(r.pending) == 0
	r.pending = append(r.pending, reads...)
	r.count.Store(int64(len(r.pending)))
	r.mu.Unlock()
	if first {
		r.serial.Wake()
	}
}

func (r *pendingReads) confirm() {
	r.mu.Lock()
	pending := r.pending
	r.pending = r.spare
	r.count.Store(0)
	r.mu.Unlock()
	r.host.readIndex.Confirm(pending)
	r.spare = emptied(pending)
}
