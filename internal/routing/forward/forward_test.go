package forward_test

import (
	"math/rand/v2"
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
	"github.com/larchkv/larch/internal/network/pace"
	"github.com/larchkv/larch/internal/network/peer"
	"github.com/larchkv/larch/internal/routing/call"
	"github.com/larchkv/larch/internal/routing/forward"
	"github.com/larchkv/larch/internal/routing/router"
)

// node is Links with a runtime, network and host that do nothing until told.
type node struct {
	*forward.Links
	sched.Runtime // for what links do not use
	id            keyspace.NodeID
	mux           peer.Mux
	clock         *clustertime.Clock
	ticks         ticks.Heard

	timer   func()
	tasks   []sched.Task
	refuse  bool
	removed keyspace.NodeID
	revoked string
	outbox  []message
	hosted  []*command.Call
}

type message struct {
	topic peer.Topic
	body  []byte
}

var known = keyspace.Initial(2, []keyspace.Member{{Node: 3}})

func newNode(id keyspace.NodeID) *node {
	n := &node{id: id}
	n.clock = clustertime.NewClock(n)
	n.Links = forward.New(forward.Config{
		Self: id, Runtime: n, Workers: n, Rounds: pace.NewNode(n, n.clock, pace.DefaultBusyRate),
		Time:    call.Time{Boot: n.Random() | 1, Clock: n.clock, Ticks: &n.ticks},
		Network: network{n}, Mux: &n.mux, Host: host{n},
		Locate:  func(*command.Request) *keyspace.Descriptor { return known },
		Removed: func(id keyspace.NodeID) bool { return id == n.removed },
		Vouch: func(c command.Credential) command.Status {
			if c.Given() && c.Record == n.revoked {
				return command.Unauthenticated
			}
			return command.Done
		},
	})
	return n
}

func (n *node) Now() time.Duration              { return 0 }
func (n *node) Random() uint64                  { return rand.Uint64() }
func (n *node) After(_ time.Duration, f func()) { n.timer = f }
func (n *node) Submit(t sched.Task)             { n.tasks = append(n.tasks, t) }

type host struct{ *node }

func (h host) Submit(calls []*command.Call) { h.hosted = append(h.hosted, calls...) }

type network struct{ *node }

func (n network) Send(_ keyspace.NodeID, topic peer.Topic, body []byte) bool {
	if !n.refuse {
		n.outbox = append(n.outbox, message{topic, slices.Clone(body)})
	}
	return !n.refuse
}

func (n *node) work() {
	for ; len(n.tasks) > 0; n.tasks = n.tasks[1:] {
		n.tasks[0].Run()
	}
}

// deliver runs n's tasks, hands its messages over, and counts them.
func (n *node) deliver(t *testing.T, to *node) (messages int) {
	n.work()
	for _, m := range n.outbox {
		if err := to.mux.Deliver(n.id, m.topic, m.body); err != nil || len(m.body) > peer.MaxMessageBytes {
			t.Fatalf("a message of %d bytes: %v", len(m.body), err)
		}
	}
	messages, n.outbox = len(n.outbox), nil
	return messages
}

// ask sends count writes, and returns the statuses with which they are finished.
func (n *node) ask(to keyspace.NodeID, count int, value string) *[]command.Status {
	var statuses []command.Status
	calls := make([]*command.Call, count)
	for i := range calls {
		calls[i] = &command.Call{Caller: command.CallerFunc(func(c *command.Call) { statuses = append(statuses, c.Status) })}
		calls[i].Key, calls[i].Commands = "k", []command.Command{{Op: command.Set, Value: value}}
	}
	n.Send(to, calls)
	n.work()
	return &statuses
}

func (n *node) answer() {
	for _, c := range n.hosted {
		c.Results = append(c.Results, command.Result{})
		c.Finish(command.Done)
	}
	n.hosted = nil
}

func want(t *testing.T, got *[]command.Status, count int, status command.Status) {
	t.Helper()
	if !slices.Equal(*got, slices.Repeat([]command.Status{status}, count)) {
		t.Fatalf("got %v, want %d times %v", *got, count, status)
	}
}

