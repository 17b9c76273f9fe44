package statedb

import (
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/harness/sim/disk"
	"github.com/larchkv/larch/internal/storage/room"
)

const familyRows, familyRowBytes = 256, 2 << 10
const familyBytes = familyRows * familyRowBytes

// families makes ranges of one file each, and splits each into that many parts, in turn.
func families(t *testing.T, parents, parts int) *Store {
	s := open(t, disk.New())
	key := func(i int) string { return fmt.Sprintf("v%05d", i) }
	var last []*Meta
	for id := range keyspace.RangeID(parents) {
		m := &Meta{Range: describe(id, "", "")}
		r := treesOf(t, s, m.Range)
		for i := range familyRows {
			value := make([]byte, familyRowBytes)
			rand.Read(value)
			r.Put(Rows, []byte(key(i)), value)
		}
		must(t, r.Save(m))
		last = append(last, m)
	}
	compactAll(t, s, eager)
	for part := 1; part < parts; part++ {
		for i, m := range last {
			left, right := m.Range.Split(key(part*familyRows/parts), keyspace.RangeID(part*parents+i))
			last[i] = &Meta{Range: right}
			_, err := s.Range(left.ID).Split(&Meta{Range: left}, last[i])
			must(t, err)
		}
	}
	must(t, errors.Join(s.Flush(), s.Reclaim()))
	return s
}

// compactOnDisk runs compactions side by side, as a node does, on a disk with so much more room for files. It returns how many failed.
func compactOnDisk(t *testing.T, s *Store, free int64) (failures int) {
	size := s.folder.Bytes() + free
	for range 100 {
		s.SetPolicy(Policy{QuotaBytes: size - s.folder.Bytes(), TreeBytes: DefaultTreeBytes})
		var running []*Compaction
		for c := s.NextCompaction(); c != nil; c = s.NextCompaction() {
			running = append(running, c)
		}
		for len(running) > 0 {
			running = slices.DeleteFunc(running, func(c *Compaction) bool {
				ended, err := c.Step()
				if err != nil {
					failures++
				}
				return ended
			})
		}
		must(t, errors.Join(s.Flush(), s.Sweep()))
	}
	return failures
}

func TestSplitsNeedRoomForOnlyOneParentAtATime(t *testing.T) {
	const parents, parts = 12, 8
	s := families(t, parents, parts)
	compactOnDisk(t, s, familyBytes*3/2)
	if files, bytes := len(runFiles(t, s)), s.folder.Bytes(); files != parents*parts || bytes > parents*familyBytes*21/20 {
		t.Errorf("%d files take %d bytes, where %d took %d", files, bytes, parents, parents*familyBytes)
	}
}

func TestEachPartOfASplitClaimsWhatItWillWrite(t *testing.T) {
	const parts = 8
	s := families(t, 1, parts)
	for id := range keyspace.RangeID(parts) {
		if bytes := s.Range(id).liveBytes(Rows); bytes < familyBytes/parts*2/3 || bytes > familyBytes/parts*3/2 {
			t.Errorf("r%d would claim %d bytes for its %d", id, bytes, familyBytes/parts)
		}
	}
}

func TestASplitThatHasNoRoomToEndTakesNone(t *testing.T) {
	s := families(t, 1, 2)
	before := s.folder.Bytes()
	if compactOnDisk(t, s, familyBytes*3/4); s.folder.Bytes() != before {
		t.Errorf("the files have gone from %d bytes to %d", before, s.folder.Bytes())
	}
}

func TestCompactionsThatFitOneByOneDoNotFailTogether(t *testing.T) {
	const ranges = 4
	s := families(t, ranges, 1)
	for id := range keyspace.RangeID(ranges) {
		r := s.Range(id)
		for i := 0; i < familyRows; i += 2 {
			r.Put(Rows, fmt.Appendf(nil, "v%05d", i), nil)
			r.Free(familyRowBytes)
		}
		must(t, r.Save(&Meta{Range: describe(id, "", "")}))
	}
	if failures := compactOnDisk(t, s, familyBytes*3/4); failures > 0 || s.folder.Bytes() > ranges*familyBytes*11/20 {
		t.Errorf("%d compactions failed, and %d bytes are left of %d", failures, s.folder.Bytes(), ranges*familyBytes)
	}
}

// saveRows adds so many rows of that size to the first range.
func saveRows(t *testing.T, s *Store, rows, bytes int) {
	m := &Meta{Range: describe(0, "", "")}
	r := treesOf(t, s, m.Range)
	for i := range rows {
		value := make([]byte, bytes)
		rand.Read(value)
		r.Put(Rows, fmt.Appendf(nil, "w%05d", i), value)
	}
	must(t, r.Save(m))
}

