package sortedrun

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/larchkv/larch/internal/storage/bufferpool"
	"github.com/larchkv/larch/internal/storage/page"
)

// randomTree is many runs, newest first, of which some are cut into files and some are archives.
type randomTree struct {
	random  *rand.Rand
	folders []string // with which its keys begin
	runs    []*Run
	pairs   map[string]string // what the runs come to
}

func (tree *randomTree) key() string {
	return anyKey(tree.random, tree.folders[tree.random.IntN(len(tree.folders))])
}

func newRandomTree(t *testing.T, f *Folder, random *rand.Rand) *randomTree {
	folders := []string{
		"shop/cart/", "shop/gtin/0401234/", "shop/gtin/0401235/with/more/than/sixteen/bytes/alike/",
		"shop/gtin/\xff\xff\xff\xff\xff\xff\xff\xff\xff", "shop\x00", "a",
	}
	random.Shuffle(len(folders), func(i, j int) { folders[i], folders[j] = folders[j], folders[i] })
	tree := &randomTree{random: random, folders: folders[:1+random.IntN(len(folders))], pairs: map[string]string{}}
	for age := range 1 + random.IntN(5*windowLevels) {
		pairs := map[string]string{}
		for range 1 + random.IntN([]int{4, 600}[random.IntN(2)]) {
			pairs[tree.key()] = []string{"", fmt.Sprint("<", age, ">")}[min(1, random.IntN(8))]
		}
		maps.Copy(tree.pairs, pairs)
		if random.IntN(3) == 0 {
			tree.runs = slices.Insert(tree.runs, 0, write(t, nil, pairs))
			continue
		}
		for keys := range slices.Chunk(slices.Sorted(maps.Keys(pairs)), 1+len(pairs)/(1+random.IntN(8))) {
			w := NewWriter(page.Rows, int64(len(keys)*min(1, random.IntN(5)))) // some have no filter
			w.Archive = random.IntN(2) == 0
			for _, key := range keys {
				w.Add([]byte(key), []byte(pairs[key]))
			}
			file, err := f.Create(w)
			must(t, err)
			run, err := file.Finish()
			must(t, err)
			tree.runs = slices.Insert(tree.runs, 0, run)
		}
	}
	return tree
}

// within returns the keys from lower up to upper, in order.
func (tree *randomTree) within(lower, upper string) []string {
	isOutside := func(key string) bool { return key < lower || upper != "" && key >= upper }
	return slices.DeleteFunc(slices.Sorted(maps.Keys(tree.pairs)), isOutside)
}

// expectMerge checks that a merge, which it closes, gives just those keys of the tree.
func (tree *randomTree) expectMerge(t *testing.T, m *Merge, want []string) {
	t.Helper()
	var got []string
	for m.Next() && string(m.Value) == tree.pairs[string(m.Key)] {
		got = append(got, string(m.Key))
	}
	if err := m.Close(); !slices.Equal(got, want) || err != nil {
		t.Fatalf("the merge gives %d pairs, and should give %d: %v", len(got), len(want), err)
	}
}

// The tree has more levels than a search tests together, and its filters shrink and come back between the look-ups.
func TestADeepTreeAgreesWithAMapHoweverMuchOfItIsInMemory(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			f := newFolder(t, Limits{Files: 50, Bytes: 1 << 30, Pool: bufferpool.New(1 << 20)})
			tree := newRandomTree(t, f, rand.New(rand.NewPCG(seed, 7)))
			keys := tree.within("", "")
			for range 500 {
				keys = append(keys, tree.key())
			}
			whole := f.IndexBytes()
			for _, percent := range []int64{100, 93, 88, 80, 30, 200} {
				f.SetIndexLimit(whole * percent / 100)
				for i, l := range findAll(f, tree.runs, keys) {
					if want := tree.pairs[keys[i]]; string(l.Value) != want || l.Err != nil {
						t.Fatalf("with %d%% of the memory, %q is %q, %v; want %q", percent, keys[i], l.Value, l.Err, want)
					}
				}
				stack := f.NewStack(new(StackCache), nil, tree.runs, Recency{})
				for range 10 {
					lower, upper := tree.key(), []string{"", tree.key()}[min(1, tree.random.IntN(5))]
					runs := stack.AppendRunsWithin(nil, []byte(lower), []byte(upper))
					tree.expectMerge(t, NewMerge(runs, []byte(lower), []byte(upper)), tree.within(lower, upper))
				}
				serve(f, tree.runs, percent%2 == 0)
			}
		})
	}
}

// A stretch ends by the heads of the waiting cursors, which change whenever the merge chooses another prefix.
func TestCopyingStretchesOfADeepTreeKeepsJustItsLivePairs(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			tree := newRandomTree(t, newFolder(t, roomy), rand.New(rand.NewPCG(seed, 8)))
			for _, bounds := range [][2]string{{"", ""}, {tree.key(), ""}, {"", tree.key()}, {tree.key(), tree.key()}} {
				m, w := NewMerge(tree.runs, []byte(bounds[0]), []byte(bounds[1])), NewWriter(page.Rows, 0)
				for follows := false; m.Next(); {
					isLive := len(m.Value) > 0
					if isLive {
						w.AddFrom(m, follows)
						w.CopyStretch(m)
					}
					follows = isLive
				}
				must(t, m.Close())
				isDeleted := func(key string) bool { return tree.pairs[key] == "" }
				want := slices.DeleteFunc(tree.within(bounds[0], bounds[1]), isDeleted)
				tree.expectMerge(t, NewMerge([]*Run{w.InMemory()}, nil, nil), want)
			}
		})
	}
}
