// Package state lays out all of a node's ranges in one Pebble.
//
// Pebble's own log is off, since the Raft log can replay whatever a crash
// loses. What survives a crash is therefore some prefix of the committed
// batches, reaching at least to the last Flush. Every batch that changes a
// range also writes its Meta, so rows and applied index survive together.
package state

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"github.com/larchkv/larch/internal/keyspace"
	"github.com/larchkv/larch/internal/pread"
	"github.com/larchkv/larch/internal/wire"
)

// Config is what Open needs.
type Config struct {
	FS          vfs.FS
	Dir         string
	StagingDir  string // for snapshots on their way in; emptied by Open
	MustExist   bool   // a store that has gone missing is an error, not an empty one
	MemoryBytes int64  // for memtables and the block cache
	Logger      *slog.Logger
	Fatal       func(error) // told of failures in Pebble's background
	Tune        func(*pebble.Options)
}

// Store is the state of all of a node's replicas.
type Store struct {
	cfg     Config
	db      *pebble.DB
	options *pebble.Options
	cache   blockCache

	erasures    erasures
	views       borrowed[*View]
	readers     borrowed[*Reader]
	bytes       atomic.Int64
	behind      atomic.Bool // with compactions, at the last Adapt
	swamped     atomic.Bool
	room        atomic.Int64 // see LimitCompactions
	loose       atomic.Pointer[looseFilters]
	refiltering refiltering
	unflushed   atomic.Int64
	cuts        atomic.Pointer[cuts] // nil while there is room
	lookups     atomic.Uint64
	diskReads   pread.Waits
	replaced    atomic.Bool                   // a flush or a compaction has ended since the last recall
	flushEnds   atomic.Pointer[chan struct{}] // closed when the latest flush has ended
}

// Corrupt reports whether err is Pebble's finding that its files are not what it wrote.
// What is whole and cannot be decoded is not: that is a bug or another version, and is so on every replica.
func Corrupt(err error) bool { return pebble.IsCorruptionError(err) }

// Open opens a store, or creates one.
func Open(cfg Config) (*Store, error) {
	s := &Store{cfg: cfg}
	s.room.Store(math.MaxInt64)
	s.loose.Store(&looseFilters{})
	s.options = newOptions(cfg, gentleFS{cfg.FS, &s.behind, &s.diskReads, &s.room}, s.hasRoomForFilters)
	s.options.Experimental.SpanPolicyFunc = s.spanPolicy
	s.cache.Cache = pebble.NewCache(s.options.CacheSize)
	defer s.cache.Unref() // Pebble keeps its own reference
	s.options.Cache = s.cache.Cache
	var flushing int64 // one flush runs at a time
	s.options.EventListener.FlushBegin = func(pebble.FlushInfo) {
		flushing = s.unflushed.Load()
		s.flushEnds.Store(new(make(chan struct{})))
	}
	s.options.EventListener.FlushEnd = func(info pebble.FlushInfo) {
		if !errors.Is(info.Err, syscall.ENOSPC) {
			s.unflushed.Add(-flushing)
		}
		s.replaced.Store(true)
		close(*s.flushEnds.Load())
	}
	s.options.EventListener.CompactionEnd = func(pebble.CompactionInfo) { s.replaced.Store(true) }
	db, err := pebble.Open(cfg.Dir, s.options)
	if err != nil {
		return nil, err
	}
	s.db = db
	if err := errors.Join(checkSequence(db), s.erasures.load(s), cfg.FS.RemoveAll(cfg.StagingDir), cfg.FS.MkdirAll(cfg.StagingDir, 0o750)); err != nil {
		return nil, errors.Join(err, db.Close())
	}
	return s, nil
}

// Peek returns a store's Metas and Tombstones, and changes nothing. Open would delete
// the tables that the manifest does not list, even if it is the manifest that is short.
func Peek(cfg Config) ([]Meta, map[keyspace.RangeID]keyspace.ReplicaID, error) {
	options := newOptions(cfg, cfg.FS, never)
	options.ReadOnly, options.DisableTableStats = true, true
	db, err := pebble.Open(cfg.Dir, options)
	if err != nil {
		return nil, nil, err
	}
	s := &Store{db: db}
	metas, metasErr := s.Metas()
	tombstones, err := s.Tombstones()
	return metas, tombstones, errors.Join(metasErr, err, db.Close())
}

