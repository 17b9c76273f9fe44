//go:build linux

package main

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"
)

// A Stage is one round's cast: a minority that is harmed, and the rest.
type Stage struct {
	*Cluster
	load      *Load
	r         *rand.Rand
	few, rest []*Node
	before    []Range
}

func (s Stage) wait(lo, hi float64) {
	time.Sleep(between(s.r, time.Duration(lo*1e9), time.Duration(hi*1e9)))
}

// serves requires that every range takes a write, through a node of the majority, while the fault lasts.
func (s Stage) serves(promises, fault string) {
	left := s.unserved(s.rest[0], s.before, now()+20*time.Second)
	at, status := now(), ""
	if left != nil {
		status, _ = s.larch("status")
	}
	s.judge(promises, "majority-waits-in-"+fault, left == nil, "at %v, %d ranges had taken no write for 20 s: %q\n%s", at, len(left), left[:min(len(left), 3)], status)
}

// reboot takes from stopped nodes what a machine's restart would: the marks, and the monotonic clock's reading.
func (s Stage) reboot(nodes ...*Node) {
	for _, n := range nodes {
		os.RemoveAll(n.data + ".marks")
		n.uptime = pick(s.r, 0, 7, 100, 100000)
	}
}

func (s Stage) copyDisk(nodes ...*Node) {
	for _, n := range nodes {
		s.pause(true, n)
		time.Sleep(100 * time.Millisecond)
		shell(fmt.Sprintf("rm -rf %s.old; cp -a %[1]s %[1]s.old", n.data))
		s.pause(false, n)
	}
}

func (s Stage) restoreDisk(nodes ...*Node) {
	for _, n := range nodes {
		if shell(fmt.Sprintf("rm -rf %s; mv %[1]s.old %[1]s", n.data)); s.r.IntN(2) == 0 {
			s.reboot(n)
		}
	}
}

func (s Stage) restoreMachine(nodes ...*Node) {
	for _, n := range nodes {
		shell(fmt.Sprintf("rm -rf %s %[1]s.marks; mv %[1]s.old %[1]s; mv %[1]s.marks.old %[1]s.marks", n.data))
	}
}

func (s Stage) emptyDisk(nodes ...*Node) {
	for _, n := range nodes {
		if os.RemoveAll(n.data); s.r.IntN(2) == 0 {
			s.reboot(n)
		}
	}
}

// witnessAway lets the few take writes with just one other node, and brings them back on bad disks while that one is down.
func (s Stage) witnessAway(spoil func(...*Node)) {
	witness, unaware := s.rest[:1], s.rest[1:]
	s.cut(unaware, slices.Concat(s.few, witness))
	s.wait(3, 5)
	s.kill(slices.Concat(s.few, witness)...)
	spoil(s.few...)
	s.mend()
	s.start(s.few...)
	for range s.r.IntN(3) { // they must not forget that they have forgotten
		s.wait(0, 3)
		s.kill(s.few...)
		s.reboot(s.few[:s.r.IntN(2)]...)
		s.start(s.few...)
	}
	s.wait(4, 8)
	s.start(witness...)
}

// storm is brief faults that overlap, on any number of nodes.
func (s Stage) storm(faults int, reboots bool) {
	for range faults {
		nodes := s.all()
		s.r.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
		some, others := nodes[:1+s.r.IntN(2)], nodes[2:]
		restart := func() {
			if s.kill(some...); reboots {
				s.reboot(some...)
			}
			s.wait(0, 1)
			s.start(some...)
		}
		pause := func() { s.pause(true, some...); s.wait(0, 1.5); s.pause(false, some...) }
		pick(s.r, restart, restart, pause, func() { s.mend(); s.cut(some, others) }, func() { s.drop(some, others) }, s.mend)()
		s.wait(0, 1.2)
	}
	s.mend()
}

func (s Stage) probe(n *Node, path string) bool { return s.get(n, path, "") == http.StatusOK }

func (s Stage) ready(n *Node) {
	ready := false
	for end := now() + time.Minute; !ready && now() < end; time.Sleep(20 * time.Millisecond) {
		ready = s.probe(n, "/readyz")
	}
	s.judge("P48", "never-ready", ready, "%s at %v", n.name, now())
}

