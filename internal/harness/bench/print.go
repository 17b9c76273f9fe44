package bench

import (
	"fmt"
	"io"
	"math"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
)

// Printer is a Watcher that writes a line for each piece of news.
type Printer struct {
	To io.Writer
	// Brief leaves out all but finished steps and trials.
	Brief bool
	// Wide says more of each interval.
	Wide bool
}

// Step implements Watcher.
func (p Printer) Step(name string, done, total int64, elapsed time.Duration) {
	if !p.Brief || done == total {
		fmt.Fprintf(p.To, "%s: %s of %s, %s a second\n", name, Grouped(done), Grouped(total), Grouped(float64(done)/elapsed.Seconds()))
	}
}

// Interval implements Watcher.
func (p Printer) Interval(i Interval) {
	answered := float64(i.Reads.Count+i.Writes.Count) / float64(i.Seconds)
	if p.Brief {
		return
	}
	line := fmt.Sprintf("%4ds  %9s of %s/s  ", i.At, Grouped(answered), Grouped(i.Rate))
	if !p.Wide {
		fmt.Fprintf(p.To, "%sp99 read %6.1f ms, write %6.1f ms  slowest %6.1f ms  backlog %s\n",
			line, i.Reads.P99, i.Writes.P99, max(i.Reads.Max, i.Writes.Max), Grouped(i.Backlog))
		return
	}
	line += fmt.Sprintf("read %v  write %v  refused %d  timed out %d  given up %d  unsent %d  backlog %d",
		i.Reads, i.Writes, i.Refusals.Count, i.Timeouts, i.Unanswered-i.Unsent, i.Unsent, i.Backlog)
	if c := i.Cost; c.Servers > 0 {
		line += fmt.Sprintf("  CPU %.0f µs  memory %d MiB", c.ServerCores*1e6*i.Share/max(1, answered), c.PeakMemoryBytes>>20)
	}
	if n := i.Cost.Nodes; n != nil {
		line += "  holds " + Grouped(n.LiveHolds)
		if n.Lookups > 0 {
			line += fmt.Sprintf("  missed %.1f%%  disk %.1f%%", 100*n.MissShare, 100*n.DiskShare)
		}
	}
	fmt.Fprintf(p.To, "%s  load cores %.1f  lag %.1f/%.1f ms\n", line, i.Cost.GeneratorCores, i.Lag.P99, i.Lag.Max)
}

// String gives the p50, p99 and p99.9.
func (l Latency) String() string { return fmt.Sprintf("%.1f/%.1f/%.1f ms", l.P50, l.P99, l.P999) }

// Trial implements Watcher.
func (p Printer) Trial(t Trial) {
	fmt.Fprintf(p.To, "%s/s for %.0f s: %s (p99 read %.1f ms, write %.1f ms%s)\n",
		Grouped(t.Rate), min(t.Seconds, t.ElapsedSeconds), t.verdict(), t.Reads.P99, t.Writes.P99, t.Cost.perCommand(", %.1f µs a command"))
}

func (t *Trial) verdict() string {
	if t.Held {
		return "held"
	}
	return t.Why
}

func (c Cost) perCommand(format string) string {
	if c.Servers == 0 {
		return ""
	}
	return fmt.Sprintf(format, c.ServerMicros)
}

// Print writes the report for a person, with the conclusion last.
func (r *Report) Print(w io.Writer) {
	if len(r.Trials) > 0 {
		r.printTrials(w)
		r.printStages(w)
	}
	if r.Shop != nil {
		r.printShop(w)
	}
	g := r.Ledger
	fmt.Fprintf(w, "Catalogue %s, %s keys, profile %s. %s reserves, %.1f%% refused; %s holds expired, %s late; %s repeats.\n",
		r.Catalogue.Name, Grouped(r.Catalogue.Keys), r.Profile, Grouped(g.Reserves),
		100*float64(g.Refused)/float64(max(g.Reserves, 1)), Grouped(g.Expired), Grouped(g.ExpiredLate), Grouped(g.Repeats))
	for _, example := range g.Examples {
		fmt.Fprintln(w, "WRONG:", example)
	}
	if g.FirstGivenUp != "" {
		fmt.Fprintln(w, "Given up, for example:", g.FirstGivenUp)
	}
	audit := "not audited"
	if g.Audited {
		audit = Grouped(g.KeysAudited) + " keys audited"
	}
	fmt.Fprintf(w, "Ledger: %s answers checked, %s, %s wrong, %s writes unsettled.\n",
		Grouped(g.Checked), audit, Grouped(g.Wrong), Grouped(g.Unsettled))
	if t := r.Best; t != nil {
		fmt.Fprintf(w, "Held %s commands/s: p99 read %.2f ms, write %.2f ms", Grouped(t.Rate), t.Reads.P99, t.Writes.P99)
		if c := t.Cost; c.Servers > 0 {
			fmt.Fprintf(w, "; %.1f µs of server CPU a command; at most %s MiB a server", c.ServerMicros, Grouped(c.PeakMemoryBytes>>20))
		}
		fmt.Fprintln(w, ".")
	} else if len(r.Trials) > 0 {
		fmt.Fprintln(w, "No rate held.")
	}
}

