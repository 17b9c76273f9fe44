package host

import (
	"cmp"
	"strings"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/statemachine/carts"
)

// This file finds out whether some keys are served, by reading them as a client would. A read succeeds only if a leader
// has applied every confirmed write, and a majority has confirmed that leader after the read was sent. No cached
// record, late message or old disk can make it succeed.

// probeTimeout allows one read a redirect and a confirmation, between the farthest nodes that still count as live.
const probeTimeout = 3 * time.Second

// Route sends a call to the leader of its key's range, wherever that is, and finishes it within the timeout.
type Route func(c *command.Call, timeout time.Duration)

// SetRoute gives the host the node's router, which in turn needs the host. Until then, no keys count as served.
func (h *Host) SetRoute(route Route) { h.route.Store(&route) }

// ProbeAll finds out whether the directory and every key are served. It calls done on any worker, which must not block.
func (h *Host) ProbeAll(done func(allServed bool)) {
	directory, everyKey := &keyspace.Descriptor{ID: keyspace.DirectoryRange}, &keyspace.Descriptor{}
	h.probe(directory, "", func(_ string, served bool) {
		if !served {
			done(false)
			return
		}
		h.probe(everyKey, "", func(_ string, allServed bool) { done(allServed) })
	})
}

// probe is Host.probe, but runs done in the group's step.
func (g *group) probe(d *keyspace.Descriptor, from string, done func(unserved string, allServed bool)) {
	g.host.probe(d, from, func(unserved string, allServed bool) { g.post(func() { done(unserved, allServed) }) })
}

// AskIfServed reports whether all of a range's keys can be read. It does not block.
func (h *Host) AskIfServed(d *keyspace.Descriptor, done func(isServed bool)) {
	h.probe(d, d.Start, func(_ string, allServed bool) { done(allServed) })
}

// probe reads once from each range that now has any of d's keys, from one key on. It calls done with the first key that
// was not served, unless all were.
func (h *Host) probe(d *keyspace.Descriptor, from string, done func(unserved string, allServed bool)) {
	finish := func(allServed bool) { done(from, allServed) }
	route := h.route.Load()
	if route == nil {
		finish(false)
		return
	}
	call := &command.Call{Request: probeRequest(d, from)}
	call.Caller = command.CallerFunc(func(c *command.Call) {
		if c.Status != command.Done || !c.Results[0].More {
			finish(c.Status == command.Done)
		} else if next, err := carts.DecodeCursor(c.Results[0].Value); err != nil || next.Key <= from {
			finish(false)
		} else {
			h.probe(d, strings.Clone(next.Key), done)
		}
	})
	(*route)(call, probeTimeout)
}

// probeRequest returns a read that finds nothing, and whose answer says where the range that served it ends.
// A listing of carts that begins after the last of their names is such a read, and every release answers it.
func probeRequest(d *keyspace.Descriptor, from string) command.Request {
	if d.IsDirectory() {
		return command.Request{Key: "probe", Commands: []command.Command{{Op: command.Lookup}}}
	}
	afterAll := strings.Repeat("\xff", command.MaxKeyBytes+1)
	key := cmp.Or(from, "\x00") // no key is empty
	return command.Request{Key: key, Commands: []command.Command{{Op: command.CartList, End: d.End, Value: afterAll}}}
}
