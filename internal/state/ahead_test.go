package state

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/sim/disk"
)

// someNames returns every so many of the names that a shop writes.
func someNames() (names [][]byte) {
	for i := 0; i < shopKeys; i += 101 {
		names = append(names, Name(nil, shopKey(i), "0"))
	}
	return names
}

// checkRelying compares a range's look-ups with the maps, while it relies on f.
func (s *shop) checkRelying(m *Meta, f *FoundIDs, names [][]byte) {
	s.t.Helper()
	r := s.Range(m.Range.ID)
	r.Rely(f)
	defer r.Rely(nil)
	for _, name := range names {
		if !IDs.Bounds(m.Range.Span).contain(name) {
			continue
		}
		must(s.t, r.Get(IDs, name, func(value []byte) error {
			want := []byte(s.want[IDs][string(name)])
			if string(value) != string(want) && (IDs.counts(value, m.Forgotten) || IDs.counts(want, m.Forgotten)) {
				return fmt.Errorf("%q is %q, want %q", name, value, want)
			}
			return nil
		}))
	}
}

func TestWhatWasFoundMisleadsNobodyWhateverHappensSince(t *testing.T) {
	names := someNames()
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s, most := newShop(t, seed), []int{2000, 200}[seed%2]
			var found [4]*FoundIDs // each is tried on any range, at any later time
			for range 400 {
				m := s.metas[s.random.IntN(len(s.metas))]
				switch luck := s.random.IntN(100); {
				case luck < 40:
					s.write(m, most)
				case luck < 45:
					m.Forgotten += time.Duration(s.random.IntN(8)) * time.Second
					s.write(m, 1)
				case luck < 46:
					s.split(m, shopKey(s.random.IntN(shopKeys)))
				case luck < 47:
					s.reinstall(m, false)
				case luck < 52:
					must(t, errors.Join(s.Flush(), s.Reclaim()))
				case luck < 64:
					found[luck%len(found)] = s.Range(m.Range.ID).FindIDs(slices.Values(names), 1<<20)
				default:
					s.advance()
				}
				s.checkRelying(m, found[s.random.IntN(len(found))], names)
			}
		})
	}
}

func TestWhatWasFoundIsNotReadAgainAfterASave(t *testing.T) {
	s, names := newShop(t, 1), someNames()
	m := s.metas[0]
	for range 50 {
		s.write(m, 2000)
	}
	compactAll(t, s.Store, Policy{Room: math.MaxInt64, TreeBytes: 1})
	reads := 0
	s.hook = func(op disk.Op, _ string) error {
		if op == disk.Read {
			reads++
		}
		return nil
	}
	found := s.Range(m.Range.ID).FindIDs(slices.Values(names), 1<<20)
	before := reads
	s.write(m, 100)
	s.checkRelying(m, found, names)
	if before == 0 || reads > before {
		t.Errorf("finding the names took %d reads, and getting them %d more", before, reads-before)
	}
}
