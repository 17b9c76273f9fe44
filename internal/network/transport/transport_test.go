package transport

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/network/peer"
	"github.com/larchkv/larch/internal/network/watchdog"
	"github.com/larchkv/larch/internal/routing/stream"
)

// testTimeout is how long a test waits for what should take milliseconds, or a few seconds.
const testTimeout = 20 * time.Second

var testLimits = Limits{Strangers: 16, Clients: 2}

type received struct {
	from    keyspace.NodeID
	message []byte
}

type testNode struct {
	*Network
	port      *Port
	addresses sync.Map
	inbox     chan received
	resets    atomic.Int64
	dials     atomic.Int64
}

func listen(t testing.TB, address string) *Port {
	t.Helper()
	l, err := net.Listen("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	port := Split(l, testLimits)
	t.Cleanup(func() { port.Close() })
	return port
}

func startNode(t testing.TB, id keyspace.NodeID, adjust ...func(*Config)) *testNode {
	n := &testNode{port: listen(t, "127.0.0.1:0"), inbox: make(chan received, 1<<16)}
	cfg := Config{Cluster: 7, Node: id, Advertise: n.address(), Mux: new(peer.Mux)}
	cfg.Address = func(id keyspace.NodeID) string {
		address, _ := n.addresses.LoadOrStore(id, "")
		return address.(string)
	}
	cfg.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		n.dials.Add(1)
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}
	for _, topic := range []peer.Topic{peer.Replica, peer.Snapshot, peer.Request} {
		cfg.Mux.Handle(topic, func(from keyspace.NodeID, message []byte) error {
			n.inbox <- received{from, message}
			return nil
		})
	}
	cfg.Mux.OnReset(func(keyspace.NodeID) { n.resets.Add(1) })
	for _, f := range adjust {
		f(&cfg)
	}
	n.Network = New(cfg)
	n.Start(n.port)
	t.Cleanup(n.Close)
	return n
}

func (n *testNode) address() string { return n.port.Addr().String() }

// meet gives two nodes each other's addresses.
func (n *testNode) meet(other *testNode) {
	n.addresses.Store(other.cfg.Node, other.address())
	other.addresses.Store(n.cfg.Node, n.address())
}

