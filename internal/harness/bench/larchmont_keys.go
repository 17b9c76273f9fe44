package bench

import (
	"cmp"
	"math"
	"math/rand/v2"
	"sort"
)

const (
	// LarchmontKeys is the whole shop.
	LarchmontKeys = stores * maxProducts
	maxProducts   = 40_000_000
	// shelfProducts neighbouring products belong to the same lane, so that it can deliver to a run of them.
	shelfProducts = 64

	// fewestStores is the share of three nodes, in a fleet of 120.
	fewestStores = 23

	productExponent = 0.9
	largestStore    = 10 // times the smallest
)

// LarchmontCatalogue returns a shop of up to so many keys, such as "larchmont/store/0412/gtin/04012345678901".
// Each store has the same whole shelves. The default name is "larchmont". By default a small shop has the 23 stores of
// three nodes, and a large one as few as 40 million products allow.
func LarchmontCatalogue(name string, keys, stores int64) Catalogue {
	n := cmp.Or(stores, max(fewestStores, (keys+maxProducts-1)/maxProducts))
	return Catalogue{Name: cmp.Or(name, string(Larchmont)), Stores: n, Keys: keys / n / shelfProducts * shelfProducts * n}
}

func (c Catalogue) products() int64 { return c.Keys / c.Stores }

// appendLarchmontKey spreads the products over all numbers of twelve digits, at uneven distances.
func (c Catalogue) appendLarchmontKey(b []byte, i int64) []byte {
	const spacing = 1_000_000_000_000 / maxProducts
	product := i % c.products()
	number := product*spacing + int64(mix(uint64(product))%spacing)
	return appendGTIN(c.appendStorePrefix(b, i/c.products()), number)
}

// appendStorePrefix adds what a store's keys and the names of its carts begin with.
func (c Catalogue) appendStorePrefix(b []byte, store int64) []byte {
	return append(appendDigits(append(append(b, c.Name...), "/store/"...), store, 4), '/')
}

// StorePrefix returns that, such as "larchmont/store/0412/". All stores' are equally long.
func (c Catalogue) StorePrefix(store int64) string { return string(c.appendStorePrefix(nil, store)) }

// StoreSizes returns each store's traffic, as a multiple of the smallest one's.
func (c Catalogue) StoreSizes() (sizes []float64) {
	step := goldenStep(c.Stores)
	for store := range c.Stores {
		sizes = append(sizes, math.Pow(largestStore, float64(store*step%c.Stores)/float64(max(1, c.Stores-1))))
	}
	return sizes
}

// StorePattern returns the prefix of a rule that has a group for each store.
func (c Catalogue) StorePattern() string { return c.Name + "/store/*/" }

// StorePrefixes returns the keys that give each store a range, with its carts.
func (c Catalogue) StorePrefixes() (keys []string) {
	for store := range c.Stores {
		keys = append(keys, c.StorePrefix(store))
	}
	return keys
}

func appendGTIN(b []byte, number int64) []byte {
	b = appendDigits(append(b, "gtin/"...), number, 13)
	return append(b, checkDigit(b[len(b)-13:]))
}

// checkDigit completes a GTIN-14.
func checkDigit(digits []byte) byte {
	sum := 0
	for i, d := range digits {
		sum += int(d-'0') * (3 - i%2*2)
	}
	return byte('0' + (10-sum%10)%10)
}

// mix gives different numbers for different ones, in no order.
func mix(n uint64) uint64 {
	n *= 0x9e3779b97f4a7c15
	n = (n ^ n>>32) * 0xd6e8feb86659fd93
	return n ^ n>>32
}

// aisle is a lane's products: every n-th shelf, the same in all of its stores.
// Its slots are the catalogue's own key numbers.
type aisle struct {
	products   int64 // in the catalogue
	stores     partition
	shelves    partition
	share      float64 // of the traffic of all lanes on all machines
	zipf       zipf
	step, skip int64     // rank r is the aisle's product r*step+skip, modulo their number
	storeSums  []float64 // running sums of its stores' sizes
	sale       sale
}

// newAisle depends on nothing random, so that a later run with as many lanes finds the same products popular.
func newAisle(c Catalogue, stores partition, lane, lanes int) aisle {
	a := aisle{products: c.products(), stores: stores, shelves: newPartition(c.products()/shelfProducts, lane, lanes)}
	ranks := partition{first: int64(lane), stride: int64(lanes), slots: a.shelves.slots * shelfProducts}
	a.zipf, a.step, a.skip = newZipf(ranks, productExponent), goldenStep(ranks.slots), int64(mix(uint64(lane+1))%uint64(ranks.slots))
	a.share = a.zipf.weight / newZipf(newPartition(a.products, 0, 1), productExponent).weight
	sizes, own, all := c.StoreSizes(), 0.0, 0.0
	for _, size := range sizes {
		all += size
	}
	for i := range stores.slots {
		own += sizes[stores.key(i)]
		a.storeSums = append(a.storeSums, own)
	}
	a.share *= own / all
	a.sale = newSale(a.storeSums)
	a.sale.store = stores.key(a.sale.store)
	return a
}

// division says how the shards share the shop: this one has those stores, and in them is the i-th of so many.
func (cfg *Config) division() (stores partition, i, sharers int) {
	if cfg.OwnStores {
		return newPartition(cfg.Catalogue.Stores, cfg.Shard, cfg.Shards), 0, 1
	}
	return newPartition(cfg.Catalogue.Stores, 0, 1), cfg.Shard, cfg.Shards
}

// ownerOf returns which of so many lanes has a key.
func (c Catalogue) ownerOf(key int64, lanes int) int {
	return int(key % c.products() / shelfProducts % int64(lanes))
}

// store picks one by its size, or the one that has a sale.
func (a *aisle) store(rng *rand.Rand) int64 {
	if a.sale.draws(rng) {
		return a.sale.store
	}
	return a.ordinaryStore(rng)
}

// ordinaryStore picks one by its size. Under Config.SaleBeside, all the shoppers of the store on sale are the sale's.
func (a *aisle) ordinaryStore(rng *rand.Rand) int64 {
	for {
		store := a.stores.key(int64(sort.SearchFloat64s(a.storeSums, rng.Float64()*a.storeSums[len(a.storeSums)-1])))
		if a.sale.share == 0 || store != a.sale.store {
			return store
		}
	}
}

// popular picks one of a store's keys by its product's popularity.
func (a *aisle) popular(rng *rand.Rand, store int64) int64 {
	i := (a.zipf.draw(rng)*a.step + a.skip) % a.zipf.own.slots
	return store*a.products + a.shelves.key(i/shelfProducts)*shelfProducts + i%shelfProducts
}

// shelf picks the first key of any of a store's shelves.
func (a *aisle) shelf(rng *rand.Rand, store int64) int64 {
	return store*a.products + a.shelves.key(rng.Int64N(a.shelves.slots))*shelfProducts
}
