package bench

import (
	"fmt"
	"io"
	"math"
	"text/tabwriter"

	"github.com/dustin/go-humanize"
)

// Printer is a Watcher that writes a line for each piece of news.
type Printer struct {
	To io.Writer
	// Brief leaves out all but finished steps and trials.
	Brief bool
}

// Step implements Watcher.
func (p Printer) Step(name string, done, total int64) {
	if !p.Brief || done == total {
		fmt.Fprintf(p.To, "%s: %s of %s keys\n", name, Grouped(done), Grouped(total))
	}
}

// Second implements Watcher.
func (p Printer) Second(rate float64, s Second) {
	if !p.Brief {
		fmt.Fprintf(p.To, "%4ds  %9s of %s/s  p99 read %6.1f ms, write %6.1f ms  slowest %6.1f ms  backlog %s\n",
			s.At, Grouped(s.Reads.Count+s.Writes.Count), Grouped(rate),
			s.Reads.P99, s.Writes.P99, max(s.Reads.Max, s.Writes.Max), Grouped(s.Backlog))
	}
}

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
	}
	g := r.Ledger
	fmt.Fprintf(w, "Catalogue %s, %s keys, profile %s. %s reserves, %.1f%% refused; %s holds expired, %s late; %s repeats.\n",
		r.Catalogue.Name, Grouped(r.Catalogue.Keys), r.Profile, Grouped(g.Reserves),
		100*float64(g.Refused)/float64(max(g.Reserves, 1)), Grouped(g.Expired), Grouped(g.ExpiredLate), Grouped(g.Repeats))
	for _, example := range g.Examples {
		fmt.Fprintln(w, "WRONG:", example)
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

// Grouped writes a count with commas between the thousands.
func Grouped[N int | int64 | float64](n N) string {
	return humanize.Comma(int64(math.Round(float64(n))))
}
