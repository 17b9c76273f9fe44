package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
)

// This file has a follower repeat the last batch of its last run, which that run's reader may have lost in a crash.
//
// Invariant: the batch is repeated only after a cursor that the follower has saved itself. Whoever puts another in the
// file has read the counts afresh, and the batch would overwrite those with older ones.

func (c *feedFollowCmd) lastBatchFile() string  { return c.CursorFile + ".last" }
func (c *feedFollowCmd) ownCursorsFile() string { return c.CursorFile + ".own" }

// noteOwnCursors precedes the saving of a cursor. A crash may leave either of the two in the file.
func (c *feedFollowCmd) noteOwnCursors(cursor, next string) error {
	if !c.isToStream() {
		return nil
	}
	return writeText(c.ownCursorsFile(), cursor+"\n"+next+"\n")
}

// repeatLastBatch delivers the kept lines, if there are any and they belong before the cursor.
func (c *feedFollowCmd) repeatLastBatch(ctx context.Context, cursor string) error {
	lines, err := os.ReadFile(c.lastBatchFile())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if !bytes.HasSuffix(lines, []byte("\n")) {
		return fmt.Errorf("%s does not hold the lines of a follower; move it away", c.lastBatchFile())
	}
	own, err := os.ReadFile(c.ownCursorsFile())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if slices.Contains(strings.Fields(string(own)), cursor) {
		if err := c.output.deliver(ctx, lines); err != nil || c.isToStream() {
			return err
		}
	}
	return c.forgetLastBatch()
}

func (c *feedFollowCmd) forgetLastBatch() error {
	for _, path := range []string{c.lastBatchFile(), c.ownCursorsFile()} {
		if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
