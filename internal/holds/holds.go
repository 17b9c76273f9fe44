// Package holds keeps one range's live holds.
//
// They are rows in the store, in key order. Nearly every one is wanted again
// soon, by its commit, its release or its expiry, so they stay in memory too, and
// one that ends before the next save never reaches the store. When there are too
// many, those least likely to be wanted are spilled: forgotten here, and left in the store.
//
// Two things stand in for the spilled holds. A filter of their names spares a new
// id the look-up. And none of them expires before a known time, the horizon. When
// that draws near, a scan brings back those that are due next, and moves it on.
// So the store needs no index by deadline, which a split would have to divide.
//
// Which holds are spilled differs between replicas, and changes no answer.
package holds

import (
	"errors"
	"iter"
	"math"
	"time"

	"github.com/larchkv/larch/internal/filter"
	"github.com/larchkv/larch/internal/keyspace"
	"github.com/larchkv/larch/internal/rules"
	"github.com/larchkv/larch/internal/state"
	"github.com/larchkv/larch/internal/wire"
)

// Hold is a live hold.
type Hold struct {
	Receipt rules.Receipt
	Expires time.Duration // by the range's clock
}

func (h Hold) append(b []byte) []byte { return h.Receipt.Append(wire.Int(b, h.Expires)) }

func decode(value []byte) (Hold, error) {
	r := wire.Read(value)
	return Hold{Expires: time.Duration(r.Int()), Receipt: rules.ReadReceipt(&r)}, r.Err()
}

// never is the horizon of a Set that has spilled nothing.
const never = time.Duration(math.MaxInt64)

// Config is what a Set needs. The two halves of a split have the same but for Source and Meta.
type Config struct {
	Store  *state.Store
	Source state.Source
	Meta   *state.Meta // whose Bytes the Set keeps up to date
	Budget *filter.Budget
	Seed   uint64 // random, to keep clients from choosing names that collide
	// Limit says how many holds may stay in memory. It is at least one.
	Limit func() int
}

// Set is a range's live holds, by state.Name and by deadline.
// It keeps no name that it is given, and one that it returns is valid until the next change.
type Set struct {
	cfg      Config
	resident table
	changes  state.Pending // to holds that are in the store

	// No spilled hold expires before the horizon, and none is in changes but as ended.
	horizon time.Duration
	spilled int           // about how many there are
	names   filter.Filter // has all their names
	scan    *Scan         // under way
	rescan  time.Duration // no other begins before this, unless it must

	key, value []byte // scratch
}

// New returns the holds of a range that has none.
func New(cfg Config) *Set { return &Set{cfg: cfg, resident: table{seed: cfg.Seed}, horizon: never} }

// Open returns the holds of a range that is in the store. If they are many it reads only the first few.
func Open(cfg Config) (*Set, error) {
	const few = 256
	s := &Set{cfg: cfg, resident: table{seed: cfg.Seed}, spilled: few, names: filter.Unknown()}
	scan := s.newScan(never)
	if scan.read(few) {
		return s, s.Finish(scan)
	}
	s.scan = nil
	return s, nil
}

// Len counts the live holds, roughly if some are spilled.
func (s *Set) Len() int { return s.resident.n + s.spilled }

// Resident counts the holds in memory.
func (s *Set) Resident() int { return s.resident.n }

// Bytes is the memory that the resident holds take, and what the filter of the others does.
func (s *Set) Bytes() (resident, names int) { return s.resident.bytes(), s.names.Bytes() }

// Get returns the live hold with a name.
func (s *Set) Get(name string) (h Hold, ok bool, err error) {
	hash := s.resident.hash(name)
	if r := s.resident.find(name, hash); r != 0 {
		return s.resident.hold(r), true, nil
	}
	if key := s.spilledKey(name, hash); key != nil {
		err = s.cfg.Source.Get(key, func(value []byte) (err error) {
			h, err = decode(value)
			ok = true
			return err
		})
	}
	return h, ok, err
}

// Plan tells p of the key that Get would read from the store, if it would read one.
func (s *Set) Plan(p *state.Prefetch, name string) {
	if s.horizon == never {
		return
	}
	hash := s.resident.hash(name)
	if key := s.spilledKey(name, hash); key != nil && s.resident.find(name, hash) == 0 {
		p.Want(key)
	}
}

// spilledKey returns the store's key for a hold, or nil if it cannot have been spilled.
func (s *Set) spilledKey(name string, hash uint64) []byte {
	if !s.names.MayHold(hash) {
		return nil
	}
	s.key = state.HoldKey(s.key[:0], name)
	if _, ended := s.changes.Find(uint32(hash), s.key); ended {
		return nil
	}
	return s.key
}

// Add enters a hold under a name that no live one has.
func (s *Set) Add(name string, h Hold) {
	s.resident.add(name, s.resident.hash(name), h, false)
	s.cfg.Meta.Bytes += state.HoldSize(name)
}

