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

	"github.com/dustin/go-humanize"

	"github.com/larchkv/larch/internal/ops/bulk"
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
	return c.print(map[string]int64{"rows": rows}, func() {
		fmt.Fprintf(stdout, "Exported %s rows.\n", humanize.Comma(rows))
	})
}

// writeWhole gives a file its name last, so that half an export is never taken for a whole one. Until then it has a name that no other run has.
func writeWhole(path string, write func(io.Writer) error) error {
	path, mode, err := replaceable(path)
	if err != nil {
		return err
	}
	partial, err := os.OpenFile(fmt.Sprintf("%s.%.8s.partial", path, rand.Text()), os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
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

// replaceable returns the file that a path leads to, and its mode. A rename would replace a link, a pipe or a device itself.
func replaceable(path string) (string, os.FileMode, error) {
	if _, err := os.Lstat(path); err != nil {
		return path, 0o666, nil
	}
	output, _ := os.Stdout.Stat()
	info, err := os.Stat(path)
	if err != nil || !info.Mode().IsRegular() || os.SameFile(info, output) {
		return "", 0, fmt.Errorf("%s is not a file that can be replaced; leave it out to write to standard output", path)
	}
	path, err = filepath.EvalSymlinks(path)
	return path, info.Mode().Perm(), err
}
