package main

import (
	"bufio"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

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
	scan := cluster.Scan(ctx, c.Start, c.End, 0)
	if c.File == "-" {
		_, err := bulk.Export(dataOut(), scan)
		return err
	}
	var rows int64
	err = writeWhole(c.File, func(to io.Writer) (err error) {
		buffered := bufio.NewWriterSize(to, 256<<10)
		rows, err = bulk.Export(buffered, scan)
		return cmp.Or(err, buffered.Flush())
	})
	if err != nil {
		return err
	}
	return c.print(map[string]int64{"rows": rows}, func() { fmt.Fprintf(stdout, "Exported %s rows.\n", bench.Grouped(rows)) })
}

// writeWhole gives a file its name last, so that half an export is never taken for a whole one. Until then it has a name that no other run has.
func writeWhole(path string, write func(io.Writer) error) error {
	if _, err := os.Lstat(path); err == nil { // a rename would replace a link, a pipe or a device itself
		if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() {
			return fmt.Errorf("%s is not a file, nor a link to one; leave it out to write to standard output", path)
		}
		if path, err = filepath.EvalSymlinks(path); err != nil {
			return err
		}
	}
	partial, err := os.OpenFile(fmt.Sprintf("%s.%.8s.partial", path, rand.Text()), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
	if err != nil {
		return err
	}
	defer os.Remove(partial.Name())
	if err := errors.Join(write(partial), partial.Sync(), partial.Close()); err != nil {
		return err
	}
	if err := os.Rename(partial.Name(), path); err != nil {
		return err
	}
	folder, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}
