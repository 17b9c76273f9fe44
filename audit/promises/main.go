//go:build linux

// Command promises records what clients see of a failing cluster, and judges it by promises.md. See README.md.
package main

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"
)

const tinyFlags = "--id-window 10s --split-size 4MiB --replace-after 20s --tune trim-entries=50 --tune follower-patience=2s --tune flush-period=500ms " +
	"--tune save-period=200ms --tune segment-bytes=4194304 --tune snapshot-chunk-bytes=16384 --tune tree-bytes=16384"

var (
	program      = flag.String("binary", "bin/larch", "the binary to judge")
	seed         = flag.Uint64("seed", 1, "fixes the shape of the cluster, and the faults")
	duration     = flag.Duration("duration", 10*time.Minute, "no fault begins after this; with 0 there are only the trials")
	shape        = flag.String("shape", "", "nodes/replicas/settings, such as 3/3/tiny or 5/5/default; by default the seed picks one")
	only         = flag.String("faults", "", "only these faults, separated by commas")
	skip         = flag.String("skip", "", "all but these faults")
	bulk         = flag.Int("bulk", 4, "callers that each add to about 2,500 tallies a second")
	rush         = flag.Int("rush", 0, "callers that send batches as fast as they are answered")
	hot          = flag.Int("hot", 0, "callers that each keep 500 writes under way on the same key")
	withMerges   = flag.Bool("merges", true, "merge ranges throughout the load, and in the trials of carts and restores")
	nextProgram  = flag.String("next-binary", "bin/larch-next", "the binary to upgrade to, from make build-next")
	lastProgram  = flag.String("last-binary", "", "the last release's binary, for the trial last-release")
	trialNames   = flag.String("trials", "all", "the trials that follow the faults, separated by commas, or all, or none")
	fileSystem   = flag.String("file-system", "ext4-writeback", "under power cuts: ext4, ext4-writeback or xfs")
	powerLossFor = flag.Duration("power-loss-for", time.Minute, "how long each of the power-loss trials goes on cutting")
	// withTLS judges the ports as production has them: give it to some runs of each check. It is off since the trials of access
	// use TLS anyway. Its gain was not measured, and the journal has no entry on it.
	withTLS = flag.Bool("tls", false, "put the load and the faults on a cluster with TLS and tokens")
	extra   = flag.String("flags", "", "more flags for every node")
)

func main() {
	flag.Parse()
	isolate()
	runtime.LockOSThread() // nodes are killed when the thread that started them ends
	dir, err := os.MkdirTemp("", "promises-")
	must(err == nil, err)
	record := newRecord(24 * time.Hour)
	say("seed %d, in %s; the clock began at %s", *seed, dir, began.UTC().Format("15:04:05.000"))
	var suspects []string
	if *duration > 0 {
		suspects = underLoad(record, dir)
	}
	runTrials(record, dir)
	if record.report() {
		os.RemoveAll(dir)
		return
	}
	record.keep(filepath.Join(dir, "history.txt"), slices.Collect(maps.Keys(record.Keys)))
	record.keep(filepath.Join(dir, "suspects.txt"), suspects)
	fmt.Println("FAIL: the history, the keys in question, and the nodes' folders and logs are in", dir)
	os.Exit(1)
}

// isolate starts the program again in namespaces of its own, so that its ports, its firewall and its mounts touch nothing else.
func isolate() {
	const inside = "PROMISES_ISOLATED"
	if os.Getenv(inside) == "" {
		unshare, err := exec.LookPath("unshare")
		must(err == nil && os.Geteuid() == 0, "this needs root, unshare, ip, nft and strace")
		must(false, syscall.Exec(unshare, append([]string{unshare, "--net", "--mount"}, os.Args...), append(os.Environ(), inside+"=1")))
	}
	shell(`ip link set lo up; nft 'add table ip check; add chain ip check leaving { type filter hook output priority 0; };'`)
}

