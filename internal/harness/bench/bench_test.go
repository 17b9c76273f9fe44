package bench

import (
	"encoding/json"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
)

var shortPlan = Plan{Rate: 8000, Warmup: 100 * time.Millisecond, Duration: time.Second}

func newFake(t *testing.T) *fake {
	f := &fake{stock: map[string]*fakeStock{}}
	t.Cleanup(every(500*time.Microsecond, f.work))
	return f
}

// newBench hurries the shoppers, so that a short trial sees every ending of a hold.
func newBench(t *testing.T, f *fake, cfg Config) *Bench {
	t.Helper()
	if cfg.Catalogue.Keys == 0 {
		cfg.Catalogue = NewCatalogue(2000)
	}
	cfg.Lanes = max(cfg.Lanes, 2)
	b, err := New(f, cfg)
	if err != nil {
		t.Fatal(err)
	}
	for _, l := range b.lanes {
		habits := &l.shoppers.(*quickShoppers).habits
		habits.liveHolds /= 20
		if cfg.Profile != HotKey {
			habits.ttl, habits.think, habits.grace = 200*time.Millisecond, 20*time.Millisecond, 10*time.Millisecond
		}
	}
	return b
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Error(err)
	}
}

func trade(t *testing.T, b *Bench, plan Plan) Report {
	t.Helper()
	_, err := b.Run(t.Context(), plan)
	must(t, err)
	must(t, b.Audit(t.Context(), AllKeys))
	return b.Report()
}

func TestCorrectStorePasses(t *testing.T) {
	for _, profile := range []Profile{Ordinary, Uniform, Sale, HotKey} {
		t.Run(string(profile), func(t *testing.T) {
			f := newFake(t)
			b := newBench(t, f, Config{Profile: profile})
			must(t, b.Load(t.Context()))
			g := trade(t, b, shortPlan).Ledger
			must(t, g.Err())
			if g.KeysAudited != 2000 || g.Reserves == 0 || g.Unsettled != 0 {
				t.Errorf("ledger: %+v", g)
			}
			for _, l := range b.lanes {
				if open := l.ledger.accounts.len(); open != 0 {
					t.Errorf("%d accounts are still open", open)
				}
			}
		})
	}
}

func TestAReserveWhoseGrantIsLostMayFindItsHoldExpired(t *testing.T) {
	f := newFake(t)
	var victim string
	var toldExpired bool
	f.mu.Lock()
	f.losesAnswer = func(c *command.Call) bool {
		if c.Commands[0].Op != command.Reserve {
			return false
		}
		hold, code := c.Key+c.Commands[0].ID, c.Results[0].Code
		if victim == "" && code == command.OK {
			victim = hold
		}
		toldExpired = toldExpired || hold == victim && code == command.Expired
		return hold == victim && code == command.OK
	}
	f.mu.Unlock()
	b := newBench(t, f, Config{Profile: Uniform})
	must(t, b.Load(t.Context()))
	g := trade(t, b, shortPlan).Ledger
	must(t, g.Err())
	f.mu.Lock()
	defer f.mu.Unlock()
	if !toldExpired || g.Unsettled != 0 {
		t.Errorf("the reserve was told of the expiry: %v; ledger: %+v", toldExpired, g)
	}
}

func TestReusedCatalogue(t *testing.T) {
	f := newFake(t)
	first := newBench(t, f, Config{})
	must(t, first.Load(t.Context()))
	must(t, trade(t, first, shortPlan).Ledger.Err())

	again := Config{Catalogue: first.Catalogue(), Lanes: 3}
	g := trade(t, newBench(t, f, again), shortPlan).Ledger
	must(t, g.Err())
	if g.KeysAudited == 0 {
		t.Error("no key was audited")
	}

	f.mu.Lock()
	f.doctor = once(command.Commit, lose)
	f.mu.Unlock()
	if tradeUntilWrong(t, newBench(t, f, again)) == nil {
		t.Error("a lost commit went unnoticed")
	}
}

type doctor = func(f *fake, key string, c command.Command) command.Result

