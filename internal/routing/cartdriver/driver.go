// Package cartdriver finishes what the carts of a node's ranges have begun, whether or not their callers come back.
//
// A node has one Driver. For each range that the node leads, it sends the writes that records owe their lines, puts
// the replies in the record's log, answers the callers who wait for that, and has carts expire when they are due.
// Package carts has the protocol.
//
// A Driver decides nothing, and knows nothing that the ranges do not. A new leader finds its work by a survey of the
// range, and an old one that is still at work does no harm. Of the open carts it has in memory only those that owe
// something, and those that expire soon. It has one worker and one timer, however many carts there are.
package cartdriver

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/statemachine/carts"
)

// tickPeriod is the grain of the timer. What falls due within one period is sent at once, so it is short enough
// for the expiries of a busy node to take its apply workers about a millisecond.
const tickPeriod = 10 * time.Millisecond

// Router takes commands to their ranges' leaders. It is router.Router.
type Router interface {
	command.Submitter
	Locate(*command.Request) *keyspace.Descriptor
}

// Config is what a Driver needs.
type Config struct {
	Runtime sched.Runtime
	Workers sched.Pool
	Router  Router
	// Backlogged is router.Router's, or nil.
	Backlogged func(cart *command.Command) bool
	// RoundTrip returns that to the farthest neighbour. It must not block.
	RoundTrip func() time.Duration
	// MaxBytes is the memory of unsettled carts at which new ones are refused. Expiries wait at half of it.
	// Endings are refused at twice as much. Stalled carts, appointments and dockets may each take as much again.
	MaxBytes int64
}

// Driver is a node's driver. Any goroutine may call its methods, and they never block.
type Driver struct {
	// Refusals counts those that the driver has given to callers who waited for their carts.
	Refusals command.Refusals

	cfg    Config
	serial *sched.Serial

	mu    sync.Mutex
	inbox inbox
	// tallies are those of the ranges that are led. A change of one does not wake the worker.
	tallies map[keyspace.RangeID]carts.Tally

	// The worker writes these, and any goroutine may read them.
	bytes, owedLines atomic.Int64

	// These belong to the worker.
	now         time.Duration
	longestWait time.Duration // maxWait, as of the last tick
	spare       inbox
	ranges      map[keyspace.RangeID]*ledRange
	awaited     []*cart // those that have waiters
	answers     []*command.Call
	agenda      agenda
	docketBytes int64 // of all the ranges
	sender      sender
	keyReads    int // that the router has
	stalls      stalls
	tickAt      time.Duration // when the timer is next due, or zero
	tickedAt    time.Duration
	ahead       carts.Record // scratch: a record as its note will leave it
}

// inbox is what the worker has yet to see.
type inbox struct {
	events   []event // in order
	answered []*flight
}

// event is an update of a range, or a task if that is not nil.
type event struct {
	task   func()
	id     keyspace.RangeID
	update carts.Update
}

// ledRange is a range for as long as this node leads it, and its keys stay the same.
type ledRange struct {
	id           keyspace.RangeID
	carts        map[string]*cart // that are not settled
	appointments map[carts.Subject]*appointment
	scan         carts.SurveyFunc
	survey       appointment // the next, if it is on the agenda
	docket       docket
	unseen       unseen
	// A range has at most one survey of each kind under way.
	surveying, surveyingBacklog bool
	// awaitsRoom says that a survey will begin once half of the docket has been taken.
	awaitsRoom bool
	stalled    bool // the range itself does not answer, so its surveys wait
	resigned   bool
	since      time.Duration
}

// blamesLines reports whether, if an adjustment is overdue, that can only be because one of its lines is silent.
// One that the driver does not have in memory has been shed from a stall, or is settled.
func (led *ledRange) blamesLines(name string, now time.Duration) bool {
	c := led.carts[name]
	return now-led.since >= carts.AdjustmentPatience && (c == nil || c.silent > 0 || c.record.IsYielding())
}

// New returns a Driver that leads nothing.
func New(cfg Config) *Driver {
	d := &Driver{cfg: cfg, longestWait: maxWait.Near}
	d.ranges, d.tallies = map[keyspace.RangeID]*ledRange{}, map[keyspace.RangeID]carts.Tally{}
	d.serial, d.sender.driver, d.stalls.driver = sched.NewSerial(cfg.Workers, d.run), d, d
	return d
}

// Lead says that the node now leads a range, or that a range which it leads has split. Until Resign, the driver must
// be given each Update of the range, in order.
func (d *Driver) Lead(id keyspace.RangeID, scan carts.SurveyFunc) {
	d.mu.Lock()
	d.tallies[id] = carts.Tally{}
	d.mu.Unlock()
	d.do(func() {
		d.resign(id)
		led := &ledRange{id: id, carts: map[string]*cart{}, appointments: map[carts.Subject]*appointment{}}
		led.scan, led.survey, led.unseen = scan, appointment{led: led, place: unscheduled}, everything
		led.since, led.docket, d.ranges[id] = d.now, emptyDocket(led), led
		d.beginSurvey(led)
	})
}

