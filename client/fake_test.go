package client_test

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/base/budget"
	"github.com/larchkv/larch/internal/base/clustertime"
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/network/auth"
	"github.com/larchkv/larch/internal/network/pace"
	"github.com/larchkv/larch/internal/network/transport"
	"github.com/larchkv/larch/internal/routing/call"
	"github.com/larchkv/larch/internal/routing/router"
	"github.com/larchkv/larch/internal/server/clientapi"
	"github.com/larchkv/larch/internal/server/reactor"
	"github.com/larchkv/larch/internal/server/rpc"
	"github.com/larchkv/larch/internal/server/slowclient"
)

const fakeToken = "sesame"

// fake is the real client APIs of three nodes, in front of a script.
type fake struct {
	ticks   *ticks.Heard  // which all the nodes have heard
	unsure  atomic.Uint32 // a node that refuses every token just now
	addrs   []string
	publish func(name string, value []byte) // to the directory
	ports   []*transport.Port               // to close one is to end its connections
	time    sched.Runtime                   // which they all run on

	mu     sync.Mutex // held while script runs
	script func(keyspace.NodeID, *command.Call)
}

// fakeTime is an hour ahead of a client's local time.
type fakeTime struct{ sched.Runtime }

func (f fakeTime) Now() time.Duration { return f.Runtime.Now() + time.Hour }

type fakeHost struct {
	*fake
	id keyspace.NodeID
}

func (h fakeHost) Submit(calls []*command.Call) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, c := range calls {
		if isProbe := c.Key == "\x00" && c.Commands[0].Op == command.Exists; isProbe { // any delay can bring one about
			answer(c, command.Result{})
		} else {
			h.script(h.id, c)
		}
	}
}

const fakeWindow = 4 * time.Second

func newFake(t testing.TB, script func(keyspace.NodeID, *command.Call)) *fake {
	return newFakeWithWindow(t, fakeWindow, script)
}

// dialWithoutWindow returns a client that passes on any refusal of a stamp as ErrStale.
func dialWithoutWindow(t testing.TB, script func(keyspace.NodeID, *command.Call)) *client.Client {
	return newFakeWithWindow(t, 0, script).dial(t)
}

func newFakeWithWindow(t testing.TB, window time.Duration, script func(keyspace.NodeID, *command.Call)) *fake {
	rt := sched.NewSystem()
	f := &fake{script: script, time: fakeTime{rt}, ticks: ticks.NewHeard(ticks.Founding(window))}
	cache := directory.NewCache()
	f.publish = func(name string, value []byte) {
		version := cache.Version() + 1
		cache.Apply([]command.Record{{Name: name, Epoch: 1, Version: version, Value: string(value)}}, version)
	}
	members := []keyspace.Member{{Node: 1}, {Node: 2}, {Node: 3}}
	f.publish("range/2", keyspace.Initial(keyspace.FirstRange, members).Append(nil))
	for _, m := range members {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		check(t, err)
		addr := listener.Addr().String()
		f.publishNode(m, addr)

		clock := clustertime.NewClock(rt)
		node := &clientapi.Node{
			ID: m.Node, Cluster: 1, Runtime: f.time, Rounds: pace.NewNode(rt, clock, pace.DefaultBusyRate),
			Host: fakeHost{f, m.Node}, Directory: cache, Router: router.New(router.Config{Runtime: rt, Ticks: f.ticks}),
			Time: call.Time{Boot: 1, Clock: clock, Ticks: f.ticks}, HasNews: func() bool { return true },
		}
		member := func() *clientapi.Node { return node }
		memory := budget.New(budget.AmpleBytes)
		port, stalls := transport.Split(listener, transport.DefaultLimits), slowclient.NewWatcher(memory, slowclient.DefaultTimeout)
		server := clientapi.NewServer(clientapi.Config{Node: member, Budget: memory, Guard: authorize})
		clients, streams := reactor.New(stalls), &clientapi.Streams{Node: member, Authorize: f.authorizeStream(m.Node), Budget: memory}
		clients.Open(rt.Pool("main", 1), &node.Rounds.Ticker)
		go func() {
			defer clients.Close()
			clients.Serve(port.Streams(), streams.Accept)
		}()
		go clients.Serve(port.GRPC(), server.Accept)
		t.Cleanup(func() { port.Close() })
		f.addrs, f.ports = append(f.addrs, addr), append(f.ports, port)
	}
	return f
}

func (f *fake) publishNode(m keyspace.Member, addr string) {
	f.publishNodeAs(directory.Active, m, addr)
}

func (f *fake) publishNodeAs(state directory.State, m keyspace.Member, addr string) {
	entry := m.Store.Append(wire.Bytes(wire.Bytes(wire.Uint(nil, m.Node), addr), "zone"))
	f.publish(fmt.Sprint("node/", m.Node), wire.Bool(wire.Uint(entry, state), false))
}

// publishRanges makes the map large.
func (f *fake) publishRanges(ranges, keyBytes int) {
	for i := range ranges {
		d := keyspace.Initial(keyspace.RangeID(3+i), []keyspace.Member{{Node: 1}})
		d.Start, d.End = fmt.Sprintf("%0*d", keyBytes, i), fmt.Sprintf("%0*d", keyBytes, i+1)
		d.Epoch++ // or the first range, which overlaps it, would keep it out of the directory
		f.publish(fmt.Sprint("range/", d.ID), d.Append(nil))
	}
}

func authorize(_ string, caller *rpc.Caller) (auth.Session, error) {
	if caller.Token != fakeToken {
		return auth.Session{}, clientapi.Report(codes.Unauthenticated, "NOAUTH", "no such token")
	}
	return auth.Session{}, nil
}

func (f *fake) authorizeStream(node keyspace.NodeID) func(*tls.ConnectionState, string) (clientapi.Standing, keyspace.Span, error) {
	return func(_ *tls.ConnectionState, token string) (clientapi.Standing, keyspace.Span, error) {
		if token != fakeToken {
			return nil, keyspace.Span{}, errors.New("no such token")
		}
		permit := func(*command.Request) (command.Status, string) {
			if f.unsure.Load() == uint32(node) {
				return command.Unavailable, "unsure"
			}
			return command.Done, ""
		}
		return func() clientapi.Permit { return permit }, keyspace.Span{}, nil
	}
}

func (f *fake) dial(t testing.TB) *client.Client {
	c, err := client.Dial(t.Context(), f.addrs[:1], client.WithToken(fakeToken), client.WithTimeout(time.Minute))
	check(t, err)
	t.Cleanup(func() { c.Close() })
	return c
}

func answer(c *command.Call, res command.Result) {
	c.Results = append(c.Results, res)
	c.Finish(command.Done)
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
