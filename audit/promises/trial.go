//go:build linux

package main

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// A Trial has a cluster of its own, for what may rightly lose writes, could wreck the cluster, or needs other settings.
type Trial struct {
	Stage
	name, promises string
	clerks         sync.WaitGroup
	closing        atomic.Bool
	abandoned      atomic.Bool          // the trial has ended, so no node will answer again
	door           atomic.Pointer[Node] // if set, the clerks use no other node
	ledger         []*Op                // guarded by Cluster.mu
	excused        []Span               // deliveries that were acknowledged in these may be lost
	others         []*Cluster
}

var trials = []struct {
	name, promises string
	run            func(*Trial)
}{
	{"recover-lost-majority", "P62", func(t *Trial) { t.lostMajority(false) }},
	{"recover-and-the-lost-return", "P62", func(t *Trial) { t.lostMajority(true) }},
	{"recover-intact-disk", "P62", func(t *Trial) { t.stopWaiting(false) }},
	{"recover-old-disk", "P62", func(t *Trial) { t.stopWaiting(true) }},
	{"recover-behind-firewall", "P62", (*Trial).behindFirewall},
	{"recover-in-partition", "P62", (*Trial).inPartition},
	{"recover-beside-newcomer", "P62", (*Trial).besideNewcomer},
	{"staging", "P13 P33 P70", (*Trial).staging},
	{"copy", "P33", (*Trial).copyOfMember},
	{"strangers", "P32", (*Trial).strangers},
	{"directory-down", "P61", (*Trial).directoryDown},
	{"other-format", "P52", (*Trial).otherFormat},
	{"all-damaged", "P52", (*Trial).allDamaged},
	{"roles", "P57", (*Trial).roles},
	{"revocation", "P34", (*Trial).revocation},
	{"certificates", "P58", (*Trial).certificates},
	{"hostile", "P41 P59", (*Trial).hostile},
	{"replies", "P14 P25 P31", (*Trial).replies},
	{"verbs", "P35", (*Trial).verbs},
	{"diverged", "P44", (*Trial).diverged},
	{"unasked", "P64", (*Trial).unasked},
	{"one-window", "P18", (*Trial).oneWindow},
	{"full-disks", "P45", (*Trial).fullDisks},
	{"files", "P56", (*Trial).files},
	{"handshakes", "P41 P59", (*Trial).handshakes},
	{"descriptors", "P59", (*Trial).descriptors},
	{"holds-through-outage", "P21", (*Trial).holdsThroughOutage},
	{"many-behind", "P7 P8", func(t *Trial) { t.farBehind(500, tinyFlags) }}, // only what is flushed is trimmed
	{"far-behind", "P7", func(t *Trial) { t.farBehind(1, "--tune follower-patience=2s") }},
	{"zones", "P39", (*Trial).zones},
	{"new-fleet", "P60", (*Trial).newFleet},
	{"no-inodes", "P45", (*Trial).noInodes},
	{"one-replica", "P1 P13", (*Trial).oneReplica},
	{"carts-on-three", "P53", func(t *Trial) { t.carts(3) }},
	{"carts-on-five", "P53", func(t *Trial) { t.carts(5) }},
	{"planned-stops", "P39 P48", (*Trial).plannedStops},
	{"replaced-machines", "P39 P60", (*Trial).replacedMachines},
	{"reboots-beside-dead", "P71", func(t *Trial) { t.rebootsBesideDead(3) }},
	{"reboots-beside-dead-of-five", "P71", func(t *Trial) { t.rebootsBesideDead(5) }},
	{"lost-cluster", "P67", func(t *Trial) { t.lostCluster(program) }},
	{"recover-after-new-disk", "P62", (*Trial).afterNewDisk},
	{"pipelines-without-majority", "P42", (*Trial).pipelinesWithoutMajority},
	{"long-absences", "P39 P40", (*Trial).longAbsences},
	{"full-pool-on-one", "P59", func(t *Trial) { t.fullPool(1, 512, 600, 128) }},
	{"full-pool-on-three", "P59", func(t *Trial) { t.fullPool(3, 256, 400, 32) }},
	{"rolling-upgrade", "P69 P39", (*Trial).rollingUpgrade},
	{"last-release", "P69", (*Trial).lastRelease},
	{"five-and-back", "P60 P39", (*Trial).fiveAndBack},
	{"zones-during-moves", "P39 P60", (*Trial).zonesDuringMoves},
	{"deaths-among-merges", "P39 P68", (*Trial).deathsAmongMerges},
	{"restore-into-next-build", "P67 P69", func(t *Trial) { t.lostCluster(nextProgram) }},
	{"holds-across-merges", "P68", (*Trial).holdsAcrossMerges},
	{"shelves", "P2 P10 P13 P16", (*Trial).shelves},
	{"upheavals", "P2 P10 P13 P16", (*Trial).upheavals},
	{"laggards", "P2 P13 P40", (*Trial).laggards},
	{"spilled-holds", "P15 P16 P21", (*Trial).spilledHolds},
	{"imports-under-faults", "P55", (*Trial).importsUnderFaults},
	{"damaged-runs", "P51", (*Trial).damagedRuns},
	{"older-file", "P51", (*Trial).olderFile},
	{"cramped-disks", "P45", (*Trial).crampedDisks},
	{"outgrown-disks", "P45", (*Trial).outgrownDisks},
	{"power-loss-on-one", "P1 P13", func(t *Trial) { t.powerLoss(1) }},
	{"power-loss-on-three", "P1 P13", func(t *Trial) { t.powerLoss(3) }},
	{"carts-together", "P53", func(t *Trial) { t.cartsTogether(3) }},
	{"carts-in-regions", "P53", (*Trial).cartsInRegions},
	{"carts-without-power", "P53 P1", (*Trial).cartsWithoutPower},
	{"changing-rules", "P77", (*Trial).changingRules},
	{"carts-after-recovery", "P81", (*Trial).cartsAfterRecovery},
	{"cart-replies", "P53", (*Trial).cartReplies},
}

