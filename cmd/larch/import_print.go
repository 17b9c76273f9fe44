package main

import (
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/larchkv/larch/internal/ops/bulk"
)

func printImport(o bulk.Outcome, rate int64) {
	printNotes(o.Notes)
	if o.Unlisted > 0 {
		fmt.Fprintf(stdout, "%s more rows were not set or are short, and were named by the run that sent them.\n",
			humanize.Comma(o.Unlisted))
	}
	fmt.Fprintf(stdout, "Imported %s of %s rows", humanize.Comma(o.Imported), humanize.Comma(o.Rows))
	if rate > 0 {
		fmt.Fprintf(stdout, ", %s a second", humanize.Comma(rate))
	}
	fmt.Fprintln(stdout, ".")
	if o.Short > 0 {
		fmt.Fprintf(stdout, "%s came up short. Holds stand; nothing more can be reserved until that is made good.\n",
			plural(int(o.Short), "row"))
	}
	if o.Earlier > 0 && !o.FinishedEarlier {
		fmt.Fprintf(stdout, "An earlier, unfinished run had done %s, which were not set again.\n",
			humanize.Comma(o.Earlier))
	}
}

func printPreview(p bulk.Preview) {
	if len(p.Changes) > 0 {
		changes := newTable("LINE", "KEY", "NOW", "WOULD BE")
		for _, c := range p.Changes {
			now := "new"
			if c.From != nil {
				now = fmt.Sprint(*c.From)
			}
			changes.row(c.Line, legible(c.Key), now, c.To)
		}
		changes.flush()
	}
	if more := p.New + p.Changed - int64(len(p.Changes)); more > 0 {
		fmt.Fprintf(stdout, "and %s more\n", humanize.Comma(more))
	}
	for _, problem := range p.Problems {
		fmt.Fprintln(stdout, problem)
	}
	printNotes(p.Notes)
	if p.Earlier > 0 {
		fmt.Fprintf(stdout, "An earlier run has done %s, which would not be set again.\n",
			plural(int(p.Earlier), "row"))
	}
	if p.Unsettled > 0 {
		fmt.Fprintf(stdout, "An earlier run may have sent %s. Those that arrived would not be set again.\n",
			plural(int(p.Unsettled), "row"))
	}
	fmt.Fprintf(stdout, "A dry run of %s: %s, %s changed, %s unchanged, %s refused, %s short. Nothing was imported.\n",
		plural(int(p.Rows), "row"), plural(int(p.New), "new key"), humanize.Comma(p.Changed),
		humanize.Comma(p.Unchanged), humanize.Comma(p.Refused), humanize.Comma(p.Short))
}

func printNotes(n bulk.Notes) {
	for _, title := range n.Titles {
		fmt.Fprintf(stdout, "Left out line %d as a title: %q\n", title.Line, title.Text)
	}
	if t := n.Uncounted; t.Rows > 0 {
		fmt.Fprintf(stdout, "Left out %s without a count, the first on line %d.\n",
			plural(int(t.Rows), "row"), t.FirstLine)
	}
	if t := n.Keyless; t.Rows > 0 {
		fmt.Fprintf(stdout, "Left out %s without a key: %s.\n", plural(int(t.Rows), "row"), linesOf(t))
	}
	if t := n.Negative; t.Rows > 0 {
		fmt.Fprintf(stdout, "Took %s for a shortfall: %s.\n", plural(int(t.Rows), "negative count"), linesOf(t))
	}
	if t := n.Tidied; t.Rows > 0 {
		fmt.Fprintf(stdout,
			"Took spaces or a spreadsheet's guard off %s, the first on line %d; --exact-keys keeps them.\n",
			plural(int(t.Rows), "key"), t.FirstLine)
	}
}

// linesOf names the lines of some rows, as in "lines 3, 7 and 40 more".
func linesOf(t bulk.Tally) string {
	if t.Rows == 1 {
		return fmt.Sprint("line ", t.FirstLine)
	}
	numbers := make([]string, len(t.Lines))
	for i, line := range t.Lines {
		numbers[i] = fmt.Sprint(line)
	}
	text := "lines " + strings.Join(numbers, ", ")
	if more := t.Rows - int64(len(t.Lines)); more > 0 {
		text += fmt.Sprintf(" and %s more", humanize.Comma(more))
	}
	return text
}

// progressBar draws on standard error: in place on a terminal, and otherwise a line now and then.
type progressBar struct {
	total        int64
	unit         string
	terminal     bool
	first, last  int64
	began, shown time.Time
	elapsed      time.Duration
}

func newProgressBar(total int64, unit string) *progressBar {
	return &progressBar{total: total, unit: unit, terminal: isTerminal(os.Stderr)}
}

func (b *progressBar) show(done int64) {
	const width = 30
	now := time.Now()
	if b.began.IsZero() {
		b.first, b.began, b.shown = done, now, now
	}
	b.last, b.elapsed = done, now.Sub(b.began)
	period, layout := 2*time.Second, "%s\n"
	if b.terminal {
		period, layout = 100*time.Millisecond, "\r%s\x1b[K"
	}
	if now.Sub(b.shown) < period {
		return
	}
	b.shown = now
	filled := int(width * done / b.total)
	fmt.Fprintf(os.Stderr, layout, fmt.Sprintf("[%s%s] %3d%%  %s of %s %s, %s a second",
		strings.Repeat("=", filled), strings.Repeat(" ", width-filled), 100*done/b.total,
		humanize.Comma(done), humanize.Comma(b.total), b.unit, humanize.Comma(b.rate())))
}

// rate is in units a second, or zero if it is too early to tell.
func (b *progressBar) rate() int64 {
	if b.elapsed < 100*time.Millisecond {
		return 0
	}
	return int64(float64(b.last-b.first) / b.elapsed.Seconds())
}

func (b *progressBar) clear() {
	if b.terminal {
		fmt.Fprint(os.Stderr, "\r\x1b[K")
	}
}
