package cartdriver

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/larchkv/larch/internal/statemachine/carts"
)

// docket is what a range's surveys have found to be due soon, the earliest first. An item becomes an appointment only
// when its time has come. A busy node has a hundred thousand, so they lie in memory that the collector need not read.
//
// Invariant: while the docket has items, its turn is on the agenda, and is due when the first of them is.
type docket struct {
	turn  appointment
	items []docketItem
	next  int    // the first item that has yet to be taken
	keys  string // of all the items
	// places finds an item by the hash of its key. One that it cannot find is not withdrawn, and costs a needless command.
	places map[uint64]int32
	bytes  int64
	// isFull says that the docket took over half of its share of memory when it was filled.
	isFull bool
}

type docketItem struct {
	carts.Time
	keyFrom, keyTo uint32
	recordBytes    int32
	row, withdrawn bool
}

// docketItemBytes is about what an item takes in memory, besides its key.
const docketItemBytes = 56

func (k *docket) subject(item *docketItem) carts.Subject {
	return carts.Subject{Key: k.keys[item.keyFrom:item.keyTo], Row: item.row}
}

func (k *docket) appointment(item *docketItem) carts.Appointment {
	return carts.Appointment{Subject: k.subject(item), Time: item.Time, RecordBytes: item.recordBytes}
}

// withdraw is told of a subject about which there is later news than the survey's.
func (k *docket) withdraw(subject carts.Subject) {
	if place, found := k.places[xxh3.HashString(subject.Key)]; found && k.subject(&k.items[place]) == subject {
		k.items[place].withdrawn = true
	}
}

// remaining returns the items that have been neither taken nor withdrawn.
func (k *docket) remaining() (rest []carts.Appointment) {
	rest = make([]carts.Appointment, 0, len(k.items)-k.next)
	for _, item := range k.items[k.next:] {
		if !item.withdrawn {
			rest = append(rest, k.appointment(&item))
		}
	}
	return rest
}

// addToDocket adds a survey's findings to a range's docket, and keeps as many items as fit in its share of memory.
//
// A docket that was filled while few ranges needed one may exceed today's share. It keeps the excess until all the
// dockets together pass MaxBytes, so that dockets are seldom cut.
func (d *Driver) addToDocket(led *ledRange, found []carts.Appointment) {
	for _, a := range found { // a key's new hold may fall due before the one for which it has an appointment
		if old := led.appointments[a.Subject]; old != nil && old.place != unscheduled && old.Expiry > a.Expiry {
			d.cancel(old)
		}
	}
	found = slices.DeleteFunc(found, func(a carts.Appointment) bool { return led.appointments[a.Subject] != nil })
	if len(found) == 0 {
		return
	}
	for i := range found {
		led.docket.withdraw(found[i].Subject)
	}
	shareBytes := d.docketShareBytes(led)
	if d.setDocket(led, interleave(led.docket.remaining(), found), shareBytes); d.docketBytes <= d.cfg.MaxBytes {
		return
	}
	for _, id := range slices.Sorted(maps.Keys(d.ranges)) {
		if other := d.ranges[id]; other != led && other.docket.bytes > shareBytes {
			d.setDocket(other, other.docket.remaining(), shareBytes)
		}
	}
}

// interleave joins two lists that are in order of time.
func interleave(a, b []carts.Appointment) []carts.Appointment {
	both := make([]carts.Appointment, 0, len(a)+len(b))
	for len(a) > 0 && len(b) > 0 {
		if a[0].Due <= b[0].Due {
			both, a = append(both, a[0]), a[1:]
		} else {
			both, b = append(both, b[0]), b[1:]
		}
	}
	return append(append(both, a...), b...)
}

