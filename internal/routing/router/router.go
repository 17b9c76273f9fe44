// Package router finds the leader for a request and retries until it has an answer.
//
// One Router serves the Go client, a node's own APIs and the simulator, so the
// rules that make our retries safe exist once:
//
//   - Every copy of a write has the same Nonce and the same Stamp. A write that is refused is never stamped again.
//   - A copy that was not definitely refused is in doubt. Later copies say so,
//     and the call can then end only Done, Stale or Unknown.
//
// A read changes nothing, so it is never in doubt. What the Router believes
// about ranges, leaders and nodes affects only how soon it finds the answer.
package router

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/cpu"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/base/ticks"
)

// Defaults for Config.
const (
	DefaultTimeout  = 5 * time.Second
	DefaultMaxCalls = 1 << 18
	DefaultMaxBytes = 256 << 20
)

const never = time.Duration(math.MaxInt64)

// Links carries calls to nodes.
type Links interface {
	// Send is command.Submitter's Submit, at one node. A call that fails for want
	// of a connection, and not by that node's word, is finished with Unsent or Lost.
	Send(node keyspace.NodeID, calls []*command.Call)
}

// Narrow is Links that can tell a link that is slow from a node that is.
type Narrow interface {
	// Crawls reports whether bytes have crossed the link to a node since it was last asked, and more are waiting to. It must not call the Router.
	Crawls(node keyspace.NodeID) bool
	// Progress returns how many bytes have crossed the link, and the size of the message that is arriving, if any.
	// It must not call the Router.
	Progress(node keyspace.NodeID) (movedBytes uint64, arrivingBytes int)
}

// Unsent finishes a call that never left this process.
func Unsent(c *command.Call) { c.Fail(command.Unavailable, command.Unreachable) }

// Lost finishes a call that was sent, and whose reply will not come.
func Lost(c *command.Call) { c.Fail(command.Unknown, command.Unreachable) }

// Config is what a Router needs. Zero limits stand for the defaults.
type Config struct {
	Runtime sched.Runtime
	Ticks   *ticks.Heard // stamps the writes that have no stamp
	Links   Links
	Self    keyspace.NodeID // zero in a client
	// Removed reports whether Self has left the cluster, whose nodes then refuse what it forwards. It may be nil.
	Removed func() bool

	Timeout time.Duration // how long Submit keeps trying
	// Beyond this many unfinished calls, or bytes in them, new ones end Overloaded.
	MaxCalls, MaxBytes int
}

// Router is a command.Submitter for every key. Its methods never block.
type Router struct {
	cfg          Config
	spare        sync.Pool               // of flights
	refreshed    atomic.Pointer[refresh] // nil in a node
	crowded      atomic.Bool             // is set by the start of a call, and cleared by a tick
	backlogUntil atomic.Int64            // until then, some node may be Backlogged
	table        table                   // guarded by mu, but for its guesses
	nodes        nodes                   // guarded by mu

	// What comes above is seldom written, and what follows, by every call.
	_        cpu.CacheLinePad
	inbox    inbox
	mu       sync.Mutex
	nonce    command.Nonce // the last one given out
	flights  []*Flight     // every unfinished call
	bytes    int           // in them
	underWay atomic.Int64  // len(flights), for readers without the lock
	closed   bool

	answeredAt time.Duration // when any node last replied

	ticking bool
	tickAt  time.Duration // if ticking: when the next tick is due
}

// New returns a Router that knows no nodes and no ranges.
func New(cfg Config) *Router {
	cfg.Timeout = cmp.Or(cfg.Timeout, DefaultTimeout)
	cfg.MaxCalls = cmp.Or(cfg.MaxCalls, DefaultMaxCalls)
	cfg.MaxBytes = cmp.Or(cfg.MaxBytes, DefaultMaxBytes)
	r := &Router{cfg: cfg, nonce: command.Nonce{Sender: cfg.Runtime.Random() | 1}}
	r.spare.New = func() any { return new(Flight) }
	return r
}

// SetNodes says whom to ask about a key whose range is unknown or out of reach.
func (r *Router) SetNodes(ids []keyspace.NodeID) {
	r.mu.Lock()
	defer r.unlock()
	r.nodes.all = append(r.nodes.all[:0], ids...)
}

// SetNear names the nodes of this process's region. A range that is learnt afterwards is first asked for at its voter
// among those. That one leads if the range is at home here, and otherwise names the leader at no cost in distance.
func (r *Router) SetNear(ids []keyspace.NodeID) {
	r.mu.Lock()
	defer r.unlock()
	r.table.near = slices.Clone(ids)
}

// UnderWay counts the unfinished calls. It needs no lock.
func (r *Router) UnderWay() int64 { return r.underWay.Load() }

// Learn takes in a range, the directory's included, for those keys of which nothing newer is known.
func (r *Router) Learn(d *keyspace.Descriptor) {
	r.mu.Lock()
	defer r.unlock()
	r.table.learn(d)
}

// Locate returns the range that q addresses, or nil if it is unknown.
func (r *Router) Locate(q *command.Request) *keyspace.Descriptor {
	r.mu.Lock()
	defer r.unlock()
	if to := r.table.find(q); to != nil {
		return to.Descriptor
	}
	return nil
}

