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
	"os/exec"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/sys/rawconn"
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

	warned bool // of the outage that is under way
}

func (c *feedFollowCmd) Run(ctx context.Context) error {
	if c.Crosses != nil { // before the file is written
		if _, err := command.Crosses(*c.Crosses); err != nil {
			return err
		}
	}
	cursor, err := c.savedCursor()
	if err == nil && cursor != "" && c.Exec == "" && outputEndsWithinALine() {
		_, err = fmt.Fprintln(stdout) // or the first repeated event would be joined to that line, and be unreadable
	}
	if err != nil {
		return err
	}
	return c.with(ctx, func(db *client.Client) error {
		if cursor == "" {
			if cursor, err = db.FeedStart(ctx, c.Start, c.End); err != nil {
				return err
			}
		}
		for err = c.save(cursor); err == nil && ctx.Err() == nil; {
			cursor, err = c.deliverNext(ctx, db, cursor)
		}
		if errors.Is(err, client.ErrTrimmed) && c.CursorFile != "" {
			return fmt.Errorf("%w; to start again from now, remove %s", err, c.CursorFile)
		}
		return err
	})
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

func (c *feedFollowCmd) save(cursor string) error {
	if c.CursorFile == "" {
		return nil
	}
	return writeWhole(c.CursorFile, func(w io.Writer) error {
		_, err := fmt.Fprintln(w, cursor)
		return err
	})
}

// deliverNext delivers the next events, and saves the cursor that follows them. It outlasts an outage, since the
// cursor does.
func (c *feedFollowCmd) deliverNext(ctx context.Context, db *client.Client, cursor string) (next string, err error) {
	next, events, err := c.read(ctx, db, cursor, command.MaxPageItems, followWait)
	if errors.Is(err, client.ErrTryAgain) {
		if !c.warned && ctx.Err() == nil {
			fmt.Fprintf(os.Stderr, "larch: still trying: %v\n", err)
		}
		c.warned = true
		time.Sleep(followPause)
		return cursor, nil
	}
	c.warned = false
	if err == nil && len(events) > 0 {
		err = c.deliver(ctx, events)
	}
	switch {
	case err != nil && ctx.Err() != nil: // an interrupt is no failure, and the next run repeats these events
		return cursor, nil
	case err != nil || next == cursor:
		return cursor, err
	}
	return next, c.save(next)
}

func (c *feedFollowCmd) deliver(ctx context.Context, events []client.Event) error {
	lines, err := c.linesOf(events)
	if err != nil {
		return err
	}
	if c.Exec != "" {
		if err := c.runConsumer(ctx, lines); err != nil {
			return fmt.Errorf("the command of --exec failed, so the cursor stays before its events: %w", err)
		}
		return nil
	}
	if err := writeLines(dataOut(), lines); err != nil || c.CursorFile == "" {
		return err
	}
	return awaitOutput(ctx)
}

// runConsumer runs the command of --exec on some lines. Its exit status alone says whether they were delivered.
func (c *feedFollowCmd) runConsumer(ctx context.Context, lines []byte) error {
	consumer := exec.CommandContext(ctx, "/bin/sh", "-c", c.Exec)
	consumer.Stdout, consumer.Stderr = os.Stdout, os.Stderr
	input, err := consumer.StdinPipe()
	if err != nil {
		return err
	}
	go func() { // Run closes the pipe as it returns, which ends a write that nobody reads
		_ = writeLines(input, lines)
		input.Close()
	}()
	return consumer.Run()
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

// writeLines writes whole lines, in pieces that a pipe takes whole or not at all. So a reader is not left with half of
// a line when this process is killed.
func writeLines(out io.Writer, lines []byte) error {
	const atomicPipeBytes = 4096
	for len(lines) > 0 {
		end := bytes.LastIndexByte(lines[:min(len(lines), atomicPipeBytes)], '\n') + 1
		if end == 0 { // the first line is longer than that
			end = bytes.IndexByte(lines, '\n') + 1
		}
		if _, err := out.Write(lines[:end]); err != nil {
			return err
		}
		lines = lines[end:]
	}
	return nil
}

// awaitOutput returns once what has been printed is on the disk, or has been read from its pipe.
func awaitOutput(ctx context.Context) error {
	const lookMillis = 2
	output, err := os.Stdout.Stat()
	if err != nil {
		return err
	}
	if output.Mode().IsRegular() {
		return os.Stdout.Sync()
	}
	for output.Mode()&fs.ModeNamedPipe != 0 && ctx.Err() == nil && rawconn.UnreadAt(uintptr(unix.Stdout)) > 0 {
		// A poll for no event pauses, and ends early only if the pipe has no reader any more.
		if closed, _ := unix.Poll([]unix.PollFd{{Fd: int32(unix.Stdout)}}, lookMillis); closed > 0 {
			return errors.New("the reader of standard output has left, and has not read all the events")
		}
	}
	return ctx.Err()
}

// outputEndsWithinALine reports whether standard output is a file whose last line is cut short, as a power cut can
// leave it. A file that cannot be read is taken to be whole.
func outputEndsWithinALine() bool {
	output, err := os.Stdout.Stat()
	if err != nil || !output.Mode().IsRegular() || output.Size() == 0 {
		return false
	}
	file, err := os.Open("/dev/stdout") // standard output itself may be open only for writing
	if err != nil {
		return false
	}
	defer file.Close()
	var last [1]byte
	_, err = file.ReadAt(last[:], output.Size()-1)
	return err == nil && last[0] != '\n'
}
