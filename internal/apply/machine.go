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
// One worker at a time may use a Machine.
package apply

import (
	"fmt"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larchkv/larch/internal/command"
	"github.com/larchkv/larch/internal/entry"
	"github.com/larchkv/larch/internal/holds"
	"github.com/larchkv/larch/internal/keyspace"
	"github.com/larchkv/larch/internal/observe"
	"github.com/larchkv/larch/internal/raftlog"
	"github.com/larchkv/larch/internal/receipts"
	"github.com/larchkv/larch/internal/rowcache"
	"github.com/larchkv/larch/internal/sched"
	"github.com/larchkv/larch/internal/state"
)

// Env is what all of a node's machines share.
type Env struct {
	Store    *state.Store
	Cache    *rowcache.Cache
	Filters  receipts.Budget
	Runtime  sched.Runtime
	Observer observe.Observer
	// Window is the id window that this node would stamp on an entry. It only
	// says when to ask for one; what an entry does depends on its own stamp.
	Window time.Duration
	// OnRecords is fed every change of the directory range.
	OnRecords func(records []command.Record, version uint64)
}

// Machine is one replica's state.
type Machine struct {
	env   *Env
	meta  state.Meta
	saved uint64 // the applied index in the store

	rows     rows
	holds    holds.Table
	receipts *receipts.Book

	window  time.Duration // of the entry being applied
	clockAt time.Duration // the local time at which meta.Clock was last advanced

	name, payload []byte // scratch
	replayed      command.Call
}

// Open loads the machine of a range whose Meta is in the store.
func Open(env *Env, meta state.Meta) (*Machine, error) {
	m := newMachine(env, meta, env.Cache.NewOwner())
	seed := env.Runtime.Random()
	m.holds, m.receipts = holds.New(seed), receipts.Open(env.Store, &m.meta, &env.Filters, seed)
	if meta.Range.IsDirectory() {
		return m, m.announceRecords()
	}
	return m, m.holds.Load(env.Store, meta.Range.Span)
}

func newMachine(env *Env, meta state.Meta, owner rowcache.Owner) *Machine {
	m := &Machine{env: env, meta: meta, saved: meta.Applied.Index, window: env.Window, clockAt: env.Runtime.Now()}
	m.rows = rows{Cached: Cached{cache: env.Cache, owner: owner}, store: env.Store, meta: &m.meta}
	return m
}

// Meta returns the range's Meta as of the last entry. It is valid until the next.
func (m *Machine) Meta() *state.Meta { return &m.meta }

// Holds counts the live holds.
func (m *Machine) Holds() int { return m.holds.Len() }

// Memory returns what the live holds take, and what the filters of ids do.
func (m *Machine) Memory() (holdBytes, filterBytes int) {
	return m.holds.Bytes(), m.receipts.FilterBytes()
}

// Effect is what an entry did beyond the range's rows.
type Effect struct {
	Refused bool                 // an order did not fit the range, and did nothing
	Range   *keyspace.Descriptor // the range's new descriptor, if it has one
	Child   *Machine             // the right half of a split
	View    *state.View          // the state to checksum, which the caller must close
	Asker   keyspace.ReplicaID   // who wants the checksum
}

// Apply applies the next entry. If the entry was proposed here, calls are its
// requests, and each gets its Status and Results; the caller finishes them.
func (m *Machine) Apply(raw *pb.Entry, calls []*command.Call) (Effect, error) {
	id := raftlog.EntryID{Index: raw.GetIndex(), Term: raw.GetTerm()}
	if id.Index != m.meta.Applied.Index+1 {
		panic(fmt.Sprintf("r%d: entry %d follows applied %d", m.meta.Range.ID, id.Index, m.meta.Applied.Index))
	}
	// Nothing can see this index before the entry's effects: it is saved only together with them.
	m.meta.Applied = id
	if len(raw.Data) == 0 {
		return Effect{}, nil
	}
	e, err := entry.Decode(raw)
	if err != nil {
		return Effect{}, m.unreadable(err)
	}
	if err := m.advanceTime(e.Stamp); err != nil {
		return Effect{}, err
	}
	if e.Kind != entry.Writes {
		return m.obey(&e.Order)
	}
	if err := m.writeAll(&e.Requests, calls); err != nil {
		return Effect{}, err
	}
	if m.receipts.Forget(m.window) {
		m.event(observe.IDsForgotten)
		return Effect{}, m.Save()
	}
	return Effect{}, nil
}

