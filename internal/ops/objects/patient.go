package objects

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"
)

// This file gives every operation of every store its deadline and its retries.

const (
	// DefaultPatience is for how long an operation is tried, unless the operator says otherwise.
	DefaultPatience = time.Minute

	// An attempt is abandoned when it has made no progress for the store's patience, kept within these bounds.
	shortestStall, longestStall = 5 * time.Second, 20 * time.Second
	// An operation gets leastAttempts however little patience there is. It gets no more than mostAttempts, so that a
	// wrong address is reported in about ten seconds.
	leastAttempts, mostAttempts = 3, 10
	// The pause between two attempts doubles from firstPause to longestPause.
	firstPause, longestPause = 100 * time.Millisecond, 2 * time.Second
)

// A medium is a folder or a bucket. Each method makes one attempt at the Store's operation of that name.
//
// It may hang, even past the end of its context, as a file system does whose server has gone. A transfer calls
// progress whenever some of its bytes have moved.
type medium interface {
	put(ctx context.Context, name string, data []byte, progress func()) error
	claim(ctx context.Context, name string, data []byte) error
	get(ctx context.Context, name string, progress func()) ([]byte, error)
	list(ctx context.Context, folder, after string, progress func(), visit visitor) error
	delete(ctx context.Context, name string) error

	// mayPass reports whether another attempt could end differently.
	mayPass(err error) bool
	// locate returns an object's path or URL, for an operator.
	locate(name string) string
}

// A visitor is passed the objects of a listing, until it returns false.
type visitor = func(name string, size int64) bool

// patient is the one Store. Every operation can safely be repeated, since no name ever changes its meaning.
type patient struct {
	medium   medium
	patience time.Duration
}

var errStalled = errors.New("the storage has stopped answering")

func (p patient) Put(ctx context.Context, name string, data []byte) error {
	return p.change(ctx, name, func(ctx context.Context, progress func()) error {
		return p.medium.put(ctx, name, data, progress)
	})
}

func (p patient) Claim(ctx context.Context, name string, data []byte) error {
	return p.change(ctx, name, func(ctx context.Context, _ func()) error { return p.medium.claim(ctx, name, data) })
}

func (p patient) Delete(ctx context.Context, name string) error {
	return p.change(ctx, name, func(ctx context.Context, _ func()) error { return p.medium.delete(ctx, name) })
}

func (p patient) change(ctx context.Context, name string, attempt func(context.Context, func()) error) error {
	return p.persist(ctx, name, func(ctx context.Context, tell func(news)) error {
		return attempt(ctx, func() { tell(news{}) })
	}, func(news) bool { return true })
}

func (p patient) Get(ctx context.Context, name string) (data []byte, _ error) {
	err := p.persist(ctx, name, func(ctx context.Context, tell func(news)) error {
		whole, err := p.medium.get(ctx, name, func() { tell(news{}) })
		if err == nil {
			tell(news{data: whole})
		}
		return err
	}, func(n news) bool {
		data = n.data
		return true
	})
	return data, err
}

// List has each attempt go on after the last object that visit has had.
func (p patient) List(ctx context.Context, folder, after string, visit func(name string, size int64) bool) error {
	inOrder := true
	return p.retry(ctx, folder, func() error {
		if !inOrder { // to go on would leave objects out, and a pruning would take their files for unneeded
			return errors.New("a listing was cut off, and cannot go on, since the server does not list in order")
		}
		from := after
		return p.watch(ctx, func(ctx context.Context, tell func(news)) error {
			return p.medium.list(ctx, folder, from, func() { tell(news{}) }, func(name string, size int64) bool {
				tell(news{name: name, size: size})
				return ctx.Err() == nil
			})
		}, func(n news) bool {
			if n.name <= from { // some servers begin every listing at the start
				return true
			}
			after, inOrder = n.name, inOrder && n.name > after
			return visit(n.name, n.size)
		})
	})
}

// news is what an attempt tells its caller: an object that it has read or listed, or else just that it has progressed.
type news struct {
	name string
	size int64
	data []byte
}

// An attempt runs on a goroutine of its own, and shares nothing with its caller but what it tells.
type attempt func(ctx context.Context, tell func(news)) error

func (p patient) persist(ctx context.Context, name string, try attempt, hear func(news) bool) error {
	return p.retry(ctx, name, func() error { return p.watch(ctx, try, hear) })
}

// retry repeats an operation on an object for as long as that may help.
func (p patient) retry(ctx context.Context, name string, once func() error) error {
	began := time.Now()
	for attempts, pause := 1, firstPause; ; attempts, pause = attempts+1, min(2*pause, longestPause) {
		err := once()
		if err == nil {
			return nil
		} else if ctx.Err() != nil {
			return ctx.Err()
		}
		mayPass := errors.Is(err, errStalled) || !errors.Is(err, fs.ErrNotExist) && p.medium.mayPass(err)
		outOfPatience := attempts >= leastAttempts && time.Since(began) >= p.patience
		if !mayPass || outOfPatience || attempts == mostAttempts {
			return fmt.Errorf("%s: %w", p.medium.locate(name), err)
		}
		select {
		case <-time.After(pause):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// watch makes one attempt, and passes hear its news until that returns false. It abandons an attempt that stalls.
func (p patient) watch(ctx context.Context, try attempt, hear func(news) bool) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	ctx, abandon := context.WithCancel(ctx)
	defer abandon()
	told, ended := make(chan news), make(chan error, 1)
	go func() {
		ended <- try(ctx, func(n news) {
			select {
			case told <- n:
			case <-ctx.Done():
			}
		})
	}()
	stall := min(max(p.patience, shortestStall), longestStall)
	for stalled := time.NewTimer(stall); ; stalled.Reset(stall) {
		select {
		case n := <-told:
			if !hear(n) {
				return nil
			}
		case err := <-ended:
			return errors.Join(err, ctx.Err()) // once the context has ended, news may have been dropped
		case <-stalled.C:
			return errStalled
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// progressBytes of a transfer count as progress. A connection that only trickles is thus taken for stalled.
const progressBytes = 16 << 10

// A meter counts the bytes of one transfer. The library shows it an upload by Read, and a download is written to it.
type meter struct {
	bytes    int
	progress func()
}

func (m *meter) Read(moved []byte) (int, error) { return m.Write(moved) }

func (m *meter) Write(moved []byte) (int, error) {
	if m.bytes += len(moved); m.bytes >= progressBytes {
		m.bytes = 0
		m.progress()
	}
	return len(moved), nil
}