func (s Stage) verb(args ...string) {
	out, ok := s.larch(args...)
	s.judge("P60", args[1], ok, "at %v: %s", now(), out)
}

// A Fault ends with every node running and every link mended. Its promises are those that healing from it keeps.
type Fault struct {
	name, promises string
	run            func(Stage)
}

var faults = []Fault{
	{"kill", "P7 P40", func(s Stage) { s.kill(s.few...); s.serves("P39", "kill"); s.wait(0, 8); s.start(s.few...) }},
	{"restart", "P40", func(s Stage) { s.stop(syscall.SIGTERM, s.few...); s.wait(0, 1); s.start(s.few...) }},
	{"kill-all", "P40", func(s Stage) { s.kill(s.all()...); s.wait(0, 14); s.start(s.all()...) }},
	{"kill-majority", "P40", func(s Stage) {
		s.kill(s.rest...)
		s.wait(6, 25)
		out, _ := s.larch("status")
		s.judge("P38", "no-problem-listed", strings.Contains(out, "PROBLEM"), "at %v: %s", now(), out)
		_, verified := s.larch("verify", "--timeout", "1s")
		s.judge("P37", "dead-replicas-verified", !verified, "at %v", now())
		s.judge("P63", "serving-alone", !s.probe(s.few[0], "/servingz") || len(s.all()) > s.replicas, "at %v", now())
		s.start(s.rest...)
	}},
	{"stutter", "P40", func(s Stage) {
		for end := now() + 10*time.Second; now() < end; s.wait(0.01, 0.2) {
			s.pause(true, s.few...)
			s.wait(0.02, 0.8)
			s.pause(false, s.few...)
		}
	}},
	{"full-disk", "P40", func(s Stage) {
		for i, n := range slices.Concat(s.few, s.rest) {
			if n.free(pick[int64](s.r, 0, 100<<20, 900<<20)); i == len(s.few)-1 {
				s.wait(2, 4)
				s.serves("P45", "full-disk")
			}
		}
		s.storm(s.r.IntN(6), false)
		s.wait(1, 4)
		for _, n := range s.all() {
			n.free(plenty)
		}
	}},
	{"new-addresses", "P46", func(s Stage) { // some nodes take each other's addresses, and the last a new one
		moving := slices.Concat(s.few, s.rest)[:1+s.r.IntN(len(s.all())-1)]
		s.kill(moving...)
		port := int64(s.port + 500 + int(now().Seconds())%500)
		for _, n := range slices.Backward(moving) {
			port = n.listen.Swap(port)
		}
		s.start(moving...)
	}},
	{"pause", "P7 P40", func(s Stage) { s.pause(true, s.few...); s.wait(1, 5); s.pause(false, s.few...) }},
	{"long-pause", "P7 P40", func(s Stage) {
		s.pause(true, s.few...)
		s.serves("P39", "pause")
		s.wait(8, 28)
		s.pause(false, s.few...)
	}},
	{"pause-all", "P40", func(s Stage) { s.pause(true, s.all()...); s.wait(1, 14); s.pause(false, s.all()...) }},
	{"sleep-through-outage", "P40", func(s Stage) {
		s.pause(true, s.few...)
		s.wait(0, 2)
		s.kill(s.rest...)
		s.wait(2, 12)
		s.start(s.rest...)
		s.wait(0, 4)
		s.pause(false, s.few...)
	}},
	{"cut", "P6 P7", func(s Stage) { s.cut(s.few, s.rest); s.serves("P39", "cut"); s.wait(2, 15); s.mend() }},
	{"deaf", "P6", func(s Stage) { s.drop(s.rest, s.few); s.serves("P39", "deaf"); s.wait(2, 8); s.mend() }},
	{"mute", "P6", func(s Stage) { s.drop(s.few, s.rest); s.serves("P39", "mute"); s.wait(2, 8); s.mend() }},
	{"one-link", "P6", func(s Stage) { s.cut(s.few[:1], s.rest[:1]); s.wait(1, 3); s.serves("P27 P39", "one-link"); s.mend() }},
	{"cannot-dial", "P6", func(s Stage) { // a firewall stops the connections that the few open, or those opened to them
		for _, n := range s.few {
			s.filter(pick(s.r, fmt.Sprint("ct mark ", n.port), fmt.Sprint("ct mark != 0 tcp dport ", n.listen.Load())) + " drop")
		}
		s.wait(1, 3)
		s.serves("P39", "cannot-dial")
		s.mend()
	}},
	{"wake-deposed", "P6", func(s Stage) {
		s.pause(true, s.few...)
		s.cut(s.few, s.rest)
		s.wait(1.5, 4)
		s.pause(false, s.few...)
		s.wait(1, 4)
		s.mend()
	}},
	{"cut-go-client", "P54", func(s Stage) { // what it had sent may arrive when the link is back
		s.wait(0, 1)
		s.filter(fmt.Sprintf("ct mark 0 ip saddr 127.0.0.1 tcp dport %d drop", s.few[0].listen.Load()))
		s.wait(3, 25)
		s.mend()
	}},
	{"storm", "P6 P40", func(s Stage) { s.storm(12, false) }},
	{"reboot-storm", "P6 P48", func(s Stage) { s.storm(12, true) }},
	{"reboot", "P40", func(s Stage) { s.kill(s.few...); s.reboot(s.few...); s.wait(0, 5); s.start(s.few...) }},
	{"reboot-all", "P48", func(s Stage) { s.kill(s.all()...); s.reboot(s.all()...); s.wait(0, 12); s.start(s.all()...) }},
	{"reboot-in-turn", "P48", func(s Stage) {
		for _, n := range s.all() {
			s.stop(pick(s.r, syscall.SIGKILL, syscall.SIGTERM), n)
			s.reboot(n)
			s.start(n)
			s.ready(n)
		}
	}},
	{"planned-reboots-while-away", "P12 P48", func(s Stage) {
		s.kill(s.few...)
		for _, n := range s.rest {
			s.stop(syscall.SIGUSR1, n)
			s.reboot(n)
			s.start(n)
			s.ready(n)
			s.serves("P48 P71", "planned-reboots")
		}
		s.start(s.few...)
	}},
	{"reboot-while-away", "P12 P40", func(s Stage) { s.witnessAway(s.reboot) }},
	{"empty-disk", "P12 P49", func(s Stage) { s.kill(s.few...); s.emptyDisk(s.few...); s.wait(0, 3); s.start(s.few...) }},
	{"empty-disk-witness-away", "P12 P49", func(s Stage) { s.witnessAway(s.emptyDisk) }},
	{"old-disk", "P12 P49", func(s Stage) {
		s.copyDisk(s.few...)
		s.wait(1, 10)
		s.kill(s.few...)
		s.restoreDisk(s.few...)
		s.start(s.few...)
	}},
	{"old-disk-witness-away", "P12 P49", func(s Stage) { s.copyDisk(s.few...); s.witnessAway(s.restoreDisk) }},
	{"storm-after-empty-disk", "P12 P49", func(s Stage) { s.kill(s.few...); s.emptyDisk(s.few...); s.start(s.few...); s.storm(10, false) }},
	{"storm-after-old-disk", "P12 P49", func(s Stage) {
		s.copyDisk(s.few...)
		s.storm(5, false)
		s.kill(s.few...)
		s.restoreDisk(s.few...)
		s.start(s.few...)
		s.storm(7, s.r.IntN(2) == 0)
	}},
	{"empty-disk-again", "P12 P49", func(s Stage) {
		for range 3 {
			s.kill(s.few[0])
			s.emptyDisk(s.few[0])
			s.start(s.few[0])
			s.wait(0.5, 5)
		}
	}},
	{"long-absence", "P12 P49 P60", func(s Stage) { // with tiny settings, it comes back about when it is being replaced
		n := s.few[0]
		s.copyDisk(n)
		s.wait(0, 3)
		s.kill(n)
		s.wait(19, 27)
		pick(s.r, s.restoreDisk, s.restoreDisk, s.emptyDisk, s.reboot)(n)
		s.start(n)
		s.storm(s.r.IntN(5), false)
	}},
	{"forgotten-mount", "P47", func(s Stage) {
		s.kill(s.rest...)
		for _, n := range s.rest {
			shell(fmt.Sprintf("rm -rf %s.old; mv %[1]s %[1]s.old", n.data))
		}
		s.start(s.rest...)
		s.wait(2, 10)
		s.kill(s.rest...)
		s.restoreDisk(s.rest...)
		s.start(s.rest...)
	}},
	{"fall-back", "P50", func(s Stage) { // a node moves to another machine, and later returns to the first, with its folder and mark there
		n := s.few[0]
		s.kill(n)
		shell(fmt.Sprintf("rm -rf %s.old; cp -a %[1]s %[1]s.old; mv %[1]s.marks %[1]s.marks.old", n.data))
		s.start(n)
		s.ready(n)
		s.witnessAway(func(...*Node) { s.restoreMachine(n) })
	}},
	{"old-disk-with-its-mark", "P12 P49", func(s Stage) { // the mark is put back too, as a copy; an image of the memory would keep the very file
		for _, n := range s.few {
			s.kill(n)
			shell(fmt.Sprintf("rm -rf %s.old; cp -a %[1]s %[1]s.old; cp -a %[1]s.marks %[1]s.marks.old", n.data))
			s.start(n)
		}
		s.wait(2, 3)
		s.witnessAway(s.restoreMachine)
	}},
	{"reboot-after-empty-disk", "P12 P39 P49", func(s Stage) {
		s.kill(s.few[0])
		s.emptyDisk(s.few[0])
		s.start(s.few[0])
		s.wait(0.2, 1.5)
		s.kill(s.rest[0])
		s.reboot(s.rest[0])
		s.start(s.rest[0])
	}},
	{"add-and-drain", "P60", func(s Stage) {
		n := s.newNode()
		s.start(n)
		s.ready(n)
		s.wait(0, 3)
		drained := s.id(s.few[0])
		go s.larch("node", "drain", drained, "--timeout", "5s")
		s.storm(s.r.IntN(8), s.r.IntN(2) == 0)
		s.larch("status", "--wait", "60s")
		s.verb("node", "drain", drained, "--timeout", "60s")
		s.verb("node", "activate", drained)
		down := make(chan Span)
		go func() {
			s.wait(0, 2)
			from := now()
			s.kill(s.rest[0])
			s.wait(0, 2)
			s.start(s.rest[0])
			down <- Span{from, now() + 3*time.Second}
		}()
		n.mayExit.Store(true)
		removal := []string{"node", "remove", s.id(n), "--timeout", "60s"}
		out, removed := s.larch(removal...)
		ended, away := now(), <-down
		tooFew := len(s.all())-2 < s.replicas && away.From < ended && ended < away.To
		if tooFew && strings.Contains(out, "add a node first") { // only then is it rightly refused
			s.larch("status", "--wait", "60s")
			out, removed = s.larch(removal...)
		}
		s.judge("P60", "remove", removed, "at %v: %s", now(), out)
		s.retire(n)
	}},
	{"import", "P40", Stage.imports},
	{"late-commit", "P40", Stage.lateCommit},
	{"short-pauses", "P40", Stage.shortPauses},
	{"backlog", "P40", Stage.backlog},
	{"damaged-files", "P49 P51", Stage.damage},
	{"splits-missed", "P40 P43", Stage.splitsMissed},
	{"hung-disk", "P40", func(s Stage) { defer s.delaySyncs(time.Minute, s.few...)(); s.serves("P39", "hung-disk"); s.wait(2, 8) }},
	{"hung-majority", "P40", func(s Stage) {
		from, end := now(), s.delaySyncs(time.Minute, s.rest...)
		s.wait(3, 14)
		end()
		s.Stalled = append(s.Stalled, Span{from, now()})
	}},
	{"slow-disks", "P40", func(s Stage) { // an election must end though every vote is slow
		s.kill(s.few...)
		delay := between(s.r, 50*time.Millisecond, 800*time.Millisecond)
		say("   each sync of %s takes %v longer", s.rest[0].name, delay.Round(time.Millisecond))
		end := s.delaySyncs(delay, s.rest[0])
		s.serves("P39", "slow-disks")
		end()
		s.start(s.few...)
	}},
	{"lossy-links", "P6", Stage.lossyLinks},
	{"narrow-links", "P6", Stage.narrowLinks},
	{"reset-links", "P6", Stage.resetLinks},
	{"detour", "P6", Stage.detour},
	{"cut-off", "P6", Stage.cutOff},
	{"run-twice", "P33 P50", Stage.runTwice},
	{"wrong-clocks", "P40", Stage.wrongClocks},
	{"disk-errors", "P40", Stage.diskErrors},
	{"mid-split", "P9 P40", Stage.midSplit},
	{"suspended", "P40", Stage.suspended},
	{"suspended-in-turn", "P40", Stage.suspendedInTurn},
	{"remove-dead", "P60", Stage.removeDead},
	{"mixed-paths", "P40 P64", Stage.mixedPaths},
	{"bad-disk-during-moves", "P12 P49 P60", Stage.badDiskDuringMoves},
	{"power-cuts", "P48 P1", Stage.powerCuts},
	{"stop-majority", "P40", func(s Stage) { // each hands its leaderships to others that are stopping too
		some := pick(s.r, s.rest, s.all())
		s.stop(syscall.SIGTERM, some...)
		s.wait(0, 3)
		s.start(some...)
	}},
	{"mid-merge", "P68 P40", Stage.midMerge},
	{"sale", "P40", Stage.sale},
	{"mixed-builds", "P69 P40", Stage.mixedBuilds},
	{"upgrade", "P69 P40", Stage.upgrade},
	{"resize", "P60", Stage.resize},
}

