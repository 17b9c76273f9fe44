//go:build linux

package main

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/internal/harness/faults"
)

// A Shop is the trial of carts, sourcing, transfers and forced changes, at the default settings. cartcheck.go judges it.
type Shop struct {
	*Trial
	Takings
	recording sync.Mutex
	serial    atomic.Int64
	shut      atomic.Bool

	diskWasFull atomic.Bool // only then may a cursor be trimmed
}

const (
	hotProduct = "d/hot" // it is in every cart
	products   = 12      // and so many are scarce
	longestTTL = 8 * time.Second
)

// cartFaults are those of faults.go that a shop meets, besides its own.
const cartFaults = "kill-all,kill-majority,pause-all,stutter,flicker,wake-deposed,one-link,storm,full-disk,empty-disk," +
	"add-and-drain,cut-go-client,reset-links,upgrade,resize"

// regions are those of the trial carts-in-regions. Its nodes take them in turn, and so do its stores as their homes.
var regions = []string{"east", "central", "west"}

func (t *Trial) carts(nodes int) {
	t.found(nodes)
	t.runShop(true, (*Shop).everyFault)
}

// cartsTogether makes each lane a store that a rule keeps in one range, so most splits are soon undone.
func (t *Trial) cartsTogether(nodes int) {
	t.found(nodes)
	t.do("rule", "set", "*/", "--together")
	for lane := 0; lane < lanes && t.regions != nil; lane++ {
		t.do("rule", "set", keyName(lane, 0)[:2], "--together", "--home", t.regions[lane%len(t.regions)])
	}
	t.runShop(false, (*Shop).everyFault)
}

// cartsWithoutPower loses what was not synced, under carts that lie in one range and carts that do not.
func (t *Trial) cartsWithoutPower() {
	t.found(3)
	t.do("rule", "set", "*/", "--together")
	t.runShop(false, func(*Shop) []Fault { return slices.Repeat([]Fault{{"power-cuts", "", Stage.powerCuts}}, 5) })
}

func (t *Trial) cartsInRegions() {
	t.regions = regions
	t.cartsTogether(2 * len(regions))
}

// runShop sells through every fault of the deck, and judges the record. The checks of merges need every boundary
// to be the trial's own.
func (t *Trial) runShop(ownsBoundaries bool, deck func(*Shop) []Fault) {
	var err error
	t.client, err = t.dialClient(context.Background(), t.token)
	t.need("no-client", err == nil, err)
	s := &Shop{Trial: t, Takings: Takings{Ops: map[string][]*Op{}, Final: map[string]string{}}}
	finishFeed := s.followFeed()
	s.insist(t.r, "STOCK.ADD %s 1000000000 first FORCE", hotProduct)

	var callers sync.WaitGroup
	habits := []func(*rand.Rand){s.transfer, s.transfer, s.restock, s.till, s.split}
	habits = append(habits, slices.Repeat([]func(*rand.Rand){s.checkout}, 24)...)
	habits = append(habits, slices.Repeat([]func(*rand.Rand){s.sourcingCheckout}, 8)...)
	habits = append(habits, s.openBooks().habits()...)
	for _, habit := range append(habits, s.dispatch, s.dispatch, s.launch, s.browse, s.browse) {
		r := rand.New(rand.NewPCG(t.r.Uint64(), 0))
		callers.Go(func() {
			for ; !s.shut.Load() && !s.closing.Load(); time.Sleep(30 * time.Millisecond) {
				habit(r)
			}
		})
	}
	finishMerges := func() {}
	if ownsBoundaries {
		finishMerges = t.keepMerging(func(r *rand.Rand) string {
			return pick(r, s.fresh(r), s.fresh(r), product(r.IntN(products)), hotProduct)
		})
	}
	s.meetFaults(deck(s))
	finishMerges()
	s.shut.Store(true)
	t.kill(t.all()...) // so that the last carts are left to leaders that never saw them
	t.start(t.all()...)
	t.settle()
	callers.Wait()
	time.Sleep(longestTTL + 3*time.Second)
	s.takeStock()
	s.listsNothing()
	s.askEndings()
	t.verify()

	var history []byte
	for _, name := range slices.Sorted(maps.Keys(s.Ops)) {
		for _, o := range s.Ops[name] {
			history = fmt.Appendln(history, o)
		}
	}
	os.WriteFile(t.dir+"/carts.txt", history, 0o644)
	s.keepListings()
	count := func(text string) int { return strings.Count(string(history), text) }
	say("%s: %d attempts, of which %d were answered TRYAGAIN, and %d left in doubt",
		t.name, count("\n"), count("-> TRYAGAIN"), count("-> UNKNOWN")+count("-> BROKEN"))
	t.checkTakings(&s.Takings)
	stretches := finishFeed()
	say("%s: the feed was trimmed %d times", t.name, len(stretches)-1)
	t.checkFeed(&s.Takings, stretches)
	s.compareHistories(stretches[len(stretches)-1])
	for _, p := range []string{"P72", "P73", "P74", "P75", "P76"} {
		t.judge(p, "too-few-cases", t.cases(p) > 100, "%d", t.cases(p))
	}
}

