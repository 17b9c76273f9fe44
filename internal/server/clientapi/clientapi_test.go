package clientapi_test

import (
	"cmp"
	"crypto/tls"
	"fmt"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/larchkv/larch/internal/base/budget"
	"github.com/larchkv/larch/internal/base/clustertime"
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/network/auth"
	"github.com/larchkv/larch/internal/network/pace"
	"github.com/larchkv/larch/internal/network/transport"
	"github.com/larchkv/larch/internal/routing/call"
	"github.com/larchkv/larch/internal/routing/router"
	"github.com/larchkv/larch/internal/routing/stream"
	"github.com/larchkv/larch/internal/server/clientapi"
	"github.com/larchkv/larch/internal/server/reactor"
	"github.com/larchkv/larch/internal/server/rpc"
	"github.com/larchkv/larch/internal/server/slowclient"
	larchpb "github.com/larchkv/larch/proto"
)

// host is a node's Host, and its router's way to it.
type host func(*command.Call)

func (h host) Submit(calls []*command.Call) {
	for _, c := range calls {
		h(c)
	}
}

func (h host) Send(_ keyspace.NodeID, calls []*command.Call) { h.Submit(calls) }

func answer(c *command.Call, res command.Result) {
	if c.Commands[0].Op == command.Get && !c.Commands[0].Fits(len(res.Value)) {
		res = command.Result{Found: true, More: true, N: int64(len(res.Value))}
	}
	c.Results = append(c.Results, res)
	c.Finish(command.Done)
}

func newNode(t *testing.T, h host) *clientapi.Node {
	rt := sched.NewSystem()
	t.Cleanup(rt.Stop)
	n := &clientapi.Node{Host: h, Directory: directory.NewCache(), Runtime: rt, HasNews: func() bool { return true }}
	// With no id window, the router passes on any refusal of a stamp as Stale.
	n.Time = call.Time{Boot: 1, Clock: clustertime.NewClock(rt), Ticks: ticks.NewHeard(ticks.Founding(0))}
	n.Rounds = pace.NewNode(rt, n.Time.Clock, pace.DefaultBusyRate)
	n.Router = router.New(router.Config{Runtime: rt, Ticks: n.Time.Ticks, Links: h})
	n.Router.SetNodes([]keyspace.NodeID{1})
	return n
}

func serve(t *testing.T, n *clientapi.Node, guard rpc.Guard) larchpb.LarchClient {
	return larchpb.NewLarchClient(dial(t, listen(t, n, guard)))
}

func listen(t *testing.T, n *clientapi.Node, guard rpc.Guard) (address string) {
	return setup{node: n, guard: guard, permit: keepSecrets}.listen(t)
}

// setup is a server to be. Only its node is required.
type setup struct {
	node         *clientapi.Node
	permit       func(*auth.Session, *command.Request) (command.Status, string)
	login        func(*tls.ConnectionState, string) (clientapi.Standing, keyspace.Span, error) // guard, for streams
	guard        rpc.Guard
	memory       *budget.Budget
	stallTimeout time.Duration
	tls          *tls.Config // for streams
}

func (d setup) listen(t *testing.T) (address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	memory := cmp.Or(d.memory, budget.New(budget.AmpleBytes))
	member := func() *clientapi.Node { return d.node }
	server := clientapi.NewServer(clientapi.Config{Node: member, Budget: memory, Guard: d.guard, Permit: d.permit})
	port, stalls := transport.Split(listener, transport.DefaultLimits), slowclient.NewWatcher(memory, cmp.Or(d.stallTimeout, slowclient.DefaultTimeout))
	clients, streams := reactor.New(stalls), &clientapi.Streams{Node: member, TLS: d.tls, Authorize: d.login, Budget: memory}
	if d.node != nil {
		clients.Open(d.node.Runtime.MainPool("main", 2), &d.node.Rounds.Ticker)
	}
	var serving sync.WaitGroup
	serving.Go(func() { clients.Serve(port.Streams(), streams.Accept) })
	serving.Go(func() { clients.Serve(port.GRPC(), server.Accept) })
	t.Cleanup(func() {
		port.Close()
		serving.Wait()
		clients.Close()
		eventually(t, "all memory has been given back", func() bool { return memory.Used()+memory.Waiting() == 0 })
	})
	return listener.Addr().String()
}

