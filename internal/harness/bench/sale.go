package bench

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/larchkv/larch/internal/base/command"
)

// group says whose a command is. While a store is on sale, its traffic is timed apart from the other stores'.
type group int

const (
	ordinary group = iota
	onSale
	groups
)

// sale is a store that has more shoppers than usual: for a whole run under Config.SaleBeside, or during a Surge.
type sale struct {
	store int64
	usual float64 // the store's share of the usual traffic
	extra float64 // the traffic that a Surge adds just now, as a multiple of all the usual traffic
	share float64 // under Config.SaleBeside, the store's share of all traffic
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

// draws reports whether the next shopper has come for the sale.
func (s *sale) draws(rng *rand.Rand) bool {
	if s.share > 0 {
		return rng.Float64() < s.share
	}
	return s.extra > 0 && rng.Float64()*(1+s.extra) < s.extra
}

// groupOf returns onSale for the store whose carts have the saleProduct.
func (s *larchmontShoppers) groupOf(store int64) group {
	if s.saleProduct != nil && store == s.aisle.sale.store {
		return onSale
	}
	return ordinary
}

// noStore stands for the store on sale while there is none.
const noStore = -1

// followSale begins or ends the trial's Surge in one store, or sells out the sale's product, if the time has come.
func (p *pacer) followSale() {
	if p.cfg.Profile != Larchmont {
		return
	}
	plan, sale, due := p.schedule, &p.shop().aisle.sale, time.Duration(p.due)
	sale.extra, p.tally.saleStore = 0, noStore
	if plan.Surge.SaleTimes != 0 && plan.surging(due) {
		sale.extra, p.tally.saleStore = (plan.Surge.SaleTimes-1)*sale.usual, sale.store
	}
	p.saleExtra = sale.extra
	if p.saleProduct == nil {
		return
	}
	p.tally.saleStore = sale.store
	if lastTenth := plan.end - plan.Duration/10; due >= lastTenth && due < plan.end {
		const lastUnitsFor = 0.01 // of the trial
		p.withdrawSaleStock(due, int64(plan.Rate*plan.Duration.Seconds()*lastUnitsFor))
	}
}

// saleProduct is the product that is in every cart of the store on sale. Every lane sells it, so they share its
// account. It has ample stock until a trial's last tenth, when all but a few units are withdrawn and carts take those.
type saleProduct struct {
	key string

	mu      sync.Mutex
	account account
	// expiring counts, by grain, the carts whose lanes have yet to allow for their expiry. Whoever uses the account
	// first allows for those that are due, since another lane's answer may show an expiry while their own
	// lane is held up.
	expiring  map[int64]int64
	nextGrain int64 // no earlier one is in expiring

	available   int64         // by the latest read
	takenBefore int64         // by withdrawals before the present trial
	soldOutAt   time.Duration // when a cart was first refused it in the present trial, or zero
}

// saleStock is delivered before each trial. It is more than any trial sells.
const saleStock = 1 << 30

// newSaleProduct names a new product, with a number higher than any in the catalogue.
func newSaleProduct(c Catalogue, store int64) *saleProduct {
	const lowest = 1_000_000_000_000
	key := appendGTIN(c.appendStorePrefix(nil, store), lowest+rand.Int64N(8*lowest))
	return &saleProduct{
		key: string(key), expiring: map[int64]int64{}, nextGrain: int64(clock() / holdGrain),
		account: account{slot: saleSlot, users: 1, dirty: true},
	}
}

// saleSlot stands for the saleProduct's key, which is in no lane's ledger.
const saleSlot = -1

// use calls f with the account, which f must not keep.
func (p *saleProduct) use(f func(*account)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for now := int64(clock() / holdGrain); p.nextGrain <= now; p.nextGrain++ {
		p.allowExpired(p.expiring[p.nextGrain])
		delete(p.expiring, p.nextGrain)
	}
	f(&p.account)
}

func (p *saleProduct) allowExpired(carts int64) {
	p.account.possible.ended += carts
	p.account.possible.freed += carts
}

// expectExpiries notes that so many carts may expire from a time on. A negative number takes that back.
func (p *saleProduct) expectExpiries(from time.Duration, carts int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if grain := int64(from / holdGrain); grain < p.nextGrain {
		p.allowExpired(carts)
	} else {
		p.expiring[grain] += carts
	}
}

func (p *saleProduct) noteSoldOut(at time.Duration) {
	p.use(func(*account) {
		if p.soldOutAt == 0 {
			p.soldOutAt = at
		}
	})
}

func (l *lane) readSaleProduct(due time.Duration) {
	l.saleProduct.use(func(a *account) {
		a.users++
		l.send(due, a.slot, a, command.Command{Op: command.StockGet})
	})
}

// withdrawSaleStock leaves about so many units available, unless some lane has seen to that in this trial.
// A withdrawal that comes too late is refused, and is then made again from a newer count.
func (l *lane) withdrawSaleStock(due time.Duration, left int64) {
	p := l.saleProduct
	p.use(func(a *account) {
		if a.possible.taken == p.takenBefore && p.available > left {
			a.users++
			l.add(due, a, left-p.available)
		}
	})
}

// stockSale makes the sale's product ready for a trial.
func (l *lane) stockSale(ctx context.Context) error {
	p := l.saleProduct
	return l.pump(ctx, func() bool {
		p.use(func(a *account) {
			p.takenBefore, p.soldOutAt = a.possible.taken, 0
			a.users++
			l.add(l.now, a, saleStock)
		})
		return false
	})
}

// auditSale reads the sale's product, until the carts that were abandoned with it have expired.
func (l *lane) auditSale(ctx context.Context) error {
	var overdue int64
	for round := 0; round == 0 || overdue > 0 && round < auditRounds; round++ {
		time.Sleep(time.Duration(min(round, 1)) * l.cfg.expiryRecheck)
		if err := l.pump(ctx, func() bool { l.readSaleProduct(l.now); return false }); err != nil {
			return err
		}
		if l.cfg.Disposable { // among carts that are still expiring, no read can show that all earlier ones have
			return nil
		}
		l.saleProduct.use(func(a *account) { overdue = a.sure.stray })
	}
	if overdue > 0 {
		l.wrong.add(func() string { return fmt.Sprintf(stillHeld, l.saleProduct.key, overdue) })
	}
	return nil
}
