package router

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
)

const (
	// A Scan begins with one range. Each that it finishes lets it ask widening more at once, up to maxWindow.
	// While its pages are empty, as most are in a sweep of the feed, they cost little and it goes up to maxEmptyWindow.
	widening                  = 7
	maxWindow, maxEmptyWindow = 256, 2048
	// emptySweepWidening is for those of a sweep, each round trip of which makes every event later.
	emptySweepWidening = 63
	// leastPageBytes is the smallest reply size limit with which a page is read ahead.
	leastPageBytes = 2 * itemGuessBytes

	// What FirstReplyBytes allows for a range, for one that is likely to be empty, and for an item.
	emptyRangeGuessBytes = 2 * leastPageBytes
	rangeGuessBytes      = 4 << 10
	itemGuessBytes       = 2 * command.ItemBytes
)

// Source is what a Listing needs of a Router.
type Source interface {
	Locate(*command.Request) *keyspace.Descriptor
	Start(c *command.Call, timeout time.Duration) Ticket
	Cancel(Ticket)
}

// Listing is a command that Lists, read page after page. Unlike a Router, it blocks its caller.
//
// One that Spans ranges reads ahead: it asks for the first pages of the next ranges, as many as its reply size limit
// and its limit on items seem to call for, going by the last few. Each such page has an End of its own, so they never
// overlap, however wrong the Source is about the ranges' bounds.
//
// Each page is linearizable. Together they are not one atomic read, nor read in order, unless they list a key's holds.
// Those are of the last page's moment: a page fails if the holds that came before it have changed.
type Listing struct {
	Source     Source
	Key        string
	Command    command.Command
	Timeout    time.Duration      // for each page
	Credential command.Credential // as in a Call
	Impatient  bool               // likewise
	// Deadline, if set, gives each page its own as it starts.
	Deadline func() time.Duration
	// MaxReplyBytes is the bytes shared by all pages that have yet to be yielded. The caller may lower it by what it keeps.
	MaxReplyBytes int

	asked        []*page // in key order
	askedBytes   int     // the sum of their reply size limits
	window       int     // how many more may be asked for besides the first
	bytes, items int     // of a recent page: the largest, halved for each page since
	begun        bool
	listedHolds  command.HoldsDigest // of the pages that have been yielded
}

type page struct {
	command.Call
	ticket Ticket
	done   chan struct{}
}

// Answer implements command.Caller.
func (p *page) Answer(*command.Call) { close(p.done) }

// Pages yields finished calls in order, up to the limit, the end, or the first that failed or was
// refused. A page that has More and is of a Scan has in Value the key to go on from. Closing
// quit fails the page that is awaited.
func (l *Listing) Pages(quit <-chan struct{}) iter.Seq[*command.Call] {
	return func(yield func(*command.Call) bool) {
		defer l.drop()
		for more := true; more; {
			l.ask()
			p := l.asked[0]
			select {
			case <-p.done:
			case <-quit:
				asked := command.Request{Key: p.Key, Commands: p.Commands} // the router may be writing to the rest
				yield(&command.Call{Request: asked, Reply: command.Reply{Status: command.Unavailable, Reason: unanswered.reason}})
				return
			}
			l.asked[0] = nil
			l.asked, l.askedBytes, l.begun = l.asked[1:], l.askedBytes-int(p.Commands[0].M), true
			l.refuseChangedHolds(p)
			refuseOversized(p)
			more = p.Status == command.Done && p.Results[0].Code == command.OK && l.advance(p)
			more = yield(&p.Call) && more
		}
	}
}

