package call_test

import (
	"reflect"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/budget"
	"github.com/larchkv/larch/internal/base/clustertime"
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/harness/sim/world"
	"github.com/larchkv/larch/internal/network/pace"
	"github.com/larchkv/larch/internal/routing/call"
	"github.com/larchkv/larch/internal/routing/router"
)

// pair is a Client and its Server, whose messages move only when told.
type pair struct {
	*world.World
	t       testing.TB
	client  *call.Client
	server  *call.Server
	pool    *budget.Pool
	hosted  []*command.Call
	verdict command.Status // on every call
}

func newPair(t testing.TB) *pair {
	p := &pair{World: world.New(1, nil), t: t, pool: &budget.New(budget.AmpleBytes).Replies}
	rt, nobody := p.Spawn(0), sched.Func(func() {})
	clock := clustertime.NewClock(rt)
	rounds := pace.NewNode(rt, clock, pace.DefaultBusyRate)
	p.client = call.NewClient(call.ClientConfig{Runtime: rt, Rounds: &rounds.Ticker, Wake: nobody})
	p.server = call.NewServer(call.ServerConfig{
		Runtime: rt, Time: call.Time{Clock: clock, Ticks: new(ticks.Heard)}, Rounds: rounds, Host: p, Wake: nobody,
		Locate: func(*command.Request) *keyspace.Descriptor { return nil }, Pool: p.pool, PoolBytes: 4 * command.MaxValueBytes,
		Permit: func(*command.Request) (command.Status, string) { return p.verdict, "" },
	})
	return p
}

func (p *pair) Submit(calls []*command.Call) { p.hosted = append(p.hosted, calls...) }

// ask queues a call, whose status is Invalid until it is finished.
func (p *pair) ask(key string, ops ...command.Op) *command.Call {
	c := &command.Call{Request: command.Request{Key: key}, Caller: command.CallerFunc(func(*command.Call) {})}
	for _, op := range ops {
		c.Commands = append(c.Commands, command.Command{Op: op})
	}
	c.Status = command.Invalid
	p.client.Submit([]*command.Call{c})
	return c
}

func (p *pair) requests() (messages [][]byte) {
	p.client.Flush(func(message []byte) bool {
		messages = append(messages, slices.Clone(message))
		return true
	})
	return messages
}

func (p *pair) serve(message []byte) error {
	m, err := call.ReadRequests(message)
	if err != nil {
		return err
	}
	return p.server.Serve(&m, len(m.Entries))
}

// answer finishes the hosted calls, last first, and returns the messages with their replies.
func (p *pair) answer(fill func(*command.Call)) (messages [][]byte) {
	for _, c := range slices.Backward(p.hosted) {
		fill(c)
		c.Finish(c.Status)
	}
	p.hosted = nil
	p.server.Sent(p.server.Flush(func(message []byte) { messages = append(messages, slices.Clone(message)) }))
	return messages
}

func (p *pair) settle(message []byte) ([]*command.Call, error) {
	m, err := call.ReadReplies(message)
	if err != nil {
		return nil, err
	}
	return p.client.Settle(m, nil)
}

// exchange carries the queued calls there and back, and counts the requests' messages.
func (p *pair) exchange(fill func(*command.Call)) (settled []*command.Call, messages int) {
	requests := p.requests()
	for _, message := range requests {
		if err := p.serve(message); err != nil || len(message) > call.MaxBytes {
			p.t.Fatalf("requests of %d bytes: %v", len(message), err)
		}
	}
	for _, message := range p.answer(fill) {
		calls, err := p.settle(message)
		if err != nil || len(message) > call.MaxBytes {
			p.t.Fatalf("replies of %d bytes: %v", len(message), err)
		}
		settled = append(settled, calls...)
	}
	return settled, len(requests)
}

func echo(c *command.Call) {
	for range c.Commands {
		c.Results = append(c.Results, command.Result{Value: c.Key})
	}
}

func TestRepliesFindTheirCalls(t *testing.T) {
	const calls = 1000
	p := newPair(t)
	for i := range calls {
		p.ask(strings.Repeat("k", i+1), command.Exists)
	}
	settled, messages := p.exchange(echo)
	if messages < 2 || len(settled) != calls || p.server.Usage() != (call.Usage{}) {
		t.Fatalf("%d messages settled %d calls, and the server holds %+v", messages, len(settled), p.server.Usage())
	}
	for _, c := range settled {
		if c.Results[0].Value != c.Key {
			t.Fatal("a call got another's reply")
		}
	}
}

func TestAReplyToACallThatIsGoneIsDropped(t *testing.T) {
	p := newPair(t)
	gone := p.ask("a", command.Exists, command.Exists)
	p.serve(p.requests()[0])
	p.client.Reset()
	kept := p.ask("b", command.Exists)
	p.serve(p.requests()[0])
	slices.Reverse(p.hosted) // so that the other reply follows it
	settled, _ := p.exchange(echo)
	if !slices.Equal(settled, []*command.Call{kept}) || kept.Results[0].Value != "b" || gone.Status != command.Unknown {
		t.Fatalf("%d calls were settled; they are %+v and %+v", len(settled), gone.Reply, kept.Reply)
	}
}

