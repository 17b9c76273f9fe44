package bench

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
)

// fakeCart keeps its lines as holds of the fake, which it makes and ends all at once.
type fakeCart struct {
	version int64
	answer  command.Result
	hold    string
	lines   []command.Line
	expires time.Duration
	ending  command.Code
}

func (f *fake) applyToCart(name string, c command.Command) command.Result {
	if f.carts == nil {
		f.carts = map[string]*fakeCart{}
	}
	expires := clock() + time.Duration(c.M)*time.Millisecond
	if f.carts[name] == nil {
		f.carts[name] = &fakeCart{expires: expires}
	}
	cart := f.carts[name]
	if cart.ending == command.OK && cart.expires <= clock() {
		f.endCart(cart, command.Expired)
	}
	want := map[command.Op]command.Code{command.CartCommit: command.Committed, command.CartRelease: command.Released}[c.Op]
	switch {
	case cart.ending != command.OK:
	case want != command.OK:
		f.endCart(cart, want)
	default:
		if c.N > cart.version {
			cart.version, cart.hold = c.N, fmt.Sprint(name, c.N)
			cart.answer = f.reserveLines(cart, c)
		}
		cart.expires = expires
		for _, l := range cart.lines {
			f.at(l.Key).ids[cart.hold].expires = expires
		}
		return cart.answer
	}
	if cart.ending == want || c.Op == command.CartRelease && cart.ending == command.Expired {
		return command.Result{}
	}
	return command.Result{Code: cart.ending}
}

func (f *fake) reserveLines(cart *fakeCart, c command.Command) command.Result {
	lines, _ := c.SummedLines(nil)
	var shortages []byte
	for i, l := range lines {
		if counts := f.apply(l.Key, command.Command{Op: command.StockGet}); counts.N-counts.Held < l.Quantity {
			shortages = command.AppendShortage(shortages, i, counts.N-counts.Held)
		}
	}
	if shortages != nil {
		return command.Result{Code: command.Insufficient, Value: string(shortages)}
	}
	cart.lines = lines
	for _, l := range lines {
		s, line := f.at(l.Key), &fakeID{quantity: l.Quantity}
		s.ids[cart.hold], s.live[cart.hold], s.held = line, line, s.held+l.Quantity
	}
	return command.Result{}
}

func (f *fake) endCart(cart *fakeCart, ending command.Code) {
	cart.ending = ending
	for _, l := range cart.lines {
		if s := f.at(l.Key); s.live[cart.hold] != nil {
			s.end(cart.hold, ending)
		}
	}
}

// cartPlan offers about as many commands as shortPlan.
var cartPlan = Plan{Rate: 600, Warmup: 100 * time.Millisecond, Duration: time.Second}

func loadedCartShop(t *testing.T, to Target, cfg Config) *Bench {
	t.Helper()
	b := newHurriedShop(t, to, cfg)
	must(t, b.Load(t.Context()))
	return b
}

func prepare(t *testing.T, b *Bench, rate float64) {
	t.Helper()
	must(t, b.inLanes(t.Context(), func(l *lane, ctx context.Context) error { return l.shoppers.prepare(ctx, rate) }))
}

// openCarts returns those that hold something.
func (f *fake) openCarts() (open []*fakeCart) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, c := range f.carts {
		if c.ending == command.OK && len(c.lines) > 0 && c.expires > clock() {
			open = append(open, c)
		}
	}
	return open
}

