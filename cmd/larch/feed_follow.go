package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strings"
	"time"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
)

const (
	// followWait is how old the cursor of a quiet feed may grow. It is below the shortest history, which is 5 s.
	followWait = 2 * time.Second
	// followPause comes between the attempts to read during an outage.
	followPause = 200 * time.Millisecond
)

// feedFollowCmd saves a cursor only after it has delivered all the events before it. So a run that goes on from the
// file may repeat events, and skips none.
type feedFollowCmd struct {
	dataFlags
	feedSpanArgs
	feedFilterFlags
	CursorFile string `help:"Keep the cursor in this file, and go on from there if it has one." placeholder:"FILE"`
	Exec       string `help:"Give each batch of lines to this shell command, and stop if it fails." placeholder:"COMMAND"`

	db     *client.Client
	output output
	warned bool // of the outage that is under way
}

func (c *feedFollowCmd) Run(ctx context.Context) error {
	if c.Crosses != nil { // before the file is written
		if _, err := command.Crosses(*c.Crosses); err != nil {
			return err
		}
	}
	cursor, err := c.savedCursor()
	if err != nil {
		return err
	}
	if c.output, err = c.chooseOutput(); err != nil {
		return err
	}
	if c.isToStream() {
		go watchReader()
	}
	if cursor != "" && c.Exec == "" && outputEndsWithinALine() {
		// Otherwise the first repeated event would be joined to that line, and be unreadable.
		if _, err := fmt.Fprintln(stdout); err != nil {
			return err
		}
	}
	if c.db, err = c.dial(ctx, client.WithTimeout(c.Timeout)); err != nil {
		return err
	}
	defer func() { c.db.Close() }() // redial may have replaced it
	return c.follow(ctx, cursor)
}

func (c *feedFollowCmd) chooseOutput() (output, error) {
	switch {
	case c.Exec != "":
		return shellCommand(c.Exec), nil
	case c.CursorFile == "":
		return printer{}, nil
	}
	return confirmingOutput()
}

// follow delivers the events after a cursor, or from now if that is empty, until ctx ends.
func (c *feedFollowCmd) follow(ctx context.Context, cursor string) (err error) {
	if cursor != "" {
		if err := c.repeatLastBatch(ctx, cursor); err != nil && ctx.Err() == nil {
			return err
		} else if err != nil {
			return nil // an interrupt is no failure, and the batch is still kept
		}
	} else {
		if cursor, err = c.db.FeedStart(ctx, c.Start, c.End); err == nil && c.CursorFile != "" {
			err = c.forgetLastBatch()
		}
		if err != nil {
			return err
		}
	}
	for err = c.save(cursor, cursor); err == nil && ctx.Err() == nil; {
		if c.isToStream() && readerLeavesWithin(0) {
			return errReaderLeft
		}
		cursor, err = c.deliverNext(ctx, cursor)
	}
	if errors.Is(err, client.ErrTrimmed) {
		return c.explainTrimmed(ctx, cursor, err)
	}
	return err
}

// explainTrimmed says why the cluster has refused a cursor, and what to do.
func (c *feedFollowCmd) explainTrimmed(ctx context.Context, cursor string, refusal error) error {
	if isOther, _ := isOtherFeed(ctx, c.db, cursor); isOther {
		return c.otherFeedError()
	}
	if refusal = c.blameHistory(ctx, refusal); c.CursorFile == "" {
		return refusal
	}
	return fmt.Errorf("%w; to start again from now, remove %s", refusal, c.CursorFile)
}

func (c *feedFollowCmd) otherFeedError() error {
	return fmt.Errorf("the cursor is of another cluster than the one at %s, "+
		"or is from before a restore or a recovery, so it is TRIMMED there. Check --addr. "+
		"If that is right, read the counts afresh, and follow with a new cursor file",
		strings.Join(c.Addr, ","))
}

// isOtherFeed reports whether a cursor is of another cluster than db's, or from before its restore or recovery.
func isOtherFeed(ctx context.Context, db *client.Client, cursor string) (bool, error) {
	ours, err := command.ParseCursor(cursor)
	if err != nil {
		return false, err
	}
	started, err := db.FeedStart(ctx, ours.Start, ours.End)
	if err != nil {
		return false, err
	}
	theirs, err := command.ParseCursor(started)
	return err == nil && theirs.Lineage != ours.Lineage, err
}

