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

// admitsOutage requires the verbs and the probes to show that a majority of the nodes is down.
func (s Stage) admitsOutage() {
	out, _ := s.larch("status")
	s.judge("P38", "no-problem-listed", strings.Contains(out, "PROBLEM"), "at %v: %s", now(), out)
	_, verified := s.larch("verify", "--timeout", "1s")
	s.judge("P37", "dead-replicas-verified", !verified, "at %v", now())
	s.judge("P63", "serving-alone", !s.probe(s.few[0], "/servingz") || len(s.all()) > s.replicas, "at %v", now())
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

// allFaults are those of the catalogue, each with its victims and with what must hold meanwhile, and those that need
// root or this recorder's own callers.
var allFaults = []Fault{
	{"kill", "P7 P40", func(s Stage) { s.on(s.few, s.serving("P39", "kill"), s.waiting(0, 8)).Kill() }},
	{"restart", "P40", func(s Stage) { s.on(s.few, s.waiting(0, 1)).Stop() }},
	{"false-starts", "P40 P41", func(s Stage) { s.on(s.few, s.waiting(0, 5)).FalseStarts() }},
	{"kill-all", "P40", func(s Stage) { s.on(s.all(), s.waiting(0, 14)).Kill() }},
	{"kill-majority", "P40", func(s Stage) { s.on(s.rest, s.waiting(6, 25), s.admitsOutage).Kill() }},
	{"stutter", "P40", func(s Stage) { s.on(s.few, s.waiting(10, 10)).Stutter() }},
	{"starve", "P40", func(s Stage) { s.on(s.few, s.waiting(10, 15)).Starve() }},
	{"flicker", "P40", func(s Stage) { s.on(s.few, s.waiting(10, 15)).Flicker() }},
	{"full-disk", "P40", func(s Stage) {
		free := []int64{0, 100 << 20, 900 << 20}
		fillTheRest := func() {
			s.on(s.rest, func() { s.storm(s.r.IntN(6), false) }, s.waiting(1, 4)).FillDisks(free...)
		}
		s.on(s.few, s.waiting(2, 4), s.serving("P45", "full-disk"), fillTheRest).FillDisks(free...)
	}},
	{"new-addresses", "P46", func(s Stage) {
		s.on(slices.Concat(s.few, s.rest)[:1+s.r.IntN(len(s.all())-1)]).NewAddresses()
	}},
	{"pause", "P7 P40", func(s Stage) { s.on(s.few, s.waiting(1, 5)).Pause() }},
	{"long-pause", "P7 P40", func(s Stage) { s.on(s.few, s.serving("P39", "pause"), s.waiting(8, 28)).Pause() }},
	{"pause-all", "P40", func(s Stage) { s.on(s.all(), s.waiting(1, 14)).Pause() }},
	{"sleep-through-outage", "P40", func(s Stage) { s.on(s.few, s.waiting(2, 12)).SleepThroughOutage() }},
	{"sleep-through-long-outage", "P18 P20 P40", func(s Stage) { // of over two id windows, if they are short
		s.on(s.few, s.waiting(22, 26)).SleepThroughOutage()
	}},
	{"cut", "P6 P7", func(s Stage) { s.on(s.few, s.serving("P39", "cut"), s.waiting(2, 15)).Partition() }},
	{"deaf", "P6", func(s Stage) { s.on(s.few, s.serving("P39", "deaf"), s.waiting(2, 8)).Deafen() }},
	{"mute", "P6", func(s Stage) { s.on(s.few, s.serving("P39", "mute"), s.waiting(2, 8)).Mute() }},
	{"one-link", "P6", func(s Stage) { s.on(s.few, s.waiting(1, 3), s.serving("P27 P39", "one-link")).CutOneLink() }},
	{"cannot-dial", "P6", func(s Stage) { // a firewall stops the connections that the few open, or those opened to them
		for _, n := range s.few {
			s.filter(pick(s.r, fmt.Sprint("ct mark ", n.port), fmt.Sprint("ct mark != 0 tcp dport ", n.listen.Load())) + " drop")
		}
		s.wait(1, 3)
		s.serves("P39", "cannot-dial")
		s.mend()
	}},
	{"wake-deposed", "P6", func(s Stage) { s.on(s.few, s.waiting(1, 4)).WakeDeposed() }},
	{"cut-go-client", "P54", func(s Stage) { // what it had sent may arrive when the link is back
		s.wait(0, 1)
		s.filter(fmt.Sprintf("ct mark 0 ip saddr 127.0.0.1 tcp dport %d drop", s.few[0].listen.Load()))
		s.wait(3, 25)
		s.mend()
	}},
	{"storm", "P6 P40", func(s Stage) { s.storm(12, false) }},
	{"reboot-storm", "P6 P48", func(s Stage) { s.storm(12, true) }},
	{"reboot", "P40", func(s Stage) { s.on(s.few, s.waiting(0, 5)).Reboot() }},
	{"reboot-all", "P48", func(s Stage) { s.on(s.all(), s.waiting(0, 12)).Reboot() }},
	{"reboot-in-turn", "P48", func(s Stage) {
		s.on(s.all()).RebootInTurn(func(n ...*Node) { s.stop(pick(s.r, syscall.SIGKILL, syscall.SIGTERM), n...) })
	}},
	{"planned-reboots-while-away", "P12 P48", func(s Stage) {
		roll := s.on(s.rest, s.serving("P48 P71", "planned-reboots"))
		s.on(s.few, func() { roll.RebootInTurn(roll.Lab.StopForReboot) }).Kill()
	}},
	{"reboot-while-away", "P12 P40", func(s Stage) { s.witnessAway(s.reboot) }},
	{"empty-disk", "P12 P49", func(s Stage) { s.on(s.few, s.waiting(0, 3)).EmptyDisk() }},
	{"empty-disk-witness-away", "P12 P49", func(s Stage) { s.witnessAway(s.emptyDisk) }},
	{"old-disk", "P12 P49", func(s Stage) { s.on(s.few).OldDisk() }},
	{"old-disk-witness-away", "P12 P49", func(s Stage) { s.copyDisk(s.few...); s.witnessAway(s.restoreDisk) }},
	{"storm-after-empty-disk", "P12 P49", func(s Stage) { s.on(s.few).EmptyDisk(); s.storm(10, false) }},
	{"storm-after-old-disk", "P12 P49", func(s Stage) {
		s.copyDisk(s.few...)
		s.storm(5, false)
		s.on(s.few).OlderDisk()
		s.storm(7, s.r.IntN(2) == 0)
	}},
	{"empty-disk-again", "P12 P49", func(s Stage) {
		for range 3 {
			s.on(s.few[:1]).EmptyDisk()
			s.wait(0.5, 5)
		}
	}},
	{"long-absence", "P12 P49 P60", func(s Stage) { // with tiny settings, it comes back about when it is being replaced
		n, spoil := s.few[0], pick(s.r, s.restoreDisk, s.restoreDisk, s.emptyDisk, s.reboot)
		s.copyDisk(n)
		s.wait(0, 3)
		s.on(s.few[:1], s.waiting(19, 27), func() { spoil(n) }).Kill()
		s.storm(s.r.IntN(5), false)
	}},
	{"forgotten-mount", "P47", func(s Stage) { s.on(s.rest, s.waiting(2, 10)).ForgottenMount() }},
	{"fall-back", "P50", func(s Stage) { // a node moves to another machine, and later returns to its old folder and mark
		n, g := s.few[0], s.on(s.few)
		g.LeaveMachines(n)
		s.ready(n)
		s.witnessAway(func(...*Node) { g.RestoreMachines(n) })
	}},
	// The mark is put back too, as a copy. An image of the memory would keep the very file.
	{"old-disk-with-its-mark", "P12 P49", func(s Stage) {
		g := s.on(s.few)
		g.SaveMachines(s.few...)
		s.wait(2, 3)
		s.witnessAway(g.RestoreMachines)
	}},
	{"reboot-after-empty-disk", "P12 P39 P49", func(s Stage) {
		s.on(s.few[:1]).EmptyDisk()
		s.wait(0.2, 1.5)
		s.on(s.rest[:1]).Reboot()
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
		s.on(pick(s.r, s.rest, s.all()), s.waiting(0, 3)).Stop()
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
	first := s.command(importing(file)...)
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
	out, _ := s.larch(importing(file)...)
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
