//go:build linux

package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"
)

// This file has the trials in which faults meet one heavy kind of data: many rows, large values, many holds or imports.

// smallFiles has rows leave memory for files within moments, and snapshots take many chunks.
const smallFiles = "--tune tree-bytes=8192 --tune save-period=200ms --tune flush-period=500ms " +
	"--tune snapshot-chunk-bytes=4096"

// eagerTrims has a node that was away for a moment need snapshots.
const eagerTrims = "--tune trim-entries=50 --tune follower-patience=1s"

// counted requires that the running nodes have counted an event, without which the trial would have shown little.
func (t *Trial) counted(event string) {
	t.expect("no-"+event, soon(30*time.Second, func() bool {
		return slices.ContainsFunc(t.all(), func(n *Node) bool { return n.events(event) > 0 })
	}))
}

// shelves sells from a million imported rows, and deletes and makes some again, while their files are compacted.
func (t *Trial) shelves() {
	t.flags = strings.Fields("--tune split-rate=0 --tune tree-bytes=16384 --tune save-period=500ms --tune flush-period=1s")
	t.open(3)
	finish := t.keep(500_000, 4, 100, 20, 300)
	t.inflict(
		func() { t.on(t.few, t.waiting(10, 10)).Starve(); t.counted("compaction-committed") },
		t.killAll,
		func() {
			t.do("split", fmt.Sprintf("kept/0/%07d", t.r.IntN(500_000)))
			t.on(t.few, t.waiting(3, 3)).Kill()
		},
		func() { t.on(t.few, t.waiting(5, 5)).FalseStarts() },
		func() { t.on(t.few).EmptyDisk() },
		func() { t.on(t.few, t.waiting(1, 2)).FallBack() },
		func() { t.on(t.all()).Reboot() },
	)
	finish()
}

// upheavals strikes nodes that are still dealing with the last fault. Every node works in rounds, however idle.
func (t *Trial) upheavals() {
	t.flags = strings.Fields(smallFiles + " " + eagerTrims + " --tune busy-rate=1")
	t.open(4)
	finish := t.keep(6000, 60, 100, 20, 300)
	stopSplits := t.meanwhile(func(r *rand.Rand) {
		t.larch("split", "--timeout", "5s", fmt.Sprintf("kept/%d/%07d", r.IntN(2), r.IntN(6000)))
		time.Sleep(time.Second)
	})
	t.inflict(
		func() { t.on(t.all()[:2], t.waiting(10, 10)).Flicker() },
		func() { t.on(t.few).FalseStarts() },
		t.killWhileRebuilt,
		func() { // the node's replicas are removed, and then given back, as it keeps starting
			id := t.id(t.few[0])
			for _, verb := range []string{"drain", "activate"} {
				t.larch("node", verb, id, "--timeout", "1s")
				t.on(t.few).FalseStarts()
			}
			t.do("node", "activate", id)
		},
		func() { t.on(t.all(), t.waiting(3, 3)).Pause() },
	)
	stopSplits()
	finish()
}

// killWhileRebuilt kills an emptied node as soon as it has installed a snapshot, with more on their way, and again.
func (t *Trial) killWhileRebuilt() {
	t.on(t.few).EmptyDisk()
	struck := 0
	for range 4 {
		for end := now() + 10*time.Second; now() < end; time.Sleep(20 * time.Millisecond) {
			if t.few[0].events("snapshot-installed") > 0 {
				struck++
				break
			}
		}
		t.on(t.few).Kill()
	}
	t.expect("no-rebuild-was-struck", struck > 0)
}

// laggards writes values of up to 1 MiB on small nodes, of which one at a time falls behind. Leaders wait 20 s for a
// follower, so it catches up by the log as well as by snapshots. No node may outgrow its memory.
func (t *Trial) laggards() {
	const memory = 256
	t.flags = words("--memory", fmt.Sprint(memory, "MiB"), "--split-size", "4MiB", "--tune", "follower-patience=20s")
	t.open(3)
	finish := t.keep(1000, 2, 96, 1<<10, 15<<10, 17<<10, 100<<10, 1<<20)
	ranges := len(t.ranges())
	for _, fault := range []func(){
		func() { t.on(t.few, t.waiting(15, 15)).Starve() },
		func() { t.on(t.few, t.serving("P39", t.name), t.waiting(10, 10)).Pause() },
		func() { t.on(t.few, t.serving("P39", t.name), t.waiting(10, 10)).Kill() },
		func() { t.on(t.few, t.waiting(25, 25)).Pause() },
	} {
		t.inflict(fault)
		for _, n := range t.all() {
			status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", n.process.Pid))
			peak, _ := peakMiB(string(status))
			t.judge("P59", t.name+"/memory", peak > 0 && peak <= memory+memory/10, "%s reached %d MiB of %d", n.name, peak, memory)
		}
	}
	t.expect("no-split-for-size", len(t.ranges()) > ranges)
	finish()
}

