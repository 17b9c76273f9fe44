package cartdriver

import (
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
	row, withdrawn bool
}

// docketItemBytes is about what an item takes in memory, besides its key.
const docketItemBytes = 48

func (k *docket) subject(item *docketItem) carts.Subject {
	return carts.Subject{Key: k.keys[item.keyFrom:item.keyTo], Row: item.row}
}

// withdraw is told of a subject about which there is later news than the survey's.
func (k *docket) withdraw(subject carts.Subject) {
	if place, found := k.places[xxh3.HashString(subject.Key)]; found && k.subject(&k.items[place]) == subject {
		k.items[place].withdrawn = true
	}
}

// fillDocket replaces a range's docket with as many of a survey's findings as fit.
func (d *Driver) fillDocket(led *ledRange, found []carts.Appointment) {
	d.clearDocket(led)
	found = slices.DeleteFunc(found, func(a carts.Appointment) bool { return led.appointments[a.Subject] != nil })
	k := &led.docket
	fitting, bytes := d.fitInDocket(found)
	if fitting < len(found) {
		k.leftOut = found[fitting].Due
	}
	var keys strings.Builder
	keys.Grow(int(bytes) - fitting*docketItemBytes)
	k.items, k.places = make([]docketItem, fitting), make(map[uint64]int32, fitting)
	for i, a := range found[:fitting] {
		from := uint32(keys.Len())
		keys.WriteString(a.Key)
		k.items[i] = docketItem{due: a.Due, keyFrom: from, keyTo: uint32(keys.Len()), row: a.Row}
		k.places[xxh3.HashString(a.Key)] = int32(i)
	}
	k.keys, k.bytes, d.docketBytes = keys.String(), bytes, d.docketBytes+bytes
	d.scheduleDocket(led)
}

// fitInDocket returns how many of some findings there is memory for, and how much they take. Half of that memory is
// shared evenly, so that no range's crowd keeps out another's expiries. Whoever comes first may have the other half.
func (d *Driver) fitInDocket(found []carts.Appointment) (count int, bytes int64) {
	half := d.cfg.MaxBytes / 2
	room := max(half/int64(len(d.ranges)), half-d.docketBytes, 1)
	for ; count < len(found) && bytes < room; count++ {
		bytes += docketItemBytes + int64(len(found[count].Key))
	}
	return count, bytes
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
	if subject := k.subject(item); !item.withdrawn && led.appointments[subject] == nil {
		d.sender.add(errand{appointment: d.appoint(led, carts.Appointment{Subject: subject, Due: item.due})})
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
