package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/cmd/larch/internal/bulk"
	"github.com/larchkv/larch/internal/harness/bench"
)

func init() {
	register(using, "export", "Write stock counts as CSV, in the form that import reads.", &exportCmd{})
}

type exportCmd struct {
	File string `arg:"" optional:"" help:"Where to write; by default, standard output." default:"-"`
	clusterFlags
	Start string `help:"The first key."`
	End   string `help:"Stop before this key."`
}

func (c *exportCmd) Run(ctx context.Context) error {
	cluster, err := c.dial(ctx)
	if err != nil {
		return err
	}
	defer cluster.Close()
	if c.File == "-" {
		_, err := c.write(ctx, cluster, dataOut())
		return err
	}
	// The file gets its name last, so that half an export is never taken for a whole one.
	partial, err := os.Create(c.File + ".partial")
	if err != nil {
		return err
	}
	defer os.Remove(partial.Name())
	rows, err := c.write(ctx, cluster, partial)
	if err := errors.Join(err, partial.Sync(), partial.Close()); err != nil {
		return err
	}
	if err := os.Rename(partial.Name(), c.File); err != nil {
		return err
	}
	return c.print(map[string]int64{"rows": rows}, func() { fmt.Printf("Exported %s rows.\n", bench.Grouped(rows)) })
}

func (c *exportCmd) write(ctx context.Context, cluster *client.Client, to io.Writer) (int64, error) {
	buffered := bufio.NewWriterSize(to, 256<<10)
	rows, err := bulk.Export(buffered, cluster.Scan(ctx, c.Start, c.End, 0))
	return rows, errors.Join(err, buffered.Flush())
}