// imports kills an import part-way, sells from the rows that have arrived, some of them to the last unit, and runs it again.
// One that was only suspended wakes after that, and after more sales.
func (s Stage) imports() {
	const rows = 100_000
	prefix, file, want := fmt.Sprint("import", now().Milliseconds(), "/"), s.dir+"/import.csv", map[string]int{}
	row := func(i int) string { return fmt.Sprintf("%s%06d", prefix, i) }
	var csv strings.Builder
	for i := range rows {
		want[row(i)] = 5
		fmt.Fprintf(&csv, "%s,5\n", row(i))
	}
	must(os.WriteFile(file, []byte(csv.String()), 0o644) == nil, file)
	ask := s.rest[0].ask
	first := s.command("import", file)
	must(first.Start() == nil, "import")
	for end := now() + time.Minute; ask("STOCK.GET", row(0)) != "[5 0]" && now() < end; {
	}
	how := pick(s.r, syscall.SIGKILL, syscall.SIGKILL, syscall.SIGINT, syscall.SIGSTOP, syscall.SIGSTOP)
	if first.Process.Signal(how); how != syscall.SIGSTOP {
		first.Wait()
	}
	s.wait(1, 2)
	sell := func() (arrived int) {
		for i := 0; i < rows; i += 499 {
			if sold := 1 + i%5; ask("STOCK.GET", row(i)) == "[5 0]" {
				arrived++
				for want[row(i)] -= sold; ask("STOCK.ADD", row(i), fmt.Sprint(-sold), "sale")[0] != ':'; {
				}
			}
		}
		return arrived
	}
	say("   the import was stopped by signal %d when %d of %d watched rows had arrived", how, sell(), rows/499+1)
	time.Sleep(pick(s.r, time.Second, 15*time.Second, 25*time.Second))
	out, _ := s.larch("import", file)
	if how == syscall.SIGSTOP {
		sell()
		time.Sleep(s.window() * 12 / 10)
		first.Process.Signal(syscall.SIGCONT)
		first.Wait()
	}
	exported, ok := s.larch("export", "--start", prefix, "--end", prefix+"~")
	wrong := wrongRows(exported, want)
	if s.judge("P56", "export", ok, "%s", exported) {
		s.judge("P55", "import-run-again", wrong == 0, "%d rows under %s are wrong; the import ended with %q", wrong, prefix, out[max(0, len(out)-120):])
	}
}

func wrongRows(csv string, want map[string]int) int {
	wrong := len(want)
	for _, line := range strings.Fields(csv) {
		key, count, _ := strings.Cut(line, ",")
		if n, wanted := want[key]; wanted && count == fmt.Sprint(n) {
			wrong--
		}
	}
	return wrong
}