// underLoad puts one cluster through fault after fault, judges the record, and returns the keys in question.
func underLoad(record *Record, dir string) (suspects []string) {
	shape := cmp.Or(*shape, []string{"5/5/default", "3/3/tiny", "5/3/tiny", "3/3/default", "5/5/tiny", "5/3/default"}[*seed%6])
	parts := strings.Split(shape, "/")
	must(len(parts) == 3, "there is no shape", shape)
	c := newCluster(record, dir, 20000, int(num(parts[1])))
	if parts[2] == "tiny" {
		c.Window, c.flags = 10*time.Second, strings.Fields(tinyFlags)
	}
	say("the shape is %s", shape)
	if *withTLS {
		c.secure()
	}
	c.found(int(num(parts[0])))
	var err error
	c.client, err = c.dialClient(context.Background(), c.token)
	must(err == nil, err)

	ctx, stop := context.WithCancel(context.Background())
	load := &Load{Cluster: c, ctx: ctx}
	load.start(*seed, *bulk, *rush)
	r, whole := rand.New(rand.NewPCG(*seed, 0)), true
	deck := shuffledFaults(r)
	for round := 0; whole && now() < *duration; round++ {
		whole = load.round(r, deck[round%len(deck)], round%lanes)
	}
	stop()
	load.wg.Wait()
	load.readBack(whole)
	c.end()

	c.reportAnswers()
	say("hot keys took %d deliveries and reserves", load.hotWrites.Load())
	if *withMerges {
		c.reportMerges()
	}
	say("checking %d keys and %d tallies", len(c.Keys), len(c.Tallies))
	suspects = c.check()
	for _, p := range []string{"P2", "P10", "P16", "P20", "P21", "P26", "P28", "P29", "P53"} {
		c.judge(p, "too-few-cases", c.Cases[p] > 100 || !whole, "%d", c.Cases[p])
	}
	return suspects
}

func shuffledFaults(r *rand.Rand) (deck []Fault) {
	for _, i := range r.Perm(len(allFaults)) {
		if name := allFaults[i].name; named(*only, name) || *only == "" && !named(*skip, name) {
			deck = append(deck, allFaults[i])
		}
	}
	must(deck != nil, "there is no such fault")
	return deck
}

func named(list, name string) bool { return slices.Contains(strings.Split(list, ","), name) }

// round is a calm, one fault, and the healing. It says whether the cluster became whole.
func (l *Load) round(r *rand.Rand, f Fault, lane int) bool {
	from := now()
	l.calm.Store(true)
	time.Sleep(4 * time.Second)
	l.verify()
	l.sweep(lane)
	nodes, few := l.all(), l.replicas/2
	r.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	stage := Stage{l.Cluster, l, rand.New(rand.NewPCG(r.Uint64(), 0)), nodes[:few], nodes[few:], l.ranges()}
	l.Calm = append(l.Calm, Span{from, now()})
	l.calm.Store(false)
	say("%s: %d ranges; the minority is %s, and then come %s", f.name, len(stage.before), names(stage.few), names(stage.rest))
	f.run(stage)
	if len(stage.before)*l.replicas >= 500*len(nodes) && slices.Contains(l.flags, "trim-entries=50") {
		f.promises += " P8"
	}
	return l.heal(f.name, f.promises, stage.few[0])
}

// readBack reads every key once the callers have stopped, if the cluster is whole.
func (l *Load) readBack(whole bool) {
	if whole {
		l.verify()
	}
	for _, t := range l.Tallies {
		t.Final = 0 // or one that has vanished would keep its count from an earlier sweep
	}
	for lane := range lanes {
		if !whole || !l.judge("P13", "unreadable", l.sweep(lane), "lane %d", lane) {
			clear(l.Tallies) // they have no final counts
			return
		}
	}
}

func names(nodes []*Node) (list []string) {
	for _, n := range nodes {
		list = append(list, n.name)
	}
	return list
}

func (r *Record) report() bool {
	for _, p := range slices.SortedFunc(maps.Keys(r.Cases), func(a, b string) int { return int(num(a[1:]) - num(b[1:])) }) {
		verdict := "kept"
		for _, kind := range slices.Sorted(maps.Keys(r.Broken)) {
			if examples := r.Broken[kind]; strings.HasPrefix(kind, p+" ") {
				verdict = strings.Replace(verdict, "kept", "BROKEN", 1) + fmt.Sprintf("\n\t%s, %d times:\n\t\t%s", kind, len(examples), strings.Join(examples[:min(2, len(examples))], "\n\t\t"))
			}
		}
		fmt.Printf("%-4s %9d cases  %s\n", p, r.Cases[p], verdict)
	}
	return len(r.Broken) == 0
}

func (r *Record) keep(file string, keys []string) {
	var out []byte
	for _, key := range slices.Sorted(slices.Values(keys)) {
		for _, o := range r.Keys[key] {
			out = fmt.Appendln(out, o)
		}
		out = append(out, '\n')
	}
	must(os.WriteFile(file, out, 0o644) == nil, file)
}
