package bench

import (
	"context"
	"encoding/json"
	"math"
	"math/rand/v2"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
)

// newShop returns a shop of single holds.
func newShop(t *testing.T, to Target, cfg Config) *Bench {
	t.Helper()
	cfg.SingleHolds = true
	return newHurriedShop(t, to, cfg)
}

// newHurriedShop hurries the shoppers to a ttl of 300 ms, so that a short trial sees every ending of a hold.
func newHurriedShop(t *testing.T, to Target, cfg Config) *Bench {
	t.Helper()
	cfg.Profile, cfg.TimeScale, cfg.IDWindow, cfg.Lanes = Larchmont, 3000, time.Minute, max(cfg.Lanes, 2)
	cfg.Catalogue, cfg.expiryRecheck = Catalogue{Name: "shop", Keys: 3 * 2048, Stores: 3}, time.Millisecond
	if cfg.Fill == "" {
		cfg.Fill = FillNone
	}
	b, err := New(to, cfg)
	if err != nil {
		t.Fatal(err)
	}
	for _, l := range b.lanes {
		l.shoppers.(*larchmontShoppers).grace = 10 * time.Millisecond
	}
	return b
}

func loadedShop(t *testing.T, f *fake, cfg Config) *Bench {
	t.Helper()
	b := newShop(t, f, cfg)
	must(t, b.Load(t.Context()))
	return b
}

func (f *fake) setDoctor(d doctor) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.doctor = d
}

func (f *fake) liveHolds() (n int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, s := range f.stock {
		n += len(s.live)
	}
	return n
}

func TestLarchmontPassesACorrectStore(t *testing.T) {
	for name, cfg := range map[string]Config{"extending": {}, "repeating reserves": {NoExtend: true}} {
		t.Run(name, func(t *testing.T) {
			f := newFake(t)
			b := loadedShop(t, f, cfg)
			g := trade(t, b, shortPlan).Ledger
			must(t, g.Err())
			if g.Extends == 0 || g.KeysAudited == 0 || g.Unsettled != 0 || g.ExpiredLate != 0 || g.Learned {
				t.Errorf("ledger: %+v", g)
			}
			remembered := 0
			for _, l := range b.lanes {
				remembered += l.ledger.rows.len() + l.ledger.notes.len() + l.ledger.accounts.len() + l.holds.len()
			}
			if int64(remembered) != g.KeysAudited || f.liveHolds() != 0 {
				t.Errorf("it remembers %d things about %d written keys, and left %d holds", remembered, g.KeysAudited, f.liveHolds())
			}
		})
	}
}

func TestLarchmontCatchesADoctoredStore(t *testing.T) {
	till := func(misbehave doctor) doctor {
		sale := once(command.StockAdd, misbehave)
		return func(f *fake, key string, c command.Command) command.Result {
			if c.N < 0 {
				return sale(f, key, c)
			}
			return f.apply(key, c)
		}
	}
	for name, doctor := range map[string]doctor{
		"one lost till sale":    till(lose),
		"one doubled till sale": till(double),
		"one refused till sale": till(func(f *fake, key string, c command.Command) command.Result {
			c.N = math.MinInt32
			return f.apply(key, c)
		}),
		"one lost reserve":    once(command.Reserve, lose),
		"one doubled reserve": once(command.Reserve, double),
		"one lost commit":     once(command.Commit, lose),
		"one doubled commit":  once(command.Commit, double),
		"one lost release":    once(command.Release, lose),
		"an extension that ends its hold": func(f *fake, key string, c command.Command) command.Result {
			res := f.apply(key, c)
			if s := f.at(key); c.Op == command.Extend && s.live[c.ID] != nil {
				s.end(c.ID, command.Expired)
			}
			return res
		},
		"expiry at half of the ttl": func(f *fake, key string, c command.Command) command.Result {
			c.M /= 2
			return f.apply(key, c)
		},
		"no expiry": func(f *fake, key string, c command.Command) command.Result {
			c.M = command.MaxTTLMillis / 10
			return f.apply(key, c)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFake(t)
			f.setDoctor(doctor)
			if tradeUntilWrong(t, loadedShop(t, f, Config{})) == nil {
				t.Error("nothing was found wrong")
			}
		})
	}
}

