package router_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/routing/router"
)

// world is a router, scripted nodes, and a clock that moves only when told.
// The times that these tests assert are its times, not the machine's.
type world struct {
	*router.Router
	sched.Runtime // for what a router does not use
	ticks         ticks.Heard
	now           time.Duration
	timers        []timer
	random        *rand.Rand

	serve  func(keyspace.NodeID, *command.Call) // may leave the call unanswered
	copies []sent
	narrow []keyspace.NodeID // whose links crawl

	narrowBytesPerSecond float64
	arrivingBytes        int // on a link that crawls
}

type timer struct {
	at time.Duration
	f  func()
}

type sent struct {
	command.Request
	to keyspace.NodeID
}

func newWorld(cfg router.Config, serve func(keyspace.NodeID, *command.Call)) *world {
	w := &world{random: rand.New(rand.NewPCG(1, 2)), serve: serve}
	w.ticks.Hear(ticks.Founding(time.Hour))
	cfg.Runtime, cfg.Ticks, cfg.Links = w, &w.ticks, w
	w.Router = router.New(cfg)
	w.SetNodes([]keyspace.NodeID{1, 2, 3})
	w.Learn(span(2, 1, "", "", 1, 2, 3))
	return w
}

func (w *world) Now() time.Duration { return w.now }
func (w *world) Random() uint64     { return w.random.Uint64() }

func (w *world) After(d time.Duration, f func()) {
	w.timers = append(w.timers, timer{w.now + d, f})
	slices.SortStableFunc(w.timers, func(a, b timer) int { return int(a.at - b.at) })
}

func (w *world) pass(d time.Duration) {
	end := w.now + d
	for len(w.timers) > 0 && w.timers[0].at <= end {
		next := w.timers[0]
		w.timers, w.now = w.timers[1:], max(w.now, next.at)
		next.f()
	}
	w.now = end
}

func (w *world) Send(node keyspace.NodeID, calls []*command.Call) {
	for _, c := range calls {
		if c.Commands[0].Op != command.Exists { // a probe
			w.copies = append(w.copies, sent{c.Request, node})
		}
		w.serve(node, c)
	}
}

type outcome struct {
	command.Call
	answers int
}

func (w *world) call(key string, op command.Op) *outcome {
	o := new(outcome)
	o.Key, o.Commands = key, []command.Command{{Op: op}}
	o.Caller = command.CallerFunc(func(*command.Call) { o.answers++ })
	return o
}

func (w *world) submit(key string, op command.Op) *outcome {
	o := w.call(key, op)
	w.Submit([]*command.Call{&o.Call})
	return o
}

func (o *outcome) want(t *testing.T, status command.Status) {
	t.Helper()
	if o.answers != 1 || o.Status != status {
		t.Fatalf("%d answers, the last %v (%s); want one, %v", o.answers, o.Status, o.Reason, status)
	}
}

func (w *world) wantPath(t *testing.T, path ...keyspace.NodeID) {
	t.Helper()
	var got []keyspace.NodeID
	for _, c := range w.copies {
		got = append(got, c.to)
	}
	w.copies = nil
	if !slices.Equal(got, path) {
		t.Fatalf("copies went to %v, want %v", got, path)
	}
}

func span(id keyspace.RangeID, epoch uint64, start, end string, nodes ...keyspace.NodeID) *keyspace.Descriptor {
	d := &keyspace.Descriptor{ID: id, Epoch: epoch, Span: keyspace.Span{Start: start, End: end}}
	for _, n := range nodes {
		d.Members = append(d.Members, keyspace.Member{Node: n})
	}
	return d
}

func done(c *command.Call) {
	c.Results = append(c.Results, command.Result{N: 7})
	c.Finish(command.Done)
}

func led(leader, at keyspace.NodeID, c *command.Call) {
	if at == leader {
		done(c)
		return
	}
	c.Leader = leader
	c.Finish(command.Redirect)
}

