package sortedrun

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/larchkv/larch/internal/storage/page"
)

var roomy = Limits{Files: 100, Bytes: 1 << 30}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newFolder(t *testing.T, limits Limits) *Folder {
	f, _, err := OpenFolder(vfs.Default, filepath.Join(t.TempDir(), "runs"), limits, nil)
	must(t, err)
	t.Cleanup(f.Close)
	return f
}

// write makes a run, in memory if there is no folder.
func write(t *testing.T, f *Folder, pairs map[string]string) *Run {
	w := NewWriter(page.Rows, int64(len(pairs)*(len(pairs)%2))) // some have no filter
	var file *File
	var err error
	if f != nil {
		file, err = f.Create(w)
		must(t, err)
	}
	for i, key := range slices.Sorted(maps.Keys(pairs)) {
		w.Add([]byte(key), []byte(pairs[key]))
		if f != nil && i%100 == 0 {
			must(t, file.Drain())
		}
	}
	if f == nil {
		return w.InMemory()
	}
	r, err := file.Finish()
	must(t, err)
	return r
}

func get(r *Run, key string, wait bool) (value string, found bool, err error) {
	found, err = r.Get([]byte(key), Hash([]byte(key)), wait, func(v []byte) error { value = string(v); return nil })
	return value, found, err
}

// anyKey is often a prefix of another, or differs from it only beyond what the index holds in a number.
func anyKey(random *rand.Rand, prefix string) string {
	for range random.IntN(6) {
		prefix += []string{"\x00", "0", "1", "9", "\xff", "0000000", "\x00\x00\x00\x00\x00\x00"}[random.IntN(7)]
	}
	return prefix
}

func anyPairs(random *rand.Rand, prefix string, most int) map[string]string {
	pairs := map[string]string{}
	for range random.IntN(most) {
		value := []string{"", "<>", fmt.Sprint("<", random.IntN(99), ">"), strings.Repeat("v", 300)}[random.IntN(4)]
		if random.IntN(300) == 0 {
			value = strings.Repeat("v", 3*maxPageBytes)
		}
		pairs[anyKey(random, prefix)] = value
	}
	return pairs
}

func TestRunsAndTheirMergeAgreeWithMaps(t *testing.T) {
	f, random := newFolder(t, Limits{Files: 2, Bytes: 1 << 30}), rand.New(rand.NewPCG(1, 2))
	for round := range 60 {
		prefixes, all := []string{"", "shop/", "shop/1"}, map[string]string{}
		var runs []*Run
		for range 1 + round%5 {
			pairs := anyPairs(random, prefixes[random.IntN(3)], []int{3, 2000}[random.IntN(2)])
			r := write(t, []*Folder{nil, f}[random.IntN(2)], pairs)
			for range 500 {
				key := anyKey(random, prefixes[random.IntN(3)])
				want, has := pairs[key]
				if got, found, err := get(r, key, true); got != want || found != has || err != nil {
					t.Fatalf("round %d: %q is %.20q, %v, %v; want %.20q, %v", round, key, got, found, err, want, has)
				}
			}
			runs = slices.Insert(runs, 0, r)
			maps.Copy(all, pairs)
		}
		for range 8 {
			lower, upper := anyKey(random, prefixes[random.IntN(3)]), anyKey(random, prefixes[random.IntN(3)])
			want := slices.DeleteFunc(slices.Sorted(maps.Keys(all)), func(key string) bool { return key < lower || upper != "" && key >= upper })
			var got []string
			m := NewMerge(runs, []byte(lower), []byte(upper))
			for m.Next() && string(m.Value) == all[string(m.Key)] {
				got = append(got, string(m.Key))
			}
			if !slices.Equal(got, want) || m.Err() != nil {
				t.Fatalf("round %d: from %q to %q, %d pairs of %d are right: %v", round, lower, upper, len(got), len(want), m.Err())
			}
		}
	}
}