func TestCartsPassACorrectStore(t *testing.T) {
	name := regexp.MustCompile(`^(shop/store/\d{4}/)cart/[\w-]{22}$`)
	for title, c := range map[string]struct {
		cfg                    Config
		fewest, most, inStores int // of the lines of a first reserve
	}{
		"ordinary":      {Config{}, 1, maxLines, 1},
		"long":          {Config{CartLines: 40}, 40, 40, 1},
		"across stores": {Config{CartStores: 3}, 3, maxLines, 3},
		"with a sale":   {Config{SaleBeside: 200}, 1, maxLines, 1},
	} {
		t.Run(title, func(t *testing.T) {
			f := newFake(t)
			f.setDoctor(func(f *fake, key string, cmd command.Command) command.Result {
				if cmd.Op == command.CartReserve && cmd.N == 1 {
					lines, _ := cmd.SummedLines(nil)
					stores := map[string]bool{}
					for _, l := range lines {
						stores[l.Key[:len("shop/store/0000/")]] = true
					}
					own := name.FindStringSubmatch(key)
					if own == nil || !stores[own[1]] || len(stores) != c.inStores || len(lines) < c.fewest || len(lines) > c.most {
						t.Errorf("the cart %s asks for %v", key, lines)
					}
				}
				return f.apply(key, cmd)
			})
			b := loadedCartShop(t, f, c.cfg)
			report := trade(t, b, cartPlan)
			// A machine that stalls for the ttl can let all of a trial's carts expire. The ledger judges every trial.
			for len(report.Trials) < 30 && (report.Ledger.Commits == 0 || report.Ledger.Refused == 0) {
				report = trade(t, b, cartPlan)
			}
			g, trial := report.Ledger, report.Trials[len(report.Trials)-1]
			must(t, g.Err())
			if g.Commits == 0 || g.Refused == 0 || g.Unsettled != 0 || g.ExpiredLate != 0 {
				t.Errorf("ledger: %+v", g)
			}
			if trial.Unit != Carts || trial.Traffic.Granted == 0 || trial.Traffic.Lines < trial.Traffic.Carts*int64(c.fewest) {
				t.Errorf("traffic: %+v", trial.Traffic)
			}
			for _, l := range b.lanes {
				if left := len(f.openCarts()) + l.carts.len() + l.cartLines.len() + l.ledger.accounts.len(); left != 0 {
					t.Errorf("%d carts, lines and accounts are left", left)
				}
			}
		})
	}
}

func TestCartsCatchADoctoredStore(t *testing.T) {
	// endLine ends one line by itself, before the command ends the others.
	endLine := func(ending command.Code, ofSale bool) doctor {
		return func(f *fake, name string, c command.Command) command.Result {
			if c.Op == command.CartCommit || c.Op == command.CartRelease {
				cart := f.carts[name]
				for _, l := range cart.lines {
					if s := f.at(l.Key); s.live[cart.hold] != nil && ofSale == !strings.Contains(l.Key, "gtin/0") {
						s.end(cart.hold, ending)
						break
					}
				}
			}
			return f.apply(name, c)
		}
	}
	for name, doctor := range map[string]doctor{
		"a line is not sold":             endLine(command.Released, false),
		"a released line is sold":        endLine(command.Committed, false),
		"the sale's product is not sold": endLine(command.Released, true),
		"a cart is refused for nothing": func(f *fake, name string, c command.Command) command.Result {
			if c.Op != command.CartReserve {
				return f.apply(name, c)
			}
			return command.Result{Code: command.Insufficient, Value: string(command.AppendShortage(nil, 0, 0))}
		},
		"a cart expires early": func(f *fake, name string, c command.Command) command.Result {
			c.M /= 2
			return f.apply(name, c)
		},
		"a cart is granted what is not there": func(f *fake, name string, c command.Command) command.Result {
			for key := range c.Lines() {
				f.at(key).onHand += maxQuantity
				defer func() { f.at(key).onHand -= maxQuantity }()
			}
			return f.apply(name, c)
		},
	} {
		for _, disposable := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", disposable ", disposable), func(t *testing.T) {
				f := newFake(t)
				f.setDoctor(doctor)
				cfg := Config{Disposable: disposable}
				if name == "the sale's product is not sold" {
					cfg.SaleBeside = 100
				}
				if tradeUntilWrong(t, loadedCartShop(t, f, cfg)) == nil {
					t.Error("nothing was found wrong")
				}
			})
		}
	}
}

// unhurriedShop has the shop's real times, on a store that answers at once.
func unhurriedShop(t *testing.T, cfg Config) (*Bench, *fake) {
	t.Helper()
	f := &fake{stock: map[string]*fakeStock{}}
	cfg.Profile, cfg.Catalogue, cfg.Lanes = Larchmont, LarchmontCatalogue("", 200_000, 0), 1
	b, err := New(atOnce{f}, cfg)
	if err != nil {
		t.Fatal(err)
	}
	must(t, b.Load(t.Context()))
	return b, f
}

func near(t *testing.T, what string, got, want, tolerance float64) {
	t.Helper()
	if math.Abs(got/want-1) > tolerance {
		t.Errorf("%s: %.3f, and not about %.3f", what, got, want)
	}
}

