package sim

import (
	"cmp"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/cluster/recovery"
	"github.com/larchkv/larch/internal/harness/sim/cluster"
	"github.com/larchkv/larch/internal/harness/sim/disk"
	"github.com/larchkv/larch/internal/harness/sim/world"
	"github.com/larchkv/larch/internal/routing/cartaudit"
	"github.com/larchkv/larch/internal/server/core"
	"github.com/larchkv/larch/internal/statemachine/carts"
)

// This file makes recoveries that do lose writes, from a survivor whose logs have forked, under a load of carts.
//
// Each order has keys of its own, and treats them all alike. So it is whole just if its keys have all sold as much.

var forkSeeds = flag.Uint64("forks", 16, "how many forked recoveries to make in each format")

func TestAfterAForkedRecoveryEveryCartIsWholeOrListed(t *testing.T) {
	for _, format := range []formats.Version{formats.Latest, formats.V11} {
		for seed := range *forkSeeds {
			t.Run(fmt.Sprintf("format%v/%d", format, seed), func(t *testing.T) {
				t.Parallel()
				f := newForkedRecovery(t, seed, format)
				f.loseMajority()
				f.recover()
				if f.judge(t); seed%4 == 3 {
					f.repair()
					f.loseMajority()
					f.recover()
					f.judge(t)
				}
			})
		}
	}
}

const (
	forkStock, forkReserved, forkPartSale = 10, 3, 1
	forkTTLMillis                         = 3_600_000
)

// forkOrder is one cart or transfer, and its caller.
type forkOrder struct {
	name  string
	keys  []string
	steps []command.Command
	// sent counts the steps that have been sent, and answer is the last one's, unless its outcome is unknown.
	sent   int
	answer *command.Code
	// isUntouched says that every replica had all of the order's writes when the fault began, and that none came since.
	isUntouched bool
	isWaiting   bool
}

func (o *forkOrder) isTransfer() bool { return o.steps[0].Op == command.StockAdjust }

type forkedRecovery struct {
	*testCluster
	victim, other *cluster.Machine // the survivors
	forked        string           // the prefix of a range that goes on from the victim, and has many of the carts
	orders        []*forkOrder
	lost          map[string]bool // as last listed
	splits        bool            // ranges split while the victim is away
	unstall       func()
}

func newForkedRecovery(t *testing.T, seed uint64, format formats.Version) *forkedRecovery {
	c := customTestCluster(t, seed, func(cfg *cluster.Config) {
		cfg.Nodes, cfg.Rebalancer.Still, cfg.Host.IDWindow = 4, false, time.Hour
		cfg.Build, cfg.NewBuild = formats.Build(format), formats.Build(format+1)
	})
	f := &forkedRecovery{testCluster: c, splits: seed%2 == 0}
	f.forked = f.anyRange()
	f.chooseSurvivors()
	for i := range testRanges { // a range with a live hold keeps telling the time, and so does its leader when it wakes
		key := fmt.Sprint(i, "/held")
		f.do(key, command.Command{Op: command.StockAdd, ID: "delivery", N: 1})
		f.do(key, command.Command{Op: command.Reserve, ID: "hold", N: 1, M: forkTTLMillis})
	}
	for i := range 120 {
		f.orders = append(f.orders, f.newOrder(i))
	}
	return f
}

// chooseSurvivors lets the ranges spread over the four nodes, and then keeps them still.
func (f *forkedRecovery) chooseSurvivors() {
	f.Run(time.Minute)
	f.unstall = f.StallRebalancers()
	f.Run(5 * time.Second) // for the last moves and transfers
	d := f.RangeOf(f.forked + "/cart")
	f.victim, _ = f.Leader(d.ID)
	f.other = f.Machines[slices.IndexFunc(f.Machines, func(m *cluster.Machine) bool {
		_, isMember := d.On(m.ID)
		return !isMember
	})]
}

// repair rebuilds the nodes that were given up.
func (f *forkedRecovery) repair() {
	f.unstall()
	for _, m := range without(f.Machines, []*cluster.Machine{f.victim, f.other}) {
		m.Disk = disk.New()
		m.Start()
	}
	// NeedsRepair would also wait for a moment without an entry on its way, and these ranges keep telling the time.
	f.Require("every range has three voters", repairLimit, func() bool {
		return !slices.ContainsFunc(f.Ranges(), func(d *keyspace.Descriptor) bool { return d.Voters() < 3 })
	})
	f.chooseSurvivors()
}

// splitSoon has some range split between the names of its carts and their keys, or among those keys.
func (f *forkedRecovery) splitSoon(within time.Duration) {
	key := f.anyRange() + world.Pick(f.World, "/d", "/key5", "/cart5")
	f.After(f.Between(0, within), func() {
		if leader, _ := f.Leader(f.RangeOf(key).ID); leader != nil {
			leader.Do(func(m *core.Member) { m.Split(key, func(error) {}) })
		}
	})
}

func (f *forkedRecovery) anyRange() string { return fmt.Sprint(f.IntN(testRanges)) }

