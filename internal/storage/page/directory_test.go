package page

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

func indexed(data []byte) []byte { return append(new(Indexer).Directory(data), data...) }

func TestASearchFromARestartFindsWhatThePageHas(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	shapes := []func() string{
		func() string { return fmt.Sprintf("shop/%09d", 990_000+random.IntN(20_000)) },
		func() string { return fmt.Sprint("shop/", random.IntN(3000)) },
		func() string { return fmt.Sprintf("shop/%03d\x00\x01id-%x", random.IntN(40), random.IntN(300)) },
		func() (key string) {
			for range random.IntN(7) {
				key += []string{"\x00", "0", "1", "\xff"}[random.IntN(4)]
			}
			return key
		},
	}
	narrowed := 0
	for round := range 400 {
		anyKey, pairs := shapes[round%len(shapes)], map[string][]byte{}
		for i := range 1 + random.IntN([]int{300, 1500}[min(1, round%50)^1]) {
			pairs[anyKey()] = [][]byte{{2, byte(i), 0}, {2, byte(i), 1, 0}, {2, 0}, {2, byte(i), 1}, nil}[random.IntN(3+round%3)]
		}
		var data []byte
		b := Builder{Layout: []Layout{Rows, Names}[round/4%2]}
		for _, key := range slices.Sorted(maps.Keys(pairs)) {
			data = b.Append(data, []byte(key), pairs[key])
		}
		page := indexed(data)
		for key := range pairs {
			for _, sought := range []string{key, key[:len(key)*7/8], key + "\x00", key + "0", anyKey(), "t" + key} {
				block := Narrow(page, []byte(sought))
				want, has := pairs[sought]
				if got, found := block.Find([]byte(sought), nil); found != has || found && !bytes.Equal(got, want) {
					t.Fatalf("round %d: %q is %q, %v; want %q, %v", round, sought, got, found, want, has)
				}
				if block.length > 0 {
					narrowed++
				}
			}
		}
	}
	if narrowed < 50_000 {
		t.Errorf("only %d searches began at a restart", narrowed)
	}
}

// shopPage returns a page of stock rows, and their keys.
func shopPage(random *rand.Rand) (data []byte, keys [][]byte) {
	var b Builder
	for product := random.IntN(40e6); len(data) < 1000; product++ {
		key := fmt.Appendf(nil, "larchmont/store/0412/gtin/%014d", product*250_000+random.IntN(250_000))
		data, keys = b.Append(data, key, []byte{2, byte(product), 1, 0}), append(keys, key)
	}
	return data, keys
}

func TestADirectoryOfStockRowsIsSmallAndSparesMostOfThePage(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	searches, blockBytes := 0, 0
	for range 200 {
		data, keys := shopPage(random)
		page := indexed(data)
		if len(page) > len(data)*21/20 {
			t.Fatalf("a page of %d bytes takes %d with its directory", len(data), len(page))
		}
		for _, key := range keys {
			searches, blockBytes = searches+1, blockBytes+len(Narrow(page, key).Pairs)
		}
	}
	if blockBytes/searches > 190 {
		t.Errorf("a search is narrowed to %d bytes on average", blockBytes/searches)
	}
}

func BenchmarkDirectory(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 2))
	var plain, pages [64][]byte
	var keys [64][][]byte
	for i := range plain {
		plain[i], keys[i] = shopPage(random)
		pages[i] = indexed(plain[i])
	}
	var x Indexer
	var scratch [16]byte
	for name, step := range map[string]func(page int, key []byte){
		"make":         func(page int, _ []byte) { x.Directory(plain[page]) },
		"find-without": func(page int, key []byte) { Find(plain[page], key, scratch[:]) },
		"find": func(page int, key []byte) {
			block := Narrow(pages[page], key)
			block.Find(key, scratch[:])
		},
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				page := random.IntN(len(pages))
				step(page, keys[page][random.IntN(len(keys[page]))])
			}
		})
	}
}
