package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/larchkv/larch/internal/cluster/recovery"
	"github.com/larchkv/larch/internal/ops/adminclient"
	"github.com/larchkv/larch/internal/ops/archive"
	"github.com/larchkv/larch/internal/ops/objects"
	"github.com/larchkv/larch/internal/storage/statedb"
)

func init() {
	register(operating, "restore", "Fill a new, empty cluster from a backup.", &restoreCmd{})
}

type restoreCmd struct {
	URL string `arg:"" help:"Where larch backup has written: a folder, or s3://BUCKET/PREFIX."`
	clusterFlags
	To timeFlag `help:"A time such as 2027-01-08T14:00:00Z. By default, the latest." placeholder:"TIME"`
	// DryRun finds damage before the backup is needed: turn it on in a scheduled check. It is off since it restores
	// nothing. See journal/restores.md.
	DryRun bool `help:"Only read and verify the backup, and show which times it covers. It needs no cluster."`
}

// timeFlag is a flag in RFC 3339.
type timeFlag struct{ at time.Time }

func (t *timeFlag) UnmarshalText(text []byte) (err error) {
	if t.at, err = time.Parse(time.RFC3339, string(text)); err != nil || t.at.IsZero() {
		return fmt.Errorf("%q is not a time with its zone: write it like 2027-01-08T14:00:00Z", text)
	}
	return nil
}

type restoreView struct {
	Source  string           `json:"source_cluster"`
	Time    time.Time        `json:"time"`
	Ranges  int              `json:"ranges"`
	Covered []archive.Period `json:"covered"`
}

func (c *restoreCmd) Run(ctx context.Context) error {
	source, err := openArchive(ctx, c.URL)
	if err != nil {
		return err
	}
	moment, err := source.At(ctx, c.To.at)
	if err != nil {
		return err
	}
	defer moment.Close()
	if moment.Caveat != "" {
		fmt.Fprintln(os.Stderr, moment.Caveat)
	}

	bar := &rangeBar{}
	backup := moment.Backup(ctx, bar.show)
	if backup.Rules, err = source.Rules(ctx); err != nil {
		fmt.Fprintf(os.Stderr, "The backup's rules cannot be read, so set them again with larch rule set: %v.\n", err)
	}
	if c.DryRun {
		err = backup.Fill(func(int, *statedb.Image) error { return nil })
	} else {
		err = c.fill(ctx, backup)
	}
	if bar.clear(); err != nil {
		return err
	}
	v := restoreView{fmt.Sprintf("%x", source.Cluster), moment.Time, len(backup.Spans), moment.Covered}
	if err := c.print(v, func() { c.printView(v) }); err != nil {
		return err
	}
	// This can take much longer, so it follows the answer that an operator needs in a disaster.
	if checksEveryTime := c.DryRun && c.To.at.IsZero(); checksEveryTime {
		fmt.Fprintln(os.Stderr, "The latest time is verified. Verifying the earlier ones.")
		if err := moment.VerifyOthers(ctx); err != nil {
			return err
		}
		fmt.Fprintln(os.Stderr, "The whole backup is verified.")
	}
	return nil
}

func openArchive(ctx context.Context, location string) (*archive.Archive, error) {
	store, err := objects.Open(location, objects.DefaultPatience)
	if err != nil {
		return nil, err
	}
	return archive.Open(ctx, store)
}

func (c *restoreCmd) fill(ctx context.Context, backup recovery.Backup) error {
	cluster := c.admin()
	defer cluster.Close()
	run := recovery.Run{
		Cluster: cluster.Everyone(ctx, false),
		Say:     func(progress string) { fmt.Fprintln(os.Stderr, progress) },
	}
	err := run.Restore(backup)
	if cause := errors.Unwrap(err); errors.Is(cause, adminclient.ErrForbidden) {
		// The nodes have taken no order from this caller, so the advice for nodes that stay frozen does not apply.
		return fmt.Errorf("%w. Nothing was restored", cause)
	} else if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	if err := cluster.AwaitFormat(ctx); err != nil {
		fmt.Fprintf(os.Stderr, "Some ranges may still apply the backup's format; see larch status --wait: %v.\n", err)
	}
	return nil
}

func (c *restoreCmd) printView(v restoreView) {
	what := fmt.Sprintf("%s of cluster %s as of %s", plural(v.Ranges, "range"), v.Source,
		v.Time.Format(archive.TimeLayout))
	if !c.DryRun {
		fmt.Fprintf(stdout, "Restored %s.\nThis cluster has its own id and tokens, and needs a backup of its own.\n", what)
		return
	}
	fmt.Fprintf(stdout, "The backup can restore %s. Nothing was restored. It covers:\n", what)
	for _, p := range v.Covered {
		fmt.Fprintln(stdout, " ", p)
	}
}
