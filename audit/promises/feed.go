//go:build linux

package main

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/redis/go-redis/v9"
)

// This file follows the feed through a trial of carts, and judges it against what the callers were answered.

// An Event is one change of a count, without its wall time.
type Event struct {
	key, kind, id                                         string
	time, onHandDelta, heldDelta, onHand, held, shortfall int64
}

func eventsOf(list any) (events []Event) {
	for _, item := range list.([]any) {
		fields := item.([]any)
		number := func(i int) int64 { return num(fmt.Sprint(fields[i])) }
		events = append(events, Event{
			key: fields[0].(string), time: number(1), kind: fields[3].(string), id: fields[4].(string),
			onHandDelta: number(5), heldDelta: number(6), onHand: number(7), held: number(8), shortfall: number(9),
		})
	}
	return events
}

// A Page is one reply to FEED.READ.
type Page struct {
	next   string
	events []Event
	err    error
}

// A Reading is what a cursor gave, until it was trimmed or the trial ended.
type Reading struct {
	events  map[string][]Event
	trimmed bool
}

// A Stretch is all that was read from the cursor of one FEED.START.
type Stretch struct {
	from time.Duration // when FEED.START was answered
	Reading
	crossings []*Crossings
}

// askInFull sends one command on a new connection. Unlike ask, it shortens nothing, so cursors stay whole.
func (n *Node) askInFull(words ...any) (any, error) {
	c := redis.NewClient(&redis.Options{Addr: n.addr(1), MaxRetries: -1, ReadTimeout: answerWithin})
	defer c.Close()
	return c.Do(context.Background(), words...).Result()
}

func (n *Node) readFeed(cursor string, options ...any) Page {
	reply, err := n.askInFull(append([]any{"FEED.READ", cursor}, options...)...)
	if err != nil {
		return Page{err: err}
	}
	return Page{next: reply.([]any)[0].(string), events: eventsOf(reply.([]any)[1])}
}

// idleFeedPause follows a read that gave no events.
const idleFeedPause = 30 * time.Millisecond

// follow reads page after page, until the cursor is trimmed, or the trial is ending and the feed has run dry.
func (s *Shop) follow(cursor string, ending *atomic.Bool, read func(cursor string) Page) Reading {
	reading := Reading{events: map[string][]Event{}}
	for lastNews := now(); now() < lastNews+5*time.Second && !s.closing.Load(); {
		page := read(cursor)
		if page.err == nil {
			cursor = page.next
		} else if reading.trimmed = strings.Contains(page.err.Error(), "TRIMMED"); reading.trimmed {
			s.judge("P66", "feed/trimmed-with-room", s.diskWasFull.Load(), "at %v: %v", now(), page.err)
			break
		}
		for _, e := range page.events {
			reading.events[e.key] = append(reading.events[e.key], e)
		}
		if page.events != nil || !ending.Load() {
			lastNews = now()
		}
		if page.events == nil {
			time.Sleep(idleFeedPause)
		}
	}
	return reading
}

// followFeed reads the whole feed, through any node and in pages of any size, and its crossings too. The function that
// it returns waits for the feed's end, and gives all that was read.
func (s *Shop) followFeed() (finish func() []Stretch) {
	r := rand.New(rand.NewPCG(s.r.Uint64(), 0))
	var stretches []Stretch
	var ending atomic.Bool
	var readers sync.WaitGroup
	start := func() (cursor string) {
		soon(time.Hour, func() bool {
			reply, err := pick(r, s.all()...).askInFull("FEED.START", "", "")
			cursor, _ = reply.(string)
			return err == nil || s.closing.Load()
		})
		stretch := Stretch{from: now()}
		for _, level := range crossedLevels {
			c, own := &Crossings{level: level}, rand.New(rand.NewPCG(r.Uint64(), 0))
			read := func(cursor string) Page { return s.readCrossings(own, cursor, level) }
			readers.Go(func() { c.Reading = s.follow(cursor, &ending, read) })
			stretch.crossings = append(stretch.crossings, c)
		}
		stretches = append(stretches, stretch)
		return cursor
	}
	read := func(cursor string) Page {
		return pick(r, s.all()...).readFeed(cursor, "LIMIT", pick(r, 1, 7, 1000, 1000), "WAIT", pick(r, 0, 300))
	}
	first := start()
	readers.Go(func() {
		for cursor := first; ; cursor = start() {
			last := &stretches[len(stretches)-1]
			if last.Reading = s.follow(cursor, &ending, read); !last.trimmed {
				return
			}
			say("   the feed was trimmed")
			time.Sleep(idleFeedPause)
		}
	})
	return func() []Stretch { ending.Store(true); readers.Wait(); return stretches }
}

