// Package statedb keeps the state of all of a node's replicas.
//
// Each range has its Meta and four small log-structured merge trees of its own: of rows, ids, carts and
// history. Most of a tree is immutable files, which are read directly (package sortedrun). Its newest runs are
// in memory, so a range that is small never needs a file.
//
// One Pebble database makes all of that durable, and is read only at a restart. It has the Metas, the
// names of the files, and a journal of the runs that are in memory. Pebble's own log is off, since the Raft
// log can replay whatever a crash loses. What survives a crash is therefore some prefix of the committed
// batches, reaching at least to the last Flush. Pebble does not promise that, so pebble_test.go holds each
// of its versions to it. Three rules make any such prefix a whole state:
//
//   - A batch that changes what a range holds also writes its Meta, with the applied index.
//   - A file and its name in the folder are synced before a batch names it.
//   - A file is deleted only after the batch that gave it up has been flushed.
//
// The bytes of most runs in a busy node's journal lie beside Pebble, in segments: see separation.go.
//
// Replicas of a range merge their runs at different times. Their snapshots and checksums are of pairs, and so agree.
package statedb

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"

	"github.com/larchkv/larch/internal/base/buffers"
	"github.com/larchkv/larch/internal/base/epoch"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/storage/bufferpool"
	"github.com/larchkv/larch/internal/storage/room"
	"github.com/larchkv/larch/internal/storage/sortedrun"
	"github.com/larchkv/larch/internal/storage/spares"
)

// Config is what Open needs.
type Config struct {
	FS          vfs.FS
	Dir         string
	MustExist   bool  // a store that has gone missing is an error, not an empty one
	MemoryBytes int64 // of which the store takes its shares
	OpenFiles   int   // the most descriptors to use, or zero for no limit
	FileBytes   int64 // unless it is zero, it replaces defaultFileBytes, which tests have too little data to reach
	IndexBytes  int64 // likewise, it replaces the share of memory for indexes and filters
	// Salvage opens a store though some runs are lost, where Open would fail with sortedrun.ErrDamaged. The caller
	// must then ask FindDamage of every range, before anything reads it.
	Salvage bool
	// BufferPool has the pages of the ranges that are served. If it is nil, the store makes one of a quarter of the memory.
	BufferPool *bufferpool.Pool
	Observer   observe.Observer
	Logger     *slog.Logger
	Fatal      func(error) // told of failures in the background
	Tune       func(*pebble.Options)
	// ReadOlderMeta, if it is set, decodes a Meta whose first byte is of an older format.
	ReadOlderMeta func(*wire.Reader) Meta
	// NewTagger, if it is set, gives each new file of the Carts its tags.
	NewTagger func() Tagger
}

// The store's shares of the node's memory: one part in so many.
const (
	journalShare  = 8   // beyond it the largest runs in memory go to files, and at twice that, writes are refused
	indexShare    = 6   // beyond it the filters of old ids shrink, and then unused indexes go; see indexBudget
	recentShare   = 16  // for the trees' tables of recent keys; see recentBudget
	recycledShare = 40  // beyond it the memory of old runs and indexes is left to the garbage collector
	memtableShare = 128 // for each of Pebble's, of which there are mostly two
)

// RunsDir is the folder, within a store's, that has the files of its trees.
const RunsDir = "runs"

// Store is the state of all of a node's replicas.
type Store struct {
	cfg      Config
	db       *pebble.DB
	folder   *sortedrun.Folder
	recycler *sortedrun.Recycler

	erasures erasures
	flushes  flushes
	segments segments
	warmUp   warmUp
	planner

	newIDBytes atomic.Int64 // see Range.NoteNewID

	keptMemtableBytes atomic.Int64 // see SetKeptMemtableBytes; zero until that is called

	mu              sync.Mutex
	ranges          []*Range         // in order of id
	retired         []*sortedrun.Run // files that committed batches have given up, since the last Flush began
	retiredSegments []*segment       // likewise, once for each save
}

// Corrupt reports whether err is the finding that the store's files are not what it wrote.
// What is whole and cannot be decoded is not: that is a bug or another version, and is so on every replica.
func Corrupt(err error) bool { return pebble.IsCorruptionError(err) }

// Failed reports whether err shows that the store cannot go on: it is corrupt, or its disk has reported an error.
// A shortage is no failure.
func Failed(err error) bool {
	var errno syscall.Errno
	return Corrupt(err) || errors.As(err, &errno) && !room.Shortage(errno)
}

