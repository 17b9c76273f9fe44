package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"
	"unicode/utf8"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/base/ticks"
)

func init() { register(using, "feed", "Follow the changes of counts.", &feedCmd{}) }

type feedCmd struct {
	Start  feedStartCmd  `cmd:"" help:"Print a cursor for the changes from now on."`
	Read   feedReadCmd   `cmd:"" help:"Print the events that follow a cursor, and the next cursor."`
	Follow feedFollowCmd `cmd:"" help:"Print each event from now on, or from a saved cursor, until interrupted."`
}

type feedSpanArgs struct {
	Start string `arg:"" optional:"" help:"The first key. The default is the first of all." empty:"word"`
	End   string `arg:"" optional:"" help:"The key before which to stop. The default is none." empty:"word"`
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

type feedFilterFlags struct {
	Crosses *int64 `help:"List only the events that take on hand less held from above N to at most N, or back." placeholder:"N"`
}

// read reads the events that the flags ask for.
func (f feedFilterFlags) read(
	ctx context.Context, db *client.Client, cursor string, limit int, wait time.Duration,
) (next string, events []client.Event, err error) {
	if f.Crosses != nil {
		return db.FeedCrossings(ctx, cursor, *f.Crosses, limit, wait)
	}
	return db.FeedRead(ctx, cursor, limit, wait)
}

type feedReadCmd struct {
	dataFlags
	feedFilterFlags
	Cursor string        `arg:"" help:"What feed start or the last feed read printed."`
	Limit  int           `help:"List at most this many." default:"1000"`
	Wait   time.Duration `help:"Wait for this long if there are no events yet." default:"0s"`
}

func (c *feedReadCmd) Run(ctx context.Context) error {
	return c.with(ctx, func(db *client.Client) error {
		cursor, events, err := c.read(ctx, db, c.Cursor, c.Limit, c.Wait)
		if errors.Is(err, client.ErrTrimmed) {
			return c.blameHistory(ctx, err)
		} else if err != nil {
			return err
		}
		return c.print(fields{"cursor": cursor, "events": eventsJSON(events)}, func() {
			printEvents(events)
			fmt.Fprintf(stdout, "\nNext cursor: %s\n", cursor)
		})
	})
}

const historyIsOff = "the cluster keeps no history; larch config set history 1h turns that on"

// isHistoryOff reports whether the cluster is known to keep no history. Not every token may ask.
func (f clusterFlags) isHistoryOff(ctx context.Context) bool {
	cluster := f.admin()
	defer cluster.Close()
	settings, _ := cluster.Settings(ctx, "history")
	if len(settings) != 1 {
		return false
	}
	kept, err := ticks.ParseDuration("history", settings[0].Value)
	return err == nil && kept == 0
}

// blameHistory replaces a TRIMMED refusal if the history is off, since its advice to start a new feed is then useless.
func (f clusterFlags) blameHistory(ctx context.Context, refusal error) error {
	if f.isHistoryOff(ctx) {
		return errors.New("every cursor is TRIMMED, since " + historyIsOff)
	}
	return refusal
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
		if len(events) == 0 && c.isHistoryOff(ctx) {
			fmt.Fprintln(os.Stderr, "larch:", historyIsOff)
		}
		return c.print(eventsJSON(events), func() { printEvents(events) })
	})
}

// eventJSON is an event for programs. It is no map, as other outputs are, since a follower prints millions of them.
type eventJSON struct {
	Key         *string `json:"key,omitempty"`
	KeyBytes    []byte  `json:"key_base64,omitempty"`
	Time        int64   `json:"time"`
	WallMillis  int64   `json:"wall_ms"`
	Kind        string  `json:"kind"`
	ID          *string `json:"id,omitempty"`
	IDBytes     []byte  `json:"id_base64,omitempty"`
	OnHandDelta int64   `json:"on_hand_delta"`
	HeldDelta   int64   `json:"held_delta"`
	OnHand      int64   `json:"on_hand"`
	Held        int64   `json:"held"`
	Shortfall   int64   `json:"shortfall"`
}

// textOrBytes is withBytes for a pair of a struct's fields.
func textOrBytes(text *string) (*string, []byte) {
	if utf8.ValidString(*text) {
		return text, nil
	}
	return nil, []byte(*text)
}

func eventsJSON(events []client.Event) []eventJSON {
	all := make([]eventJSON, len(events))
	for i := range events {
		e, out := &events[i], &all[i]
		*out = eventJSON{
			Time: e.Time, WallMillis: e.Wall.UnixMilli(), Kind: e.Kind, OnHandDelta: e.OnHandDelta,
			HeldDelta: e.HeldDelta, OnHand: e.OnHand, Held: e.Held, Shortfall: e.Shortfall,
		}
		out.Key, out.KeyBytes = textOrBytes(&e.Key)
		out.ID, out.IDBytes = textOrBytes(&e.ID)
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