// compareHistories requires that STOCK.HISTORY gives the scarce products the events that the feed gave them.
func (s *Shop) compareHistories(last Stretch) {
	for i := range products {
		fed := last.events[product(i)]
		for len(fed) > 1 {
			reply, err := pick(s.r, s.all()...).askInFull("STOCK.HISTORY", product(i), "AFTER", fed[0].time, "LIMIT", 500)
			s.need("history-refused", err == nil, product(i), err)
			want := fed[1:min(len(fed), 501)]
			s.judge("P66", "feed/history-differs", slices.Equal(eventsOf(reply), want), "after %+v", fed[0])
			fed = fed[len(want):]
		}
	}
}

// checkFeed requires that each key's events lead, step by step, from nothing to its final counts. A trimmed cursor
// leaves a gap before the next stretch, and nowhere else.
func (r *Record) checkFeed(t *Takings, stretches []Stretch) {
	r.checkSafetyStock(t, stretches)
	for i, stretch := range stretches {
		r.checkCrossings(stretch)
		for _, events := range stretch.events {
			var before Event
			for j, e := range events {
				follows := e.time > before.time &&
					e.onHand == before.onHand+e.onHandDelta && e.held == before.held+e.heldDelta
				afterGap := i > 0 && j == 0
				r.judge("P66", "feed/broken-chain", follows || afterGap, "%+v after %+v", e, before)
				before = e
			}
		}
	}
	last := stretches[len(stretches)-1]
	for key, final := range t.Final {
		var e Event
		if events := last.events[key]; events != nil {
			e = events[len(events)-1]
		} else if len(stretches) > 1 {
			continue
		}
		counts := fmt.Sprint([]int64{e.onHand, e.held, e.shortfall})
		r.judge("P66", "feed/ends-elsewhere", counts == final, "%s is %s after %+v", key, final, e)
	}
	r.checkCauses(t, last)
}

// checkCauses requires that each delivery, cart and transfer which began within the stretch has its own events there.
func (r *Record) checkCauses(t *Takings, stretch Stretch) {
	additions, lines := map[[2]string][]Event{}, map[string]Basket{}
	for key, events := range stretch.events {
		for _, e := range events {
			if e.kind == "add" {
				additions[[2]string{key, e.id}] = append(additions[[2]string{key, e.id}], e)
			} else if !scarce(key) { // a shortfall would take from what a cart releases
				if lines[e.id] == nil {
					lines[e.id] = Basket{}
				}
				lines[e.id][key] += e.onHandDelta
			}
		}
	}
	for name, ops := range t.Ops {
		early, want := map[string]bool{}, Basket{}
		for _, o := range ops {
			early[o.name()] = early[o.name()] || o.Call < stretch.from
		}
		for _, o := range ops {
			if events := additions[[2]string{name, o.name()}]; o.is("STOCK.ADD") && o.answered() && !early[o.name()] {
				once := len(events) == 1 && integer(events[0].onHand) == o.Reply
				r.judge("P66", "feed/not-one-event", once, "%v has %+v", o, events)
			}
		}
		transfer := ops[0].is("STOCK.ADJUST")
		if want.add(soldBy(ops), -1); transfer && t.Final[receipt(name)] != "[0 0 0]" {
			want = ops[0].basket()
		}
		maps.DeleteFunc(want, func(key string, _ int64) bool { return scarce(key) })
		if (transfer || ops[0].onCart()) && !early[""] {
			same := lines[name].String() == want.String()
			r.judge("P66", "feed/lines-differ", same, "%v, not %v:%s", lines[name], want, story(ops))
		}
	}
}
