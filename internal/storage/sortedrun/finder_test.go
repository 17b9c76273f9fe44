package sortedrun

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/larchkv/larch/internal/storage/bufferpool"
	"github.com/larchkv/larch/internal/storage/page"
)

// serve has the files among some runs served, and their pages loaded if warm is set.
func serve(f *Folder, runs []*Run, warm bool) {
	files := slices.DeleteFunc(slices.Clone(runs), func(r *Run) bool { return !r.InFile() })
	var uses []Use
	for _, r := range files {
		uses = append(uses, Use{Run: r, Class: bufferpool.Lasting, Served: true})
	}
	f.SetUses(uses, func(int) {})
	for _, r := range files {
		r.WarmIndex(bufferpool.Lasting)
		for offset := int64(0); warm && offset < r.PageBytes(); offset += WarmBytes {
			new(Warmer).IntoPool(r, offset)
		}
	}
}

func findAll(f *Folder, runs []*Run, keys []string) []Lookup {
	stack, lookups := f.NewStack(new(StackCache), nil, runs, Recency{}), make([]Lookup, len(keys))
	for i, key := range keys {
		lookups[i] = Lookup{Stack: stack, Key: []byte(key), Hash: Hash([]byte(key))}
	}
	new(Finder).Find(lookups, true)
	f.pool.Maintain()
	return lookups
}

func TestAStackNamesJustTheFilesThatAScanCanNeed(t *testing.T) {
	random, f := rand.New(rand.NewPCG(5, 6)), newFolder(t, Limits{Files: 3, Bytes: 1 << 20})
	draw := func() string {
		prefixes := []string{"", "a", "shop/", "shop/cart/", "shop/gtin/000000000000000000", "z"}
		return prefixes[random.IntN(len(prefixes))] + "0123"[random.IntN(4):][:random.IntN(2)] + "0\x00"[random.IntN(3):]
	}
	for round := range 200 {
		drawn := map[string]bool{}
		for len(drawn) < 8 {
			if key := draw(); key != "" && (round%2 == 0 || strings.HasPrefix(key, "shop/")) {
				drawn[key] = true
			}
		}
		var files []*Run // each has one key, the highest first
		for _, key := range slices.Backward(slices.Sorted(maps.Keys(drawn))) {
			w := NewWriter(page.Rows, 1)
			w.Add([]byte(key), []byte("value"))
			file, err := f.Create(w)
			if err != nil {
				t.Fatal(err)
			}
			run, err := file.Finish()
			if err != nil {
				t.Fatal(err)
			}
			files = append(files, run)
		}
		stack := f.NewStack(new(StackCache), nil, files, Recency{})
		for range 50 {
			lower, upper := draw(), draw()
			isOutside := func(r *Run) bool { return r.Extent().First < lower || upper != "" && r.Extent().First >= upper }
			named := stack.AppendRunsWithin(nil, []byte(lower), []byte(upper))
			want := slices.DeleteFunc(slices.Clone(files), isOutside)
			if len(named) > len(want)+2 || !slices.Equal(slices.DeleteFunc(slices.Clone(named), isOutside), want) {
				t.Fatalf("from %q to %q, among %q, the Stack names %d files", lower, upper, slices.Sorted(maps.Keys(drawn)), len(named))
			}
		}
	}
}

func TestAFoldedFilterAdmitsAllItsKeysWhateverItsSize(t *testing.T) {
	for keys := int64(1); keys < 200; keys++ {
		filter, probes := newFilter(nil, keys), make([]Probe, keys)
		for i := range probes {
			probes[i] = NewProbe(Hash(fmt.Append(nil, keys, i)))
			filter.add(probes[i])
		}
		for len(filter) > 0 {
			if filter = filter.folded(); slices.ContainsFunc(probes, func(p Probe) bool { return !filter.MayHold(p) }) {
				t.Fatalf("a filter of %d keys has lost one, as it was folded to %d bytes", keys, len(filter))
			}
		}
	}
}

func TestAFinderAgreesWithAMapWhereverThePagesAre(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	f := newFolder(t, Limits{Files: 3, Bytes: 40 << 10, Pool: bufferpool.New(1 << 20)})
	for round := range 40 {
		prefixes, all := []string{"", "shop/", "shop/1", "tills/of/a/long/name/"}, map[string]string{}
		var runs []*Run
		for range 1 + round%6 {
			pairs := anyPairs(random, prefixes[random.IntN(4)], []int{3, 3000}[random.IntN(2)])
			maps.Copy(pairs, anyPairs(random, prefixes[3], 1+round%2*1000))
			runs = slices.Insert(runs, 0, write(t, []*Folder{nil, f, f}[random.IntN(3)], pairs))
			maps.Copy(all, pairs)
		}
		keys := slices.Sorted(maps.Keys(all))
		for range 500 {
			keys = append(keys, anyKey(random, prefixes[random.IntN(4)]))
		}
		for attempt := range 3 {
			for i, l := range findAll(f, runs, keys) {
				if string(l.Value) != all[keys[i]] || l.Err != nil {
					t.Fatalf("round %d.%d: %q is %.20q, %v; want %.20q", round, attempt, keys[i], l.Value, l.Err, all[keys[i]])
				}
			}
			serve(f, runs, round%4 > 0)
		}
	}
}

