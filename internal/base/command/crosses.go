package command

import (
	"fmt"
	"slices"
	"strconv"
)

// FeedFilter chooses the events that a read of the feed gives. The zero FeedFilter passes them all.
//
// A filter travels in the ID of a FeedSweep, and the range's leader applies it as it reads the history. A leader of
// format 10 ignores that field, so whoever takes a page must also call Apply.
type FeedFilter struct {
	crosses bool
	level   int64
}

// Crosses returns the filter for the events that take a key's available units, which are those on hand and not held,
// from above level to at most level, or back. A missing key has none available.
func Crosses(level int64) (FeedFilter, error) {
	if level < 0 {
		return FeedFilter{}, fmt.Errorf("the level to cross must not be negative, as %d is: on hand less held never "+
			"falls below 0, so give 0 for \"sold out\" and \"back in stock\"", level)
	}
	return FeedFilter{crosses: true, level: level}, nil
}

// Passes reports whether the filter lets an event through. The event alone decides, so no reader keeps any state.
func (f FeedFilter) Passes(e *Event) bool {
	after := e.OnHand - e.Held
	before := (e.OnHand - e.OnHandDelta) - (e.Held - e.HeldDelta)
	return !f.crosses || (before > f.level) != (after > f.level)
}

// Apply removes from a page of a FeedSweep the items that do not pass.
func (f FeedFilter) Apply(items []Item) []Item {
	if !f.crosses {
		return items
	}
	return slices.DeleteFunc(items, func(it Item) bool {
		e := it.Event()
		return !f.Passes(&e)
	})
}

// FeedRequest returns the FeedSweep that goes on from c, for up to limit of the events that pass a filter.
func (c Cursor) FeedRequest(limit int64, filter FeedFilter) Request {
	q := c.Request(FeedSweep, limit)
	if filter.crosses {
		q.Commands[0].ID = strconv.FormatInt(filter.level, 10)
	}
	return q
}

// FeedFilter returns the filter that FeedRequest gave c. Any other command has the zero filter.
func (c *Command) FeedFilter() (FeedFilter, error) {
	if c.Op != FeedSweep || c.ID == "" {
		return FeedFilter{}, nil
	}
	level, err := strconv.ParseInt(c.ID, 10, 64)
	if err != nil {
		return FeedFilter{}, fmt.Errorf("unknown filter %q: the client may be newer than this node", c.ID)
	}
	return Crosses(level)
}
