package statedb

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"sync/atomic"

	"github.com/larchkv/larch/internal/base/epoch"
	"github.com/larchkv/larch/internal/storage/sortedrun"
	"github.com/larchkv/larch/internal/sys/prefetch"
)

// Any goroutine can search a range's saved runs, but its memtables are its owner's alone. So the owner of a range that
// is served also publishes the rows that it has put since the last save, in a table that others read without a lock.
//
// Invariant: after a Publish, each row in the memtables is in the published table, or that table is withheld.
// Invariant: readers see the rows of one Publish all at once, so none sees half of a cart.

// readable is what any goroutine may read of a Range, beside its trees' layers. It fills a cache line, and seldom changes.
type readable struct {
	published atomic.Pointer[rowTable] // nil if no row has been published since the last save
	served    atomic.Bool
	_         [52]byte
}

// withheld stands in for the published table of a range whose unsaved rows only its owner can read.
var withheld = new(rowTable)

// rowTable is a hash table with one writer and any number of readers. A record never changes once a slot has it.
// The table is used again only after its readers have left their epoch.Sections.
type rowTable struct {
	// slots use open addressing. Each is zero, or has half of a key's hash above where its latest record ends.
	slots   []atomic.Uint64
	records []byte // each is a key, a value, and their lengths in two bytes each
	_       [16]byte

	// shownBytes is where the records of the last whole Publish end. A Publish stores its slots one by one, and takes
	// effect when it raises this. So a reader who finds a later record must ask the owner. It has a cache line of its
	// own, since only the readers who find their key need it.
	shownBytes atomic.Uint32
	_          [60]byte
}

const (
	recordLengthsBytes = 4
	// A table has bytesPerSlot of records for each slot, and uses at most half of the slots.
	bytesPerSlot, leastSlots = 32, 16
	// A value above maxPublishedBytes is not worth a second copy. Its record has the length tooLarge, and no value.
	maxPublishedBytes, tooLarge = 1 << 10, 1<<16 - 1
)

func recordBytes(key, value []byte) int {
	if len(value) > maxPublishedBytes {
		return len(key) + recordLengthsBytes
	}
	return len(key) + len(value) + recordLengthsBytes
}

func (t *rowTable) slot(position uint32) *atomic.Uint64 {
	return &t.slots[int(position)&(len(t.slots)-1)]
}

// record decodes the one that a slot points to.
func (t *rowTable) record(slot uint64) (key, value []byte, isWhole bool) {
	end := int(uint32(slot)) - recordLengthsBytes
	keyBytes, valueBytes := int(binary.LittleEndian.Uint16(t.records[end:])), int(binary.LittleEndian.Uint16(t.records[end+2:]))
	if isWhole = valueBytes != tooLarge; !isWhole {
		valueBytes = 0
	}
	return t.records[end-valueBytes-keyBytes : end-valueBytes], t.records[end-valueBytes : end], isWhole
}

// candidate returns the first slot, from a position on, that is empty or has a tag, and what it has.
func (t *rowTable) candidate(from, tag uint32) (position uint32, slot uint64) {
	for position = from; ; position++ {
		if slot = t.slot(position).Load(); slot == 0 || uint32(slot>>32) == tag {
			return position, slot
		}
	}
}

// find returns the slot that has a key, or else the empty one that would, and what it has.
func (t *rowTable) find(key []byte, tag uint32) (position uint32, slot uint64) {
	for position, slot = t.candidate(tag, tag); slot != 0; position, slot = t.candidate(position+1, tag) {
		if other, _, _ := t.record(slot); bytes.Equal(other, key) {
			break
		}
	}
	return position, slot
}

// publisher is the owner's side of a range's published rows.
type publisher struct {
	table      *rowTable // that is being filled, or is kept to be filled again; may be nil
	filling    bool      // the table has a record of each row in the memtable, as it was last put
	used, keys int       // of its records' bytes, and at least as many as its slots that are used or awaited
	pending    []uint64  // the slots of the records that the next Publish will show

	behind      bool        // the memtable has rows, and the table is not filling
	withdrawnAt epoch.Epoch // since when no new reader can have found the table
	wantedSlots int         // what the rows of recent saves needed
}