func TestAFillKeepsALongRunsCartsOpen(t *testing.T) {
	const openForEachCartASecond = 310
	for _, scale := range []float64{1, 2} {
		b, f := unhurriedShop(t, Config{Fill: FillHolds, TimeScale: scale})
		for _, rate := range []float64{20, 40, 15} {
			prepare(t, b, rate)
			near(t, fmt.Sprint("open carts at ", rate), float64(len(f.openCarts())), openForEachCartASecond*rate, 0.06)
		}
		if holds := b.lanes[0].holds.len(); holds != 0 {
			t.Errorf("%d single holds stand in for carts", holds)
		}
		must(t, b.Report().Ledger.Err())
	}
}

// Trading time is given here, so the mix does not depend on the machine's speed.
func TestAFilledShopTradesAsALongRunFromItsFirstMinute(t *testing.T) {
	const rate, seconds = 100, 60
	b, f := unhurriedShop(t, Config{Fill: FillHolds})
	prepare(t, b, rate)
	soon := clock() + 5*time.Minute
	expiring := slices.DeleteFunc(f.openCarts(), func(c *fakeCart) bool { return c.expires > soon })
	near(t, "expiries a second", float64(len(expiring))/300, rate*cartsAbandoned, 0.1)

	l, commands := b.lanes[0], int(b.cfg.commandRate(rate)*seconds)
	l.totals = Ledger{}
	for i := range commands {
		l.shoppers.next(l.now, time.Duration(i)*seconds*time.Second/time.Duration(commands))
		l.flush(l.bulk)
		l.collect()
	}
	g := b.Report().Ledger
	must(t, g.Err())
	carts, writes := float64(g.Carts), float64(g.Carts+g.Extends+g.Commits+g.Releases+g.Adds+g.Repeats)
	near(t, "carts", carts, rate*seconds, 0.03)
	near(t, "extends", float64(g.Extends)/carts, cartsCommitted, 0.08)
	near(t, "commits", float64(g.Commits)/carts, cartsCommitted, 0.08)
	near(t, "releases", float64(g.Releases)/carts, cartsReleased, 0.2)
	near(t, "other writes", float64(g.Adds+g.Repeats)/writes, otherShare, 0.12)
}

func TestADisposableShopIsAuditedWithItsCartsOpen(t *testing.T) {
	b, f := unhurriedShop(t, Config{Fill: FillHolds, Disposable: true})
	prepare(t, b, 5)
	lasting := slices.MaxFunc(f.openCarts(), func(a, b *fakeCart) int { return cmp.Compare(a.expires, b.expires) })
	must(t, b.Audit(t.Context(), WrittenKeys))
	if g := b.Report().Ledger; g.Err() != nil || g.Releases != 0 {
		t.Errorf("ledger: %+v", g)
	}
	f.endCart(lasting, command.Released)
	must(t, b.Audit(t.Context(), WrittenKeys))
	if b.Report().Ledger.Err() == nil {
		t.Error("a cart that lost its lines went unnoticed")
	}
}

func TestIDsAreMadeInTheShopsProportionsAndLeaveNothingOpen(t *testing.T) {
	const ids = 40_000
	for _, bare := range []bool{false, true} {
		b, f := unhurriedShop(t, Config{})
		must(t, b.MakeIDs(t.Context(), ids, bare))
		g := b.Report().Ledger
		near(t, "names of carts", float64(len(f.carts))/ids, cartShare/(cartShare+otherShare), 0.1)
		near(t, "ids", float64(len(f.carts))+float64(g.Adds), ids, 0.1)
		if open := len(f.openCarts()); g.Err() != nil || open != 0 || (g.Commits == 0) != bare {
			t.Errorf("%d carts are open; ledger: %+v", open, g)
		}
	}
}

// The clock is the test's own, so the timing does not depend on the machine's speed.
func TestASaleIsTimedApartAndSellsOutInEachTrialsLastTenth(t *testing.T) {
	const saleRate, beside, length = 300, 100, 20 * time.Second
	b, _ := unhurriedShop(t, Config{SaleBeside: beside})
	l := b.lanes[0]
	defer func(real time.Time) { epoch = real }(epoch)
	for range 2 {
		must(t, l.stockSale(t.Context()))
		prepare(t, b, saleRate)
		s := &schedule{Plan: Plan{Rate: saleRate, Duration: length}, commandRate: b.cfg.commandRate(saleRate)}
		s.start, s.begin, s.end = clock(), clock(), clock()+length
		rec := newRecorder(s, &b.cfg, &metering{})
		rec.meter.lately.Store(&Cost{})
		rec.share = 1
		p := formCrews(b.lanes, s, rec)[0].pacers[0]
		for now := s.start; now < s.end; now += time.Millisecond {
			epoch = time.Now().Add(-now)
			p.step(0)
			l.flush(l.bulk)
		}
		l.tally.close()
		l.tally = nil
		trial := rec.trial()
		trial.Judge()
		near(t, "the sale's carts a second", trial.Sale.CartsPerSecond, saleRate, 0.1)
		near(t, "the other carts a second", trial.Traffic.CartsPerSecond, beside, 0.15)
		if at := b.saleProduct.soldOutAt - s.begin; at < length*9/10 || at > length*95/100 {
			t.Errorf("the product sold out after %v", at)
		}
	}
	must(t, b.Report().Ledger.Err())
}

