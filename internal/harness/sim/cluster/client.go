package cluster

import (
	"cmp"
	"slices"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/harness/sim/world"
	"github.com/larchkv/larch/internal/routing/router"
	"github.com/larchkv/larch/internal/server/core"
)

// clientTimeout is how long a client waits for a call.
const clientTimeout = 3 * time.Second

// NewClient returns what the Go client is below its streams: a router of its
// own, which sends to any node's Host. It reaches nodes that are cut off from
// each other, and its messages are lost and held up like theirs.
func (c *Cluster) NewClient() *Client {
	process := c.Spawn(c.Config.Drift * (2*c.Float64() - 1))
	s := &streams{cluster: c, process: process, open: map[*instance][]*exchange{}}
	s.ticks.Hear(ticks.Founding(c.Config.Host.IDWindow))
	router := router.New(router.Config{Runtime: process, Ticks: &s.ticks, Links: s, Timeout: clientTimeout})
	var nodes []keyspace.NodeID
	for _, m := range c.Machines {
		nodes = append(nodes, m.ID)
		s.survey(m)
	}
	turn := 0
	sched.Every(process, s.ticks.Reading().Period(), func() {
		for range c.Machines {
			if turn++; s.survey(c.Machines[turn%len(c.Machines)]) {
				return
			}
		}
	})
	router.SetNodes(nodes)
	return &Client{Router: router, Process: process, streams: s}
}

// Client is a command.Submitter.
type Client struct {
	*router.Router
	Process *world.Process
	streams *streams
	spare   *router.Flight
}

// SubmitWithin submits a call for a caller who gives up after d, as one with a context does.
func (c *Client) SubmitWithin(call *command.Call, d time.Duration) {
	w := &waiter{client: c, caller: call.Caller, flight: cmp.Or(c.spare, new(router.Flight))}
	c.spare, call.Caller, call.Deadline = nil, w, c.Process.Now()+d
	ticket := c.Start(call, d+time.Second)
	c.streams.cluster.After(d, func() {
		if w.cancelled = !w.answered; w.cancelled {
			c.Cancel(ticket)
		}
	})
}

// waiter is a router.Owner that uses its flights again by the same rule as the Go client.
type waiter struct {
	client              *Client
	caller              command.Caller
	flight              *router.Flight
	answered, cancelled bool
}

func (w *waiter) Flight() (_ *router.Flight, reviewed bool) { return w.flight, true }

func (w *waiter) Review(time.Duration) (again bool) { return !w.cancelled }

func (w *waiter) Answer(call *command.Call) {
	if w.flight.Reusable() && !w.cancelled {
		w.client.spare = w.flight
	}
	w.answered, call.Caller = true, w.caller
	w.caller.Answer(call)
}

// CutOffFrom has the client's connections to these machines refused from now on, and to no other.
func (c *Client) CutOffFrom(machines ...*Machine) { c.streams.cutOff = machines }

// streams is a client's router.Links.
type streams struct {
	process *world.Process
	ticks   ticks.Heard
	cluster *Cluster
	region  string
	cutOff  []*Machine
	open    map[*instance][]*exchange // unanswered
}

// survey takes from a machine what the Go client learns of the time with its topology, and reports whether that answered.
func (s *streams) survey(from *Machine) bool {
	m := from.Member()
	if m == nil || !from.Process().Running() || slices.Contains(s.cutOff, from) {
		return false
	}
	s.ticks.Hear(m.Ticks.Reading())
	return true
}

// exchange is one sending of a call. The router uses the same call again for the next.
type exchange struct{ *command.Call }

func (s *streams) Send(node keyspace.NodeID, calls []*command.Call) {
	c := s.cluster
	l := c.Machine(node).instance
	for _, call := range calls {
		if l == nil || l.member == nil || slices.Contains(s.cutOff, l.machine) {
			c.After(s.transit(c.Machine(node)), func() { router.Unsent(call) })
			continue
		}
		if _, known := s.open[l]; !known {
			l.onExit = append(l.onExit, func() { s.lose(l, s.open[l]...) })
			s.ticks.Hear(l.member.Ticks.Reading()) // the greeting
		}
		x := &exchange{call}
		s.open[l] = append(s.open[l], x)
		sent := copyOf(call, func(answer *command.Call) { s.reply(l, x, answer) })
		delay := s.transit(l.machine) + c.Net.Lag() + c.HoldUp
		c.Net.LastRequest = max(c.Net.LastRequest, c.Now()+delay)
		if call.Deadline != 0 {
			sent.Deadline = l.process.Now() + call.Deadline - s.process.Now()
		}
		l.process.Post(delay, func() { l.receive(sent) })
		if c.Chance(c.Net.Loss) {
			s.lose(l, x) // the connection breaks, though the request is on its way
		}
	}
}

func copyOf(call *command.Call, answer command.CallerFunc) *command.Call {
	sent := &command.Call{Request: call.Request, Forward: call.Forward, Caller: answer}
	sent.Commands = slices.Clone(call.Commands)
	return sent
}

func (s *streams) reply(l *instance, x *exchange, answer *command.Call) {
	if !l.process.Alive() {
		return
	}
	if answer.Status == command.Redirect && answer.Range == nil {
		answer.Range = l.member.Router.Locate(&answer.Request)
	}
	c, heard := s.cluster, l.member.Ticks.Reading()
	c.After(s.transit(l.machine)+c.Net.Lag(), func() {
		s.ticks.Hear(heard)
		if s.take(l, x) {
			x.Reply = answer.Reply
			x.Finish(answer.Status)
		}
	})
}

func (s *streams) lose(l *instance, exchanges ...*exchange) {
	for _, x := range slices.Clone(exchanges) {
		s.take(l, x)
		s.cluster.After(s.transit(l.machine), func() { router.Lost(x.Call) })
	}
}

func (s *streams) take(l *instance, x *exchange) bool {
	i := slices.Index(s.open[l], x)
	if i >= 0 {
		s.open[l] = slices.Delete(s.open[l], i, i+1)
	}
	return i >= 0
}

// Router returns what a Redis client has: one node, which routes for it. It sends each call once.
func (m *Machine) Router() command.Submitter {
	return nodeAPI{m, func(m *core.Member, calls []*command.Call) { m.Router.Submit(calls) }}
}

// Host is like Router, but goes straight to the node's own replicas. It is for reads, which need no token or stamp.
func (m *Machine) Host() command.Submitter {
	return nodeAPI{m, func(m *core.Member, calls []*command.Call) { m.Host.Submit(calls) }}
}

type nodeAPI struct {
	*Machine
	pass func(*core.Member, []*command.Call)
}

func (d nodeAPI) Submit(calls []*command.Call) {
	for _, call := range calls {
		d.submit(call)
	}
}

func (d nodeAPI) submit(call *command.Call) {
	c, l, finished := d.cluster, d.instance, false
	finish := func(after time.Duration, reply command.Reply) {
		c.After(after, func() {
			if !finished {
				finished, call.Reply = true, reply
				call.Finish(reply.Status)
			}
		})
	}
	if d.Member() == nil || !l.process.Running() {
		finish(c.Net.Transit(), command.Reply{Status: command.Unavailable})
		return
	}
	finish(clientTimeout, command.Reply{Status: command.Unknown})
	sent := copyOf(call, func(answer *command.Call) {
		if l.process.Alive() {
			finish(c.Net.Transit(), answer.Reply)
		}
	})
	d.Do(func(m *core.Member) { d.pass(m, []*command.Call{sent}) })
}
