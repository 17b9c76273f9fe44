package main

import (
	"bufio"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"path/filepath"
	"runtime/debug"
	"syscall"

	"github.com/dustin/go-humanize"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/ops/bulk"
)

func init() {
	register(using, "export", "Write the stock counts of one moment as CSV, in the form that import reads.", &exportCmd{})
}

type exportCmd struct {
	File string `arg:"" optional:"" help:"Where to write; by default, standard output." default:"-"`
	clusterFlags
	Start string `help:"The first key." empty:"word"`
	End   string `help:"Stop before this key." empty:"word"`
	Held  bool   `help:"Add the columns held and shortfall."`
}

func (c *exportCmd) Run(ctx context.Context) error {
	// An export keeps a few megabytes and makes much garbage, so by default it would collect all the time.
	const gcPercent, softLimitBytes = 800, 256 << 20
	debug.SetGCPercent(gcPercent)
	debug.SetMemoryLimit(softLimitBytes)
	cluster, err := c.dial(ctx)
	if err != nil {
		return err
	}
	defer cluster.Close()
	scan, err := cluster.Snapshot(ctx, c.Start, c.End)
	isOfOneMoment := err == nil
	if errors.Is(err, client.ErrNoSnapshot) {
		fmt.Fprintf(os.Stderr, "larch: %v. A cart or a transfer that is under way may be counted in part.\n", err)
		scan = cluster.Scan(ctx, c.Start, c.End, 0)
	} else if err != nil {
		return err
	}
	if c.File == "-" {
		_, err := c.write(dataOut(), scan)
		return err
	}
	var rows int64
	err = writeWhole(c.File, func(to io.Writer) (err error) {
		buffered := bufio.NewWriterSize(to, 256<<10)
		rows, err = c.write(buffered, scan)
		return cmp.Or(err, buffered.Flush())
	})
	if err != nil {
		return err
	}
	return c.print(map[string]any{"rows": rows, "one_moment": isOfOneMoment}, func() {
		fmt.Fprintf(stdout, "Exported %s rows.\n", humanize.Comma(rows))
	})
}

func (c *exportCmd) write(to io.Writer, scan iter.Seq2[client.Row, error]) (int64, error) {
	export := bulk.Export
	if c.Held {
		export = bulk.ExportHeld
	}
	rows, err := export(to, scan)
	if errors.Is(err, client.ErrTrimmed) {
		err = errors.New("the history no longer reaches back to the moment at which the export began: run it again. " +
			"If it takes longer than the history is kept, export fewer keys at a time, or see larch config set history")
	}
	return rows, err
}

// writeWhole gives a file its name last, so that half an export is never taken for a whole one. Until then it has a name that no other run has.
func writeWhole(path string, write func(io.Writer) error) error {
	path, old, err := replaceable(path)
	if err != nil {
		return err
	}
	mode := os.FileMode(0o666)
	if old != nil {
		mode = 0o600 // until it has the old file's owner
	}
	partial, err := os.OpenFile(fmt.Sprintf("%s.%.8s.partial", path, rand.Text()), os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return err
	}
	defer os.Remove(partial.Name())
	if old != nil {
		inheritAccess(partial, old)
	}
	if err := errors.Join(write(&syncingWriter{file: partial}), partial.Sync(), partial.Close()); err != nil {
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

// inheritAccess gives a file the owner, group and mode of the one that it replaces, as far as this user and the file
// system allow. Only root may give a file away, and some file systems keep none of the three.
func inheritAccess(file *os.File, old os.FileInfo) {
	owner := old.Sys().(*syscall.Stat_t)
	if file.Chown(int(owner.Uid), int(owner.Gid)) != nil {
		_ = file.Chown(-1, int(owner.Gid))
	}
	_ = file.Chmod(old.Mode().Perm())
}

// replaceable returns the file that a path leads to, and describes it if it exists. A rename would replace a link,
// a pipe or a device itself.
func replaceable(path string) (string, os.FileInfo, error) {
	if _, err := os.Lstat(path); err != nil {
		return path, nil, nil
	}
	output, _ := os.Stdout.Stat()
	info, err := os.Stat(path)
	if err != nil || !info.Mode().IsRegular() || os.SameFile(info, output) {
		return "", nil, fmt.Errorf("%s is not a file that can be replaced; "+
			"leave it out to write to standard output", path)
	}
	path, err = filepath.EvalSymlinks(path)
	return path, info, err
}

// syncingWriter syncs a file as it grows. One sync of a whole export would hold up those of a node on the same disk.
type syncingWriter struct {
	file     *os.File
	unsynced int
}

func (w *syncingWriter) Write(p []byte) (int, error) {
	const syncBytes = 2 << 20
	n, err := w.file.Write(p)
	if w.unsynced += n; w.unsynced >= syncBytes && err == nil {
		w.unsynced, err = 0, w.file.Sync()
	}
	return n, err
}
