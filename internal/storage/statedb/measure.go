package statedb

import (
	"math"
	"slices"
	"strings"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/wire"
)

// Measurement is what a range really holds.
type Measurement struct {
	Bytes int64 // of its rows; see Meta
	// Middle is a key that divides its rows, live holds and carts about evenly. There is none if they all belong to one key.
	Middle string
}

// Measure reads through the range, whose rows have the given size, using up the view. It calls yield every so often.
func (v *View) Measure(rowSize func(key, value []byte) int64, yield func()) (m Measurement, err error) {
	const pairsPerYield = 8192
	tallies, pairs := [trees]tally{{step: 1}, {step: 1}, {step: 1}}, 0
	v.idsSince = v.Meta.Clock + time.Millisecond // what has settled is dated by the clock, rounded up
	_, err = v.WithoutHistory().read(func(t Tree, key, value []byte) bool {
		pairs++
		if pairs%pairsPerYield == 0 {
			yield()
		}
		if t.timestamped() {
			if at, _ := SplitTimestamp(value); t != IDs || at >= v.idsSince {
				tallies[t].add(int64(len(key)+len(value)), key, keyOfName)
			}
			return true
		}
		size := rowSize(key, value)
		m.Bytes += size
		tallies[t].add(size, key, wire.View)
		return true
	})
	m.Middle = slices.Concat(tallies[Rows].weights, tallies[IDs].weights, tallies[Carts].weights).middle()
	return m, err
}

func keyOfName(name []byte) string {
	key, _ := SplitName(name)
	return key
}

// weight is the size of some pairs, of which the first belongs to key.
type weight struct {
	key   string
	bytes int64
}

type weights []weight

// tally sums up ascending pairs in a bounded number of weights, which get coarser as it goes.
type tally struct {
	weights
	step int64 // a weight takes no more pairs once it is this large
}

func (t *tally) add(size int64, stored []byte, key func([]byte) string) {
	const most = 1024
	if len(t.weights) == most {
		for i := range most / 2 {
			t.weights[i] = weight{t.weights[2*i].key, t.weights[2*i].bytes + t.weights[2*i+1].bytes}
		}
		t.weights, t.step = t.weights[:most/2], max(2*t.step, size)
	}
	// A pair that outweighs a step begins a weight, lest its size be put down to the key before it.
	if n := len(t.weights); n == 0 || t.weights[n-1].bytes >= t.step || size >= t.step {
		t.weights = append(t.weights, weight{key: strings.Clone(key(stored))})
	}
	t.weights[len(t.weights)-1].bytes += size
}

// middle returns a key, after the first, that has about half of the size before it.
func (w weights) middle() string {
	slices.SortFunc(w, func(a, b weight) int { return strings.Compare(a.key, b.key) })
	before := make([]float64, len(w)+1)
	for i, x := range w {
		before[i+1] = before[i] + float64(x.bytes)
	}
	miss := func(i int) float64 { return math.Abs(before[i]/before[len(w)] - 0.5) }
	return keyspace.ChooseCut(len(w), func(i int) string { return w[i].key }, miss, keyspace.HalvingTolerance)
}