func (n *testNode) next(t testing.TB) received {
	t.Helper()
	select {
	case r := <-n.inbox:
		return r
	case <-time.After(testTimeout):
		t.Fatal("no message came")
		panic("unreachable")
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

func numbered(i, size int) []byte {
	return append(binary.LittleEndian.AppendUint64(nil, uint64(i)), bytes.Repeat([]byte{byte(i)}, size)...)
}

func TestMessagesArriveWholeAndInOrder(t *testing.T) {
	t.Parallel()
	// Messages are lost only with a reset, so that ends the wait for them. The limit is for a stall, and allows for
	// the minute that the largest takes on a sixtieth of a core.
	lost, lose := context.WithTimeout(t.Context(), 3*time.Minute)
	defer lose()
	a, b := startNode(t, 1, func(c *Config) { c.Mux.OnReset(func(keyspace.NodeID) { lose() }) }), startNode(t, 2)
	a.meet(b)
	a.watchdog = watchdog.New(time.Hour) // on starved cores b can take ackTimeout over the largest, and a would rightly drop the rest
	sizes := make([]int, 5000)
	for i := range sizes {
		sizes[i] = i % 300
	}
	sizes[10], sizes[20] = frameTargetBytes, peer.MaxMessageBytes-8
	for i, size := range sizes {
		if !a.Send(2, peer.Replica, numbered(i, size)) {
			t.Fatalf("message %d was dropped", i)
		}
	}
	got := make([]received, len(sizes)) // all are kept, to show that no buffer is reused
	for i := range got {
		select {
		case got[i] = <-b.inbox:
		case <-lost.Done():
			t.Fatalf("the link was reset or stalled before message %d: %v", i, lost.Err())
		}
	}
	for i, size := range sizes {
		if got[i].from != 1 || !bytes.Equal(got[i].message, numbered(i, size)) {
			t.Fatalf("message %d is wrong", i)
		}
	}
	if a.Send(2, peer.Replica, make([]byte, peer.MaxMessageBytes+1)) {
		t.Error("an oversize message was taken")
	}
}

func TestANodeIsHeardOnlyFromItsAddressOnRecord(t *testing.T) {
	t.Parallel()
	a, b := startNode(t, 1), startNode(t, 2)
	a.addresses.Store(keyspace.NodeID(2), b.address())
	for _, wrong := range []string{"", "elsewhere"} {
		b.addresses.Store(keyspace.NodeID(1), wrong)
		before := a.resets.Load()
		eventually(t, "it is refused", func() bool {
			a.Send(2, peer.Request, []byte("early"))
			return a.resets.Load() > before+1
		})
	}
	if len(b.inbox) > 0 {
		t.Fatal("it was heard")
	}
	a.meet(b)
	eventually(t, "a message gets through", func() bool {
		a.Send(2, peer.Request, nil)
		return len(b.inbox) > 0
	})
}

func TestDeathIsAResetAndTheReturnIsFound(t *testing.T) {
	t.Parallel()
	a, b := startNode(t, 1), startNode(t, 2)
	a.meet(b)
	a.Send(2, peer.Replica, nil)
	b.next(t)
	b.port.Close()
	b.Close()
	eventually(t, "the break is noticed", func() bool { return a.resets.Load() > 0 })
	eventually(t, "sending fails", func() bool { return !a.Send(2, peer.Replica, []byte("lost")) })

	b = startNode(t, 2)
	a.meet(b)
	eventually(t, "sending works", func() bool { return a.Send(2, peer.Replica, []byte("new")) })
	if got := b.next(t); string(got.message) != "new" {
		t.Errorf("the new connection began with %q", got.message)
	}
}

func TestIdleCloseIsNoReset(t *testing.T) {
	t.Parallel()
	a, b := startNode(t, 1, func(c *Config) { c.IdleTimeout = watchPeriod }), startNode(t, 2)
	a.meet(b)
	l := a.remote(2).links[peer.Forward]
	for range 2 {
		a.Send(2, peer.Request, nil)
		b.next(t)
		eventually(t, "the link closes", func() bool {
			l.mu.Lock()
			defer l.mu.Unlock()
			return !l.running
		})
	}
	if dials, resets := a.dials.Load(), a.resets.Load()+b.resets.Load(); dials != 2 || resets != 0 {
		t.Errorf("%d dials and %d resets", dials, resets)
	}
}

// blackHole relays connections to an address, and can make those now open swallow everything.
type blackHole struct {
	net.Listener
	generation atomic.Int64
	dialler    atomic.Uint32
	narrow     atomic.Bool // a connection swallows everything from its first large packet on
}

func newBlackHole(t *testing.T, to string) *blackHole {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close() })
	h := &blackHole{Listener: l}
	go func() {
		for in, err := l.Accept(); err == nil; in, err = l.Accept() {
			r, generation := bufio.NewReader(in), h.generation.Load()
			from, _, _ := PeekDialler(r)
			h.dialler.Store(uint32(from))
			if out, err := net.Dial("tcp", to); err == nil {
				go h.relay(out, r, generation)
				go h.relay(in, out, generation)
			}
		}
	}()
	return h
}

func (h *blackHole) relay(to net.Conn, from io.Reader, generation int64) {
	defer to.Close()
	buf := make([]byte, 4096)
	for n, err := from.Read(buf); err == nil; n, err = from.Read(buf) {
		if h.narrow.Load() && n > 1000 {
			generation = -1
		}
		if h.generation.Load() == generation {
			to.Write(buf[:n])
		}
	}
}

func TestSilentConnectionIsReplacedAndNothingRepeats(t *testing.T) {
	t.Parallel()
	a, b := startNode(t, 1), startNode(t, 2)
	hole := newBlackHole(t, b.address())
	a.meet(b)
	a.addresses.Store(keyspace.NodeID(2), hole.Addr().String())
	a.Send(2, peer.Request, []byte("before"))
	b.next(t)
	if from := hole.dialler.Load(); from != 1 {
		t.Errorf("the proxy saw node %d", from)
	}

	hole.generation.Add(1)
	a.Send(2, peer.Request, []byte("swallowed"))
	eventually(t, "a message gets through", func() bool {
		a.Send(2, peer.Request, []byte("after"))
		return len(b.inbox) > 0
	})
	if got := b.next(t); string(got.message) != "after" {
		t.Errorf("the new connection began with %q", got.message)
	}
}

func TestSmallMessagesDoNotHideALinkThatLosesLargePackets(t *testing.T) {
	t.Parallel()
	a, b := startNode(t, 1), startNode(t, 2)
	hole := newBlackHole(t, b.address())
	a.meet(b)
	a.addresses.Store(keyspace.NodeID(2), hole.Addr().String())
	for _, topic := range []peer.Topic{peer.Replica, peer.Request} {
		a.Send(2, topic, []byte("small"))
		b.next(t)
	}

	hole.narrow.Store(true)
	a.Send(2, peer.Request, make([]byte, 2000))
	eventually(t, "the other lane has been dialled again, in vain", func() bool { return !a.Send(2, peer.Replica, []byte("small")) })
	for len(b.inbox) > 0 {
		b.next(t)
	}
	hole.narrow.Store(false)
	eventually(t, "a message gets through the mended link", func() bool {
		a.Send(2, peer.Replica, []byte("small"))
		return len(b.inbox) > 0
	})
}