// Postpone replaces a live hold with one that differs only in a later deadline.
func (s *Set) Postpone(name string, h Hold) {
	hash := s.resident.hash(name)
	r := s.resident.find(name, hash)
	if r == 0 {
		s.resident.add(name, hash, h, true)
		s.spilled = max(s.spilled-1, 0)
	} else {
		s.resident.postpone(r, h.Expires)
	}
	if int(r) <= s.resident.stored {
		s.value = h.append(s.value[:0])
		s.change(name, hash, s.value)
	}
}

// End removes a live hold.
func (s *Set) End(name string) {
	hash := s.resident.hash(name)
	r := s.resident.find(name, hash)
	s.cfg.Meta.Bytes -= state.HoldSize(name)
	if int(r) <= s.resident.stored {
		s.change(name, hash, nil)
	}
	if r == 0 {
		s.spilled = max(s.spilled-1, 0)
	} else {
		s.resident.remove(r)
	}
}

func (s *Set) change(name string, hash uint64, value []byte) {
	s.key = state.HoldKey(s.key[:0], name)
	s.changes.Put(uint32(hash), s.key, value)
	if s.scan != nil {
		s.scan.noteChange(name)
	}
}

// Next returns a hold that expires no later than any other, if it does so before a time.
// If the horizon is in the way, it waits for a scan.
func (s *Set) Next(before time.Duration) (name string, h Hold, ok bool, err error) {
	for s.horizon < before && s.firstResident() >= s.horizon {
		scan := s.newScan(s.cfg.Meta.Clock + near)
		scan.read(math.MaxInt)
		if err := s.Finish(scan); err != nil {
			return "", Hold{}, false, err
		}
	}
	if s.firstResident() >= before {
		return "", Hold{}, false, nil
	}
	r := s.resident.queue[0].ref
	return s.resident.name(r), s.resident.hold(r), true, nil
}

func (s *Set) firstResident() time.Duration {
	if s.resident.n == 0 {
		return never
	}
	return s.resident.queue[0].at
}

// Expiring yields the names of the resident holds that expire before a time, in no order.
func (s *Set) Expiring(before time.Duration) iter.Seq[string] {
	return func(yield func(string) bool) { s.resident.before(before, 0, yield) }
}

// Due returns the range time at which a hold is to expire, or a scan is to begin.
func (s *Set) Due() (at time.Duration, ok bool) {
	at = min(s.firstResident(), s.horizon)
	if scanAt := s.scanAt(); scanAt > s.cfg.Meta.Clock {
		at = min(at, scanAt)
	}
	return at, at != never
}

// UnsavedBytes is at least the size of what Save would write.
func (s *Set) UnsavedBytes() int { return s.changes.Bytes() + (s.resident.n-s.resident.stored)*64 }

// Save moves the set's changes into a batch.
func (s *Set) Save(batch *state.Batch) {
	t := &s.resident
	for ; t.stored < t.n; t.stored++ {
		r := ref(t.stored + 1)
		s.key, s.value = state.HoldKey(s.key[:0], t.name(r)), t.hold(r).append(s.value[:0])
		s.changes.Put(0, s.key, s.value)
	}
	s.changes.Save(batch, nil)
}

// Idle reports whether the set has no memory for changes.
func (s *Set) Idle() bool { return s.changes.Idle() }

// Release frees memory that is kept for changes, unless it is in use.
func (s *Set) Release() {
	s.changes.Release()
	if s.resident.n == 0 {
		s.resident = table{seed: s.cfg.Seed}
	}
}

// Split gives up the holds of a child. The set must just have been saved.
func (s *Set) Split(source state.Source, meta *state.Meta) *Set {
	s.scan, s.spilled = nil, s.spilled/2
	child := &Set{cfg: s.cfg, resident: table{seed: s.cfg.Seed}, horizon: s.horizon, spilled: s.spilled, names: s.names.Share()}
	child.cfg.Source, child.cfg.Meta = source, meta
	t, boundary := &s.resident, string(state.Name(nil, meta.Range.Start, ""))
	for r := ref(t.n); r > 0; r-- {
		if name := t.name(r); name >= boundary {
			child.resident.add(name, uint64(t.slot(r).hash), t.hold(r), true)
			t.remove(r)
		}
	}
	return child
}

// List passes the saved holds of a key, from the id after on, to visit until it returns false. It must not keep an id.
func List(store *state.Store, key, after string, visit func(id string, h Hold) bool) error {
	bounds := state.HoldBounds(keyspace.Span{Start: key, End: key + "\x00"})
	bounds.Lower = state.HoldKey(nil, string(state.Name(nil, key, after+"\x00")))
	return each(store, bounds, func(name string, h Hold) bool {
		_, id := state.SplitName(name)
		return visit(id, h)
	})
}

func each(store *state.Store, bounds state.Bounds, visit func(name string, h Hold) bool) error {
	var malformed error
	err := store.Scan(bounds, func(key, value []byte) bool {
		var h Hold
		h, malformed = decode(value)
		return malformed == nil && visit(state.NameOfHold(key), h)
	})
	return errors.Join(err, malformed)
}
