package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/cmd/larch/internal/bulk"
	"github.com/larchkv/larch/internal/harness/bench"
	"github.com/larchkv/larch/internal/server/adminclient"
)

func init() {
	register(using, "import", "Set stock counts from a CSV file. It can be interrupted and run again.", &importCmd{})
}

type importCmd struct {
	File string `arg:"" help:"Rows of key,on_hand; or - for standard input."`
	clusterFlags
	Ranges int `help:"Split the keys into this many ranges first. By default it follows from the rows and nodes."`
	// Again makes a file count a second time. It is off since that undoes every sale since the first: turn it on for a new
	// stock-take with the same contents. There is no gain to measure. See journal/import.md.
	Again    bool          `help:"Set every count afresh, although these contents were imported before. An unfinished import goes on instead."`
	IDWindow time.Duration `help:"Ignored, since the cluster says what its window is." hidden:"" name:"id-window"`
}

func (c *importCmd) Run(ctx context.Context) error {
	source, err := c.check(ctx)
	if err != nil {
		return err
	}
	defer source.Close()
	cluster, err := c.dial(ctx)
	if err != nil {
		return err
	}
	defer cluster.Close()
	if err := c.checkMaySplit(ctx, source); err != nil {
		return err
	}

	bar := newProgressBar(source.Rows)
	var problems io.Writer = stdout
	if c.JSON {
		problems = os.Stderr
	}
	outcome, err := bulk.Import(ctx, cluster, source, bulk.Options{
		Again: c.Again, Progress: bar.show,
		Unset:   func(p bulk.LineError) { bar.clear(); fmt.Fprintln(problems, p) },
		Prepare: func(ctx context.Context) error { return c.split(ctx, source) },
	})
	bar.clear()
	if errors.Is(err, context.Canceled) {
		err = errors.New("interrupted")
	}
	switch {
	case errors.Is(err, client.ErrForbidden), errors.Is(err, adminclient.ErrForbidden): // the same command would fare no better
	case err != nil && c.Again && outcome.Begun:
		// This run or another may have finished it, and the same command would then start afresh.
		err = fmt.Errorf("%w; run it without --again to go on", err)
	case err != nil:
		err = fmt.Errorf("%w; run the same command again to go on", err)
	case outcome.Doubtful > 0:
		err = fmt.Errorf("%d rows may not have been set, and %d were refused", outcome.Doubtful, outcome.Refused)
	case outcome.Refused > 0:
		err = fmt.Errorf("%d rows were refused", outcome.Refused)
	}
	return errors.Join(c.print(outcome, func() { printImport(outcome, bar.rate()) }), err)
}

func (c *importCmd) check(ctx context.Context) (source *bulk.Source, err error) {
	file := os.Stdin
	if c.File != "-" {
		file, err = os.Open(c.File)
		if err != nil {
			return nil, err
		}
	}
	defer file.Close()
	var rows io.Reader = file
	if info, err := file.Stat(); err == nil && !info.Mode().IsRegular() {
		rows = &wholeLines{Reader: file}
	}
	source, err = bulk.Check(ctx, rows)
	if err != nil {
		return nil, fmt.Errorf("%s: %w; nothing was imported", c.File, err)
	}
	return source, nil
}

// wholeLines fails unless its input ends with a line's end. Whatever fed a pipe may have died in the middle of a count, or before its first.
type wholeLines struct {
	io.Reader
	ended bool
}

func (r *wholeLines) Read(b []byte) (int, error) {
	n, err := r.Reader.Read(b)
	if n > 0 {
		r.ended = b[n-1] == '\n'
	}
	if err == io.EOF && !r.ended {
		err = errors.New("the input is empty or its last line has no end, so it may have been cut short")
	}
	return n, err
}

// checkMaySplit precedes the import's record. A stock-take that was refused after that would be finished by whoever next imports the file.
func (c *importCmd) checkMaySplit(ctx context.Context, source *bulk.Source) error {
	if len(source.SplitKeys(c.Ranges)) == 0 {
		return nil
	}
	operator := c.admin()
	defer operator.Close()
	if _, err := operator.Status(ctx); errors.Is(err, adminclient.ErrForbidden) {
		return fmt.Errorf("splitting ahead of the data: %w", err)
	}
	return nil
}

// split gives every node several ranges to work on, and leaves each range room to grow.
func (c *importCmd) split(ctx context.Context, source *bulk.Source) error {
	const fewestRows, mostRows, rangesPerNode = 20_000, 500_000, 16
	operator := c.admin()
	defer operator.Close()
	ranges := int64(c.Ranges)
	if ranges == 0 {
		status, err := operator.Status(ctx)
		if errors.Is(err, adminclient.ErrForbidden) {
			fmt.Fprintln(os.Stderr, "only an admin may split ahead of the data, so ranges will split as they grow")
			return nil
		} else if err != nil {
			return err
		}
		ranges = max(source.Rows/mostRows, min(source.Rows/fewestRows, int64(rangesPerNode*status.Live())))
	}
	keys := source.SplitKeys(int(ranges))
	if len(keys) > 0 {
		fmt.Fprintf(os.Stderr, "splitting into %d ranges ahead of the data\n", len(keys)+1)
	}
	return splitAndSpread(ctx, operator, keys, operator.AwaitReplicas)
}

func printImport(o bulk.Outcome, rate float64) {
	if o.Unlisted > 0 {
		fmt.Fprintf(stdout, "%s more rows were not set, and were named by the run that sent them.\n", bench.Grouped(o.Unlisted))
	}
	fmt.Fprintf(stdout, "Imported %s of %s rows", bench.Grouped(o.Imported), bench.Grouped(o.Rows))
	if rate > 0 {
		fmt.Fprintf(stdout, ", %s a second", bench.Grouped(rate))
	}
	fmt.Fprintln(stdout, ".")
	switch {
	case o.FinishedEarlier && o.Rows > 0:
		fmt.Fprintln(stdout, "These contents were imported before. To set every count afresh, add --again.")
	case o.Earlier > 0:
		fmt.Fprintf(stdout, "An earlier, unfinished run had done %s, which were not set again.\n", bench.Grouped(o.Earlier))
	}
}

// progressBar draws on standard error: in place on a terminal, and otherwise a line now and then.
type progressBar struct {
	total        int64
	terminal     bool
	first, last  int64
	began, shown time.Time
	elapsed      time.Duration
}

func newProgressBar(total int64) *progressBar {
	return &progressBar{total: total, terminal: isTerminal(os.Stderr)}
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
	fmt.Fprintf(os.Stderr, layout, fmt.Sprintf("[%s%s] %3d%%  %s of %s rows, %s a second",
		strings.Repeat("=", filled), strings.Repeat(" ", width-filled), 100*done/b.total,
		bench.Grouped(done), bench.Grouped(b.total), bench.Grouped(b.rate())))
}

// rate is in rows a second, or zero if it is too early to tell.
func (b *progressBar) rate() float64 {
	if b.elapsed < 100*time.Millisecond {
		return 0
	}
	return float64(b.last-b.first) / b.elapsed.Seconds()
}

func (b *progressBar) clear() {
	if b.terminal {
		fmt.Fprint(os.Stderr, "\r\x1b[K")
	}
}
