package call

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/network/pace"
	"github.com/larchkv/larch/internal/routing/router"
	"github.com/larchkv/larch/internal/sys/prefetch"
)

// maxUnsentBytes bounds the requests that wait for a connection. Any more are refused.
const maxUnsentBytes = 64 << 20

// ClientConfig is what a Client needs.
type ClientConfig struct {
	Runtime sched.Runtime
	Rounds  *pace.Ticker
	Wake    sched.Waker // must lead to a Flush
	// WakeInline, if set, replaces Wake where other calls are not to be expected: at the beginning of a round, and for
	// calls that find the link idle. It may send on the goroutine that wakes it, but must not wait.
	WakeInline sched.Waker
	// Crawled, if set, counts the times that the link was found crawling: see router.Narrow. Routers wait longer while it does.
	Crawled *atomic.Uint64
}

// Client is the calls to one node that await their replies. Any goroutine may use it. Its lock is
// never held while a call is finished or a message sent, since either may lead back here.
type Client struct {
	cfg ClientConfig

	mu     sync.Mutex
	remote remoteClock
	// open has the calls in the order of their tags, and nil for those that have been taken out. Whoever takes one must finish it.
	open        []*command.Call
	array       []*command.Call // in which open lies
	first       uint64          // the tag of open[0]
	unsent      uint64          // the first tag that has not been flushed
	unsentBytes int
	draft       draft
	warmed      uint64 // the calls before this tag have been prefetched for their replies
	pinging     bool
	sweeping    bool
	closed      bool
}

// draft is the next message, as far as it has been encoded. It has the first calls that are unsent.
type draft struct {
	entries  []byte
	calls    int
	bytes    int           // the sum of their sizes
	deadline time.Duration // the last of theirs, or never if any has none
}

// NewClient returns a Client with no calls. Its tags start at random, so that a reply meant for an earlier one matches nothing.
func NewClient(cfg ClientConfig) *Client {
	cfg.Crawled = cmp.Or(cfg.Crawled, new(atomic.Uint64))
	if cfg.WakeInline == nil {
		cfg.WakeInline = cfg.Wake
	}
	first := cfg.Runtime.Random() >> 3
	return &Client{cfg: cfg, first: first, unsent: first}
}

func (c *Client) next() uint64 { return c.first + uint64(len(c.open)) }

// Submit queues calls for the next round.
func (c *Client) Submit(calls []*command.Call) {
	bytes := 0
	for _, call := range calls {
		bytes += call.Size()
	}
	c.mu.Lock()
	if c.closed || c.unsentBytes > maxUnsentBytes {
		c.mu.Unlock()
		finishAll(calls, router.Unsent)
		return
	}
	before, idle := c.unsentBytes, len(c.open) == 0
	c.makeRoom(len(calls))
	c.open, c.unsentBytes = append(c.open, calls...), before+bytes
	c.extendDraft(keptBytes) // while the calls are in this core's cache
	if !c.sweeping {
		c.sweeping = true
		c.sweepLater(c.first)
	}
	c.mu.Unlock()
	switch {
	case before+bytes >= fullBytes:
		c.cfg.Wake.Wake()
	case before > 0: // a Flush has been asked for
	case idle || c.cfg.Rounds.Period() > 0:
		c.cfg.Rounds.Next(c.cfg.WakeInline)
	default:
		c.cfg.Wake.Wake()
	}
}

// makeRoom lets open grow by so many calls. It slides along its array as calls are answered, and here goes back to the
// start. The array is replaced only if it is much too small or too large.
func (c *Client) makeRoom(calls int) {
	const leastRoom = 64
	needed := len(c.open) + calls
	if needed <= cap(c.open) {
		return
	}
	if size := max(2*needed, leastRoom); size > len(c.array) || 64*size < len(c.array) {
		c.array = make([]*command.Call, 2*size)
	}
	c.open = c.array[:copy(c.array, c.open)]
	clear(c.array[len(c.open):])
}

// extendDraft encodes more of the unsent calls, for as long as the draft stays within a size.
func (c *Client) extendDraft(maxBytes int) {
	for _, call := range c.open[int(c.unsent-c.first)+c.draft.calls:] {
		if c.draft.bytes+call.Size() > maxBytes {
			return
		}
		c.draft.count(call)
		c.draft.entries = appendRequest(c.draft.entries, call)
	}
}

func (d *draft) count(call *command.Call) {
	d.calls, d.bytes = d.calls+1, d.bytes+call.Size()
	d.deadline = max(d.deadline, cmp.Or(call.Deadline, never))
}

// Ping asks the node for a message, with replies or without.
func (c *Client) Ping() {
	c.mu.Lock()
	c.pinging = true
	c.mu.Unlock()
	c.cfg.Wake.Wake()
}

var spareBuffers = sync.Pool{New: func() any { return new([]byte) }}

// Flush passes what is queued to send, which keeps nothing, and reports false only if the message can never arrive.
func (c *Client) Flush(send func(message []byte) bool) {
	for c.FlushOne(send) {
	}
}

