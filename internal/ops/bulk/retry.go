package bulk

import (
	"context"
	"errors"
	"time"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/base/keyspace"
)

const (
	retryDelay = 50 * time.Millisecond
	// maxRetryTime is how long an outage an import or an undo waits through.
	maxRetryTime = time.Minute
)

func retryable(err error) bool {
	return errors.Is(err, client.ErrTryAgain) || errors.Is(err, client.ErrUnknown)
}

// retry repeats an attempt until it is answered, ctx ends or maxRetryTime has passed.
func retry[T any](ctx context.Context, attempt func() (T, error)) (T, error) {
	for began := time.Now(); ; time.Sleep(retryDelay) {
		answer, err := attempt()
		if !retryable(err) || ctx.Err() != nil || time.Since(began) > maxRetryTime {
			return answer, err
		}
	}
}

// persist retries a read, or a command that has an id.
func persist(ctx context.Context, cluster *client.Client, op client.Op) (client.Result, error) {
	return retry(ctx, func() (client.Result, error) { return cluster.Do(ctx, op) })
}

// A feedStarter is a client.Client, or a test's stand-in for one.
type feedStarter interface {
	FeedStart(ctx context.Context, start, end string) (cursor string, err error)
}

// startFeed retries the start of a feed, which needs a majority of every range in the span.
func startFeed(ctx context.Context, cluster feedStarter, span keyspace.Span) (cursor string, _ error) {
	return retry(ctx, func() (string, error) { return cluster.FeedStart(ctx, span.Start, span.End) })
}
