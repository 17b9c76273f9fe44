package main

import (
	"bufio"
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/larchkv/larch/internal/harness/bench"
)

// This file runs chores one after another beside the shop's carts, and prints what each does to the callers' p99.

var (
	besideRate = flag.Int("beside", 0, "run the chores beside so many carts a second; further words go to larch bench")
	besideFor  = flag.Duration("for", 2*time.Minute, "with -beside: how long the carts go on")
	besideWhat = flag.String("chores", "verify,backup,export,import,down,rebuild", "with -beside: which, in order")
)

// quietPhase is the length of a phase that has no chore.
const quietPhase = 6 * time.Second

// firstSecond matches the line that larch bench prints when its warm-up is over.
var firstSecond = regexp.MustCompile(`^\s*0s `)

// A phase is the time from one moment of a trial to another.
type phase struct {
	name     string
	from, to time.Duration
}

func runBeside(dir string) {
	c := &cluster{dir: dir}
	file := c.writeRows()
	shop := exec.Command(*binary, append([]string{
		"bench", "--local", "--dir", dir, "--profile", "larchmont", "--json", "--interval", "1s",
		"--rate", strconv.Itoa(*besideRate), "--duration", besideFor.String(),
	}, flag.Args()...)...)
	var report bytes.Buffer
	shop.Stdout = &report
	began := startTrial(shop)
	defer func() { _ = shop.Process.Signal(os.Interrupt) }() // in case of a panic; otherwise it has ended
	c.awaitManifest()

	lost, stopRebuilt := c.Nodes[len(c.Nodes)-1], func() {}
	defer func() { stopRebuilt() }()
	cores := coresOf(lost)
	chores := map[string]func(){
		"calm":   func() { time.Sleep(quietPhase) },
		"verify": func() { c.run("verify") },
		"backup": func() { c.run("backup", filepath.Join(dir, "backup")) },
		"export": func() { c.run("export", filepath.Join(dir, "export.csv")) },
		"import": func() { c.run("import", "--create", file) },
		// Two nodes then carry the load, so this phase is the calm with which to compare a rebuild.
		"down": func() { destroy(lost); time.Sleep(quietPhase) },
		"rebuild": func() {
			stopRebuilt = start(append([]string{"taskset", "-c", cores}, lost.Argv...)...)
			await(func() error { return c.try("status", "--wait", "1m") })
		},
	}
	var phases []phase
	for name := range strings.SplitSeq("calm,"+*besideWhat, ",") {
		from := time.Since(began)
		chores[name]()
		phases = append(phases, phase{name, from, time.Since(began)})
	}
	_ = shop.Wait() // its verdict is of the whole trial, and we have killed a node
	printPhases(report.Bytes(), phases)
}

// startTrial starts larch bench, and returns the time at which its trial began.
func startTrial(shop *exec.Cmd) time.Time {
	progress, err := shop.StderrPipe()
	check(err)
	check(shop.Start())
	lines := bufio.NewScanner(progress)
	said := ""
	for lines.Scan() {
		if said = lines.Text(); firstSecond.MatchString(said) {
			go func() {
				for lines.Scan() {
				}
			}()
			return time.Now().Add(-time.Second)
		}
	}
	panic("larch bench ended before its trial: " + said)
}

// coresOf returns the cores to which a node is pinned, as taskset takes them.
func coresOf(n node) string {
	said, err := exec.Command("taskset", "-pc", strconv.Itoa(n.PID)).Output()
	check(err)
	words := strings.Fields(string(said))
	return words[len(words)-1]
}

// printPhases gives each phase's median and highest of its seconds' p99s, taking the worse of reads and writes.
func printPhases(encoded []byte, phases []phase) {
	var report bench.Report
	check(json.Unmarshal(encoded, &report))
	for _, p := range phases {
		var p99s []float64
		var unanswered int64
		for _, s := range report.Trials[0].Timeline {
			if at := time.Duration(s.At) * time.Second; at+time.Second/2 >= p.from && at <= p.to {
				p99s, unanswered = append(p99s, max(s.Reads.P99, s.Writes.P99)), unanswered+s.Unanswered
			}
		}
		fmt.Printf("%-8s %5.1f s", p.name, (p.to - p.from).Seconds())
		if slices.Sort(p99s); len(p99s) > 0 {
			fmt.Printf("; p99 %.1f ms, and at most %.1f, over %d s; %d given up",
				p99s[len(p99s)/2], p99s[len(p99s)-1], len(p99s), unanswered)
		}
		fmt.Println()
	}
	fmt.Println("wrong answers:", report.Ledger.Wrong)
}