// The old connection stays half open, then a dial gets no answer, and then a hello gets none.
func TestALinkComesBackAfterASilentReboot(t *testing.T) {
	t.Parallel()
	mute, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer mute.Close()
	var dials atomic.Int64
	a, b := startNode(t, 1, func(c *Config) {
		c.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			switch dials.Add(1) {
			case 2:
				<-ctx.Done()
			case 3:
				address = mute.Addr().String()
			}
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		}
	}), startNode(t, 2)
	hole := newBlackHole(t, b.address())
	a.meet(b)
	a.addresses.Store(keyspace.NodeID(2), hole.Addr().String())
	a.Send(2, peer.Replica, nil)
	b.next(t)

	hole.generation.Add(1)
	rebooted := startNode(t, 2)
	a.meet(rebooted)
	eventually(t, "a message gets through", func() bool {
		a.Send(2, peer.Replica, nil)
		return len(rebooted.inbox) > 0
	})
}

func TestQueueIsBounded(t *testing.T) {
	t.Parallel()
	n := New(Config{Mux: new(peer.Mux)}) // never started, so nothing leaves
	defer n.Close()
	message, queued := make([]byte, 1<<20), 0
	for n.Send(2, peer.Snapshot, message) {
		queued += len(message)
		if queued > maxQueuedBytes {
			t.Fatal("the queue has no bound")
		}
	}
	if !n.Send(2, peer.Replica, message) {
		t.Error("a full lane held up another")
	}
}

func TestRefusalsSayWhatToDo(t *testing.T) {
	t.Parallel()
	node := startNode(t, 2)
	node.addresses.Store(keyspace.NodeID(3), "production")
	member, unjoined := node.address(), listen(t, "127.0.0.1:0").Addr().String()
	for advice, c := range map[string]struct {
		address string
		hello
	}{
		"same release":      {member, hello{format: format + 1}},
		"--certs":           {member, hello{format: format, secure: true}},
		"a new data folder": {member, hello{format: format, cluster: 8, from: 1, to: 2}},
		"--advertise":       {member, hello{format: format, cluster: 7, from: 1, to: 3}},
		"must join":         {member, hello{format: format, cluster: 7, to: 2}},
		"just joined":       {member, hello{format: format, cluster: 7, from: 4, to: 2}},
		"on a copy":         {member, hello{format: format, cluster: 7, from: 3, to: 2, address: "staging"}},
		"has not joined a ": {unjoined, hello{format: format, cluster: 7, from: 1, to: 2}},
	} {
		conn, err := net.Dial("tcp", c.address)
		if err != nil {
			t.Fatal(err)
		}
		var refused refusal
		if err := offer(conn, magic, c.hello); !errors.As(err, &refused) || !strings.Contains(err.Error(), advice) {
			t.Errorf("got %v, want a refusal with %q", err, advice)
		}
		conn.Close()
	}
}

func TestDamagedFrameClosesTheConnection(t *testing.T) {
	t.Parallel()
	n := startNode(t, 2)
	n.addresses.Store(keyspace.NodeID(1), "a")
	var b batch
	b.add(peer.Replica, []byte("message"))
	flipped := b.seal()
	flipped[len(flipped)-1] ^= 1
	for _, frame := range [][]byte{flipped, bytes.Repeat([]byte{0xff}, headerBytes), appendFrame(nil, []byte{2, 99})} {
		conn, err := net.Dial("tcp", n.address())
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		conn.SetDeadline(time.Now().Add(testTimeout))
		if err := offer(conn, magic, hello{format: format, cluster: 7, from: 1, to: 2, address: "a"}); err != nil {
			t.Fatal(err)
		}
		conn.Write(frame)
		if _, err := io.ReadAll(conn); timedOut(err) || len(n.inbox) > 0 {
			t.Errorf("after %x: error %v, %d messages", frame, err, len(n.inbox))
		}
	}
}