// ask makes sure that the next page is on its way, and reads ahead.
func (l *Listing) ask() {
	free, window := l.MaxReplyBytes-l.askedBytes, l.window
	if l.items > 0 {
		window = min(window, maxWindow-1)
	}
	share := func() int {
		even := free / max(window+1-len(l.asked), 1)
		return min(max(even, 2*l.bytes, leastPageBytes), command.MaxItemBytes)
	}
	start := func(at int, key, end string) {
		replyBytes := max(min(share(), free), 1)
		p := &page{done: make(chan struct{})}
		p.Key, p.Commands, p.Caller, p.Credential = key, []command.Command{l.Command}, p, l.Credential
		if l.Deadline != nil {
			p.Deadline = l.Deadline()
		}
		p.Commands[0].End, p.Commands[0].M = end, int64(replyBytes)
		p.Impatient = l.Impatient
		p.WaitOnOverload = l.begun // or a listing of many pages would never get through an overload
		p.ticket = l.Source.Start(&p.Call, l.Timeout)
		l.asked, l.askedBytes, free = slices.Insert(l.asked, at, p), l.askedBytes+replyBytes, free-replyBytes
	}
	if len(l.asked) == 0 {
		start(0, l.Key, pageEnd(l.Source, l.Key, &l.Command))
	} else if next := l.asked[0].Key; next != l.Key { // the last page met a split, or was as long as a page can be
		start(0, l.Key, next)
	}
	for len(l.asked) <= window && int64(len(l.asked)*l.items) < l.Command.N && share() <= free {
		key := l.asked[len(l.asked)-1].Commands[0].End
		if key == l.Command.End {
			return
		}
		start(len(l.asked), key, pageEnd(l.Source, key, &l.Command))
	}
}

// pageEnd returns where the range at key is believed to end, unless c ends sooner.
func pageEnd(s Source, key string, c *command.Command) string {
	if !c.Op.Spans() {
		return c.End
	}
	d := s.Locate(&command.Request{Key: key, Commands: []command.Command{*c}})
	if d == nil || d.End == "" || c.End != "" && c.End < d.End {
		return c.End
	}
	return d.End
}

// advance moves on past a page, makes its result speak of the whole listing, and reports whether to go on.
func (l *Listing) advance(p *page) bool {
	c, res := &l.Command, &p.Results[0]
	l.bytes, l.items = max(res.Size(), l.bytes/2), max(len(res.Items), l.items/2)
	if c.Op == command.CartScan {
		c.KeepArrival(res)
	}
	filter, _ := c.FeedFilter()         // it has been validated
	res.Items = filter.Apply(res.Items) // the page may be from a leader that knows no filters
	// A read of the history says where to go on by a whole Sweep, and any other by its Key alone.
	next := command.Sweep{Key: res.Value}
	if c.Op.ReadsHistory() {
		next, _ = command.DecodeSweep(res.Value) // whoever makes a cursor of it checks that
	}
	switch end := p.Commands[0].End; {
	case c.Op.Sweeps() && next.To == 0: // it is too soon for another sweep
		return false
	case int64(len(res.Items)) > c.N: // it was asked for before others had used up the limit on items
		// Only a page's first item can be a later part of a change, and that item is kept.
		next.Key, next.After, next.Pairs = res.Items[c.N].Key, command.LogicalTime(res.Items[c.N].N-1), 0
		*res = command.Result{Items: res.Items[:c.N], More: true, Held: res.Held}
	case res.Needs() > 0: // this range needs the reply bytes that those after it have
		l.drop()
	case !res.More && end != c.End:
		res.More, next.Key, next.After = true, end, 0
		more := widening
		if c.Op.Sweeps() && l.items == 0 {
			more = emptySweepWidening
		}
		l.window = min(l.window+more, maxEmptyWindow-1)
	}
	c.N -= int64(len(res.Items))
	if res.Value = next.Key; c.Op.ReadsHistory() {
		res.Value = next.Encode()
		c.Value = res.Value
	}
	switch {
	case c.Op.Spans():
		l.Key, res.More = next.Key, res.More && (c.End == "" || next.Key < c.End)
	case c.Op == command.Holds && res.More:
		l.passHolds(res.Items)
	}
	return res.More && c.N > 0
}

// passHolds has the next page begin after some holds, and vouch for them.
func (l *Listing) passHolds(holds []command.Item) {
	c := &l.Command
	if began, isLaterPage := c.ListingBegan(); !isLaterPage {
		c.ContinueListing(began)
		l.listedHolds = command.NoHolds
	}
	for _, hold := range holds {
		l.listedHolds.Add(hold.Key, hold.N)
		c.ID = hold.Key
	}
}