func (f *forkedRecovery) newOrder(number int) *forkOrder {
	o := &forkOrder{name: fmt.Sprintf("%s/cart%d", world.Pick(f.World, f.forked, f.anyRange()), number)}
	for k := range 2 {
		store := world.Pick(f.World, o.name[:1], f.forked, f.anyRange(), f.anyRange())
		o.keys = append(o.keys, fmt.Sprintf("%s/key%d-%d", store, number, k))
		f.do(o.keys[k], command.Command{Op: command.StockAdd, ID: "delivery", N: forkStock})
	}
	lines := func(first, second int64) string {
		both := []command.Line{{Key: o.keys[0], Quantity: first}, {Key: o.keys[1], Quantity: second}}
		return string(command.AppendLines(nil, both...))
	}
	if f.Chance(0.2) {
		o.steps = []command.Command{{Op: command.StockAdjust, Value: lines(-forkReserved, forkReserved)}}
		return o
	}
	reserved := lines(forkReserved, forkReserved)
	o.steps = []command.Command{{Op: command.CartReserve, N: 1, M: forkTTLMillis, Value: reserved}}
	if f.Chance(0.4) {
		o.steps = append(o.steps, command.Command{Op: command.CartSell, N: 2, Value: lines(forkPartSale, forkPartSale)})
	}
	commit := command.Command{Op: command.CartCommit, N: int64(len(o.steps))}
	o.steps = append(o.steps, world.Pick(f.World, commit, commit, command.Command{Op: command.CartRelease}))
	return o
}

// do runs a command to its answer.
func (f *forkedRecovery) do(key string, c command.Command) (result command.Result) {
	isAnswered := false
	var send func()
	send = func() {
		f.client.Submit([]*command.Call{{
			Request: command.Request{Key: key, Commands: []command.Command{c}},
			Caller: command.CallerFunc(func(call *command.Call) {
				if isAnswered = call.Status == command.Done; isAnswered {
					result = call.Results[0]
				} else {
					f.After(100*time.Millisecond, send)
				}
			}),
		}})
	}
	send()
	f.Require(fmt.Sprintf("an answer for %q", key), recoveryLimit, func() bool { return isAnswered })
	return result
}

// advance sends an order's next step, or its last one again if that has had no answer. A caller that is left in doubt
// about a cart's ending may end it the other way.
func (f *forkedRecovery) advance(o *forkOrder, via *cluster.Machine) {
	switch last := len(o.steps) - 1; {
	case o.isWaiting, o.answer != nil && (o.sent > last || *o.answer != command.OK):
		return
	case o.sent == 0 || o.answer != nil:
		o.sent++
	case o.sent > last && !o.isTransfer() && f.Chance(0.5):
		endings := []command.Command{{Op: command.CartRelease}, {Op: command.CartCommit, N: int64(last)}}
		o.steps[last] = world.Pick(f.World, endings...)
	}
	o.answer, o.isUntouched, o.isWaiting = nil, false, true
	hasEnded := false
	end := func(answer *command.Code) {
		if !hasEnded {
			hasEnded, o.isWaiting, o.answer = true, false, answer
		}
	}
	f.After(700*time.Millisecond, func() { end(nil) })
	via.Router().Submit([]*command.Call{{
		Request: command.Request{Key: o.name, Commands: []command.Command{o.steps[o.sent-1]}},
		Caller: command.CallerFunc(func(call *command.Call) {
			if call.Status == command.Done {
				end(&call.Results[0].Code)
			}
		}),
	}})
}

// trade advances some orders through some machines, at random moments of a stretch of time.
func (f *forkedRecovery) trade(orders []*forkOrder, steps int, d time.Duration, via ...*cluster.Machine) {
	for range steps {
		o, m := world.Pick(f.World, orders...), world.Pick(f.World, via...)
		f.After(f.Between(0, d), func() { f.advance(o, m) })
	}
	f.Run(d)
}

// loseMajority cuts the victim off or freezes it, lets the others trade on, and then loses two of those.
func (f *forkedRecovery) loseMajority() {
	f.trade(f.orders, 100, time.Second, f.Machines...)
	f.Run(2 * time.Second)
	for _, o := range f.orders {
		o.isUntouched = o.answer != nil && *o.answer == command.OK && !f.lost[o.name]
	}
	busy, others := f.orders[:100], without(f.Machines, []*cluster.Machine{f.victim})
	for i := 0; i < 4 && f.splits; i++ {
		f.splitSoon(world.Pick(f.World, 40*time.Millisecond, 3*time.Second))
	}
	if f.Chance(0.5) { // a leader that awaits such entries makes few more
		f.trade(busy, 20, 20*time.Millisecond, f.Machines...)
	}

	heal, freezes := f.Isolate(f.victim), f.Chance(0.4)
	if freezes {
		f.victim.Process().Pause()
	} else {
		f.trade(busy, 80, 10*time.Microsecond, f.victim)
	}
	f.Run(time.Second)
	f.trade(busy, 250, world.Pick(f.World, 3*time.Second, 15*time.Second), others...)
	f.trade(busy, 20, 20*time.Millisecond, others...)
	for _, m := range without(others, []*cluster.Machine{f.other}) {
		m.Kill()
	}
	if freezes {
		f.victim.Process().Resume()
		f.trade(busy, 40, 100*time.Millisecond, f.victim)
	}
	f.Run(time.Second)
	heal()
	f.Run(3 * time.Second)
}