func TestStandingHoldsAreKeptAndWatched(t *testing.T) {
	const holds = 3000
	for name, c := range map[string]struct {
		lasts       float64 // times the ttl
		early, late bool
	}{"on time": {lasts: 1}, "early": {lasts: 0.001, early: true}, "late": {lasts: 1000, late: true}} {
		t.Run(name, func(t *testing.T) {
			f := newFake(t)
			f.setDoctor(func(f *fake, key string, cmd command.Command) command.Result {
				cmd.M = int64(float64(cmd.M) * c.lasts)
				return f.apply(key, cmd)
			})
			b := loadedShop(t, f, Config{ExtraHolds: holds, StandingTTL: 500 * time.Millisecond})
			must(t, b.inLanes(t.Context(), func(l *lane, ctx context.Context) error { return l.shoppers.prepare(ctx, 1) }))
			must(t, b.AwaitExpiry(t.Context()))
			g := b.Report().Ledger
			if g.Reserves-g.Refused < holds*0.99 || g.ProbedAfter == 0 || (g.Wrong > 0) != c.early || (g.ExpiredLate > 0) != c.late {
				t.Errorf("ledger: %+v", g)
			}
		})
	}
}

func TestFillFollowsTheRate(t *testing.T) {
	f := newFake(t)
	b := loadedShop(t, f, Config{Fill: FillHolds})
	for _, rate := range []float64{100, 200, 50} {
		must(t, b.inLanes(t.Context(), func(l *lane, ctx context.Context) error { return l.shoppers.prepare(ctx, rate) }))
		want := populationAt(rate * (1 - readShare) * lineShare * grantShare)
		if math.Abs(float64(f.liveHolds())/(want.shopped+want.abandoned)-1) > 0.03 {
			t.Errorf("%d holds for a rate of %v, which keeps %+v", f.liveHolds(), rate, want)
		}
	}
	must(t, b.Report().Ledger.Err())
}

func TestAnUnfinishedDeliveryTakesNothingFromAFill(t *testing.T) {
	b := loadedShop(t, newFake(t), Config{})
	s := b.lanes[0].shoppers.(*larchmontShoppers)
	must(t, s.keepStanding(t.Context(), 100))
	for slot := range int64(maxDelivery) {
		s.errands.push(errand{op: command.StockAdd, slot: slot})
	}
	must(t, s.keepStanding(t.Context(), 10))
	if s.live[standing] != 10 {
		t.Errorf("%d standing holds are left", s.live[standing])
	}
}

func TestAnOutageExcusesNoHoldAtTheAudit(t *testing.T) {
	const outage = 1100 * time.Millisecond
	f := newFake(t)
	f.doctor = func(f *fake, key string, c command.Command) command.Result {
		if c.Op == command.Reserve {
			c.M += time.Hour.Milliseconds()
		}
		return f.apply(key, c)
	}
	b := loadedShop(t, f, Config{})
	l := b.lanes[0]
	s := l.shoppers.(*larchmontShoppers)
	l.collect()
	l.add(l.now, l.ledger.open(0), 1)
	must(t, l.drain(t.Context()))
	h := l.reserve(l.now, l.ledger.open(0), l.newID(), 1, outage/10)
	h.kind = abandoned
	must(t, l.drain(t.Context()))
	s.lapse(h)

	l.read(l.now, 0)
	f.mu.Lock()
	time.AfterFunc(outage, f.mu.Unlock)
	must(t, b.Audit(t.Context(), AllKeys))
	if b.Report().Ledger.Err() == nil {
		t.Error("a hold that outlasted the audit was not called wrong")
	}
}