// script answers copies with statuses in turn, and then with the last for ever.
func script(statuses ...command.Status) func(keyspace.NodeID, *command.Call) {
	return func(_ keyspace.NodeID, c *command.Call) {
		status := statuses[0]
		if len(statuses) > 1 {
			statuses = statuses[1:]
		}
		if status == command.Done {
			done(c)
		} else {
			c.Finish(status)
		}
	}
}

func TestARedirectIsFollowedAtOnceAndRemembered(t *testing.T) {
	w := newWorld(router.Config{}, func(n keyspace.NodeID, c *command.Call) { led(3, n, c) })
	o := w.submit("a", command.Incr)
	o.want(t, command.Done)
	if o.Results[0].N != 7 {
		t.Fatalf("results %v", o.Results)
	}
	w.submit("b", command.Get).want(t, command.Done)
	w.wantPath(t, 1, 3, 3)
}

func TestALeaderThatFallsSilentJustAfterAnAnswerIsReachedThroughAFollower(t *testing.T) {
	cut := false
	w := newWorld(router.Config{}, func(n keyspace.NodeID, c *command.Call) {
		switch {
		case n == 1 && (cut || c.Writes()):
		case c.Forward:
			done(c)
		default:
			led(1, n, c)
		}
	})
	write := w.submit("a", command.Incr)
	w.submit("a", command.Get).want(t, command.Done)
	cut = true
	w.pass(3 * time.Second)
	write.want(t, command.Done)
}

func TestARedirectTeachesASplit(t *testing.T) {
	w := newWorld(router.Config{}, func(n keyspace.NodeID, c *command.Call) {
		if c.Key < "m" {
			led(1, n, c)
			return
		}
		c.Range = span(9, 5, "m", "", 4, 5, 6)
		led(5, n, c)
	})
	for _, key := range []string{"x", "a", "y"} {
		w.submit(key, command.Get).want(t, command.Done)
	}
	w.wantPath(t, 1, 5, 1, 5)
}

func TestARangeThatLeftAllItsMembersIsFound(t *testing.T) {
	w := newWorld(router.Config{}, func(n keyspace.NodeID, c *command.Call) {
		if n == 4 {
			done(c)
		} else {
			c.Finish(command.Redirect)
		}
	})
	w.SetNodes([]keyspace.NodeID{1, 2, 3, 4})
	o := w.submit("a", command.Get)
	w.pass(router.DefaultTimeout)
	o.want(t, command.Done)
}

func TestANodeThatHasNotHeardOfATokenIsPassedOver(t *testing.T) {
	for _, electedAt := range []time.Duration{0, time.Second} {
		var w *world
		w = newWorld(router.Config{}, func(n keyspace.NodeID, c *command.Call) {
			switch {
			case n == 1 || n > 3:
				c.Finish(command.Unauthenticated)
			case w.now < electedAt:
				c.Finish(command.Redirect)
			default:
				led(3, n, c)
			}
		})
		w.SetNodes([]keyspace.NodeID{1, 2, 3, 4, 5})
		o := w.submit("a", command.Incr)
		w.pass(2 * electedAt)
		o.want(t, command.Done)
		w.copies = nil
		w.submit("a", command.Incr).want(t, command.Done)
		w.wantPath(t, 3)
	}
}

func TestABadTokenIsRefusedAtOnceAndCheaply(t *testing.T) {
	for name, test := range map[string]struct {
		down       []keyspace.NodeID
		credential command.Credential
		path       []keyspace.NodeID
	}{
		"by a majority":           {path: []keyspace.NodeID{1, 2}},
		"with one voter down":     {down: []keyspace.NodeID{2}, path: []keyspace.NodeID{1, 2, 3}},
		"by all that can be seen": {down: []keyspace.NodeID{2, 3}, path: []keyspace.NodeID{1, 2, 3, 1}},
		"after it was let in":     {credential: command.Credential{Record: "token/a"}, path: []keyspace.NodeID{1}},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(router.Config{}, func(n keyspace.NodeID, c *command.Call) {
				if slices.Contains(test.down, n) {
					router.Unsent(c)
				} else {
					c.Finish(command.Unauthenticated)
				}
			})
			o := w.call("a", command.Incr)
			o.Credential = test.credential
			w.Submit([]*command.Call{&o.Call})
			o.want(t, command.Unauthenticated)
			w.wantPath(t, test.path...)
		})
	}
}