func (s *Shop) everyFault() []Fault {
	deck := []Fault{
		{"kill", "", func(g Stage) { g.on(g.few, func() { s.sells(g) }).Kill() }},
		{"pause", "", func(g Stage) { g.on(g.few, func() { s.sells(g) }).Pause() }},
		{"cut", "", func(g Stage) { g.on(g.few, func() { s.sells(g) }).Partition() }},
		{"kills-among-splits", "", s.killsAmongSplits},
	}
	if s.regions != nil {
		deck = append(deck,
			Fault{"kill-region", "", func(g Stage) { s.withoutRegion(g).Kill() }},
			Fault{"cut-region", "", func(g Stage) { s.withoutRegion(g).Partition() }})
	}
	for _, f := range allFaults {
		if named(cartFaults, f.name) && !named(*skip, f.name) {
			deck = append(deck, f)
		}
	}
	return deck
}

func (s *Shop) meetFaults(deck []Fault) {
	for _, i := range s.r.Perm(len(deck)) {
		s.settle()
		s.wait(2, 2.1) // for clients to connect again
		from := now()
		s.wait(1, 2)
		s.verify()
		s.Takings.Calm = append(s.Takings.Calm, Span{from, now()})
		all := s.all()
		s.r.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
		s.few, s.rest = all[:1], all[1:]
		say("%s: %s, with %d ranges", s.name, deck[i].name, len(s.before))
		if deck[i].name == "full-disk" {
			s.diskWasFull.Store(true)
		}
		deck[i].run(s.Stage)
	}
	s.settle()
}

// withoutRegion makes all the nodes of one region the victims. The others must go on selling.
func (s *Shop) withoutRegion(g Stage) faults.Stage[*Node] {
	lost := g.few[0].region
	g.few = slices.DeleteFunc(g.all(), func(n *Node) bool { return n.region != lost })
	g.rest = without(g.all(), g.few)
	return g.on(g.few, func() { s.sells(g) })
}

// sells requires that the majority reserves and sells a cart in each lane while a minority is away.
func (s *Shop) sells(g Stage) {
	from := now()
	for lane := range lanes {
		cart := keyName(lane, int(s.serial.Add(1)))
		for _, command := range []string{"CART.RESERVE %s 1 60000 " + hotProduct + " 1", "CART.COMMIT %s 1"} {
			s.judge("P39", "carts/majority-waits", soon(from+20*time.Second-now(), func() bool {
				ops := g.rest[0].redisCarts(strings.Fields(fmt.Sprintf(command, cart)))
				s.note(ops...)
				return ops != nil && ops[0].Reply == "OK"
			}), command, cart)
		}
	}
	say("   the carts were sold %.1f s after the fault", (now() - from).Seconds())
	g.wait(2, 7)
}

func (s *Shop) killsAmongSplits(g Stage) {
	for range 4 {
		split, victim := []string{"split"}, pick(g.r, g.all()...)
		for range 6 {
			split = append(split, s.fresh(g.r))
		}
		go g.larch(split...)
		g.wait(0.03, 0.2)
		g.kill(victim)
		g.start(victim)
		g.wait(1, 2)
	}
}

func (s *Shop) note(ops ...*Op) {
	s.recording.Lock()
	defer s.recording.Unlock()
	for _, o := range ops {
		s.Ops[o.Words[1]] = append(s.Ops[o.Words[1]], o)
	}
}

func (s *Shop) fresh(r *rand.Rand) string { return keyName(r.IntN(lanes), int(s.serial.Add(1))) }

func product(i int) string { return fmt.Sprintf("%c/scarce%d", 'a'+i%lanes, i) }

// attempt sends a command once, in any way. A hasty caller hangs up within a few milliseconds.
func (s *Shop) attempt(r *rand.Rand, command string) *Op {
	o, n := &Op{Words: strings.Fields(command), Call: now()}, pick(r, s.all()...)
	patience := 10 * time.Second
	if r.IntN(20) == 0 {
		patience, o.Via = between(r, 0, 10*time.Millisecond), "hasty-"
	}
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	switch r.IntN(3) {
	case 0:
		o.Reply, o.Via, o.Ret = cartViaGo(ctx, s.client, o), o.Via+"go", now()
	case 1:
		o.Reply, o.Via, o.Ret = cartViaGRPC(ctx, n.grpc, o), o.Via+"grpc-"+n.name, now()
	default:
		ops := n.redisCarts(o.Words)
		if ops == nil {
			return &Op{Reply: "BROKEN"}
		}
		o = ops[0]
		o.excuseIdleConnection()
	}
	s.note(o)
	return o
}