// SetServed says whether this replica is the one whose rows are read, as a leader's are. Any goroutine may call it.
// It affects only speed: see Publish, and Store.PlanWarmUp.
func (r *Range) SetServed(served bool) { r.served.Store(served) }

// noteRow is told of each row, before the memtable has it.
func (r *Range) noteRow(key, value []byte, hash uint64) {
	p := &r.publisher
	switch {
	case p.behind:
		return
	case p.filling:
	case r.served.Load():
		r.beginTable(0)
	default:
		p.behind = true
		r.published.Store(withheld)
		return
	}
	if !p.add(key, value, hash) {
		p.filling, p.behind = false, true
	}
}

// add writes a record that no reader can find yet, and reports whether there was room for it.
func (p *publisher) add(key, value []byte, hash uint64) bool {
	p.dropLastIfOf(key, hash)
	if p.keys >= len(p.table.slots)/2 || p.used+recordBytes(key, value) > len(p.table.records) {
		return false
	}
	valueBytes := len(value)
	if valueBytes > maxPublishedBytes {
		value, valueBytes = nil, tooLarge
	}
	records := append(append(p.table.records[:p.used], key...), value...)
	records = binary.LittleEndian.AppendUint32(records, uint32(len(key)|valueBytes<<16))
	p.used, p.keys = len(records), p.keys+1
	p.pending = append(p.pending, hash<<32|uint64(p.used))
	return true
}

// dropLastIfOf takes back the last record, if it is that key's and has yet to be published.
// So a run of writes to one row leaves one record.
func (p *publisher) dropLastIfOf(key []byte, hash uint64) {
	last := len(p.pending) - 1
	if last < 0 || uint32(p.pending[last]>>32) != uint32(hash) {
		return
	}
	if other, value, _ := p.table.record(p.pending[last]); bytes.Equal(other, key) {
		p.used, p.keys, p.pending = p.used-recordBytes(key, value), p.keys-1, p.pending[:last]
	}
}

// prefetch asks for what the Put and the Publish of a row will write to.
func (p *publisher) prefetch(hash uint64) {
	if p.filling {
		prefetch.Write(p.table.slot(uint32(hash)))
		prefetch.Write(&p.table.records[min(p.used+2*bytesPerSlot, len(p.table.records)-1)])
	}
}

// neededSlots is the size of a table that would just hold what the present one has.
func (p *publisher) neededSlots() int { return max(2*p.keys, p.used/bytesPerSlot+1) }

// beginTable makes an empty table, of at least so many slots, the one that is filling. Readers do not see it yet.
func (r *Range) beginTable(slots int) {
	p := &r.publisher
	slots = 1 << bits.Len(uint(max(slots, p.wantedSlots, leastSlots)-1))
	suits := p.table != nil && len(p.table.slots) >= slots && len(p.table.slots) <= 4*slots
	if suits && r.published.Load() != p.table && r.store.readers().Passed(p.withdrawnAt) {
		clear(p.table.slots)
		p.table.shownBytes.Store(0)
	} else {
		p.table = &rowTable{slots: make([]atomic.Uint64, slots), records: make([]byte, slots*bytesPerSlot)}
	}
	p.filling, p.used, p.keys, p.pending = true, 0, 0, p.pending[:0]
}

// Publish lets other goroutines see the rows that have been put. It must come before their writes are answered.
// In a range that is not served it costs nothing, and a RowFinder gets ErrUnpublished until the next save.
func (r *Range) Publish() {
	p := &r.publisher
	if p.behind && !r.catchUp() {
		return
	}
	for _, slot := range p.pending {
		p.storeSlot(slot)
	}
	if len(p.pending) > 0 {
		p.table.shownBytes.Store(uint32(p.used))
	}
	if p.pending = p.pending[:0]; p.filling && r.published.Load() != p.table {
		r.published.Store(p.table)
	}
}