// checkSequence catches the one kind of damage to its manifest that Pebble
// neither reports nor survives. It takes a bad record for a torn end, which
// mostly leaves an older state, for which see Erasures. But if only the first
// record is left, it has its tables and not its sequence number: rows are then
// hidden, and reappear later on top of newer ones.
func checkSequence(db *pebble.DB) error {
	probe := db.NewBatch()
	defer probe.Close()
	levels, err := db.SSTables()
	if err := errors.Join(err, probe.Delete([]byte{probePrefix}, nil), probe.Commit(pebble.NoSync)); err != nil {
		return err
	}
	for _, table := range slices.Concat(levels...) {
		if table.LargestSeqNum >= probe.SeqNum() {
			return fmt.Errorf("%w: table %v is newer than the manifest that lists it", pebble.ErrCorruption, table.FileNum)
		}
	}
	return nil
}

// blockBytes is what a look-up reads and checks, for one row. Half of this would double the indexes again.
const blockBytes = 2 << 10

// hasRoomForFilters reports whether the cache can keep the filters of all but the bottom level.
// Those levels are a tenth of the store, and filters at most a tenth of them.
func (s *Store) hasRoomForFilters() bool { return s.Bytes()/100 < s.cfg.MemoryBytes/4 }

func newOptions(cfg Config, fs vfs.FS, roomy func() bool) *pebble.Options {
	memtable := min(max(cfg.MemoryBytes/8, 256<<10), 64<<20)
	o := &pebble.Options{
		FS:                          fs,
		DisableWAL:                  true,
		FormatMajorVersion:          pebble.FormatValueSeparation, // never FormatNewest: a new Pebble must not change the disk unasked
		ErrorIfNotExists:            cfg.MustExist,
		CacheSize:                   cfg.MemoryBytes,
		MemTableSize:                uint64(memtable),
		MemTableStopWritesThreshold: 4,
		L0CompactionThreshold:       12,   // six layers: fewer would rewrite every row each few flushes
		L0StopWritesThreshold:       1000, // a write stall would stop every range at once
		L0CompactionFileThreshold:   256,  // which bounds what their filters take of the cache
		LBaseMaxBytes:               8 * memtable,
		MaxOpenFiles:                8192,
		CompactionConcurrencyRange:  func() (int, int) { return 1, 2 },
		Logger:                      logger{cfg, new(atomic.Uint64)},
		EventListener: &pebble.EventListener{
			DataCorruption: func(info pebble.DataCorruptionInfo) { cfg.Fatal(info.Details) },
		},
	}
	o.TargetFileSizes[0], o.TargetFileSizes[1] = memtable/8, 16<<20
	for i := range o.Levels {
		o.Levels[i].FilterPolicy, o.Levels[i].BlockSize, o.Levels[i].IndexBlockSize = filters{roomy}, blockBytes, 4*blockBytes
		o.Levels[i].Compression = func() *sstable.CompressionProfile { return sstable.FastestCompression }
	}
	o.Levels[0].FilterPolicy = bloom.FilterPolicy(filterBitsPerKey) // its layers are many, and their size is bounded
	o.Levels[len(o.Levels)-1].FilterPolicy = filters{never}         // a look-up that gets so far is for a key that is there
	// Reads are served from our own cache, so Pebble's view of what is hot would mislead it.
	o.Experimental.ReadSamplingMultiplier = -1
	if cfg.Tune != nil {
		cfg.Tune(o)
	}
	o.EnsureDefaults()
	return o
}

// toolNotes is where the rows end, and the tools' notes begin.
const toolNotes = string(valuePrefix) + keyspace.ToolPrefix

// spanPolicy ends each table where the kind of key changes, at each shelf, and at any cuts.
// Then rows are not rewritten for the sake of receipts, and a shelf that is
// cleared takes whole tables with it.
//
// Tables also end before the tools' notes. An import rewrites its note all the
// time, and a table that ran on to that would overlap every table still to come.
func (s *Store) spanPolicy(start []byte) (policy pebble.SpanPolicy, end []byte, err error) {
	switch {
	case len(start) > 1 && start[0] == receiptPrefix && start[1] < Shelves:
		return policy, whole(start[:2]...).Upper, nil
	case len(start) > 0 && start[0] < valuePrefix:
		return policy, whole(start[0]).Upper, nil
	case len(start) > 0 && string(start) < toolNotes:
		if cut := s.currentCuts().after(start); cut != nil {
			return policy, cut, nil
		}
		return policy, []byte(toolNotes), nil
	}
	return policy, nil, nil
}

