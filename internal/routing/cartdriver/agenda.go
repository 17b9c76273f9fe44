package cartdriver

import (
	"cmp"
	"container/heap"
	"slices"
	"strings"
	"time"

	"github.com/larchkv/larch/internal/statemachine/carts"
)

// Most carts end long before their deadlines, so the driver keeps an appointment only for what is due soon.
// Of all the others it knows only the earliest time in each range, and surveys the range shortly before that.
const (
	// lookahead is what counts as soon. A range whose carts keep expiring is surveyed a little more often.
	lookahead = carts.Lookahead
	// leastLead is how long a survey has at least, before the first appointment that it is to find.
	leastLead = time.Second
	// surveyGap is the least time until a range's next survey.
	surveyGap = 250 * time.Millisecond
	// appointmentBytes is about what an appointment takes in memory, besides its key.
	appointmentBytes = 160
)

// appointment is a subject that will be sent a command when it is due, or else its range's next survey, or its docket's turn.
// It stays in its ledRange until the subject's next Update, so that no survey makes a second one meanwhile.
type appointment struct {
	carts.Appointment
	led       *ledRange
	place     int // in the agenda, or unscheduled
	cancelled bool
}

const unscheduled = -1

// agenda is a heap of appointments, with the earliest first.
type agenda struct {
	heap  []*appointment
	bytes int64 // of all the appointments that ranges have, whether or not they are still in the heap
}

func (a *agenda) Len() int           { return len(a.heap) }
func (a *agenda) Less(i, j int) bool { return a.heap[i].Due < a.heap[j].Due }

func (a *agenda) Swap(i, j int) {
	a.heap[i], a.heap[j] = a.heap[j], a.heap[i]
	a.heap[i].place, a.heap[j].place = i, j
}

func (a *agenda) Push(x any) {
	added := x.(*appointment)
	added.place, a.heap = len(a.heap), append(a.heap, added)
}

func (a *agenda) Pop() any {
	last := len(a.heap) - 1
	removed := a.heap[last]
	removed.place, a.heap = unscheduled, slices.Delete(a.heap, last, last+1)
	return removed
}

func (a *agenda) next() (due time.Duration, ok bool) {
	if len(a.heap) == 0 {
		return 0, false
	}
	return a.heap[0].Due, true
}

func (a *agenda) add(x *appointment) { heap.Push(a, x) }

func (a *agenda) remove(x *appointment) {
	if x.place != unscheduled {
		heap.Remove(a, x.place)
	}
}

// reschedule replaces whatever appointment a subject had.
func (d *Driver) reschedule(led *ledRange, wanted carts.Appointment) {
	if old := led.appointments[wanted.Subject]; old != nil {
		d.cancel(old)
	}
	led.docket.withdraw(wanted.Subject)
	// What is not yet due may take only half of the room, or it could keep out what is overdue.
	room := d.cfg.MaxBytes
	if wanted.Due > d.now+leastLead {
		room /= 2
	}
	switch {
	case wanted.Due == 0:
	case wanted.Key == "" || wanted.Due > d.now+lookahead || d.agenda.bytes >= room:
		d.surveyBefore(led, wanted.Due)
	default:
		d.agenda.add(d.appoint(led, wanted))
	}
}

// appoint gives a subject that has none an appointment, which is not yet on the agenda.
func (d *Driver) appoint(led *ledRange, wanted carts.Appointment) *appointment {
	wanted.Key = strings.Clone(wanted.Key) // or it would keep its record or its docket in memory
	added := &appointment{Appointment: wanted, led: led, place: unscheduled}
	led.appointments[added.Subject] = added
	d.agenda.bytes += appointmentBytes + int64(len(added.Key))
	return added
}

func (d *Driver) cancel(a *appointment) {
	d.agenda.remove(a)
	d.agenda.bytes -= appointmentBytes + int64(len(a.Key))
	delete(a.led.appointments, a.Subject)
	a.cancelled = true
}