// runTrials runs those that are asked for, two at a time.
func runTrials(record *Record, dir string) {
	var running sync.WaitGroup
	turns := make(chan bool, 2)
	for i, trial := range trials {
		if *trialNames != "all" && !named(*trialNames, trial.name) {
			continue
		}
		turns <- true
		running.Go(func() {
			defer func() { <-turns }()
			c := newCluster(record, filepath.Join(dir, trial.name), 2000+200*i, 3) // below the ports of outgoing connections
			t := &Trial{Stage: Stage{Cluster: c, r: rand.New(rand.NewPCG(*seed, uint64(i)))}, name: trial.name, promises: trial.promises}
			say("the trial %s begins", t.name)
			defer t.close()
			trial.run(t)
		})
	}
	running.Wait()
}

// expect judges a case of the trial's promises.
func (t *Trial) expect(kind string, kept bool, what ...any) bool {
	return t.judge(t.promises, t.name+"/"+kind, kept, "at %v: %s", now(), strings.TrimSpace(fmt.Sprintln(what...)))
}

// need is expect for what the rest of the trial rests on.
func (t *Trial) need(kind string, kept bool, what ...any) {
	if !t.expect(kind, kept, what...) {
		runtime.Goexit()
	}
}

func (t *Trial) do(args ...string) string {
	out, ok := t.larch(args...)
	t.need(args[0]+"-failed", ok, args, out)
	return strings.TrimSpace(out)
}

func soon(within time.Duration, holds func() bool) bool {
	for end := now() + within; !holds(); time.Sleep(200 * time.Millisecond) {
		if now() > end {
			return false
		}
	}
	return true
}

// another makes a second cluster, with no nodes yet.
func (t *Trial) another(name string, replicas int) *Cluster {
	t.others = append(t.others, newCluster(t.Record, t.dir+"-"+name, t.port+100, replicas))
	return t.others[len(t.others)-1]
}

// open founds the cluster and sets the clerks to work. One node, drawn by lot, is the few.
func (t *Trial) open(nodes int) {
	t.found(nodes)
	for lane := range lanes {
		r := rand.New(rand.NewPCG(t.r.Uint64(), 0))
		t.clerks.Go(func() { t.clerk(r, lane) })
	}
	t.wait(2, 3)
	if nodes > t.replicas {
		t.wait(8, 9) // for the ranges to spread
	}
	t.settle()
	all := t.all()
	t.r.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	t.few, t.rest = all[:1], all[1:]
}

