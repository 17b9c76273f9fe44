package statedb

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/harness/sim/disk"
)

// stocked returns a shop with a range whose trees each have a file, and runs in memory that take a few steps to merge with it.
func stocked(t *testing.T) (*shop, *Meta) {
	s := newShop(t, 1)
	m := s.metas[0]
	s.load(m, "<first>")
	compactAll(t, s.Store, eager)
	must(t, s.Flush()) // or the next saves would share a segment with those that are gone, and have to leave it early
	s.load(m, "<second>")
	s.write(m, 100)
	must(t, s.Flush())
	return s, m
}

func (s *shop) load(m *Meta, value string) {
	r := s.Range(m.Range.ID)
	for i := 0; i < shopKeys; i += 7 {
		if key := shopKey(i); m.Range.Contains(key) {
			s.want[Rows][key] = strings.Repeat(value, 3)
			r.Put(Rows, []byte(key), []byte(s.want[Rows][key]))
		}
	}
	s.write(m, 100)
}

// checksums has one for each range of a store.
func checksums(t *testing.T, s *Store) (sums string) {
	metas, err := s.Metas()
	must(t, err)
	for _, m := range metas {
		view := s.Range(m.Range.ID).View(&m)
		sum, err := view.Checksum(func() {})
		must(t, err)
		view.Close()
		sums += fmt.Sprintf("r%d:%x ", m.Range.ID, sum)
	}
	return sums
}

// wholeRangeChanges has what may happen to a range, beside saves.
var wholeRangeChanges = map[string]func(*shop, *Meta){
	"a split": func(s *shop, m *Meta) { s.split(m, shopKey(shopKeys/2)) },
	"a snapshot": func(s *shop, m *Meta) {
		view := s.Range(m.Range.ID).View(m)
		m.Applied.Index++
		view.Meta.Applied = m.Applied
		must(s.t, stage(s.t, view, s.Store, 32<<10).Install())
	},
	"a snapshot by files": func(s *shop, m *Meta) {
		view := s.Range(m.Range.ID).View(m)
		m.Applied.Index++
		view.Meta.Applied = m.Applied
		view.CopyFiles(math.MaxInt64)
		must(s.t, stage(s.t, view, s.Store, 32<<10).Install())
	},
	"an erasure": func(s *shop, m *Meta) {
		must(s.t, s.Range(m.Range.ID).Erase(1))
		s.metas = nil
	},
}

// eventFunc is an Observer.
type eventFunc struct {
	observe.Nobody
	do func(observe.Event)
}

func (f eventFunc) Event(e observe.Event, _ keyspace.RangeID) { f.do(e) }

func TestACrashAtAnyUseOfTheDiskLeavesTheStateBeforeOrAfter(t *testing.T) {
	changes := maps.Clone(wholeRangeChanges)
	changes["only compactions"] = func(*shop, *Meta) {}
	changes["a pass"] = func(s *shop, m *Meta) {
		s.cfg.FileBytes = tightFileBytes
		r := s.Range(m.Range.ID)
		r.beginPass(Rows)
		if compactAll(s.t, s.Store, Policy{QuotaBytes: math.MaxInt64, TreeBytes: math.MaxInt64}); r.trees[Rows].passedBytes == 0 {
			s.t.Error("the pass has not ended")
		}
	}
	for name, change := range changes {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, m := stocked(t)
			before := checksums(t, s.Store)
			var mu sync.Mutex
			var crashes []*disk.Disk
			s.hook = func(op disk.Op, _ string) error {
				mu.Lock()
				defer mu.Unlock()
				if op != disk.Read {
					crashes = append(crashes, s.disk.Copy())
				}
				return nil
			}
			// Somebody else may flush, and then sweep, at any moment.
			reclaim := func(observe.Event) { must(t, errors.Join(s.Reclaim(), s.Flush(), s.Reclaim())) }
			s.cfg.Observer = eventFunc{do: reclaim}
			change(s, m)
			reclaim("")
			compactAll(t, s.Store, eager)
			s.hook = nil
			after, seen := checksums(t, s.Store), map[string]bool{}
			for i, crashed := range crashes {
				for _, lose := range []func(*disk.Disk){func(*disk.Disk) {}, (*disk.Disk).LoseUnsynced, func(d *disk.Disk) { d.LosePower(uint64(i + 1)) }} {
					d := crashed.Copy()
					lose(d)
					restarted, err := Open(config(d.Mount(nil)))
					if err != nil {
						t.Fatalf("after a crash at use %d of %d: %v", i, len(crashes), err)
					}
					got := checksums(t, restarted)
					seen[got] = true
					if got != before && got != after {
						t.Fatalf("a crash at use %d of %d leaves %s, which is neither %s nor %s", i, len(crashes), got, before, after)
					}
					requireNoLeaks(t, restarted)
					must(t, restarted.Close())
				}
			}
			if !seen[before] || !seen[after] {
				t.Errorf("%d crashes left only %v", len(crashes), seen)
			}
		})
	}
}