type logger struct {
	Config
	errors *atomic.Uint64
}

func (l logger) Infof(string, ...any) {}

// Errorf thins out as errors mount, since Pebble retries a failed flush for ever.
func (l logger) Errorf(format string, args ...any) {
	const early, every = 20, 1000
	if n := l.errors.Add(1); n <= early || n%every == 0 {
		l.Logger.Error("state store: "+fmt.Sprintf(format, args...), "so_far", n)
	}
}

func (l logger) Fatalf(format string, args ...any) {
	err := fmt.Errorf("state store: "+format, args...)
	l.Fatal(err)
	panic(err) // Pebble must not go on
}

// Flush makes every batch committed so far durable.
//
// It lets a flush that Pebble has begun end first, so that the two take turns with
// the same memtables. Every commit would have to wait while a third was allocated.
func (s *Store) Flush() error {
	if ends := s.flushEnds.Load(); ends != nil {
		<-*ends
	}
	s.recall()
	erased := s.erasures.committed.Load()
	err := s.db.Flush()
	if err == nil {
		s.erasures.noteFlushed(erased)
	}
	return err
}

// Bytes returns the store's size on disk, as of the last Adapt.
func (s *Store) Bytes() int64 { return s.bytes.Load() }

// Lookups counts the keys that Readers have been asked for.
func (s *Store) Lookups() uint64 { return s.lookups.Load() }

// DiskReads counts the reads of tables that the page cache could not serve, those of compactions included, and their time.
func (s *Store) DiskReads() (count uint64, took time.Duration) { return s.diskReads.Total() }

// Adapt fits the block cache to the store's size, and hurries compactions when reads
// have too many layers to search. It must be called every second or so.
func (s *Store) Adapt() {
	const manyLayers = 12
	s.recall()
	m := s.db.Metrics()
	s.behind.Store(m.Levels[0].Sublevels > manyLayers)
	s.swamped.Store(m.Levels[0].TablesCount > 2*int64(s.options.L0CompactionFileThreshold))
	s.bytes.Store(int64(m.DiskSpaceUsage()))
	s.cache.fit(s.Bytes(), int64(m.MemTable.Size+m.MemTable.ZombieSize))
}

// Swamped reports whether compactions were so far behind, at the last Adapt, that work in bulk should wait.
// Loads can fill level 0 faster than it is emptied, and no stall would stop them: they make it wide, not deep.
func (s *Store) Swamped() bool { return s.swamped.Load() }

// Close closes the store without flushing it.
func (s *Store) Close() error {
	s.views.closeAll()
	s.readers.closeAll()
	return s.db.Close()
}

// Get passes a key's value, if it has one, to use, which must not keep it.
func (s *Store) Get(key []byte, use func(value []byte) error) error {
	if isRow(key) {
		maybeLoose := s.loose.Load().current.mayHold(key)
		r, err := openRows(s.db, whole(valuePrefix), whole(pagePrefix))
		if err != nil {
			return err
		}
		return errors.Join(r.get(key, maybeLoose, use), r.close())
	}
	value, closer, err := s.db.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	return errors.Join(use(value), closer.Close())
}

// Scan passes the pairs within b, in order, to visit until it returns false. It must not keep them.
func (s *Store) Scan(b Bounds, visit func(key, value []byte) bool) error { return scan(s.db, b, visit) }

func scan(from pebble.Reader, b Bounds, visit func(key, value []byte) bool) error {
	if isRow(b.Lower) && string(b.Lower) < string(b.Upper) {
		return scanRows(from, b, visit)
	}
	return scanPairs(from, b, visit)
}

// scanPairs is scan, of pairs as they are stored.
func scanPairs(from pebble.Reader, b Bounds, visit func(key, value []byte) bool) error {
	if string(b.Lower) >= string(b.Upper) {
		return nil
	}
	it, err := from.NewIter(b.options())
	if err != nil {
		return err
	}
	for ok := it.First(); ok; ok = it.Next() {
		value, err := it.ValueAndErr()
		if err != nil {
			return errors.Join(err, it.Close())
		}
		if !visit(it.Key(), value) {
			break
		}
	}
	return it.Close()
}