// redial follows a failed read. It takes a new client if that reaches the cursor's feed, and fails if another cluster
// has taken the addresses. The old client keeps to its cluster and its certificates, and would take the replacement of
// either for an outage without end.
func (c *feedFollowCmd) redial(ctx context.Context, cursor string) error {
	anyCluster := c.clusterFlags
	anyCluster.ClusterID = clusterID{} // the cursor's lineage names the cluster too
	fresh, err := anyCluster.dial(ctx, client.WithTimeout(c.Timeout))
	if errors.Is(err, client.ErrUnauthenticated) { // a restored cluster has tokens of its own
		return err
	} else if err != nil {
		return nil
	}
	isOther, err := isOtherFeed(ctx, fresh, cursor)
	if err == nil && !isOther {
		c.db, fresh = fresh, c.db
	}
	if fresh.Close(); isOther {
		return c.otherFeedError()
	}
	return nil
}

// savedCursor returns the cursor in the file, or "" if there is none yet.
func (c *feedFollowCmd) savedCursor() (string, error) {
	if c.CursorFile == "" {
		return "", nil
	}
	if _, _, err := replaceable(c.CursorFile); err != nil {
		return "", fmt.Errorf("%s cannot keep a cursor; give --cursor-file an ordinary file of its own", c.CursorFile)
	}
	content, err := os.ReadFile(c.CursorFile)
	text := strings.TrimSpace(string(content))
	if errors.Is(err, fs.ErrNotExist) || err == nil && text == "" {
		return "", nil
	} else if err != nil {
		return "", err
	}
	cursor, err := command.ParseCursor(text)
	if err != nil {
		return "", fmt.Errorf("%s does not hold a cursor of the feed; name another file, or remove it to start from now",
			c.CursorFile)
	}
	if asked := (keyspace.Span{Start: c.Start, End: c.End}); cursor.Span != asked {
		return "", fmt.Errorf("the cursor in %s is for the keys from %q up to %q; give those, or name another file",
			c.CursorFile, cursor.Start, cursor.End)
	}
	return text, nil
}

// save replaces one cursor by the next.
func (c *feedFollowCmd) save(cursor, next string) error {
	if c.CursorFile == "" {
		return nil
	}
	if err := c.noteOwnCursors(cursor, next); err != nil {
		return err
	}
	return writeText(c.CursorFile, next+"\n")
}

func writeText(path, text string) error {
	return writeWhole(path, func(w io.Writer) error {
		_, err := io.WriteString(w, text)
		return err
	})
}

// deliverNext delivers the next events, and saves the cursor that follows them. It outlasts an outage, since the
// cursor does.
func (c *feedFollowCmd) deliverNext(ctx context.Context, cursor string) (next string, err error) {
	next, events, err := c.read(ctx, c.db, cursor, command.MaxPageItems, followWait)
	if errors.Is(err, client.ErrTryAgain) {
		if !c.warned && ctx.Err() == nil {
			fmt.Fprintf(os.Stderr, "larch: still trying: %s\n", withoutProgramName(err))
		}
		c.warned = true
		time.Sleep(followPause)
		return cursor, c.redial(ctx, cursor)
	}
	c.warned = false
	if err == nil && len(events) > 0 {
		var lines []byte
		if lines, err = c.linesOf(events); err == nil {
			err = c.deliver(ctx, lines)
		}
	}
	switch {
	case err != nil && ctx.Err() != nil: // an interrupt is no failure, and the next run repeats these events
		return cursor, nil
	case err != nil || next == cursor:
		return cursor, err
	}
	return next, c.save(cursor, next)
}

// deliver returns once a batch's lines have arrived.
//
// A stream's reader may then still have them in its buffer, and lose them in a crash. It shows that it has got past
// them only by reading the next batch. Until then they are kept in a file, and the next run begins with them. Holding
// back the cursor instead would let it grow older than the history, if the feed were quiet.
func (c *feedFollowCmd) deliver(ctx context.Context, lines []byte) error {
	if err := c.output.deliver(ctx, lines); err != nil || !c.isToStream() {
		return err
	}
	return writeText(c.lastBatchFile(), string(lines))
}

func (c *feedFollowCmd) isToStream() bool {
	_, is := c.output.(stream)
	return is
}

// linesOf returns a line for each event.
func (c *feedFollowCmd) linesOf(events []client.Event) ([]byte, error) {
	var lines bytes.Buffer
	if !c.JSON {
		for _, e := range events {
			fmt.Fprintf(&lines, "%s %s %s %s: on hand %s, held %s, short %d\n", wallTime(e), legible(e.Key), e.Kind,
				legible(e.ID), changed(e.OnHand, e.OnHandDelta), changed(e.Held, e.HeldDelta), e.Shortfall)
		}
		return lines.Bytes(), nil
	}
	encoder := json.NewEncoder(&lines)
	encoder.SetEscapeHTML(false)
	all := eventsJSON(events)
	for i := range all {
		if err := encoder.Encode(&all[i]); err != nil {
			return nil, err
		}
	}
	return lines.Bytes(), nil
}
