package raftlog

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/harness/sim/disk"
	"github.com/larchkv/larch/internal/harness/sim/world"
)

const segmentBytes = 256

// fixture is a log with tiny segments, on a simulated disk.
type fixture struct {
	*world.World
	t       *testing.T
	disk    *disk.Disk
	hook    disk.Hook
	process *world.Process
	fatal   error

	recentBytes int

	log    *Log
	ranges map[keyspace.RangeID]*Range
}

func newFixture(t *testing.T, seed uint64) *fixture {
	f := &fixture{World: world.New(seed, nil), t: t, disk: disk.New()}
	// Package datadir is the one that makes the log's own folder durable.
	fs := f.disk.Mount(nil)
	must(t, fs.MkdirAll("/log", 0))
	root, err := fs.OpenDir("/")
	must(t, errors.Join(err, root.Sync()))
	t.Cleanup(func() {
		f.process.Kill(func() {})
		f.Close()
	})
	return f
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (f *fixture) config() Config {
	return Config{
		Dir: "/log", Salt: 0x5eed5a175eed5a17, SegmentBytes: segmentBytes, RecentBytes: f.recentBytes,
		Runtime: f.process, Observer: observe.Nobody{}, Fatal: func(err error) { f.fatal = err },
	}
}

func (f *fixture) open() error {
	f.process = f.Spawn(0)
	f.process.Latency = 50 * time.Microsecond
	cfg := f.config()
	cfg.FS = f.disk.Mount(func(op disk.Op, path string) error {
		if f.hook == nil {
			return nil
		}
		return f.hook(op, path)
	})
	log, ranges, err := Open(cfg)
	if err != nil {
		return err
	}
	f.log, f.ranges = log, map[keyspace.RangeID]*Range{}
	for _, r := range ranges {
		f.ranges[r.id] = r
	}
	return log.Start(func(uint64) {})
}

func (f *fixture) mustOpen() { f.t.Helper(); must(f.t, f.open()) }

func (f *fixture) kill() {
	f.disk.Unmount()
	f.process.Kill(func() {})
	f.run(0)
}

func (f *fixture) run(d time.Duration) {
	f.t.Helper()
	f.Run(d)
	must(f.t, f.Failure())
}

func (f *fixture) sorted() []*Range {
	return slices.SortedFunc(maps.Values(f.ranges), func(a, b *Range) int { return cmp.Compare(a.id, b.id) })
}

func (f *fixture) releaseUnpinned() {
	oldest := f.log.Head()
	for _, r := range f.ranges {
		oldest = min(oldest, r.Pin())
	}
	if oldest > f.log.Tail() {
		f.log.Release(oldest)
	}
}

func (f *fixture) create(id keyspace.RangeID) *Range {
	f.ranges[id] = f.log.NewRange(id, 1, EntryID{Index: 10, Term: 5}, Normal)
	return f.ranges[id]
}

// put appends one entry in a batch of its own, and reports whether that was synced.
func (f *fixture) put(r *Range, index uint64, data string) (synced bool) {
	entry := NewEntry(EntryID{Index: index, Term: r.Term}, false, []byte(data))
	r.Append([]*pb.Entry{entry}, WaiterFunc(func() { synced = true }))
	f.run(time.Second)
	return synced
}

// fill commits n entries that take a segment each.
func (f *fixture) fill(r *Range, n int) {
	for range n {
		r.Commit = r.Last().Index + 1
		f.put(r, r.Commit, strings.Repeat("x", segmentBytes))
	}
}

// corrupt changes the first byte of text, wherever the disk has it.
func (f *fixture) corrupt(text string) {
	fs := f.disk.Mount(nil)
	for _, path := range f.disk.Files() {
		file, err := fs.Open(path)
		must(f.t, err)
		data := make([]byte, 4*segmentBytes)
		_, _ = file.ReadAt(data, 0) // it ends early
		if i := strings.Index(string(data), text); i >= 0 {
			_, err = file.WriteAt([]byte{'!'}, int64(i))
			must(f.t, err)
		}
	}
}

func started(t *testing.T) (*fixture, *Range) {
	f := newFixture(t, 1)
	f.mustOpen()
	return f, f.create(1)
}

func TestATornTailIsCutOff(t *testing.T) {
	f, r := started(t)
	f.put(r, 11, "whole")
	f.put(r, 12, "torn")
	f.kill()
	f.corrupt("torn")
	f.mustOpen()
	if last := f.ranges[1].Last(); last.Index != 11 {
		t.Fatalf("the log ends at %v", last)
	}
	f.put(f.ranges[1], 12, "again")
	f.kill()
	f.mustOpen()
	if got := twinsOf(t, f.sorted()).String(); !strings.HasSuffix(got, "=whole 12/5/0=again\n") {
		t.Errorf("the log holds %s", got)
	}
}

func TestDamageBelowASyncIsReported(t *testing.T) {
	harms := map[string]func(*fixture){
		"within a segment":     func(f *fixture) { f.corrupt("first") },
		"at a segment's end":   func(f *fixture) { f.corrupt("second") },
		"a segment is missing": func(f *fixture) { must(t, f.disk.Mount(nil).Remove("/log/0000000002.log")) },
		"the first is missing": func(f *fixture) { must(t, f.disk.Mount(nil).Remove("/log/0000000001.log")) },
	}
	for name, harm := range harms {
		f, r := started(t)
		f.put(r, 11, "first")
		f.put(r, 12, "second"+strings.Repeat(".", segmentBytes))
		f.fill(r, 2)
		f.kill()
		harm(f)
		if err := f.open(); !errors.Is(err, ErrDamaged) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestAFetchNoticesDamage(t *testing.T) {
	f, r := started(t)
	r.Commit = 11
	f.put(r, 11, "evicted")
	r.Evict(11)
	f.corrupt("evicted")
	if _, err := r.fetch(11, r.Last().Index+1).Load(); !errors.Is(err, ErrDamaged) {
		t.Errorf("got %v", err)
	}
}

func TestAFailedSyncIsNeverAcknowledged(t *testing.T) {
	f, r := started(t)
	f.put(r, 11, "kept")
	failure := errors.New("no sync")
	f.hook = func(op disk.Op, _ string) error {
		if op == disk.Sync {
			f.hook = nil // a second try would succeed, and save nothing
			return failure
		}
		return nil
	}
	if f.put(r, 12, "uncertain") || f.put(r, 13, "later") || !errors.Is(f.fatal, failure) {
		t.Fatalf("the log went on; it reported %v", f.fatal)
	}

	// The next process finds the batch in the page cache. Having shown it, it must keep it.
	f.kill()
	f.mustOpen()
	shown := f.ranges[1].Last()
	f.kill()
	f.disk.LoseUnsynced()
	f.mustOpen()
	if kept := f.ranges[1].Last(); shown.Index != 12 || kept != shown {
		t.Errorf("a restart showed %v, and a power cut kept %v", shown, kept)
	}
}

func TestSegmentsAreRecycledAndReadAsEmpty(t *testing.T) {
	f, r := started(t)
	for range 100 {
		f.fill(r, 1)
		r.Trim(r.Commit)
		f.releaseUnpinned()
	}
	f.run(time.Second)
	want := twinsOf(t, f.sorted()).String()
	f.kill()
	if files := f.disk.Files(); len(files) > 5 {
		t.Errorf("the log has grown to %v", files)
	}
	f.mustOpen()
	if got := twinsOf(t, f.sorted()).String(); got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestTheLogGoesOnWithoutSparesAndTakesNoRoomAhead(t *testing.T) {
	f, r := started(t)
	r.log.MakeSpares(false)
	f.fill(r, 100)
	f.run(time.Second)
	if head, next := r.log.Head(), r.log.segments.next(); head < 3 || next != head+1 {
		t.Errorf("the log is at segment %d, and has made all before %d", head, next)
	}
	want := twinsOf(t, f.sorted()).String()
	f.kill()
	f.mustOpen()
	if got := twinsOf(t, f.sorted()).String(); got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestCarryingAnIdleRangeFreesItsSegments(t *testing.T) {
	f, busy := started(t)
	idle := f.create(2)
	idle.Vote = 3
	f.put(idle, 11, "uncommitted")
	f.fill(busy, 20)
	busy.Trim(busy.Commit)
	carry(t, idle)
	f.releaseUnpinned()
	f.run(time.Second)
	if f.log.Tail() < 20 {
		t.Errorf("segment %d is still needed", f.log.Tail())
	}
	f.kill()
	f.disk.LoseUnsynced()
	f.mustOpen()
	if r := f.ranges[2]; r.Vote != 3 || r.Last().Index != 11 {
		t.Errorf("the idle range has %+v, and ends at %v", r.State, r.Last())
	}
}

func TestEntriesThatWereReadBeforeAChangeAreNotCarried(t *testing.T) {
	f, r := started(t)
	f.put(r, 11, "old")
	whole, err := r.FetchAll().Load()
	must(t, err)
	r.Term++
	f.put(r, 11, "new")
	r.Carry(whole)
	if now, err := r.FetchAll().Load(); err != nil || string(now[0].Data) != "new" {
		t.Errorf("the range holds %v: %v", now, err)
	}
}

func carry(t *testing.T, r *Range) {
	whole, err := r.FetchAll().Load()
	must(t, err)
	r.Carry(whole)
}

func TestAFetchOutlivesATrim(t *testing.T) {
	f, r := started(t)
	f.fill(r, 3)
	r.Evict(r.Commit)
	fetch := r.Fetch(r.Entries(11, 14, 1<<20))
	for range 10 {
		f.fill(r, 1)
		r.Trim(r.Commit)
		f.releaseUnpinned()
	}
	if entries, err := fetch.Load(); err != nil || len(entries) != 3 || NeedFetch(entries) {
		t.Errorf("got %v, %v", entries, err)
	}
}

func TestAppendsGoOnWhileRecyclingIsStuck(t *testing.T) {
	f, r := started(t)
	for _, pool := range f.process.Pools() {
		if pool.Name == "segments" {
			pool.Stall()
		}
	}
	for range 20 {
		f.fill(r, 1)
		r.Trim(r.Commit)
		f.releaseUnpinned()
		if !f.put(r, r.Commit+1, "behind a purge") {
			t.Fatal("an append waits for a purge")
		}
	}
}

func TestAResetForgetsEveryTerm(t *testing.T) {
	f, r := started(t)
	r.Term, r.Vote = 6, 2
	f.put(r, 11, "of a deposed leader")
	f.put(r, 12, "and so is this")
	r.Reset(EntryID{Index: 11, Term: 8})
	if term, _ := r.TermAt(11); term != 8 || r.Last() != r.Base() || r.Term != 8 || r.Vote != 0 || f.log.CachedBytes() != 0 {
		t.Errorf("entry 11 has term %d; the log ends at %v with %+v", term, r.Last(), r.State)
	}
	f.put(r, 12, "new")
	if term, _ := r.TermAt(12); term != 8 {
		t.Errorf("entry 12 has term %d", term)
	}
}

func TestTheBaseKeepsItsTermWhenAllAfterItIsOverwritten(t *testing.T) {
	f, r := started(t)
	f.put(r, 11, strings.Repeat("x", segmentBytes))
	f.put(r, 12, "in the next segment")
	r.Term++
	f.put(r, 11, "overwritten")
	f.releaseUnpinned()
	f.run(time.Second)
	f.kill()
	f.mustOpen()
	if base := f.ranges[1].Base(); base != r.Base() {
		t.Errorf("the base was %v, and is now %v", r.Base(), base)
	}
}
