package call

import (
	"cmp"
	"sync"
	"sync/atomic"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/network/pace"
	"github.com/larchkv/larch/internal/routing/router"
)

// maxUnsentBytes bounds the requests that wait for a connection. Any more are refused.
const maxUnsentBytes = 64 << 20

// ClientConfig is what a Client needs.
type ClientConfig struct {
	Runtime sched.Runtime
	Rounds  *pace.Ticker
	Wake    sched.Waker // must lead to a Flush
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
	first       uint64 // the tag of open[0]
	unsent      uint64 // the first tag that has not been flushed
	unsentBytes int
	pinging     bool
	sweeping    bool
	closed      bool
}

// NewClient returns a Client with no calls. Its tags start at random, so that a reply meant for an earlier one matches nothing.
func NewClient(cfg ClientConfig) *Client {
	cfg.Crawled = cmp.Or(cfg.Crawled, new(atomic.Uint64))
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
	before := c.unsentBytes
	c.open, c.unsentBytes = append(c.open, calls...), before+bytes
	if !c.sweeping {
		c.sweeping = true
		c.sweepLater(c.first)
	}
	c.mu.Unlock()
	if before+bytes >= fullBytes {
		c.cfg.Wake.Wake()
	} else if before == 0 {
		c.cfg.Rounds.Next(c.cfg.Wake)
	}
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
	buffer := spareBuffers.Get().(*[]byte)
	defer spareBuffers.Put(buffer)
	for more := true; more; {
		c.mu.Lock()
		from, due := c.unsent, c.pinging || c.unsentBytes > 0
		if due {
			*buffer = c.encode((*buffer)[:0])
		}
		to := c.unsent
		more = c.unsentBytes > 0
		c.mu.Unlock()
		if due && !send(*buffer) {
			c.mu.Lock()
			refused := c.takeAll(from, to)
			c.mu.Unlock()
			finishAll(refused, router.Unsent)
		}
	}
}

// encode makes a message of as many unsent calls as fit.
func (c *Client) encode(b []byte) []byte {
	calls, n, bytes := c.open[c.unsent-c.first:], 0, 0
	for ; n < len(calls) && bytes < fullBytes; n++ {
		bytes += calls[n].Size()
	}
	b = Requests{Boot: c.remote.boot, Deadline: c.remote.deadline(calls[:n]), First: c.unsent}.appendHeader(b)
	for _, call := range calls[:n] {
		b = appendRequest(b, call)
		c.unsent++
	}
	c.unsentBytes, c.pinging = c.unsentBytes-bytes, false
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
	c.closed, c.unsent, c.unsentBytes = true, c.next(), 0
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
