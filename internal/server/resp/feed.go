package resp

import (
	"cmp"
	"math"
	"strings"
	"time"

	"github.com/tidwall/redcon"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/routing/router"
	"github.com/larchkv/larch/internal/sys/rawconn"
)

// feedRead is what a FEED.START or a FEED.READ has besides its command, which is a listing.
//
// A read that waits for events is one poll after another. Each claims memory and has a deadline as any listing does.
// Between two the read rests in its key's queue, with no call out and no memory for a reply.
type feedRead struct {
	cursor    command.Cursor
	filter    command.FeedFilter
	waitEnds  time.Time
	pollAt    time.Time // when the next poll may go, or zero before the first has been answered
	restBytes int       // of the task's bytes, those that are not for a reply
}

// parseNumbers reads pairs of an option's name and a number. Each must be one of those given, and come once.
func parseNumbers(options []string, into map[string]*int64) (err error) {
	for ; len(options) > 0 && err == nil; options = options[2:] {
		name := strings.ToUpper(options[0][:min(len(options[0]), longestVerb)])
		if into[name] == nil || len(options) < 2 {
			return errSyntax
		}
		*into[name], err = integer(options[1], name)
		delete(into, name)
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
	limit, waitMillis, level := int64(command.DefaultFeedLimit), int64(0), int64(0)
	options := args[1:]
	badOption := parseNumbers(options, map[string]*int64{"LIMIT": &limit, "WAIT": &waitMillis, "CROSSES": &level})
	cursor, badCursor := command.ParseCursor(args[0])
	wait, badWait := command.FeedWait(waitMillis)
	filter, badLevel := command.Crosses(level)
	if err := cmp.Or(badOption, badCursor, badWait, badLevel); err != nil {
		return err
	}
	if !containsFold(options, "CROSSES") {
		filter = command.FeedFilter{}
	}
	t.addFeedRead(feedRead{cursor: cursor, filter: filter, waitEnds: time.Now().Add(wait)}, limit)
	return nil
}

func (t *task) addFeedRead(read feedRead, limit int64) {
	q := read.cursor.FeedRequest(limit, read.filter)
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

// cutWaitShort ends the wait of a read of the feed that must not go on waiting. It precedes each turn's claims.
func (c *conn) cutWaitShort() {
	p := &c.pipeline
	if p.head == nil || p.head.feed == nil {
		return
	}
	read := p.head.feed
	switch {
	case c.draining(): // the wait would hold up a stop
		read.waitEnds = time.Time{}
	case c.next != nil && (c.next.isUrgent() || c.hasInputBehindNext()):
		// An urgent write is behind the read, or may be. Readers that share a connection would spin if they did not
		// wait at all.
		read.waitEnds = earlier(read.waitEnds, p.head.arrived.Add(router.FeedPollPeriod))
	}
}

// isUrgent reports whether t is a write that a long wait could harm: the hold that it needs could expire, or its
// library could give up and resend it, though it has no id.
func (t *task) isUrgent() bool {
	if !t.writes() {
		return false
	}
	op := t.parts[0].command.Op
	needsLiveHold := op == command.Commit || op == command.Extend || op.Cart()
	return needsLiveHold || op.Plain()
}

func (c *conn) hasInputBehindNext() bool {
	return c.parser.midCommand() || c.spool.any() || rawconn.Unread(c.Socket) > 0
}

// takePoll takes a poll's result, and reports whether that is the answer. Otherwise the read rests.
func (p *pipeline) takePoll(part *part, res *command.Result) bool {
	t, read := part.task, part.task.feed
	if res.Code != command.OK {
		return true
	}
	next, err := read.cursor.Next(res)
	if err != nil {
		t.problem = tryAgain + err.Error()
		return true
	}
	if read.cursor = next; len(res.Items) > 0 || !p.now.Before(read.waitEnds) {
		return true
	}
	if t.claimed { // otherwise any claim is that of an earlier reply
		p.reply.Release()
		p.reply = nil
	}
	p.account.Release(t.bytes - read.restBytes)
	p.bytes, t.bytes = p.bytes-t.bytes+read.restBytes, read.restBytes
	t.valueBytes, read.pollAt = 0, p.now.Add(router.FeedPollPeriod)
	p.movedAt = p.now // so the wait counts neither against the read, nor against the commands behind it
	p.markShort(part, int(part.command.M))
	return false
}

// rests reports whether t is a read of the feed whose next poll is not due yet. The end of its wait brings a last one.
func (p *pipeline) rests(t *task) bool {
	if t.feed == nil {
		return false
	}
	until := earlier(t.feed.pollAt, t.feed.waitEnds)
	if !p.now.Before(until) {
		return false
	}
	p.wakeBy(until)
	return true
}

func renderCursor(b []byte, t *task) []byte {
	return redcon.AppendBulkString(b, t.feed.cursor.String())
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