func TestTheLedgerFileCarriesCountsOn(t *testing.T) {
	f, path := newFake(t), filepath.Join(t.TempDir(), "ledger")
	loadedShop(t, f, Config{})
	resume := func(lanes int) *Bench {
		b := newShop(t, f, Config{Lanes: lanes})
		must(t, b.OpenLedger(path))
		return b
	}
	first := resume(2)
	must(t, trade(t, first, shortPlan).Ledger.Err())
	must(t, first.CloseLedger())

	killed := resume(3) // it neither releases its holds nor writes the file anew
	killed.cfg.ExtraHolds, killed.cfg.StandingTTL = 500, time.Second
	_, err := killed.Run(t.Context(), Plan{Rate: 4000, Duration: 200 * time.Millisecond})
	must(t, err)
	must(t, killed.Report().Ledger.Err())
	must(t, killed.ledgerFile.Close()) // as the kernel would

	next := resume(4)
	must(t, trade(t, next, shortPlan).Ledger.Err())
	must(t, next.CloseLedger())

	// A write that was lost between runs is found by the very first read.
	last := resume(2)
	l := last.lanes[0]
	for key, n := range l.ledger.all() {
		if n == exactly(int64(n.lo)) {
			f.mu.Lock()
			f.at(last.Catalogue().Key(key)).onHand++
			f.mu.Unlock()
			must(t, l.walk(t.Context(), 1, func(int64) bool { l.read(l.now, key); return true }))
			break
		}
	}
	if g := last.Report().Ledger; g.Wrong != 1 {
		t.Errorf("ledger: %+v", g)
	}
	must(t, last.CloseLedger())
	if err := newShop(t, f, Config{Shards: 2}).OpenLedger(path); err == nil {
		t.Error("another shard's ledger was taken")
	}
}

func TestWithoutALedgerCountsAndStrayHoldsAreLearned(t *testing.T) {
	f := newFake(t)
	_, err := loadedShop(t, f, Config{ExtraHolds: 1000, StandingTTL: 1500 * time.Millisecond}).Run(t.Context(), shortPlan)
	must(t, err)
	if g := trade(t, newShop(t, f, Config{}), shortPlan).Ledger; g.Err() != nil || !g.Learned {
		t.Errorf("ledger: %+v", g)
	}
	f.setDoctor(func(f *fake, key string, c command.Command) command.Result {
		if c.Op == command.StockAdd {
			return lose(f, key, c)
		}
		return f.apply(key, c)
	})
	if tradeUntilWrong(t, newShop(t, f, Config{})) == nil {
		t.Error("lost adds went unnoticed")
	}
}

func TestLarchmontShardsMerge(t *testing.T) {
	f, reports := newFake(t), make([]Report, 2)
	shards := []*Bench{loadedShop(t, f, Config{Shard: 0, Shards: 2}), loadedShop(t, f, Config{Shard: 1, Shards: 2, Lanes: 3})}
	var wg sync.WaitGroup
	for i, b := range shards {
		wg.Go(func() {
			text, err := json.Marshal(trade(t, b, shortPlan))
			must(t, err)
			must(t, json.Unmarshal(text, &reports[i]))
		})
	}
	wg.Wait()
	all, err := Merge(reports)
	must(t, err)
	must(t, all.Ledger.Err())
	if math.Abs(all.Trials[0].Share-1) > 0.001 || len(f.stock) != int(all.Catalogue.Keys) {
		t.Errorf("a share of %v, and %d keys", all.Trials[0].Share, len(f.stock))
	}
}

func TestShardsWithTheirOwnStoresShareTheTrafficAndCarryTheirLedgers(t *testing.T) {
	f, share := newFake(t), 0.0
	for shard := range 2 {
		loadedShop(t, f, Config{Shard: shard, Shards: 2})
	}
	for shard := range 2 {
		ledger, own := filepath.Join(t.TempDir(), "ledger"), Config{Shard: shard, Shards: 2, OwnStores: true}
		for range 2 {
			b := newShop(t, ownStoresOnly{f, t, shard}, own)
			must(t, b.OpenLedger(ledger))
			report := trade(t, b, shortPlan)
			must(t, report.Ledger.Err())
			must(t, b.CloseLedger())
			share += report.Trials[0].Share / 2
		}
		if newShop(t, f, Config{Shard: shard, Shards: 2}).OpenLedger(ledger) == nil {
			t.Error("a shard with other keys took the ledger")
		}
	}
	near(t, "the shards' shares", share, 1, 0.001)
}

func TestALedgerServesOneRunAtATime(t *testing.T) {
	f, path := newFake(t), filepath.Join(t.TempDir(), "ledger")
	first, second := newShop(t, f, Config{}), newShop(t, f, Config{})
	must(t, first.OpenLedger(path))
	if second.OpenLedger(path) == nil {
		t.Fatal("two runs have the same ledger open")
	}
	must(t, first.CloseLedger())
	must(t, second.OpenLedger(path))
	must(t, second.CloseLedger())
}