// excuseIdleConnection marks a command that broke at once. Its connection may have lain idle since before a restart.
func (o *Op) excuseIdleConnection() {
	if o.Reply == "BROKEN" && o.Ret-o.Call < 100*time.Millisecond {
		o.Via = "hasty-" + o.Via
	}
}

// insist repeats a command until it is answered.
func (s *Shop) insist(r *rand.Rand, format string, args ...any) string {
	for ; !s.closing.Load(); time.Sleep(100 * time.Millisecond) {
		if o := s.attempt(r, fmt.Sprintf(format, args...)); o.answered() {
			return o.Reply
		}
	}
	return "BROKEN"
}

// checkout takes one cart through a few commands.
func (s *Shop) checkout(r *rand.Rand) {
	cart := s.fresh(r)
	keys := []string{hotProduct, hotProduct, product(r.IntN(products)), product(r.IntN(products))}
	own := s.stockOwnKeys(r, cart)
	s.carryOut(r, cart, planCart(r, cart, append(keys, own...)), own)
}

// stockOwnKeys gives every other cart keys of its own.
func (s *Shop) stockOwnKeys(r *rand.Rand, cart string) (own []string) {
	if r.IntN(2) == 0 {
		own = ownKeys(cart)
	}
	for _, key := range own {
		s.insist(r, "STOCK.ADD %s %d first FORCE", key, ownStock)
	}
	return own
}

// carryOut sends a cart's commands. It may walk away at any of them, and never come back.
func (s *Shop) carryOut(r *rand.Rand, cart string, plan, own []string) {
	switch r.IntN(5) {
	case 0:
		var pipeline [][]string
		for _, command := range append(plan, "CART.GET "+cart) {
			pipeline = append(pipeline, strings.Fields(command))
		}
		s.note(pick(r, s.all()...).redisCarts(pipeline...)...)
		return
	case 1: // a second browser tab
		var tab sync.WaitGroup
		defer tab.Wait()
		rival := rand.New(rand.NewPCG(r.Uint64(), 0))
		tab.Go(func() {
			time.Sleep(between(rival, 0, 100*time.Millisecond))
			s.attempt(rival, pick(rival, "CART.RELEASE "+cart, "CART.COMMIT "+cart+" 1", plan[0]))
		})
	}
	for _, command := range plan {
		answered := s.attempt(r, command).answered()
		if !answered && r.IntN(2) == 0 || r.IntN(20) == 0 {
			return
		}
		if !answered || r.IntN(5) == 0 {
			s.insist(r, "%s", command)
		}
		if own != nil && r.IntN(2) == 0 {
			s.attempt(r, "CART.GET "+cart)
			s.attempt(r, "STOCK.GET "+pick(r, own...)+" SHORT")
			s.attempt(r, "CART.GET "+cart)
		}
	}
}

// planCart draws a cart's commands beforehand, so some will name a version that was refused, or sell too much.
func planCart(r *rand.Rand, cart string, keys []string) (plan []string) {
	lines := func(most int) string {
		text := fmt.Sprint(keys[0], " ", 1+r.IntN(most))
		for _, key := range keys[1:] {
			if r.IntN(5) < most {
				text += fmt.Sprint(" ", key, " ", 1+r.IntN(most))
			}
		}
		return text
	}
	ttl := func() int64 { return pick(r, 30, 300, 2000, longestTTL.Milliseconds()) }
	add := func(verb string, args ...any) { plan = append(plan, "CART."+verb+" "+cart+" "+fmt.Sprintln(args...)) }
	version := 1
	add("RESERVE", version, ttl(), lines(4))
	for range r.IntN(5) {
		switch r.IntN(6) {
		case 0:
			add("EXTEND", ttl())
		case 1:
			plan = append(plan, pick(r, plan...))
		case 2, 3:
			version++
			add("SELL", version, lines(1))
		default:
			version += pick(r, 0, 1, 1, 1, 2)
			add("RESERVE", version, ttl(), lines(4))
		}
	}
	for range 1 + r.IntN(2) {
		if r.IntN(3) == 0 {
			add("RELEASE")
		} else {
			add("COMMIT", version, pick(r, "", "", lines(1)))
		}
	}
	return plan
}