func TestTheLargestReplyFitsInAMessage(t *testing.T) {
	p := newPair(t)
	c := p.ask("k", append(slices.Repeat([]command.Op{command.Exists}, command.MaxCommands-1), command.Get)...)
	want := slices.Repeat([]command.Result{{Found: true, N: -1 << 63, Held: -1 << 63}}, command.MaxCommands)
	want[0], want[command.MaxCommands-1] = command.Result{N: 1}, command.Result{Value: strings.Repeat("v", command.MaxValueBytes)}
	p.exchange(func(c *command.Call) { c.Results = slices.Clone(want) })
	if !reflect.DeepEqual(c.Results, want) {
		t.Fatal("the results changed on their way")
	}
}

func TestACallIsGivenUpOnlyOnceItsRouterHas(t *testing.T) {
	p := newPair(t)
	old := p.ask("a", command.Del)
	p.requests()
	p.Run(router.AttemptLimit * 3 / 2)
	young := p.ask("b", command.Del)
	p.requests()
	p.Run(router.AttemptLimit * 2 / 3)
	if old.Status != command.Unknown || young.Status != command.Invalid {
		t.Fatalf("the old call is %v, and the young one %v", old.Status, young.Status)
	}
}

func TestClosingTellsWhatWasSentFromWhatWasNot(t *testing.T) {
	p := newPair(t)
	sent := p.ask("a", command.Del)
	p.requests()
	unsent := p.ask("b", command.Del)
	p.client.Close(router.Unsent)
	late := p.ask("c", command.Del)
	if sent.Status != command.Unknown || unsent.Status != command.Unavailable || late.Status != command.Unavailable || len(p.requests()) > 0 {
		t.Fatalf("they ended %v, %v and %v", sent.Status, unsent.Status, late.Status)
	}
}

func TestAReadWithNoReplyLimitReservesTheMost(t *testing.T) {
	p := newPair(t)
	for range 10 {
		p.ask("k", command.Get)
	}
	if err := p.serve(p.requests()[0]); err != nil || len(p.hosted) != 4 || p.pool.Used() != 4*command.MaxItemBytes {
		t.Fatalf("%d reads were let in on a claim of %d bytes: %v", len(p.hosted), p.pool.Used(), err)
	}
	p.server.Close(func() {})
	p.answer(echo)
	if p.pool.Used() > 0 {
		t.Errorf("a closed server holds %d bytes", p.pool.Used())
	}
}

func TestCallsThatWaitForMemoryHoldOnlyWhatIsCounted(t *testing.T) {
	const messages = 500
	value := strings.Repeat("v", 60<<10)
	get, set := command.Command{Op: command.Get}, command.Command{Op: command.Set, Value: value}
	for name, requests := range map[string][][]command.Command{
		"large themselves":   {{set, get}},
		"in a large message": {{get}, {{Op: command.Exists, Value: value}}},
		"after a long call":  {{get}, slices.Repeat([]command.Command{{Op: command.Exists}}, command.MaxCommands)},
	} {
		p := newPair(t)
		p.exchange(echo) // for the clock
		for range 4 {
			p.ask("k", command.Get)
		}
		p.serve(p.requests()[0]) // these take all the memory, and keep it
		p.hosted = nil
		for _, commands := range requests {
			p.client.Submit([]*command.Call{{Request: command.Request{Key: "k", Commands: commands}}})
		}
		message, before := p.requests()[0], heapBytes()
		for range messages {
			p.serve(slices.Clone(message))
			p.answer(echo)
		}
		held, usage := heapBytes()-before, p.server.Usage()
		if usage.Bytes < messages*256 || held > 2*usage.Bytes+1<<20 {
			t.Errorf("calls that are %s hold %d bytes, and count as %d", name, held, usage.Bytes)
		}
	}
}

func heapBytes() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func FuzzServe(f *testing.F) {
	seed := newPair(f)
	seed.ask("k", command.Incr, command.Get)
	seed.ask("", command.Scan)
	seed.client.Submit([]*command.Call{{Request: command.Request{Key: "k", Commands: []command.Command{{Op: command.Reserve, ID: "h", N: 1, M: 9}}}}})
	f.Add(seed.requests()[0])
	f.Fuzz(func(t *testing.T, message []byte) {
		p := newPair(t)
		if p.serve(message) != nil && len(p.hosted) > 0 {
			t.Fatal("a malformed message was served")
		}
		if held := p.server.Usage().Bytes; held > len(message)*call.Expansion {
			t.Fatalf("a message of %d bytes takes %d", len(message), held)
		}
		for _, c := range p.hosted {
			_ = c.Validate()
		}
	})
}