func (r *Report) printTrials(w io.Writer) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "\noffered/s\tanswered/s\ts\tread p50\tp99\tp99.9\tmax\twrite p50\tp99\tp99.9\tmax\tCPU µs\tload cores\t")
	for _, t := range r.Trials {
		fmt.Fprintf(table, "%s\t%s\t%g\t", Grouped(t.Rate*t.Share), Grouped(t.Achieved), t.Seconds)
		for _, l := range []Latency{t.Reads, t.Writes} {
			fmt.Fprintf(table, "%.2f\t%.2f\t%.1f\t%.1f\t", l.P50, l.P99, l.P999, l.Max)
		}
		fmt.Fprintf(table, "%s\t%.1f\t  %s\n", t.Cost.perCommand("%.1f"), t.Cost.GeneratorCores, t.verdict())
	}
	_ = table.Flush() // as with Fprintf, there is nobody to tell
	fmt.Fprint(w, "Latencies are in ms, from when each command was due.\n\n")
}

// printShop states what a figure for Larchmont means nothing without.
func (r *Report) printShop(w io.Writer) {
	for i := range r.Trials {
		r.Trials[i].printDetails(w)
	}
	s, g := r.Shop, r.Ledger
	fmt.Fprintf(w, "Stores %d, products %s; nodes %d, with %s rows each; clients %d; bare round trip %.2f ms.\n",
		r.Catalogue.Stores, Grouped(r.Catalogue.products()), s.Nodes, Grouped(s.RowsPerNode), s.Clients, s.RoundTripMillis)
	if len(r.Trials) == 0 {
		return
	}
	fmt.Fprintf(w, "Time scale %g, id window %g s, fill %s with %s ids, %s extra holds; %s attempts to reserve were turned away while filling.\n",
		s.TimeScale, s.IDWindowSeconds, s.Fill, Grouped(g.FilledIDs), Grouped(s.ExtraHolds), Grouped(g.FillRefusals))
	fmt.Fprintf(w, "%s extends, %s commits, %s releases, %s adds; holds probed: %s before expiry, %s after.\n",
		Grouped(g.Extends), Grouped(g.Commits), Grouped(g.Releases), Grouped(g.Adds), Grouped(g.ProbedBefore), Grouped(g.ProbedAfter))
	if s.NoExtend {
		fmt.Fprintln(w, "Repeated reserves stood in for the extends.")
	}
	if g.Learned {
		fmt.Fprintln(w, "No ledger was given, so the first answers about each key were believed.")
	}
	if s.Note != "" {
		fmt.Fprintln(w, "Note:", s.Note)
	}
}

func (t *Trial) printDetails(w io.Writer) {
	fmt.Fprintf(w, "At %s/s: goodput %s/s, %s/s within %v; %s attempts refused after %v, %s timed out, %s commands given up, %s never sent.\n",
		Grouped(t.Rate), Grouped(t.Goodput), Grouped(t.Prompt), Deadline,
		Grouped(t.Refusals.Count), t.Refusals, Grouped(t.Timeouts), Grouped(t.Unanswered-t.Unsent), Grouped(t.Unsent))
	fmt.Fprintf(w, "  %s live holds, %s seen late. Peak memory: %s a server, %s the generator.\n",
		Grouped(t.LiveHolds), Grouped(t.LateHolds), size(t.Cost.PeakMemoryBytes), size(t.Cost.GeneratorBytes))
	fmt.Fprintf(w, "  The generator took %.1f µs of CPU a command. It lagged by %.1f ms at the p99, and %.1f at most.\n",
		t.Cost.GeneratorCores*1e6/max(1, t.Achieved), t.Lag.P99, t.Lag.Max)
	if t.Carts.Count > 0 {
		fmt.Fprintf(w, "  %s carts a second were reserved, in %v (p50/p99/p99.9).\n",
			Grouped(float64(t.Carts.Count)/t.ElapsedSeconds), t.Carts)
	}
	n := t.Cost.Nodes
	if n == nil {
		return
	}
	lookups := "not reported"
	if n.Lookups > 0 {
		lookups = fmt.Sprintf("%.1f%% missed the buffer pool, %.1f disk reads a hundred",
			100*n.MissShare, 100*n.DiskShare)
	}
	fmt.Fprintf(w, "  Nodes: %s live holds; --memory %s, machine %s; on disk %s and a log of %s; log sync %.2f ms; look-ups %s.\n",
		Grouped(n.LiveHolds), size(n.BudgetBytes), size(n.MachineBytes), size(n.StateBytes), size(n.LogBytes), n.SyncMillis, lookups)
}

func size(bytes int64) string {
	if bytes == 0 {
		return "not reported"
	}
	return humanize.IBytes(uint64(bytes))
}

// Grouped writes a count with commas between the thousands.
func Grouped[N int | int64 | float64](n N) string {
	return humanize.Comma(int64(math.Round(float64(n))))
}