// ownStoresOnly fails the test if one of two shards sends to a store of the other.
type ownStoresOnly struct {
	*fake
	test  *testing.T
	shard int
}

func (t ownStoresOnly) Submit(calls []*command.Call) {
	for _, c := range calls {
		if StoreOf(c)%2 != t.shard {
			t.test.Errorf("shard %d sent to %s", t.shard, c.Key)
		}
	}
	t.fake.Submit(calls)
}

// choosy turns away every attempt at half of the keys.
type choosy struct{ *fake }

func (t choosy) Submit(calls []*command.Call) {
	for i, c := range calls {
		if c.Key[len(c.Key)-1]%2 == 0 {
			c.Finish(command.Overloaded)
		} else {
			t.fake.Submit(calls[i : i+1])
		}
	}
}

func TestRefusedCallersGiveUp(t *testing.T) {
	b := newShop(t, choosy{newFake(t)}, Config{})
	must(t, b.Load(t.Context()))
	trial, err := b.Run(t.Context(), Plan{Rate: 4000, Duration: time.Second})
	must(t, err)
	attempts, givenUp := trial.Refusals.Count+trial.Timeouts, trial.Unanswered-trial.Unsent
	if trial.Held || givenUp == 0 || attempts < maxAttempts*givenUp || trial.Reads.Count == 0 {
		t.Errorf("%d reads were answered, and %d commands given up after %d attempts", trial.Reads.Count, givenUp, attempts)
	}
	if g := b.Report().Ledger; g.Err() != nil || g.Unsettled != 0 {
		t.Errorf("ledger: %+v", g)
	}
}

// stalling holds up its first caller for two deadlines.
type stalling struct {
	*fake
	once *sync.Once
}

func (t stalling) Submit(calls []*command.Call) {
	t.once.Do(func() { time.Sleep(2 * Deadline) })
	t.fake.Submit(calls)
}

func TestCommandsThatCouldNotBeSentInTimeCountAsUnanswered(t *testing.T) {
	b := newShop(t, stalling{newFake(t), new(sync.Once)}, Config{})
	must(t, b.Load(t.Context()))
	trial, err := b.Run(t.Context(), Plan{Rate: 4000, Duration: time.Second})
	must(t, err)
	if due := trial.Reads.Count + trial.Writes.Count + trial.Unanswered; trial.Held || trial.Unsent < 1000 || due < 3600 || due > 4400 {
		t.Errorf("%d of %d commands were not sent, and the verdict is %q", trial.Unsent, due, trial.Why)
	}
}

func TestARateWhoseHoldsAreRefusedDoesNotHold(t *testing.T) {
	b := newShop(t, choosy{newFake(t)}, Config{ExtraHolds: 100})
	b.cfg.IDWindow = 400 * time.Millisecond
	must(t, b.Load(t.Context()))
	trial, err := b.Run(t.Context(), shortPlan)
	must(t, err)
	if trial.Held || trial.Unfilled == "" || b.Report().Ledger.FillRefusals == 0 {
		t.Errorf("held %v: %q", trial.Held, trial.Why)
	}
}

func TestLarchmontKeys(t *testing.T) {
	if digit := checkDigit([]byte("0401234567890")); digit != '1' {
		t.Errorf("the check digit is %c", digit)
	}
	whole := LarchmontCatalogue("", LarchmontKeys, 0)
	keys := append(whole.SplitKeys(whole.Ranges()), whole.Key(whole.Keys-3), whole.Key(whole.Keys-2), whole.Key(whole.Keys-1))
	if !slices.IsSortedFunc(keys, strings.Compare) || !regexp.MustCompile(`^larchmont/store/0899/gtin/0\d{13}$`).MatchString(keys[len(keys)-1]) {
		t.Errorf("the last keys are %q", keys[len(keys)-3:])
	}
	for keys, stores := range map[int64]int64{LarchmontKeys: 900, 900_000_000: 23, 20_000_000: 23, 100_000: 23} {
		if c := LarchmontCatalogue("", keys, 0); c.Stores != stores || c.Keys > keys || keys-c.Keys >= stores*shelfProducts {
			t.Errorf("%d keys make %+v", keys, c)
		}
	}
}

