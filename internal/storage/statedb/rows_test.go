package statedb

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/harness/sim/disk"
)

// shop is some ranges beside maps that say what their trees should hold.
type shop struct {
	*Store
	t       *testing.T
	disk    *disk.Disk
	hook    disk.Hook // nil, or told of the store's use of the disk
	random  *rand.Rand
	metas   []*Meta
	want    [trees]map[string]string
	running []*Compaction
	// tight says that the runs are cut into small files, that merges have little room, and that passes never rest.
	tight bool
}

const tightFileBytes = 16 << 10

const shopKeys = 30_000

func shopKey(i int) string { return fmt.Sprintf("s/%07d%s", i*37, strings.Repeat("x", i%500/499)) }

func newShop(t *testing.T, seed uint64) *shop {
	s := &shop{t: t, random: rand.New(rand.NewPCG(seed, 2)), want: [trees]map[string]string{{}, {}}}
	s.mount(disk.New())
	s.metas = []*Meta{{Range: describe(2, "", "")}}
	treesOf(t, s.Store, s.metas[0].Range)
	return s
}

func (s *shop) mount(d *disk.Disk) {
	cfg := config(d.Mount(func(op disk.Op, path string) error {
		if strings.HasSuffix(path, ".sst") && op == disk.Read || !strings.Contains(path, RunsDir) && op == disk.Remove || s.hook == nil {
			return nil
		}
		return s.hook(op, path)
	}))
	cfg.OpenFiles = 1
	cfg.Tune = func(o *pebble.Options) { o.DisableAutomaticCompactions, o.MemTableSize = true, 64<<20 }
	s.Store, s.disk, s.running = openWith(s.t, cfg), d, nil
}

// reopen goes on after a flush and a power cut.
func (s *shop) reopen() {
	must(s.t, s.Flush())
	after := s.disk.Copy()
	after.LosePower(s.random.Uint64())
	s.mount(after)
}

// write saves up to that many rows and their ids, of which some are large and some are deleted.
func (s *shop) write(m *Meta, most int) {
	r, stride := s.Range(m.Range.ID), 1+s.random.IntN(3)*s.random.IntN(200)
	for i, n := s.random.IntN(shopKeys), 1+s.random.IntN(most); n > 0; i, n = (i+stride)%shopKeys, n-1 {
		key, value := shopKey(i), fmt.Sprint("<", s.random.IntN(1000), ">")
		if !m.Range.Contains(key) {
			continue
		}
		name, stamped := Name(nil, key, fmt.Sprint(s.random.IntN(2))), AppendTimestamp(nil, m.Forgotten+time.Duration(s.random.IntN(20))*time.Second)
		if luck := s.random.IntN(2000); luck < 200 {
			value, stamped = "", nil
		} else if luck < 400 {
			value = strings.Repeat(value, 20+luck/399*5000)
		}
		r.Free(int64(max(0, len(s.want[Rows][key])-len(value))))
		r.Put(Rows, []byte(key), []byte(value))
		r.Put(IDs, name, stamped)
		s.want[Rows][key], s.want[IDs][string(name)] = value, string(stamped)
	}
	m.Applied.Index++
	must(s.t, r.Save(m))
}

func (s *shop) split(m *Meta, key string) {
	if m.Range.Contains(key) && key != m.Range.Start {
		right := *m
		m.Range, right.Range = m.Range.Split(key, keyspace.RangeID(10+len(s.metas)))
		_, err := s.Range(m.Range.ID).Split(m, &right)
		must(s.t, err)
		s.metas = append(s.metas, &right)
	}
}

// reinstall sends a range to its own store as a snapshot, which may first have erased it.
func (s *shop) reinstall(m *Meta, erase bool) {
	r := s.Range(m.Range.ID)
	view := r.View(m)
	if m.Applied.Index%2 == 0 {
		view.CopyFiles(math.MaxInt64)
	}
	if erase {
		must(s.t, errors.Join(r.Erase(0), s.Flush(), s.Reclaim()))
	}
	must(s.t, stage(s.t, view, s.Store, 1<<(12+s.random.IntN(9))).Install())
}

// advance begins a compaction, if one is due, and takes a step of each. Some find no quota.
func (s *shop) advance() {
	p := Policy{QuotaBytes: math.MaxInt64, Scarce: s.random.IntN(4) == 0, TreeBytes: 1 << s.random.IntN(18)}
	s.SetPolicy(p)
	if s.tight {
		s.cfg.FileBytes, p.ReservedBytes = tightFileBytes<<s.random.IntN(5), s.quota.Unclaimed()-1<<(10+s.random.IntN(10))
		s.SetPolicy(p)
		for _, r := range s.ranges {
			r.beginPass(Rows)
			r.beginPass(IDs)
		}
	}
	for tries := 0; tries == 0 || s.tight && tries < 3; tries++ {
		s.outdated.Store(true)
		if c := s.NextCompaction(); c != nil {
			s.running = append(s.running, c)
		}
	}
	if s.random.IntN(10) == 0 {
		s.SetPolicy(Policy{TreeBytes: 1})
	}
	s.running = slices.DeleteFunc(s.running, func(c *Compaction) bool {
		if s.random.IntN(2) == 0 {
			return false
		}
		ended, err := c.Step()
		if !errors.Is(err, syscall.ENOSPC) {
			must(s.t, err)
		}
		return ended
	})
}