// So many runs, with keys in folders that share little, make the merge choose its prefix again and again.
func TestAMergeOfManyRunsOfLongKeysIsInOrder(t *testing.T) {
	f, random := newFolder(t, roomy), rand.New(rand.NewPCG(1, 3))
	folders := []string{"shop/cart/", "shop/gtin/0401234/", "shop/gtin/0401235/hot/one/", "shop/gtin/\xff\xff\xff\xff\xff\xff\xff\xff\xff"}
	key := func() string { return anyKey(random, folders[random.IntN(len(folders))]) }
	for round := range 10 {
		all := map[string]string{}
		var runs []*Run
		for run := range 20 + 5*round {
			pairs := map[string]string{}
			for range 1 + random.IntN(300) {
				pairs[key()] = fmt.Sprint("<", run, ">")
			}
			runs = slices.Insert(runs, 0, write(t, []*Folder{nil, nil, nil, f}[random.IntN(4)], pairs))
			maps.Copy(all, pairs)
		}
		for _, bounds := range [][2]string{{"", ""}, {key(), ""}, {"", key()}, {"", "shop/gtin/1"}, {key(), key()}} {
			lower, upper := bounds[0], bounds[1]
			want := slices.DeleteFunc(slices.Sorted(maps.Keys(all)), func(key string) bool {
				return key < lower || upper != "" && key >= upper
			})
			var got []string
			m := NewMerge(runs, []byte(lower), []byte(upper))
			for m.Next() && string(m.Value) == all[string(m.Key)] {
				got = append(got, string(m.Key))
			}
			if err := m.Close(); !slices.Equal(got, want) || err != nil {
				t.Fatalf("round %d: from %q to %q, %d pairs of %d are right: %v", round, lower, upper, len(got), len(want), err)
			}
		}
	}
}

func TestAFilterErrsSeldomAndOnlyOneWay(t *testing.T) {
	const keys = 50_000
	f, strangers := newFilter(nil, keys), 0
	for i := range keys {
		f.add(NewProbe(Hash(fmt.Append(nil, i))))
	}
	for i := range keys {
		if !f.MayHold(NewProbe(Hash(fmt.Append(nil, i)))) {
			t.Fatalf("key %d is ruled out", i)
		}
		if f.MayHold(NewProbe(Hash(fmt.Append(nil, keys+i)))) {
			strangers++
		}
	}
	if strangers > keys/150 {
		t.Errorf("%d strangers of %d are let in", strangers, keys)
	}
}

func TestARunIsTheSameWhateverItsWriterMadeBefore(t *testing.T) {
	first := write(t, nil, numbered(99))
	want := slices.Clone(first.Data())
	for size := 1; size < 2000; size += 101 {
		write(t, nil, numbered(size))
		if again := write(t, nil, numbered(99)); !slices.Equal(again.Data(), want) || !slices.Equal(first.Data(), want) {
			t.Fatalf("a run of %d pairs has changed an earlier one or a later", size)
		}
	}
}

func numbered(n int) map[string]string {
	pairs := map[string]string{}
	for i := range n {
		pairs[fmt.Sprintf("%05d", i)] = fmt.Sprint("value of ", i)
	}
	return pairs
}

// indexBytesOf returns the memory that the index of a file of some pairs takes.
func indexBytesOf(t *testing.T, pairs map[string]string) int64 {
	return write(t, newFolder(t, roomy), pairs).reader.Load().bytes
}

func TestAFolderKeepsWithinItsLimitsAndSparesWhatIsBusy(t *testing.T) {
	indexBytes := indexBytesOf(t, numbered(999))
	for _, limits := range []Limits{{Files: 4, Bytes: 1 << 30}, {Files: 100, Bytes: 4 * indexBytes}} {
		f := newFolder(t, limits)
		busy, reopened := write(t, f, numbered(999)), 0
		for range 40 {
			_, _, err := get(write(t, f, numbered(999)), "00007", true)
			must(t, err)
			if busy.reader.Load() == nil || busy.descriptor.Load() == nil {
				reopened++
			}
			_, found, err := get(busy, "00007", true)
			if !found || err != nil || len(f.descriptors.runs) > limits.Files || f.IndexBytes() > limits.Bytes {
				t.Fatalf("with %+v, %d files are open and %d indexes kept, and a look-up gives %v, %v", limits, len(f.descriptors.runs), len(f.indexes.others.runs), found, err)
			}
		}
		if reopened > 20 {
			t.Errorf("with %+v, the busy file was closed %d times", limits, reopened)
		}
		f.Close()
		if _, _, err := get(busy, "00007", false); !errors.Is(err, ErrWouldWait) {
			t.Errorf("a look-up that must not wait met a closed file, and gave %v", err)
		}
	}
}

func TestAFilterOutlastsItsFilesDescriptor(t *testing.T) {
	f := newFolder(t, Limits{Files: 1, Bytes: 1 << 30})
	closed, open := write(t, f, numbered(999)), write(t, f, numbered(999))
	for _, r := range []*Run{closed, open} {
		_, _, err := get(r, "00007", true)
		must(t, err)
	}
	if _, found, err := get(closed, "00007x", false); found || err != nil || closed.descriptor.Load() != nil {
		t.Errorf("a look-up of an absent key gave %v, %v, or opened the file", found, err)
	}
}