// once misbehaves on a single command: the first of its kind whose id is new, or whose hold lives.
func once(op command.Op, misbehave doctor) doctor {
	var victim string
	return func(f *fake, key string, c command.Command) command.Result {
		s := f.at(key)
		f.apply(key, command.Command{Op: command.StockGet}) // lets holds expire
		fresh := s.ids[c.ID] == nil && s.onHand-s.held > 10 || s.live[c.ID] != nil && c.Op != command.Reserve
		if c.Op == op && victim == "" && fresh {
			victim = c.ID
			return misbehave(f, key, c)
		}
		return f.apply(key, c)
	}
}

// lose answers as it should, and then leaves the counts as they were.
func lose(f *fake, key string, c command.Command) command.Result {
	s := f.at(key)
	onHand, held := s.onHand, s.held
	defer func() { s.onHand, s.held = onHand, held }()
	return f.apply(key, c)
}

// double answers as it should, and then changes the counts as much again.
func double(f *fake, key string, c command.Command) command.Result {
	s := f.at(key)
	onHand, held := s.onHand, s.held
	defer func() { s.onHand, s.held = 2*s.onHand-onHand, 2*s.held-held }()
	return f.apply(key, c)
}

// tradeUntilWrong gives the ledger ten audits, each after as many commands as one trial offers. A starved machine sends
// few of a trial's commands, and so runs more trials between two audits.
func tradeUntilWrong(t *testing.T, b *Bench) error {
	const audits, commandsPerAudit = 10, 3000
	var answered int64
	for audit := int64(1); audit <= audits; audit++ {
		for answered < audit*commandsPerAudit && b.Report().Ledger.Wrong == 0 {
			plan := Plan{Rate: shortPlan.Rate, Duration: 400 * time.Millisecond}
			if b.cfg.carts() {
				plan.Rate = cartPlan.Rate
			}
			trial, err := b.Run(t.Context(), plan)
			must(t, err)
			answered += max(trial.Reads.Count+trial.Writes.Count, commandsPerAudit/10)
		}
		must(t, b.Audit(t.Context(), AllKeys))
		if err := b.Report().Ledger.Err(); err != nil {
			t.Log(err)
			return err
		}
	}
	return nil
}

func TestDoctoredStoreIsCaught(t *testing.T) {
	stale := map[string]command.Result{}
	for name, doctor := range map[string]doctor{
		"one lost add":        once(command.StockAdd, lose),
		"one doubled add":     once(command.StockAdd, double),
		"one lost reserve":    once(command.Reserve, lose),
		"one doubled reserve": once(command.Reserve, double),
		"one lost commit":     once(command.Commit, lose),
		"one doubled commit":  once(command.Commit, double),
		"one lost release":    once(command.Release, lose),
		"early expiry": func(f *fake, key string, c command.Command) command.Result {
			c.M = 1
			return f.apply(key, c)
		},
		"refusal with stock on the shelf": once(command.Reserve, func(f *fake, key string, c command.Command) command.Result {
			c.N = math.MaxInt32
			return f.apply(key, c)
		}),
		"forgotten ids": func(f *fake, key string, c command.Command) command.Result {
			if c.Op == command.StockAdd {
				delete(f.at(key).ids, c.ID)
			}
			return f.apply(key, c)
		},
		"a repeat is told of a release that nobody sent": func(f *fake, key string, c command.Command) command.Result {
			if known := f.at(key).ids[c.ID]; c.Op == command.Reserve && known != nil && known.ending == command.Committed {
				return command.Result{Code: command.Released}
			}
			return f.apply(key, c)
		},
		"stale reads while holds live": func(f *fake, key string, c command.Command) command.Result {
			res := f.apply(key, c)
			if old, ok := stale[key]; c.Op == command.StockGet {
				stale[key] = res
				if ok && res.Held > 0 {
					return old
				}
			}
			return res
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFake(t)
			f.mu.Lock()
			f.doctor = doctor
			f.mu.Unlock()
			b := newBench(t, f, Config{Profile: Uniform, Catalogue: NewCatalogue(500)})
			must(t, b.Load(t.Context()))
			if tradeUntilWrong(t, b) == nil {
				t.Error("nothing was found wrong")
			}
		})
	}
}

