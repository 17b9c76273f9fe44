package state

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/larchkv/larch/internal/keyspace"
	"github.com/larchkv/larch/internal/sim/disk"
)

// shop is some ranges beside a map that says what their rows should be.
type shop struct {
	*Store
	t      *testing.T
	random *rand.Rand
	ranges []*keyspace.Descriptor
	want   map[string]string
}

const shopKeys = 30_000

func shopKey(i int) string { return fmt.Sprintf("s/%07d%s", i*37, strings.Repeat("x", i%500/499)) }

// write saves a run of rows, of which some are large and some are deleted unless they are in bulk.
func (s *shop) write(d *keyspace.Descriptor, inBulk bool) {
	var p Pending
	stride := 1 + s.random.IntN(3)*s.random.IntN(200)
	for i, n := s.random.IntN(shopKeys), s.random.IntN(3000); n > 0 && i < shopKeys; i, n = i+stride, n-1 {
		key, value := shopKey(i), fmt.Sprint("<", s.random.IntN(1000), ">")
		if luck := s.random.IntN(2000); luck < 200 {
			value = ""
		} else if luck < 400 && !inBulk || luck == 400 {
			value = strings.Repeat(value, 20)
		}
		if d.Contains(key) {
			p.Put(0, RowKey(nil, d, key), []byte(value))
			s.want[key] = value
		}
	}
	b := s.NewBatch()
	p.SaveRows(b, d, inBulk)
	must(s.t, b.Commit())
}

func (s *shop) split(i int) {
	if d, key := s.ranges[i], shopKey(s.random.IntN(shopKeys)); d.Contains(key) && key != d.Start {
		b := s.NewBatch()
		b.CutPage(d, key)
		must(s.t, b.Commit())
		left, right := d.Split(key, keyspace.RangeID(10+len(s.ranges)))
		s.ranges[i] = left
		s.ranges = append(s.ranges, right)
	}
}

// reinstall sends a range to its own store as a snapshot, which may first have erased it.
func (s *shop) reinstall(d *keyspace.Descriptor, erase bool) {
	b := s.NewBatch()
	b.SetMeta(&Meta{Range: d})
	must(s.t, b.Commit())
	view, err := s.View(d.ID)
	must(s.t, err)
	defer view.Close()
	st := s.Stage(s.random.Uint64(), view.Meta)
	for last, bytes := false, 1<<(12+s.random.IntN(9)); !last; {
		var chunk []byte
		chunk, last, err = view.Next(nil, bytes)
		must(s.t, err)
		must(s.t, st.Add(chunk, last))
	}
	if erase {
		must(s.t, s.Erase(d, 0))
		must(s.t, s.Scan(RowBounds(d, d.Span), func(key, _ []byte) bool { s.t.Fatalf("%q outlives its range", key); return false }))
	}
	must(s.t, st.Install(d))
}

func (s *shop) check(d *keyspace.Descriptor) {
	var got []string
	must(s.t, s.Scan(RowBounds(d, d.Span), func(key, value []byte) bool {
		got = append(got, string(key[1:]))
		return string(value) == s.want[KeyOfRow(key)]
	}))
	want := slices.DeleteFunc(slices.Sorted(maps.Keys(s.want)), func(key string) bool { return !d.Contains(key) || s.want[key] == "" })
	ceiling, err := s.Ceiling(d)
	if !slices.Equal(got, want) || err != nil || len(want) > 0 && KeyOfRow(ceiling) < want[len(want)-1] {
		s.t.Fatalf("a scan of %v finds %d rows as they should be, of %d; the ceiling is %q, %v", d, len(got), len(want), ceiling, err)
	}
	reader := s.NewReader(d)
	defer reader.Close()
	for i := range 300 {
		key, value, source := shopKey(s.random.IntN(shopKeys)), "", []Source{reader, s.Store}[i%2]
		if d.Contains(key) {
			must(s.t, source.Get(RowKey(nil, d, key), func(v []byte) error { value = string(v); return nil }))
			if value != s.want[key] {
				s.t.Fatalf("%s is %q, want %q", key, value, s.want[key])
			}
		}
		if i%100 == 50 { // neither of these changes a row
			_, err := s.Fold(d, key)
			must(s.t, err)
			_, err = s.Refilter()
			must(s.t, err)
		}
	}
}

func TestRowsAreTheSameHoweverTheyAreStored(t *testing.T) {
	s := &shop{Store: open(t, disk.New()), t: t, random: rand.New(rand.NewPCG(1, 2)), want: map[string]string{}}
	s.ranges, s.cfg.MemoryBytes = []*keyspace.Descriptor{describe(2, "", "")}, 1<<20
	for step := range 250 {
		i := s.random.IntN(len(s.ranges))
		switch d, luck := s.ranges[i], s.random.IntN(100); {
		case luck < 50 || step < 20:
			s.write(d, true)
		case luck < 75:
			s.write(d, false)
		case luck < 78:
			s.split(i)
		case luck < 86:
			s.reinstall(d, luck%2 == 0)
		case luck < 92:
			s.loose.Load().current.saturate()
		default:
			for from, first := "", true; first || from != ""; first = false {
				var err error
				from, err = s.Fold(d, from)
				must(t, err)
			}
			must(t, scanPairs(s.db, RowBounds(d, d.Span), func(key, value []byte) bool {
				if packable(value) {
					t.Fatalf("%q is still loose after a fold", key)
				}
				return true
			}))
		}
		s.check(s.ranges[i])
	}
	for _, d := range s.ranges {
		s.check(d)
	}
}

func (f *looseFilter) saturate() {
	if f != nil {
		f.fresh.Store(1 << 40)
	}
}
