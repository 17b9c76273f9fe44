package holds

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchkv/larch/internal/command"
	"github.com/larchkv/larch/internal/filter"
	"github.com/larchkv/larch/internal/keyspace"
	"github.com/larchkv/larch/internal/rules"
	"github.com/larchkv/larch/internal/state"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// subject is a Set beside a map that says what it should hold.
type subject struct {
	*Set
	t      *testing.T
	random *rand.Rand
	meta   state.Meta
	want   map[string]Hold
	names  []string // of all holds that there have been
	scan   *Scan
}

func newSubject(t *testing.T, seed uint64, limit int) *subject {
	store, err := state.Open(state.Config{FS: vfs.NewMem(), Dir: "state", StagingDir: "staging", MemoryBytes: 8 << 20, Logger: slog.New(slog.DiscardHandler)})
	must(t, err)
	t.Cleanup(func() { must(t, store.Close()) })
	s := &subject{t: t, random: rand.New(rand.NewPCG(seed, 0)), want: map[string]Hold{}}
	s.meta.Range = keyspace.Founding(keyspace.FirstRange, nil)
	s.Set = New(Config{Store: store, Source: store, Meta: &s.meta, Budget: new(filter.Budget), Seed: seed, Limit: func() int { return limit }})
	return s
}

func (s *subject) add(ttl time.Duration) {
	key := fmt.Sprint(s.random.IntN(1000), strings.Repeat("x", 100*s.random.IntN(2)))
	if !s.meta.Range.Contains(key) {
		return
	}
	name := string(state.Name(nil, key, fmt.Sprint(len(s.names))))
	receipt := rules.Receipt{Op: command.Reserve, Fate: rules.Live, N: s.random.Int64(), M: ttl.Milliseconds(), Answer: s.random.Int64()}
	s.want[name], s.names = Hold{receipt, s.meta.Clock + ttl}, append(s.names, name)
	s.Add(name, s.want[name])
}

// touch looks up a recent name, and may extend or end its hold.
func (s *subject) touch() {
	if len(s.names) == 0 {
		return
	}
	name := s.names[len(s.names)-1-s.random.IntN(min(len(s.names), 3000))]
	h, live, err := s.Get(name)
	must(s.t, err)
	if want, ok := s.want[name]; live != ok || h != want {
		s.t.Fatalf("%q is %+v, %v; want %+v, %v", name, h, live, want, ok)
	}
	switch luck := s.random.IntN(3); {
	case live && luck == 0:
		s.End(name)
		delete(s.want, name)
	case live && luck == 1:
		h.Expires += time.Duration(s.random.IntN(300)) * time.Second
		s.Postpone(name, h)
		s.want[name] = h
	}
}

// pass moves the clock on, and requires that exactly the holds that are due expire, in order.
func (s *subject) pass(d time.Duration) {
	s.meta.Clock += d
	for previous := time.Duration(0); ; {
		name, h, due, err := s.Next(s.meta.Clock)
		must(s.t, err)
		if !due {
			break
		}
		name = strings.Clone(name)
		if h != s.want[name] || h.Expires < previous {
			s.t.Fatalf("%q expires as %+v, after one at %v; want %+v", name, h, previous, s.want[name])
		}
		previous = h.Expires
		s.End(name)
		delete(s.want, name)
	}
	due, _ := s.Due()
	for name, h := range s.want {
		if h.Expires < s.meta.Clock || h.Expires < due {
			s.t.Fatalf("%q is to expire at %v; it is %v, and nothing is due until %v", name, h.Expires, s.meta.Clock, due)
		}
	}
}

func (s *subject) save() {
	batch := s.cfg.Store.NewBatch()
	s.Save(batch)
	must(s.t, batch.Commit())
}

// stepScan begins a scan, reads a little more of it, or finishes it.
func (s *subject) stepScan() {
	if s.scan == nil {
		s.scan = s.BeginScan()
	} else if s.scan.read(200) {
		must(s.t, s.Finish(s.scan))
		s.scan = nil
	}
}

// split keeps the larger half.
func (s *subject) split() {
	s.save()
	right := s.meta
	_, right.Range = s.meta.Range.Split(s.meta.Range.Start+"1", 9)
	s.Set = s.Split(s.cfg.Source, &right)
	s.meta, s.cfg.Meta = right, &s.meta
	for name := range s.want {
		if key, _ := state.SplitName(name); !right.Range.Contains(key) {
			delete(s.want, name)
		}
	}
	s.names = s.names[:0:0]
	for range 1 << 16 { // so that no name is used twice
		s.names = append(s.names, string(state.Name(nil, "z", "none")))
	}
}

func TestASetAgreesWithAMapWhateverItSpills(t *testing.T) {
	for seed, limit := range []int{1, 10, 300, 1 << 20} {
		s := newSubject(t, uint64(seed), limit)
		for step := range 30_000 {
			switch luck := s.random.IntN(1000); {
			case step == 15_000:
				s.split()
			case luck < 400 && step < 25_000:
				s.add(time.Duration(1+s.random.IntN(600)) * time.Second)
			case luck < 900:
				s.touch()
			case luck < 950:
				s.stepScan()
			case luck < 975:
				s.pass(time.Duration(s.random.IntN(4)) * time.Second)
			case luck < 999:
				s.save()
				s.Spill()
			default:
				s.save()
				var err error
				s.Set, err = Open(s.cfg)
				must(t, err)
			}
		}
		if s.pass(1000 * time.Hour); s.Len() != 0 {
			t.Errorf("with a limit of %d, %d holds are counted after all have expired", limit, s.Len())
		}
	}
}

func TestMemoryFollowsTheLimitAndIsGivenBack(t *testing.T) {
	const limit = 1000
	s := newSubject(t, 1, limit)
	for i := range 50 * limit {
		if s.add(time.Hour + time.Duration(i)*time.Millisecond); i%500 == 499 {
			s.save()
			s.Spill()
		}
	}
	if s.Resident() != limit || s.Len() != 50*limit {
		t.Errorf("%d of %d holds are in memory", s.Resident(), s.Len())
	}
	s.pass(2 * time.Hour)
	s.save()
	s.Release()
	if resident, names := s.Bytes(); resident+names != 0 || s.meta.Bytes != 0 {
		t.Errorf("%d and %d bytes of memory remain, and the range counts %d", resident, names, s.meta.Bytes)
	}
}
