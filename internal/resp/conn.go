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
)

const (
	// maxBatchTasks is how many commands are parsed before they are submitted.
	maxBatchTasks = 256
	// maxUnwrittenBytes is generous because many clients send a whole pipeline before they read any of it.
	maxUnwrittenBytes = 32 << 20
	// writeStepBytes is how much a client must take within Config.Patience.
	writeStepBytes = 256 << 10
	// keptBytes is the largest output buffer that is reused.
	keptBytes = 16 << 10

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
	server *Server
	raw    net.Conn
	stream net.Conn // intake, or TLS over it
	meter  meter
	inbox  inbox
	closed chan struct{}
	once   sync.Once

	// The reader's own.
	session
	intake   intake
	parser   parser
	parsed   []*task
	calls    []*command.Call
	born     time.Duration // the earliest that the latest input can have arrived
	joined   bool          // the server was open by then
	deadline bool          // a read deadline is set

	mu       sync.Mutex
	pipeline pipeline
	settled  []*lane // swapped with the inbox's
	out      []byte  // replies that the writer has yet to take
	writing  int     // bytes that it has taken
	retry    retryState
}

type retryState uint8

const (
	retryIdle retryState = iota
	retryTimed
	retryDue
)

// inbox is where answers land. It has its own lock because those who answer must not wait.
type inbox struct {
	conn           *conn
	writer, reader chan struct{}
	readerWaits    atomic.Bool

	mu    sync.Mutex
	lanes []*lane
	bytes int
}

func (in *inbox) put(l *lane) {
	in.mu.Lock()
	in.lanes = append(in.lanes, l)
	first, before := len(in.lanes) == 1, in.bytes
	for i := range l.Results {
		in.bytes += len(l.Results[i].Value)
	}
	if in.bytes > before && in.bytes > allowanceBytes && !in.conn.meter.set(arriving, in.bytes) {
		go in.conn.close()
	}
	in.mu.Unlock()
	if first {
		signal(in.writer)
		in.wakeReader()
	}
}

func (in *inbox) take(spare []*lane) []*lane {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.bytes > allowanceBytes {
		in.conn.meter.set(arriving, 0)
	}
	lanes := in.lanes
	in.lanes, in.bytes = spare, 0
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
	c := &conn{server: s, raw: raw, intake: newIntake(raw), meter: meter{budget: &s.budget}, closed: make(chan struct{})}
	c.stream = &c.intake
	c.inbox = inbox{conn: c, writer: make(chan struct{}, 1), reader: make(chan struct{}, 1)}
	c.pipeline = newPipeline(&c.inbox)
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

func (c *conn) serve() {
	var writer sync.WaitGroup
	defer c.meter.close()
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
	if c.submit() && c.await(func() bool { return c.pipeline.head == nil && len(c.out)+c.writing == 0 }) && err != io.EOF {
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
		case err != nil:
		case len(args) > 0:
			err = c.execute(args)
			if err == nil && (len(c.parsed) >= maxBatchTasks || len(args) > maxBatchTasks) && !c.submit() {
				err = net.ErrClosed
			}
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

// fill waits for more input, and dates it.
func (c *conn) fill() error {
	if c.server.budget.scarce() {
		c.parser.chunk = minChunkBytes
	}
	space, patience := c.parser.space(), c.server.cfg.Patience
	// Between commands the buffer is small, and there is no command to refuse.
	if !c.meter.set(input, c.parser.held()) && c.parser.midCommand() {
		return protocolError("the node has no memory to spare for so large a command; try again later")
	}
	switch {
	case c.login == (auth.Session{}):
		c.setDeadline(c.opened.Add(patience))
	case c.parser.midCommand():
		c.setDeadline(time.Now().Add(patience))
	case c.deadline:
		c.setDeadline(time.Time{})
	}
	c.inMulti = c.inMulti && c.parser.midCommand()

	n, err := c.stream.Read(space)
	if n == 0 {
		return err
	}
	c.parser.filled(n)
	if node := c.server.node.Load(); node != nil {
		c.joined, c.born = true, node.Date()-c.intake.waited()
	}
	c.grant, c.denied = c.login.Grant()
	// An empty read costs no system call, and lets package pause object if the
	// process stood still between the real one and the look at the clock.
	_, err = c.raw.Read(nil)
	return err
}

func (c *conn) setDeadline(t time.Time) {
	c.raw.SetReadDeadline(t)
	c.deadline = !t.IsZero()
}

// submit puts the parsed tasks in the pipeline, as it has room. It returns false if the connection has closed.
func (c *conn) submit() bool {
	for rest := c.parsed; len(rest) > 0; {
		c.mu.Lock()
		for ; len(rest) > 0 && c.hasRoom(); rest = rest[1:] {
			c.pipeline.add(rest[0])
		}
		c.mu.Unlock()
		if !c.await(func() bool { return len(rest) == 0 || c.hasRoom() }) {
			return false
		}
	}
	clear(c.parsed)
	c.parsed = c.parsed[:0]
	return true
}

func (c *conn) hasRoom() bool {
	if c.server.budget.scarce() {
		return !c.pipeline.full(allowanceBytes/2) && len(c.out)+c.writing < allowanceBytes/4
	}
	return !c.pipeline.full(maxPendingBytes) && len(c.out)+c.writing < maxUnwrittenBytes
}

// await has the reader advance the pipeline until done, which is called under
// the lock, says so. It returns false if the connection has closed.
func (c *conn) await(done func() bool) bool {
	defer c.inbox.readerWaits.Store(false)
	c.inbox.readerWaits.Store(true)
	for {
		c.mu.Lock()
		c.calls = c.advance(c.calls)
		finished, replies := done(), len(c.out) > 0
		c.mu.Unlock()
		c.calls = c.send(c.calls)
		if replies {
			signal(c.inbox.writer)
		}
		if finished {
			return true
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
	// The meter comes first: a reply is a copy of values that may so far be shared.
	if !c.meter.set(pending, p.bytes+p.doubtBytes+len(c.out)+c.writing) {
		c.close()
		return calls
	}
	if p.answerable() {
		for p.answerable() {
			c.out = p.reply(c.out)
		}
		c.meter.set(pending, p.bytes+p.doubtBytes+len(c.out)+c.writing)
	}
	switch {
	case c.retry == retryDue:
		c.retry, calls = retryIdle, p.redispatch(calls)
	case c.retry == retryIdle && len(p.doubted) > 0:
		c.retry = retryTimed
		time.AfterFunc(resubmitDelay, c.resubmit)
	}
	return p.dispatch(calls)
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
		c.server.node.Load().Submitter.Submit(calls)
		clear(calls)
	}
	return calls[:0]
}

func (c *conn) write() {
	defer c.close()
	var calls []*command.Call
	var out []byte
	var extended time.Time
	for {
		c.mu.Lock()
		c.writing = 0
		calls = c.advance(calls)
		out, c.out, c.writing = c.out, out[:0], len(c.out)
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
			// Moving a deadline is dear, so it is moved only when a good part of it has run.
			if patience := c.server.cfg.Patience; time.Since(extended) > patience/4 {
				extended = time.Now()
				c.raw.SetWriteDeadline(extended.Add(patience))
			}
			n, err := c.stream.Write(rest[:min(len(rest), writeStepBytes)])
			if err != nil {
				return
			}
			rest = rest[n:]
		}
		if cap(out) > keptBytes {
			out = nil
		}
	}
}
