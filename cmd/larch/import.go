package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"slices"
	"time"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/ops/adminclient"
	"github.com/larchkv/larch/internal/ops/bulk"
)

func init() {
	register(using, "import", "Set stock counts from a CSV file. It can be interrupted and run again.", &importCmd{})
}

type importCmd struct {
	File string `arg:"" help:"A CSV file with a row for each key; or - for standard input."`
	clusterFlags
	Key         string `help:"The columns that make a key, as in {Location}/{SKU}." placeholder:"TEMPLATE"`
	Count       string `help:"The column that has the count on hand." placeholder:"COLUMN"`
	DecimalMark string `help:"The file's mark before decimals, . or , for counts such as 1.000." placeholder:"MARK"`
	// ExactKeys lets in keys that look like accidents. It is off since a stray space then makes a second product:
	// turn it on for a file that a program wrote, such as an earlier build's export. See journal/import-files.md.
	ExactKeys bool `help:"Take each key byte for byte: trim nothing, and refuse none for how it looks."`
	// DryRun shows a wrong template or column before it does harm: turn it on for a new kind of file. It is off since
	// it imports nothing. See journal/import-files.md.
	DryRun bool `help:"Show what would change, and how many keys are new. Change nothing."`
	// Create is off since a wrong template or a damaged code would put stock under new keys, and leave the real ones
	// uncounted: turn it on for a file that has new products. See journal/import-is-told-or-refuses.md.
	Create bool   `help:"Create the keys that the cluster lacks. A cluster that has no stock yet does not need this."`
	ID     string `help:"Names this stock-take, as with a feed's date. A file applies once under each id." xor:"again"`
	// Again makes a file count a second time. It is off since that undoes every sale since the first: turn it on for
	// a new stock-take with the same contents. There is no gain to measure. See journal/import.md.
	Again bool `help:"Set every count afresh, though an import of this file has finished." xor:"again"`

	Ranges   int           `help:"Spread the keys over about this many ranges. By default, as suits the cluster."`
	IDWindow time.Duration `help:"Ignored, since the cluster says what its window is." hidden:"" name:"id-window"`
}

// errSkipped has an exit status of its own, so that a script which retries an import knows when to stop.
var errSkipped = statusError{3, errors.New("these contents were imported before, so this run sets nothing. " +
	"To set every count afresh, which undoes the sales made since, add --again or give a new --id. " +
	"A scheduled feed should give each file its own --id, such as its date")}

