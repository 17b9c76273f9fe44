package resp

import (
	"context"
	"errors"
	"math"
	"strings"
	"time"

	"github.com/tidwall/redcon"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/routing/router"
)

// feedRead is what a FEED.START or a FEED.READ has besides its command, which is a listing.
type feedRead struct {
	cursor command.Cursor
	wait   time.Duration
}

// parseNumbers reads pairs of an option's name and a number. Each must be one of those given.
func parseNumbers(options []string, into map[string]*int64) (err error) {
	for ; len(options) > 0 && err == nil; options = options[2:] {
		name := strings.ToUpper(options[0][:min(len(options[0]), longestVerb)])
		if into[name] == nil || len(options) < 2 {
			return errSyntax
		}
		*into[name], err = integer(options[1], name)
	}
	return err
}

func parseHistory(t *task, args []string) error {
	after, limit := int64(0), int64(math.MaxInt64)
	err := parseNumbers(args[1:], map[string]*int64{"AFTER": &after, "LIMIT": &limit})
	t.add(args[0], command.HistoryAfter(command.LogicalTime(after), limit))
	return err
}

func parseFeedStart(t *task, args []string) error {
	span := keyspace.Span{Start: own(args[0]), End: own(args[1])}
	t.addFeedRead(feedRead{cursor: command.Cursor{Span: span}}, command.DefaultFeedLimit)
	return nil
}

func parseFeedRead(t *task, args []string) error {
	limit, waitMillis := int64(command.DefaultFeedLimit), int64(0)
	if err := parseNumbers(args[1:], map[string]*int64{"LIMIT": &limit, "WAIT": &waitMillis}); err != nil {
		return err
	}
	cursor, err := command.ParseCursor(args[0])
	if err != nil {
		return err
	}
	wait, err := command.FeedWait(waitMillis)
	t.addFeedRead(feedRead{cursor, wait}, limit)
	return err
}

func (t *task) addFeedRead(read feedRead, limit int64) {
	q := read.cursor.Request(command.FeedSweep, limit)
	t.feed = &read
	t.add(q.Key, q.Commands[0])
}

// lowestKey returns the first key that one of the task's parts may reach, by which a token must be judged. A read of
// the feed begins where its cursor stands, but if it waits, its next sweep goes back to the start of the cursor's span.
func (t *task) lowestKey(p *part) string {
	if t.feed != nil {
		return t.feed.cursor.Start
	}
	return p.key
}

// allowForWait keeps the time that a read of the feed may wait from counting against it, or against the commands behind
// it. On a hurried connection it does not wait, or the client might time out and send a write again.
func (p *pipeline) allowForWait(q *keyQueue) {
	switch read := q.head.task.feed; {
	case read == nil || read.wait == 0:
	case p.hurried:
		read.wait = 0
	default:
		q.due, p.movedAt = q.due.Add(read.wait), p.now.Add(read.wait)
		p.lastDue = later(p.lastDue, q.due)
	}
}

var errUnanswered = errors.New("the call has no result")

// readFeed is gather for a read of the feed. It leaves the next cursor as the Value of the result.
func (c *conn) readFeed(call *command.Call, read feedRead) {
	waiting, endWait := context.WithCancel(c.Context)
	defer endWait()
	defer context.AfterFunc(c.server.drainBegun, endWait)() // or the reader would hold up its node's stop
	asked := call.Commands[0]
	_, next, err := router.AwaitEvents(read.cursor, read.wait, waiting.Done(),
		func(cursor command.Cursor) (command.Result, error) {
			poll := command.Call{Request: cursor.Request(asked.Op, asked.N), Timeout: call.Timeout}
			poll.Credential, poll.Commands[0].M = call.Credential, asked.M
			c.gather(&poll)
			if call.Reply = poll.Reply; poll.Status != command.Done {
				return command.Result{}, errUnanswered
			}
			return poll.Results[0], nil
		})
	if err == nil {
		call.Results[0].Value = next.String()
	} else if call.Status == command.Done {
		call.Status, call.Reason = command.Unavailable, err.Error()
	}
}

func renderCursor(b []byte, t *task) []byte {
	return redcon.AppendBulkString(b, t.parts[0].result.Value)
}

func renderFeed(b []byte, t *task) []byte {
	return renderEvents(renderCursor(redcon.AppendArray(b, 2), t), t)
}

func renderEvents(b []byte, t *task) []byte {
	const fields = 10
	items := t.parts[0].result.Items
	b = redcon.AppendArray(b, len(items))
	for i := range items {
		e := items[i].Event()
		b = redcon.AppendBulkString(redcon.AppendArray(b, fields), e.Key)
		b = redcon.AppendInt(redcon.AppendInt(b, int64(e.Time)), e.WallMillis)
		b = appendTexts(b, e.Kind.String(), e.ID)
		for _, n := range [...]int64{e.OnHandDelta, e.HeldDelta, e.OnHand, e.Held, e.Shortfall} {
			b = redcon.AppendInt(b, n)
		}
	}
	return b
}