// A lane repeats one of its last few writes, and on a starved machine a released reserve is seldom still among those.
// So this goes by the lies that have been told, and not by the commands. One that races its release cannot be noticed.
func TestARepeatThatIsGrantedAfterItsReleaseIsCaught(t *testing.T) {
	var lies atomic.Int64
	f := newFake(t)
	f.mu.Lock()
	f.doctor = func(f *fake, key string, c command.Command) command.Result {
		if known := f.at(key).ids[c.ID]; c.Op == command.Reserve && known != nil && known.ending == command.Released {
			lies.Add(1)
			return known.first
		}
		return f.apply(key, c)
	}
	f.mu.Unlock()
	b := newBench(t, f, Config{Profile: Uniform, Catalogue: NewCatalogue(500)})
	must(t, b.Load(t.Context()))
	for tradeUntilWrong(t, b) == nil {
		if t.Logf("%d lies have gone unnoticed", lies.Load()); lies.Load() >= 20 {
			t.Fatal("nothing was found wrong")
		}
	}
	if lies.Load() == 0 {
		t.Error("an honest store was found wrong")
	}
}

func TestAuditFindsDamageToIdleKey(t *testing.T) {
	f := newFake(t)
	b := newBench(t, f, Config{})
	must(t, b.Load(t.Context()))
	f.mu.Lock()
	f.at(b.Catalogue().Key(1234)).onHand++
	f.mu.Unlock()
	must(t, b.Audit(t.Context(), AllKeys))
	if g := b.Report().Ledger; g.Wrong != 1 {
		t.Errorf("ledger: %+v", g)
	}
}

// A stall must be charged to every command that fell due during it.
func TestLatencyCountsFromDue(t *testing.T) {
	f := newFake(t)
	b := newBench(t, f, Config{})
	must(t, b.Load(t.Context()))
	var stall sync.Once
	f.mu.Lock()
	f.doctor = func(f *fake, key string, c command.Command) command.Result {
		stall.Do(func() { time.Sleep(500 * time.Millisecond) }) // with the lock, so Submit stalls too
		return f.apply(key, c)
	}
	f.mu.Unlock()
	trial, err := b.Run(t.Context(), Plan{Rate: 2000, Duration: 600 * time.Millisecond})
	must(t, err)
	if trial.Held || trial.Reads.P50 < 100 {
		t.Errorf("held %v with reads of %+v", trial.Held, trial.Reads)
	}
}

func TestShardsMerge(t *testing.T) {
	f, catalogue := newFake(t), NewCatalogue(3001)
	reports := make([]Report, 3)
	var wg sync.WaitGroup
	for i := range reports {
		b := newBench(t, f, Config{Catalogue: catalogue, Shard: i, Shards: 3, Lanes: 2 + i})
		wg.Go(func() {
			must(t, b.Load(t.Context()))
			text, err := json.Marshal(trade(t, b, shortPlan))
			must(t, err)
			must(t, json.Unmarshal(text, &reports[i]))
		})
	}
	wg.Wait()
	all, err := Merge(reports)
	must(t, err)
	must(t, all.Ledger.Err())
	trial := all.Trials[0]
	if n := trial.Reads.Count + trial.Writes.Count + trial.Unanswered; n < 7400 || n > 8600 {
		t.Errorf("%d commands, for a rate of %v", n, shortPlan.Rate)
	}
	if all.Ledger.KeysAudited != catalogue.Keys || math.Abs(trial.Share-1) > 0.001 {
		t.Errorf("%d keys audited, with a share of %v", all.Ledger.KeysAudited, trial.Share)
	}
	if _, err := Merge([]Report{reports[0], reports[1], reports[1]}); err == nil {
		t.Error("merged a shard twice in place of another")
	}
}

func TestLanesTogetherFollowZipf(t *testing.T) {
	const keys, lanes, draws = 100_000, 7, 1_000_000
	rng := rand.New(rand.NewPCG(1, 2))
	cfg := &Config{Catalogue: NewCatalogue(keys), Profile: Ordinary}
	var byDecade, want [5]float64
	for lane := range lanes {
		own := newPartition(keys, lane, lanes)
		p := newPicker(cfg, own, rng)
		for range int(p.share * draws) {
			byDecade[int(math.Log10(float64(own.key(p.zipf.draw(rng)))+1.5))%5]++
		}
	}
	total := 0.0
	for rank := range keys {
		weight := math.Pow(float64(rank+1), -zipfExponent)
		want[int(math.Log10(float64(rank)+1.5))%5] += weight
		total += weight
	}
	for i := range want {
		if expected := want[i] / total * draws; math.Abs(byDecade[i]-expected) > expected/50 {
			t.Errorf("decade %d was drawn %v times, not about %.0f", i, byDecade[i], expected)
		}
	}
}