// Validate is called by kong.
func (c *importCmd) Validate() error {
	if !slices.Contains([]string{"", ".", ","}, c.DecimalMark) {
		return fmt.Errorf("--decimal-mark must be a point or a comma, not %q", c.DecimalMark)
	}
	return nil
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
	if err := source.CheckKeys(ctx, cluster); err != nil {
		return c.refusal(err)
	}
	if c.DryRun {
		return c.preview(ctx, cluster, source)
	}
	if err := c.checkMaySplit(ctx, source); err != nil {
		return err
	}

	bar := newProgressBar(source.Rows, "rows")
	var problems io.Writer = stdout
	if c.JSON {
		problems = os.Stderr
	}
	outcome, err := bulk.Import(ctx, cluster, source, bulk.Options{
		Again: c.Again, Create: c.Create, Progress: bar.show,
		Problem: func(p bulk.LineError) { bar.clear(); fmt.Fprintln(problems, p) },
		Prepare: func(ctx context.Context) error { return c.prepare(ctx, source) },
	})
	bar.clear()
	if isRefusal(err) {
		return c.refusal(err)
	}
	if errors.Is(err, context.Canceled) {
		err = errors.New("interrupted")
	}
	forbidden := errors.Is(err, client.ErrForbidden) || errors.Is(err, adminclient.ErrForbidden)
	switch {
	case forbidden, errors.Is(err, bulk.ErrOtherRecord), errors.Is(err, bulk.ErrRecordMayBeLost),
		errors.Is(err, bulk.ErrBeganBeforeLoss), errors.Is(err, bulk.ErrBadSettledKey):
		// The same command would fare no better.
	case err != nil && c.Again && outcome.Begun:
		// This run or another may have finished it, and the same command would then start afresh.
		err = fmt.Errorf("%w; run it without --again to go on", err)
	case err != nil:
		err = fmt.Errorf("%w; run the same command again to go on", err)
	default:
		err = unsetRows(outcome.Doubtful, outcome.Refused)
	}
	if outcome.FinishedEarlier {
		err = skipped(err)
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
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	source, err = bulk.Check(ctx, file, bulk.Format{
		Key: c.Key, Count: c.Count, DecimalMark: c.DecimalMark, ExactKeys: c.ExactKeys, Piped: !info.Mode().IsRegular(),
	})
	if err != nil {
		return nil, c.refusal(err)
	}
	source.ID, source.File = c.ID, c.File
	runtime.GC() // or the garbage of sending would pile up on top of the pieces that were sorted
	return source, nil
}

func (c *importCmd) refusal(why error) error {
	return fmt.Errorf("%s: %w; nothing was imported", c.File, why)
}

// isRefusal reports whether an error is about the file, of which nothing has been sent.
func isRefusal(err error) bool {
	return errors.As(err, new(*bulk.UnknownKeys)) || errors.Is(err, bulk.ErrNotFinalized)
}

// unsetRows is the error of an import that has left rows unset, or nil.
func unsetRows(doubtful, refused int64) error {
	switch {
	case doubtful > 0:
		return fmt.Errorf("%d rows may not have been set, and %d were refused", doubtful, refused)
	case refused > 0:
		return fmt.Errorf("%d rows were refused", refused)
	}
	return nil
}

// skipped is the error of a run that had nothing left to send. If earlier runs left rows unset, it is an ordinary
// failure, since a script may take errSkipped's status to mean that every row is in.
func skipped(unset error) error {
	if unset != nil {
		return fmt.Errorf("%w; %v", unset, errSkipped)
	}
	return errSkipped
}

// preview fails if the import would.
func (c *importCmd) preview(ctx context.Context, cluster *client.Client, source *bulk.Source) error {
	p, err := bulk.DryRun(ctx, cluster, source, bulk.Options{Again: c.Again, Create: c.Create})
	switch {
	case errors.As(err, new(*bulk.UnknownKeys)):
		err = c.refusal(err)
	case isRefusal(err):
		return c.refusal(err)
	case err != nil:
		return err
	case p.FinishedEarlier:
		err = skipped(unsetRows(p.Doubtful, p.Refused))
	case p.Doubtful > 0:
		err = unsetRows(p.Doubtful, p.Refused)
	case p.Refused > 0:
		err = fmt.Errorf("%s would be refused", plural(int(p.Refused), "row"))
	}
	return errors.Join(c.print(p, func() { printPreview(p) }), err)
}

// checkMaySplit precedes the import's record. A stock-take that was refused after that
// would be finished by whoever next imports the file.
func (c *importCmd) checkMaySplit(ctx context.Context, source *bulk.Source) error {
	if len(source.SplitKeys(c.Ranges, nil)) == 0 {
		return nil
	}
	operator := c.admin()
	defer operator.Close()
	if _, err := operator.Status(ctx); errors.Is(err, adminclient.ErrForbidden) {
		return fmt.Errorf("splitting ahead of the data: %w", err)
	}
	return nil
}

// prepare splits ahead of the data. That only saves time, so unless --ranges has asked for it, a failure stops nothing.
// A split needs this machine to reach each leader, and the rows can go through any node.
func (c *importCmd) prepare(ctx context.Context, source *bulk.Source) error {
	err := c.split(ctx, source)
	if err == nil || c.Ranges != 0 || ctx.Err() != nil {
		return err
	}
	fmt.Fprintf(os.Stderr, "splitting ahead of the data has failed, so ranges will split as they grow: %v\n", err)
	return nil
}

// split gives every node several ranges to work on, and leaves each range room to grow.
func (c *importCmd) split(ctx context.Context, source *bulk.Source) error {
	const fewestRows, mostRows, rangesPerNode = 20_000, 500_000, 16
	ranges := cmp.Or(int64(c.Ranges), source.Rows/fewestRows)
	if len(source.SplitKeys(int(ranges), nil)) == 0 {
		return nil
	}
	operator := c.admin()
	defer operator.Close()
	if c.Ranges == 0 {
		status, err := operator.Status(ctx)
		if errors.Is(err, adminclient.ErrForbidden) {
			fmt.Fprintln(os.Stderr, "only an admin may split ahead of the data, so ranges will split as they grow")
			return nil
		} else if err != nil {
			return err
		}
		ranges = max(source.Rows/mostRows, min(ranges, int64(rangesPerNode*status.Live())))
	}
	starts, err := rangeStarts(ctx, operator)
	if err != nil {
		return err
	}
	rules, _, err := operator.CachedRules(ctx)
	if err != nil {
		return err
	}
	// A group is not cut, but gets a range of its own in place of the pieces.
	keys := source.SplitKeys(int(ranges), starts)
	for i, key := range keys {
		keys[i] = rules.OutsideGroups(key)
	}
	keys = slices.DeleteFunc(slices.Compact(keys), func(key string) bool {
		_, isStart := slices.BinarySearch(starts, key)
		return isStart
	})
	if len(keys) > 0 {
		fmt.Fprintf(os.Stderr, "splitting off %s ahead of the data\n", plural(len(keys), "range"))
	}
	return splitAndSpread(ctx, operator, keys, operator.AwaitReplicas)
}

// rangeStarts returns the first key of every range, in order.
func rangeStarts(ctx context.Context, operator *adminclient.Client) ([]string, error) {
	ranges, err := operator.Ranges(ctx)
	starts := make([]string, len(ranges))
	for i, r := range ranges {
		starts[i] = r.Start
	}
	return starts, err
}