func eventually(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(20 * time.Second); !done(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("it never came about that", what)
		}
	}
}

func dial(t *testing.T, address string, options ...grpc.DialOption) *grpc.ClientConn {
	conn, err := grpc.NewClient(address, append(options, grpc.WithTransportCredentials(insecure.NewCredentials()))...)
	check(t, err)
	t.Cleanup(func() { conn.Close() })
	return conn
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestPlainCalls(t *testing.T) {
	asked := make(chan command.Command, 1)
	api := serve(t, newNode(t, func(c *command.Call) {
		cmd := c.Commands[0]
		if cmd.Op.Bulky() {
			cmd.M = 0 // the API chooses the reply size limit
		}
		asked <- cmd
		items := []command.Item{{Key: "a", Value: "v"}, {Key: "b", Stock: true, N: 2, M: 1}}
		res := command.Result{Found: true, More: cmd.Op != command.Get, N: 5, Held: 3, Value: "c", Items: items}
		if cmd.Op.Bulky() {
			res.N = 0
		}
		answer(c, res)
	}), nil)
	ctx, k, id := t.Context(), []byte("k"), []byte("id")
	key, hold := &larchpb.KeyRequest{Key: k}, &larchpb.HoldRequest{Key: k, Hold: id}
	type cmd = command.Command
	expect := func(got proto.Message, err error) func(cmd, proto.Message) {
		return func(sent cmd, want proto.Message) {
			t.Helper()
			check(t, err)
			if c := <-asked; c != sent || !proto.Equal(got, want) {
				t.Errorf("%+v gave {%v}; want %+v to give {%v}", c, got, sent, want)
			}
		}
	}
	expect(api.StockGet(ctx, key))(cmd{Op: command.StockGet}, &larchpb.Stock{OnHand: 5, Held: 3})
	expect(api.StockAdd(ctx, &larchpb.StockAddRequest{Key: k, Delta: -2, Id: id}))(
		cmd{Op: command.StockAdd, N: -2, ID: "id"}, &larchpb.StockAddResponse{OnHand: 5})
	expect(api.StockSet(ctx, &larchpb.StockSetRequest{Key: k, Count: new(int64(4)), Id: id, IfOnHand: new(int64)}))(
		cmd{Op: command.StockSet, N: 4, ID: "id", If: command.IfEqual}, &larchpb.Done{})
	expect(api.Reserve(ctx, &larchpb.ReserveRequest{Key: k, Hold: id, Quantity: 2, TtlMs: 9}))(
		cmd{Op: command.Reserve, ID: "id", N: 2, M: 9}, &larchpb.ReserveResponse{Available: 5})
	expect(api.StockDelete(ctx, &larchpb.StockDeleteRequest{Key: k, Id: id}))(cmd{Op: command.StockDel, ID: "id"}, &larchpb.Done{})
	expect(api.Extend(ctx, &larchpb.ExtendRequest{Key: k, Hold: id, TtlMs: 9}))(cmd{Op: command.Extend, ID: "id", M: 9}, &larchpb.Done{})
	expect(api.Commit(ctx, hold))(cmd{Op: command.Commit, ID: "id"}, &larchpb.Done{})
	expect(api.Release(ctx, hold))(cmd{Op: command.Release, ID: "id"}, &larchpb.Done{})
	expect(api.Holds(ctx, &larchpb.HoldsRequest{Key: k, After: id, Limit: 2}))(
		cmd{Op: command.Holds, ID: "id", N: 2},
		&larchpb.HoldsResponse{More: true, Holds: []*larchpb.Hold{{Hold: []byte("a")}, {Hold: []byte("b"), Quantity: 2, MsLeft: 1}}})
	expect(api.Get(ctx, key))(cmd{Op: command.Get}, &larchpb.GetResponse{Found: true, Value: []byte("c")})
	expect(api.Exists(ctx, key))(cmd{Op: command.Exists}, &larchpb.FoundResponse{Found: true})
	expect(api.Delete(ctx, key))(cmd{Op: command.Del}, &larchpb.FoundResponse{Found: true})
	expect(api.Increment(ctx, &larchpb.IncrementRequest{Key: k, Delta: 2}))(cmd{Op: command.Incr, N: 2}, &larchpb.IncrementResponse{Value: 5})
	expect(api.Set(ctx, &larchpb.SetRequest{Key: k, Value: k, Condition: &larchpb.SetRequest_IfExists{}}))(
		cmd{Op: command.Set, Value: "k", If: command.IfAbsent}, &larchpb.SetResponse{Stored: true})
	expect(api.Set(ctx, &larchpb.SetRequest{Key: k, Condition: &larchpb.SetRequest_IfEqual{IfEqual: id}}))(
		cmd{Op: command.Set, If: command.IfEqual, Expect: "id"}, &larchpb.SetResponse{Stored: true})
	expect(api.Scan(ctx, &larchpb.ScanRequest{End: k, Limit: 2}))(cmd{Op: command.Scan, End: "k", N: 2},
		&larchpb.ScanResponse{Next: []byte("c"), Rows: []*larchpb.Row{
			{Key: []byte("a"), Content: &larchpb.Row_Value{Value: []byte("v")}},
			{Key: []byte("b"), Content: &larchpb.Row_Stock{Stock: &larchpb.Stock{OnHand: 2, Held: 1}}},
		}})
}

// keepSecrets forbids keys that start with "secret".
func keepSecrets(_ *auth.Session, q *command.Request) (command.Status, string) {
	if strings.HasPrefix(q.Key, "secret") {
		return command.Forbidden, "not that key"
	}
	return command.Done, ""
}

func TestCodesTellRefusedFromUnknown(t *testing.T) {
	node := newNode(t, func(c *command.Call) {
		switch {
		case c.Key == "wrong":
			answer(c, command.Result{Code: command.WrongType})
		case c.Key == "stale":
			c.Finish(command.Stale)
		case c.Key == "lost" && !c.Resent:
			c.Finish(command.Unknown)
		default:
			c.Finish(command.Overloaded)
		}
	})
	api := serve(t, node, nil)
	for _, c := range []struct {
		api       larchpb.LarchClient
		key, word string
		code      codes.Code
	}{
		{api, "wrong", "WRONGTYPE", codes.FailedPrecondition},
		{api, "stale", "STALE", codes.OutOfRange},
		{api, "lost", "UNKNOWN", codes.Unknown},
		{api, "busy", "TRYAGAIN", codes.Aborted},
		{api, "", "ERR", codes.InvalidArgument},
		{api, "secret", "NOPERM", codes.PermissionDenied},
		{serve(t, node, refuseAll), "k", "NOAUTH", codes.Unauthenticated},
		{serve(t, nil, nil), "k", "TRYAGAIN", codes.Aborted},
	} {
		_, err := c.api.Increment(t.Context(), &larchpb.IncrementRequest{Key: []byte(c.key)})
		if s := status.Convert(err); s.Code() != c.code || !strings.HasPrefix(s.Message(), c.word+" ") || len(s.Details()) != 1 {
			t.Errorf("%q: %v; want %v %s", c.key, err, c.code, c.word)
		}
	}
}

func TestASplitThatIsHalfPublishedLeavesNoGap(t *testing.T) {
	node := newNode(t, nil)
	api := serve(t, node, nil)
	publish := func(version uint64, id keyspace.RangeID, epoch uint64, start, end string) {
		d := keyspace.Initial(id, []keyspace.Member{{Node: 1}})
		d.Epoch, d.Span = epoch, keyspace.Span{Start: start, End: end}
		record := command.Record{Name: fmt.Sprint("range/", id), Epoch: int64(epoch), Version: version}
		record.Value = string(d.Append(nil))
		node.Directory.Apply([]command.Record{record}, version)
	}
	publish(1, 2, 1, "", "")
	publish(2, 2, 2, "", "m")
	for since := range uint64(3) {
		page, err := api.Topology(t.Context(), &larchpb.TopologyRequest{Since: since})
		if s := status.Convert(err); s.Code() != codes.Aborted || !strings.HasPrefix(s.Message(), "TRYAGAIN") {
			t.Errorf("since %d, a caller is shown %v: %v", since, page, err)
		}
	}
	if _, err := api.Topology(t.Context(), &larchpb.TopologyRequest{StreamFormat: stream.Magic}); err != nil {
		t.Errorf("the Go client cannot dial: %v", err)
	}
	publish(3, 3, 2, "m", "")
	if page, err := api.Topology(t.Context(), &larchpb.TopologyRequest{}); len(page.GetRanges()) != 2 {
		t.Errorf("once both halves are published, a caller is shown %v: %v", page, err)
	}
}

func TestANodeThatIsBehindDoesNotEndASeriesOfTopologysPages(t *testing.T) {
	node := newNode(t, nil)
	_, err := serve(t, node, nil).Topology(t.Context(), &larchpb.TopologyRequest{Since: node.Directory.Version() + 1})
	if status.Code(err) != codes.Aborted {
		t.Errorf("the page ends with %v", err)
	}
}

func TestTopologyComesInPages(t *testing.T) {
	const ranges = 2000
	node := newNode(t, nil)
	records := []command.Record{{Name: "tokens", Epoch: 1, Version: 1, Value: "secret"}}
	for id := range keyspace.RangeID(ranges + 1) {
		d := keyspace.Initial(keyspace.DirectoryRange+id, []keyspace.Member{{Node: 1}})
		if id > 1 {
			d.Start = fmt.Sprintf("%01000d", id)
		}
		if id < ranges {
			d.End = fmt.Sprintf("%01000d", id+1)
		}
		records = append(records, command.Record{
			Name: fmt.Sprint("range/", d.ID), Epoch: 1, Version: uint64(len(records) + 1), Value: string(d.Append(nil)),
		})
	}
	node.Directory.Apply(records, uint64(len(records)))
	api := serve(t, node, nil)
	got, pages := 0, 0
	for page := (&larchpb.TopologyResponse{More: true}); page.More; pages++ {
		var err error
		page, err = api.Topology(t.Context(), &larchpb.TopologyRequest{Since: page.Version})
		check(t, err)
		got += len(page.Ranges)
	}
	if got != ranges || pages < 2 {
		t.Fatalf("%d ranges in %d pages", got, pages)
	}
	// A client may have heard from a node that is further on.
	ahead, err := api.Topology(t.Context(), &larchpb.TopologyRequest{Since: 1 << 40})
	check(t, err)
	if ahead.More || ahead.Version != 1<<40 {
		t.Fatalf("a client that is ahead was told {%v}", ahead)
	}
}

func TestAPageOfHoldsThatTheNodeCutsShortAddsNothingUp(t *testing.T) {
	api := serve(t, newNode(t, func(c *command.Call) {
		items := make([]command.Item, command.MaxPageItems)
		for i := range items {
			items[i] = command.Item{Key: fmt.Sprintf("%05d", i), N: 1, M: 1000}
		}
		items[len(items)-1].M = command.EndsWithCart // it may stand for a hold and a line
		answer(c, command.Result{Items: items, More: true})
	}), nil)
	for limit, want := range map[int64]int{0: 9999, 20_000: 9999, 10_000: 10_000} {
		page, err := api.Holds(t.Context(), &larchpb.HoldsRequest{Key: []byte("k"), Limit: limit})
		if check(t, err); len(page.Holds) != want || !page.More {
			t.Errorf("with a limit of %d, the page has %d holds, and more is %v", limit, len(page.Holds), page.More)
		}
	}
}
