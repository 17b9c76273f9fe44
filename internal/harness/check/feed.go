package check

import (
	"fmt"
	"maps"
	"slices"

	"github.com/larchkv/larch/internal/base/command"
)

// FeedWhole is the promise that Feed checks.
const FeedWhole Promise = "the feed has each change once, in order"

// Feed is the counts as a reader of the feed knows them.
//
// Each event must begin at the counts where its key's last one ended, so one that is skipped, repeated or out of order
// shows at once. Events that are skipped together and cancel each other show only in Count.
type Feed struct {
	// FromEmpty says that no key had a count when the feed was started.
	FromEmpty bool
	// Count is how many events it has taken.
	Count int

	last map[string]command.Event
}

// Take checks the reader's next event.
func (f *Feed) Take(e command.Event) error {
	if f.last == nil {
		f.last = map[string]command.Event{}
	}
	last, known := f.last[e.Key]
	f.last[e.Key] = e
	f.Count++
	before := [...]int64{e.OnHand - e.OnHandDelta, e.Held - e.HeldDelta, e.Shortfall - e.ShortfallDelta}
	if (known || f.FromEmpty) && (e.Time <= last.Time || before != countsAfter(last)) {
		return fmt.Errorf("the event %+v cannot follow %+v", e, last)
	}
	return nil
}

func countsAfter(e command.Event) [3]int64 { return [...]int64{e.OnHand, e.Held, e.Shortfall} }

// AddsUpTo compares the counts with a scan of all the feed's keys.
func (f *Feed) AddsUpTo(rows []command.Item) error {
	found := map[string][3]int64{}
	for key := range f.last {
		found[key] = [3]int64{}
	}
	for _, row := range rows {
		if _, known := f.last[row.Key]; row.Stock && (known || f.FromEmpty) {
			found[row.Key] = [...]int64{row.N, row.M, row.Shortfall}
		}
	}
	for _, key := range slices.Sorted(maps.Keys(found)) {
		if last := f.last[key]; found[key] != countsAfter(last) {
			return fmt.Errorf("%q has the counts %v, and its last event is %+v", key, found[key], last)
		}
	}
	return nil
}