// Open opens a store, or creates one.
func Open(cfg Config) (*Store, error) {
	cfg.Observer = cmp.Or[observe.Observer](cfg.Observer, observe.Nobody{})
	cfg.OpenFiles = cmp.Or(cfg.OpenFiles, math.MaxInt32)
	if cfg.BufferPool == nil {
		cfg.BufferPool = bufferpool.New(cfg.MemoryBytes / 4)
	}
	s := &Store{cfg: cfg, recycler: sortedrun.NewRecycler(cfg.MemoryBytes / recycledShare)}
	buffers.SetLimit(cfg.MemoryBytes / recycledShare)
	s.SetPolicy(Policy{QuotaBytes: math.MaxInt64, TreeBytes: DefaultTreeBytes})
	options := newOptions(cfg, yieldingFS{cfg.FS, s})
	s.segments.fs, s.segments.dir, s.segments.flushBytes = cfg.FS, cfg.Dir, int64(options.MemTableSize/2)
	s.segments.spares = spares.NewShelf(cfg.FS)
	events := options.EventListener
	events.FlushBegin, events.FlushEnd = s.flushes.begin, s.flushes.end
	events.CompactionBegin = func(pebble.CompactionInfo) { s.pebbleClaim.begin(s.claimForPebble) }
	events.CompactionEnd = func(pebble.CompactionInfo) { s.pebbleClaim.end() }
	events.BackgroundError = func(err error) {
		if errors.Is(err, errPutOff) {
			cfg.Logger.Debug(errPutOff.Error())
			return
		}
		options.Logger.Errorf("background error: %v", err)
		if Failed(err) {
			cfg.Fatal(fmt.Errorf("state store: %w", err))
		}
	}
	db, err := pebble.Open(cfg.Dir, options)
	if err != nil {
		return nil, err
	}
	s.db = db
	err = errors.Join(checkSequence(db), s.erasures.load(s))
	if err == nil {
		err = s.load()
	}
	if err != nil {
		return nil, errors.Join(err, db.Close())
	}
	return s, nil
}

// Peek returns a store's Metas and Tombstones, and changes nothing. Open would delete
// the files that the manifest does not list, even if it is the manifest that is short.
func Peek(cfg Config) ([]Meta, Tombstones, error) {
	options := newOptions(cfg, cfg.FS)
	options.ReadOnly = true
	db, err := pebble.Open(cfg.Dir, options)
	if err != nil {
		return nil, Tombstones{}, errors.Join(err, checkForLostFiles(cfg, err), checkTableSizes(cfg))
	}
	s := &Store{cfg: cfg, db: db}
	metas, metasErr := s.Metas()
	tombstones, err := s.Tombstones()
	return metas, tombstones, errors.Join(metasErr, err, db.Close())
}

// checkTableSizes explains a refusal to open, if a table's size is not what the manifest says. Pebble does not call that
// corruption, but a table is synced before the manifest lists it. Any other finding is left to Pebble's own error.
func checkTableSizes(cfg Config) error {
	options := newOptions(cfg, cfg.FS)
	options.ReadOnly, options.DisableConsistencyCheck = true, true
	db, err := pebble.Open(cfg.Dir, options)
	if err != nil {
		return nil
	}
	defer db.Close()
	levels, _ := db.SSTables()
	for _, table := range slices.Concat(levels...) {
		name := table.BackingSSTNum.String() + ".sst"
		file, err := cfg.FS.Stat(cfg.FS.PathJoin(cfg.Dir, name))
		if err == nil && !table.Virtual && uint64(file.Size()) != table.Size {
			return fmt.Errorf("%w: %s has %d bytes, and should have %d", pebble.ErrCorruption, name, file.Size(), table.Size)
		}
	}
	return nil
}

// checkForLostFiles explains a refusal to open, if the store has lost a table, its manifest or a marker. Each is synced
// before anything names it, and is deleted only once nothing does. A table also seems lost if a record of the manifest
// fails its checksum, since Pebble takes that for a torn end, and stops there.
//
// A folder without any of Pebble's files proves nothing. Its disk may not be mounted.
func checkForLostFiles(cfg Config, refusal error) error {
	manifest, manifestErr := atomicfs.ReadMarker(cfg.FS, cfg.Dir, "manifest")
	format, formatErr := atomicfs.ReadMarker(cfg.FS, cfg.Dir, "format-version")
	switch {
	case manifestErr != nil, formatErr != nil, manifest == "" && format == "":
	case manifest == "", format == "", errors.Is(refusal, fs.ErrNotExist):
		return fmt.Errorf("%w: a file of %s is missing", pebble.ErrCorruption, cfg.Dir)
	}
	return nil
}

