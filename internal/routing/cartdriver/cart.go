package cartdriver

import (
	"fmt"
	"slices"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/roundtrip"
	"github.com/larchkv/larch/internal/statemachine/carts"
)

// maxWait is how long a call waits for a cart before its router is told to ask again. A router avoids a node that has owed
// it an answer for 400 ms, and has said nothing. A step in another region takes a trip there, and one to its majority.
var maxWait = roundtrip.Wait{Near: 200 * time.Millisecond, Trips: 2}

// A cart takes about cartBytes in memory, and itemBytes for each line, besides its encoding and its keys.
const cartBytes, itemBytes = 400, 96

// cart is a record that is not settled, and how far its step has got.
type cart struct {
	led      *ledRange
	name     string
	record   carts.Record // its Step is zero once the cart has been dropped
	note     carts.Note   // the replies to that step so far
	silent   int          // how many of the owed lines have yet to reply
	parked   int          // how many of its errands are in stalls
	later    *laterKeys   // of the record's Change, or nil
	attempts attempts     // likewise
	bytes    int64
	waiters  []waiter // oldest first
	place    int      // in Driver.awaited, if there are waiters

	oneWaiter [1]waiter
	someItems [4]carts.Item
}

// waiter is a call whose Status says how it ends if the cart does not settle in time.
type waiter struct {
	call  *command.Call
	until time.Duration
}

// follow brings the driver's copy of a cart up to date, and begins the work of a step that is new to it.
func (d *Driver) follow(led *ledRange, u *carts.Update) {
	record := &d.ahead
	if err := record.Decode(u.Key, u.Record); err != nil {
		panic(fmt.Sprintf("r%d: the update of cart %q: %v", led.id, u.Key, err))
	}
	c := led.carts[u.Key]
	if record.Settled() {
		if u.Waiter != nil {
			panic(fmt.Sprintf("r%d: a call waits for cart %q, which is settled", led.id, u.Key))
		}
		if c != nil {
			d.answerWaiters(c, record)
			d.drop(c)
		}
		return
	}
	if c == nil {
		c = &cart{led: led, name: u.Key}
		c.waiters, c.record.Items = c.oneWaiter[:0], c.someItems[:0]
		led.carts[c.name] = c
	}
	if u.Waiter != nil {
		d.addWaiter(c, u.Waiter)
	}
	if record.Step != c.record.Step {
		bytes := cartBytes + len(u.Key) + len(u.Record)
		for i := range record.Items {
			bytes += itemBytes + len(record.Items[i].Key)
		}
		d.beginStep(c, record, int64(bytes))
	}
}

func (d *Driver) beginStep(c *cart, record *carts.Record, bytes int64) {
	d.account(c, bytes, 0)
	d.owedLines.Add(int64(record.Awaited() - c.record.Awaited()))
	if record.Change != c.record.Change {
		c.attempts = attempts{beganAt: d.now}
	}
	copyRecord(&c.record, record)
	c.note, c.silent = carts.Note{Step: record.Step}, record.Awaited()
	for i := range record.Items {
		if record.Items[i].Awaited() {
			d.sender.add(errand{cart: c, step: record.Step, place: i})
		}
	}
	if c.later != nil && (c.later.change != record.Change || record.IsYielding()) { // a rival may have emptied those keys
		c.later = nil
	}
	if record.IsYielding() && c.silent == 0 { // all its units were in its own range
		d.recheck(c, false)
	}
	if record.Plan != "" {
		d.readLaterKeys(c)
	}
}

// account sets a cart's size and the count of its parked errands, which says towards which share of memory it counts.
func (d *Driver) account(c *cart, bytes int64, parked int) {
	add := func(bytes int64) {
		if c.parked > 0 {
			d.stalls.bytes += bytes
		} else if bytes != 0 {
			d.bytes.Add(bytes)
		}
	}
	add(-c.bytes)
	c.bytes, c.parked = bytes, parked
	add(c.bytes)
}

// idle reports whether there is a cart, for which no caller waits, and all of whose silent lines are in stalls.
func (c *cart) idle() bool { return c != nil && len(c.waiters) == 0 && c.parked >= c.silent }

func copyRecord(to, from *carts.Record) {
	items := append(to.Items[:0], from.Items...)
	*to = *from
	to.Items = items
}

// hear takes a line's reply to the cart's step. After the last, it sends the note. If that is sure to settle the
// record, the callers need not wait for it: whoever leads the range next would hear the same from the lines.
func (d *Driver) hear(c *cart, place int, reply carts.Reply) {
	if reply.Time <= c.record.Step {
		panic(fmt.Sprintf("cart %q: step %d has the reply %+v, which is no later", c.name, c.record.Step, reply))
	}
	c.note.Add(place, reply)
	if c.silent--; c.silent != 0 {
		return
	}
	if c.record.IsYielding() {
		d.recheck(c, false)
		return
	}
	if c.later != nil {
		c.note.Empty = c.later.empty
	}
	d.sender.add(errand{cart: c, step: c.record.Step, place: theNote})
	if c.note.Foregone() && len(c.waiters) > 0 {
		copyRecord(&d.ahead, &c.record)
		d.ahead.Take(&c.note, carts.Moment{Time: c.note.Latest + 1})
		if d.ahead.Settled() {
			d.answerWaiters(c, &d.ahead)
		}
	}
}

func (d *Driver) addWaiter(c *cart, call *command.Call) {
	if len(c.waiters) == 0 {
		c.place, d.awaited = len(d.awaited), append(d.awaited, c)
	}
	c.waiters = append(c.waiters, waiter{call, d.now + d.longestWait})
}

// answerWaiters gives the calls that a record has accepted their answers, now that it is settled.
// Those that it had blocked are told to ask again.
func (d *Driver) answerWaiters(c *cart, settled *carts.Record) {
	for _, w := range c.waiters {
		if accepted := w.call.Status == command.Unknown; accepted {
			carts.Answer(w.call, settled.Outcome(w.call.Commands[0].Op))
		}
	}
	d.dismiss(c, len(c.waiters))
}

// dismiss hands back a cart's oldest waiters as they are.
func (d *Driver) dismiss(c *cart, count int) {
	if count == 0 {
		return
	}
	for _, w := range c.waiters[:count] {
		d.answers = append(d.answers, w.call)
	}
	if c.waiters = slices.Delete(c.waiters, 0, count); len(c.waiters) == 0 {
		last := len(d.awaited) - 1
		d.awaited[last].place = c.place
		d.awaited[c.place] = d.awaited[last]
		d.awaited = slices.Delete(d.awaited, last, last+1)
	}
}

func (d *Driver) dismissOverdueWaiters() {
	// Backwards, because a cart that leaves is replaced by the last one.
	for i := len(d.awaited) - 1; i >= 0; i-- {
		c, overdue := d.awaited[i], 0
		for overdue < len(c.waiters) && c.waiters[overdue].until <= d.now {
			overdue++
		}
		d.dismiss(c, overdue)
	}
}

// drop forgets a cart. The errands that it still has are no longer wanted.
func (d *Driver) drop(c *cart) {
	d.dismiss(c, len(c.waiters))
	d.account(c, 0, 0)
	d.owedLines.Add(-int64(c.record.Awaited()))
	delete(c.led.carts, c.name)
	c.record.Step = 0
}