// Resign says that the node no longer leads a range. Callers who wait for its carts are told to ask again.
func (d *Driver) Resign(id keyspace.RangeID) {
	d.mu.Lock()
	delete(d.tallies, id)
	d.mu.Unlock()
	d.do(func() { d.resign(id) })
}

// Update takes what commands have done to a range's carts, and its machine's tally. It does not keep the slice.
func (d *Driver) Update(id keyspace.RangeID, updates []carts.Update, tally carts.Tally) {
	d.mu.Lock()
	d.tallies[id] = tally
	for _, u := range updates {
		d.inbox.events = append(d.inbox.events, event{id: id, update: u})
	}
	d.mu.Unlock()
	if len(updates) > 0 {
		d.serial.Wake()
	}
}

// Admit returns Done if a write to a cart may begin, and otherwise how to refuse it. A change that needs a range
// which is known not to answer would only hold its other lines for nothing, and leave its caller in doubt.
// One that needs a node which is far behind would put that node further behind.
func (d *Driver) Admit(c *command.Command) (command.Status, command.Cause) {
	switch {
	case d.bytes.Load() > 2*d.cfg.MaxBytes, c.Op.Grows() && d.bytes.Load() > d.cfg.MaxBytes:
		return command.Overloaded, command.Memory
	case c.Op.Grows() && (d.stalls.block(c) || d.cfg.Backlogged != nil && d.cfg.Backlogged(c)):
		return command.Overloaded, command.Unsettled
	}
	return command.Done, command.NoCause
}

// Stats describes the carts of the ranges that a node leads.
type Stats struct {
	carts.Tally
	OwedLines int64 // by the carts that the driver has in memory
}

// Stats describes the driver.
func (d *Driver) Stats() Stats {
	var sum carts.Tally
	d.mu.Lock()
	for _, t := range d.tallies {
		sum = sum.Plus(t)
	}
	d.mu.Unlock()
	sum = carts.Tally{OpenCarts: max(sum.OpenCarts, 0), ShortKeys: max(sum.ShortKeys, 0)}
	return Stats{Tally: sum, OwedLines: d.owedLines.Load()}
}

// do runs a task on the worker, behind the updates that have come.
func (d *Driver) do(task func()) {
	d.mu.Lock()
	d.inbox.events = append(d.inbox.events, event{task: task})
	d.mu.Unlock()
	d.serial.Wake()
}

// run takes all that has come, and sends what follows from it together.
func (d *Driver) run() {
	d.mu.Lock()
	in := d.inbox
	d.inbox = d.spare
	d.mu.Unlock()

	d.now = d.cfg.Runtime.Now()
	d.sender.pace.advance(d.now)
	for i := range in.events {
		if e := &in.events[i]; e.task != nil {
			e.task()
		} else {
			d.take(e)
		}
	}
	for _, f := range in.answered {
		d.sender.take(f)
	}
	d.keepAppointments()
	// Notes go before answers, so that a caller's next command follows the note in the record's log.
	d.sender.flush()
	for _, c := range d.answers {
		d.Refusals.Count(c)
		c.Finish(c.Status)
	}
	d.answers, d.spare = emptied(d.answers), inbox{emptied(in.events), emptied(in.answered)}
	d.setTimer()
}

// emptied returns s for reuse, unless a burst has made it too large to keep.
func emptied[T any](s []T) []T {
	const mostKept = 4096
	if clear(s); cap(s) > mostKept {
		return nil
	}
	return s[:0]
}

func (d *Driver) take(e *event) {
	led := d.ranges[e.id]
	if led == nil {
		panic(fmt.Sprintf("r%d is not led here, and has an update of %q", e.id, e.update.Key))
	}
	d.reschedule(led, e.update.Appointment)
	if !e.update.Row {
		d.follow(led, &e.update)
	}
}

func (d *Driver) resign(id keyspace.RangeID) {
	led := d.ranges[id]
	if led == nil {
		return
	}
	delete(d.ranges, id)
	led.resigned = true
	for _, name := range slices.Sorted(maps.Keys(led.carts)) {
		d.drop(led.carts[name])
	}
	d.cancelAll(led)
}

// setTimer makes sure of a tick when something next falls due. An idle driver has no timer.
func (d *Driver) setTimer() {
	due, needed := d.agenda.next()
	if len(d.awaited) > 0 || len(d.stalls.all) > 0 {
		due, needed = d.now, true
	}
	// A timer cannot be cancelled, so one that is far off would linger each time that a nearer one took its place.
	const farthest = 5 * time.Second
	at := min(max(due, d.now), d.now+farthest).Truncate(tickPeriod) + tickPeriod
	if needed && (d.tickAt == 0 || at < d.tickAt) {
		d.tickAt = at
		d.cfg.Runtime.After(at-d.now, func() { d.do(func() { d.tick(at) }) })
	}
}

func (d *Driver) tick(at time.Duration) {
	if d.tickAt != at {
		return // an earlier tick took this one's place
	}
	d.tickAt, d.tickedAt, d.longestWait = 0, d.now, maxWait.At(d.cfg.RoundTrip())
	d.dismissOverdueWaiters()
	d.stalls.probe()
}