func TestTheDirectoryIsRoutedApart(t *testing.T) {
	w := newWorld(router.Config{}, script(command.Done))
	w.Learn(span(keyspace.DirectoryRange, 9, "", "", 7))
	w.submit("a", command.Lookup)
	w.submit("a", command.Get)
	w.wantPath(t, 7, 1)
}

func TestTheNewestRangeWinsInAnyOrder(t *testing.T) {
	history := []*keyspace.Descriptor{
		span(2, 2, "", "m", 1), span(3, 2, "m", "", 1), span(3, 3, "m", "", 1, 2),
		span(3, 4, "m", "t", 1, 2), span(4, 4, "t", "", 1, 2), span(4, 5, "t", "", 2),
	}
	want := map[string]*keyspace.Descriptor{"a": history[0], "m": history[3], "z": history[5]}
	for seed := range uint64(200) {
		w := newWorld(router.Config{}, nil)
		for _, i := range rand.New(rand.NewPCG(seed, 0)).Perm(len(history)) {
			w.Learn(history[i])
		}
		for key, d := range want {
			if got := w.Locate(&w.call(key, command.Get).Request); got != d {
				t.Fatalf("seed %d: %q is in %v, want %v", seed, key, got, d)
			}
		}
	}
}

func TestTheLongestTimeoutDoesNotOverflow(t *testing.T) {
	w := newWorld(router.Config{Timeout: math.MaxInt64}, script(command.Unavailable, command.Unavailable, command.Done))
	w.pass(time.Second)
	o := w.submit("a", command.Incr)
	w.pass(time.Second)
	o.want(t, command.Done)
}

func TestACallKeepsToItsOwnTimeout(t *testing.T) {
	w := newWorld(router.Config{}, script(command.Unavailable))
	o := w.call("a", command.Incr)
	o.Timeout = time.Second
	w.Submit([]*command.Call{&o.Call})
	w.pass(o.Timeout + 100*time.Millisecond)
	o.want(t, command.Unavailable)
}

func TestOutcomes(t *testing.T) {
	type statuses = []command.Status
	for _, c := range []struct {
		op      command.Op
		replies statuses
		want    command.Status
	}{
		{command.Incr, statuses{command.Redirect}, command.Unavailable},
		{command.Incr, statuses{command.Overloaded}, command.Overloaded},
		{command.Incr, statuses{command.DiskFull}, command.DiskFull},
		{command.Incr, statuses{command.Forbidden, command.Done}, command.Forbidden},
		{command.Incr, statuses{command.Unknown, command.Invalid}, command.Unknown},
		{command.Incr, statuses{command.Stale, command.Done}, command.Unavailable},
		{command.Incr, statuses{command.Unknown, command.Unavailable, command.Done}, command.Done},
		{command.Incr, statuses{command.Unknown, command.Stale}, command.Unknown},
		{command.Incr, statuses{command.Unknown, command.Unavailable}, command.Unknown},
		{command.Incr, statuses{command.Unknown, command.Overloaded}, command.Unknown},
		{command.Incr, statuses{command.Unknown, command.Unauthenticated}, command.Unknown},
		{command.Get, statuses{command.Unknown}, command.Unavailable},
	} {
		t.Run(fmt.Sprint(c.op, c.replies), func(t *testing.T) {
			w := newWorld(router.Config{}, script(c.replies...))
			o := w.submit("a", c.op)
			w.pass(router.DefaultTimeout + 100*time.Millisecond)
			o.want(t, c.want)
			w.pass(time.Second)
			if len(w.timers) > 0 {
				t.Fatal("an idle router keeps a timer")
			}
		})
	}
}