// cancelAll goes through the heap before the map, since the order of removals shapes the heap.
func (d *Driver) cancelAll(led *ledRange) {
	d.agenda.remove(&led.survey)
	d.clearDocket(led)
	if len(led.appointments) == 0 {
		return
	}
	for _, a := range slices.Clone(d.agenda.heap) {
		if a.led == led {
			d.agenda.remove(a)
		}
	}
	for _, a := range led.appointments {
		d.cancel(a)
	}
}

// surveyBefore makes sure of a survey in time for something that falls due. Surveys read every open cart, and a node's take
// turns, so one may need seconds. It gets a quarter of the time that is left, which keeps them apart when ttls are short.
func (d *Driver) surveyBefore(led *ledRange, due time.Duration) {
	lead := max(min(due-d.now, lookahead)/4, leastLead)
	at, survey := max(due-lead, d.now+surveyGap), &led.survey
	if survey.place == unscheduled || at < survey.Due {
		d.agenda.remove(survey)
		survey.Due = at
		d.agenda.add(survey)
	}
}

// keepAppointments begins what had fallen due by the last tick, as far as the pace and the memory allow.
func (d *Driver) keepAppointments() {
	for d.bytes.Load() <= d.cfg.MaxBytes/2 {
		if due, ok := d.agenda.next(); !ok || due > d.tickedAt || !d.sender.pace.allows(d.now-due) {
			return
		}
		switch a := heap.Pop(&d.agenda).(*appointment); a {
		case &a.led.survey:
			d.beginSurvey(a.led)
		case &a.led.docket.turn:
			d.takeFromDocket(a.led)
		default:
			d.sender.add(errand{appointment: a})
		}
	}
}

// firstName is before any other.
const firstName = "\x00"

// sweep has surveys look for all of a range's unsettled records, and for the appointments that were given up.
func (d *Driver) sweep(led *ledRange) {
	if !led.resigned {
		led.sweepFrom, led.stalled = firstName, false
		d.surveyBefore(led, d.now)
	}
}

func (d *Driver) beginSurvey(led *ledRange) {
	switch {
	case led.stalled:
	case led.surveying: // that one may have looked too early
		d.surveyBefore(led, d.now)
	default:
		scope := carts.Scope{Before: d.now + lookahead, UnsettledFrom: led.sweepFrom, Limit: d.surveyLimit()}
		led.surveying, led.sweepFrom = true, ""
		led.scan(scope, func(s carts.Survey) { d.do(func() { d.endSurvey(led, s) }) })
	}
}

// endSurvey takes a survey's findings. Updates may have overtaken them, which costs a needless command at worst.
func (d *Driver) endSurvey(led *ledRange, s carts.Survey) {
	if led.resigned {
		return
	}
	d.mu.Lock()
	led.tally.base = s.Base
	d.mu.Unlock()
	led.surveying = false
	if rest := d.takeUnsettled(led, &s); rest != "" {
		led.sweepFrom = cmp.Or(led.sweepFrom, rest) // unless another sweep has been asked for meanwhile
		d.surveyBefore(led, d.now)
	}
	d.fillDocket(led, s.Soon)
	if s.Later != 0 {
		d.surveyBefore(led, s.Later)
	}
}

// takeUnsettled makes an appointment for each unsettled record that is new to the driver. Its command will have the
// range send an Update, with the record. It returns the name from which the sweep must go on, if any.
func (d *Driver) takeUnsettled(led *ledRange, s *carts.Survey) (rest string) {
	for _, name := range s.Unsettled {
		if d.agenda.bytes >= d.cfg.MaxBytes {
			return name
		}
		if led.carts[name] == nil {
			d.reschedule(led, carts.Appointment{Subject: carts.Subject{Key: name}, Due: carts.AtOnce})
		}
	}
	return s.NextUnsettled
}
