package router

import (
	"time"

	"github.com/larchkv/larch/internal/base/command"
)

// feedPollPeriod is how often a reader that has caught up asks whether it is time for the next sweep.
const feedPollPeriod = 150 * time.Millisecond

// AwaitEvents repeats a read of the feed until it has events, is refused or fails, or until wait has passed.
// It returns the last result, and the cursor that follows that. Closing quit ends the wait. It blocks its caller.
func AwaitEvents(
	cursor command.Cursor, wait time.Duration, quit <-chan struct{}, read func(command.Cursor) (command.Result, error),
) (command.Result, command.Cursor, error) {
	waited := time.NewTimer(wait)
	defer waited.Stop()
	for {
		res, err := read(cursor)
		if err != nil || res.Code != command.OK {
			return res, cursor, err
		}
		if cursor, err = cursor.Next(&res); err != nil || len(res.Items) > 0 || wait <= 0 {
			return res, cursor, err
		}
		select {
		case <-time.After(feedPollPeriod):
			continue
		case <-waited.C:
		case <-quit:
		}
		return res, cursor, nil
	}
}