func TestACompactionOfLargeRowsNeedsNoMoreRoomThanItWrites(t *testing.T) {
	const rows, bytes = 32, 40 << 10
	s := open(t, disk.New())
	saveRows(t, s, rows, bytes)
	compactAll(t, s, Policy{QuotaBytes: rows * bytes * 21 / 20, TreeBytes: 1})
	if s.folder.Bytes() < rows*bytes {
		t.Errorf("the files have %d bytes", s.folder.Bytes())
	}
}

func TestRunsLeaveTheJournalThoughTheirMergeHasNoRoom(t *testing.T) {
	s := families(t, 1, 1)
	saveRows(t, s, familyRows/4, familyRowBytes)
	compactAll(t, s, Policy{QuotaBytes: familyBytes / 2, TreeBytes: 1})
	if left := s.journalBytes.Load(); left > 0 {
		t.Errorf("%d bytes are still in the journal", left)
	}
}

func TestASnapshotWritesNoMoreThanItsRoom(t *testing.T) {
	s := families(t, 1, 1)
	s.SetPolicy(Policy{QuotaBytes: familyBytes / 2, TreeBytes: DefaultTreeBytes})
	meta := Meta{Range: describe(0, "", "")}
	view, st := s.Range(0).View(&meta), s.Stage(meta)
	defer view.Close()
	defer st.Discard()
	st.Room = s.Quota().Claim(1)
	chunk, last, err := view.Next(nil, math.MaxInt)
	must(t, err)
	if err := st.Add(chunk, last); !room.Lacking(err) {
		t.Errorf("got %v", err)
	}
}

// faulty is a store on which a kind of operation on some files can be made to fail.
type faulty struct {
	*Store
	failure, fatal atomic.Pointer[error]
	refusals       atomic.Int32
	flushed        chan error
}

// failFlush begins a flush, and returns once that has met the failure twice or has stopped the node.
func failFlush(t *testing.T, kind errorfs.OpKind, file string, failure error) *faulty {
	f := &faulty{flushed: make(chan error, 1)}
	cfg := config(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if err := f.failure.Load(); err != nil && op.Kind == kind && strings.Contains(op.Path, file) {
			f.refusals.Add(1)
			return *err
		}
		return nil
	})))
	cfg.Fatal = func(err error) { f.fatal.Store(&err) }
	f.Store = openWith(t, cfg)
	f.failure.Store(&failure)
	go func() { f.flushed <- f.Flush() }() // Open has left a key in the memtable
	for f.refusals.Load() < 2 && f.fatal.Load() == nil {
		runtime.Gosched()
	}
	return f
}

func (f *faulty) mend(t *testing.T) {
	f.failure.Store(nil)
	must(t, <-f.flushed)
}

func TestTheManifestWaitsForRoom(t *testing.T) {
	for _, c := range []struct {
		kind errorfs.OpKind
		file string
	}{{errorfs.OpFileWrite, "MANIFEST"}, {errorfs.OpCreate, "marker.manifest"}} {
		fs := vfs.NewMem()
		first, err := Open(config(fs))
		must(t, errors.Join(err, first.Close())) // the next flush then begins a new manifest
		var refusals atomic.Int32
		cfg := config(errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == c.kind && strings.Contains(op.Path, c.file) && refusals.Add(1) <= 2 {
				return syscall.ENOSPC
			}
			return nil
		})))
		cfg.Fatal = func(err error) { t.Error(err) }
		if must(t, openWith(t, cfg).Flush()); refusals.Load() <= 2 {
			t.Errorf("%+v was tried %d times", c, refusals.Load())
		}
	}
}

func TestADiskErrorInAFlushStopsTheNodeAndAShortageDoesNot(t *testing.T) {
	for failure, stops := range map[error]bool{syscall.EIO: true, syscall.EROFS: true, syscall.ENOSPC: false, syscall.EMFILE: false} {
		f := failFlush(t, errorfs.OpCreate, ".sst", failure)
		if f.mend(t); (f.fatal.Load() != nil) != stops {
			t.Errorf("%v: stopping should be %v", failure, stops)
		}
	}
}