// Another lane's answer can show an expiry before the cart's own lane has noticed the time.
func TestTheSalesProductAllowsForTheExpiriesOfALaneThatIsHeldUp(t *testing.T) {
	b := loadedCartShop(t, atOnce{&fake{stock: map[string]*fakeStock{}}}, Config{SaleBeside: 1})
	heldUp, other := b.lanes[0].shop(), b.lanes[1]
	must(t, other.stockSale(t.Context()))
	heldUp.collect()
	heldUp.beginCart(heldUp.now, heldUp.aisle.sale.store, abandoned, 50*time.Millisecond, 0)
	must(t, heldUp.drain(t.Context()))
	time.Sleep(100 * time.Millisecond)
	must(t, other.auditSale(t.Context()))
	must(t, b.Report().Ledger.Err())
}

func TestARateHoldsOnlyIfEveryKindOfCommandDoes(t *testing.T) {
	const carts = 10_000
	slowen := func(h Histogram) { h.recordMany(time.Second, carts/50) } // too few to show among all writes
	for why, spoil := range map[string]func(*Trial){
		"":                                 func(*Trial) {},
		"the p99 of reads":                 func(t *Trial) { slowen(t.Traffic.Histograms[reads]) },
		"the p99 of reserves":              func(t *Trial) { slowen(t.Traffic.Histograms[reserves]) },
		"the p99 of commits":               func(t *Trial) { slowen(t.Traffic.Histograms[commits]) },
		"the p99 of other writes":          func(t *Trial) { slowen(t.Traffic.Histograms[otherWrites]) },
		"in the sale, the p99 of reserves": func(t *Trial) { slowen(t.Sale.Histograms[reserves]) },
		"1 answers showed a late expiry":   func(t *Trial) { t.LateHolds = 1 },
		"only 9000 of 10000 carts":         func(t *Trial) { t.Traffic.Carts = 9000 },
	} {
		cfg := Config{Profile: Larchmont, SaleBeside: carts}
		trial := cfg.newTrial(Plan{Rate: carts, Duration: time.Second}, 1)
		trial.ElapsedSeconds = 1
		for _, traffic := range trial.groups() {
			traffic.Carts = carts
			for _, h := range traffic.Histograms {
				h.recordMany(time.Millisecond, carts)
			}
		}
		spoil(&trial)
		if trial.Judge(); trial.Held != (why == "") || !strings.HasPrefix(trial.Why, why) {
			t.Errorf("the verdict is %q, and not %q", trial.Why, why)
		}
	}
}

func TestCartsThatOutliveTheirGraceFailTheTrial(t *testing.T) {
	f := newFake(t)
	f.setDoctor(func(f *fake, key string, c command.Command) command.Result {
		c.M *= 100
		return f.apply(key, c)
	})
	b := loadedCartShop(t, f, Config{})
	for range 10 { // a starved machine may see none in one trial
		trial, err := b.Run(t.Context(), Plan{Rate: cartPlan.Rate, Duration: time.Second})
		if must(t, err); trial.LateHolds > 0 && !trial.Held {
			return
		}
	}
	t.Error("no trial failed for its late expiries")
}

func TestASplitAtTheStoresKeepsEachOnesCartsWithItsKeys(t *testing.T) {
	b, _ := unhurriedShop(t, Config{})
	c := b.Catalogue()
	splits := c.StorePrefixes()
	for store := range c.Stores {
		for _, key := range []string{b.lanes[0].cartName(store, 1), c.Key(store * c.products()), c.Key((store+1)*c.products() - 1)} {
			if place, _ := slices.BinarySearch(splits, key); int64(place) != store+1 {
				t.Errorf("%s is in range %d", key, place)
			}
		}
	}
}
