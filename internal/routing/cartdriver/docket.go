package cartdriver

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/larchkv/larch/internal/statemachine/carts"
)

// docket is what a range's last survey found to be due soon, the earliest first. An item becomes an appointment only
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
	// leftOut is the earliest time of what did not fit, until a survey has been asked for. Otherwise it is zero.
	leftOut time.Duration
}

type docketItem struct {
	due            time.Duration
	keyFrom, keyTo uint32
	recordBytes    int32
	row, withdrawn bool
}

// docketItemBytes is about what an item takes in memory, besides its key.
const docketItemBytes = 48

func (k *docket) subject(item *docketItem) carts.Subject {
	return carts.Subject{Key: k.keys[item.keyFrom:item.keyTo], Row: item.row}
}

func (k *docket) appointment(item *docketItem) carts.Appointment {
	return carts.Appointment{Subject: k.subject(item), Due: item.due, RecordBytes: item.recordBytes}
}

// withdraw is told of a subject about which there is later news than the survey's.
func (k *docket) withdraw(subject carts.Subject) {
	if place, found := k.places[xxh3.HashString(subject.Key)]; found && k.subject(&k.items[place]) == subject {
		k.items[place].withdrawn = true
	}
}

// fillDocket replaces a range's docket with as many of a survey's findings as fit in its share of memory.
//
// A docket that was filled while few ranges needed one may exceed today's share. It keeps the excess until all the
// dockets together pass MaxBytes, so that dockets are seldom cut.
func (d *Driver) fillDocket(led *ledRange, found []carts.Appointment) {
	d.clearDocket(led)
	found = slices.DeleteFunc(found, func(a carts.Appointment) bool { return led.appointments[a.Subject] != nil })
	if len(found) == 0 {
		return
	}
	shareBytes := d.docketShareBytes()
	if d.setDocket(led, found, shareBytes); d.docketBytes <= d.cfg.MaxBytes {
		return
	}
	for _, id := range slices.Sorted(maps.Keys(d.ranges)) {
		if other := d.ranges[id]; other != led && other.docket.bytes > shareBytes {
			d.cutDocket(other, shareBytes)
		}
	}
}

// docketShareBytes returns the memory that one more docket may take. Half of MaxBytes is shared evenly among the
// dockets, and what a small one does not need goes to the others. A range with nothing due soon takes no share.
func (d *Driver) docketShareBytes() int64 {
	var sizes []int64
	for _, led := range d.ranges {
		if led.docket.bytes > 0 {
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

// cutDocket keeps the earliest of a docket's remaining items, and leaves the others to a survey.
func (d *Driver) cutDocket(led *ledRange, roomBytes int64) {
	old := led.docket
	var rest []carts.Appointment
	for _, item := range old.items[old.next:] {
		if !item.withdrawn {
			rest = append(rest, old.appointment(&item))
		}
	}
	d.clearDocket(led)
	led.docket.leftOut = old.leftOut
	d.setDocket(led, rest, roomBytes)
}

// setDocket gives an empty docket the first of some appointments, until they take roomBytes.
func (d *Driver) setDocket(led *ledRange, found []carts.Appointment, roomBytes int64) {
	k, fitting, bytes := &led.docket, 0, int64(0)
	for ; fitting < len(found) && bytes < roomBytes; fitting++ {
		bytes += docketItemBytes + int64(len(found[fitting].Key))
	}
	if fitting < len(found) {
		k.leftOut = found[fitting].Due
	}
	var keys strings.Builder
	keys.Grow(int(bytes) - fitting*docketItemBytes)
	k.items, k.places = make([]docketItem, fitting), make(map[uint64]int32, fitting)
	for i, a := range found[:fitting] {
		from := uint32(keys.Len())
		keys.WriteString(a.Key)
		k.items[i] = docketItem{
			due: a.Due, keyFrom: from, keyTo: uint32(keys.Len()), recordBytes: a.RecordBytes, row: a.Row,
		}
		k.places[xxh3.HashString(a.Key)] = int32(i)
	}
	k.keys, k.bytes, d.docketBytes = keys.String(), bytes, d.docketBytes+bytes
	d.scheduleDocket(led)
}

// surveyLimit is about as many findings as one docket may take, if their keys are of a usual length.
func (d *Driver) surveyLimit() int {
	const usualKeyBytes = 48
	return int(max(d.cfg.MaxBytes/2/(docketItemBytes+usualKeyBytes), 1))
}

// scheduleDocket restores the invariant. It has what was left out surveyed once half of the docket has been taken.
// In a crowd that is long after it fell due, and any survey before then would only find the same again.
func (d *Driver) scheduleDocket(led *ledRange) {
	k := &led.docket
	for k.next < len(k.items) && k.items[k.next].withdrawn {
		k.next++
	}
	if k.leftOut != 0 && 2*k.next >= len(k.items) {
		d.surveyBefore(led, k.leftOut)
		k.leftOut = 0
	}
	if k.next == len(k.items) {
		d.clearDocket(led)
		return
	}
	k.turn.Due = k.items[k.next].due
	d.agenda.add(&k.turn)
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