// spilledHolds makes more holds than the nodes' memory has room for. Half of them then expire together, and the rest
// are extended, sold and released through faults.
func (t *Trial) spilledHolds() {
	// Each key has so many lasting holds of one unit, and as many brief ones of a larger quantity.
	const keys, holds, brief, onHand = 60, 1500, 1 << 20, 1 << 40
	const ttl, allowance = 30 * time.Second, 2 * time.Second
	t.flags = strings.Fields("--memory 128MiB --tune split-rate=0 " + eagerTrims)
	t.open(3)
	key := func(i int) string { return fmt.Sprintf("spilled/%02d", i) }
	forEachKey := func(command func(key string) []string) (commands [][]string) {
		for i := range keys {
			commands = append(commands, command(key(i)))
		}
		return commands
	}
	reserve := func(key string, hold int) []string { return words("STOCK.RESERVE", key, hold, 1, 3_600_000) }
	t.insistAll(forEachKey(func(key string) []string { return words("STOCK.SET", key, onHand, "count") }))
	var grants [holds][]*Op
	sent := now()
	for hold := range holds {
		answers, _ := t.insistAll(slices.Concat(
			forEachKey(func(key string) []string { return reserve(key, hold) }),
			forEachKey(func(key string) []string {
				return words("STOCK.RESERVE", key, fmt.Sprint("brief", hold), brief, (sent+ttl-now()).Milliseconds()+1)
			})))
		grants[hold] = answers[:keys]
		t.need("too-slow-to-fill", now() < sent+ttl-5*time.Second, hold)
	}

	// The oldest brief hold is by now only in a file. It is extended on the even keys.
	expectHeld := func(kind string, count int, held func(key int) int) {
		reads := forEachKey(func(key string) []string { return words("STOCK.GET", key) })[:count]
		t.expectAll(kind, reads, func(i int) string { return fmt.Sprint([]int{onHand, held(i)}) })
	}
	extend := forEachKey(func(key string) []string { return words("STOCK.EXTEND", key, "brief0", 3_600_000) })
	for i := 0; i < keys; i += 2 {
		t.expectAll("not-extended", extend[i:i+1], func(int) string { return "OK" })
	}
	time.Sleep(sent + ttl - 2*time.Second - now())
	early, _ := t.insistAll(forEachKey(func(key string) []string { return words("STOCK.GET", key) })[:keys/3])
	for _, o := range early {
		t.judge("P20", t.name+"/ended-early", o.Ret > sent+ttl || o.Reply == fmt.Sprint([]int{onHand, holds * (1 + brief)}), "%v", o)
	}
	var longest time.Duration // of the waits for an answer, by which a hold's time may have begun late
	for _, answers := range grants {
		longest = max(longest, answers[keys-1].Ret-answers[0].Call)
	}
	time.Sleep(sent + ttl + longest + allowance - now())

	// Writes, too, may be the first to touch a key whose holds are all overdue.
	last := key(keys - 1)
	t.expectAll("first-use", [][]string{
		words("STOCK.RESERVE", last, "all", onHand-holds, 3_600_000), words("STOCK.RELEASE", last, "all"),
		words("STOCK.COMMIT", key(keys-3), "brief7"), words("STOCK.HOLDS", key(keys-5), "AFTER", "brief"),
	}, func(i int) string { return []string{":0", "OK", "EXPIRED", "[]"}[i] })
	extended := func(key int) int { return (1 - key%2) * brief }
	expectHeld("ended-late", keys, func(i int) int { return holds + extended(i) })

	order, ended, sold := t.r.Perm(holds), 0, 0
	finish := t.meanwhile(func(r *rand.Rand) {
		if time.Sleep(100 * time.Millisecond); ended == holds {
			return
		}
		hold, verb := order[ended], pick(r, "STOCK.COMMIT", "STOCK.RELEASE")
		t.expectAll("wrong-repeat", forEachKey(func(key string) []string { return reserve(key, hold) }),
			func(i int) string { return grants[hold][i].Reply })
		t.expectAll("hold-lost", slices.Concat(
			forEachKey(func(key string) []string { return words("STOCK.EXTEND", key, order[holds-1], 3_600_000) })[:min(keys, holds-1-ended)],
			forEachKey(func(key string) []string { return words(verb, key, hold) })), func(int) string { return "OK" })
		if ended++; verb == "STOCK.COMMIT" {
			sold++
		}
	})
	t.inflict(
		t.killAll,
		func() { t.do("split", key(40)); t.on(t.few, t.waiting(5, 5)).FalseStarts() },
		func() { t.on(t.few).EmptyDisk() },
		func() { t.do("split", key(10)); t.on(t.few, t.waiting(2, 3)).Pause() },
	)
	finish()
	t.counted("compaction-committed")
	t.inflict(t.killAll)
	t.expectAll("wrong-count", forEachKey(func(key string) []string { return words("STOCK.GET", key) }),
		func(i int) string { return fmt.Sprint([]int{onHand - sold, holds - ended + extended(i)}) })
	t.audit()
}