func TestCopiesShareNonceAndStampAndSayWhenResent(t *testing.T) {
	w := newWorld(router.Config{}, script(command.Redirect, command.Unknown, command.Unavailable))
	o := w.submit("a", command.Incr)
	w.ticks.Hear(w.ticks.Reading().Next())
	w.pass(2 * router.DefaultTimeout)
	o.want(t, command.Unknown)

	o.answers, w.serve = 0, script(command.Done)
	w.Submit([]*command.Call{&o.Call})
	w.pass(time.Second)
	o.want(t, command.Done)
	first := w.copies[0]
	for i, c := range w.copies {
		if c.Nonce != first.Nonce || c.Stamp != ticks.First || c.Resent != (i > 1) {
			t.Fatalf("copy %d is %+v; the first was %+v", i, c, first)
		}
	}
	w.Submit([]*command.Call{&o.Call})
	if again := w.copies[len(w.copies)-1]; again.Nonce == first.Nonce || again.Resent || again.Stamp != w.ticks.Reading().Now {
		t.Fatalf("a call used again after its answer went out as %+v", again)
	}
}

// The refusal brings a later tick, but the call may have been held up before it was stamped, or since.
func TestARefusedWriteIsNeitherStampedAgainNorCalledStale(t *testing.T) {
	var w *world
	w = newWorld(router.Config{}, func(_ keyspace.NodeID, c *command.Call) {
		w.ticks.Hear(w.ticks.Reading().Next())
		c.Finish(command.Stale)
	})
	o := w.submit("a", command.Incr)
	w.pass(router.DefaultTimeout)
	o.want(t, command.Unavailable)
	if len(w.copies) != 1 {
		t.Errorf("it was sent as %+v", w.copies)
	}
}

func TestStaleIsForAWriteThatWasHeldForTheWindowOrHasBeenResumed(t *testing.T) {
	const window = 2 * time.Second
	for held, want := range map[time.Duration]command.Status{window * 9 / 10: command.Unavailable, window: command.Stale} {
		w := newWorld(router.Config{}, script(command.Unavailable))
		w.ticks.Hear(w.ticks.Reading().WithWindow(window))
		o := w.submit("a", command.Incr)
		w.pass(held)
		w.serve = script(command.Stale)
		w.pass(time.Second)
		o.want(t, want)

		resumed := w.call("a", command.Incr)
		resumed.Nonce, resumed.Stamp, resumed.Resent = command.Nonce{Sender: 1, Serial: 1}, ticks.First, true
		w.Submit([]*command.Call{&resumed.Call})
		w.pass(time.Second)
		resumed.want(t, command.Stale)
	}
}

func TestAWriteThatWasInDoubtThroughAPauseOfTheWindowGetsItsRangesWord(t *testing.T) {
	for word, want := range map[command.Status]command.Status{
		command.Done: command.Done, command.Stale: command.Stale, command.Unavailable: command.Unknown,
	} {
		w := newWorld(router.Config{}, func(keyspace.NodeID, *command.Call) {})
		o := w.submit("a", command.Incr)
		w.now += 2 * w.ticks.Reading().Window
		w.serve = script(word)
		w.pass(2 * router.DefaultTimeout)
		o.want(t, want)
	}
}

func TestARemovedNodeDoesNotRetry(t *testing.T) {
	w := newWorld(router.Config{Self: 4, Removed: func() bool { return true }}, script(command.Unavailable))
	w.submit("a", command.Incr).want(t, command.Unavailable)
}

func TestAWokenClientStampsWithAFreshTickAsFarAsItsSleepAndTheWindowAllow(t *testing.T) {
	const nap, window = 20 * time.Minute, time.Hour
	for name, c := range map[string]struct{ slept, counted, want time.Duration }{
		"a short sleep":                  {time.Minute, time.Minute, 0},
		"a long sleep":                   {nap, nap, nap},
		"the directory was down":         {nap, time.Minute, time.Minute},
		"suspended after the write came": {nap, 2 * window, nap},
		"a sleep beyond the window":      {2 * window, 2 * window, window},
	} {
		w := newWorld(router.Config{}, script(command.Done))
		before := w.ticks.Reading()
		w.NoteRefresh()
		w.pass(c.slept)
		o := w.submit("a", command.Incr)
		w.pass(100 * time.Millisecond)
		fresh := before
		fresh.Now = before.Now.Add(c.counted)
		w.ticks.Hear(fresh)
		w.NoteRefresh()
		w.pass(100 * time.Millisecond)
		o.want(t, command.Done)
		if got := w.copies[0].Stamp.Sub(before.Now); got != c.want {
			t.Errorf("%s: the stamp rose by %v, not %v", name, got, c.want)
		}
	}
}

