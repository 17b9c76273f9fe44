// Package apply turns a range's committed entries into state.
//
// A Machine is a function of its log alone: it reads time from the entries and
// checks bounds and epochs as it applies them, so every replica reaches the
// same state and the same answers. A refusal is such an answer, and advances
// the applied index like any other. An error means the local store has failed.
//
// Changes gather in memory and are written back by Save, all in one batch with
// the applied index, so a crash keeps both or neither. Batches are not synced:
// the log can replay them, and must be kept until they have been flushed. A
// split is saved at once, and only then does memory show it.
//
// One worker at a time may use a Machine, and others can read its rows meanwhile (Shared).
package apply

import (
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/invariants"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/statemachine/dedup"
	"github.com/larchkv/larch/internal/statemachine/entry"
	"github.com/larchkv/larch/internal/statemachine/holds"
	"github.com/larchkv/larch/internal/storage/raftlog"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// Env is what all of a node's machines share.
type Env struct {
	Store    *statedb.Store
	Runtime  sched.Runtime
	Observer observe.Observer
	Build    formats.Build
	// Requests counts the writes that machines have applied.
	Requests atomic.Uint64
	// OnRecords is fed every change of the directory range.
	OnRecords func(records []command.Record, version uint64)

	nonces dedup.NonceStamps // of all that the machines have stored
}

// Machine is one replica's state: what the store has as of its last save, and the changes of the entries since.
type Machine struct {
	env    *Env
	meta   statedb.Meta // as of the last entry applied
	saved  savePoint    // the last save; its index is never beyond meta.Applied
	load   Load
	onSave func(*Save)
	shared *Shared // what other workers may read
	// background is nil unless another worker is writing a save.
	background *BackgroundSave

	trees   *statedb.Range
	holds   holds.Index
	dedup   dedup.Table
	news    news
	history recorder

	diskFull       bool          // as the entry being applied says
	hasRoomForBars bool          // likewise
	clockAt        time.Duration // the local time at which meta.Clock was last advanced
	runsFrom       time.Duration // and that from which it has run on since; see Backdate

	name, payload []byte      // scratch
	lineName      []byte      // likewise, for a name in the Carts while a command on a single hold is using name
	lastStored    *lastStored // in a worker's scratch, or nil

	// Most writes need none of the rest, which is not prefetched.
	carts    cartScratch
	replayed command.Call
	right    absorbable // see Give
}

// Open returns the machine of a range whose Meta is in the store.
func Open(env *Env, meta statedb.Meta) (*Machine, error) {
	m := newMachine(env, meta, env.Store.Range(meta.Range.ID))
	if meta.Range.IsDirectory() {
		return m, m.announceRecords()
	}
	return m, nil
}

func newMachine(env *Env, meta statedb.Meta, trees *statedb.Range) *Machine {
	m := &Machine{env: env, meta: meta, trees: trees, clockAt: env.Runtime.Now()}
	m.meta.Expiries, m.runsFrom = slices.Clone(meta.Expiries), m.clockAt
	m.saved = m.savePointAt(&meta)
	m.holds, m.dedup = holds.NewIndex(trees, &m.meta), dedup.NewTable(trees, &m.meta)
	m.shared = &Shared{env: env, trees: trees}
	m.shared.clock.Store(int64(meta.Clock))
	m.noteUnseenNonces()
	m.shared.hasEmbedded.Store(meta.HasEmbedded)
	m.shared.origin.Store(math.MaxInt64 / 2) // no read comes before the first Backdate
	m.shared.current.Store(meta.Range)
	return m
}

// Close must be called before the machine's state is replaced.
func (m *Machine) Close() {
	_ = m.endSave() // what it could not store is about to go
	m.shared.current.Store(nil)
}

// Erase closes the machine and deletes its state. A replica id other than zero is left on a tombstone.
func (m *Machine) Erase(tombstone keyspace.ReplicaID) error {
	m.Close()
	return m.trees.Erase(tombstone)
}

// Meta returns the range's Meta as of the last entry. It is valid until the next.
func (m *Machine) Meta() *statedb.Meta { return &m.meta }

// Holds estimates the live holds. It is zero only if there are none.
func (m *Machine) Holds() int { return m.meta.Expiries.Holds(m.meta.Clock) }

// Agenda returns what the range waits for in order to forget its ids.
func (m *Machine) Agenda() dedup.Agenda { return m.dedup.Agenda() }

// Effect is what an entry did beyond the range's rows.
type Effect struct {
	Refused bool                 // an admin command did not fit the range, and did nothing
	Range   *keyspace.Descriptor // the range's new descriptor, if it has one
	Child   *Machine             // the right half of a split
	View    *statedb.View        // the state to checksum, which the caller must close
	Asker   keyspace.ReplicaID   // who wants the checksum
}

// Apply applies the next entry. If the entry was proposed here, calls are its
// requests, and each gets its Status and Results; the caller finishes them.
func (m *Machine) Apply(raw *pb.Entry, calls []*command.Call) (Effect, error) {
	id := raftlog.EntryID{Index: raw.GetIndex(), Term: raw.GetTerm()}
	m.assertNext(id)
	// Nothing can see this index before the entry's effects: it is saved only together with them.
	m.meta.Applied = id
	m.load.EntryBytes += int64(len(raw.Data))
	if len(raw.Data) == 0 {
		m.trees.Publish() // a new leader's first entry: what it applied as a follower is about to be read
		return Effect{}, nil
	}
	e, err := decodeFor(m.meta.Range, raw)
	if err != nil {
		return Effect{}, m.unreadable(err)
	}
	if err := m.applyTimeAndWrites(&e, calls); err != nil {
		return Effect{}, err
	}
	if m.trees.Publish(); e.Kind == entry.Writes {
		return Effect{}, nil
	}
	if err := m.endSave(); err != nil {
		return Effect{}, err
	}
	return m.applyAdmin(&e)
}

// applyTimeAndWrites applies all of an entry but its admin command, if it has one.
func (m *Machine) applyTimeAndWrites(e *entry.Entry, calls []*command.Call) error {
	if e.Format8 != nil {
		return m.replayFormat8(e)
	}
	if m.meta.Range.IsFrozen() {
		for _, call := range calls {
			call.Status, call.Results = command.Redirect, call.Results[:0]
		}
		if m.meta.Format >= formats.V10 {
			m.meta.FrozenFor += e.Elapsed
		}
		return nil
	}
	if err := m.listFormat8Holds(); err != nil {
		return err
	}
	if formats.Rehearsing {
		if err := m.rehearse(&e.Header); err != nil {
			return err
		}
	}
	m.advanceTime(e.Header)
	if m.meta.Skipping.IsPending() {
		if err := m.goOnSkipping(); err != nil {
			return err
		}
	}
	return m.writeAll(&e.Requests, calls)
}

func (m *Machine) unreadable(err error) error {
	return fmt.Errorf("entry %d of r%d is committed, but this build cannot read it; run the version of Larch that wrote it: %w",
		m.meta.Applied.Index, m.meta.Range.ID, err)
}

// advanceTime is all that it takes to expire holds and to forget ids.
func (m *Machine) advanceTime(h entry.Header) {
	if invariants.Enabled && h.Elapsed < 0 {
		panic(fmt.Sprintf("r%d: entry %d turns the clock back by %v", m.meta.Range.ID, m.meta.Applied.Index, -h.Elapsed))
	}
	m.diskFull, m.meta.Format8 = h.Full, ""
	m.hasRoomForBars = !h.Full || h.RoomForBars
	lastEntry := m.meta.Logical
	m.advanceClock(h.Elapsed)
	m.followHint(h.Now)
	m.dropSpentBoundaries(h)
	m.followWindow(h)
	if h.Peg.Tick != 0 {
		m.dedup.AddPeg(h.Peg)
	}
	window := m.meta.Ticks.Window
	m.advanceTicks(h.Ticks, (m.meta.Logical - lastEntry).Duration())
	if window != 0 && window != m.meta.Ticks.Window {
		m.recordSettings()
	}
	if len(m.meta.Sectors) > 0 {
		m.meta.DropSpentSectors()
	}
}

func (m *Machine) advanceClock(by time.Duration) {
	m.meta.Clock += by
	m.meta.Expiries.Pass(m.meta.Clock)
	m.showClock()
}

// showClock tells readers that the range's clock has just been advanced.
func (m *Machine) showClock() {
	m.clockAt = m.env.Runtime.Now()
	m.runsFrom = m.clockAt
	m.shared.clock.Store(int64(m.meta.Clock))
}

// Backdate says from what local time the next entry's Elapsed counts.
// The clock ran on while the last entry waited to be applied.
func (m *Machine) Backdate(at time.Duration) {
	m.runsFrom = at
	m.shared.origin.Store(int64(at - m.meta.Clock))
}

// runningClock returns what the range's clock would read if an entry were made now. Only a read may go by it.
func (m *Machine) runningClock() time.Duration {
	return m.meta.Clock + m.env.Runtime.Now() - m.runsFrom
}

// recordPeriod is how often an idle range records its clock while a hold is live. If all its machines reboot,
// they have lost what was not recorded. A node's ranges all do it at once, and so share frames and syncs.
const recordPeriod = time.Second

// Due returns the local time by which the range needs another entry, even an empty
// one, to record its clock, to expire a hold or to go on with a Skip. It is zero if it needs none.
func (m *Machine) Due() time.Duration {
	// Waiting a little lets one entry expire many holds, and a busy range needs none at all.
	const slack = 200 * time.Millisecond
	expiry, live := m.meta.Expiries.Next(m.meta.Clock)
	due := expiry + slack
	if m.meta.Skipping.IsPending() && (!live || m.skipDue() < due) {
		due, live = m.skipDue(), true
	}
	if !live || m.meta.Range.IsFrozen() {
		return 0
	}
	expireAt := max(m.runsFrom+due-m.meta.Clock, 1)
	return min(expireAt, (m.clockAt + recordPeriod).Truncate(recordPeriod))
}

// noteSaved follows each save, and must come before any other machine takes over keys from this one.
func (m *Machine) noteSaved(meta *statedb.Meta) {
	m.saved = m.savePointAt(meta)
	m.shared.current.Store(meta.Range)
	m.event(observe.StateSaved)
}

// Idle reports whether the machine has nothing to save, and nothing to Release.
func (m *Machine) Idle() bool { return m.saved.index == m.meta.Applied.Index && m.trees.Idle() }

// Release frees unused memory. It should be called every few seconds while the machine is not Idle.
func (m *Machine) Release() { m.trees.Release() }

// View saves the range and captures it.
func (m *Machine) View() (*statedb.View, error) {
	if err := m.Save(); err != nil {
		return nil, err
	}
	return m.trees.View(&m.meta), nil
}

// KeySeeker captures the range's keys, without saving it.
func (m *Machine) KeySeeker() *statedb.KeySeeker { return m.trees.KeySeeker(m.meta.Range.Span) }

func (m *Machine) event(e observe.Event) { m.env.Observer.Event(e, m.meta.Range.ID) }
