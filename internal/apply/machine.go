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
// One worker at a time may use a Machine. So that it need not wait for the disk, it
// can say beforehand what some entries will look up (Plan), and others can read its rows (Shared).
package apply

import (
	"fmt"
	"sync/atomic"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larchkv/larch/internal/command"
	"github.com/larchkv/larch/internal/entry"
	"github.com/larchkv/larch/internal/filter"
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
	Filters  filter.Budget
	Runtime  sched.Runtime
	Observer observe.Observer
	// Window is the id window that this node would stamp on an entry. It only
	// says when to ask for one; what an entry does depends on its own stamp.
	Window time.Duration
	// FoldRows is the fewest rows that a range saves between two folds.
	FoldRows int64
	// ResidentHolds says how many of a range's holds may stay in memory.
	ResidentHolds func() int
	// Requests counts the writes that machines have planned for, and Unplanned the look-ups that they have had to wait for.
	Requests, Unplanned atomic.Uint64
	// OnRecords is fed every change of the directory range.
	OnRecords func(records []command.Record, version uint64)
}

// Machine is one replica's state.
type Machine struct {
	env   *Env
	meta  state.Meta
	saved uint64 // the applied index in the store

	source   source
	rows     rows
	holds    *holds.Set
	receipts *receipts.Book

	window  time.Duration // of the entry being applied
	clockAt time.Duration // the local time at which meta.Clock was last advanced

	name, payload []byte // scratch
	replayed      command.Call
}

// Open loads the machine of a range whose Meta is in the store.
func Open(env *Env, meta state.Meta) (m *Machine, err error) {
	m = newMachine(env, meta, env.Cache.NewOwner())
	seed := env.Runtime.Random()
	// The count is not saved. Starting it anywhere keeps a node's ranges from all falling due together.
	m.rows.loose = int64(seed % uint64(m.foldRows()))
	m.receipts = receipts.Open(env.Store, &m.source, &m.meta, &env.Filters, seed)
	cfg := holds.Config{Store: env.Store, Source: &m.source, Meta: &m.meta, Budget: &env.Filters, Seed: seed, Limit: env.ResidentHolds}
	if meta.Range.IsDirectory() {
		m.holds = holds.New(cfg)
		return m, m.announceRecords()
	}
	m.holds, err = holds.Open(cfg)
	return m, err
}

func newMachine(env *Env, meta state.Meta, owner rowcache.Owner) *Machine {
	m := &Machine{env: env, meta: meta, saved: meta.Applied.Index, window: env.Window, clockAt: env.Runtime.Now()}
	m.source.env = env
	m.rows = rows{Shared: Shared{env, owner, new(atomic.Pointer[interval])}, source: &m.source, meta: &m.meta}
	m.beginInterval(meta.Range)
	return m
}

// beginInterval follows each save, and must come before any other machine takes over keys from this one.
func (m *Machine) beginInterval(d *keyspace.Descriptor) {
	m.source.forget()
	m.source.reader = m.env.Store.NewReader(d)
	if ended := m.rows.current.Swap(&interval{desc: d, reader: m.source.reader}); ended != nil {
		ended.reader.Close()
	}
}

// Close must be called before the machine's state is erased or replaced.
func (m *Machine) Close() {
	m.rows.current.Store(nil)
	m.source.reader.Close()
}

// Meta returns the range's Meta as of the last entry. It is valid until the next.
func (m *Machine) Meta() *state.Meta { return &m.meta }

// Holds counts the live holds, and those of them that are in memory.
func (m *Machine) Holds() (live, resident int) { return m.holds.Len(), m.holds.Resident() }

// Memory returns what the resident holds take, and what the filters of names do.
func (m *Machine) Memory() (holdBytes, filterBytes int) {
	holdBytes, filterBytes = m.holds.Bytes()
	return holdBytes, filterBytes + m.receipts.FilterBytes()
}

// Scan is a search of the store for the spilled holds that expire next.
type Scan = *holds.Scan

// BeginScan returns a Scan if one is due. It may run on other workers, and then goes to FinishScan.
func (m *Machine) BeginScan() Scan { return m.holds.BeginScan() }

// FinishScan takes in what a Scan has found.
func (m *Machine) FinishScan(scan Scan) error {
	m.event(observe.HoldsScanned)
	return m.holds.Finish(scan)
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
	if first, some := m.holds.Due(); some && (!ok || first < at) {
		at, ok = first, true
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

// Save writes everything back to the store, and spills some holds if there are too many.
func (m *Machine) Save() error {
	if m.saved != m.meta.Applied.Index {
		if err := m.commit(m.stage(), &m.meta); err != nil {
			return err
		}
	}
	if m.holds.Spill() {
		m.event(observe.HoldsSpilled)
	}
	return nil
}

// foldRows is a quarter of the range's rows, if they are stock.
func (m *Machine) foldRows() int64 {
	const rowBytes, share = 56, 4
	return max(m.meta.Bytes/rowBytes/share, m.env.FoldRows, 1)
}

// FoldDue reports whether so many rows have changed that the range should be packed again.
func (m *Machine) FoldDue() bool { return m.rows.loose >= m.foldRows() && !m.meta.Range.IsDirectory() }

// FoldPays reports whether a fold would give back enough room to be worth some of a full disk's reserve.
// A deleted row stays in its page until then.
func (m *Machine) FoldPays() (pays bool, err error) {
	const share = 16
	rs := &m.rows
	if rs.unsaved.Bytes() > 0 || m.meta.Range.IsDirectory() {
		return false, nil
	}
	if !rs.counted {
		rs.deleted, err = m.env.Store.Deleted(m.meta.Range)
		rs.counted = true
	}
	return rs.deleted > m.meta.Bytes/share, err
}

// Fold packs a few of the saved rows, from a key on, and returns the key to go on from, or "" at the end.
func (m *Machine) Fold(from string) (next string, err error) {
	if from == "" {
		m.rows.loose, m.rows.deleted = 0, 0
		m.event(observe.RowsFolded)
	}
	return m.env.Store.Fold(m.meta.Range, from)
}

// Idle reports whether the machine has nothing to save, and nothing to Release.
func (m *Machine) Idle() bool {
	return m.saved == m.meta.Applied.Index && m.rows.unsaved.Idle() && m.holds.Idle() && m.receipts.Idle()
}

// Release frees spare memory. It should be called every few seconds while the machine is not Idle.
func (m *Machine) Release() {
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
	m.beginInterval(meta.Range)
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