func TestAFrozenNodeIsPaidForOnce(t *testing.T) {
	frozen, leader := true, keyspace.NodeID(2)
	w := newWorld(router.Config{}, func(n keyspace.NodeID, c *command.Call) {
		if n != 1 || !frozen {
			led(leader, n, c)
		}
	})
	w.Learn(span(3, 2, "m", "", 1, 2, 3))
	o := w.submit("a", command.Incr)
	w.pass(1200 * time.Millisecond)
	o.want(t, command.Done)
	if !w.copies[1].Resent {
		t.Fatal("the copy after a silence is not marked Resent")
	}
	w.submit("x", command.Incr).want(t, command.Done)
	w.wantPath(t, 1, 2, 2)

	frozen, leader = false, 1
	o = w.submit("a", command.Incr)
	w.pass(300 * time.Millisecond)
	o.want(t, command.Done)
}

func TestASlowAnswerFromABusyNodeIsAwaited(t *testing.T) {
	var slow *command.Call
	w := newWorld(router.Config{}, func(_ keyspace.NodeID, c *command.Call) {
		if c.Key == "slow" {
			slow = c
		} else {
			done(c)
		}
	})
	o := w.submit("slow", command.Incr)
	for range 20 {
		w.pass(100 * time.Millisecond)
		w.submit("a", command.Get).want(t, command.Done)
	}
	done(slow)
	o.want(t, command.Done)
	if len(w.copies) != 21 {
		t.Fatalf("%d copies of 21 calls", len(w.copies))
	}
}

func TestAnElectionIsNotBuriedInRetries(t *testing.T) {
	const calls, election = 1000, time.Second
	var w *world
	w = newWorld(router.Config{}, func(n keyspace.NodeID, c *command.Call) {
		switch {
		case n == 1:
			router.Unsent(c)
		case w.now < election:
			led(1, n, c)
		default:
			led(3, n, c)
		}
	})
	var all []*outcome
	for range calls {
		all = append(all, w.submit("a", command.Incr))
	}
	w.pass(election + 250*time.Millisecond)
	for _, o := range all {
		o.want(t, command.Done)
	}
	if len(w.copies) > calls+100 {
		t.Fatalf("%d copies of %d calls", len(w.copies), calls)
	}
}

func TestOverloadIsNotFed(t *testing.T) {
	const calls = 10_000
	w := newWorld(router.Config{}, script(command.Overloaded))
	var all []*outcome
	for range calls {
		all = append(all, w.submit("a", command.Incr))
	}
	w.pass(100 * time.Millisecond)
	for _, o := range all {
		o.want(t, command.Overloaded)
	}
	if len(w.copies) > calls+100 {
		t.Fatalf("%d copies of %d calls", len(w.copies), calls)
	}
}

func TestCancel(t *testing.T) {
	var held []*command.Call
	w := newWorld(router.Config{}, func(_ keyspace.NodeID, c *command.Call) { held = append(held, c) })
	first := w.call("a", command.Incr)
	ticket := w.Start(&first.Call, time.Minute)
	w.Cancel(ticket)
	first.want(t, command.Unknown)

	// Neither the old ticket nor the old copy's answer may touch the next call.
	first.Commands[0].N = 99
	second := w.submit("b", command.Incr)
	w.Cancel(ticket)
	if held[0].Key != "a" || held[0].Commands[0].N != 0 {
		t.Fatalf("a copy changed while the links had it: %+v", held[0].Request)
	}
	done(held[0])
	if second.answers != 0 {
		t.Fatal("the second call was finished for the first")
	}
	done(held[1])
	first.want(t, command.Unknown)
	second.want(t, command.Done)
}