// docketShareBytes returns the memory that a range's docket may take. Half of MaxBytes is shared evenly among the
// dockets, and what a small one does not need goes to the others. A range with nothing due soon takes no share.
func (d *Driver) docketShareBytes(of *ledRange) int64 {
	var sizes []int64
	for _, led := range d.ranges {
		if led != of && led.docket.bytes > 0 {
			sizes = append(sizes, led.docket.bytes)
		}
	}
	slices.Sort(sizes)
	leftBytes, sharers := d.cfg.MaxBytes/2, int64(len(sizes)+1)
	for _, bytes := range sizes {
		if bytes >= leftBytes/sharers {
			break
		}
		leftBytes, sharers = leftBytes-bytes, sharers-1
	}
	return max(leftBytes/sharers, 1)
}

// setDocket replaces a docket with the first of some appointments, until they take roomBytes. It leaves the others
// to a survey.
func (d *Driver) setDocket(led *ledRange, found []carts.Appointment, roomBytes int64) {
	d.clearDocket(led)
	k, fitting, bytes := &led.docket, 0, int64(0)
	for ; fitting < len(found) && bytes < roomBytes; fitting++ {
		bytes += docketItemBytes + int64(len(found[fitting].Key))
	}
	var leftOut carts.Time
	for _, a := range found[fitting:] {
		leftOut = leftOut.OrEarlier(a.Time)
	}
	if k.isFull = 2*bytes > roomBytes; leftOut.Due != 0 {
		d.surveyBefore(led, leftOut)
	}
	var keys strings.Builder
	keys.Grow(int(bytes) - fitting*docketItemBytes)
	k.items, k.places = make([]docketItem, fitting), make(map[uint64]int32, fitting)
	for i, a := range found[:fitting] {
		from := uint32(keys.Len())
		keys.WriteString(a.Key)
		k.items[i] = docketItem{
			Time: a.Time, keyFrom: from, keyTo: uint32(keys.Len()), recordBytes: a.RecordBytes, row: a.Row,
		}
		k.places[xxh3.HashString(a.Key)] = int32(i)
	}
	k.keys, k.bytes, d.docketBytes = keys.String(), bytes, d.docketBytes+bytes
	d.scheduleDocket(led)
}

// surveyLimit is as many findings as take half of a docket's share of memory.
func (d *Driver) surveyLimit(led *ledRange) int {
	return int(max(d.docketShareBytes(led)/2/(docketItemBytes+carts.UsualKeyBytes), 1))
}

// hasRoomFor reports whether a survey should now look for what falls due from some time on. If its findings could only
// join the end of a full docket, the range goes on surveying once half of that has been taken.
func (d *Driver) hasRoomFor(led *ledRange, due time.Duration) bool {
	k := &led.docket
	if k.isHalfTaken() || !k.isFull || k.items[len(k.items)/2].Due > max(due, d.now)+carts.DueGrain {
		return true
	}
	led.awaitsRoom = true
	return false
}

func (k *docket) isHalfTaken() bool { return 2*k.next >= len(k.items) }

// scheduleDocket restores the invariant.
func (d *Driver) scheduleDocket(led *ledRange) {
	k := &led.docket
	for k.next < len(k.items) && k.items[k.next].withdrawn {
		k.next++
	}
	if k.next == len(k.items) {
		d.clearDocket(led)
	} else {
		k.turn.Due = k.items[k.next].Due
		d.agenda.add(&k.turn)
	}
	if led.awaitsRoom && k.isHalfTaken() {
		led.awaitsRoom = false
		d.beginSurvey(led)
		d.surveyBacklog(led)
	}
}

// takeFromDocket follows the removal of a docket's turn from the agenda, and begins the errand of its next item.
func (d *Driver) takeFromDocket(led *ledRange) {
	k := &led.docket
	item := &k.items[k.next]
	if wanted := k.appointment(item); !item.withdrawn && led.appointments[wanted.Subject] == nil {
		d.sender.add(errand{appointment: d.appoint(led, wanted)})
	}
	k.next++
	d.scheduleDocket(led)
}

func (d *Driver) clearDocket(led *ledRange) {
	d.agenda.remove(&led.docket.turn)
	d.docketBytes -= led.docket.bytes
	led.docket = emptyDocket(led)
}

func emptyDocket(led *ledRange) docket {
	return docket{turn: appointment{led: led, place: unscheduled}}
}
