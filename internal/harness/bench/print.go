package bench

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"strings"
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
	line := fmt.Sprintf("%4ds  %9s of %s commands/s  ", i.At, Grouped(answered), Grouped(i.Rate))
	if i.Carts > 0 {
		line = fmt.Sprintf("%4ds  %6s carts/s  %7s commands/s  ",
			i.At, Grouped(float64(i.Carts)/float64(i.Seconds)), Grouped(answered))
	}
	if !p.Wide {
		fmt.Fprintf(p.To, "%sp99 read %6.1f ms, write %6.1f ms  slowest %6.1f ms  backlog %s\n",
			line, i.Reads.P99, i.Writes.P99, max(i.Reads.Max, i.Writes.Max), Grouped(i.Backlog))
		return
	}
	line += fmt.Sprintf("read %v  write %v  refused %d  timed out %d  given up %d  unsent %d  late %d  backlog %d",
		i.Reads, i.Writes, i.Refusals.Count, i.Timeouts, i.Unanswered-i.Unsent, i.Unsent, i.LateExpiries, i.Backlog)
	if c := i.Cost; c.Servers > 0 {
		line += fmt.Sprintf("  server cores %.1f  memory %d MiB", c.ServerCores, c.PeakMemoryBytes>>20)
	}
	if n := i.Cost.Nodes; n != nil {
		line += "  carts and holds " + Grouped(n.LiveHolds)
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
	fmt.Fprintf(p.To, "%s %s/s for %.0f s: %s (%s)\n",
		Grouped(t.Rate), t.Unit, min(t.Seconds, t.ElapsedSeconds), t.verdict(), t.headline())
}

// headline gives the p99s that were judged, and the servers' CPU.
func (t *Trial) headline() string {
	text := "p99 of " + t.Traffic.p99s()
	if t.Sale != nil {
		text += "; in the sale, " + t.Sale.p99s()
	}
	if t.Cost.Servers > 0 {
		text += fmt.Sprintf("; %s µs of server CPU a %s", t.CPU(), strings.TrimSuffix(string(t.Unit), "s"))
	}
	return text
}

// CPU gives the microseconds that all servers spent on one Unit, or nothing if they were not measured.
func (t *Trial) CPU() string {
	switch {
	case t.Cost.Servers == 0:
		return ""
	case t.Unit == Carts:
		return fmt.Sprintf("%.0f", t.Cost.ServerMicrosPerCart)
	}
	return fmt.Sprintf("%.1f", t.Cost.ServerMicros)
}

// maxLagMillis is the p99 of the generator's lag beyond which a trial that fails may have measured the generator.
const maxLagMillis = 5

func (t *Trial) verdict() string {
	if t.Held {
		return "held"
	}
	if t.Lag.P99 > maxLagMillis {
		return fmt.Sprintf("%s, and the generator lagged by %.0f ms", t.Why, t.Lag.P99)
	}
	return t.Why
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
	fmt.Fprintf(w, "Catalogue %s, %s keys, profile %s. %s reserves, %.1f%% refused; %s holds or carts expired, %s seen late; %s repeats.\n",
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
		fmt.Fprintf(w, "Held %s %s/s: %s", Grouped(t.Rate), t.Unit, t.headline())
		if c := t.Cost; c.Servers > 0 {
			fmt.Fprintf(w, "; at most %s MiB a server", Grouped(c.PeakMemoryBytes>>20))
		}
		fmt.Fprintln(w, ".")
	} else if len(r.Trials) > 0 {
		fmt.Fprintln(w, "No rate held.")
	}
}

func (r *Report) printTrials(w io.Writer) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintf(table, "\n%s/s\tanswered\ts\t%s\tCPU µs\tload cores\t\n", r.Trials[0].Unit, strings.Join(kindNames[:], "\t"))
	for _, t := range r.Trials {
		if t.Sale != nil {
			t.printRow(table, &t.Traffic)
			fmt.Fprintln(table, "\t\t  beside this sale:")
		}
		t.printRow(table, cmp.Or(t.Sale, &t.Traffic))
		fmt.Fprintf(table, "%s\t%.1f\t  %s\n", t.CPU(), t.Cost.GeneratorCores, t.verdict())
	}
	_ = table.Flush() // as with Fprintf, there is nobody to tell
	fmt.Fprint(w, "Latencies are the p50/p99/p99.9 in ms, from when each command was due.\n\n")
}

// printRow begins the line of one of a trial's groups.
func (t *Trial) printRow(table io.Writer, traffic *Traffic) {
	offered, answered := t.Rate, traffic.CommandsPerSecond
	if t.Unit == Carts {
		offered, answered = traffic.CartRate, traffic.CartsPerSecond
	}
	fmt.Fprintf(table, "%s\t%s\t%g\t", Grouped(offered*t.Share), Grouped(answered), t.Seconds)
	for _, l := range traffic.latencies() {
		fmt.Fprintf(table, "%.1f/%.1f/%.0f\t", l.P50, l.P99, l.P999)
	}
}