func TestAReplyBringsTheLeadersTick(t *testing.T) {
	a, b := newNode(1), newNode(2)
	b.ticks.Hear(ticks.Founding(time.Hour).Next())
	a.ask(b.id, 1, "v")
	a.deliver(t, b)
	b.answer()
	if b.deliver(t, a); a.ticks.Reading() != b.ticks.Reading() {
		t.Errorf("the asker has heard %+v", a.ticks.Reading())
	}
}

func TestCallsThroughARemovedNodeAreRefused(t *testing.T) {
	a, b := newNode(1), newNode(2)
	b.removed = a.id
	got := a.ask(b.id, 1, "v")
	a.deliver(t, b)
	b.deliver(t, a)
	want(t, got, 1, command.Unavailable)
}

// Only the second node has heard of the revocation.
func TestAForwardedCallIsVouchedForByItsLeader(t *testing.T) {
	for token, runs := range map[string]bool{"stolen": false, "good": true} {
		a, b := newNode(1), newNode(2)
		b.revoked = "stolen"
		r := router.New(router.Config{Runtime: a, Ticks: &a.ticks, Links: a})
		r.SetNodes([]keyspace.NodeID{b.id})
		c := &command.Call{Caller: command.CallerFunc(func(*command.Call) {})}
		c.Key, c.Commands, c.Credential = "k", []command.Command{{Op: command.Exists}}, command.Credential{Record: token, Epoch: 1}
		r.Submit([]*command.Call{c})
		a.deliver(t, b)
		b.deliver(t, a)
		if len(b.hosted) > 0 != runs || !runs && c.Status != command.Unauthenticated {
			t.Errorf("with the %s token, %d calls ran, and the status is %v", token, len(b.hosted), c.Status)
		} else if runs && b.hosted[0].Credential.Given() {
			t.Error("the leader would ask a third node")
		}
	}
}

func TestABatchTakesOneMessageEachWay(t *testing.T) {
	a, b := newNode(1), newNode(2)
	b.clock.Observe(time.Hour)
	got := a.ask(2, 100, "v")
	there := a.deliver(t, b)
	b.answer()
	if back := b.deliver(t, a); there != 1 || back != 1 || a.clock.Now() != time.Hour {
		t.Fatalf("%d messages there and %d back, and the asker's clock reads %v", there, back, a.clock.Now())
	}
	want(t, got, 100, command.Done)
}

func TestALargeBatchIsDivided(t *testing.T) {
	a, b := newNode(1), newNode(2)
	got := a.ask(2, 20, strings.Repeat("v", command.MaxValueBytes))
	a.deliver(t, b)
	b.answer()
	b.deliver(t, a)
	want(t, got, 20, command.Done)
}

func TestLocalCallsSkipTheNetwork(t *testing.T) {
	a := newNode(1)
	got := a.ask(1, 2, "v")
	a.answer()
	want(t, got, 2, command.Done)
}

func TestOnlyAnUnsentCallIsRefused(t *testing.T) {
	a, b := newNode(1), newNode(2)
	sent := a.ask(2, 2, "v")
	a.refuse = true
	want(t, a.ask(2, 3, "v"), 3, command.Unavailable)
	a.mux.Reset(2)
	want(t, sent, 2, command.Unknown)

	a.deliver(t, b)
	b.answer()
	b.deliver(t, a)
	want(t, sent, 2, command.Unknown) // the late replies finish nothing again
}

func TestSilenceEndsInUnknown(t *testing.T) {
	a := newNode(1)
	got := a.ask(2, 2, "v")
	a.timer()
	want(t, got, 0, command.Unknown)
	a.timer()
	want(t, got, 2, command.Unknown)
}

func TestRepliesToAnEarlierRunMatchNothing(t *testing.T) {
	before, after, b := newNode(1), newNode(1), newNode(2)
	before.ask(2, 1, "v")
	before.deliver(t, b)
	got := after.ask(2, 1, "v")
	b.answer()
	b.deliver(t, after)
	want(t, got, 0, command.Done)
}

func TestABareRedirectIsCompleted(t *testing.T) {
	a, b := newNode(1), newNode(2)
	c := &command.Call{Caller: command.CallerFunc(func(*command.Call) {})}
	c.Key, c.Commands = "k", []command.Command{{Op: command.Get}}
	a.Send(2, []*command.Call{c})
	a.deliver(t, b)
	b.hosted[0].Finish(command.Redirect)
	b.deliver(t, a)
	if c.Range == nil || c.Range.String() != known.String() {
		t.Fatalf("the redirect names %v", c.Range)
	}
}

