package client_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/ticks"
	larchpb "github.com/larchkv/larch/proto"
)

// wantKinds checks that err matches those kinds of error, and no other.
func wantKinds(t *testing.T, err error, want ...error) {
	t.Helper()
	for _, kind := range []error{
		client.ErrTryAgain, client.ErrUnknown, client.ErrStale, client.ErrInvalid, client.ErrUnauthenticated,
		client.ErrForbidden, client.ErrClosed, client.ErrRefused, client.ErrInsufficient, client.ErrConflict,
		context.Canceled, context.DeadlineExceeded,
	} {
		if errors.Is(err, kind) != slices.Contains(want, kind) {
			t.Fatalf("got %v; want it to match just %q", err, want)
		}
	}
}

func TestKindsOfError(t *testing.T) {
	var resent sync.Map // the keys for which the client has given up waiting for a copy
	c := dialWithoutWindow(t, func(_ keyspace.NodeID, c *command.Call) {
		if c.Resent {
			resent.Store(c.Key, true)
		}
		switch {
		case c.Key == "short":
			answer(c, command.Result{Code: command.Insufficient})
		case c.Key == "stale":
			c.Finish(command.Stale)
		case c.Key == "secret":
			c.Finish(command.Forbidden)
		case c.Key == "lost" && !c.Resent:
			c.Finish(command.Unknown)
		default:
			c.Finish(command.Overloaded)
		}
	})
	for key, want := range map[string][]error{
		"short": {client.ErrRefused, client.ErrInsufficient}, "stale": {client.ErrStale}, "": {client.ErrInvalid},
		"secret": {client.ErrForbidden}, "lost": {client.ErrUnknown}, "busy": {client.ErrTryAgain},
	} {
		r, err := c.Reserve(t.Context(), key, "", 1, time.Minute)
		// On a starved machine a node may seem silent, and then a refusal of the next copy says nothing of the first.
		for range 3 {
			if _, inDoubt := resent.Load(key); inDoubt && errors.Is(err, client.ErrUnknown) && (key == "secret" || key == "busy") {
				resent.Delete(key)
				r, err = c.Reserve(t.Context(), key, "", 1, time.Minute)
			}
		}
		wantKinds(t, err, want...)
		if e, ok := errors.AsType[*client.Error](err); !ok || e.Key != key || e.ID == "" || e.ID != r.Hold {
			t.Errorf("%#v does not name the hold %q", err, r.Hold)
		}
	}
}

func TestDial(t *testing.T) {
	f := newFake(t, nil)
	_, err := client.Dial(t.Context(), f.addrs, client.WithToken("wrong"))
	wantKinds(t, err, client.ErrUnauthenticated)

	f.ports[0].Close()
	_, err = client.Dial(t.Context(), f.addrs[:1], client.WithTimeout(100*time.Millisecond))
	wantKinds(t, err, client.ErrTryAgain, context.DeadlineExceeded)

	c, err := client.Dial(t.Context(), f.addrs, client.WithToken(fakeToken), client.WithTimeout(time.Minute))
	check(t, err)
	check(t, c.Close())
}

func TestEndingACommandTellsWhetherItCanHaveApplied(t *testing.T) {
	arrived := make(chan struct{}, 100)
	c := newFake(t, func(keyspace.NodeID, *command.Call) { arrived <- struct{}{} }).dial(t)
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		<-arrived
		cancel()
	}()
	wantKinds(t, c.Set(ctx, "k", nil), client.ErrUnknown, context.Canceled)
	wantKinds(t, c.Set(ctx, "k", nil), client.ErrTryAgain, context.Canceled)

	ctx, cancel = context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	_, _, err := c.Get(ctx, "k")
	wantKinds(t, err, client.ErrTryAgain, context.DeadlineExceeded)

	ended := make(chan error, 1)
	c.Go(client.Delete("k"), func(_ client.Result, err error) { ended <- err })
	check(t, c.Close())
	if err := <-ended; !errors.Is(err, client.ErrUnknown) && !errors.Is(err, client.ErrClosed) {
		t.Fatalf("Close ended a write with %v", err)
	}
	wantKinds(t, c.Set(t.Context(), "k", nil), client.ErrClosed)
}

func TestANewClientAndAnIdleOneStampWithTheLatestTick(t *testing.T) {
	t.Parallel()
	f := newFake(t, func(_ keyspace.NodeID, c *command.Call) { answer(c, command.Result{N: int64(c.Stamp)}) })
	idle, latest := f.dial(t), f.ticks.Reading().WithWindow(time.Hour)
	f.ticks.Hear(latest)
	for began := time.Now(); idle.IDWindow() != latest.Window; time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > fakeWindow {
			t.Fatal("an idle client has not asked for the ticks in an id window")
		}
	}
	for _, c := range []*client.Client{idle, f.dial(t)} {
		if stamp, err := c.Increment(t.Context(), "k", 1); err != nil || ticks.Tick(stamp) != latest.Now {
			t.Errorf("a write was stamped %v, not %v: %v", ticks.Tick(stamp), latest.Now, err)
		}
	}
}