// check compares a range with the maps, by its view, its scan and its look-ups.
func (s *shop) check(m *Meta) {
	s.t.Helper()
	r, viewed := s.Range(m.Range.ID), [trees]map[string]string{{}, {}}
	view := r.View(m)
	defer view.Close()
	_, err := view.read(func(t Tree, key, value []byte) bool { viewed[t][string(key)] = string(value); return true })
	must(s.t, err)
	for t := range trees {
		bounds, want, scanned := t.Bounds(m.Range.Span), maps.Clone(s.want[t]), 0
		maps.DeleteFunc(want, func(key, value string) bool {
			return !bounds.contain([]byte(key)) || !t.counts([]byte(key), []byte(value), m.Forgotten, m.horizon())
		})
		must(s.t, r.Scan(t, bounds, func(key, value []byte) bool {
			if t.counts(nil, value, m.Forgotten, m.horizon()) {
				scanned++
			}
			return string(value) == s.want[t][string(key)]
		}))
		if !maps.Equal(viewed[t], want) || scanned != len(want) {
			s.t.Fatalf("tree %d of %v shows %d pairs to a view and %d to a scan, which are not its %d", t, m.Range, len(viewed[t]), scanned, len(want))
		}
	}
	s.checkRecent(r, m, viewed[IDs])
	for range 100 {
		if key := shopKey(s.random.IntN(shopKeys)); m.Range.Contains(key) {
			must(s.t, findRow(r, []byte(key), func(value []byte) error {
				if string(value) != s.want[Rows][key] {
					return fmt.Errorf("%s is %q, want %q", key, value, s.want[Rows][key])
				}
				return nil
			}))
		}
	}
}

// checkRecent compares the ids from some time on with those that a view has shown.
func (s *shop) checkRecent(r *Range, m *Meta, want map[string]string) {
	s.t.Helper()
	since, scanned := m.Forgotten+time.Duration(s.random.IntN(20_000))*time.Millisecond, map[string]string{}
	maps.DeleteFunc(want, func(_, value string) bool { at, _ := SplitTimestamp([]byte(value)); return at < since })
	recent := func(value []byte) string {
		if at, _ := SplitTimestamp(value); at < since {
			return ""
		}
		return string(value)
	}
	must(s.t, r.ScanSince(IDs.Bounds(m.Range.Span), since, func(name, value []byte) bool {
		if recent(value) != "" {
			scanned[string(name)] = string(value)
		}
		return true
	}))
	if !maps.Equal(scanned, want) {
		s.t.Fatalf("%v has %d ids since %v, and a scan shows %d", m.Range, len(want), since, len(scanned))
	}
	for range 200 {
		if key := shopKey(s.random.IntN(shopKeys)); m.Range.Contains(key) {
			name := Name(nil, key, "0")
			must(s.t, r.GetSince(name, since, func(value []byte) error {
				if recent(value) != want[string(name)] {
					return fmt.Errorf("since %v, %q is %q, want %q", since, name, value, want[string(name)])
				}
				return nil
			}))
		}
	}
}

func (s *shop) checkAll() {
	s.t.Helper()
	for _, c := range s.running {
		s.SetPolicy(eager)
		must(s.t, finish(c))
	}
	s.running = nil
	requireNoLeaks(s.t, s.Store)
	for _, m := range s.metas {
		s.check(m)
	}
}

func TestPairsAreTheSameHoweverTheyAreStored(t *testing.T) {
	seeds := uint64(8)
	if testing.Short() {
		seeds = 2
	}
	for seed := range seeds * 3 / 2 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s, most := newShop(t, seed), []int{2000, 20}[seed%2]
			s.tight = seed >= seeds
			for step := range 500 {
				switch m, luck := s.metas[s.random.IntN(len(s.metas))], s.random.IntN(100); {
				case luck < 40:
					s.write(m, most)
				case luck < 45:
					m.Forgotten += time.Duration(s.random.IntN(8)) * time.Second
					s.write(m, 1)
				case luck < 47:
					s.split(m, shopKey(s.random.IntN(shopKeys)))
				case luck < 50:
					s.reinstall(m, luck%2 == 0)
				case luck < 52:
					s.reopen()
				case luck < 56:
					must(t, errors.Join(s.Flush(), s.Reclaim()))
				case luck < 62:
					s.check(m)
				default:
					s.advance()
				}
				if step%250 == 249 {
					s.checkAll()
				}
			}
		})
	}
}