func TestLargeRepliesToAPeerWaitForMemory(t *testing.T) {
	const gets = 500
	a, b := newNode(1), newNode(2)
	answered := 0
	count := command.CallerFunc(func(c *command.Call) {
		if c.Status == command.Done {
			answered++
		}
	})
	var calls []*command.Call
	for i := range gets + 1 {
		get := command.Command{Op: command.Get, M: command.MaxValueBytes}
		if i == gets {
			get.M = budget.MinReplyBytes
		}
		calls = append(calls, &command.Call{Request: command.Request{Key: "k", Commands: []command.Command{get}}, Caller: count})
	}
	a.Send(2, calls)
	a.deliver(t, b)
	if b.hosted[0].MaxReplyBytes() != budget.MinReplyBytes {
		t.Error("a small read waited behind large ones")
	}
	for most := budget.New(budget.AmpleBytes).Peers.Limit()/2/command.MaxValueBytes + 1; len(b.hosted) > 0; {
		if len(b.hosted) > most {
			t.Fatalf("%d reads were let in at once", len(b.hosted))
		}
		b.answer()
		b.deliver(t, a)
	}
	if answered != len(calls) {
		t.Errorf("%d of %d were answered", answered, len(calls))
	}
}

func TestACallIsPassedOnOnlyOnceAndOnlyIfItAsks(t *testing.T) {
	a, b := newNode(1), newNode(2)
	redirect := func(n *node, to keyspace.NodeID) {
		for _, c := range n.hosted {
			c.Leader = to
			c.Finish(command.Redirect)
		}
		n.hosted = nil
	}
	submit := func(forward bool) *command.Call {
		c := &command.Call{Forward: forward, Caller: command.CallerFunc(func(c *command.Call) { c.Tag++ })}
		c.Key, c.Commands = "k", []command.Command{{Op: command.Del}}
		a.Links.Submit([]*command.Call{c})
		redirect(a, b.id)
		a.deliver(t, b)
		redirect(b, 3)
		b.deliver(t, a)
		return c
	}
	if c := submit(false); c.Tag != 1 || c.Leader != b.id {
		t.Errorf("an ordinary call was answered %d times: %+v", c.Tag, c.Reply)
	}
	if c := submit(true); c.Tag != 1 || c.Status != command.Redirect || c.Leader != 3 {
		t.Errorf("one that asks was answered %d times: %+v", c.Tag, c.Reply)
	}
	a.refuse = true
	if c := submit(true); c.Status != command.Unavailable || c.Cause == command.Unreachable {
		t.Errorf("one that could not be passed on: %+v", c.Reply)
	}
}

func TestAMessageCarriesTheWishToBePassedOn(t *testing.T) {
	a, b := newNode(1), newNode(2)
	answered := false
	c := &command.Call{Forward: true, Caller: command.CallerFunc(func(*command.Call) { answered = true })}
	c.Key, c.Commands = "k", []command.Command{{Op: command.Exists}}
	a.Send(b.id, []*command.Call{c})
	a.deliver(t, b)
	carried := b.hosted[0].Forward
	b.answer()
	b.deliver(t, a)
	if !carried || !answered {
		t.Errorf("carried: %v; answered: %v", carried, answered)
	}
}

// The client's node has not heard of the revocation, and the leader has.
func TestACallThatIsPassedOnIsVouchedForByItsLeader(t *testing.T) {
	a, b := newNode(1), newNode(2)
	b.revoked = "stolen"
	c := &command.Call{Forward: true, Caller: command.CallerFunc(func(*command.Call) {})}
	c.Key, c.Commands, c.Credential = "k", []command.Command{{Op: command.Exists}}, command.Credential{Record: b.revoked, Epoch: 1}
	a.Links.Submit([]*command.Call{c})
	c.Leader = b.id
	c.Finish(command.Redirect)
	a.deliver(t, b)
	b.deliver(t, a)
	if len(b.hosted) > 0 || c.Status != command.Unauthenticated {
		t.Errorf("%d calls ran, and the status is %v", len(b.hosted), c.Status)
	}
}
