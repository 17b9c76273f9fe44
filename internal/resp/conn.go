package resp

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/internal/auth"
	"github.com/larchkv/larch/internal/command"
	"github.com/larchkv/larch/internal/stall"
)

const (
	// These are how many parts are parsed before they are submitted. Nothing is claimed
	// for them until then, so a connection gets the larger number only while it does not have to wait.
	minBatchParts, maxBatchParts = 16, 256
	// writeStepBytes is how much is written at a time.
	writeStepBytes = 256 << 10
	// keptBytes is the largest output buffer that is reused.
	keptBytes = 8 << 10

	resubmitDelay = 50 * time.Millisecond
	// lingerTime lets a client finish sending, so that a reset does not destroy our last reply.
	lingerTime = time.Second
)

// errQuit ends the reading of a connection whose replies are still wanted.
var errQuit = errors.New("the client has quit")

// conn is one client. Its reader parses and submits; its writer collects
// answers and sends replies. While the reader waits for room it collects answers
// too, since the writer may be stuck behind a client that is not yet reading.
type conn struct {
	server  *Server
	raw     net.Conn
	stream  net.Conn // intake, or TLS over it
	watched stall.Conn
	inbox   inbox
	closed  chan struct{}
	once    sync.Once

	// The reader's own.
	session
	intake                  intake
	parser                  parser
	input                   input
	parsed                  []*task
	parsedParts, batchParts int
	calls                   []*command.Call
	born                    time.Duration // the earliest that the latest input can have arrived
	joined                  bool          // the server was open by then
	deadline                bool          // a read deadline is set

	mu       sync.Mutex
	pipeline pipeline
	settled  []*lane // swapped with the inbox's
	out      []byte  // replies that the writer has yet to take
	owed     debt    // for those
	retry    retryState
	loader   loader
}

type retryState uint8

const (
	retryIdle retryState = iota
	retryTimed
	retryDue
)

// inbox is where answers land. It has its own lock because those who answer must not wait.
type inbox struct {
	writer, reader chan struct{}
	readerWaits    atomic.Bool

	mu     sync.Mutex
	lanes  []*lane
	flying int    // calls that have yet to land
	last   func() // if the connection has closed: for when they all have
}

func (in *inbox) expect(calls int) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.flying += calls
}

func (in *inbox) put(l *lane) {
	in.mu.Lock()
	in.lanes = append(in.lanes, l)
	in.flying--
	first, empty, last := len(in.lanes) == 1, in.flying == 0, in.last
	in.mu.Unlock()
	if first {
		signal(in.writer)
		in.wakeReader()
	}
	if empty && last != nil {
		last()
	}
}

// whenEmpty calls f once no call is out. None may be sent any more.
func (in *inbox) whenEmpty(f func()) {
	in.mu.Lock()
	empty := in.flying == 0
	in.last = f
	in.mu.Unlock()
	if empty {
		f()
	}
}

func (in *inbox) take(spare []*lane) []*lane {
	in.mu.Lock()
	defer in.mu.Unlock()
	lanes := in.lanes
	in.lanes = spare
	return lanes
}

func (in *inbox) wakeReader() {
	if in.readerWaits.Load() {
		signal(in.reader)
	}
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

func newConn(s *Server, raw net.Conn, id int64) *conn {
	c := &conn{server: s, raw: raw, intake: newIntake(raw), batchParts: minBatchParts, closed: make(chan struct{})}
	c.stream = &c.intake
	c.watched = stall.Conn{Socket: raw, Debt: c.debt, Close: c.close}
	c.inbox = inbox{writer: make(chan struct{}, 1), reader: make(chan struct{}, 1)}
	c.pipeline = pipeline{inbox: &c.inbox, lanes: map[string]*lane{}, purse: purse{
		budget: s.cfg.Budget, account: s.cfg.Budget.Spare.Open(allowanceBytes), maxAnswer: s.cfg.MaxAnswerBytes,
		granted: func() { signal(c.inbox.writer) },
	}}
	c.session = session{id: id, opened: time.Now()}
	return c
}

// greet sets up TLS, and lets the client in if the gate is open or its certificate is enough.
func (c *conn) greet() bool {
	cfg := &c.server.cfg
	var state tls.ConnectionState
	if cfg.TLS != nil {
		secured := tls.Server(c.stream, cfg.TLS)
		c.raw.SetDeadline(c.opened.Add(cfg.Patience))
		var plain tls.RecordHeaderError
		if err := secured.Handshake(); errors.As(err, &plain) && plain.Conn != nil {
			c.raw.Write([]byte("-ERR this port needs TLS; with redis-cli, add --tls --cacert ca.crt\r\n"))
			c.linger()
			return false
		} else if err != nil {
			return false
		}
		c.raw.SetWriteDeadline(time.Time{})
		c.stream, state, c.deadline = secured, secured.ConnectionState(), true
	}
	c.login, _ = cfg.Gate.Login(&state, "")
	return true
}

func (c *conn) close() {
	c.once.Do(func() {
		close(c.closed)
		c.raw.Close()
	})
}

// debt says what the client is being waited for.
func (c *conn) debt() stall.Debt {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch p := &c.pipeline; {
	case c.input.claimed, p.unwritten > 0 && (p.request != nil || p.reply != nil):
		return stall.Shared
	case p.unwritten > 0, c.input.command > 0 && p.head == nil:
		return stall.Private
	}
	return stall.None
}

// release gives back all of a closed connection's memory.
func (c *conn) release() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.loader.count(&c.server.loaders, false)
	c.pipeline.releaseClaims()
	c.pipeline.account.Close()
}