// FlushOne is Flush for at most one message. It reports whether more calls are queued.
func (c *Client) FlushOne(send func(message []byte) bool) (more bool) {
	c.mu.Lock()
	if !c.pinging && c.unsentBytes == 0 {
		c.mu.Unlock()
		return false
	}
	buffer, from := spareBuffers.Get().(*[]byte), c.unsent
	defer spareBuffers.Put(buffer)
	*buffer = c.encode((*buffer)[:0])
	to, more := c.unsent, c.unsentBytes > 0
	c.mu.Unlock()
	if !send(*buffer) {
		c.mu.Lock()
		refused := c.takeAll(from, to)
		c.mu.Unlock()
		finishAll(refused, router.Unsent)
	}
	return more
}

// encode makes a message of the draft, and of as many further unsent calls as fit.
func (c *Client) encode(b []byte) []byte {
	d := c.draft
	rest, n := c.open[int(c.unsent-c.first)+d.calls:], 0
	for ; n < len(rest) && d.bytes < fullBytes; n++ {
		d.count(rest[n])
	}
	b = Requests{Boot: c.remote.boot, Deadline: c.remote.deadline(d.deadline), First: c.unsent}.appendHeader(b)
	b = append(b, d.entries...)
	for _, call := range rest[:n] {
		b = appendRequest(b, call)
	}
	c.unsent, c.unsentBytes, c.pinging = c.unsent+uint64(d.calls), c.unsentBytes-d.bytes, false
	c.draft = draft{entries: d.entries[:0]}
	return b
}

// Settle takes out the calls that a message answers, and appends them to settled with their
// replies filled in, for the caller to finish. Replies to calls that are gone are dropped.
func (c *Client) Settle(m Replies, settled []*command.Call) ([]*command.Call, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.remote.hear(m.Boot, m.Local, c.cfg.Runtime.Now())
	r := wire.Read(m.Entries)
	for tag := uint64(0); r.More(); {
		tag += uint64(r.Int())
		if r.Err() != nil {
			break
		}
		c.warmUp(tag)
		call := c.take(tag)
		if call == nil {
			new(command.Reply).Read(&r)
			continue
		}
		call.Reply.Read(&r)
		if call.Status == command.Done && len(call.Results) != len(call.Commands) {
			r.Fail()
		}
		if r.Err() != nil {
			call.Reply = command.Reply{Status: command.Unknown, Reason: "the reply was malformed"}
		}
		settled = append(settled, call)
	}
	return settled, r.Err()
}

// warmUp prefetches the calls that follow a tag, whose replies are likely to be next.
func (c *Client) warmUp(tag uint64) {
	const ahead = 16
	for c.warmed = max(c.warmed, c.first); c.warmed < min(tag+ahead, c.unsent); c.warmed++ {
		if call := c.open[c.warmed-c.first]; call != nil {
			prefetch.Write(call)
		}
	}
}

// take takes out a call that has been sent, or returns nil if there is none with that tag.
func (c *Client) take(tag uint64) (call *command.Call) {
	if tag < c.first || tag >= c.unsent {
		return nil
	}
	call, c.open[tag-c.first] = c.open[tag-c.first], nil
	for len(c.open) > 0 && c.open[0] == nil {
		c.open, c.first = c.open[1:], c.first+1
	}
	return call
}

func (c *Client) takeAll(from, to uint64) (calls []*command.Call) {
	for tag := max(from, c.first); tag < to; tag++ {
		if call := c.take(tag); call != nil {
			calls = append(calls, call)
		}
	}
	return calls
}

// sweepLater gives up on the calls before a tag, once no router can be waiting for them. It goes on for as long as any are open.
func (c *Client) sweepLater(before uint64) {
	crawled := c.cfg.Crawled.Load()
	c.cfg.Runtime.After(router.AttemptLimit, func() {
		if c.cfg.Crawled.Load() != crawled {
			c.sweepLater(before)
			return
		}
		c.mu.Lock()
		overdue := c.takeAll(c.first, before)
		c.sweeping = len(c.open) > 0
		if c.sweeping {
			c.sweepLater(c.unsent)
		}
		c.mu.Unlock()
		finishAll(overdue, router.Lost)
	})
}

// Reset gives up on the calls that have been sent, since their connection has broken.
func (c *Client) Reset() {
	c.mu.Lock()
	sent := c.takeAll(c.first, c.unsent)
	c.mu.Unlock()
	finishAll(sent, router.Lost)
}

// Close is a Reset after which nothing is sent. It passes to refuse the calls that never were, and reports whether there were any of either kind.
func (c *Client) Close(refuse func(*command.Call)) (interrupted bool) {
	c.mu.Lock()
	sent := c.takeAll(c.first, c.unsent)
	c.closed, c.unsent, c.unsentBytes, c.draft = true, c.next(), 0, draft{}
	unsent := c.takeAll(c.first, c.unsent)
	c.mu.Unlock()
	finishAll(sent, router.Lost)
	finishAll(unsent, refuse)
	return len(sent)+len(unsent) > 0
}

func finishAll(calls []*command.Call, finish func(*command.Call)) {
	for _, call := range calls {
		finish(call)
	}
}