// Ceiling returns a key that is no lower than any of a range's rows, and seldom higher.
func (s *Store) Ceiling(d *keyspace.Descriptor) ([]byte, error) {
	b := RowBounds(d, d.Span)
	r, err := openRows(s.db, b, pageBounds(b))
	if err != nil {
		return nil, err
	}
	highest := b.Lower
	for _, it := range []*pebble.Iterator{r.loose, r.packed.it} {
		if it.Last() && bytes.Compare(it.Key()[1:], highest[1:]) > 0 {
			highest = append(highest[:1], it.Key()[1:]...)
		}
	}
	return highest, r.close()
}

// Metas returns the Meta of every range, in order of id.
func (s *Store) Metas() ([]Meta, error) {
	var metas []Meta
	var malformed error
	err := s.Scan(whole(metaPrefix), func(_, value []byte) bool {
		r := wire.Read(value)
		metas = append(metas, ReadMeta(&r))
		malformed = r.Err()
		return malformed == nil
	})
	return metas, errors.Join(err, malformed)
}

// Tombstones returns, for each range that has left this store, the newest replica that it had here.
func (s *Store) Tombstones() (map[keyspace.RangeID]keyspace.ReplicaID, error) {
	tombstones := map[keyspace.RangeID]keyspace.ReplicaID{}
	err := s.Scan(whole(tombstonePrefix), func(key, value []byte) bool {
		r := wire.Read(value)
		tombstones[keyspace.RangeID(binary.BigEndian.Uint64(key[1:]))] = keyspace.ReplicaID(r.Uint())
		return true
	})
	return tombstones, err
}

// Erase deletes a range's state. A replica id other than zero is left on a tombstone.
func (s *Store) Erase(d *keyspace.Descriptor, tombstone keyspace.ReplicaID) error {
	b := s.NewBatch()
	for _, bounds := range extent(d, d.Span) {
		b.Clear(bounds)
	}
	b.Delete(rangeKey(metaPrefix, d.ID))
	if tombstone == 0 {
		return b.Commit()
	}
	b.Set(rangeKey(tombstonePrefix, d.ID), wire.Uint(nil, tombstone))
	return s.erasures.commit(b)
}

// Batch is changes that take effect, and survive a crash, all together or not at all.
// Its first failure is reported by Commit.
type Batch struct {
	store *Store
	batch *pebble.Batch
	loose []uint64 // the hashes of its loose rows' keys
	err   error
}

// NewBatch returns an empty batch.
func (s *Store) NewBatch() *Batch { return &Batch{store: s, batch: s.db.NewBatch()} }

func (b *Batch) note(err error) {
	if b.err == nil {
		b.err = err
	}
}

// Set copies a pair into the batch. Pairs in key order are much the cheapest to commit.
func (b *Batch) Set(key, value []byte) {
	if isRow(key) {
		b.loose = append(b.loose, xxh3.Hash(key))
	}
	b.note(b.batch.Set(key, value, nil))
}

// Delete removes a key.
func (b *Batch) Delete(key []byte) { b.note(b.batch.Delete(key, nil)) }

// SetMeta records a range's Meta.
func (b *Batch) SetMeta(m *Meta) { b.Set(rangeKey(metaPrefix, m.Range.ID), m.Append(nil)) }

// Clear removes what the store now holds within bounds, where the batch must not yet have written.
func (b *Batch) Clear(bounds Bounds) {
	// Each range deletion slows every read of the memtable, so a few keys go one by one.
	const fewKeys = 64
	n := 0
	b.note(scanPairs(b.store.db, bounds, func(key, _ []byte) bool {
		b.Delete(key)
		n++
		return n < fewKeys
	}))
	if n == fewKeys {
		b.note(b.batch.DeleteRange(bounds.Lower, bounds.Upper, nil))
	}
}

// Commit makes the batch visible. It is durable after the next Flush.
func (b *Batch) Commit() error {
	b.store.recall()
	if b.err == nil {
		b.store.unflushed.Add(int64(b.batch.Len()))
		b.err = b.batch.Commit(pebble.NoSync)
		b.store.noteLoose(b.loose)
	}
	return errors.Join(b.err, b.batch.Close())
}
