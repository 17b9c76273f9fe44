package diskspace

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larchkv/larch/internal/base/health"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/harness/sim/world"
	"github.com/larchkv/larch/internal/multiraft/replica"
	"github.com/larchkv/larch/internal/storage/datadir"
	"github.com/larchkv/larch/internal/storage/raftlog"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// budgetOn returns a Budget that has measured that space.
func budgetOn(t *testing.T, fs vfs.FS, space datadir.Space) *Budget {
	state, err := statedb.Open(statedb.Config{FS: fs, Dir: "state", Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { state.Close() })
	b := New(Config{Store: &datadir.Store{State: state}})
	b.latest.Store(&space)
	state.SetPolicy(b.Policy())
	return b
}

func TestSnapshotsLeaveHalfOfTheReserve(t *testing.T) {
	b := budgetOn(t, vfs.NewMem(), datadir.Space{Free: 150, Reserve: 100, Floor: 10})
	first := b.Claim(60, nil)
	if first == nil || b.Claim(60, nil) != nil {
		t.Fatal("one snapshot of 60 bytes should fit, and two should not")
	}
	first.Release()
	if b.Claim(101, nil) != nil || b.Claim(100, nil) == nil {
		t.Error("the largest snapshot should be of 100 bytes")
	}
}

// measuredFS has the free space that a test says.
type measuredFS struct {
	vfs.FS
	vfs.DiskUsage
	ballastBytes  uint64 // which deleting the ballast adds to that, if ballastCounts
	ballastCounts bool
}

// ballast is a file that tells its file system how much it has been allocated.
type ballast struct {
	vfs.File
	fs *measuredFS
}

func (b ballast) Preallocate(_, bytes int64) error {
	b.fs.ballastBytes = uint64(bytes)
	return nil
}

func (fs *measuredFS) OpenReadWrite(name string, c vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := fs.FS.OpenReadWrite(name, c, opts...)
	if fs.ballastCounts && fs.PathBase(name) == "ballast" {
		f = ballast{f, fs}
	}
	return f, err
}

func (fs *measuredFS) Remove(name string) error {
	if fs.PathBase(name) == "ballast" {
		fs.AvailBytes, fs.ballastBytes = fs.AvailBytes+fs.ballastBytes, 0
	}
	return fs.FS.Remove(name)
}

func (fs *measuredFS) GetDiskUsage(string) (vfs.DiskUsage, error) { return fs.DiskUsage, nil }

func measuredBudget(t *testing.T, total, free uint64) (*Budget, *measuredFS) {
	return measuredBudgetIn(t, world.New(1, nil), total, free)
}

func measuredBudgetIn(t *testing.T, w *world.World, total, free uint64) (*Budget, *measuredFS) {
	fs := &measuredFS{FS: vfs.NewMem(), DiskUsage: vfs.DiskUsage{TotalBytes: total, AvailBytes: free}}
	logger, runtime := slog.New(slog.DiscardHandler), w.Spawn(0)
	store, err := datadir.Open(datadir.Config{
		FS: fs, Dir: "/data", Marks: datadir.MachineMarks(t.TempDir()), Runtime: runtime,
		Observer: observe.Nobody{}, Logger: logger, SegmentBytes: 4 << 10,
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { store.Close() })
	return New(Config{Store: store, Runtime: runtime, Logger: logger, UnsavedBytes: func() int64 { return 0 }}), fs
}

func TestADiskIsFullWhileItsJournalCanStillBeCompacted(t *testing.T) {
	const rangeBytes, diskBytes = 1 << 20, 4 << 20
	b, fs := measuredBudget(t, diskBytes, diskBytes-rangeBytes)
	store := b.cfg.Store
	meta := statedb.Meta{Range: &keyspace.Descriptor{ID: 2, Epoch: 1}}
	if err := store.State.Stage(meta).Install(); err != nil {
		t.Fatal(err)
	}
	row := make([]byte, rangeBytes)
	rand.Read(row)
	store.State.Range(2).Put(statedb.Rows, []byte("k"), row)
	if err := errors.Join(store.State.Range(2).Save(&meta), store.State.Flush()); err != nil {
		t.Fatal(err)
	}
	if b.Check(); b.IsFull() {
		t.Fatal("full, with three quarters free")
	}
	write := replica.Message{Raft: &pb.Message{Entries: []*pb.Entry{{Data: row}}}}
	for !b.Declines(meta.Range, &write) {
		fs.AvailBytes -= 4 << 10
		b.Check()
	}
	if quota := b.Policy().QuotaBytes; quota < rangeBytes-8<<10 {
		t.Errorf("it took entries until compactions had only %d bytes", quota)
	}
}

func TestOverwritesNeverFillADiskThatHasRoomForTheirRows(t *testing.T) {
	const rows, rowBytes, diskBytes = 512, 4 << 10, 5 << 20
	b, fs := measuredBudget(t, diskBytes, diskBytes)
	state, err := statedb.Open(statedb.Config{FS: vfs.NewMem(), Dir: "state", Logger: b.cfg.Logger, FileBytes: 64 << 10})
	if err := errors.Join(err, b.cfg.Store.State.Close()); err != nil {
		t.Fatal(err)
	}
	b.cfg.Store.State, b.cfg.TreeBytes = state, 1
	meta := statedb.Meta{Range: &keyspace.Descriptor{ID: 2, Epoch: 1}}
	err = state.Stage(meta).Install()
	measure := func(i int) {
		fs.AvailBytes = uint64(diskBytes - state.Bytes())
		if b.Check(); b.IsFull() || err != nil {
			t.Fatalf("after %d writes, %d bytes of rows leave only %d free (%v)", i, rows*rowBytes, fs.AvailBytes, err)
		}
	}
	for i := range 4 * rows {
		row := make([]byte, rowBytes)
		rand.Read(row)
		state.Range(2).Put(statedb.Rows, fmt.Append(nil, i*37%rows), row)
		if i%8 < 7 {
			continue
		}
		err = state.Range(2).Save(&meta)
		state.SetPolicy(b.Policy())
		for c := state.NextCompaction(); c != nil && err == nil; c = state.NextCompaction() {
			for ended := false; !ended; {
				ended, err = c.Step()
			}
		}
		measure(i) // the inputs are still there
		err = errors.Join(state.Flush(), state.Sweep())
		measure(i)
	}
}

func TestCopiesThatAreKeptAsideLeaveRoomToRebuildTheirReplicas(t *testing.T) {
	const ranges, rangeBytes, diskBytes = 10, 100 << 10, 2 << 20
	b, fs := measuredBudget(t, diskBytes, diskBytes)
	state, row := b.cfg.Store.State, make([]byte, rangeBytes)
	must := func(errs ...error) {
		if err := errors.Join(errs...); err != nil {
			t.Fatal(err)
		}
	}
	state.SetPolicy(statedb.Policy{QuotaBytes: diskBytes, TreeBytes: 1})
	for id := range keyspace.RangeID(ranges) {
		meta := statedb.Meta{Range: &keyspace.Descriptor{ID: id, Epoch: 1}}
		must(state.Stage(meta).Install())
		state.Range(id).Put(statedb.Rows, []byte("k"), row)
		must(state.Range(id).Save(&meta))
		for c, ended, err := state.NextCompaction(), false, error(nil); !ended; must(err) {
			ended, err = c.Step()
		}
	}
	var kept int64
	for id := range keyspace.RangeID(ranges) {
		must(state.Flush(), state.Sweep())
		fs.AvailBytes = uint64(diskBytes - state.Bytes() - kept*rangeBytes)
		b.Check()
		state.SetPolicy(b.Policy())
		if _, err := b.KeepAside(fmt.Sprint(id), rangeBytes, func(w io.Writer) error { _, err := w.Write(row); return err }); err == nil {
			kept++
		}
		must(state.Range(id).Erase(1))
	}
	if free := diskBytes - (ranges+kept)*rangeBytes; kept < ranges/2 || free < b.Space().Reserve {
		t.Errorf("%d copies were kept, which leave %d bytes once all is rebuilt", kept, free)
	}
	// One that is far larger than it seemed stops at the quota.
	_, err := b.KeepAside("large", 0, func(w io.Writer) error { _, err := w.Write(make([]byte, diskBytes)); return err })
	if files, _ := fs.List("/data/aside"); err == nil || int64(len(files)) != kept {
		t.Errorf("it ends with %v, and leaves %v", err, files)
	}
}

func TestDeletesStopWhileThereIsRoomToCompactThem(t *testing.T) {
	b, fs := measuredBudget(t, 1<<20, 1<<20)
	state, meta := b.cfg.Store.State, statedb.Meta{Range: &keyspace.Descriptor{ID: 2, Epoch: 1}}
	deletes := replica.Message{Needed: health.NoReserve, Raft: &pb.Message{Entries: []*pb.Entry{{Data: make([]byte, 400)}}}}
	for b.Check(); !b.Exhausted(); b.Check() {
		fs.AvailBytes -= 256
	}
	now := b.Space()
	if quota := b.Policy().QuotaBytes; quota < now.Floor-256 || b.Declines(meta.Range, &deletes) {
		t.Fatalf("they stop at a quota of %d, or those under way are declined", quota)
	}

	// Nor may their deletions and ids take that room, by leaving the journal.
	b.cfg.TreeBytes = 1
	err := state.Stage(meta).Install()
	state.Range(2).Put(statedb.Rows, make([]byte, 400), []byte("row"))
	if err := errors.Join(err, state.Range(2).Save(&meta), state.Flush()); err != nil {
		t.Fatal(err)
	}
	if state.SetPolicy(b.Policy()); state.NextCompaction() != nil {
		t.Fatal("a run leaves the journal")
	}
	fs.AvailBytes += uint64(now.Floor)
	b.Check()
	state.SetPolicy(b.Policy())
	c := state.NextCompaction()
	if c == nil {
		t.Fatal("it stays there though there is room")
	}
	for ended := false; !ended; {
		ended, _ = c.Step()
	}
}

func TestAFullFollowerErasesItsStateOnlyIfItCanBeSentAgain(t *testing.T) {
	const mib = 1 << 20
	space := datadir.Space{Free: 36 * mib, Reserve: 80 * mib, Floor: 10 * mib}
	for _, c := range []struct {
		old, new int64
		erases   bool
	}{{45, 33, true}, {115, 86, true}, {45, 15, false}, {115, 112, false}} {
		if got := FitsOnlyInstead(space, c.new*mib, c.old*mib); got != c.erases {
			t.Errorf("%+v: %v", c, got)
		}
		after := space
		after.Free, after.Kept = space.Free+c.old*mib, c.new*mib
		b := budgetOn(t, vfs.NewMem(), after)
		if b.full.Store(true); c.erases && b.ClaimForOrphan(c.new*mib) == nil {
			t.Errorf("%+v: the snapshot is refused once the state has gone", c)
		}
	}
}

func TestAnExhaustedDiskCompactsHoweverLittleWasDeleted(t *testing.T) {
	b, fs := measuredBudget(t, 64<<20, 32<<20)
	state, meta := b.cfg.Store.State, statedb.Meta{Range: &keyspace.Descriptor{ID: 2, Epoch: 1}}
	err := state.Stage(meta).Install()
	r := state.Range(2)
	for i := range 100 {
		r.Put(statedb.Rows, fmt.Append(nil, i), []byte("row"))
	}
	b.cfg.TreeBytes, err = 1, errors.Join(err, r.Save(&meta))
	compacts := func(free int64) bool {
		fs.AvailBytes = uint64(free)
		b.Check()
		state.SetPolicy(b.Policy())
		c := state.NextCompaction()
		for ended := c == nil; !ended && err == nil; {
			ended, err = c.Step()
		}
		return c != nil
	}
	compacts(32 << 20) // into a file
	r.Put(statedb.Rows, []byte("0"), nil)
	r.Free(4)
	b.cfg.TreeBytes, err = 1<<20, errors.Join(err, r.Save(&meta), state.Flush())
	end := b.Space().Headroom(datadir.Freeing)
	if before, after := compacts(2*end), compacts(end-1); before || !after || err != nil {
		t.Errorf("it compacts before its reserve is exhausted: %v; and after: %v (%v)", before, after, err)
	}
}

// journalled returns a Budget whose journal is many times its floor, and has as much garbage.
func journalled(t *testing.T) (*Budget, *measuredFS) {
	const rowBytes = 256 << 10
	b, fs := measuredBudget(t, 64<<20, 32<<20)
	state := b.cfg.Store.State
	for id := range keyspace.RangeID(2) {
		meta, row := statedb.Meta{Range: &keyspace.Descriptor{ID: id, Epoch: 1}}, make([]byte, rowBytes)
		err := state.Stage(meta).Install()
		rand.Read(row)
		state.Range(id).Put(statedb.Rows, []byte("k"), row)
		if err := errors.Join(err, state.Range(id).Save(&meta), state.Flush()); err != nil {
			t.Fatal(err)
		}
	}
	if err := errors.Join(state.Range(0).Erase(0), state.Flush()); err != nil {
		t.Fatal(err)
	}
	return b, fs
}

func TestDeletesStopWhileThereIsRoomToCopyTheJournal(t *testing.T) {
	b, fs := journalled(t)
	fs.AvailBytes = 1 << 20
	for b.Check(); !b.Exhausted(); b.Check() {
		fs.AvailBytes -= 1 << 10
	}
	if now := b.Space(); now.Free < now.Journal+now.Floor {
		t.Errorf("they stop with %d bytes free, beside a journal of %d", now.Free, now.Journal)
	}
	fs.AvailBytes /= 2
	if b.Check(); b.Exhausted() {
		t.Error("once something else has taken that room, nothing can be deleted to bring it back")
	}
}

func TestTheJournalIsCopiedInTheLastOfTheDisk(t *testing.T) {
	b, fs := journalled(t)
	b.Check()
	now := b.Space()
	fs.AvailBytes = uint64(now.Journal + now.Floor*7/4)
	requireJournalCopied(t, b)
}

func TestAJournalThatIsLargerThanTheRoomLeftGivesSpaceBack(t *testing.T) {
	for _, leftBytes := range []uint64{0, 128 << 10} { // by another program; the second is half of the journal
		b, fs := journalled(t)
		fs.ballastCounts = true
		b.Check()
		b.Check()
		fs.AvailBytes = leftBytes
		requireJournalCopied(t, b)
		if b.LacksRoomFor(datadir.Recording) {
			t.Errorf("with %d bytes left, deletes are refused", leftBytes)
		}
	}
}

func TestTheBallastShrinksWithTheJournalOnceRoomIsShort(t *testing.T) {
	b, fs := journalled(t)
	fs.ballastCounts = true
	b.Check()
	b.Check()
	before := fs.ballastBytes
	if err := b.cfg.Store.State.Range(1).Erase(0); err != nil {
		t.Fatal(err)
	}
	fs.AvailBytes = uint64(b.Space().Reserve)
	if b.Check(); fs.ballastBytes == 0 || fs.ballastBytes > before/8 {
		t.Errorf("it has gone from %d bytes to %d", before, fs.ballastBytes)
	}
}

// requireJournalCopied checks the disk, and waits for the journal to give back its garbage.
func requireJournalCopied(t *testing.T, b *Budget) {
	b.Check()
	state, now := b.cfg.Store.State, b.Space()
	state.SetPolicy(b.Policy())
	if err := state.Reclaim(); err != nil {
		t.Fatal(err)
	}
	for deadline := time.Now().Add(30 * time.Second); state.Bytes() > now.Journal*3/2; time.Sleep(time.Millisecond) { // Pebble deletes in the background
		if err := state.Reclaim(); err != nil || time.Now().After(deadline) {
			t.Fatalf("a journal of %d bytes takes %d (%v)", now.Journal, state.Bytes(), err)
		}
	}
}

func TestTheLogMakesNoSpareOutOfTheReserve(t *testing.T) {
	segments := func(free uint64) int {
		w := world.New(1, nil)
		defer w.Close()
		b, fs := measuredBudgetIn(t, w, 64<<20, free)
		b.Check()
		if err := b.cfg.Store.Log.Start(func(uint64) {}); err != nil {
			t.Fatal(err)
		}
		w.Run(time.Second)
		names, err := fs.List("/data/log")
		if err != nil {
			t.Fatal(err)
		}
		return len(names)
	}
	if roomy, full := segments(32<<20), segments(1<<20); full != roomy-1 {
		t.Errorf("the log has %d files on a disk with room, and %d on a full one", roomy, full)
	}
}

func TestNeededSnapshotsLeaveRoomForTheEndsOfHolds(t *testing.T) {
	const mib = 1 << 20
	small, large := datadir.Space{Reserve: 80 * mib, Floor: 10 * mib}, datadir.Space{Reserve: 200 * mib, Floor: 12 * mib}
	for _, c := range []struct {
		space       datadir.Space
		bytes, want int64
	}{{small, 1 << 10, 40 * mib}, {small, mib, 40 * mib}, {large, 1 << 10, 48 * mib}, {large, mib, 68 * mib}} {
		if got := c.space.Headroom(datadir.Freeing) + keptFromNeeded(c.space, c.bytes); got != c.want {
			t.Errorf("with a reserve of %d MiB, %d bytes must leave %d MiB", c.space.Reserve/mib, c.bytes, got/mib)
		}
	}
}

func TestOnlyABusyNodeWithRoomKeepsSpares(t *testing.T) {
	w := world.New(1, nil)
	b, fs := measuredBudgetIn(t, w, 64<<30, 32<<30)
	b.cfg.LogBytes = 1 << 30
	log := b.cfg.Store.Log
	if err := log.Start(func(uint64) {}); err != nil {
		t.Fatal(err)
	}
	r := log.NewRange(2, 1, raftlog.EntryID{}, raftlog.Normal)
	r.Term = 1
	fillSegments := func() {
		for range 3 {
			next := raftlog.NewEntry(raftlog.EntryID{Index: r.Last().Index + 1, Term: 1}, false, make([]byte, 4<<10))
			r.Append([]*pb.Entry{next}, raftlog.WaiterFunc(func() {}))
		}
		w.Run(time.Second)
	}
	expect := func(when string, want int64) {
		t.Helper()
		if b.Check(); b.Policy().SpareBytes != want {
			t.Errorf("%s, a node keeps %d bytes of spares, and should keep %d", when, b.Policy().SpareBytes, want)
		}
	}
	expect("at its start", 0)
	fillSegments()
	expect("while it is busy", 512<<20)
	w.Run(time.Minute)
	expect("once it has been idle", 0)
	fillSegments()
	fs.AvailBytes = 2 << 30
	expect("with only its reserves free", 0)
}