// importsUnderFaults cuts imports short while nodes fail, and runs them again while what has arrived is being sold.
func (t *Trial) importsUnderFaults() {
	t.open(3)
	kill := func() { t.on(t.few, t.waiting(3, 3)).Kill() }
	pause := func() { t.on(t.few, t.waiting(1, 3)).Pause() }
	t.inflict(
		func() { t.cutImportShort(syscall.SIGINT, t.killAll) },
		func() { t.cutImportShort(syscall.SIGKILL, kill) },
		func() { t.cutImportShort(syscall.SIGCONT, t.killAll) },
		func() { t.cutImportShort(syscall.SIGCONT, pause) },
	)
	t.audit()
}

// cutImportShort imports a file that is in no order, and too large to be sorted in one piece. Part-way, the importer
// gets a signal and the cluster a fault. Once that file is in, a second one replaces its counts.
func (t *Trial) cutImportShort(signal syscall.Signal, fault func()) {
	const rows, oneIn, allSetBefore = 600_000, 1000, 3 // the last is an exit status
	prefix := fmt.Sprint("import/", now().Milliseconds(), "/a-long-name-for-a-department/")
	keys, want := make([]string, rows), map[string]int{}
	var forSale, reads [][]string
	for i := range keys {
		keys[i] = fmt.Sprintf("%s%06d", prefix, i)
		want[keys[i]] = 10_000 + i%997
		if i%oneIn == 0 {
			forSale = append(forSale, words("STOCK.ADD", keys[i], -1))
		} else if i%oneIn == oneIn/2 {
			reads = append(reads, words("STOCK.GET", keys[i]))
		}
	}
	for _, read := range reads[:len(reads)/2] { // so that the nodes have these rows cached
		t.insistAll([][]string{words("STOCK.SET", read[1], 0, "empty")})
	}
	t.r.Shuffle(rows, func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
	file := t.writeCounts(keys, func(key string) int { return want[key] })

	highest := map[string]int64{} // each import raises the counts of the rows that are only read
	stopReading := t.meanwhile(func(*rand.Rand) {
		answers, _ := t.insistAll(reads)
		for _, o := range answers {
			onHand, _, _ := counts(o)
			t.expect("count-went-back", onHand >= highest[o.Words[1]], o)
			highest[o.Words[1]] = onHand
		}
	})
	defer stopReading()
	sell := func() (sold int) {
		sales, id := slices.Clone(forSale), fmt.Sprint("sale", now())
		for i := range sales {
			sales[i] = append(slices.Clip(sales[i]), id)
		}
		answers, _ := t.insistAll(sales)
		for _, o := range answers {
			if o.Reply != "INSUFFICIENT" {
				want[o.Words[1]]--
				sold++
			}
		}
		return sold
	}
	start := func() *exec.Cmd {
		importer := t.command(importing(file, "--ranges", "6")...)
		must(importer.Start() == nil, "import")
		return importer
	}
	finished := func(importer *exec.Cmd) bool {
		sell()
		importer.Wait()
		return slices.Contains([]int{0, allSetBefore}, importer.ProcessState.ExitCode())
	}

	importer := start()
	for end := now() + time.Minute; t.rest[0].ask("EXISTS", forSale[0][1]) != ":1" && now() < end; {
	}
	importer.Process.Signal(syscall.SIGSTOP) // its blocks are on their way, and it cannot record that they arrived
	arrived := sell()
	say("   %s: the import was stopped when %d of %d watched rows had arrived", t.name, arrived, len(forSale))
	importer.Process.Signal(signal)
	importer.Process.Signal(syscall.SIGCONT)
	if signal == syscall.SIGKILL {
		importer.Wait()
		importer = start()
	}
	t.wait(0, 0.05)
	fault()
	done := finished(importer)
	for runs := 0; !done && runs < 3; runs++ {
		done = finished(start())
	}
	t.need("never-finished", done && finished(start()))
	expectCounts := func() {
		t.expectAll("old-count-read", reads, func(i int) string { return fmt.Sprint([]int{want[reads[i][1]], 0}) })
		t.expectExport(prefix, want)
	}
	expectCounts()
	for key := range want {
		want[key] *= 2
	}
	t.do(importing(t.writeCounts(keys, func(key string) int { return want[key] }))...)
	expectCounts()
}

// importing returns the arguments that import a file, whose keys may be new.
func importing(file string, flags ...string) []string {
	return append([]string{"import", file, "--create"}, flags...)
}
