package router

import (
	"time"

	"github.com/larchkv/larch/internal/base/command"
)

// FeedPollPeriod is how often a reader that has caught up asks whether it is time for the next sweep.
const FeedPollPeriod = 150 * time.Millisecond

// AwaitEvents repeats a read of the feed until it has events, is refused or fails, or until wait has passed.
// It returns the last result, and the cursor that follows that. It blocks its caller.
//
// Closing quit ends the wait. If that also fails a repeat of the read, the answer before it stands.
func AwaitEvents(
	cursor command.Cursor, wait time.Duration, quit <-chan struct{}, read func(command.Cursor) (command.Result, error),
) (command.Result, command.Cursor, error) {
	waited := time.NewTimer(wait)
	defer waited.Stop()
	for answered := false; ; answered = true {
		res, err := read(cursor)
		if err != nil && answered && isClosed(quit) {
			return command.Result{}, cursor, nil
		}
		if err != nil || res.Code != command.OK {
			return res, cursor, err
		}
		if cursor, err = cursor.Next(&res); err != nil || len(res.Items) > 0 || wait <= 0 {
			return res, cursor, err
		}
		select {
		case <-time.After(FeedPollPeriod):
			continue
		case <-waited.C:
		case <-quit:
		}
		return res, cursor, nil
	}
}

func isClosed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}
