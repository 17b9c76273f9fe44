package holds

import (
	"strings"
	"time"
	"unsafe"

	"github.com/zeebo/xxh3"

	"github.com/larchkv/larch/internal/command"
	"github.com/larchkv/larch/internal/rules"
	"github.com/larchkv/larch/internal/wire"
)

// table is the holds that are in memory, by name and by deadline.
//
// It grows and shrinks a hold at a time, so it is never rebuilt. Its slots are
// kept dense, in pages that the collector need not read, and its index is a linear
// hash table, which adds a bucket by dividing one other.
type table struct {
	seed      uint64
	pages     []*[pageSlots]slot
	n         int
	stored    int            // the first so many slots are in the store too
	long      map[ref]string // the names that no slot has room for
	longBytes int            // that those take
	buckets   []ref          // each begins a chain of slots
	queue     []due          // a binary heap, soonest first
}

// ref is a slot's position plus one, valid until the table next changes. Zero is no slot.
type ref uint32

const pageSlots = 16

// slot takes two cache lines, and has room for a 40-byte key with a UUID.
type slot struct {
	expires          time.Duration
	qty, ttl, answer int64

	hash   uint32
	next   ref    // in its bucket
	place  uint32 // in the queue
	length uint16 // of the name
	name   [82]byte
}

type due struct {
	at  time.Duration
	ref ref
}

// ResidentBytes is about the least memory that a hold takes while it is not spilled.
const ResidentBytes = int(unsafe.Sizeof(slot{})+unsafe.Sizeof(due{})) + 16

func (t *table) slot(r ref) *slot { return &t.pages[(r-1)/pageSlots][(r-1)%pageSlots] }

func (t *table) hold(r ref) Hold {
	s := t.slot(r)
	receipt := rules.Receipt{Op: command.Reserve, Fate: rules.Live, N: s.qty, M: s.ttl, Answer: s.answer}
	return Hold{Receipt: receipt, Expires: s.expires}
}

// name is valid for as long as r is.
func (t *table) name(r ref) string {
	if s := t.slot(r); int(s.length) <= len(s.name) {
		return wire.View(s.name[:s.length])
	}
	return t.long[r]
}

func (t *table) hash(name string) uint64 { return xxh3.HashStringSeed(name, t.seed) }

func (t *table) find(name string, hash uint64) ref {
	if t.n == 0 {
		return 0
	}
	r := *t.bucket(uint32(hash))
	for r != 0 && (t.slot(r).hash != uint32(hash) || t.name(r) != name) {
		r = t.slot(r).next
	}
	return r
}

// add takes a hold whose name is not in the table. stored says that the store has it.
func (t *table) add(name string, hash uint64, h Hold, stored bool) {
	if t.n == len(t.pages)*pageSlots {
		t.pages = append(t.pages, new([pageSlots]slot))
	}
	for len(t.buckets) < 2*(t.n+1) {
		t.addBucket()
	}
	t.n++
	r := ref(t.n)
	if stored {
		t.stored++
		r = ref(t.stored)
		t.move(r, ref(t.n))
	}
	s, head := t.slot(r), t.bucket(uint32(hash))
	s.expires, s.qty, s.ttl, s.answer = h.Expires, h.Receipt.N, h.Receipt.M, h.Receipt.Answer
	s.hash, s.length, s.next, *head = uint32(hash), uint16(len(name)), *head, r
	if copy(s.name[:], name) < len(name) {
		t.setLong(r, strings.Clone(name))
		t.longBytes += len(name) + mapEntryBytes
	}
	t.queue = append(t.queue, due{})
	t.sift(len(t.queue)-1, due{h.Expires, r})
}

func (t *table) setLong(r ref, name string) {
	if t.long == nil {
		t.long = map[ref]string{}
	}
	t.long[r] = name
}

func (t *table) postpone(r ref, expires time.Duration) {
	s := t.slot(r)
	s.expires = expires
	t.sift(int(s.place), due{expires, r})
}

// remove fills the slot from further up, so that those below r keep their places.
func (t *table) remove(r ref) {
	s, last := t.slot(r), t.queue[t.n-1]
	*t.linkTo(r) = s.next
	if name, ok := t.long[r]; ok {
		t.longBytes -= len(name) + mapEntryBytes
		delete(t.long, r)
	}
	t.queue = t.queue[:t.n-1]
	if int(s.place) < len(t.queue) {
		t.sift(int(s.place), last)
	}
	if int(r) <= t.stored {
		t.move(ref(t.stored), r)
		r = ref(t.stored)
		t.stored--
	}
	t.move(ref(t.n), r)
	t.n--
	t.shrink()
}

// move takes a slot to a vacant place.
func (t *table) move(from, to ref) {
	if from == to {
		return
	}
	s := t.slot(from)
	*t.linkTo(from), t.queue[s.place].ref = to, to
	*t.slot(to) = *s
	if int(s.length) > len(s.name) {
		t.setLong(to, t.long[from])
		delete(t.long, from)
	}
}

// shrink gives memory back, with enough slack that a table which wavers does not allocate.
func (t *table) shrink() {
	if last := len(t.pages) - 1; last*pageSlots > t.n+t.n/8+pageSlots {
		t.pages[last], t.pages = nil, t.pages[:last]
	}
	for len(t.buckets) > 4*(t.n+1) {
		t.dropBucket()
	}
	if cap(t.queue) > 8*t.n+1024 {
		t.queue, t.buckets = append([]due(nil), t.queue...), append([]ref(nil), t.buckets...)
	}
}

func (t *table) bytes() int {
	return len(t.pages)*int(unsafe.Sizeof(*t.pages[0])) + cap(t.queue)*int(unsafe.Sizeof(due{})) + 4*cap(t.buckets) + t.longBytes
}

const mapEntryBytes = 48

// sift puts d into the queue, starting from the vacant place i.
func (t *table) sift(i int, d due) {
	q := t.queue
	put := func(d due, next int) {
		q[i], t.slot(d.ref).place, i = d, uint32(i), next
	}
	for i > 0 && d.at < q[(i-1)/2].at {
		put(q[(i-1)/2], (i-1)/2)
	}
	for child := 2*i + 1; child < len(q); child = 2*i + 1 {
		if child+1 < len(q) && q[child+1].at < q[child].at {
			child++
		}
		if d.at <= q[child].at {
			break
		}
		put(q[child], child)
	}
	put(d, i)
}

// before visits the holds that expire before a time, from place i of the queue down, until visit returns false.
func (t *table) before(at time.Duration, i int, visit func(name string) bool) bool {
	if i >= len(t.queue) || t.queue[i].at >= at {
		return true
	}
	return visit(t.name(t.queue[i].ref)) && t.before(at, 2*i+1, visit) && t.before(at, 2*i+2, visit)
}