// printShop states what a figure for Larchmont means nothing without.
func (r *Report) printShop(w io.Writer) {
	for i := range r.Trials {
		r.Trials[i].printDetails(w)
	}
	s, g := r.Shop, r.Ledger
	fmt.Fprintf(w, "Stores %d, products %s; nodes %d, with %s rows each, and %s ranges at first.\n",
		r.Catalogue.Stores, Grouped(r.Catalogue.products()), s.Nodes, Grouped(s.RowsPerNode), Grouped(s.RangesPerNode))
	sync := notReported
	if s.SyncMillis > 0 {
		sync = fmt.Sprintf("%.2f ms", s.SyncMillis)
	}
	fmt.Fprintf(w, "Bare round trip %.2f ms; bare sync %s.\n", s.RoundTripMillis, sync)
	if g.FilledIDs > 0 {
		fmt.Fprintf(w, "%s ids were made beforehand%s.\n", Grouped(g.FilledIDs), only(s.BareCarts, ", and their carts had no lines"))
	}
	if len(r.Trials) == 0 {
		return
	}
	fmt.Fprintf(w, "%s, by %s on %d connections or clients%s%s.\n", s.describeCarts(), s.Via, s.Clients,
		only(s.BoundToStores, " that are bound to stores"), only(s.TLS, ", with TLS and a token"))
	fmt.Fprintf(w, "Time scale %g, id window %g s, fill %s, %s extra holds; %s attempts to reserve were turned away while filling.\n",
		s.TimeScale, s.IDWindowSeconds, s.Fill, Grouped(s.ExtraHolds), Grouped(g.FillRefusals))
	fmt.Fprintf(w, "%s extends, %s commits, %s releases, %s adds; probed: %s before expiry, %s after.\n",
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

// only returns the text if the condition holds, and otherwise nothing.
func only(condition bool, text string) string {
	if condition {
		return text
	}
	return ""
}

func (s *Shop) describeCarts() string {
	if !s.Carts {
		return "A single hold for each line"
	}
	text := fmt.Sprintf("Carts of %d to %d lines", s.CartStores, maxLines)
	if s.CartLines > 0 {
		text = fmt.Sprintf("Carts of %d lines", s.CartLines)
	}
	return text + only(s.CartStores > 1, fmt.Sprintf(" over %d stores", s.CartStores))
}

func (t *Trial) printDetails(w io.Writer) {
	fmt.Fprintf(w, "At %s %s/s:\n", Grouped(t.Rate), t.Unit)
	if t.Unit == Carts {
		t.Traffic.printRates(w, "")
	}
	if sale := t.Sale; sale != nil {
		sale.printRates(w, "In the sale: ")
		if sale.SoldOutSeconds == 0 {
			fmt.Fprintln(w, "  Its product did not sell out.")
		} else {
			fmt.Fprintf(w, "  Its product sold out after %.1f of %g s.\n", sale.SoldOutSeconds, t.Seconds)
		}
	}
	fmt.Fprintf(w, "  Goodput %s commands/s, %s within %v; %s attempts refused after %v, %s timed out, %s commands given up, %s never sent.\n",
		Grouped(t.Goodput), Grouped(t.Prompt), Deadline,
		Grouped(t.Refusals.Count), t.Refusals, Grouped(t.Timeouts), Grouped(t.Unanswered-t.Unsent), Grouped(t.Unsent))
	fmt.Fprintf(w, "  %s open carts, %s lines and holds; %s answers showed a late expiry. The slowest read took %.0f ms, and write %.0f.\n",
		Grouped(t.OpenCarts), Grouped(t.LiveHolds), Grouped(t.LateHolds), t.Reads.Max, t.Writes.Max)
	fmt.Fprintf(w, "  The generator took %.1f µs of CPU a command, and %s. It lagged by %.1f ms at the p99, and %.1f at most.\n",
		t.Cost.GeneratorCores*1e6/max(1, t.Achieved), size(t.Cost.GeneratorBytes), t.Lag.P99, t.Lag.Max)
	if t.Cost.Nodes != nil {
		t.printNodes(w)
	}
}

func (t *Traffic) printRates(w io.Writer, heading string) {
	fmt.Fprintf(w, "  %s%s carts, %s lines and %s commands a second; %.1f%% of the carts were granted.\n", heading,
		Grouped(t.CartsPerSecond), Grouped(t.LinesPerSecond), Grouped(t.CommandsPerSecond),
		100*float64(t.Granted)/float64(max(1, t.Carts)))
}

func (t *Trial) printNodes(w io.Writer) {
	n := t.Cost.Nodes
	fmt.Fprintf(w, "  A node: %s ranges; --memory %s, at most %s used, machine %s; %s on disk and a log of %s; log sync %.2f ms.\n",
		Grouped(n.Ranges), size(n.BudgetBytes), size(t.Cost.PeakMemoryBytes), size(n.MachineBytes),
		size(n.StateBytes), size(n.LogBytes), n.SyncMillis)
	if t.Unit == Carts {
		fmt.Fprintf(w, "  For each cart a node stored %s bytes more; written to its disk: %s. The nodes count %s open carts.\n",
			Grouped(n.StoredBytesPerCart), size(int64(t.Cost.WrittenBytesPerCart)), Grouped(n.OpenCarts))
	}
	if n.Lookups > 0 {
		fmt.Fprintf(w, "  Look-ups: %.1f%% missed the buffer pool, %.1f disk reads a hundred.\n", 100*n.MissShare, 100*n.DiskShare)
	}
}

const notReported = "not reported"

func size(bytes int64) string {
	if bytes == 0 {
		return notReported
	}
	return humanize.IBytes(uint64(bytes))
}

// Grouped writes a count with commas between the thousands.
func Grouped[N int | int64 | float64](n N) string {
	return humanize.Comma(int64(math.Round(float64(n))))
}
