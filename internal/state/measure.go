package state

import (
	"cmp"
	"slices"
	"strings"
)

// HoldSize is what a live hold counts towards its range's size.
func HoldSize(name string) int64 {
	const valueBytes = 16
	return int64(len(name)) + valueBytes
}

// ReceiptSize is what a stored receipt counts towards its range's size.
func ReceiptSize(key, value []byte) int64 { return int64(len(key) + len(value)) }

// Measurement is what a range really holds.
type Measurement struct {
	Bytes   int64          // see Meta
	Shelves [Shelves]int64 // the size of the receipts on each
	// Middle is a key that divides all of it about evenly. There is none if it all belongs to one key.
	Middle string
}

// Measure reads through the range, whose rows have the given size. It calls giveWay every so often.
func (v *View) Measure(rowSize func(key string, value []byte) int64, giveWay func()) (m Measurement, err error) {
	const pairsPerTurn = 2048
	d, pairs := v.Meta.Range, 0
	var marks weights
	weigh := func(b Bounds, total *int64, of func(stored, value []byte) (size int64, key func([]byte) string)) {
		tally := tally{step: 1}
		err = cmp.Or(err, scan(v.snapshot, b, func(stored, value []byte) bool {
			if pairs++; pairs%pairsPerTurn == 0 {
				giveWay()
			}
			size, key := of(stored, value)
			*total += size
			tally.add(size, stored, key)
			return true
		}))
		marks = append(marks, tally.weights...)
	}
	weigh(RowBounds(d, d.Span), &m.Bytes, func(stored, value []byte) (int64, func([]byte) string) {
		return rowSize(KeyOfRow(stored), value), KeyOfRow
	})
	if d.IsDirectory() {
		return m, err
	}
	weigh(HoldBounds(d.Span), &m.Bytes, func(stored, _ []byte) (int64, func([]byte) string) {
		return HoldSize(NameOfHold(stored)), keyOfHold
	})
	for _, g := range v.Meta.Generations {
		weigh(ShelfBounds(d.Span, g.Shelf), &m.Shelves[g.Shelf], func(stored, value []byte) (int64, func([]byte) string) {
			return ReceiptSize(stored, value), keyOfReceipt
		})
	}
	m.Middle = marks.middle()
	return m, err
}

func keyOfHold(stored []byte) string    { return keyOfName(NameOfHold(stored)) }
func keyOfReceipt(stored []byte) string { return keyOfName(NameOfReceipt(stored)) }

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

// middle returns the key, other than the first, that has most nearly half of the size before it.
func (w weights) middle() (key string) {
	slices.SortFunc(w, func(a, b weight) int { return strings.Compare(a.key, b.key) })
	var total, before, best int64
	for _, x := range w {
		total += x.bytes
	}
	for i, x := range w {
		if smaller := min(before, total-before); i > 0 && x.key != w[i-1].key && smaller > best {
			key, best = x.key, smaller
		}
		before += x.bytes
	}
	return key
}
