package sim

import (
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/harness/check"
	"github.com/larchkv/larch/internal/harness/sim/cluster"
)

// feedLagLimit is the promise of how soon a healthy cluster's feed has a change.
const feedLagLimit = 3 * time.Second

// followsFeed reports whether a seed has a reader of the feed. The others leave their idle ranges without entries.
func followsFeed(seed uint64) bool { return seed%4 != 0 }

// feedReader follows the feed of all keys, in pages of random sizes, and checks each event.
type feedReader struct {
	*cluster.Cluster
	client *cluster.Client
	first  command.Cursor // as it was started; zero until then
	cursor command.Cursor
	counts check.Feed
	// resting is set to let the ranges come to rest, which they never do while each sweep gives them an entry.
	resting bool
	// mayBeTrimmed says that some node has lacked the room for its history.
	mayBeTrimmed bool
}

// followFeed starts a reader on a cluster that has no keys yet.
func followFeed(c *cluster.Cluster) *feedReader {
	f := &feedReader{Cluster: c, client: c.NewClient()}
	f.counts.FromEmpty = true
	f.read()
	f.watchRoom()
	c.Require("the feed starts", recoveryLimit, func() bool { return f.first.From != 0 })
	return f
}

func (f *feedReader) watchRoom() {
	f.noteRoom()
	f.After(100*time.Millisecond, f.watchRoom)
}

func (f *feedReader) noteRoom() {
	for _, m := range f.Machines {
		// A process can lack the room, trim, and die between two looks.
		f.mayBeTrimmed = f.mayBeTrimmed || m.Events[observe.HistoryShortened] > 0
		if m.Member() != nil {
			window := m.Member().Host.History().OwnWindow()
			f.mayBeTrimmed = f.mayBeTrimmed || window < directory.DefaultHistoryWindow
		}
	}
}

func (f *feedReader) read() {
	if f.resting {
		f.After(100*time.Millisecond, f.read)
		return
	}
	limit := int64(command.DefaultFeedLimit)
	if f.Chance(0.5) {
		limit = 1 + f.Int64N(8)
	}
	f.client.Submit([]*command.Call{{Request: f.cursor.Request(command.FeedSweep, limit), Caller: f}})
}

// Answer implements command.Caller.
func (f *feedReader) Answer(call *command.Call) {
	pause := 100 * time.Millisecond
	switch {
	case f.resting, call.Status != command.Done:
	case call.Results[0].Code == command.Trimmed:
		if f.noteRoom(); !f.mayBeTrimmed && !f.hasNewLineage() {
			f.Failf("the cursor %+v was trimmed without need", f.cursor)
		}
		f.first, f.cursor, f.counts = command.Cursor{}, command.Cursor{}, check.Feed{}
	default:
		if f.take(&call.Results[0]); f.cursor.To != 0 {
			pause = 0
		}
	}
	f.After(pause, f.read)
}

func (f *feedReader) hasNewLineage() bool {
	for _, m := range f.Machines {
		if m.Member() != nil && m.Member().Lineage != 0 {
			return true
		}
	}
	return false
}

func (f *feedReader) take(page *command.Result) {
	next, err := f.cursor.Next(page)
	for i := 0; i < len(page.Items) && err == nil; i++ {
		err = f.counts.Take(page.Items[i].Event())
	}
	if err != nil {
		f.Failf("the feed, at %+v: %w", f.cursor, err)
	}
	if f.cursor = next; f.first.From == 0 && next.To == 0 {
		f.first = next
	}
}

// finish is for a healthy cluster whose counts stand still. The events must soon add up to those counts. And they must
// be as many as one more sweep finds for the whole time, or some range has written behind the cursor.
func (f *feedReader) finish() {
	f.resting = false
	latest := f.cursor.To
	for range 2 { // the first may have begun long ago
		latest = max(latest, f.cursor.From)
		f.Require("the feed catches up", recoveryLimit, func() bool { return f.cursor.From > latest })
	}
	f.Run(feedLagLimit)
	f.Require("a sweep ends", recoveryLimit, func() bool { return f.cursor.To == 0 && f.first.From != 0 })
	f.resting = true
	if err := f.counts.AddsUpTo(f.scan()); err != nil && f.Failure() == nil {
		f.Failf("the feed does not add up: %w", err)
	}
	again, events := f.first, 0
	for again.To = f.cursor.From; again.To != 0 && f.Failure() == nil; {
		page := f.ask(again.Request(command.FeedSweep, command.MaxPageItems))
		if page.Code == command.Trimmed && f.mayBeTrimmed {
			return
		}
		events += len(page.Items)
		again, _ = again.Next(&page)
	}
	if events != f.counts.Count && f.Failure() == nil {
		f.Failf("the reader has had %d events, and the ranges have %d for the same time", f.counts.Count, events)
	}
}

func (f *feedReader) scan() (rows []command.Item) {
	scan := []command.Command{{Op: command.Scan, N: command.MaxPageItems}}
	for page := (command.Result{More: true}); page.More; rows = append(rows, page.Items...) {
		page = f.ask(command.Request{Key: page.Value, Commands: scan})
	}
	return rows
}

// ask repeats a read until it is answered.
func (f *feedReader) ask(q command.Request) (result command.Result) {
	answered := false
	var send func()
	send = func() {
		f.client.Submit([]*command.Call{{Request: q, Caller: command.CallerFunc(func(call *command.Call) {
			if answered = call.Status == command.Done; answered {
				result = call.Results[0]
			} else {
				f.After(100*time.Millisecond, send)
			}
		})}})
	}
	send()
	f.Require("a healthy cluster answers the feed's reader", recoveryLimit, func() bool { return answered })
	return result
}
