package resp

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"maps"
	"net"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidwall/redcon"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/network/gate"
	"github.com/larchkv/larch/internal/network/pace"
	"github.com/larchkv/larch/internal/routing/router"
	"github.com/larchkv/larch/internal/server/reactor"
	"github.com/larchkv/larch/internal/server/slowclient"
)

// testTimeout is how long a test waits for what should take milliseconds.
const testTimeout = 20 * time.Second

// fake is a Submitter with plain values in a map. It records stock commands and answers them with stock.
type fake struct {
	// divert, if set, is given each call first, and returns true if it will finish it.
	divert func(*command.Call) bool

	mu     sync.Mutex
	values map[string]string
	stock  command.Result
	last   command.Command
}

func (f *fake) Submit(calls []*command.Call) {
	f.mu.Lock()
	divert := f.divert
	f.mu.Unlock()
	for _, c := range calls {
		if divert == nil || !divert(c) {
			f.finish(c)
		}
	}
}

func (f *fake) finish(c *command.Call) {
	if err := c.Validate(); err != nil {
		panic(err)
	}
	f.mu.Lock()
	c.Results = c.Results[:0]
	for _, cmd := range c.Commands {
		c.Results = append(c.Results, f.apply(c.Key, cmd))
	}
	f.mu.Unlock()
	c.Finish(command.Done)
}

func (f *fake) apply(key string, c command.Command) command.Result {
	if f.values == nil {
		f.values = map[string]string{}
	}
	value, found := f.values[key]
	switch {
	case c.Op == command.Scan:
		return f.scan(key, c)
	case key == "stock" && (c.Op == command.Get || c.Op.Plain()):
		return command.Result{Code: command.WrongType}
	case c.Op == command.Get && !c.Fits(len(value)):
		return command.Result{Found: true, More: true, N: int64(len(value))}
	case c.Op == command.Get:
		return command.Result{Found: found, Value: value}
	case c.Op == command.Exists:
		return command.Result{Found: found}
	case c.Op == command.Del:
		delete(f.values, key)
		return command.Result{Found: found}
	case c.Op == command.Set:
		allowed := [...]bool{command.Always: true, command.IfAbsent: !found, command.IfPresent: found, command.IfEqual: found && value == c.Expect}
		if allowed[c.If] {
			f.values[key] = c.Value
		}
		return command.Result{Found: allowed[c.If]}
	case c.Op == command.Incr:
		n, _ := strconv.ParseInt(value, 10, 64)
		f.values[key] = strconv.FormatInt(n+c.N, 10)
		return command.Result{N: n + c.N}
	}
	f.last = c
	if c.Op.Bulky() {
		f.last.M = 0 // the port chooses the reply size limit
	}
	return f.stock
}

func (f *fake) value(key string) string {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.values[key]
}

// scan gives pages of two rows.
func (f *fake) scan(start string, c command.Command) (res command.Result) {
	for _, key := range slices.Sorted(maps.Keys(f.values)) {
		switch {
		case key < start || c.End != "" && key >= c.End:
		case int64(len(res.Items)) == min(c.N, 2):
			res.More, res.Value = true, key
			return res
		case !c.Fits(res.Size() + command.ItemBytes + len(key) + len(f.values[key])):
			res.More, res.Value, res.N = true, key, int64(command.ItemBytes+len(key)+len(f.values[key]))
			return res
		default:
			res.Items = append(res.Items, command.Item{Key: key, Value: f.values[key]})
		}
	}
	return res
}

// hold makes the calls that match wait, on the channel returned, for the test to finish them.
func (f *fake) hold(match func(*command.Call) bool) <-chan *command.Call {
	held := make(chan *command.Call, 1024)
	f.mu.Lock() // the fake may be serving already
	defer f.mu.Unlock()
	f.divert = func(c *command.Call) bool {
		if !match(c) {
			return false
		}
		held <- c
		return true
	}
	return held
}

func next(t *testing.T, held <-chan *command.Call) *command.Call {
	t.Helper()
	select {
	case c := <-held:
		return c
	case <-time.After(testTimeout):
		t.Fatal("no call was submitted")
		return nil
	}
}

// oneRange makes a Submitter a router.Source.
type oneRange struct{ command.Submitter }

func (oneRange) Locate(*command.Request) *keyspace.Descriptor { return nil }
func (oneRange) Cancel(router.Ticket)                         {}

func (r oneRange) Start(c *command.Call, _ time.Duration) router.Ticket {
	r.Submit([]*command.Call{c})
	return router.Ticket{}
}

type testServer struct {
	*Server
	address string
	gates   *gate.Listener
	heard   *ticks.Heard
	clients *reactor.Reactor
}

// tick has the node hear of so many more ticks, and returns the last.
func (s testServer) tick(periods int) ticks.Tick {
	reading := s.heard.Reading()
	for range periods {
		reading = reading.Next()
	}
	s.heard.Hear(reading)
	s.gates.Follow(s.heard)
	return reading.Now
}

func serve(t testing.TB, submitter command.Submitter, cfg Config) testServer {
	return serveImpatiently(t, submitter, cfg, slowclient.DefaultTimeout)
}

// serveImpatiently gives clients only so long to log in, or to stall.
func serveImpatiently(t testing.TB, submitter command.Submitter, cfg Config, patience time.Duration) testServer {
	s := listen(t, cfg, patience)
	s.open(submitter)
	return s
}

func (s testServer) open(submitter command.Submitter) {
	s.Open(Node{
		Router: oneRange{submitter}, Cluster: 0xc1a5, Ticks: s.heard.Reading,
		Addresses: func() []string { return []string{s.address} },
	})
}

