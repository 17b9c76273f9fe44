package forward

import (
	"sync"
	"time"

	"github.com/larchkv/larch/internal/budget"
	"github.com/larchkv/larch/internal/command"
	"github.com/larchkv/larch/internal/route"
	"github.com/larchkv/larch/internal/sched"
)

const (
	// smallRoomBytes is the room up to which a reply is not much larger than the call that it frees.
	smallRoomBytes = 1 << 10
	// callBytes is what a waiting call takes in memory besides its request.
	callBytes = 512
	// allowanceBytes of calls may wait for each node, whatever the budget has to spare. Any more are refused.
	allowanceBytes = 256 << 10
	// maxWait is how long a call waits for its turn. Soon after that its router would send another copy.
	maxWait = route.AttemptLimit * 2 / 3

	noRoom = "the node has no memory to spare for so large a reply just now"
)

// bulky holds back one node's calls that may have large replies, until there is memory for those.
// The network reader cannot wait, and other calls go past them.
//
// Only the first is in the budget's queue, so nodes take turns. And none may hold
// more than half of the pool, so one at the end of a slow link leaves room for the rest.
type bulky struct {
	server *server
	waker  *sched.Serial

	mu      sync.Mutex
	waiting []*turn
	account budget.Account // for them
	held    int            // by the turns that have begun
}

// turn is one call, from its arrival until its reply has left this process.
type turn struct {
	server  *server
	call    *command.Call
	room    int
	arrived time.Duration
	claim   *budget.Claim
}

// Answer takes the call back from the Host.
func (t *turn) Answer(c *command.Call) { t.server.answer(c, t) }

func newBulky(v *server, workers sched.Pool) *bulky {
	b := &bulky{server: v, account: v.post.cfg.Budget.Spare.Open(allowanceBytes)}
	b.waker = sched.NewSerial(workers, func() {
		if calls := b.due(nil); len(calls) > 0 {
			v.post.cfg.Host.Submit(calls)
		}
	})
	return b
}

// sift returns the calls that may be submitted now, and keeps the others.
func (b *bulky) sift(calls []*command.Call) []*command.Call {
	ready := calls[:0]
	for _, c := range calls {
		if c.Room() <= smallRoomBytes {
			ready = append(ready, c)
		} else if !b.add(c) {
			refuse(c)
		}
	}
	if len(ready) == len(calls) {
		return ready
	}
	return b.due(ready)
}

// refuse has the router try again, for as long as the call's time lasts.
func refuse(c *command.Call) {
	c.Reason = noRoom
	c.Finish(command.Unavailable)
}

func (b *bulky) add(c *command.Call) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !b.account.Try(callBytes + c.Size()) {
		return false
	}
	b.waiting = append(b.waiting, &turn{server: b.server, call: c, room: c.Room(), arrived: b.server.post.cfg.Runtime.Now()})
	return true
}

// due appends the calls whose turn has come.
func (b *bulky) due(calls []*command.Call) []*command.Call {
	var late []*command.Call
	pool, now := &b.server.post.cfg.Budget.Peers, b.server.post.cfg.Runtime.Now()
	b.mu.Lock()
	for len(b.waiting) > 0 && b.held < pool.Limit()/2 {
		t := b.waiting[0]
		if t.claim == nil && now < t.arrived+maxWait {
			t.claim = pool.Ask(t.room, b.waker.Wake)
		}
		if t.claim == nil {
			late = append(late, t.call)
		} else if t.claim.Granted() {
			b.held, t.call.Caller = b.held+t.room, t
			calls = append(calls, t.call)
		} else {
			break
		}
		b.account.Release(callBytes + t.call.Size())
		b.waiting[0], b.waiting = nil, b.waiting[1:]
	}
	b.mu.Unlock()
	for _, c := range late {
		refuse(c)
	}
	return calls
}

// end gives back the memory of replies that have gone.
func (b *bulky) end(turns []*turn) {
	b.mu.Lock()
	for _, t := range turns {
		b.held -= t.room
		t.claim.Release()
	}
	more := len(b.waiting) > 0
	b.mu.Unlock()
	if more {
		b.waker.Wake()
	}
}