func (s *Shop) transfer(r *rand.Rand) {
	name, units := s.fresh(r), 1+r.IntN(5)
	command := fmt.Sprintln("STOCK.ADJUST", name, product(r.IntN(products)), -units, product(r.IntN(products)), units,
		hotProduct, -1, receipt(name), 1)
	for range 1 + r.IntN(2) {
		s.attempt(r, command)
	}
}

// restock delivers to any product, and sells every other one at a till. The rest must never have a shortfall.
func (s *Shop) restock(r *rand.Rand) {
	i, id := r.IntN(products), s.serial.Add(1)
	delta := 15
	if onHand, _, _, _ := threeCounts(s.insist(r, "STOCK.GET %s SHORT", product(i))); onHand > 60 {
		delta = 1
	}
	if i%2 == 0 && r.IntN(4) == 0 {
		delta = -25
	}
	for range 1 + r.IntN(2) {
		s.insist(r, "STOCK.ADD %s %d %d FORCE", product(i), delta, id)
	}
}

// till sells what a cart holds. It is alone on its key, and so knows every answer beforehand.
func (s *Shop) till(r *rand.Rand) {
	fill := strings.NewReplacer("key", s.fresh(r)+"/scarce", "order", s.fresh(r), "rival", s.fresh(r))
	for _, step := range [][2]string{
		{"STOCK.ADD key 5 delivery FORCE", ":5"},
		{"CART.RESERVE order 1 3600000 key 3", "OK"},
		{"STOCK.ADD key -4 sale FORCE", ":3"},
		{"STOCK.GET key SHORT", "[3 3 2]"},
		{"CART.RESERVE order 2 3600000 key 2", "OK"},
		{"CART.RESERVE rival 1 3600000 key 1", "INSUFFICIENT"},
		{"STOCK.GET key SHORT", "[2 2 1]"},
		{"STOCK.SET key 0 count FORCE", "OK"},
		{"STOCK.ADD key 1 return FORCE", ":2"},
		{"CART.RESERVE order 3 3600000 key 3", "INSUFFICIENT"},
		{"CART.RELEASE order", "OK"},
		{"STOCK.GET key SHORT", "[1 0 0]"},
		{"CART.RELEASE rival", "OK"},
	} {
		command := fill.Replace(step[0])
		reply := s.insist(r, "%s", command)
		s.judge("P65", "carts/till", reply == step[1] || s.closing.Load(), "%s -> %s, not %s", command, reply, step[1])
	}
}

// split cuts among the newest carts and their keys, and among those that are exported. The cuts come together, since
// `larch status --wait` needs a moment at which a rule has undone them all.
func (s *Shop) split(r *rand.Rand) {
	newest := keyName(r.IntN(lanes), max(0, int(s.serial.Load())-r.IntN(20)))
	s.larch("split", newest, product(r.IntN(products)), pick(r, twins[0][1], accounts[1]))
	time.Sleep(3 * time.Second)
}

// askAll sends commands until each is answered. They are not judged as pipelines.
func (s *Shop) askAll(commands [][]string) (answers []*Op) {
	for some := range slices.Chunk(commands, 200) {
		var ops []*Op
		s.need("unreadable", soon(20*time.Second, func() bool {
			ops = pick(s.r, s.all()...).redisCarts(some...)
			return ops != nil && !slices.ContainsFunc(ops, func(o *Op) bool { return !o.answered() })
		}), some[0])
		answers = append(answers, ops...)
	}
	for _, o := range answers {
		o.Pipe, o.Seq = 0, 0
	}
	return answers
}

// takeStock reads every key that any command has named.
func (s *Shop) takeStock() {
	keys := Basket{}
	for name, ops := range s.Ops {
		for _, o := range ops {
			if keys.add(o.basket(), 0); o.is("STOCK.ADD") {
				keys[name] = 0
			}
			for _, l := range o.sourceLines() {
				for _, key := range l.keys {
					keys[key] = 0
				}
			}
		}
	}
	var reads [][]string
	for key := range keys {
		reads = append(reads, []string{"STOCK.GET", key, "SHORT"})
	}
	for _, o := range s.askAll(reads) {
		s.Final[o.Words[1]] = o.Reply
	}
}

// askEndings reads every cart, and repeats the part sales that were left in doubt. No cart is open any longer,
// so a repeat can only say whether its sale was made.
func (s *Shop) askEndings() {
	var questions [][]string
	for name, ops := range s.Ops {
		if ops[0].onCart() {
			questions = append(questions, []string{"CART.GET", name})
		}
		for _, o := range ops {
			if o.is("CART.SELL") && !o.answered() {
				questions = append(questions, o.Words)
			}
		}
	}
	for _, o := range s.askAll(questions) {
		s.expect("open-for-ever", viewOf(o.Reply).state != "OPEN", o)
		s.note(o)
	}
}
