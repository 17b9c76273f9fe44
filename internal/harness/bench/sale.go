package bench

import (
	"math"
	"math/rand/v2"
	"time"
)

// sale is a store that has more shoppers than usual, for as long as a Surge says.
type sale struct {
	store int64
	usual float64 // the store's share of the usual traffic
	extra float64 // the traffic that the sale adds just now, as a multiple of all the usual traffic
}

// newSale picks the store that is nearest to the mean size, given the running sums of all their sizes.
func newSale(storeSums []float64) (s sale) {
	total, mean, before := storeSums[len(storeSums)-1], 1/float64(len(storeSums)), 0.0
	for store, sum := range storeSums {
		if share := (sum - before) / total; math.Abs(share-mean) < math.Abs(s.usual-mean) {
			s = sale{store: int64(store), usual: share}
		}
		before = sum
	}
	return s
}

func (s *sale) isOn() bool { return s.extra > 0 }

// draws reports whether the next shopper has come for the sale.
func (s *sale) draws(rng *rand.Rand) bool { return s.isOn() && rng.Float64()*(1+s.extra) < s.extra }

// followSale begins or ends the trial's sale, if it has one and the time has come.
func (p *pacer) followSale() {
	if p.cfg.Profile != Larchmont {
		return
	}
	surge, aisle := &p.schedule.Surge, &p.shop().aisle
	aisle.sale.extra, p.tally.onSale = 0, slotSpan{}
	if surge.SaleTimes != 0 && p.schedule.surging(time.Duration(p.due)) {
		aisle.sale.extra = (surge.SaleTimes - 1) * aisle.sale.usual
		p.tally.onSale = slotSpan{aisle.sale.store * aisle.products, (aisle.sale.store + 1) * aisle.products}
	}
	p.saleExtra = aisle.sale.extra
}

// slotSpan is the slots from first, up to but not including end.
type slotSpan struct{ first, end int64 }

// countSale counts a write as the sale's or as another store's, while there is a sale.
func (t *tally) countSale(slot int64, took time.Duration) {
	switch {
	case t.onSale == slotSpan{}:
	case t.onSale.first <= slot && slot < t.onSale.end:
		t.saleWrites.Record(took)
	default:
		t.otherWrites.Record(took)
	}
}