func (m *Machine) unreadable(err error) error {
	return fmt.Errorf("entry %d of r%d is committed, but this build cannot read it; run the version of Larch that wrote it: %w",
		m.meta.Applied.Index, m.meta.Range.ID, err)
}

func (m *Machine) advanceTime(s entry.Stamp) error {
	m.window, m.clockAt = s.Window, m.env.Runtime.Now()
	m.meta.Clock += s.Elapsed
	m.meta.Now = max(s.Now, m.meta.Now+s.Elapsed)
	m.meta.Horizon = max(m.meta.Horizon, m.meta.Now-s.Window)
	return m.expireHolds()
}

// Due returns the local time by which the range needs another entry, even an
// empty one, to expire a hold or to forget old ids. It is zero if it needs none.
func (m *Machine) Due() time.Duration {
	// Waiting a little lets one entry expire many holds, and a busy range needs none at all.
	const patience = 250 * time.Millisecond
	at, ok := m.receipts.Due(m.env.Window)
	if ref := m.holds.First(); ref != 0 {
		if first, _ := m.holds.At(ref); !ok || first.Expires < at {
			at, ok = first.Expires, true
		}
	}
	switch {
	case !ok:
		return 0
	case at < m.meta.Clock:
		return m.clockAt + 1 // more was due than one entry takes on
	}
	return m.clockAt + at - m.meta.Clock + patience
}

// Warm does some of the work that makes a reopened machine fast again, before
// it applies that many bytes of entries: about as much as they would lose for want of it.
func (m *Machine) Warm(entryBytes int64) error {
	const leastNames, namesPerByte = 1024, 8
	return m.receipts.Warm(leastNames+namesPerByte*int(entryBytes), m.window)
}

// Saved is the applied index that the store has.
func (m *Machine) Saved() uint64 { return m.saved }

// UnsavedBytes is roughly the memory that Save would free.
func (m *Machine) UnsavedBytes() int {
	return m.rows.unsaved.Bytes() + m.holds.UnsavedBytes() + m.receipts.UnsavedBytes()
}

// Save writes everything back to the store.
func (m *Machine) Save() error {
	if m.saved == m.meta.Applied.Index {
		return nil
	}
	return m.commit(m.stage(), &m.meta)
}

// Idle reports whether the machine has nothing to save, and nothing to Release.
func (m *Machine) Idle() bool {
	return m.saved == m.meta.Applied.Index && m.rows.reader == nil && m.rows.unsaved.Idle() && m.holds.Idle() && m.receipts.Idle()
}

// Release lets go of the store's tables, and of spare memory. It must be called every few seconds
// while the machine is not Idle, and before the machine is discarded.
func (m *Machine) Release() {
	m.rows.closeReader()
	m.rows.unsaved.Release()
	m.holds.Release()
	m.receipts.Release()
}

// stage moves all unsaved changes into a batch, in the store's key order.
func (m *Machine) stage() *state.Batch {
	batch := m.env.Store.NewBatch()
	m.holds.Save(batch)
	m.receipts.Save(batch)
	m.rows.save(batch)
	return batch
}

func (m *Machine) commit(batch *state.Batch, meta *state.Meta) error {
	batch.SetMeta(meta)
	if err := batch.Commit(); err != nil {
		return err
	}
	m.saved = meta.Applied.Index
	m.event(observe.StateSaved)
	return nil
}

// View saves the range and captures it.
func (m *Machine) View() (*state.View, error) {
	if err := m.Save(); err != nil {
		return nil, err
	}
	return m.env.Store.View(m.meta.Range.ID)
}

func (m *Machine) event(e observe.Event) { m.env.Observer.Event(e, m.meta.Range.ID) }