// Submit finishes each call within about its Timeout, or the Config's, and never as Redirect.
// A Scan or Holds yields one page; see Listing.
//
// A write is stamped with the latest tick that has been heard, unless its caller has stamped it.
// If it ends Unknown it is handed back with its Nonce, Stamp and Resent set, and
// otherwise with them cleared. Submitting it again as it is therefore
// carries on where it stopped, and cannot apply it twice.
//
// A call that has Forward is one copy of a client's, and keeps its Nonce. Since it too is refused only if all the copies that are made of it were, it ends as one copy would.
func (r *Router) Submit(calls []*command.Call) {
	arrived := r.arrive()
	w := spareWork.Get().(*work)
	for _, c := range calls {
		w.starting = append(w.starting, r.newFlight(c, cmp.Or(c.Timeout, r.cfg.Timeout), arrived))
	}
	r.mu.Lock()
	for _, f := range w.starting {
		r.admit(w, f)
	}
	clear(w.starting)
	r.end(w)
}

// Start is Submit for one call with a timeout of its own, which can be cancelled.
func (r *Router) Start(c *command.Call, timeout time.Duration) Ticket {
	var ticket [1]Ticket
	r.StartAll([]*command.Call{c}, timeout, ticket[:])
	return ticket[0]
}

// StartAll is Start for each of some calls, and puts their Tickets in a slice of the same length. The calls leave
// together, so that those for one node share a message, and its look-ups and term checks. It keeps neither slice.
func (r *Router) StartAll(calls []*command.Call, timeout time.Duration, tickets []Ticket) {
	var earliest, latest *event
	arrived := r.arrive()
	for i, c := range calls {
		if !c.WaitOnOverload && !c.HighPriority() && !resumes(c) && r.inbox.backlogged(r.cfg.Runtime) {
			tickets[i] = Ticket{}
			tooManyCalls.fill(c)
			c.Finish(c.Status)
			continue
		}
		f := r.newFlight(c, timeout, arrived)
		tickets[i], f.event.next, latest = Ticket{f, f.serial}, latest, &f.event
		earliest = cmp.Or(earliest, latest)
	}
	if earliest != nil {
		r.inbox.push(earliest, latest)
		r.attend()
	}
}

// crowdCalls is how many unfinished calls make a Router Crowded.
const crowdCalls = 8

// Crowded reports whether many calls have been under way at once since the last tick. It needs no lock.
func (r *Router) Crowded() bool { return r.crowded.Load() }

// Ticket names a call that was started.
type Ticket struct {
	flight *Flight
	serial uint64 // flights are reused
}

// Cancel ends a call without delay, as its timeout would, unless it has ended already.
func (r *Router) Cancel(t Ticket) { r.post(&event{cancelled: t}) }

// Close cancels every call, and refuses any more.
func (r *Router) Close() {
	w := r.begin()
	r.closed = true
	for len(r.flights) > 0 {
		r.giveUp(w, r.flights[len(r.flights)-1])
	}
	r.end(w)
}

// work is what was decided under the lock and must be done outside it, since
// links and callers may call back.
type work struct {
	batches  []batch
	finished []*command.Call
	starting []*Flight // of a Submit, until it has the lock

	now     time.Duration // read on first use
	nowRead bool
}

type batch struct {
	node  keyspace.NodeID
	calls []*command.Call
}

var spareWork = sync.Pool{New: func() any { return new(work) }}

func (r *Router) begin() *work {
	w := spareWork.Get().(*work)
	r.mu.Lock()
	return w
}

func (r *Router) now(w *work) time.Duration {
	if !w.nowRead {
		w.now, w.nowRead = r.cfg.Runtime.Now(), true
	}
	return w.now
}

func (r *Router) end(w *work) {
	r.unlockAndCarryOut(w)
	r.attend()
}

// unlock is for a method whose caller may hold locks of its own, and so must not be called back.
// In the simulator nothing can come while the lock is held, so no goroutine starts there.
func (r *Router) unlock() {
	r.mu.Unlock()
	if r.inbox.top.Load() != nil {
		go r.attend()
	}
}

func (r *Router) unlockAndCarryOut(w *work) {
	r.underWay.Store(int64(len(r.flights)))
	r.mu.Unlock()
	for i := range w.batches {
		b := &w.batches[i]
		r.cfg.Links.Send(b.node, b.calls)
		clear(b.calls)
		b.calls = b.calls[:0]
	}
	command.FinishAll(w.finished)
	clear(w.finished)
	*w = work{batches: w.batches[:0], finished: w.finished[:0], starting: w.starting[:0]}
	spareWork.Put(w)
}

func (w *work) send(node keyspace.NodeID, c *command.Call) {
	i := 0
	for i < len(w.batches) && w.batches[i].node != node {
		i++
	}
	if i == cap(w.batches) {
		w.batches = append(w.batches, batch{})
	} else if i == len(w.batches) {
		w.batches = w.batches[:i+1] // with the capacity that its calls had last time
	}
	w.batches[i].node = node
	w.batches[i].calls = append(w.batches[i].calls, c)
}