const holdsChanged = "this key's holds take several pages, and changed while they were read; " +
	"try again, or list at most 5000 at a time, with a limit and the name to go on after"

// refuseChangedHolds fails a later page of a key's holds, unless those before it were still as they were listed.
func (l *Listing) refuseChangedHolds(p *page) {
	if l.Command.Op != command.Holds || p.Status != command.Done || p.Results[0].Code != command.OK {
		return
	}
	if _, isLaterPage := l.Command.ListingBegan(); isLaterPage && p.Results[0].Held != int64(l.listedHolds) {
		p.Reply = command.Reply{Status: command.Unavailable, Reason: holdsChanged}
	}
}

// refuseOversized fails a page that has stopped at an item for which no page has room. To ask again could never help.
// Only a leader of format 11 answers so, since it gives no change in parts.
func refuseOversized(p *page) {
	if p.Status == command.Done && len(p.Results[0].Items) == 0 && p.Results[0].Needs() > command.MaxItemBytes {
		const reason = "a range's leader cannot send one of its changes; upgrade its node"
		p.Reply = command.Reply{Status: command.Unavailable, Reason: reason}
	}
}

// drop gives up what has been read ahead.
func (l *Listing) drop() {
	for _, p := range l.asked {
		l.Source.Cancel(p.ticket)
	}
	l.asked, l.askedBytes, l.window = nil, 0, 0
}

// FirstReplyBytes returns the reply size limit, from least to most, with which to try a listing first. One over many ranges
// needs some for each, if it is to read them at once.
func FirstReplyBytes(s Source, key string, c *command.Command, least, most int) int {
	forItems, forEmptyRanges := min(most, int(min(c.N, int64(most)))*itemGuessBytes), 0
	if c.Op.Sweeps() || c.Op == command.CartScan { // these often pass thousands of ranges for a few items
		forEmptyRanges = min(most, maxEmptyWindow*emptyRangeGuessBytes)
	}
	forItems = min(forItems, maxWindow*rangeGuessBytes)
	replyBytes := least
	for key = pageEnd(s, key, c); key != c.End && replyBytes < max(forItems, forEmptyRanges); key = pageEnd(s, key, c) {
		if replyBytes < forItems {
			replyBytes = min(replyBytes+rangeGuessBytes, forItems)
		} else {
			replyBytes = min(replyBytes+emptyRangeGuessBytes, forEmptyRanges)
		}
	}
	return replyBytes
}

// Gather runs a command that Lists, and gives c one result for all its pages. It stops at the command's
// limit, at the end, or before the item that would take it past maxBytes, whose size it then Needs.
// Unless it reached the end, More is set, and for a Scan, Value is the key to go on from. It returns the key of its last page.
func Gather(s Source, c *command.Call, maxBytes int, quit <-chan struct{}) (reached string) {
	l := Listing{
		Source: s, Key: c.Key, Command: c.Commands[0], Timeout: cmp.Or(c.Timeout, DefaultTimeout),
		Credential: c.Credential, Impatient: c.Impatient, MaxReplyBytes: maxBytes,
	}
	l.Deadline = func() time.Duration { return c.Deadline }
	var items []command.Item
	var newest int64 // see command.ArchiveSweep
	answered := false
	for p := range l.Pages(quit) {
		if p.Status != command.Done && answered && MayStopShort(&c.Commands[0]) {
			break
		}
		c.Reply, reached, answered = p.Reply, p.Key, true
		if p.Status != command.Done {
			break
		}
		res := &c.Results[0]
		for i := range res.Items {
			l.MaxReplyBytes -= res.Items[i].Size()
		}
		items = append(items, res.Items...)
		if res.Items = items; l.Command.Op == command.ArchiveSweep {
			newest = max(newest, res.Held)
			res.Held = newest
		}
		if res.Needs() > l.MaxReplyBytes {
			break
		}
	}
	return reached
}

// MayStopShort reports whether the pages that came before a failure are an answer to c. They are for a sweep, whose
// reader thus makes progress however long the whole would take. But a reader's first sweep must reach every range.
func MayStopShort(c *command.Command) bool {
	s, _ := command.DecodeSweep(c.Value)
	return c.Op.Sweeps() && s.From != 0
}