// storeSlot lets readers find a pending record, in place of any earlier one of its key.
func (p *publisher) storeSlot(slot uint64) {
	key, _, _ := p.table.record(slot)
	position, replaced := p.table.find(key, uint32(slot>>32))
	if p.table.slot(position).Store(slot); replaced != 0 {
		p.keys--
	}
}

// catchUp fills a new table from the memtable, with room for as much again, and reports whether it did.
// If the range is not served, it withholds the rows instead.
func (r *Range) catchUp() bool {
	p := &r.publisher
	if !r.served.Load() {
		r.withdraw(withheld)
		return false
	}
	p.used, p.keys = 0, 0
	for key, value := range r.unsavedRows {
		p.used, p.keys = p.used+recordBytes(key, value), p.keys+1
	}
	r.beginTable(2 * p.neededSlots())
	for key, value := range r.unsavedRows {
		if !p.add(key, value, sortedrun.Hash(key)) {
			panic("a table of published rows is smaller than the memtable for which it was made")
		}
	}
	// A few busy rows fill a table with their old records. A larger one is rebuilt less often.
	const busySlots = 1 << 10
	p.behind, p.wantedSlots = false, max(p.wantedSlots, min(2*len(p.table.slots), busySlots))
	return true
}

// withdraw shows readers nil or withheld in place of any table.
func (r *Range) withdraw(instead *rowTable) {
	if r.published.Load() != instead {
		r.published.Store(instead)
		r.publisher.withdrawnAt = r.store.readers().Now()
	}
}

// noteRowsSaved must come after the tree of rows has been given the run that the memtable became.
func (r *Range) noteRowsSaved() {
	const maxWantedSlots = 1 << 14
	p := &r.publisher
	r.withdraw(nil)
	p.wantedSlots = max(min(p.neededSlots()*9/8, maxWantedSlots), p.wantedSlots*3/4)
	p.filling, p.behind, p.used, p.keys, p.pending = false, false, 0, 0, p.pending[:0]
	if isWorthKeeping := p.wantedSlots > leastSlots && p.wantedSlots < maxWantedSlots; !isWorthKeeping {
		p.table, p.pending = nil, nil
	}
}

// release frees the publisher's memory, unless it is in use.
func (p *publisher) release() {
	if !p.filling && !p.behind {
		*p = publisher{}
	}
}

// findPublished answers the look-ups of rows that have changed since their ranges were last saved.
func (f *RowFinder) findPublished() {
	f.probes, f.values = f.probes[:0], f.values[:0]
	section := f.targets[0].store.readers().Enter(&f.reader)
	defer section.Leave()
	for i := range f.targets {
		t := &f.targets[i]
		table := t.published.Load()
		if table == withheld {
			table, t.answered, f.all[i].Err = nil, true, ErrUnpublished
		}
		f.probes = append(f.probes, table)
		prefetch.Read(table)
		t.prefetchStack()
	}
	for i, table := range f.probes {
		if table != nil {
			prefetch.Read(table.slot(uint32(f.all[i].Hash)))
		}
	}
	for i, table := range f.probes {
		if table == nil {
			continue
		}
		const likelyValueBytes = 16
		tag := uint32(f.all[i].Hash)
		if _, slot := table.candidate(tag, tag); slot == 0 {
			f.probes[i] = nil
		} else {
			end := int(uint32(slot))
			prefetch.Bytes(table.records[max(0, end-recordLengthsBytes-likelyValueBytes-len(f.all[i].Key)):end])
		}
	}
	for i, table := range f.probes {
		if table != nil {
			f.targets[i].answered = f.readPublished(table, &f.all[i])
			f.probes[i] = nil
		}
	}
}

// readPublished ends a look-up if a table has its key, and reports whether it has.
func (f *RowFinder) readPublished(table *rowTable, l *sortedrun.Lookup) bool {
	_, slot := table.find(l.Key, uint32(l.Hash))
	if slot == 0 {
		return false
	}
	isShown := uint32(slot) <= table.shownBytes.Load()
	if _, value, isWhole := table.record(slot); isWhole && isShown {
		f.values = append(f.values, value...)
		l.Value = f.values[len(f.values)-len(value):]
	} else {
		l.Err = ErrUnpublished
	}
	return true
}