func TestAdmission(t *testing.T) {
	w := newWorld(router.Config{MaxCalls: 1}, func(keyspace.NodeID, *command.Call) {})
	w.submit("", command.Get).want(t, command.Invalid)
	open := w.submit("a", command.Incr)
	w.submit("a", command.Incr).want(t, command.Overloaded)
	w.Close()
	open.want(t, command.Unknown)
	w.submit("a", command.Incr).want(t, command.Unavailable)

	open.answers = 0
	w.Submit([]*command.Call{&open.Call})
	open.want(t, command.Unknown) // a refusal would deny the earlier copy
}

func TestGather(t *testing.T) {
	// Each key is a range of its own, and "c" holds nothing.
	w := newWorld(router.Config{}, func(_ keyspace.NodeID, c *command.Call) {
		res := command.Result{More: c.Key != "e", Value: string(c.Key[0] + 1)}
		if c.Key != "c" {
			res.Items = []command.Item{{Key: c.Key}}
		}
		c.Results = append(c.Results, res)
		c.Finish(command.Done)
	})
	for _, c := range []struct {
		end      string
		limit    int64
		maxBytes int
		want     string
	}{
		{"", 100, 1000, "abde"},
		{"d", 100, 1000, "ab"},
		{"", 3, 1000, "abd, then e"},
		{"", 100, 1, "a, then b"},
	} {
		o := w.call("a", command.Scan)
		o.Commands[0].End, o.Commands[0].N = c.end, c.limit
		router.Gather(w, &o.Call, c.maxBytes, nil)
		if o.Status != command.Done {
			t.Fatalf("%+v: %v", c, o.Status)
		}
		got, res := "", o.Results[0]
		for _, it := range res.Items {
			got += it.Key
		}
		if res.More {
			got += ", then " + res.Value
		}
		if got != c.want {
			t.Errorf("%+v: got %q", c, got)
		}
	}
}

func TestAResumedWriteLearnsThatItIsStale(t *testing.T) {
	w := newWorld(router.Config{}, func(keyspace.NodeID, *command.Call) {})
	o := w.call("a", command.Incr)
	w.Cancel(w.Start(&o.Call, time.Minute))
	o.want(t, command.Unknown)

	o.answers, w.serve = 0, script(command.Stale)
	w.Submit([]*command.Call{&o.Call})
	o.want(t, command.Stale) // or the Redis port would resubmit it for ever
}

func TestLargeWritesGoAFewAtATime(t *testing.T) {
	var out []*command.Call
	w := newWorld(router.Config{}, func(_ keyspace.NodeID, c *command.Call) { out = append(out, c) })
	const writes, nodes = 20, 3
	done := 0
	for i := range writes + 1 {
		set := command.Command{Op: command.Set}
		if i < writes {
			set.Value = string(make([]byte, command.MaxValueBytes))
		}
		call := &command.Call{Request: command.Request{Key: "k", Commands: []command.Command{set}}}
		call.Caller = command.CallerFunc(func(*command.Call) { done++ })
		w.Submit([]*command.Call{call})
	}
	if len(out) > nodes+1 || out[len(out)-1].Commands[0].Value != "" {
		t.Fatalf("%d writes went at once, or the small one waited", len(out))
	}
	for ; len(out) > 0; out = out[1:] {
		out[0].Results = append(out[0].Results, command.Result{})
		out[0].Finish(command.Done)
	}
	if done != writes+1 {
		t.Errorf("%d were answered", done)
	}
}

func TestANewRangeIsFirstAskedForInItsCallersRegion(t *testing.T) {
	w := newWorld(router.Config{}, func(node keyspace.NodeID, c *command.Call) { led(2, node, c) })
	w.SetNear([]keyspace.NodeID{6, 9})
	w.Learn(span(3, 2, "m", "", 4, 2, 6))
	w.submit("store", command.Get).want(t, command.Done)
	w.wantPath(t, 6, 2)
}