func TestEveryWriteAppliesOnceThroughALeadersDeath(t *testing.T) {
	const writes = 20_000
	applied, leader, dying := map[command.Nonce]int64{}, keyspace.NodeID(2), make(chan struct{})
	f := newFake(t, func(node keyspace.NodeID, c *command.Call) {
		if node != leader {
			c.Leader = leader
			c.Finish(command.Redirect)
			return
		}
		if applied[c.Nonce] != 0 && !c.Resent {
			t.Errorf("a second copy of %v is not marked as resent", c.Nonce)
		}
		if applied[c.Nonce] == 0 {
			applied[c.Nonce] = int64(len(applied) + 1)
		}
		if node == 2 && len(applied) == writes/2 { // applied, but never answered
			leader = 3
			close(dying)
			return
		}
		answer(c, command.Result{N: applied[c.Nonce]})
	})
	answers := make([]int64, writes)
	var waiting sync.WaitGroup
	waiting.Add(writes)
	f.dial(t).GoAll(slices.Repeat([]client.Op{client.Increment("k", 1)}, writes), func(i int, res client.Result, err error) {
		answers[i] = res.N
		if err != nil {
			t.Error(err)
		}
		waiting.Done()
	})
	<-dying
	f.ports[1].Close()
	waiting.Wait()
	slices.Sort(answers)
	for i, n := range answers {
		if n != int64(i+1) {
			t.Fatalf("the answers have %d where %d belongs", n, i+1)
		}
	}
}

func TestADeadlineReachesANodeByThatNodesClock(t *testing.T) {
	var f *fake
	f = newFake(t, func(node keyspace.NodeID, c *command.Call) {
		if left := c.Deadline - f.time.Now(); left < 10*time.Second || left > 20*time.Second {
			c.Finish(command.Unavailable)
			return
		}
		page := command.Result{Items: []command.Item{{Key: c.Key}}}
		if c.Key == "a" {
			page.More, page.Value = true, "b"
		}
		answer(c, page)
	})
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	var keys string
	for row, err := range f.dial(t).Scan(ctx, "a", "", 0) {
		check(t, err)
		keys += row.Key
	}
	if keys != "ab" {
		t.Errorf("listed %q", keys)
	}
}

func TestACallbackThatRetriesDoesNotDeepenTheStack(t *testing.T) {
	f := newFake(t, func(keyspace.NodeID, *command.Call) {}) // which never answers
	full, err := client.Dial(t.Context(), f.addrs[:1], client.WithToken(fakeToken), client.WithTimeout(time.Minute), client.WithMaxPending(1))
	check(t, err)
	defer full.Close()
	full.Go(client.Get("k"), func(client.Result, error) {})
	closed := f.dial(t)
	closed.Close()
	for op, c := range map[client.Op]*client.Client{client.Get("refused"): full, client.Get(""): f.dial(t), client.Get("late"): closed} {
		depth := make(chan int, 1)
		var send func(left int)
		send = func(left int) {
			if left == 0 {
				depth <- runtime.Callers(0, make([]uintptr, 1000))
				return
			}
			c.Go(op, func(client.Result, error) { send(left - 1) })
		}
		send(1000)
		if frames := <-depth; frames > 100 {
			t.Errorf("%v: the stack is %d deep", op, frames)
		}
	}
}

func TestTheLongestTimeoutDoesNotOverflow(t *testing.T) {
	refusals := 1
	f := newFake(t, func(_ keyspace.NodeID, c *command.Call) {
		if refusals--; refusals >= 0 {
			c.Finish(command.Unavailable)
		} else {
			answer(c, command.Result{})
		}
	})
	c, err := client.Dial(t.Context(), f.addrs[:1], client.WithToken(fakeToken), client.WithTimeout(math.MaxInt64))
	check(t, err)
	defer c.Close()
	check(t, c.Set(context.WithoutCancel(t.Context()), "k", nil))
}

func TestANilCallbackHoldsUpNoOtherAnswer(t *testing.T) {
	c := newFake(t, func(_ keyspace.NodeID, c *command.Call) { answer(c, command.Result{}) }).dial(t)
	finished := make(chan error)
	go func() {
		c.GoAll([]client.Op{client.Get(""), client.Get("k")}, nil)
		c.Go(client.Get("k"), nil)
		_, _, err := c.Get(t.Context(), "k")
		finished <- err
	}()
	select {
	case err := <-finished:
		check(t, err)
	case <-time.After(20 * time.Second):
		t.Fatal("an answer is waiting for a caller that does not exist")
	}
}

