package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"

	"github.com/larchkv/larch/internal/harness/bench"
	"github.com/larchkv/larch/internal/harness/bench/cores"
)

type results struct {
	Machine  machine    `json:"machine"`
	Cores    cores.Plan `json:"cores"`
	Settings *settings  `json:"settings"`
	Runs     []run      `json:"runs"`
}

type machine struct {
	CPU   string `json:"cpu"`
	Cores int    `json:"cores"`
	// The time to overwrite 4 KiB and sync it, with nothing else going on.
	SyncP50Millis float64 `json:"sync_p50_ms"`
	SyncP99Millis float64 `json:"sync_p99_ms"`
}

func describeMachine(dir string) (machine, error) {
	m := machine{CPU: runtime.GOARCH, Cores: runtime.NumCPU()}
	info, _ := os.ReadFile("/proc/cpuinfo")
	if model := regexp.MustCompile(`model name\s*: (.*)`).FindSubmatch(info); model != nil {
		m.CPU = string(model[1])
	}
	syncs, err := bench.BareSync(cmp.Or(dir, os.TempDir()))
	m.SyncP50Millis, m.SyncP99Millis = syncs.P50, syncs.P99
	return m, err
}

func (all *results) save(dir string) error {
	text, err := json.Marshal(all)
	return errors.Join(err,
		os.WriteFile(filepath.Join(dir, "results.json"), text, 0o644),
		os.WriteFile(filepath.Join(dir, "summary.md"), []byte(all.summary()), 0o644),
		all.plot(filepath.Join(dir, "latency.svg")))
}

// runsOf returns a system's runs, slowest first.
func (all *results) runsOf(system string) []run {
	runs := slices.DeleteFunc(slices.Clone(all.Runs), func(r run) bool { return r.System != system })
	slices.SortStableFunc(runs, func(a, b run) int { return cmp.Compare(a.rate(), b.rate()) })
	return runs
}

// median picks the slower of two in the middle.
func median(runs []run) *run { return &runs[(len(runs)-1)/2] }

// summary is two Markdown tables: a row for each system's median round, and one for every trial.
func (all *results) summary() string {
	var b strings.Builder
	s, m := all.Settings, all.Machine
	fmt.Fprintf(&b, "%s, 3 x %d of %d cores; sync p50 %.2f ms, p99 %.2f ms; profile %s at time scale %g; trials of %v; id window %v.\n",
		m.CPU, s.Cores, m.Cores, m.SyncP50Millis, m.SyncP99Millis, s.Profile, s.TimeScale, s.Duration, s.IDWindow)
	fmt.Fprintf(&b, "Rates are in %s, and CPU is for each of those. Median rounds:\n\n", s.unit())
	b.WriteString("| System | Keys | Held/s | Every round | p99 ms, read / write | At the lowest rate | CPU µs | Wrong |\n")
	b.WriteString("|---|--:|--:|--:|--:|--:|--:|--:|\n")
	for _, system := range s.Systems {
		runs := all.runsOf(system)
		if len(runs) == 0 {
			continue
		}
		var rates []string
		var wrong int64
		for _, r := range runs {
			rates, wrong = append(rates, r.outcome()), wrong+r.Report.Ledger.Wrong
		}
		r, figures := median(runs), " | | "
		if r.rate() > 0 {
			best := r.Report.Best
			least := slices.MinFunc(r.Report.Trials, func(a, b bench.Trial) int { return cmp.Compare(a.Rate, b.Rate) })
			figures = fmt.Sprintf("%.1f / %.1f | %.2f / %.2f | %s",
				best.Reads.P99, best.Writes.P99, least.Reads.P99, least.Writes.P99, best.CPU())
		}
		keys, checks := bench.Grouped(r.Report.Catalogue.Keys), bench.Grouped(wrong)
		if system == floorSystem {
			keys, checks = "no store", "not checked"
		}
		fmt.Fprintf(&b, "| %s | %s | %s | %s | %s | %s |\n", s.label(system), keys, r.outcome(), strings.Join(rates, "; "), figures, checks)
	}
	return b.String() + all.trials()
}

// trials tells what limited each system: the rule that a rate missed, and what was busy meanwhile.
func (all *results) trials() string {
	var b strings.Builder
	fmt.Fprintf(&b, "\nEvery trial. From the machines on, figures are in cores: a machine has %d, and the load %d.\n\n", all.Settings.Cores, len(all.Cores.Load))
	b.WriteString("| System | Round | Offered/s | Commands answered/s | p99 ms: reads / reserves / commits / other writes | CPU µs | Machines | Busiest server | Load | I/O wait | Steal | Outcome |\n")
	b.WriteString("|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|\n")
	for _, r := range all.Runs {
		for i, t := range r.Report.Trials {
			busy := r.Busy[i]
			fmt.Fprintf(&b, "| %s | %d | %s | %s | %.1f / %.1f / %.1f / %.1f | %s | %s | %.2f | %.1f | %.1f | %.1f | %s |\n",
				all.Settings.label(r.System), r.Round, bench.Grouped(t.Rate), bench.Grouped(t.Achieved),
				t.Traffic.Reads.P99, t.Traffic.Reserves.P99, t.Traffic.Commits.P99, t.Traffic.OtherWrites.P99, t.CPU(),
				strings.Trim(fmt.Sprintf("%.1f", busy.Machines), "[]"), busy.BusiestServer, busy.Load, busy.IOWait, busy.Steal, cmp.Or(t.Why, "held"))
		}
	}
	return b.String()
}

func (s *settings) unit() string {
	if s.carts() {
		return string(bench.Carts)
	}
	return string(bench.Commands)
}

func (s *settings) label(system string) string {
	switch system {
	case floorSystem:
		return "floor (no store)"
	case "redis":
		return fmt.Sprintf("redis (%d shards)", s.RedisShards)
	}
	return system
}

func (r *run) outcome() string {
	switch {
	case r.Failure != "":
		return "failed"
	case r.rate() == 0:
		return "none"
	}
	return bench.Grouped(r.rate())
}