func TestAShopMayBeLoadedByMoreShardsThanItHasShelves(t *testing.T) {
	cfg := Config{Profile: Larchmont, Catalogue: LarchmontCatalogue("", 10_000, 0), Shard: 99, Shards: 100}
	if cfg.Validate() == nil {
		t.Error("a shard without products may trade")
	}
	f := newFake(t)
	cfg.LoadOnly = true
	b, err := New(f, cfg)
	if err != nil {
		t.Fatal(err)
	}
	must(t, b.Load(t.Context()))
	near(t, "keys", float64(len(f.stock)), float64(cfg.Catalogue.Keys)/100, 0.02)
}

func TestBlocksCoverTheirKeysOnce(t *testing.T) {
	own := partition{first: 77, stride: 1, slots: 5_000_001}
	next := own.first
	for _, b := range slices.SortedFunc(own.blocks(), func(a, b partition) int { return int(a.first - b.first) }) {
		if b.first != next {
			t.Fatalf("%+v follows key %d", b, next-1)
		}
		next += b.slots
	}
	if next != own.first+own.slots {
		t.Errorf("they end before %d", next)
	}
}

func TestPopularityIsProductTimesStore(t *testing.T) {
	const lanes, draws = 3, 600_000
	c, rng := Catalogue{Keys: 5 * 640_000, Stores: 5}, rand.New(rand.NewPCG(1, 2))
	byStore, byProduct := make([]float64, c.Stores), make([]float64, c.products())
	for lane := range lanes {
		a := newAisle(c, newPartition(c.Stores, 0, 1), lane, lanes)
		for range int(a.share * draws) {
			key := a.popular(rng, a.store(rng))
			if c.ownerOf(key, lanes) != lane || c.ownerOf(a.shelf(rng, 4)+shelfProducts-1, lanes) != lane {
				t.Fatalf("lane %d picked another's key", lane)
			}
			byStore[key/c.products()]++
			byProduct[key%c.products()]++
		}
	}
	slices.Sort(byProduct)
	slices.Reverse(byProduct)
	stores, products := slices.Max(byStore)/slices.Min(byStore), byProduct[0]/byProduct[9]
	if math.Abs(stores/largestStore-1) > 0.05 || math.Abs(products/math.Pow(10, productExponent)-1) > 0.08 {
		t.Errorf("the largest store is %.2f times the smallest, and the first product %.2f times the tenth", stores, products)
	}
}

// atOnce is a fake that answers within Submit.
type atOnce struct{ *fake }

func (t atOnce) Submit(calls []*command.Call) {
	for _, c := range calls {
		t.answer(c)
		c.Finish(command.Done)
	}
}

// Trading time is given here, so the mix does not depend on the machine's speed.
func TestTheMixOfCommands(t *testing.T) {
	const rate, seconds = 400, 1000
	b, err := New(atOnce{&fake{stock: map[string]*fakeStock{}}}, Config{
		Profile: Larchmont, Catalogue: LarchmontCatalogue("", 200_000, 1), Lanes: 1, Fill: FillHolds,
		SingleHolds: true,
	})
	must(t, err)
	must(t, b.Load(t.Context()))
	l := b.lanes[0]
	must(t, l.shoppers.prepare(t.Context(), rate))
	l.totals = Ledger{}
	for i := range rate * seconds {
		l.shoppers.next(l.now, time.Duration(i)*time.Second/rate)
		l.flush(l.bulk)
		l.collect()
	}
	g := b.Report().Ledger
	granted, writes := float64(g.Reserves-g.Refused), float64(g.Reserves+g.Extends+g.Commits+g.Releases+g.Adds+g.Repeats)
	for name, share := range map[string][2]float64{
		"writes": {writes / rate / seconds, 1 - readShare}, "other writes": {float64(g.Adds) / writes, otherShare},
		"extends": {float64(g.Extends) / granted, cartsCommitted}, "commits": {float64(g.Commits) / granted, cartsCommitted},
		"releases": {float64(g.Releases) / granted, cartsReleased},
	} {
		t.Log(name, share)
		if math.Abs(share[0]-share[1]) > 0.03 {
			t.Errorf("the share of %s is %.3f, not %.3f", name, share[0], share[1])
		}
	}
	must(t, g.Err())
}
