package client_test

import (
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/cluster/directory"
)

// counted returns another address for a node, and adds up the bytes that the node sends through it.
func counted(t *testing.T, address string, sent *atomic.Int64) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			far, err := net.Dial("tcp", address)
			if err != nil {
				return
			}
			go func() { io.Copy(io.MultiWriter(byteCounter{sent}, near), far); near.Close() }()
			go func() { io.Copy(far, near); far.Close() }()
		}
	}()
	return listener.Addr().String()
}

type byteCounter struct{ *atomic.Int64 }

func (c byteCounter) Write(b []byte) (int, error) {
	c.Add(int64(len(b)))
	return len(b), nil
}

func TestClientsWithOneSeedFetchTheMapFromManyNodes(t *testing.T) {
	t.Parallel()
	const clients, ranges, keyBytes = 20, 50, 1000
	f := newFake(t, func(_ keyspace.NodeID, c *command.Call) { answer(c, command.Result{}) })
	f.publishRanges(ranges, keyBytes)
	var sent [12]atomic.Int64
	var addrs []string
	for i := range sent {
		addrs = append(addrs, counted(t, f.addrs[0], &sent[i]))
		f.publishNode(keyspace.Member{Node: keyspace.NodeID(4 + i)}, addrs[i])
	}
	for range clients {
		c, err := client.Dial(t.Context(), addrs[:1], client.WithToken(fakeToken))
		check(t, err)
		c.Close()
	}
	if maps := sent[0].Load() / (ranges * 2 * keyBytes); maps > clients/2 {
		t.Errorf("the seed sent the map to %d of %d clients", maps, clients)
	}
}

func TestTheSeedGivesTheMapIfOtherNodesAreSilent(t *testing.T) {
	t.Parallel()
	f := newFake(t, func(_ keyspace.NodeID, c *command.Call) { answer(c, command.Result{}) })
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	defer silent.Close()
	for i := range 200 {
		f.publishNode(keyspace.Member{Node: keyspace.NodeID(4 + i)}, silent.Addr().String())
	}
	if f.dial(t).IDWindow() == 0 {
		t.Error("it has not heard the time")
	}
}

func TestTheSeedOverrulesANodeThatWasLeftBehind(t *testing.T) {
	t.Parallel()
	withStock := func(onHand int64) *fake {
		return newFakeWithWindow(t, time.Hour, func(_ keyspace.NodeID, c *command.Call) {
			answer(c, command.Result{N: onHand})
		})
	}
	f, leftBehind := withStock(1), withStock(100)
	for i := range 200 {
		f.publishNode(keyspace.Member{Node: keyspace.NodeID(4 + i)}, leftBehind.addrs[0])
	}
	if stock, err := f.dial(t).StockGet(t.Context(), "k"); err != nil || stock.OnHand != 1 {
		t.Errorf("the client reads %+v, %v", stock, err)
	}
}

func TestRemovedNodesAreNotAskedForTheMap(t *testing.T) {
	t.Parallel()
	f := newFake(t, func(_ keyspace.NodeID, c *command.Call) { answer(c, command.Result{}) })
	var sent atomic.Int64
	addr := counted(t, f.addrs[0], &sent)
	for i := range 200 {
		f.publishNodeAs(directory.Removed, keyspace.Member{Node: keyspace.NodeID(4 + i)}, addr)
	}
	if f.dial(t); sent.Load() > 0 {
		t.Error("the client has spoken to a removed node")
	}
}