func serveUnopened(t testing.TB, cfg Config) testServer {
	return listen(t, cfg, slowclient.DefaultTimeout)
}

// listen shows each connection to the meddlers before the server has it.
func listen(t testing.TB, cfg Config, patience time.Duration, meddlers ...func(*reactor.Conn)) testServer {
	cfg.Timeout = cmp.Or(cfg.Timeout, testTimeout) // so that a busy machine refuses nothing
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	cfg.PlainCounters = true // an INCR's reply shows how often it has been applied
	s := New(cfg)
	gates, heard := gate.ListenBy(l, time.Sleep), ticks.NewHeard(ticks.Founding(ticks.DefaultWindow))
	gates.Follow(heard)
	l = gates
	var clients *reactor.Reactor
	if network, stalls := virtualNetworkOf(t), slowclient.NewWatcher(s.cfg.Budget, patience); network != nil {
		clients, l = network.serve(l, stalls)
		meddlers = append(meddlers, func(c *reactor.Conn) { network.add(c.Socket) })
	} else {
		rt := sched.NewSystem()
		t.Cleanup(rt.Stop)
		clients = reactor.New(stalls)
		clients.Open(rt.MainPool("main", 2), new(pace.Ticker))
	}
	var serving sync.WaitGroup
	serving.Go(func() {
		clients.Serve(l, func(c *reactor.Conn) reactor.Protocol {
			for _, meddle := range meddlers {
				meddle(c)
			}
			return s.Accept(c)
		})
	})
	t.Cleanup(func() {
		l.Close()
		serving.Wait()
		clients.Close()
		for began := time.Now(); s.cfg.Budget.Used() != 0 && time.Since(began) < testTimeout; {
			time.Sleep(time.Millisecond) // a closed connection keeps its memory until its last call is answered
		}
		if used := s.cfg.Budget.Used(); used != 0 {
			t.Errorf("%d bytes are still claimed by closed connections", used)
		}
	})
	return testServer{s, l.Addr().String(), gates, heard, clients}
}

// rawClient shows replies as text: an error as its code, a list in brackets.
type rawClient struct {
	net.Conn
	socket *socket
	t      *testing.T
	r      *bufio.Reader
}

// socket fails when it has moved nothing for its timeout, however long a busy machine has taken over the test.
type socket struct {
	*net.TCPConn
	timeout time.Duration
	network *virtualNetwork // nil in real time
}

func (s *socket) Read(b []byte) (int, error) {
	if s.network != nil {
		return s.network.read(s, b)
	}
	s.SetReadDeadline(time.Now().Add(s.timeout))
	return s.TCPConn.Read(b)
}

func (s *socket) Write(b []byte) (written int, _ error) {
	if s.network != nil {
		return s.network.write(s, b)
	}
	for {
		s.SetWriteDeadline(time.Now().Add(s.timeout))
		n, err := s.TCPConn.Write(b[written:])
		if written += n; n == 0 || !os.IsTimeout(err) {
			return written, err
		}
	}
}

func (s testServer) dial(t *testing.T) *rawClient {
	conn, err := net.Dial("tcp", s.address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	sock := &socket{conn.(*net.TCPConn), testTimeout, virtualNetworkOf(t)}
	if sock.network != nil {
		sock.network.connect(sock)
	}
	return &rawClient{sock, sock, t, bufio.NewReader(sock)}
}

// encode splits each command at its spaces; "" stands for an empty argument.
func encode(commands ...string) (b []byte) {
	for _, c := range commands {
		args := strings.Fields(c)
		b = redcon.AppendArray(b, len(args))
		for _, arg := range args {
			b = redcon.AppendBulkString(b, strings.ReplaceAll(arg, `""`, ""))
		}
	}
	return b
}

func (c *rawClient) send(commands ...string) { c.Write(encode(commands...)) }

func (c *rawClient) reply() string {
	line, err := c.r.ReadString('\n')
	if err != nil {
		if e, ok := err.(net.Error); ok && e.Timeout() {
			return "timeout"
		}
		return "closed"
	}
	text := strings.TrimSpace(line[1:])
	n, _ := strconv.Atoi(text)
	switch {
	case line[0] == '-':
		return "-" + strings.Fields(text)[0]
	case line[0] == '_':
		return "null"
	case line[0] == '$' && n < 0:
		return "nil"
	case line[0] == '$', line[0] == '=':
		b := make([]byte, n+2)
		io.ReadFull(c.r, b)
		return string(b[:n])
	case line[0] == '*', line[0] == '%':
		if line[0] == '%' {
			n *= 2
		}
		items := make([]string, n)
		for i := range items {
			items[i] = c.reply()
		}
		return fmt.Sprint(items)
	}
	return text
}

func (c *rawClient) expect(replies ...string) {
	c.t.Helper()
	for i, want := range replies {
		if got := c.reply(); got != want {
			c.t.Fatalf("reply %d is %.80q, want %.80q", i, got, want)
		}
	}
}

// script sends the commands of lines that read "command => reply", all at once.
func (c *rawClient) script(lines ...string) {
	c.t.Helper()
	var commands []string
	for _, line := range lines {
		commands = append(commands, strings.Split(line, " => ")[0])
	}
	c.send(commands...)
	for _, line := range lines {
		if got := c.reply(); got != strings.Split(line, " => ")[1] {
			c.t.Errorf("%.80s: got %.80s", line, got)
		}
	}
}

func eventually(t *testing.T, what string, ok func() bool) {
	t.Helper()
	for start := time.Now(); !ok(); time.Sleep(5 * time.Millisecond) {
		if time.Since(start) > testTimeout {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}