func TestPortPassesClientsOn(t *testing.T) {
	t.Parallel()
	port := listen(t, "127.0.0.1:0")
	mute, err := net.Dial("tcp", port.Addr().String()) // holds up no other
	if err != nil {
		t.Fatal(err)
	}
	defer mute.Close()
	for preface, l := range map[string]net.Listener{"PRI * HTTP/2.0": port.GRPC(), stream.Magic: port.Streams()} {
		client, err := net.Dial("tcp", port.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		client.Write([]byte(preface))
		client.Close()
		conn, err := l.Accept()
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		if got, _ := io.ReadAll(conn); string(got) != preface {
			t.Errorf("got %q", got)
		}
	}
}

func TestFloodDoesNotShutOutPeers(t *testing.T) {
	t.Parallel()
	a, b := startNode(t, 1), startNode(t, 2)
	a.meet(b)
	a.Send(2, peer.Replica, nil)
	b.next(t)

	const flood = 100
	var closed atomic.Int64
	for i := range flood {
		conn, err := net.Dial("tcp", b.address())
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		conn.Write([]byte([]string{"", "PRI", magic}[i%3]))
		go func() {
			io.ReadAll(conn)
			closed.Add(1)
		}()
	}
	a.Send(2, peer.Replica, nil) // on the old connection
	a.Send(2, peer.Request, nil) // on a new one
	b.next(t)
	b.next(t)
	eventually(t, "all but the clients allowed are closed", func() bool { return closed.Load() >= int64(flood-testLimits.Clients) })
	if resets := a.resets.Load(); resets > 0 {
		t.Errorf("%d resets", resets)
	}
}

func FuzzFrames(f *testing.F) {
	var b batch
	b.add(peer.Heartbeat, []byte("one"))
	b.add(peer.Reply, nil)
	f.Add(b.seal())
	f.Add(appendFrame([]byte(magic), hello{format: format, from: 3, address: "a:1"}.append(nil)))
	f.Fuzz(func(t *testing.T, input []byte) {
		PeekDialler(bufio.NewReader(bytes.NewReader(input)))
		(&frameReader{from: bytes.NewReader(input), limit: maxFrameBytes}).next()
		// A fuzzer cannot forge checksums, so its input is also tried as a body.
		readHello(bytes.NewReader(appendFrame(nil, input)))
		total := 0
		unpack(input, func(_ peer.Topic, message []byte) { total += len(message) })
		if total > len(input) {
			t.Errorf("%d bytes of messages from %d of input", total, len(input))
		}
	})
}

// from is a connection from a host.
type from struct {
	net.Conn
	host   byte
	closed bool
}

func (f *from) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(10, 0, 0, f.host)} }
func (f *from) Close() error         { f.closed = true; return nil }

func TestAFloodDisplacesOnlyItsOwnFromTheSparePlaces(t *testing.T) {
	p := &Port{spares: spares{limit: 4}}
	come := func(host byte) (*from, *Spare) {
		conn := &from{host: host}
		s := &Spare{port: p, conn: conn}
		if !p.spares.take(s) {
			t.Fatal("it was given no place")
		}
		return conn, s
	}
	elsewhere, _ := come(1)
	operator, place := come(2)
	place.Keep()
	first, _ := come(2)
	for range 100 {
		come(2)
	}
	if elsewhere.closed || operator.closed || !first.closed || len(p.spares.taken) != 4 {
		t.Errorf("closed: another host's %v, an operator's %v, the flood's first %v; %d are open", elsewhere.closed, operator.closed, first.closed, len(p.spares.taken))
	}
}

func TestALinkThatIsHeldBackGathersMessagesUntilItHasAFrameOfThem(t *testing.T) {
	var isHeld atomic.Bool
	held := make(chan time.Duration, 16)
	a := startNode(t, 1, func(cfg *Config) {
		cfg.Defer = func(link sched.Waker, idle time.Duration) {
			if isHeld.Load() {
				held <- idle
			} else {
				link.Wake()
			}
		}
	})
	b := startNode(t, 2)
	a.meet(b)
	began := time.Now()
	a.Send(2, peer.Replica, numbered(0, 1))
	b.next(t)
	isHeld.Store(true)
	a.Send(2, peer.Replica, numbered(1, 1))
	a.Send(2, peer.Replica, numbered(2, 1))
	if idle := <-held; len(held) > 0 || idle > time.Since(began) {
		t.Errorf("the link asked %d more times, and had been idle for %v", len(held), idle)
	}
	a.Send(2, peer.Replica, numbered(3, maxHurriedBytes))
	for i := range 3 {
		if got := binary.LittleEndian.Uint64(b.next(t).message); got != uint64(i+1) {
			t.Errorf("message %d came in place of %d", got, i+1)
		}
	}
}