func (c *conn) serve() {
	var writer sync.WaitGroup
	defer c.server.stalls.Watch(&c.watched)()
	defer c.inbox.whenEmpty(c.release)
	defer writer.Wait()
	defer c.close()
	if !c.greet() {
		return
	}
	writer.Go(c.write)

	err := c.read()
	var garbled protocolError
	if errors.As(err, &garbled) {
		c.parsed = append(c.parsed, c.newTask().refuse(garbled.Error()))
	} else if err != errQuit && err != io.EOF {
		return
	}
	c.parser = parser{}
	if c.submit() && c.await(c.pipeline.idle) && err != io.EOF {
		c.linger()
	}
}

// linger ends a connection on which the client may still be sending.
func (c *conn) linger() {
	for _, layer := range []net.Conn{c.stream, c.raw} {
		if half, ok := layer.(interface{ CloseWrite() error }); ok {
			half.CloseWrite()
			break
		}
	}
	c.raw.SetReadDeadline(time.Now().Add(lingerTime))
	io.Copy(io.Discard, c.raw)
}

func (c *conn) read() error {
	for {
		limit := maxCommandBytes
		if c.login == (auth.Session{}) {
			limit = maxGreetingBytes
		}
		args, err := c.parser.next(limit)
		switch {
		case err == errTooLarge:
			err = c.refuseSkipped()
		case err != nil:
		case len(args) > minBatchParts && !(c.submit() && c.claimCommand()):
			err = net.ErrClosed
		case len(args) > 0:
			err = c.execute(args)
		case !c.submit():
			err = net.ErrClosed
		default:
			err = c.fill()
		}
		if err != nil {
			return err
		}
	}
}

// submit puts the parsed tasks in the pipeline, as it has room. It returns false if the connection has closed.
func (c *conn) submit() bool {
	rest, waited := c.parsed, false
	admitted := func() bool {
		for len(rest) > 0 && c.pipeline.admit(rest[0]) {
			rest = rest[1:]
		}
		waited = waited || len(rest) > 0
		return len(rest) == 0
	}
	if len(rest) > 0 && !c.await(admitted) {
		return false
	}
	if waited {
		c.batchParts = minBatchParts
	} else if c.parsedParts >= c.batchParts {
		c.batchParts = min(2*c.batchParts, maxBatchParts)
	}
	clear(c.parsed)
	c.parsed, c.parsedParts = c.parsed[:0], 0
	return true
}

// await has the reader advance the pipeline until done, which is called under
// the lock, says so. It returns false if the connection has closed.
func (c *conn) await(done func() bool) bool {
	defer c.inbox.readerWaits.Store(false)
	c.inbox.readerWaits.Store(true)
	for {
		c.mu.Lock()
		c.calls = c.advance(c.calls)
		finished, before := done(), len(c.out)
		c.calls = c.advance(c.calls) // done may have added tasks
		replies, progress := len(c.out) > 0, len(c.out) > before
		c.mu.Unlock()
		c.calls = c.send(c.calls)
		if replies {
			signal(c.inbox.writer)
		}
		if finished {
			return true
		}
		if progress {
			continue
		}
		select {
		case <-c.inbox.reader:
		case <-c.closed:
			return false
		}
	}
}

// advance takes in answers, encodes the replies that are due, and appends the calls that may now go.
func (c *conn) advance(calls []*command.Call) []*command.Call {
	p := &c.pipeline
	c.settled = c.inbox.take(c.settled[:0])
	for _, l := range c.settled {
		p.settle(l)
	}
	clear(c.settled)
	for p.answerable() {
		c.out = p.answer(c.out, &c.owed)
	}
	p.makeRoom()
	switch {
	case c.retry == retryDue:
		c.retry, calls = retryIdle, p.redispatch(calls)
	case c.retry == retryIdle && len(p.again) > 0:
		c.retry = retryTimed
		time.AfterFunc(resubmitDelay, c.resubmit)
	}
	return p.dispatch(calls, c.loader.patient(&c.server.loaders, p.parts))
}

func (c *conn) resubmit() {
	c.mu.Lock()
	c.retry = retryDue
	c.mu.Unlock()
	signal(c.inbox.writer)
}

// send submits calls and returns the slice for reuse.
func (c *conn) send(calls []*command.Call) []*command.Call {
	if len(calls) > 0 {
		c.inbox.expect(len(calls))
		c.server.node.Load().Router.Submit(calls)
		clear(calls)
	}
	return calls[:0]
}

func (c *conn) write() {
	defer c.close()
	var calls []*command.Call
	var out []byte
	var owed debt
	for {
		c.mu.Lock()
		c.pipeline.settleDebt(owed)
		calls = c.advance(calls)
		out, c.out, owed, c.owed = c.out, out[:0], c.owed, debt{}
		c.mu.Unlock()
		calls = c.send(calls)
		c.inbox.wakeReader()

		if len(out) == 0 {
			select {
			case <-c.inbox.writer:
			case <-c.closed:
				return
			}
		}
		for rest := out; len(rest) > 0; {
			n, err := c.stream.Write(rest[:min(len(rest), writeStepBytes)])
			if err != nil {
				return
			}
			c.watched.Moved(n)
			rest = rest[n:]
		}
		if cap(out) > keptBytes {
			out = nil
		}
	}
}