func TestAFilterThatIsOnlyTestedStaysInMemory(t *testing.T) {
	f := newFolder(t, Limits{Files: 100, Bytes: 4 * indexBytesOf(t, numbered(999))})
	busy, dropped := write(t, f, numbered(999)), 0
	for range 40 {
		write(t, f, numbered(999))
		if busy.reader.Load() == nil {
			dropped++
		}
		must(t, findAll(f, []*Run{busy}, []string{"00007x"})[0].Err)
	}
	if dropped > 5 {
		t.Errorf("the busy filter was dropped %d times", dropped)
	}
}

func TestAFileGoesWithItsLastReferenceOrWhenNothingNamesIt(t *testing.T) {
	f := newFolder(t, roomy)
	kept, shared, unnamed := write(t, f, numbered(5)), write(t, f, numbered(5)), write(t, f, numbered(5))
	shared.Ref()
	for _, want := range []error{nil, ErrDeleted} {
		shared.Unref()
		must(t, f.Sweep())
		if _, _, err := get(shared, "00001", true); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
	if f.Bytes() != kept.Bytes+unnamed.Bytes {
		t.Errorf("the folder counts %d bytes", f.Bytes())
	}
	must(t, os.WriteFile(filepath.Join(f.dir, "notes"), nil, 0o600))
	_, _, err := OpenFolder(f.fs, f.dir, roomy, map[uint64]Summary{kept.Number: kept.Summary})
	if names, _ := f.fs.List(f.dir); err != nil || !slices.Equal(slices.Sorted(slices.Values(names)), []string{"00000001.run", "notes"}) {
		t.Errorf("the folder holds %v: %v", names, err)
	}
}

func TestDamageIsReportedWithTheFilesName(t *testing.T) {
	f, pairs := newFolder(t, roomy), numbered(199)
	r := write(t, f, pairs)
	whole, err := os.ReadFile(r.name())
	must(t, err)
	require := func(what string, err error) {
		t.Helper()
		if !pebble.IsCorruptionError(err) || !strings.Contains(err.Error(), r.name()) {
			t.Fatalf("%s: got %v", what, err)
		}
	}
	read := func(what string) {
		t.Helper()
		var failed error
		for key, want := range pairs {
			if got, _, err := get(r, key, true); err != nil {
				failed = err
			} else if got != want {
				t.Fatalf("%s: %s is %q", what, key, got)
			}
		}
		m := NewMerge([]*Run{r}, nil, nil)
		for m.Next() {
		}
		require(what, failed)
		require(what, m.Err())
		f.Close()
	}
	reopen := func() error {
		_, _, err := OpenFolder(f.fs, f.dir, roomy, map[uint64]Summary{r.Number: r.Summary})
		return err
	}
	others := maps.Clone(pairs)
	for key, value := range others {
		others[key] = strings.ToUpper(value)
	}
	twin, err := os.ReadFile(write(t, f, others).name())
	must(t, err)
	must(t, os.WriteFile(r.name(), twin, 0o600))
	read("overwritten with a sound run of the same shape while open")
	read("overwritten with a sound run of the same shape")
	must(t, os.WriteFile(r.name(), whole, 0o600))
	_, err = r.open(true)
	must(t, errors.Join(err, os.Truncate(r.name(), 100)))
	read("cut short while open")
	read("cut short")
	require("cut short at a start", reopen())
	for at := 0; at < len(whole); at += 29 {
		damaged := slices.Clone(whole)
		damaged[at] ^= 1 << (at % 8)
		must(t, os.WriteFile(r.name(), damaged, 0o600))
		read(fmt.Sprint("a bit flipped in byte ", at))
	}
	must(t, os.Remove(r.name()))
	read("missing")
	require("missing at a start", reopen())
}

// Readers hold no references, while files are closed and deleted under them.
func TestALookUpOutlivesTheClosingOfItsFile(t *testing.T) {
	f, pairs := newFolder(t, Limits{Files: 2, Bytes: 1 << 30}), numbered(300)
	var runs []*Run
	for range 12 {
		runs = append(runs, write(t, f, pairs))
	}
	var readers sync.WaitGroup
	for reader := range 4 {
		readers.Go(func() {
			for i := range 3000 {
				n, key, wait := (i/3+reader)%len(runs), fmt.Sprintf("%05d", i%300), i%3 > 0
				got, _, err := get(runs[n], key, wait)
				excused := errors.Is(err, ErrDeleted) && n < 6 || errors.Is(err, ErrWouldWait) && !wait
				if !excused && (err != nil || got != pairs[key]) {
					t.Errorf("%s is %q, %v", key, got, err)
					return
				}
				if reader == 0 && i%500 == 0 {
					runs[i/500].Unref()
					if err := f.Sweep(); err != nil {
						t.Error(err)
					}
				}
			}
		})
	}
	readers.Wait()
}