// recover runs larch recover, and lets the callers go on during the mend, whose leader may be killed.
func (f *forkedRecovery) recover() {
	survivors := []*cluster.Machine{f.victim, f.other}
	o := &cluster.Operator{
		Options: recovery.Options{Silence: time.Second}, Reaches: func() []*cluster.Machine { return survivors },
	}
	hasEnded := false
	f.Recover(o, func(err error) {
		if hasEnded = true; err != nil {
			f.Failf("larch recover: %w", err)
		}
	})
	f.Require("larch recover ends", recoveryLimit, func() bool { return hasEnded })
	f.Forgive()
	if leader, _ := f.Leader(keyspace.DirectoryRange); leader != nil && f.Chance(0.5) {
		f.After(f.Between(0, 500*time.Millisecond), func() {
			leader.Kill()
			f.After(f.Spread(time.Millisecond, 3*time.Second), leader.Start)
		})
	}
	busy := f.orders[:100]
	f.trade(busy, world.Pick(f.World, 0, 200), time.Second, survivors...)
	f.Require("the mend ends", recoveryLimit, func() bool {
		isMending := func(m *cluster.Machine) bool { return m.Member() == nil || m.Member().Directory.RecoveryIsUnfinished() }
		return !slices.ContainsFunc(survivors, isMending)
	})
	for _, o := range busy { // a caller that was answered may repeat itself too
		if o.sent > 0 && f.Chance(0.3) {
			o.answer = nil
		}
	}
	f.trade(busy, world.Pick(f.World, 0, 300), 2*time.Second, survivors...)
	f.Run(3 * time.Second)
}

// listLost is the audit of larch verify. It must find no difference.
func (f *forkedRecovery) listLost() map[string]bool {
	lost := map[string]bool{}
	var mayLackSince command.LogicalTime
	pass := func(salesSince command.LogicalTime) {
		for from := new(carts.Cursor); from != nil && f.Failure() == nil; {
			request, hasEnded := cartaudit.Request{From: *from, SalesSince: salesSince}, false
			cartaudit.Run(f.client, request, func(found cartaudit.Findings, err error) {
				if hasEnded = true; err != nil {
					return
				}
				if from = found.Next; len(found.Differences)+len(found.Unclear) > 0 {
					f.Failf("the mend has left %+v", found)
				}
				for _, loss := range found.Losses {
					lost[loss.Cart] = true
				}
				if since := found.MayLackSalesSince; since != 0 {
					mayLackSince = min(cmp.Or(mayLackSince, since), since)
				}
			})
			f.Require("a page is audited", recoveryLimit, func() bool { return hasEnded })
		}
	}
	if pass(0); mayLackSince != 0 {
		pass(mayLackSince)
	}
	return lost
}

func (f *forkedRecovery) judge(t *testing.T) {
	f.lost = f.listLost()
	for _, o := range f.orders {
		var sold, held [2]int64
		for k, key := range o.keys {
			counts := f.do(key, command.Command{Op: command.StockGet})
			sold[k], held[k] = forkStock-counts.N+counts.Shortfall, counts.Held
		}
		if o.isTransfer() {
			sold[1] = -sold[1]
		}
		record := f.do(o.name, command.Command{Op: command.CartGet})
		if wrong := o.judge(&record, sold, held, f.lost[o.name]); wrong != "" && f.Failure() == nil {
			t.Errorf("%s: %s has sold %v and holds %v of %q, after %d of %d steps; its record is %v %+v",
				wrong, o.name, sold, held, o.keys, o.sent, len(o.steps), record.Code, record.Cart())
		}
	}
	t.Logf("%d of %d are listed as lost", len(f.lost), len(f.orders))
}

// judge says what is wrong with how an order has come out.
func (o *forkOrder) judge(record *command.Result, sold, held [2]int64, isListed bool) string {
	var partSale, wantedSold, wantedHeld int64
	if len(o.steps) > 2 {
		partSale = forkPartSale
	}
	switch cart := record.Cart(); {
	case cart.State == command.CartCommitted:
		wantedSold = forkReserved
	case cart.Version > 1:
		wantedSold = partSale
	}
	if cart := record.Cart(); cart.State == command.CartOpen && cart.Version > 0 {
		wantedHeld = forkReserved - wantedSold
	}
	switch isLost := record.Code == command.Lost; {
	case min(sold[0], sold[1]) < 0 || max(sold[0], sold[1]) > forkReserved:
		return "a key has sold twice"
	case o.isUntouched && (isListed || isLost):
		return "an order that lost nothing is lost"
	case isListed && (!isLost || held != [2]int64{}):
		return "a listed order has not ended"
	case !isListed && (sold != [2]int64{wantedSold, wantedSold} || held != [2]int64{wantedHeld, wantedHeld}):
		return "an order is neither whole nor listed"
	}
	return ""
}