// checkSequence catches the one kind of damage to its manifest that Pebble
// neither reports nor survives. It takes a bad record for a torn end, which
// mostly leaves an older state, for which see Erasures. But if only the first
// record is left, it has its tables and not its sequence number: pairs are then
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

// pebbleReaders is how many of its tables Pebble keeps a reader for. None has a descriptor: see tableFile.
const pebbleReaders = 80

// newOptions suits a database that is written all the time and hardly ever read. Its
// layers may be many, and it is compacted when that gives space back: see Reclaim.
func newOptions(cfg Config, fs vfs.FS) *pebble.Options {
	memtable := min(max(cfg.MemoryBytes/memtableShare, 2<<20), 32<<20)
	o := &pebble.Options{
		FS:                          readingFS{fs, cfg},
		DisableWAL:                  true,
		DisableTableStats:           true,
		FormatMajorVersion:          pebble.FormatValueSeparation, // never FormatNewest: a new Pebble must not change the disk unasked
		ErrorIfNotExists:            cfg.MustExist,
		CacheSize:                   memtable,
		MemTableSize:                uint64(memtable),
		MemTableStopWritesThreshold: 4,
		L0CompactionThreshold:       96,
		L0CompactionFileThreshold:   math.MaxInt32,
		L0StopWritesThreshold:       math.MaxInt32, // a write stall would stop every range at once
		LBaseMaxBytes:               math.MaxInt32, // so that one level is enough
		MaxOpenFiles:                pebbleReaders,
		MaxManifestFileSize:         maxManifestBytes,
		CompactionConcurrencyRange:  func() (int, int) { return 1, 1 },
		Logger:                      logger{cfg, new(atomic.Uint64)},
		EventListener: &pebble.EventListener{
			DataCorruption: func(info pebble.DataCorruptionInfo) { cfg.Fatal(info.Details) },
		},
	}
	o.FlushSplitBytes = 1 << 40 // never reached, and yet Pebble can multiply it by its number of layers
	for i := range o.Levels {
		o.TargetFileSizes[i] = defaultFileBytes // so that deleting one takes a short turn at the disk
		o.Levels[i].BlockSize = 32 << 10
		o.Levels[i].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression } // runs are packed already
	}
	o.Experimental.ReadSamplingMultiplier = -1
	if cfg.Tune != nil {
		cfg.Tune(o)
	}
	o.EnsureDefaults()
	return o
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
	for _, arg := range args {
		if cause, _ := arg.(error); room.Lacking(cause) { // which a node outlives, so it must be able to tell
			err = fmt.Errorf("state store: %w", cause)
		}
	}
	l.Fatal(err)
	panic(err) // Pebble must not go on
}

// Flush makes every batch committed so far durable, and so lets go of the files that those have given up.
//
// It lets a flush that Pebble has begun end first, so that the two take turns with
// the same memtables. Every commit would have to wait while a third was allocated.
func (s *Store) Flush() error {
	if ends := s.flushes.ends.Load(); ends != nil {
		<-*ends
	}
	s.mu.Lock()
	erased, retired, retiredSegments := s.erasures.committed.Load(), s.retired, s.retiredSegments
	s.retired, s.retiredSegments = nil, nil
	s.mu.Unlock()
	if err := s.db.Flush(); err != nil {
		return err
	}
	s.erasures.noteFlushed(erased)
	unref(retired)
	s.segments.unref(retiredSegments)
	return nil
}

// ReadRound is that of the runs' sortedrun.Folder.
func (s *Store) ReadRound() uint64 { return s.folder.ReadRound() }

// DiskReads counts the reads of runs that the page cache could not serve, those of compactions included, and their time.
func (s *Store) DiskReads() (count uint64, took time.Duration) { return s.folder.DiskReads() }

// Lookups counts the searches of saved runs, for reads and for writes, on leaders and followers.
func (s *Store) Lookups() uint64 { return s.folder.Lookups() }

// PageReads counts the pages that look-ups have had to ask of their files, since the buffer pool lacked them.
func (s *Store) PageReads() uint64 { return s.folder.PageReads() }

// BufferPoolBytes returns the memory that the buffer pool takes.
func (s *Store) BufferPoolBytes() int64 { return s.cfg.BufferPool.ResidentBytes() }

// readers is the domain of all that is read without a lock, and is not left to the garbage collector.
func (s *Store) readers() *epoch.Domain { return &s.cfg.BufferPool.Readers }

// IndexBytes returns the memory that the indexes and filters of files take.
func (s *Store) IndexBytes() int64 { return s.folder.IndexBytes() }

