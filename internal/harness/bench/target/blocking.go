package target

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/harness/bench"
	"github.com/larchkv/larch/internal/harness/bench/pile"
	"github.com/larchkv/larch/internal/sys/bell"
	"github.com/larchkv/larch/internal/sys/prefetch"
)

// maxIdleCallers bounds the goroutines that a pool keeps, or every collection would mark all that an overload needed.
// Only maxDismissals end at a time, since an overload comes in waves, and a new goroutine is dear.
const maxIdleCallers, maxDismissals = 1 << 12, 4

// blocking is a bench.Divisible that gives each command a goroutine, which makes one blocking call, with a deadline,
// on a connection that is drawn at random. The generator's limit on commands in flight bounds the goroutines.
//
// It stands in for a fleet of services, each of which would have one connection and a processor's cache to itself.
// So each part has connections of its own, and starts the calls of one connection together.
type blocking struct {
	connections int
	deadline    time.Duration
	// stores is how many the generator has, if each connection serves its own stores. It is zero if any serves any.
	// Their numbers are storeStride apart.
	stores, storeStride int
	// call must finish the job's call.
	call func(ctx context.Context, connection int, j job)

	mu    sync.Mutex
	pools []*callerPool // by the number of their part
}

// Submit implements bench.Target.
func (b *blocking) Submit(calls []*command.Call) { b.Part(0, 1).Submit(calls) }

// Part implements bench.Divisible.
func (b *blocking) Part(i, parts int) bench.Target {
	b.mu.Lock()
	defer b.mu.Unlock()
	for len(b.pools) <= i {
		b.pools = append(b.pools, &callerPool{owner: b})
	}
	first, end := b.connections*i/parts, b.connections*(i+1)/parts
	if b.stores > 0 { // every part has traffic for every store
		first, end = 0, b.connections
	}
	return &blockingPart{pool: b.pools[i], first: first, drawn: make([][]*command.Call, max(end-first, 1))}
}

// BindToStores has each connection carry the traffic of one store of so many, or of a few if connections are fewer.
// The stores' numbers are stride apart, and the first is below that. It must be called before the first trial.
func (b *blocking) BindToStores(stores, stride int) { b.stores, b.storeStride = stores, stride }

// connectionFor draws one of those that serve a store: the connections are dealt to the stores in turn.
func (b *blocking) connectionFor(store int) int {
	store /= b.storeStride
	if b.connections <= b.stores {
		return store % b.connections
	}
	own := (b.connections - store + b.stores - 1) / b.stores
	return store + b.stores*rand.IntN(own)
}

// stop waits for the calls that are under way, and ends all goroutines.
func (b *blocking) stop() {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, pool := range b.pools {
		pool.stop()
	}
}

type blockingPart struct {
	pool  *callerPool
	first int               // of its connections
	drawn [][]*command.Call // for each of those; guarded by the pool's lock
}

// Submit implements bench.Target. The calls that begin together share the context that has their deadline.
func (p *blockingPart) Submit(calls []*command.Call) {
	pool := p.pool
	pool.mu.Lock()
	defer pool.mu.Unlock()
	pool.takeBack()
	pool.dismiss(min(len(pool.idle)-maxIdleCallers, maxDismissals))
	together := &batch{unfinished: len(calls)}
	together.ctx, together.cancel = context.WithTimeout(context.Background(), pool.owner.deadline)
	for _, call := range calls {
		i := rand.IntN(len(p.drawn))
		if pool.owner.stores > 0 {
			i = pool.owner.connectionFor(bench.StoreOf(call))
		}
		p.drawn[i] = append(p.drawn[i], call)
	}
	for i, drawn := range p.drawn {
		pool.start(together, p.first+i, drawn)
		p.drawn[i] = drawn[:0]
	}
}

// batch is calls that began together.
type batch struct {
	ctx        context.Context
	unfinished int
	cancel     context.CancelFunc
}

// job is the memory that a caller begins with.
type job struct {
	caller *caller
	call   *command.Call
	key    string
}

func (j *job) prefetch() {
	if j.call != nil {
		prefetch.Write(j.caller)
		bench.Prefetch(j.call)
		prefetch.Bytes(wire.ViewBytes(j.key))
	}
}

// What a caller's bell can say.
const employed, dismissed = 1, 2

// callStackBytes is about how much stack a call of the Go client takes.
const callStackBytes = 2560

// caller is a goroutine that makes one call after another. A new one for each call would have to grow its stack.
type caller struct {
	pile.Link[caller]
	batch      *batch
	bell       bell.Bell
	ctx        context.Context
	connection int
	job, next  job // the latter is that of the caller which is likely to run next on the same core
}

// callerPool is one part's callers. Each is busy, on the finished pile, or idle.
type callerPool struct {
	owner    *blocking
	finished pile.Pile[caller]

	mu      sync.Mutex
	idle    []*caller // the last is the likeliest to be in a cache
	callers int
	bells   []*bell.Bell // start's
}

// start gives each of some calls on one connection to a caller.
func (p *callerPool) start(b *batch, connection int, calls []*command.Call) {
	var previous *caller
	p.bells = p.bells[:0]
	for _, call := range calls {
		c := p.take()
		c.batch, c.ctx, c.connection, c.job, c.next = b, b.ctx, connection, job{c, call, call.Key}, job{}
		if previous != nil {
			previous.next = c.job
		}
		previous, p.bells = c, append(p.bells, &c.bell)
	}
	bell.RingAll(p.bells, employed)
}

func (p *callerPool) take() *caller {
	if n := len(p.idle); n > 0 {
		c := p.idle[n-1]
		prefetch.Write(p.idle[max(0, n-8)])
		p.idle = p.idle[:n-1]
		return c
	}
	c := new(caller)
	p.callers++
	go p.serve(c)
	return c
}

func (p *callerPool) serve(c *caller) {
	call := p.owner.call
	for c.bell.Wait(callStackBytes) == employed {
		c.job.prefetch()
		c.next.prefetch()
		call(c.ctx, c.connection, c.job)
		p.finished.Push(c, &c.Link)
	}
}

// takeBack makes the callers that have finished idle.
func (p *callerPool) takeBack() {
	for c := range p.finished.TakeAll() {
		if c.batch.unfinished--; c.batch.unfinished == 0 {
			c.batch.cancel()
		}
		p.idle = append(p.idle, c)
	}
}

// dismiss ends so many idle callers.
func (p *callerPool) dismiss(callers int) {
	for range callers {
		p.take().bell.Ring(dismissed)
		p.callers--
	}
}

func (p *callerPool) stop() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for ; p.callers > 0; time.Sleep(time.Millisecond) {
		p.takeBack()
		p.dismiss(len(p.idle))
	}
}