func TestALocatorFindsEveryPageOfATallRun(t *testing.T) {
	pairs := map[string]string{}
	for i := range 52_000 {
		pairs[fmt.Sprintf("store/%d/a-long-and-constant-part/%07d", i%3, i*131)] = strings.Repeat("v", 90)
	}
	f, r := newFolder(t, roomy), write(t, nil, pairs)
	if height := r.reader.Load().locatorOfPages().height; height < 4 {
		t.Fatalf("the locator has only %d levels", height)
	}
	for _, l := range findAll(f, []*Run{r}, slices.Collect(maps.Keys(pairs))) {
		if len(l.Value) == 0 {
			t.Fatalf("%s is missing", l.Key)
		}
	}
}

func TestADamagedPageNeverEntersThePool(t *testing.T) {
	for _, warm := range []bool{false, true} {
		f, pairs := newFolder(t, Limits{Files: 3, Bytes: 1 << 20, Pool: bufferpool.New(1 << 20)}), numbered(199)
		r := write(t, f, pairs)
		data, err := os.ReadFile(r.name())
		must(t, err)
		data[strings.Index(string(data), "value of 150")] = 'V'
		must(t, os.WriteFile(r.name(), data, 0o600))
		serve(f, []*Run{r}, warm)
		for range 3 {
			found := findAll(f, []*Run{r}, []string{"00001", "00150"})
			if string(found[0].Value) != "value of 1" || !pebble.IsCorruptionError(found[1].Err) {
				t.Fatalf("a sound page gave %q, and a damaged one %q, %v", found[0].Value, found[1].Value, found[1].Err)
			}
		}
		if r.table.Load().Of(0) == 0 {
			t.Error("the sound page is not in the pool")
		}
	}
}

func TestAPageThatIsDamagedInMemoryGivesNoValue(t *testing.T) {
	damage := func(memory []byte) { memory[strings.Index(string(memory), "value of 1")] = 'V' }
	f := newFolder(t, Limits{Files: 3, Bytes: 1 << 20, Pool: bufferpool.New(1 << 20)})
	inFile := write(t, f, numbered(199))
	serve(f, []*Run{inFile}, true)
	damage(f.pool.Page(inFile.table.Load().Of(0)))
	if found := findAll(f, []*Run{inFile}, []string{"00001"})[0]; string(found.Value) != "value of 1" {
		t.Errorf("with its copy in the pool damaged, a file's page gave %q, %v", found.Value, found.Err)
	}

	w := NewWriter(page.Rows, 1)
	w.Add([]byte("00001"), []byte("value of 1"))
	inMemory := []*Run{w.InMemory()}
	damage(inMemory[0].Data())
	if found := findAll(f, inMemory, []string{"00001"})[0]; !pebble.IsCorruptionError(found.Err) {
		t.Errorf("a damaged run in memory gave %q, %v", found.Value, found.Err)
	}
	if m := NewMerge(inMemory, nil, nil); m.Next() || !pebble.IsCorruptionError(m.Err()) {
		t.Errorf("a merge of that run gave %q, %v", m.Value, m.Err())
	}
}

func TestAKeyIsFoundAmongFilesWhoseFirstKeysBeginAlike(t *testing.T) {
	f := newFolder(t, roomy)
	var runs []*Run
	var lookups []Lookup
	for _, first := range []string{"b", "a-long-stem-3", "a-long-stem-2", "a-long-stem-1", "a\x00", "a"} {
		runs = append(runs, write(t, f, map[string]string{first: first}))
		lookups = append(lookups, Lookup{Key: []byte(first), Hash: Hash([]byte(first))})
	}
	for i := range lookups {
		lookups[i].Stack = f.NewStack(new(StackCache), nil, runs, Recency{})
	}
	new(Finder).Find(lookups, true)
	for _, l := range lookups {
		if string(l.Value) != string(l.Key) || len(l.Stack.levels) != 1 {
			t.Errorf("%q is %q, %v, in a Stack of %d levels", l.Key, l.Value, l.Err, len(l.Stack.levels))
		}
	}
}

func TestAFinderCopiesNoMoreValuesThanItMay(t *testing.T) {
	const valueBytes, fitting = 1000, 10
	f, pairs := newFolder(t, roomy), map[string]string{}
	for i := range 100 {
		pairs[fmt.Sprint(i)] = strings.Repeat("v", valueBytes)
	}
	lookups := findAll(f, []*Run{write(t, f, pairs)}, slices.Collect(maps.Keys(pairs)))
	(&Finder{MaxCopiedBytes: fitting * valueBytes}).Find(lookups, true)
	for i, l := range lookups {
		found, leftOut := len(l.Value) == valueBytes && l.Err == nil, l.Value == nil && l.Err == ErrWouldWait
		if i < fitting && !found || i >= fitting && !leftOut {
			t.Fatalf("look-up %d has %d bytes, and the error %v", i, len(l.Value), l.Err)
		}
	}
}
