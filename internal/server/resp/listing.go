package resp

import (
	"context"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/routing/router"
)

// A listing is a RANGE, a STOCK.HOLDS, or a read of the history.
// It takes many pages, and a range covers keys that it does not name. So to keep
// its place in each key's order it has the pipeline to itself. Otherwise it waits for memory, and goes again, as a Get does.

// A listing of one range has this reply size limit at first. One that proves too large starts again with listingGrowth times as much.
const firstListingBytes, listingGrowth = 4 << 10, 8

func (t *task) lists() bool { return len(t.parts) == 1 && t.parts[0].command.Op.Lists() }

// settlesListing gives a listing its outcome if that needs no call, and reports whether it has.
func (p *pipeline) settlesListing(part *part) bool {
	span := keyspace.Span{Start: part.key, End: part.command.End}
	if !part.command.Op.Spans() {
		span.End = part.key + "\x00"
	}
	if !span.Contains(span.Start) {
		p.finish(part, command.Done, "")
		return true
	}
	for q := range p.queues.all() { // only those with a write of unknown outcome are left
		if span.Contains(q.key) {
			p.finish(part, command.Unavailable, behindUnknown)
			return true
		}
	}
	return false
}

// gathers reports whether a call is a listing, and if so has a goroutine wait for its pages.
func (c *conn) gathers(call *command.Call) bool {
	if !call.Commands[0].Op.Lists() {
		return false
	}
	if read := call.Caller.(*keyQueue).head.task.feed; read != nil { // each poll goes on from the last
		poll := read.cursor.Request(command.FeedSweep, call.Commands[0].N)
		call.Key, call.Commands[0].Value = poll.Key, poll.Commands[0].Value
	}
	go func() {
		ctx, cancel := context.WithTimeout(c.Context, call.Timeout)
		defer cancel()
		router.Gather(c.server.node.Load().Router, call, call.MaxReplyBytes(), ctx.Done())
		call.Finish(call.Status)
	}()
	return true
}

// takeListing is take for a listing.
func (p *pipeline) takeListing(part *part, res *command.Result) bool {
	replyBytes, cutShort := int(part.command.M), res.More && int64(len(res.Items)) < part.command.N
	if part.task.feed != nil { // its cursor goes on from anywhere, so it needs only enough to be worth the round trip
		cutShort = cutShort && res.Needs() > 0 && replyBytes < min(command.MaxPageBytes, p.maxAnswer)
	}
	switch {
	case !cutShort:
		part.result, part.task.valueBytes = *res, min(res.Size(), replyBytes)
		return part.task.feed == nil || p.takePoll(part, res)
	case replyBytes == p.maxAnswer:
		part.task.problem = p.tooLarge("ask for it in pages, with LIMIT")
	default:
		p.markShort(part, min(listingGrowth*max(replyBytes, res.Needs()/2), p.maxAnswer))
		return false
	}
	return true
}
