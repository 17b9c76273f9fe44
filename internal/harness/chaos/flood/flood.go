// Package flood asks nodes for more large values at once than they have memory
// for, through every API, and checks that those who read are served in full.
package flood

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

// Keys is how many keys a flood uses.
const Keys = 16

const loadRetry = 100 * time.Millisecond

// longWait is a silence that shows a node to be near the Redis port's deadline. A client that is itself held up sees less than all of that.
const longWait = 1500 * time.Millisecond

// Kind is what each connection of a flood does, again and again.
type Kind string

// The kinds. The last three are rude, and may be disconnected.
const (
	RedisGet   Kind = "get"
	RedisSet   Kind = "set"
	RedisMGet  Kind = "mget"  // of all the keys
	RedisRange Kind = "range" // likewise
	GRPCGet    Kind = "grpc-get"
	GRPCSet    Kind = "grpc-set"
	GRPCScan   Kind = "grpc-scan"
	ClientGet  Kind = "client-get"
	ClientSet  Kind = "client-set"
	RedisDeaf  Kind = "deaf"       // asks for values, and never reads
	RedisHalf  Kind = "unfinished" // sends half of a value
	GRPCDeaf   Kind = "grpc-deaf"
)

// Target is a node's client addresses.
type Target struct{ Addr, Resp string }

// Flood is a crowd of one kind.
type Flood struct {
	Kind        Kind
	Connections int // shared out among the targets
	Depth       int // commands that each sends before it looks at any answer
	Rounds      int // how often it does so; zero for until the context ends
	Values
}

// Values says what the keys hold. A key's value is always the same, so any answer can be checked.
type Values struct {
	Prefix string
	Bytes  int
}

func (v Values) key(i int) string { return fmt.Sprintf("%s%02d", v.Prefix, i%Keys) }

// Tally is what came of a flood.
type Tally struct {
	Served  int64
	Refused int64 // with an error that says to try again
	Hasty   int64 // of those, by a Redis port that had not kept their connection waiting for longWait
	Dropped int64 // connections that broke
	Wrong   error // the first answer that was neither right nor such an error
}

// ErrWrong marks an answer that no node may give.
var ErrWrong = errors.New("a wrong answer")

// crowd is a flood that is running.
type crowd struct {
	Flood
	values                          [Keys][]byte
	served, refused, hasty, dropped atomic.Int64
	wrong                           atomic.Pointer[error]
}

// Load stores the values. It tries until it has, or ctx ends.
func (v Values) Load(ctx context.Context, target Target) error {
	for ; ctx.Err() == nil; time.Sleep(loadRetry) {
		t := Flood{Kind: RedisSet, Connections: 1, Depth: Keys, Rounds: 1, Values: v}.Run(ctx, target)
		if t.Served == Keys || t.Wrong != nil {
			return t.Wrong
		}
	}
	return ctx.Err()
}

// Run returns when every connection has finished or broken, or ctx ends. Readers need Load to have succeeded.
func (f Flood) Run(ctx context.Context, targets ...Target) Tally {
	c := &crowd{Flood: f}
	for i := range c.values {
		c.values[i] = bytes.Repeat([]byte{'a' + byte(i)}, f.Bytes)
	}
	var running sync.WaitGroup
	for i := range f.Connections {
		running.Go(func() {
			switch err := c.connect(ctx, targets[i%len(targets)], i); {
			case errors.Is(err, ErrWrong):
				c.wrong.CompareAndSwap(nil, &err)
			case err != nil && ctx.Err() == nil:
				c.dropped.Add(1)
			}
		})
	}
	running.Wait()
	t := Tally{Served: c.served.Load(), Refused: c.refused.Load(), Hasty: c.hasty.Load(), Dropped: c.dropped.Load()}
	if wrong := c.wrong.Load(); wrong != nil {
		t.Wrong = *wrong
	}
	return t
}

// connect runs one connection, which starts at a key of its own.
func (c *crowd) connect(ctx context.Context, target Target, first int) error {
	switch c.Kind {
	case GRPCGet, GRPCSet, GRPCScan, GRPCDeaf:
		return c.overGRPC(ctx, target.Addr, first)
	case ClientGet, ClientSet:
		return c.overClient(ctx, target.Addr, first)
	}
	return c.overRedis(ctx, target.Resp, first)
}

func (c *crowd) rounds(ctx context.Context, round func() error) error {
	for n := 0; ctx.Err() == nil && (c.Rounds == 0 || n < c.Rounds); n++ {
		if err := round(); err != nil {
			return err
		}
	}
	return nil
}

// check compares a value, or a part of one, with a key's.
func (c *crowd) check(key int, part []byte, wholeBytes int) error {
	if wholeBytes != c.Bytes || !bytes.HasPrefix(c.values[key%Keys], part) {
		return fmt.Errorf("%w: %s gave %d bytes, %.16q..., for %s", ErrWrong, c.Kind, wholeBytes, part, c.key(key))
	}
	return nil
}
