// Package links cuts and slows the connections between nodes, without root.
//
// Each node advertises a proxy in place of its own port. A peer connection
// carries messages one way and names its dialler, so a proxy can impair each
// direction between two nodes by itself. Clients pass unharmed, so that a node
// that is cut off from its peers is still asked for answers.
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
	"github.com/larchkv/larch/internal/network/transport"
)

// chunkBytes is the most that a connection passes in one delay, so a slow link is a narrow one too.
const chunkBytes = 32 << 10

// Impairment is something wrong with some links.
type Impairment struct {
	Affects func(from, to keyspace.NodeID) bool
	Delay   time.Duration // zero is a cut
}

// Network is a set of proxies and what is wrong between them.
type Network struct {
	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup

	mu      sync.Mutex
	proxies map[string]net.Listener // by address
	active  map[*Impairment]bool
	changed chan struct{} // closed and replaced whenever an impairment heals
}

// New returns a network with nothing wrong.
func New() *Network {
	n := &Network{proxies: map[string]net.Listener{}, active: map[*Impairment]bool{}, changed: make(chan struct{})}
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

// Proxy stands in front of the node that listens at target, and returns the
// address to advertise. A node learns its id late, so that is asked for each time.
func (n *Network) Proxy(target string, id func() keyspace.NodeID) (string, error) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	context.AfterFunc(n.ctx, func() { l.Close() })
	n.mu.Lock()
	n.proxies[l.Addr().String()] = l
	n.mu.Unlock()
	n.running.Go(func() {
		for {
			conn, err := l.Accept()
			if err != nil {
				return
			}
			n.running.Go(func() { n.serve(conn, target, id) })
		}
	})
	return l.Addr().String(), nil
}

// Withdraw has a proxy take no more connections.
func (n *Network) Withdraw(addr string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.proxies[addr].Close()
	delete(n.proxies, addr)
}

func (n *Network) serve(dialler net.Conn, target string, to func() keyspace.NodeID) {
	ctx, end := context.WithCancel(n.ctx)
	defer end()
	context.AfterFunc(ctx, func() { dialler.Close() })

	incoming := bufio.NewReader(dialler)
	from, isPeer := transport.PeekDialler(incoming)
	hold := func() {
		if isPeer {
			time.Sleep(n.await(ctx, from, to()))
		}
	}
	hold()
	listener, err := net.Dial("tcp", target)
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { listener.Close() })
	n.running.Go(func() {
		defer end()
		relay(dialler, listener, hold)
	})
	relay(listener, incoming, hold)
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