func TestSaleIsTenfoldAndMoves(t *testing.T) {
	const keys, draws = 1_000_000, 200_000
	rng := rand.New(rand.NewPCG(1, 2))
	p := newPicker(&Config{Catalogue: NewCatalogue(keys), Profile: Sale, SalePeriod: time.Second}, newPartition(keys, 3, 4), rng)
	p.zipf = newZipf(partition{first: 1e12, stride: 1, slots: p.slots}, zipfExponent) // flat, to leave only the sale
	p.onSale = saleShare
	busiest := func(elapsed time.Duration) (place int, times float64) {
		var hits [1000]float64
		for range draws {
			hits[p.pick(rng, elapsed)*1000/p.slots]++
		}
		place = slices.Index(hits[:], slices.Max(hits[:]))
		return place, hits[place] / slices.Sorted(slices.Values(hits[:]))[500]
	}
	first, times := busiest(0)
	if second, _ := busiest(time.Second); times < 9 || times > 12 || math.Abs(float64(first-second)) < 20 {
		t.Errorf("the sale was at %d, with %.1f times the traffic, and then at %d", first, times, second)
	}
}

func TestKeysAreInOrder(t *testing.T) {
	c := Catalogue{Name: "k", Keys: 400_000_000}
	keys := c.SplitKeys(20_000)
	if len(keys) != 19_999 || !slices.IsSorted(keys) || c.Key(c.Keys-1) != "k/s899/p00443944" {
		t.Errorf("%d split keys; the last key is %s", len(keys), c.Key(c.Keys-1))
	}
}

func TestSearch(t *testing.T) {
	for _, from := range []float64{1000, 1e7} {
		var best float64
		plan := SearchPlan{From: from, Probe: time.Second, Duration: time.Minute, Precision: 0.05}
		must(t, search(plan, func(rate float64, d time.Duration) (bool, error) {
			if d == time.Minute && rate <= 200_000 {
				best = rate
			}
			return rate <= 200_000 || d == time.Second && rate <= 250_000, nil
		}))
		if best < 200_000*confirmStep {
			t.Errorf("from %v it confirmed %v", from, best)
		}
	}
}

func TestAWalkEndsAtTheEdge(t *testing.T) {
	for _, from := range []float64{130_000, 300_000} {
		var best float64
		must(t, walk(SearchPlan{From: from}, func(rate float64, _ time.Duration) (bool, error) {
			if rate <= 200_000 {
				best = max(best, rate)
			}
			return rate <= 200_000, nil
		}))
		if best < 200_000*walkStep {
			t.Errorf("from %v it found %v", from, best)
		}
	}
}

func TestATrialIsHopelessOnlyOnceItsP99CannotRecover(t *testing.T) {
	h := NewHistogram()
	for range 950 {
		h.Record(time.Millisecond)
	}
	for range 50 {
		h.Record(time.Second)
	}
	if h.hopeless(0.1) || !h.hopeless(0.5) {
		t.Error("one in twenty is slow: that is half a percent of the whole after a tenth, and 2.5 after a half")
	}
}

// instant refuses every reserve at once, which leaves only the generator's own cost.
type instant struct{}

func (instant) Submit(calls []*command.Call) {
	for _, c := range calls {
		c.Results = append(c.Results, command.Result{})
		if c.Commands[0].Op == command.Reserve {
			c.Results[0].Code = command.Insufficient
		}
		c.Finish(command.Done)
	}
}

func BenchmarkLane(b *testing.B) {
	bench, _ := New(instant{}, Config{Catalogue: NewCatalogue(20_000_000), Lanes: 1})
	l := bench.lanes[0]
	l.tally = newRecorder(&schedule{}, &bench.cfg, nil).newTally(0)
	for i := 0; b.Loop(); i++ {
		l.shoppers.next(l.now, 0)
		if i%100 == 0 {
			l.flush(l.bulk)
			l.collect()
		}
	}
}