// clerk delivers one unit to key after key, through any node, and reads an earlier key each time.
func (t *Trial) clerk(r *rand.Rand, lane int) {
	send := func(words ...string) *Op {
		n := t.door.Load()
		if n == nil {
			n = pick(r, t.all()...)
		}
		ops, _ := n.redis(never, words)
		if ops == nil {
			return &Op{Reply: "BROKEN"}
		}
		t.write(ops...)
		return ops[0]
	}
	for i := 0; !t.closing.Load(); time.Sleep(20 * time.Millisecond) {
		if send("STOCK.ADD", t.key(lane, i), "1", "delivery").answered() {
			i++
			send("STOCK.GET", t.key(lane, r.IntN(i)))
		}
	}
}

func (t *Trial) key(lane, i int) string { return keyName(lane, i) + "/" + t.name }

func (t *Trial) write(ops ...*Op) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.ledger = append(t.ledger, ops...)
}

// settle requires the cluster to become whole, and returns a time before which every replica has every delivery.
func (t *Trial) settle() time.Duration {
	from := now()
	if whole := t.heal(t.name, t.promises, t.all()[0]); t.regions == nil {
		t.need("not-whole", whole)
	} // Among regions it may only be led from afar. That has failed P40, but its record is still worth judging.
	t.before = t.ranges()
	return from
}

// audit stops the clerks, and reads every delivery back through every node.
func (t *Trial) audit() {
	t.door.Store(nil)
	t.settle()
	t.wait(1, 2)
	t.closing.Store(true)
	t.clerks.Wait()
	t.verify()
	var reads [][]string
	for _, o := range t.ledger {
		if o.is("STOCK.ADD") {
			reads = append(reads, []string{"STOCK.GET", o.Words[1]})
		}
	}
	for _, n := range t.all() {
		for some := range slices.Chunk(reads, 200) {
			t.expect("unreadable", soon(20*time.Second, func() bool {
				ops, _ := n.redis(never, some...)
				t.write(ops...)
				return ops != nil && !slices.ContainsFunc(ops, func(o *Op) bool { return !o.answered() })
			}), "through", n.name)
		}
	}
}

func (t *Trial) close() {
	t.abandoned.Store(true)
	t.closing.Store(true)
	for _, c := range append(t.others, t.Cluster) {
		c.end()
	}
	t.clerks.Wait()
	var lines []byte
	for _, o := range t.ledger {
		lines = fmt.Appendln(lines, o)
	}
	os.WriteFile(t.dir+"/ledger.txt", lines, 0o644)
	t.checkLedger(t.promises, t.name, t.ledger, t.excused)
	t.Record.mu.Lock()
	defer t.Record.mu.Unlock()
	for _, c := range append(t.others, t.Cluster) {
		if len(t.Broken) == 0 { // or the trials together would take many gigabytes
			os.RemoveAll(c.dir)
		}
	}
}

// checkLedger requires that each delivery counts once at most, and is there for good once it is acknowledged, unless that was at an excused time.
func (r *Record) checkLedger(promises, trial string, ledger []*Op, excused []Span) {
	acked := map[string]*Op{}
	for _, o := range ledger {
		if o.Reply == ":1" && !slices.ContainsFunc(excused, func(s Span) bool { return s.From <= o.Ret && o.Call <= s.To }) {
			acked[o.Words[1]] = o
		}
	}
	r.checkSettled(promises, trial, ledger, excused)
	for _, o := range ledger {
		if ack := acked[o.Words[1]]; o.Reply == "[0 0]" {
			r.judge(promises, trial+"/delivery-lost", ack == nil || o.Call < ack.Ret, "%v\n\t\t%v", ack, o)
		} else if o.answered() {
			r.judge(promises, trial+"/wrong-count", o.Reply == ":1" || o.Reply == "[1 0]", "%v", o)
		}
	}
}

// checkSettled requires that a delivery which may have been lost is lost for good or kept for good, once its excuse has ended.
func (r *Record) checkSettled(promises, trial string, ledger []*Op, excused []Span) {
	var after time.Duration
	for _, s := range excused {
		after = max(after, s.To)
	}
	firsts := map[string]*Op{}
	for _, o := range ledger { // a key is read only once its delivery has been answered
		if o.is("STOCK.GET") && o.answered() && o.Call > after {
			first := cmp.Or(firsts[o.Words[1]], o)
			firsts[o.Words[1]] = first
			r.judge(promises, trial+"/count-wavers", first.Reply == o.Reply, "%v\n\t\t%v", first, o)
		}
	}
}
