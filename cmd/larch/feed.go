package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/larchkv/larch/client"
)

func init() { register(using, "feed", "Follow the changes of counts.", &feedCmd{}) }

type feedCmd struct {
	Start  feedStartCmd  `cmd:"" help:"Print a cursor for the changes from now on."`
	Read   feedReadCmd   `cmd:"" help:"Print the events that follow a cursor, and the next cursor."`
	Follow feedFollowCmd `cmd:"" help:"Print each event from now on, until interrupted."`
}

type feedSpanArgs struct {
	Start string `arg:"" optional:"" help:"The first key. The default is the first of all."`
	End   string `arg:"" optional:"" help:"The key before which to stop. The default is none."`
}

type feedStartCmd struct {
	dataFlags
	feedSpanArgs
}

func (c *feedStartCmd) Run(ctx context.Context) error {
	return c.with(ctx, func(db *client.Client) error {
		cursor, err := db.FeedStart(ctx, c.Start, c.End)
		if err != nil {
			return err
		}
		return c.print(fields{"cursor": cursor}, func() { fmt.Fprintln(dataOut(), cursor) })
	})
}

type feedReadCmd struct {
	dataFlags
	Cursor string        `arg:"" help:"What feed start or the last feed read printed."`
	Limit  int           `help:"List at most this many." default:"1000"`
	Wait   time.Duration `help:"Wait for this long if there are no events yet." default:"0s"`
}

func (c *feedReadCmd) Run(ctx context.Context) error {
	return c.with(ctx, func(db *client.Client) error {
		cursor, events, err := db.FeedRead(ctx, c.Cursor, c.Limit, c.Wait)
		if err != nil {
			return err
		}
		return c.print(fields{"cursor": cursor, "events": eventFields(events)}, func() {
			printEvents(events)
			fmt.Fprintf(stdout, "\nNext cursor: %s\n", cursor)
		})
	})
}

type feedFollowCmd struct {
	dataFlags
	feedSpanArgs

	warned bool // of the outage that is under way
}

func (c *feedFollowCmd) Run(ctx context.Context) error {
	return c.with(ctx, func(db *client.Client) error {
		cursor, err := db.FeedStart(ctx, c.Start, c.End)
		for err == nil && ctx.Err() == nil {
			cursor, err = c.printNext(ctx, db, cursor)
		}
		return err
	})
}

// printNext prints a line for each of the next events. It outlasts an outage, since the cursor does.
func (c *feedFollowCmd) printNext(ctx context.Context, db *client.Client, cursor string) (next string, err error) {
	const pause = 200 * time.Millisecond
	next, events, err := db.FeedRead(ctx, cursor, 0, time.Minute)
	if errors.Is(err, client.ErrTryAgain) {
		if !c.warned && ctx.Err() == nil {
			fmt.Fprintf(os.Stderr, "larch: still trying: %v\n", err)
		}
		c.warned = true
		time.Sleep(pause)
		return next, nil
	}
	c.warned = false
	for i, f := range eventFields(events) {
		e := events[i]
		err = c.print(f, func() {
			fmt.Fprintf(dataOut(), "%s %s %s %s: on hand %s, held %s, short %d\n", wallTime(e), legible(e.Key), e.Kind,
				legible(e.ID), changed(e.OnHand, e.OnHandDelta), changed(e.Held, e.HeldDelta), e.Shortfall)
		})
	}
	return next, err
}

type stockHistoryCmd struct {
	dataFlags
	keyArg
	After int64 `help:"List only the events that are later than this one." placeholder:"TIME"`
	Limit int   `help:"List at most this many; 0 for all." default:"0"`
}

func (c *stockHistoryCmd) Run(ctx context.Context) error {
	return c.with(ctx, func(db *client.Client) error {
		var events []client.Event
		for e, err := range db.StockHistory(ctx, c.Key, c.After, c.Limit) {
			if err != nil {
				return err
			}
			events = append(events, e)
		}
		return c.print(eventFields(events), func() { printEvents(events) })
	})
}

func eventFields(events []client.Event) []fields {
	all := make([]fields, len(events))
	for i, e := range events {
		f := fields{
			"time": e.Time, "wall_ms": e.Wall.UnixMilli(), "kind": e.Kind, "on_hand_delta": e.OnHandDelta,
			"held_delta": e.HeldDelta, "on_hand": e.OnHand, "held": e.Held, "shortfall": e.Shortfall,
		}
		all[i] = withBytes(withBytes(f, "key", []byte(e.Key)), "id", []byte(e.ID))
	}
	return all
}

func printEvents(events []client.Event) {
	t := newTable("TIME", "WHEN", "KEY", "KIND", "ID", "ON HAND", "HELD", "SHORT")
	for _, e := range events {
		t.row(e.Time, wallTime(e), legible(e.Key), e.Kind, legible(e.ID),
			changed(e.OnHand, e.OnHandDelta), changed(e.Held, e.HeldDelta), e.Shortfall)
	}
	t.flush()
}

func wallTime(e client.Event) string { return e.Wall.UTC().Format("2006-01-02T15:04:05.000Z") }

// changed shows a count, and by how much it has changed if it has.
func changed(count, delta int64) string {
	if delta == 0 {
		return fmt.Sprint(count)
	}
	return fmt.Sprintf("%d (%+d)", count, delta)
}