func TestACompactionMeetsEachChangeAtEachStep(t *testing.T) {
	for name, change := range wholeRangeChanges {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for at, met := 0, true; met; at++ {
				s, m := stocked(t)
				steps := 0
				step := func(observe.Event) {
					steps++
					if steps == at+1 {
						s.write(m, 100)
						change(s, m)
						must(t, errors.Join(s.Flush(), s.Reclaim()))
					}
				}
				s.cfg.Observer = eventFunc{do: step}
				s.SetPolicy(eager)
				c := s.NextCompaction()
				for ended, err := false, error(nil); !ended; must(t, err) {
					step("")
					ended, err = c.Step()
				}
				met = steps > at
				if steps < 5 {
					t.Fatalf("the compaction took only %d steps", steps)
				}
				s.checkAll()
				s.reopen()
				compactAll(t, s.Store, eager)
				s.checkAll()
			}
		})
	}
}

func TestACompactionThatFindsTheDiskFullLeavesNoTraceAndIsTriedAgain(t *testing.T) {
	s, _ := stocked(t)
	files := runFiles(t, s.Store)
	for failAt := 1; ; failAt++ {
		uses := 0
		s.hook = func(op disk.Op, path string) error {
			if op == disk.Read || op == disk.Remove || op == disk.Synced || !strings.Contains(path, RunsDir) {
				return nil
			}
			uses++
			if uses >= failAt {
				return syscall.ENOSPC
			}
			return nil
		}
		s.SetPolicy(eager)
		s.list = nil // so that it is the same tree each time
		err := finish(s.NextCompaction())
		s.hook = nil
		s.checkAll()
		if err == nil && uses < failAt && failAt > 4 {
			break
		}
		if !errors.Is(err, syscall.ENOSPC) || Corrupt(err) || !slices.Equal(runFiles(t, s.Store), files) {
			t.Fatalf("with no space at use %d, it ends with %v and leaves %v", failAt, err, runFiles(t, s.Store))
		}
	}
	s.reopen()
	s.checkAll()
}

func TestASnapshotThatIsGivenUpLeavesNoFile(t *testing.T) {
	s, m := stocked(t)
	for _, chunks := range []int{3, math.MaxInt} {
		view, st := s.Range(m.Range.ID).View(m), s.Stage(*m)
		for last := false; !last && chunks > 0; chunks-- {
			chunk, end, err := view.Next(nil, 32<<10)
			must(t, errors.Join(err, st.Add(chunk, end)))
			last = end
		}
		view.Close()
		st.Discard()
		s.checkAll()
	}
}

func TestADamagedOrMissingFileIsCorruptionAndNeverAnEmptyRange(t *testing.T) {
	s, m := stocked(t)
	for _, name := range runFiles(t, s.Store) {
		path := "/state/" + RunsDir + "/" + name
		require := func(what string, err error) {
			t.Helper()
			if !Corrupt(err) || !strings.Contains(err.Error(), path) {
				t.Errorf("%s: got %v", what, err)
			}
		}
		d := s.disk.Copy()
		d.Lose(path)
		_, err := Open(config(d.Mount(nil)))
		require("a start without the file", err)

		d = s.disk.Copy()
		d.FlipBit(path, 1)
		damaged := open(t, d)
		view := damaged.Range(m.Range.ID).View(m)
		_, err = view.Checksum(func() {})
		require("a checksum", err)
		damaged.Range(m.Range.ID).trees[IDs].garbage = math.MaxInt32 // so that a merge takes in its file
		damaged.SetPolicy(eager)
		require("a compaction", errors.Join(finish(damaged.NextCompaction()), finish(damaged.NextCompaction())))
	}
}

// The owner saves, while others compact, flush, sweep and look rows up.
func TestALookUpNeverGoesBackWhileFilesComeAndGo(t *testing.T) {
	s, meta := open(t, disk.New()), &Meta{Range: describe(2, "", "")}
	r := treesOf(t, s, meta.Range)
	r.SetServed(true)
	var saved atomic.Int64
	var others sync.WaitGroup
	const rounds, keys = 300, 50
	compact := func() error {
		s.SetPolicy(eager)
		if c := s.NextCompaction(); c != nil {
			return finish(c)
		}
		return nil
	}
	lookUp := func() error {
		least := fmt.Sprintf("%05d", saved.Load())
		return findRow(r, []byte("7"), func(value []byte) error {
			if string(value) < least && least != "00000" {
				return fmt.Errorf("read %q after %s was published", value, least)
			}
			return nil
		})
	}
	tidy := func() error {
		warm(s)
		return errors.Join(s.Flush(), s.Reclaim())
	}
	for _, task := range []func() error{compact, compact, lookUp, lookUp, tidy} {
		others.Go(func() {
			for ; saved.Load() < rounds && !t.Failed(); runtime.Gosched() {
				if err := task(); err != nil {
					t.Error(err)
				}
			}
		})
	}
	for round := 1; round <= rounds; round++ {
		for i := range keys {
			r.Put(Rows, fmt.Append(nil, i), fmt.Appendf(nil, "%05d", round))
		}
		r.Publish()
		saved.Add(1)
		if err := errors.Join(r.Save(meta), r.Scan(Rows, Bounds{}, func(_, _ []byte) bool { return true })); err != nil {
			t.Error(err)
		}
		time.Sleep(100 * time.Microsecond)
	}
	others.Wait()
	requireNoLeaks(t, s)
}
