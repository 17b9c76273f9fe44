package cartdriver

import (
	"container/heap"
	"slices"
	"strings"
	"time"

	"github.com/larchkv/larch/internal/statemachine/carts"
)

// appointmentBytes is about what an appointment takes in memory, besides its key.
const appointmentBytes = 160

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
		d.surveyBefore(led, wanted.Time)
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
