package cartdriver

import (
	"cmp"
	"time"

	"github.com/larchkv/larch/internal/statemachine/carts"
)

// Most carts end long before their deadlines, so the driver keeps an appointment only for what is due soon. It finds
// the others by surveys, each of which goes on from where the last has ended. So a cart is looked at about once.
//
// Invariant: whatever will fall due in a range has an appointment, or an item in the docket, or else is part of the
// range's unseen. Whoever drops an appointment must therefore call surveyBefore, or sweep.
const (
	// lookahead is what counts as soon. A range whose carts keep expiring is surveyed a little more often.
	lookahead = carts.Lookahead
	// firstLookahead is that of a new leader. Its node may have hundreds, and what is due now comes first.
	firstLookahead = 3 * time.Second
	// leastLead is how long a survey has at least, before the first appointment that it is to find.
	leastLead = time.Second
	// surveyGap is how long a survey waits for more of what has been dropped, or has yet to be told of.
	surveyGap = 250 * time.Millisecond
)

// unseen is what a range's surveys have yet to find.
type unseen struct {
	// from, unless it is zero, stands for all that expires from then on.
	from carts.Time
	// rest is what the last survey has left of its stretch.
	rest carts.Stretch
	// backlog is what the surveys of the past have left of their stretch. nextBacklog waits for that to end.
	backlog, nextBacklog carts.Stretch
	// unsettledFrom, unless it is empty, is the name from which there may be unsettled records that the driver lacks.
	unsettledFrom string
}

// firstName is before any other.
const firstName = "\x00"

// everything is the unseen of a range that the driver knows nothing about.
var everything = unseen{from: carts.Time{Due: carts.AtOnce}, unsettledFrom: firstName}

// surveyBefore makes sure of a survey in time for something that falls due, and of which the driver keeps nothing else.
func (d *Driver) surveyBefore(led *ledRange, dropped carts.Time) {
	led.unseen.from = led.unseen.from.OrEarlier(dropped)
	d.scheduleSurvey(led, dropped.Due)
}

// scheduleSurvey gives a survey a quarter of the time that is left, since a node's surveys take turns.
// That also keeps them apart when ttls are short.
func (d *Driver) scheduleSurvey(led *ledRange, due time.Duration) {
	lead := max(min(due-d.now, lookahead)/4, leastLead)
	at, survey := max(due-lead, d.now+surveyGap), &led.survey
	if survey.place == unscheduled || at < survey.Due {
		d.agenda.remove(survey)
		survey.Due = at
		d.agenda.add(survey)
	}
}

// sweep has surveys look for all of a range's unsettled records, and for the appointments that were given up.
func (d *Driver) sweep(led *ledRange) {
	if !led.resigned {
		led.unseen, led.stalled = everything, false
		d.scheduleSurvey(led, d.now)
	}
}

// beginSurvey does nothing if the range must wait, and whatever ends that wait calls goOnSurveying.
func (d *Driver) beginSurvey(led *ledRange) {
	if led.stalled || led.surveying {
		return
	}
	u := &led.unseen
	if isOvertaken := u.from.Due != 0 && max(u.from.Due, d.now) < u.rest.From.Due; isOvertaken {
		u.from, u.rest = u.from.OrEarlier(u.rest.From), carts.Stretch{}
	}
	scope := carts.Scope{UnsettledFrom: u.unsettledFrom}
	before := d.now + min(lookahead, firstLookahead+2*(d.now-led.since))
	switch {
	case !u.rest.IsEmpty():
		if d.hasRoomFor(led, u.rest.From.Due) {
			scope.Rest, u.rest = u.rest, carts.Stretch{}
		}
	case u.from.Due >= before:
		d.scheduleSurvey(led, u.from.Due)
	case u.from.Due != 0 && d.hasRoomFor(led, u.from.Due):
		scope.From, scope.Before, u.from = u.from.Expiry, before, carts.Time{}
	}
	if scope == (carts.Scope{}) {
		return
	}
	led.surveying, u.unsettledFrom, scope.Limit = true, "", d.surveyLimit(led)
	led.scan(scope, func(s carts.Survey) { d.do(func() { d.endSurvey(led, s) }) })
}

// endSurvey takes a survey's findings. Updates may have overtaken them, which costs a needless command at worst.
func (d *Driver) endSurvey(led *ledRange, s carts.Survey) {
	if led.resigned {
		return
	}
	u := &led.unseen
	led.surveying = false
	u.unsettledFrom = cmp.Or(u.unsettledFrom, d.takeUnsettled(led, &s)) // unless a sweep has been asked for meanwhile
	u.from, u.rest, u.nextBacklog = u.from.OrEarlier(s.Later), cmp.Or(s.Rest, u.rest), cmp.Or(s.Backlog, u.nextBacklog)
	if d.addToDocket(led, s.Soon); s.Later.Due != 0 && s.Later.Due <= d.now+leastLead {
		d.beginSurvey(led)
	}
	d.goOnSurveying(led)
}

// goOnSurveying begins or schedules the surveys that the range's unseen calls for.
func (d *Driver) goOnSurveying(led *ledRange) {
	u := &led.unseen
	if u.unsettledFrom != "" {
		d.scheduleSurvey(led, d.now)
	}
	if u.from.Due != 0 {
		d.scheduleSurvey(led, u.from.Due)
	}
	if !u.rest.IsEmpty() {
		d.beginSurvey(led)
	}
	d.surveyBacklog(led)
}

// surveyBacklog goes on with the surveys of the past, beside the others.
func (d *Driver) surveyBacklog(led *ledRange) {
	u := &led.unseen
	if led.stalled || led.surveyingBacklog {
		return
	}
	if u.backlog.IsEmpty() {
		u.backlog, u.nextBacklog = u.nextBacklog, carts.Stretch{}
	}
	if u.backlog.IsEmpty() || !d.hasRoomFor(led, d.now) {
		return
	}
	led.surveyingBacklog = true
	led.scan(carts.Scope{Rest: u.backlog, IsBacklog: true, Limit: d.surveyLimit(led)}, func(s carts.Survey) {
		d.do(func() {
			if !led.resigned {
				led.surveyingBacklog, u.backlog = false, s.Rest
				d.addToDocket(led, s.Soon)
				d.goOnSurveying(led)
			}
		})
	})
}

// takeUnsettled makes an appointment for each unsettled record that is new to the driver. Its command will have the
// range send an Update, with the record. It returns the name from which the sweep must go on, if any.
func (d *Driver) takeUnsettled(led *ledRange, s *carts.Survey) (rest string) {
	for _, name := range s.Unsettled {
		if d.agenda.bytes >= d.cfg.MaxBytes {
			return name
		}
		if led.carts[name] == nil {
			d.reschedule(led, carts.Appointment{Subject: carts.Subject{Key: name}, Time: carts.Time{Due: carts.AtOnce}})
		}
	}
	return s.NextUnsettled
}