func FuzzSettle(f *testing.F) {
	asking := func(t testing.TB, caller command.CallerFunc) (*pair, []byte) {
		p := newPair(t)
		for n := 1; n <= 3; n++ {
			p.ask("k", slices.Repeat([]command.Op{command.Exists}, n)...).Caller = caller
		}
		return p, p.requests()[0]
	}
	seed, requests := asking(f, nil)
	seed.serve(requests)
	f.Add(seed.answer(func(c *command.Call) {
		switch len(c.Commands) {
		case 1:
			c.Results = append(c.Results, command.Result{Items: []command.Item{{Key: "k"}}})
		case 2:
			echo(c)
		default:
			c.Status, c.Range = command.Redirect, keyspace.Initial(2, []keyspace.Member{{Node: 1}})
		}
	})[0])
	f.Fuzz(func(t *testing.T, message []byte) {
		waiting := 0
		p, _ := asking(t, func(*command.Call) { waiting++ })
		settled, _ := p.settle(message)
		p.client.Reset()
		if len(settled)+waiting != 3 {
			t.Fatalf("of 3 calls, %d are settled and %d wait", len(settled), waiting)
		}
		for _, c := range settled {
			if c.Status == command.Done && len(c.Results) != len(c.Commands) {
				t.Fatalf("%d results for %d commands", len(c.Results), len(c.Commands))
			}
		}
	})
}

func TestACallThatWaitedForMemoryIsJudgedAgain(t *testing.T) {
	p := newPair(t)
	hog := p.pool.Ask(p.pool.Limit(), func() {})
	get := p.ask("k", command.Get)
	p.exchange(func(*command.Call) {})
	p.verdict = command.Unauthenticated
	hog.Release()
	p.exchange(func(*command.Call) {})
	if len(p.hosted) > 0 || get.Status != command.Unauthenticated || p.pool.Used() > 0 {
		t.Errorf("it ended %v, and %d bytes are claimed", get.Status, p.pool.Used())
	}
}

func TestAMessagesRepliesLeaveTogetherOrAtTheSecondTick(t *testing.T) {
	p, wakes := newPair(t), 0
	rt := p.Spawn(0)
	clock := clustertime.NewClock(rt)
	rounds := pace.NewNode(rt, clock, 1)
	p.server = call.NewServer(call.ServerConfig{
		Runtime: rt, Time: call.Time{Clock: clock, Ticks: new(ticks.Heard)}, Rounds: rounds, Host: p,
		Wake: sched.Func(func() { wakes++ }),
	})
	p.Run(time.Second)
	rounds.Count(1000)
	for range 2 {
		p.ask("a", command.Exists)
		p.ask("b", command.Exists)
		if err := p.serve(p.requests()[0]); err != nil {
			t.Fatal(err)
		}
	}
	expect := func(answered int, wait time.Duration, want int) {
		t.Helper()
		p.hosted[answered].Finish(command.Unavailable)
		if p.Run(wait); wakes != want {
			t.Fatalf("%v after answer %d, there have been %d wakes, not %d", wait, answered, wakes, want)
		}
	}
	expect(0, rounds.Period(), 0)
	expect(1, 0, 1)
	p.server.Flush(func([]byte) {})
	expect(2, 2*rounds.Period(), 2)
}

func TestCallsThatAreFinishedTogetherGoBackToTheirOwnServers(t *testing.T) {
	pairs := []*pair{newPair(t), newPair(t)}
	var hosted []*command.Call
	for _, p := range pairs {
		p.ask("a", command.Exists)
		p.ask("b", command.Exists)
		if err := p.serve(p.requests()[0]); err != nil {
			t.Fatal(err)
		}
		hosted, p.hosted = append(hosted, p.hosted...), nil
	}
	for _, c := range hosted {
		echo(c)
	}
	command.FinishAll(hosted)
	for _, p := range pairs {
		if settled, err := p.settle(p.answer(nil)[0]); err != nil || len(settled) != 2 {
			t.Errorf("%d calls were settled: %v", len(settled), err)
		}
	}
}

func TestNoCallLiesInATransientMessage(t *testing.T) {
	p := newPair(t)
	full := command.Command{Op: command.StockGet}
	for _, field := range reflect.ValueOf(&full).Elem().Fields() {
		if field.Kind() == reflect.String {
			field.SetString("text")
		}
	}
	asked := []*command.Call{
		p.ask("short", command.StockGet), p.ask(strings.Repeat("k", command.KeyRoomBytes+1), command.StockGet),
		p.ask("write", command.Del), p.ask("token", command.StockGet), p.ask("texts", command.StockGet),
	}
	asked[3].Credential.Record = "record"
	asked[4].Commands[0] = full
	message := call.EncodeRequests(asked...)
	m, _ := call.ReadRequests(message)
	m.Transient = true
	if err := p.server.Serve(&m, len(m.Entries)); err != nil {
		t.Fatal(err)
	}
	clear(message)
	for i, c := range asked {
		if got := p.hosted[i].Request; !reflect.DeepEqual(got, c.Request) {
			t.Errorf("got %+v, want %+v", got, c.Request)
		}
	}
}
