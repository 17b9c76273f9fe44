package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/larchkv/larch/cmd/larch/internal/archive"
	"github.com/larchkv/larch/cmd/larch/internal/objects"
	"github.com/larchkv/larch/internal/server/adminclient"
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
}

func (c *backupCmd) Run(ctx context.Context) error {
	store, err := objects.Open(c.URL)
	if err != nil {
		return err
	}
	cluster, err := c.adminOfAll(ctx)
	if err != nil {
		return err
	}
	defer cluster.Close()
	target, err := archive.Create(ctx, store, c.ClusterID.id)
	if err != nil {
		return err
	}

	bar := &rangeBar{}
	backup := archive.Backup{
		Cluster: cluster, Archive: target, Follow: c.Follow, Patience: c.Timeout, Progress: bar.show,
		Warn: func(err error) {
			bar.clear()
			fmt.Fprintln(os.Stderr, "larch:", err)
		},
		Finished: func(o archive.Outcome) {
			bar.clear()
			_ = c.print(o, func() { printBackup(o) }) // main reports a failure of the standard output
		},
	}
	err = backup.Run(ctx)
	if bar.clear(); errors.Is(err, context.Canceled) {
		return errors.New("interrupted; run the same command again to go on")
	}
	return err
}

// adminOfAll returns a client that has every node for a seed, since a backup must outlast the ones that --addr names.
func (c *backupCmd) adminOfAll(ctx context.Context) (*adminclient.Client, error) {
	first := c.admin()
	defer first.Close()
	nodes, err := first.Nodes(ctx)
	if err != nil {
		return nil, err
	}
	c.Addr, c.ClusterID.id = append(c.Addr, nodes.Addresses()...), nodes.Cluster()
	return c.admin(), nil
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
