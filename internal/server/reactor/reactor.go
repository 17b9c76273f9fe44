// Package reactor serves clients' connections in turns, on a node's main pool.
//
// A connection has a turn at the beginning of a round if its socket is ready, and whenever its Protocol asks for one.
// In a turn it writes the replies that are ready, and then serves what it can read. It never waits: while it has no
// memory for more it does not read, and TCP holds the client back. The Go client's streams and the Redis port are Protocols.
//
// One task gives a batch of connections their turns, and then submits all their calls together.
//
// Raft shares the pool, so a turn's work is bounded, and so is the number of turns that can be ahead of it. A connection that
// has used up its turn queues in a narrower lane for the next. One without a valid token has its turns off the pool, one at a time.
package reactor

import (
	"context"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/multiraft/admission"
	"github.com/larchkv/larch/internal/network/certs"
	"github.com/larchkv/larch/internal/network/pace"
	"github.com/larchkv/larch/internal/network/poller"
	"github.com/larchkv/larch/internal/server/slowclient"
)

const (
	// greetingTimeout keeps a client that never finishes its handshake from holding a connection.
	greetingTimeout = 10 * time.Second
	// maxLongTurns is how many connections that have used up their last turn may be ahead of another task, and
	// maxTurns how many others. Those need a bound too, since a turn that is just short of the limits takes as long.
	maxLongTurns, maxTurns = 32, 128
	// fewTurns are not worth waking a worker for.
	fewTurns = 8
)

// Protocol is what is spoken on one connection. Its methods are never called at the same time, and only Greet may wait.
type Protocol interface {
	// Greet does the handshake, and reports whether the client is welcome.
	Greet() bool
	// Welcome reports whether it is welcome still: see auth.Session. If not, it is closed after the slowclient.Watcher's timeout.
	Welcome() bool
	// Read serves requests until it must stop. It returns nil if it will Wake the connection when it can go on, and
	// poller.ErrTurnOver if it could go on at once. Otherwise it returns the Stream's error, or any other to hang up.
	Read() error
	// Replies returns those that are ready. It may keep the buffer, or build them in it. Sent follows before the next call.
	Replies(buffer []byte) []byte
	// Sent says that the socket has taken those.
	Sent()
	// Stall says what the client is waited for, given whether the connection can neither read nor write for want of it.
	Stall(reading, writing bool) slowclient.Stall
	// Close gives back the connection's memory. It is called last, even if the client was not welcome.
	Close()
}

// Reactor serves all of a node's connections.
type Reactor struct {
	stalls *slowclient.Watcher
	poller *poller.Poller
	rounds atomic.Pointer[rounds]
	door   atomic.Pointer[Door] // nil admits everything
	tls    *certs.Server

	ordinary, busy, strangers lane
}

type rounds struct {
	workers sched.Pool
	ticker  *pace.Ticker
}

// goroutines serves strangers, and stands in for the main pool, which a node lacks until it has joined a cluster.
type goroutines struct{}

func (goroutines) Submit(t sched.Task) { go t.Run() }

// oneAtATime is a sched.Pool of one worker.
type oneAtATime struct{ queue *sched.Queue }

func (p oneAtATime) Submit(t sched.Task) { p.queue.Do(t.Run) }

// New returns a Reactor that knows no rounds until Open.
func New(stalls *slowclient.Watcher) *Reactor { return withPoller(stalls, poller.New) }

// NewManual returns a Reactor that notices its sockets only in poll. None of its goroutines waits in the kernel, so it
// can run in virtual time.
func NewManual(stalls *slowclient.Watcher) (_ *Reactor, poll func() (found bool)) {
	r := withPoller(stalls, poller.NewManual)
	return r, r.poller.Poll
}

func withPoller(stalls *slowclient.Watcher, newPoller func(poller.Rounds) *poller.Poller) *Reactor {
	r := &Reactor{stalls: stalls, tls: certs.NewServer(math.MaxInt)} // a connection keeps its place while it waits
	workers := func() sched.Pool { return r.rounds.Load().workers }
	r.ordinary.pool, r.ordinary.few, r.ordinary.most = workers, fewTurns, maxTurns
	r.busy.pool, r.busy.most = workers, maxLongTurns
	aside := oneAtATime{sched.NewQueue(goroutines{})}
	r.strangers.pool, r.strangers.most = func() sched.Pool { return aside }, 1
	r.Open(goroutines{}, new(pace.Ticker))
	r.poller = newPoller((*polling)(r))
	return r
}

// Open has turns run on a node's main pool, and sockets polled at the tick of each round.
func (r *Reactor) Open(workers sched.Pool, ticker *pace.Ticker) {
	r.rounds.Store(&rounds{workers, ticker})
}

// Door is what the Reactor needs for the commands that the node routes, which are those of Redis and gRPC.
type Door struct {
	Admission *admission.Controller
	UnderWay  func() int64       // counts the calls that the node is routing
	Count     func(commands int) // is pace.Node's
}

// SetDoor gives Conn.Admit something to go by. It also tells the Controller how long connections wait for their turns.
func (r *Reactor) SetDoor(door Door) {
	door.Admission.WatchFront(r.Delay)
	r.door.Store(&door)
}

// polling is the Reactor as a poller.Rounds.
type polling Reactor

func (r *polling) Period() time.Duration { return r.rounds.Load().ticker.Period() }
func (r *polling) Next(w sched.Waker)    { r.rounds.Load().ticker.Next(w) }
func (r *polling) Join(t sched.Task)     { sched.Join(r.rounds.Load().workers, t) }

// Delay is how long clients' connections wait for their turns. The main pool's own queue does not show that.
func (r *Reactor) Delay() time.Duration { return max(r.ordinary.delay(), r.busy.delay()) }

// Close follows the return of every Serve.
func (r *Reactor) Close() { r.poller.Close() }

// Serve accepts connections until l fails, and then ends them all. accept must not wait, and returns nil to turn a client away.
func (r *Reactor) Serve(l net.Listener, accept func(*Conn) Protocol) {
	var running sync.WaitGroup
	defer running.Wait()
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	for {
		socket, err := l.Accept()
		if err != nil {
			return
		}
		c := newConn(ctx, socket, r)
		c.protocol = accept(c)
		if c.protocol != nil {
			running.Go(func() { r.serve(c) })
		} else {
			c.HangUp()
			socket.Close()
		}
	}
}

// serve returns when c has been hung up.
func (r *Reactor) serve(c *Conn) {
	defer c.close()
	context.AfterFunc(c.Context, func() { c.Socket.Conn.Close() }) // in case it is still being greeted
	c.Socket.SetDeadline(time.Now().Add(greetingTimeout))
	if !c.protocol.Greet() || c.Socket.SetDeadline(time.Time{}) != nil || c.watch(r.poller) != nil {
		return
	}
	defer r.stalls.Watch(c.Socket, c.look, c.HangUp)()
	c.Wake()
	<-c.Context.Done()
}
