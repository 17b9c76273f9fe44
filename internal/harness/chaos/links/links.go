// Package links cuts and slows the connections between nodes, and puts distance between them, without root.
//
// Each node advertises a proxy in place of its own port. A peer connection
// carries messages one way and names its dialler, so a proxy can impair each
// direction between two nodes by itself. Clients pass unharmed, so that a node
// that is cut off from its peers is still asked for answers.
//
// Between regions every byte is delayed by half of the round trip. No packet is lost, and TCP's slow start is not seen.
//
// A cut holds bytes back and closes nothing, like a network that has gone
// silent. What was held arrives when the cut heals, however late that is.
package links

import (
	"bufio"
	"context"
	"io"
	"net"
	"sync"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/harness/geography"
	"github.com/larchkv/larch/internal/network/transport"
)

// chunkBytes is the most that a connection passes in one delay, so a slow link is a narrow one too.
const chunkBytes = 32 << 10

// dialLasts is longer than a node waits for the answer to its greeting.
const dialLasts = 5 * time.Second

// Impairment is something wrong with some links.
type Impairment struct {
	Affects func(from, to keyspace.NodeID) bool
	Delay   time.Duration // zero is a cut
}

// Network is a set of proxies and what is wrong between them.
type Network struct {
	geography geography.Geography

	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup

	mu      sync.Mutex
	proxies map[string]*proxy // by address
	active  map[*Impairment]bool
	changed chan struct{} // closed and replaced whenever an impairment heals
}

// New returns a network with nothing wrong.
func New(g geography.Geography) *Network {
	n := &Network{geography: g, proxies: map[string]*proxy{}, active: map[*Impairment]bool{}, changed: make(chan struct{})}
	n.ctx, n.cancel = context.WithCancel(context.Background())
	return n
}

// Close ends every proxy and connection.
func (n *Network) Close() {
	n.cancel()
	n.running.Wait()
}

// Impair applies an impairment, on top of any others, until heal is called.
func (n *Network) Impair(i Impairment) (heal func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.active[&i] = true
	return func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		delete(n.active, &i)
		close(n.changed)
		n.changed = make(chan struct{})
	}
}

// Target is the node behind a proxy.
type Target struct {
	Addr, Region string
	ID           func() keyspace.NodeID // a node learns its id late, so that is asked for each time
}

// AnyPort has a proxy listen at whatever port is free.
const AnyPort = "127.0.0.1:0"

// proxy is one listener in front of a node.
type proxy struct {
	net.Listener
	target  Target
	clients string // the region of the diallers that are no peers
}

// Proxy stands in front of a node, and returns the address that the node is to advertise. Clients are near it.
func (n *Network) Proxy(listen string, target Target) (string, error) {
	return n.open(listen, &proxy{target: target, clients: target.Region})
}

// WayFrom returns the address at which clients in a region reach a node, with the delay of their distance from it.
func (n *Network) WayFrom(region string, target Target) (string, error) {
	if n.geography.OneWay(region, target.Region) == 0 {
		return target.Addr, nil
	}
	return n.open(AnyPort, &proxy{target: target, clients: region})
}

func (n *Network) open(listen string, p *proxy) (addr string, err error) {
	if p.Listener, err = net.Listen("tcp", listen); err != nil {
		return "", err
	}
	context.AfterFunc(n.ctx, func() { p.Close() })
	n.mu.Lock()
	n.proxies[p.Addr().String()] = p
	n.mu.Unlock()
	n.running.Go(func() {
		for {
			conn, err := p.Accept()
			if err != nil {
				return
			}
			n.running.Go(func() { n.serve(conn, p) })
		}
	})
	return p.Addr().String(), nil
}

// Withdraw has a proxy take no more connections.
func (n *Network) Withdraw(addr string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.proxies[addr].Close()
	delete(n.proxies, addr)
}

// distance returns the delay each way between a proxy's node and a dialler that advertises an address, if it does.
func (n *Network) distance(p *proxy, advertised string) time.Duration {
	n.mu.Lock()
	defer n.mu.Unlock()
	region := p.clients
	if dialler := n.proxies[advertised]; dialler != nil {
		region = dialler.target.Region
	}
	return n.geography.OneWay(region, p.target.Region)
}

func (n *Network) serve(dialler net.Conn, p *proxy) {
	ctx, end := context.WithCancel(n.ctx)
	defer end()
	context.AfterFunc(ctx, func() { dialler.Close() })

	incoming := bufio.NewReader(dialler)
	from, advertised, isPeer := transport.PeekDialler(incoming)
	hold := func() {
		if isPeer {
			time.Sleep(n.await(ctx, from, p.target.ID()))
		}
	}
	oneWay := n.distance(p, advertised)
	time.Sleep(2 * oneWay) // for TCP's own handshake
	if isPeer && !n.awaitDial(ctx, from, p.target.ID()) {
		return
	}
	listener, err := net.Dial("tcp", p.target.Addr)
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { listener.Close() })
	n.running.Go(func() {
		defer end()
		relay(dialler, n.delayed(ctx, listener, oneWay), hold)
	})
	relay(listener, n.delayed(ctx, incoming, oneWay), hold)
}

// awaitDial holds up a new connection as await does, and reports whether it is still worth making. Otherwise all the
// dials of a long cut would arrive together when it heals, though their nodes gave up on them long ago.
func (n *Network) awaitDial(ctx context.Context, from, to keyspace.NodeID) bool {
	ctx, cancel := context.WithTimeout(ctx, dialLasts)
	defer cancel()
	delay := n.await(ctx, from, to)
	isAlive := ctx.Err() == nil
	time.Sleep(delay)
	return isAlive
}

// relay holds back the end of a connection like any byte of it.
func relay(to io.Writer, from io.Reader, hold func()) {
	chunk := make([]byte, chunkBytes)
	for {
		n, err := from.Read(chunk)
		hold()
		if err != nil {
			return
		}
		if _, err := to.Write(chunk[:n]); err != nil {
			return
		}
	}
}

// await waits while a link is cut, and returns its delay.
func (n *Network) await(ctx context.Context, from, to keyspace.NodeID) time.Duration {
	for {
		cut, delay, changed := n.condition(from, to)
		if !cut {
			return delay
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return 0
		}
	}
}

func (n *Network) condition(from, to keyspace.NodeID) (cut bool, delay time.Duration, changed <-chan struct{}) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for i := range n.active {
		if i.Affects(from, to) {
			cut, delay = cut || i.Delay == 0, delay+i.Delay
		}
	}
	return cut, delay, n.changed
}
