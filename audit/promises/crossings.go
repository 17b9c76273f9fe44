//go:build linux

package main

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	pb "github.com/larchkv/larch/proto"
)

// This file reads the feed with CROSSES in the three ways, and judges that by what the same cursor gave without.

// crossedLevels are "sold out", and one at which safety stock stops orders.
var crossedLevels = []int64{0, 2}

// Crossings is what a stretch's first cursor gave with CROSSES.
type Crossings struct {
	level int64
	Reading
}

func (e Event) crosses(level int64) bool {
	after := e.onHand - e.held
	before := after - e.onHandDelta + e.heldDelta
	return (before > level) != (after > level)
}

// readCrossings reads one page, in any way and through any node.
func (s *Shop) readCrossings(r *rand.Rand, cursor string, level int64) (page Page) {
	n, limit, waitMillis := pick(r, s.all()...), pick(r, 1, 7, 1000, 1000), pick(r, 0, 300)
	ctx, cancel := context.WithTimeout(context.Background(), answerWithin)
	defer cancel()
	switch r.IntN(3) {
	case 0:
		next, events, err := s.client.FeedCrossings(ctx, cursor, level, limit, time.Duration(waitMillis)*time.Millisecond)
		page = Page{next: next, err: err}
		for _, e := range events {
			page.events = append(page.events,
				Event{e.Key, e.Kind, e.ID, e.Time, e.OnHandDelta, e.HeldDelta, e.OnHand, e.Held, e.Shortfall})
		}
	case 1:
		request := &pb.FeedCrossingsRequest{Cursor: cursor, Level: level, Limit: int64(limit), WaitMs: int64(waitMillis)}
		reply, err := n.grpc.FeedCrossings(ctx, request)
		page = Page{next: reply.GetCursor(), err: err}
		for _, e := range reply.GetEvents() {
			kind := strings.ToLower(e.Kind.String())
			page.events = append(page.events,
				Event{string(e.Key), kind, string(e.Id), e.Time, e.OnHandDelta, e.HeldDelta, e.OnHand, e.Held, e.Shortfall})
		}
	default:
		page = n.readFeed(cursor, "LIMIT", limit, "WAIT", waitMillis, "CROSSES", level)
	}
	s.judge("P75", "crosses/over-limit", len(page.events) <= limit, "%d events of %d", len(page.events), limit)
	return page
}

// checkCrossings requires that each key's crossings are exactly those of its events that cross the level.
// A reader that was trimmed may lack the last of them, and no others.
func (r *Record) checkCrossings(stretch Stretch) {
	for _, c := range stretch.crossings {
		keys := Basket{}
		for _, events := range []map[string][]Event{stretch.events, c.events} {
			for key := range events {
				keys[key] = 0
			}
		}
		passesNot := func(e Event) bool { return !e.crosses(c.level) }
		for key := range keys {
			got, want := c.events[key], slices.DeleteFunc(slices.Clone(stretch.events[key]), passesNot)
			if len(got)+len(want) == 0 {
				continue
			}
			same := 0
			for same < min(len(got), len(want)) && got[same] == want[same] {
				same++
			}
			gotRest, wantRest := got[same:], want[same:]
			agree := len(gotRest) == 0 && (len(wantRest) == 0 || c.trimmed) ||
				len(wantRest) == 0 && stretch.trimmed && !slices.ContainsFunc(gotRest, passesNot)
			r.judge("P75", "crosses/differs", agree, "at level %d, after %d events of %s come %+v, and not %+v",
				c.level, same, key, gotRest[:min(len(gotRest), 2)], wantRest[:min(len(wantRest), 2)])
		}
	}
}
