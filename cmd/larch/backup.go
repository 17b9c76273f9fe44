package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	// These authorities are trusted only where the system has none, as in the container's image.
	_ "golang.org/x/crypto/x509roots/fallback"

	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/ops/archive"
	"github.com/larchkv/larch/internal/ops/objects"
)

func init() {
	register(operating, "backup", "Copy the cluster to a folder or to S3, sending only what is new.", &backupCmd{})
}

type backupCmd struct {
	URL string `arg:"" help:"A folder, or s3://BUCKET/PREFIX."`
	clusterFlags
	// Follow cuts what a disaster loses from the time since the last run to about four seconds: turn it on in a
	// service. It is off since the command then never ends. See journal/backups.md.
	Follow  bool          `help:"Go on archiving every change, until interrupted."`
	Timeout time.Duration `help:"How long to go on without progress. With --follow it only warns." default:"1m"`
	// Rate spares a network that others need too: set it if the backup crosses one. It is off since a node gives a backup
	// only what its callers leave in any case. See journal/chores.md.
	Rate byteSize `help:"The most that each node sends in a second, for a base." placeholder:"SIZE"`
	// Keep bounds the backup's size: set it once you know how far back you may need to go. It is off since it deletes
	// what cannot be replaced. See journal/pruning-backups.md.
	Keep *retention `help:"Delete what is not needed to restore the last so long, such as 30d or 36h, or the 'latest'." env:"-"`
}

// retention is a flag for how long a backup is kept.
type retention time.Duration

func (r *retention) UnmarshalText(text []byte) error {
	keep, err := ticks.ParseDuration("--keep", string(text))
	// Whoever writes 6m for half a year must not lose all but six minutes.
	if string(text) != "latest" && (err != nil || keep < time.Hour) {
		return fmt.Errorf("%q is not an hour or more: write it like 30d or 36h, or as latest", text)
	}
	*r = retention(keep)
	return nil
}

func (c *backupCmd) Run(ctx context.Context) error {
	const leastRate byteSize = 8 << 20 // a node closes an image that has waited a minute for its turn
	if c.Rate != 0 && c.Rate < leastRate {
		return fmt.Errorf("--rate must be at least %v", leastRate)
	}
	store, err := objects.Open(c.URL, c.Timeout)
	if err != nil {
		return err
	}
	cluster := c.admin()
	defer cluster.Close()
	nodes, err := cluster.Nodes(ctx)
	if err != nil {
		return err
	}
	target, err := archive.Create(ctx, store, nodes.Cluster())
	if err != nil {
		return err
	}

	bar, newBase, pruned := &rangeBar{}, make(chan struct{}, 1), make(chan error)
	go func() { pruned <- c.pruneAfterEach(ctx, target, newBase) }()
	backup := archive.Backup{
		Cluster: cluster, Archive: target, Follow: c.Follow, Patience: c.Timeout, BytesPerSec: int64(c.Rate),
		Progress: bar.show,
		Warn: func(err error) {
			bar.clear()
			fmt.Fprintln(os.Stderr, "larch:", err)
		},
		Finished: func(o archive.Outcome) {
			bar.clear()
			_ = c.print(o, func() { printBackup(o) }) // main reports a failure of the standard output
			select {
			case newBase <- struct{}{}:
			default: // a pruning is due already
			}
		},
	}
	err = backup.Run(ctx)
	close(newBase)
	err = errors.Join(err, <-pruned)
	if bar.clear(); errors.Is(err, context.Canceled) {
		return errors.New("interrupted; run the same command again to go on")
	}
	return err
}

// pruneAfterEach runs beside the backup, so that one which follows does not fall behind. That one outlasts a failure.
func (c *backupCmd) pruneAfterEach(ctx context.Context, target *archive.Archive, newBase <-chan struct{}) error {
	if c.Keep == nil {
		return nil
	}
	for range newBase {
		switch freed, err := target.Prune(ctx, time.Duration(*c.Keep)); {
		case err != nil && !c.Follow:
			return fmt.Errorf("the new backup is whole, but old ones were not pruned: %w", err)
		case err != nil && ctx.Err() == nil:
			fmt.Fprintln(os.Stderr, "larch: old backups were not pruned:", err)
		case err == nil && freed > 0:
			fmt.Fprintf(os.Stderr, "Pruned %v of old files.\n", byteSize(freed))
		}
	}
	return nil
}

func printBackup(o archive.Outcome) {
	fmt.Fprintf(stdout, "Backed up cluster %s as of %s: %s and %v, of which %v was new.\n", o.Cluster,
		o.Time.Format(archive.TimeLayout), plural(o.Ranges, "range"), byteSize(o.Bytes), byteSize(o.SentBytes))
}

// rangeBar shows how many ranges are done. Any goroutine may use it.
type rangeBar struct {
	mu  sync.Mutex
	bar *progressBar // nil while nothing is shown
}

func (b *rangeBar) show(done, total int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.bar == nil {
		b.bar = newProgressBar(0, "ranges")
	}
	b.bar.total = int64(total)
	b.bar.show(int64(done))
}

func (b *rangeBar) clear() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.bar != nil {
		b.bar.clear()
		b.bar = nil
	}
}
