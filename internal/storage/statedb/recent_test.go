package statedb

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/harness/sim/disk"
	"github.com/larchkv/larch/internal/storage/sortedrun"
)

// busyStore has rows that are read, written and saved all the time, in one range or in two.
type busyStore struct {
	*Store
	t      *testing.T
	random *rand.Rand
	metas  []*Meta
	rows   map[string]string
	saves  int
}

const busyRows = 20_000

var busyPolicy = Policy{QuotaBytes: math.MaxInt64, TreeBytes: 32 << 10}

func newBusyStore(t *testing.T, seed uint64, memoryBytes int64) *busyStore {
	cfg := config(disk.New().Mount(nil))
	cfg.MemoryBytes = memoryBytes
	s := &busyStore{Store: openWith(t, cfg), t: t, random: rand.New(rand.NewPCG(seed, 3)), rows: map[string]string{}}
	s.metas = []*Meta{{Range: describe(2, "", "")}}
	treesOf(t, s.Store, s.metas[0].Range)
	return s
}

func (s *busyStore) key() []byte { return numberedKey(s.random.IntN(1+s.random.IntN(busyRows/2)) * 2) }

func (s *busyStore) rangeOf(key []byte) *Range {
	for _, meta := range s.metas {
		if meta.Range.Contains(string(key)) {
			return s.Range(meta.Range.ID)
		}
	}
	panic("the ranges leave a gap")
}

// round reads and replaces so many rows, saves them, and does what a host does twice a second.
func (s *busyStore) round(writes int) {
	for range writes {
		key, value := s.key(), ""
		must(s.t, s.rangeOf(key).Get(Rows, key, func(got []byte) error {
			if want := s.rows[string(key)]; string(got) != want {
				s.t.Fatalf("after %d saves, %s is %q; want %q", s.saves, key, got, want)
			}
			return nil
		}))
		if s.random.IntN(10) > 0 {
			value = fmt.Sprintf("<%20d>", s.saves)
		}
		s.rangeOf(key).Put(Rows, key, []byte(value))
		s.rows[string(key)] = value
	}
	for _, meta := range s.metas {
		must(s.t, s.Range(meta.Range.ID).Save(meta))
	}
	s.saves++
	s.PlanWarmUp()
	compactAll(s.t, s.Store, busyPolicy)
}

func (s *busyStore) splitOrMerge() {
	left := s.metas[0]
	r := s.Range(left.Range.ID)
	if len(s.metas) == 1 {
		key := string(numberedKey(busyRows / 8))
		s.metas = []*Meta{{Range: describe(2, "", key)}, {Range: describe(keyspace.RangeID(3+s.saves), key, "")}}
		_, err := r.Split(s.metas[0], s.metas[1])
		must(s.t, err)
		return
	}
	right := s.metas[1]
	if !r.HasStraysIn(right.Range.Span) && !s.Range(right.Range.ID).HasStraysIn(left.Range.Span) {
		s.metas = []*Meta{{Range: describe(2, "", "")}}
		must(s.t, r.Absorb(s.Range(right.Range.ID), s.metas[0], 1))
	}
}

func (s *busyStore) recentBytes() (bytes int64) {
	for _, r := range s.ranges {
		bytes += r.trees[Rows].recency.keys.Load().Bytes()
	}
	return bytes
}

func TestLookUpsAgreeWithAMapWhileTablesOfRecentKeysComeAndGo(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			memoryBytes := int64(32<<10) << seed
			s, sizes := newBusyStore(t, seed, memoryBytes), map[int64]bool{}
			for range 14 {
				writes := []int{2, 30, 120}[s.random.IntN(3)]
				for range 10 + s.random.IntN(60) {
					s.round(writes)
					if sizes[s.recentBytes()] = true; s.recentBytes() > memoryBytes/recentShare {
						t.Fatalf("the tables take %d bytes", s.recentBytes())
					}
				}
				if s.random.IntN(3) > 0 {
					s.splitOrMerge()
				}
			}
			if len(sizes) < 3 {
				t.Errorf("the tables had only these sizes: %v", sizes)
			}
		})
	}
}

func TestATableOfRecentKeysIsReplacedWhenItsSerialsRunOut(t *testing.T) {
	s := newBusyStore(t, 1, 8<<20)
	for range 3 * reviewPlans {
		s.round(100)
	}
	c := &s.Range(2).trees[Rows].recency
	for c.keys.Load().HasRoomFor(c.last + 3) {
		c.last++
	}
	for range 20 {
		s.round(100)
	}
	if !c.keys.Load().HasRoomFor(c.last + sortedrun.Serial(1000)) {
		t.Error("the tree has its old table")
	}
}

func TestRunsGatherUnlessTheirTreeIsOftenScanned(t *testing.T) {
	mostRuns := func(scans int) (most int) {
		s := newBusyStore(t, 1, 8<<20)
		for round := range 200 {
			for range scans {
				s.Range(2).Excerpt(Rows, Bounds{}).Close()
			}
			s.round(100)
			if _, runs := s.Range(2).Shape(Rows); round > 100 {
				most = max(most, runs)
			}
		}
		if s.CompactionUrgent() {
			t.Errorf("with %d scans for each save, compactions are urgent", scans)
		}
		return most
	}
	if unscanned, scanned := mostRuns(0), mostRuns(10); unscanned < 12 || scanned > 8 {
		t.Errorf("a tree has up to %d runs, and up to %d if it is scanned", unscanned, scanned)
	}
}

func TestATreeThatIsNoLongerSearchedKeepsNoTable(t *testing.T) {
	s := newBusyStore(t, 1, 8<<20)
	for range 3 * reviewPlans {
		s.round(100)
	}
	had := s.recentBytes()
	for range searchedPlans + reviewPlans {
		s.round(0)
	}
	if had == 0 || s.recentBytes() != 0 {
		t.Errorf("the table had %d bytes, and has %d", had, s.recentBytes())
	}
}

// The left range's table has never been told of the right one's keys, however late their Serials are.
func TestTheFilesOfAnAbsorbedRangeAreNotPassedOver(t *testing.T) {
	s, key := newBusyStore(t, 1, 8<<20), string(numberedKey(busyRows/8))
	must(t, s.Range(2).Erase(0))
	s.metas = []*Meta{{Range: describe(2, "", key)}, {Range: describe(3, key, "")}}
	for _, meta := range s.metas {
		treesOf(t, s.Store, meta.Range)
	}
	for range 100 {
		s.round(200)
	}
	for range 2 { // each tree then has a file above its oldest
		compactAll(t, s.Store, eager)
		s.round(50)
	}
	compactAll(t, s.Store, eager)
	if s.splitOrMerge(); len(s.metas) != 1 {
		t.Fatal("the ranges have not merged")
	}
	s.round(busyRows)
}