func TestADiskErrorInSyncingTheFolderIsNoPanic(t *testing.T) {
	var marked atomic.Bool
	cfg := config(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if strings.Contains(op.Path, "marker.") {
			marked.Store(true)
		} else if op.Kind == errorfs.OpFileSync && marked.Load() {
			return syscall.EIO
		}
		return nil
	})))
	stopped := make(chan error, 1)
	cfg.Fatal = func(err error) {
		stopped <- err
		runtime.Goexit() // as a node's does not return
	}
	go func() {
		_, err := Open(cfg)
		stopped <- fmt.Errorf("the node went on, with %v", err)
	}()
	if err := <-stopped; !errors.Is(err, syscall.EIO) {
		t.Error(err)
	}
}

func TestAFlushThatKeepsFailingMakesNoProgress(t *testing.T) {
	f := failFlush(t, errorfs.OpFileSyncData, ".sst", syscall.ENOSPC)
	before, _ := f.Flushing()
	for f.refusals.Load() < 4 {
		time.Sleep(room.Pause / 10)
	}
	if progress, pending := f.Flushing(); progress != before || !pending || f.Sweep() != nil {
		t.Errorf("progress has gone from %d to %d, and pending is %v", before, progress, pending)
	}
	f.mend(t)
	if _, pending := f.Flushing(); pending {
		t.Error("a flush is pending after its end")
	}
}

func TestTheSizeOfARangeIsKnownWhileItsSaveWaits(t *testing.T) {
	s := open(t, disk.New())
	r := s.Range(fill(t, s, describe(2, "", ""), "value", 10).Range.ID)
	before, got := r.LogicalBytes(IDs), make(chan int64, 1)
	r.mu.Lock()
	defer r.mu.Unlock()
	go func() { got <- r.LogicalBytes(IDs) }()
	select {
	case bytes := <-got:
		if bytes != before || bytes == 0 {
			t.Errorf("%d bytes of ids have become %d", before, bytes)
		}
	case <-time.After(30 * time.Second):
		t.Error("it waits for the save")
	}
}

func TestAnyFlippedBitOfTheManifestIsSurvivedOrCalledCorruption(t *testing.T) {
	platter := disk.New()
	s := open(t, platter)
	for range 3 {
		fill(t, s, describe(2, "", ""), "value", 1)
		must(t, errors.Join(s.Flush(), s.db.Compact(t.Context(), []byte{0}, []byte{0xff}, false)))
	}
	s.db.TestOnlyWaitForCleaning()
	files := platter.Files()
	manifest := files[slices.IndexFunc(files, func(name string) bool { return strings.HasPrefix(name, "/state/MANIFEST") })]
	corrupt := 0
	for i, b := range platter.Contents(manifest) {
		fs := platter.Copy().Mount(nil)
		f, err := fs.OpenReadWrite(manifest, vfs.WriteCategoryUnspecified)
		must(t, err)
		_, err = f.WriteAt([]byte{b ^ 1<<(i%8)}, int64(i))
		must(t, err)
		if _, _, err := Peek(config(fs)); Corrupt(err) {
			corrupt++
		} else if err != nil {
			t.Fatalf("at byte %d: %v", i, err)
		}
	}
	// A table that has gone from under a whole manifest is corruption too.
	platter = platter.Copy()
	platter.Lose(files[slices.IndexFunc(files, func(name string) bool { return strings.HasSuffix(name, ".sst") })])
	if _, _, err := Peek(config(platter.Mount(nil))); corrupt == 0 || !Corrupt(err) {
		t.Errorf("%d flips were corruption, and a missing table gives %v", corrupt, err)
	}
}

func TestATableThatIsCutShortIsCorruption(t *testing.T) {
	platter := disk.New()
	s := open(t, platter)
	fill(t, s, describe(2, "", ""), "value", 1)
	must(t, s.Flush())
	files, fs := platter.Files(), platter.Copy().Mount(nil)
	table := files[slices.IndexFunc(files, func(name string) bool { return strings.HasSuffix(name, ".sst") })]
	f, err := fs.Create(table, vfs.WriteCategoryUnspecified)
	must(t, err)
	_, err = f.Write(platter.Contents(table)[:10])
	must(t, err)
	if _, _, err := Peek(config(fs)); !Corrupt(err) {
		t.Errorf("got %v", err)
	}
}

// Pebble gives space back only while there is as much free as lives in it.
func TestCompactionsAreUrgentBeforeTheJournalOutgrowsTheRoomLeft(t *testing.T) {
	s := families(t, 1, 1)
	saveRows(t, s, 100, 20<<10)
	for quota, urgent := range map[int64]bool{4 << 20: true, 1 << 30: false} {
		if s.SetPolicy(Policy{QuotaBytes: quota, TreeBytes: DefaultTreeBytes}); s.CompactionUrgent() != urgent {
			t.Errorf("with a quota of %d, urgent is not %v", quota, urgent)
		}
	}
}