// Close closes the store without flushing it.
func (s *Store) Close() error {
	s.folder.Close()
	return s.db.Close()
}

// each passes Pebble's pairs of one kind to visit, which must not keep them.
func (s *Store) each(prefix byte, visit func(key, value []byte) error) error {
	it, err := s.db.NewIter(&pebble.IterOptions{LowerBound: []byte{prefix}, UpperBound: []byte{prefix + 1}})
	if err != nil {
		return err
	}
	for ok := it.First(); ok && err == nil; ok = it.Next() {
		var value []byte
		value, err = it.ValueAndErr()
		if err == nil {
			err = visit(it.Key(), value)
		}
	}
	return errors.Join(err, it.Close())
}

// Metas returns the Meta of every range, in order of id.
func (s *Store) Metas() (metas []Meta, err error) {
	err = s.each(metaPrefix, func(_, value []byte) error {
		r, read := wire.Read(value), ReadMeta
		if isOlder := len(value) > 0 && value[0] != 0; isOlder && s.cfg.ReadOlderMeta != nil {
			read = s.cfg.ReadOlderMeta
		}
		metas = append(metas, read(&r))
		return r.Err()
	})
	return metas, err
}

// Range returns the trees of a range that is in the store, or nil.
func (s *Store) Range(id keyspace.RangeID) *Range {
	s.mu.Lock()
	defer s.mu.Unlock()
	if i, found := s.find(id); found {
		return s.ranges[i]
	}
	return nil
}

func (s *Store) find(id keyspace.RangeID) (place int, found bool) {
	return slices.BinarySearchFunc(s.ranges, id, func(r *Range, id keyspace.RangeID) int { return cmp.Compare(r.id, id) })
}

func (s *Store) newRange(id keyspace.RangeID) *Range { return &Range{store: s, id: id} }

func (s *Store) add(r *Range) {
	s.mu.Lock()
	defer s.mu.Unlock()
	i, found := s.find(r.id)
	if found {
		panic(fmt.Sprintf("r%d is in the store already", r.id))
	}
	s.ranges = slices.Insert(s.ranges, i, r)
}

func (s *Store) remove(r *Range) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.ranges = slices.DeleteFunc(s.ranges, func(other *Range) bool { return other == r })
}

// batch is changes that take effect, and survive a crash, all together or not at all.
// Its first failure is reported by commit.
type batch struct {
	store   *Store
	batch   *pebble.Batch
	retired []*sortedrun.Run // the files that it gives up
	err     error

	maySeparate     bool       // its saves may go to segments
	separatedBytes  int64      // of those that have
	retiredSegments []*segment // one for each separated save that it drops
}

func (s *Store) newBatch() *batch { return &batch{store: s, batch: s.db.NewBatch()} }

// newBatchFor is newBatch for about so many bytes. Pebble would double a large batch as it grew, and keep all of that.
func (s *Store) newBatchFor(bytes int) *batch {
	const largeBytes = 512 << 10
	if bytes < largeBytes {
		return s.newBatch()
	}
	return &batch{store: s, batch: s.db.NewBatchWithSize(bytes + bytes/64)}
}

func (b *batch) note(err error) { b.err = cmp.Or(b.err, err) }

// set copies a pair into the batch. Its value is all the parts.
func (b *batch) set(key []byte, parts ...[]byte) {
	size := 0
	for _, part := range parts {
		size += len(part)
	}
	op := b.batch.SetDeferred(len(key), size)
	copy(op.Key, key)
	for _, part := range parts {
		op.Value = op.Value[copy(op.Value, part):]
	}
	b.note(op.Finish())
}

func (b *batch) delete(key []byte) { b.note(b.batch.Delete(key, nil)) }

// commit hands the batch to Pebble. It is durable after the next Flush.
func (b *batch) commit() error {
	s := b.store
	if b.err == nil {
		s.flushes.unflushed.Add(int64(b.batch.Len()) + b.separatedBytes)
		b.err = b.batch.Commit(pebble.NoSync)
	}
	if b.err == nil && len(b.retired)+len(b.retiredSegments) > 0 {
		s.mu.Lock()
		s.retiredSegments = append(s.retiredSegments, b.retiredSegments...)
		s.retired = append(s.retired, b.retired...)
		s.mu.Unlock()
	}
	if b.err == nil && b.separatedBytes > 0 && s.segments.claimFlush() {
		_, b.err = s.db.AsyncFlush()
	}
	return errors.Join(b.err, b.batch.Close())
}