func TestAValueThatIsLargerThanTheLastIsAskedForAgain(t *testing.T) {
	asked := 0
	f := newFake(t, func(_ keyspace.NodeID, c *command.Call) {
		asked++
		size, _ := strconv.Atoi(c.Key)
		if c.Commands[0].Fits(size) {
			answer(c, command.Result{Found: true, Value: string(make([]byte, size))})
		} else {
			answer(c, command.Result{Found: true, More: true, N: int64(size)})
		}
	})
	c, sizes := f.dial(t), []int{10, 5000, 5000, command.MaxValueBytes, 10}
	for _, size := range sizes {
		value, _, err := c.Get(t.Context(), strconv.Itoa(size))
		if err != nil || len(value) != size {
			t.Fatalf("a value of %d bytes came with %d: %v", size, len(value), err)
		}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if asked < len(sizes)+2 {
		t.Errorf("the node was asked %d times, so it must have been given a higher reply size limit than any value so far had needed", asked)
	}
}

// A node claims a read's whole reply size limit until it has answered, and a stream has room for only a few large ones.
func TestReadsOfCartsAndOfTheFeedAskForLittleMemoryUntilTheyNeedMore(t *testing.T) {
	const needed = 50_000
	var limits []int64
	f := newFake(t, func(_ keyspace.NodeID, c *command.Call) {
		if limits = append(limits, c.Commands[0].M); c.Commands[0].Fits(needed) {
			answer(c, command.Result{Value: command.Sweep{From: 1}.Encode()})
		} else {
			answer(c, command.Result{More: true, N: needed, Value: command.Sweep{From: 1, To: 2}.Encode()})
		}
	})
	c := f.dial(t)
	for name, read := range map[string]func() error{
		"a cart": func() error {
			_, err := c.CartGet(t.Context(), "cart")
			return err
		},
		"the feed": func() error {
			_, _, err := c.FeedRead(t.Context(), command.Cursor{Sweep: command.Sweep{From: 1}}.String(), 0, 0)
			return err
		},
	} {
		check(t, read())
		f.mu.Lock()
		if limits[0] >= needed || limits[len(limits)-1] < needed {
			t.Errorf("a read of %s had the limits %v", name, limits)
		}
		limits = nil
		f.mu.Unlock()
	}
}

func TestListingsTurnPages(t *testing.T) {
	// Both listings hold "1" to "5", one to a page.
	c := newFake(t, func(_ keyspace.NodeID, c *command.Call) {
		n, _ := strconv.Atoi(c.Key)
		next, before := strconv.Itoa(n+1), command.NoHolds
		if c.Commands[0].Op == command.Holds {
			n, _ = strconv.Atoi(c.Commands[0].ID)
			for earlier := range n {
				before.Add(strconv.Itoa(earlier+1), 1)
			}
			n, next = n+1, ""
		}
		answer(c, command.Result{Held: int64(before), Items: []command.Item{{Key: strconv.Itoa(n), N: 1}}, More: n < 5, Value: next})
	}).dial(t)
	got := ""
	for row, err := range c.Scan(t.Context(), "2", "", 0) {
		check(t, err)
		got += row.Key
	}
	for hold, err := range c.Holds(t.Context(), "k", "", 3) {
		check(t, err)
		got += hold.Hold
	}
	if got != "2345"+"123" {
		t.Fatalf("got %q", got)
	}
}

// BenchmarkGoAll measures both ends of the stream, with nothing behind the API.
func BenchmarkGoAll(b *testing.B) {
	const batch, window = 100, 32
	c := newFake(b, func(_ keyspace.NodeID, c *command.Call) { answer(c, command.Result{N: 100}) }).dial(b)
	ops := make([]client.Op, batch)
	for i := range ops {
		ops[i] = client.StockGet(fmt.Sprintf("store/0042/product/%08d", i))
		if i%4 == 0 {
			ops[i] = client.Reserve(fmt.Sprintf("store/0042/product/%08d", i), "", 1, time.Minute)
		}
	}
	var answers atomic.Int64
	underWay := make(chan struct{}, window)
	b.ReportAllocs()
	b.ResetTimer()
	for range b.N / batch {
		underWay <- struct{}{}
		c.GoAll(ops, func(int, client.Result, error) {
			if answers.Add(1)%batch == 0 {
				<-underWay
			}
		})
	}
	for range window {
		underWay <- struct{}{}
	}
}

func TestWhatLarchRecoverGaveUpDoesNotKeepANodeFromAClient(t *testing.T) {
	c := newFake(t, func(keyspace.NodeID, *command.Call) {}).dial(t)
	givenUp := &larchpb.TopologyResponse{Version: 9, Nodes: []*larchpb.Node{{Id: 1, Removed: true}, {Id: 2, Address: "moved", AddressEpoch: 5}}}
	for version, want := range map[uint64]string{10: "map[2:moved]", 1 << 32: "map[1:survivor 2:first]"} {
		later := &larchpb.TopologyResponse{Version: version, Nodes: []*larchpb.Node{{Id: 1, Address: "survivor"}, {Id: 2, Address: "first"}}}
		if got := fmt.Sprint(client.NodesAfter(c, givenUp, later)); got != want {
			t.Errorf("at version %d it has %s", version, got)
		}
	}
}
