package resp

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/larchkv/larch/internal/base/budget"
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/harness/knownissue"
)

// sluggish is a fake whose keys that begin with "down" never answer, and whose keys that begin with "slow" take that long.
func sluggish(slow time.Duration) *fake {
	f := new(fake)
	f.divert = func(c *command.Call) bool {
		switch timeout := cmp.Or(c.Timeout, testTimeout); {
		case strings.HasPrefix(c.Key, "down"), strings.HasPrefix(c.Key, "slow") && timeout < slow:
			time.AfterFunc(timeout, func() { c.Finish(command.Unavailable) })
		case strings.HasPrefix(c.Key, "slow"):
			time.AfterFunc(slow, func() { f.finish(c) })
		default:
			return false
		}
		return true
	}
	return f
}

func numbered(format string, n int) (commands []string) {
	for i := range n {
		commands = append(commands, fmt.Sprintf(format, i))
	}
	return commands
}

// A second wait, in any queue, would double the time.
func TestOneDeadlineRunsThroughEveryQueue(t *testing.T) {
	t.Parallel()
	const timeout = 4 * time.Second // longer than the default, which leaves a busy machine more room
	const limit = 2*timeout - time.Second/4
	large := strings.Repeat("v", command.MaxValueBytes)
	f, memory := sluggish(timeout/3), budget.New(tinyNodeBytes)
	f.values = map[string]string{"large": large}
	defer memory.Requests.Ask(memory.Requests.Limit(), nil).Release()
	defer memory.Replies.Ask(memory.Replies.Limit(), nil).Release()
	ample, starved := serve(t, f, Config{Timeout: timeout}), serve(t, f, Config{Timeout: timeout, Budget: memory})

	failures := make(chan string)
	tests := map[string]struct {
		server   testServer
		commands []string
		last     string
	}{
		"listings":            {ample, numbered("RANGE down%d z", 4), "-TRYAGAIN"},
		"behind a listing":    {ample, []string{"SET down v", "RANGE a b", "INCR untried"}, "-TRYAGAIN"},
		"slow listings":       {ample, append([]string{"INCR n"}, numbered("STOCK.HOLDS slow%d", 8)...), "-TRYAGAIN"},
		"after a slowed read": {ample, slices.Concat([]string{"STOCK.HOLDS slow"}, numbered("GET down%d", 8), []string{"INCR untried"}), "-TRYAGAIN"},
		"one key":             {ample, slices.Repeat([]string{"SET slow v", "GET slow"}, 8), "-TRYAGAIN"},
		"gets of one key":     {ample, append(slices.Repeat([]string{"GET down"}, 24), "SET well v"), "OK"},
		"gets of many keys":   {ample, append(numbered("GET down%d", 24), "GET none"), "nil"},
		"memory for a value":  {starved, []string{"SET k " + large, "SET k " + large, "PING"}, "PONG"},
		"memory for a reply":  {starved, []string{"INCR m", "GET large", "GET large"}, "-TRYAGAIN"},
		"a lone reader":       {starved, []string{"GET large"}, "-TRYAGAIN"},
	}
	for name, test := range tests {
		c, input := test.server.dial(t), encode(test.commands...)
		go func() {
			began, last := time.Now(), ""
			go c.Write(input)
			for range test.commands {
				last = c.reply()
			}
			if took := time.Since(began); took > limit || last != test.last {
				failures <- fmt.Sprintf("%s: the last reply was %.20s, after %v", name, last, took)
			} else {
				failures <- ""
			}
		}()
	}
	for range tests {
		if failure := <-failures; failure != "" {
			t.Error(failure)
		}
	}
	if memory.Waiting() > 0 {
		t.Error("a refused command has kept its place")
	}
	ample.dial(t).script("GET untried => nil")
}

// What follows the first calls lies in the sockets until those have used up its time. A busy machine is slow to refuse it, but tries none of it.
func TestWhatWaitedInTheSocketGetsNoSecondDeadline(t *testing.T) {
	t.Parallel()
	const commands, timeout = 8 * maxPendingParts, 2 * time.Second
	var first sync.Once
	var due time.Time
	var tried atomic.Int64
	f := sluggish(0)
	down := f.divert
	f.divert = func(c *command.Call) bool {
		first.Do(func() { due = time.Now().Add(c.Timeout) })
		if time.Now().After(due) && c.Timeout > timeout/2 {
			tried.Add(1)
		}
		return down(c)
	}
	c := serve(t, f, Config{Timeout: timeout}).dial(t)
	go c.Write(encode(numbered("INCR down%d", commands)...))
	c.expect(slices.Repeat([]string{"-TRYAGAIN"}, commands)...)
	if n := tried.Load(); n > 0 {
		t.Errorf("%d commands were given time anew", n)
	}
}

// Its callers each await their reply, but some command is always in the socket.
func TestABusySharedConnectionIsNotTakenForOneLongPipeline(t *testing.T) {
	t.Parallel()
	const callers, timeout = 8, 4 * time.Second
	c := serve(t, sluggish(10*time.Millisecond), Config{Timeout: timeout}).dial(t)
	for range callers {
		c.send("STOCK.HOLDS slow", "SET k v")
	}
	for began := time.Now(); time.Since(began) < timeout+timeout/8; {
		c.expect("[]", "OK")
		c.send("STOCK.HOLDS slow", "SET k v")
	}
}

// The pipeline is long enough for a bulk load before its first reply, and is served steadily for longer than its deadline.
func TestGoRedisIsAnsweredInTimeHoweverLongItsPipeline(t *testing.T) {
	t.Parallel()
	const timeout, listings = time.Second, 16
	f, ctx := sluggish(timeout/8), t.Context()
	c := redis.NewClient(&redis.Options{Addr: serve(t, f, Config{Timeout: timeout}).address, ReadTimeout: time.Hour})
	defer c.Close()
	pipe := c.Pipeline()
	for range longBacklogBytes / partBytes {
		pipe.Do(ctx, "PING")
	}
	for range listings {
		pipe.Do(ctx, "STOCK.HOLDS", "slow")
	}
	last := pipe.Incr(ctx, "n")
	if pipe.Exec(ctx); !strings.HasPrefix(fmt.Sprint(last.Err()), "TRYAGAIN") {
		t.Errorf("after twice its time, the last command ended as %v", last)
	}
}

func TestGoRedisIsAnsweredInTimeThoughItGivesNoName(t *testing.T) {
	t.Parallel()
	const timeout, listings = time.Second, 16
	f, ctx := sluggish(timeout/8), t.Context()
	c := redis.NewClient(&redis.Options{Addr: serve(t, f, Config{Timeout: timeout}).address, ReadTimeout: time.Hour, DisableIdentity: true})
	defer c.Close()
	pipe := c.Pipeline()
	pipe.Incr(ctx, "n")
	for range longBacklogBytes / partBytes {
		pipe.Do(ctx, "PING")
	}
	for range listings {
		pipe.Do(ctx, "STOCK.HOLDS", "slow")
	}
	last := pipe.Incr(ctx, "n")
	if pipe.Exec(ctx); !strings.HasPrefix(fmt.Sprint(last.Err()), "TRYAGAIN") {
		t.Errorf("after twice its time, the last command ended as %v", last)
	}
}

func TestALibrarysHabitShowsByItsNameOrItsSpelling(t *testing.T) {
	for commands, want := range map[string]deadlines{
		"INCR n":              {habit: unknownHabit, timeout: DefaultTimeout},
		"get n,incr n,incr n": {habit: resends, timeout: DefaultTimeout / 3},
		"hello 3,incr n":      {habit: resends, timeout: DefaultTimeout},
		"get n,info,incr n":   {habit: resends, timeout: DefaultTimeout / 3},
		"info,get n":          {habit: asked, timeout: DefaultTimeout},
		"info,incr n,incr n":  {habit: listens, timeout: DefaultTimeout / 3},
		"hello 3,client SETINFO LIB-NAME ioredis,incr n": {habit: shares, timeout: DefaultTimeout},
	} {
		d := deadlines{timeout: DefaultTimeout}
		for command := range strings.SplitSeq(commands, ",") {
			words := strings.Fields(command)
			d.learnHabit(words[0], words[1:])
		}
		if d.habit != want.habit || d.timeout != want.timeout {
			t.Errorf("after %s, the habit is %d, with %v for a command", commands, d.habit, d.timeout)
		}
	}
}

func TestRedisRbIsKnownThoughItBeginsWithInfo(t *testing.T) {
	f, given := timeouts()
	c := serve(t, f, Config{Timeout: time.Hour}).dial(t)
	c.send("info")
	c.reply()
	c.send("incr n")
	if d := <-given; d > time.Hour/3 {
		t.Errorf("its write was given %v of an hour", d)
	}
}

// Such a connection may be ioredis's, whose pipelines are not to be refused while they move.
func TestWhatBeganWithInfoHasItsTimeFromItsLastReply(t *testing.T) {
	const short = DefaultTimeout / 3
	arrived := time.Now().Add(-short / 2)
	d := deadlines{timeout: DefaultTimeout, now: arrived}
	d.learnHabit("info", nil)
	d.learnHabit("incr", []string{"n"})
	expect := func(what string, want time.Time) {
		if got := d.dueIfWrite(arrived); !got.Equal(want) {
			t.Errorf("%s, a write has %v and not %v", what, got.Sub(arrived), want.Sub(arrived))
		}
	}
	d.servedAt = arrived.Add(short)
	expect("while only the queue for memory moves", arrived.Add(short))
	d.served()
	d.now = arrived.Add(short)
	expect("while a reply waits for a client that is still sending", arrived.Add(short))
	d.taken(1)
	expect("once only that client's machine has it", arrived.Add(short))
	d.ranDry()
	d.served()
	d.taken(1)
	arrived = d.takenAt.Add(-time.Hour)
	expect("however late that is taken", arrived.Add(3*short))
	arrived = d.takenAt.Add(-short)
	expect("once it has been taken", d.takenAt.Add(short))
	d.overdueAt = d.now
	expect("behind a command that ran out of time", arrived.Add(short))
}

func TestAStoppingPortAnswersAllOfAPipelineThatHasWritten(t *testing.T) {
	t.Parallel()
	var answered atomic.Bool
	f, read := new(fake), make(chan *command.Call, 1)
	f.divert = func(c *command.Call) bool {
		if c.Key == "slow" {
			read <- c
		}
		return c.Key == "slow"
	}
	s := serve(t, f, Config{})
	c := s.dial(t)
	c.send("INCR n", "GET slow")
	c.expect("1")
	time.AfterFunc(500*time.Millisecond, func() {
		answered.Store(true)
		f.finish(<-read)
	})
	if s.Drain(); !answered.Load() {
		t.Error("it would have closed before the read was answered")
	}
}

func TestAStoppingPortWaitsForThePipelineThatIsStillComing(t *testing.T) {
	t.Parallel()
	s := serve(t, new(fake), Config{Timeout: time.Minute})
	c := s.dial(t)
	pipeline := encode("INCR n", "INCR m")
	c.Write(pipeline[:len(pipeline)-3])
	c.expect("1")
	var whole atomic.Bool
	time.AfterFunc(500*time.Millisecond, func() {
		whole.Store(true)
		c.Write(pipeline[len(pipeline)-3:])
	})
	began := time.Now()
	if s.Drain(); !whole.Load() || time.Since(began) >= time.Minute {
		t.Errorf("it would have closed after %v", time.Since(began))
	}
	c.expect("-TRYAGAIN")
}

func TestAStoppingPortWaitsForALongPipelineThatPausesBetweenCommands(t *testing.T) {
	t.Parallel()
	s := serve(t, new(fake), Config{Timeout: time.Minute})
	c := s.dial(t)
	sent := time.Now()
	c.send(slices.Repeat([]string{"SET k v"}, 19)...) // one small segment
	c.expect(slices.Repeat([]string{"OK"}, 19)...)
	if s.Drain(); time.Since(sent) < bulkPause || time.Since(sent) >= time.Minute {
		t.Errorf("it would have closed %v after the last of it came", time.Since(sent))
	}
}

// timeouts returns a node that answers at once, and tells how long it was given for each call.
func timeouts() (*fake, <-chan time.Duration) {
	f, given := new(fake), make(chan time.Duration, 16)
	f.divert = func(c *command.Call) bool {
		given <- c.Timeout
		return false
	}
	return f, given
}

func TestAWriteThatIsSpeltAsByRedisRbHasAThirdOfTheTime(t *testing.T) {
	f, given := timeouts()
	c := serve(t, f, Config{Timeout: time.Hour}).dial(t)
	c.send("incr n")
	if d := <-given; d > time.Hour/3 {
		t.Errorf("it was given %v of an hour", d)
	}
}

func TestALibraryThatGaveItsNameBeforeTheNodeHadJoinedIsKnown(t *testing.T) {
	f, given := timeouts()
	s := serveUnopened(t, Config{Timeout: time.Hour})
	c := s.dial(t)
	c.send("client setinfo lib-name go-redis")
	c.expect("-TRYAGAIN")
	s.open(f)
	c.send("incr n")
	if d := <-given; d <= time.Hour/3 {
		t.Errorf("its write was given %v of an hour, as if it had no name", d)
	}
}

// Like go-redis, the client reads nothing until it has sent everything. Both the replies and what follows them are more than the sockets hold.
func TestAPipelineIsReadToItsEndThoughItsRepliesFindNoRoom(t *testing.T) {
	t.Parallel()
	const gets, sets = 12, 1500
	large := strings.Repeat("v", command.MaxValueBytes)
	for first, local := range map[string]string{"SET n 1": "CLIENT SETNAME late", "CLIENT SETINFO LIB-NAME go-redis": "ECHO OK"} {
		t.Run(first, func(t *testing.T) {
			t.Parallel()
			memory := budget.New(tinyNodeBytes)
			others := memory.TryPool.Open(0)
			others.Force(tinyNodeBytes)
			defer others.Close()
			c := serve(t, &fake{values: map[string]string{"large": large}}, Config{Timeout: 4 * time.Second, Budget: memory}).dial(t)
			c.socket.SetWriteBuffer(64 << 10)
			if _, err := c.Write(encode(slices.Concat([]string{first}, slices.Repeat([]string{"GET large"}, gets),
				[]string{"SET k " + large + " IFEQ " + large}, slices.Repeat([]string{"SET k " + large[:2<<10], "PING", local, "NONSENSE"}, sets), []string{"ECHO end"})...)); err != nil {
				t.Fatal(err)
			}
			c.expect("OK")
			for _, inTime := range slices.Concat(slices.Repeat([]string{large}, gets), []string{"-TRYAGAIN"}, slices.Repeat([]string{"-TRYAGAIN", "PONG", "OK", "-ERR"}, sets)) {
				if got := c.reply(); got != inTime && got != "-TRYAGAIN" {
					t.Fatalf("got %.20q, want %.20q", got, inTime)
				}
			}
			if got := c.reply(); got != "end" && first == "SET n 1" {
				t.Errorf("redis-cli --pipe would never see its end, but %q", got)
			}
		})
	}
}

func TestWhatIsCountedAsRefusedHasChangedNothingAndHasAnEnd(t *testing.T) {
	p := pipeline{deadlines: deadlines{timeout: DefaultTimeout, now: time.Now()}, connQuota: connQuota{unwritten: maxUnwrittenBytes}}
	p.account = budget.New(tinyNodeBytes).TryPool.Open(allowanceBytes)
	early, binding := p.admit(new(task)), p.admit(&task{binding: true})
	p.now = p.now.Add(DefaultTimeout)
	if later := p.admit(new(task)); !early || binding || later {
		t.Errorf("a late command is taken at first: %v; if it changed the session: %v; after a timeout: %v", early, binding, later)
	}
}

func TestAPauseAfterInfoDoesNotHideAWrite(t *testing.T) {
	t.Parallel()
	const reads = 32
	c := serve(t, sluggish(DefaultTimeout/16), Config{Timeout: impatience * DefaultTimeout / 2}).dial(t)
	c.send("info")
	c.reply()
	c.script("incr n => 1")
	time.Sleep(50 * time.Millisecond)
	c.send(numbered("STOCK.HOLDS slow%d", reads)...)
	for range reads - 1 {
		c.reply()
	}
	c.expect("-TRYAGAIN")
}

// The node gets what it does in the next test. But this is redis-rb, which is slow to send one pipeline, and would send all of it again.
func TestAWriteCountsForAsLongAsItsPipelineKeepsComing(t *testing.T) {
	t.Parallel()
	const reads, short = 32, DefaultTimeout / 2
	c := serve(t, sluggish(DefaultTimeout/16), Config{Timeout: impatience * short}).dial(t)
	c.send("info")
	c.reply()
	var wrote, sent time.Time
	for wrote.IsZero() || sent.Sub(wrote) < short+short/8 {
		time.Sleep(short / 50)
		last := sent
		sent = time.Now()
		c.script("ping => PONG")
		if time.Since(last) > short/2 { // at first, and if a busy machine has left a silence
			c.script("set k v => OK")
			wrote = time.Now()
		}
	}
	c.send(numbered("STOCK.HOLDS slow%d", reads)...)
	for range reads - 1 {
		c.reply()
	}
	c.expect("-TRYAGAIN")
}

func TestAnOldWriteDoesNotHurryTheReadsOfABusyConnection(t *testing.T) {
	t.Parallel()
	const reads, short = 32, DefaultTimeout / 2
	c := serve(t, sluggish(DefaultTimeout/16), Config{Timeout: impatience * short}).dial(t)
	c.send("info")
	c.reply()
	c.script("incr n => 1")
	for range 60 {
		time.Sleep(short / 50)
		c.script("ping => PONG")
	}
	c.send(numbered("STOCK.HOLDS slow%d", reads)...)
	var shown error
	for range reads {
		if reply := fmt.Sprint(c.reply()); strings.Contains(reply, "TRYAGAIN") {
			shown = fmt.Errorf("a read gets %s", reply)
		}
	}
	knownissue.Expect(t, "old-write-hurries-reads", shown)
}

func TestAPipelineThatMayBeIoredissHasItsTimeWhileRepliesAreTaken(t *testing.T) {
	arrived := time.Now().Add(-DefaultTimeout / 6)
	d := deadlines{timeout: DefaultTimeout, now: arrived}
	d.learnHabit("info", nil)
	d.learnHabit("set", []string{"k", "v"})
	d.served()
	d.taken(1) // before the node has read the rest
	var shown error
	if has := d.dueIfWrite(arrived).Sub(arrived); has <= DefaultTimeout/impatience {
		shown = fmt.Errorf("it has only %v", has)
	}
	knownissue.Expect(t, "old-ioredis-pipeline-refused", shown)
}

func TestAPauseInALibrarysPipelineDoesNotHideItsWrite(t *testing.T) {
	t.Parallel()
	const reads = 24
	c := serve(t, sluggish(DefaultTimeout/16), Config{Timeout: DefaultTimeout}).dial(t)
	c.script("CLIENT SETINFO LIB-NAME go-redis => OK", "INCR n => 1")
	time.Sleep(50 * time.Millisecond)
	c.send(numbered("STOCK.HOLDS slow%d", reads)...)
	for range reads - 1 {
		c.reply()
	}
	c.expect("-TRYAGAIN")
}

func TestAPipelineThatOnlyReadsIsSlowedAndNotRefused(t *testing.T) {
	t.Parallel()
	const reads = 32
	c := serve(t, sluggish(DefaultTimeout/16), Config{Timeout: DefaultTimeout}).dial(t)
	c.script("INCR n => 1")
	time.Sleep(100 * time.Millisecond)
	c.script(append(numbered("STOCK.HOLDS slow%d => []", reads), "INCR n => -TRYAGAIN")...)
}

func TestAReaderWaitsInAQueueForMemoryThatMovesUnlessItHasWritten(t *testing.T) {
	t.Parallel()
	large, memory := strings.Repeat("v", command.MaxValueBytes), budget.New(tinyNodeBytes)
	var ahead []*budget.Claim
	for range 32 {
		ahead = append(ahead, memory.Replies.Ask(memory.Replies.Limit(), func() {}))
	}
	s := serve(t, &fake{values: map[string]string{"large": large}}, Config{Timeout: DefaultTimeout, Budget: memory})
	reader, writer := s.dial(t), s.dial(t)
	reader.send("GET large", "GET large")
	writer.send("INCR n", "GET large")
	for _, claim := range ahead {
		time.Sleep(DefaultTimeout / 16)
		claim.Release()
	}
	reader.expect(large, large)
	writer.expect("1", "-TRYAGAIN")
}

// If its library shows neither by name nor by spelling, a node cannot tell such a pipeline from a bulk load, which no deadline could be long enough for.
func TestAVeryLongPipelineIsAnsweredBeforeItsLibraryGivesUp(t *testing.T) {
	began := time.Now()
	d := deadlines{timeout: DefaultTimeout, now: began, backlog: backlog{since: began, commands: 8 * maxPendingParts}}
	d.now = began.Add(time.Second)
	d.served()
	var err error
	if due := d.since.Add(d.timeout).Sub(began); due > 3*time.Second {
		err = fmt.Errorf("after a second of service, its next command has until %v", due)
	}
	knownissue.Expect(t, "long-pipeline-outlasts-library", err)
}

func TestASharedConnectionThatKeepsItsSocketFullIsNeverLate(t *testing.T) {
	t.Parallel()
	const callers, timeout = 16, 4 * time.Second
	c, set := serve(t, sluggish(2*time.Millisecond), Config{Timeout: timeout}).dial(t), "SET k "+strings.Repeat("v", 6<<10)
	for range callers {
		c.send("STOCK.HOLDS slow", set)
	}
	for began := time.Now(); time.Since(began) < timeout+timeout/8; {
		c.expect("[]", "OK")
		c.send("STOCK.HOLDS slow", set)
	}
}

func TestASharedConnectionWhoseCallersAreSlowToServeIsNeverLate(t *testing.T) {
	t.Parallel()
	const callers, timeout = 64, 4 * time.Second // a round of them takes a third of that
	c, set := serve(t, sluggish(20*time.Millisecond), Config{Timeout: timeout}).dial(t), "SET k "+strings.Repeat("v", 1500)
	for range callers {
		c.send("STOCK.HOLDS slow", set)
	}
	var shown error
	for began := time.Now(); shown == nil && time.Since(began) < 4*timeout; c.send("STOCK.HOLDS slow", set) {
		if got := c.reply() + " " + c.reply(); strings.Contains(got, "TRYAGAIN") {
			shown = fmt.Errorf("after %v a caller got %q", time.Since(began), got)
		}
	}
	knownissue.Expect(t, "slow-shared-connection-refused", shown)
}

func TestHowABacklogIsDated(t *testing.T) {
	began := time.Now()
	var d deadlines
	pass := func(wait time.Duration) { d.now = d.now.Add(wait) }
	read := func(commands int) {
		d.received(32*commands, began, false)
		d.commands += commands
	}
	late := func() bool { return d.expired(d.since.Add(d.timeout)) }
	for name, story := range map[string]func() bool{
		"a short one is late although it is served": func() bool {
			read(maxPendingParts)
			pass(DefaultTimeout)
			d.served()
			return late()
		},
		"a long one is not": func() bool {
			read(8 * maxPendingParts)
			pass(DefaultTimeout)
			d.served()
			return !late()
		},
		"an overdue one stays so, across a dry moment, until its library has given up": func() bool {
			read(8 * maxPendingParts)
			pass(DefaultTimeout)
			late()
			d.served()
			d.ranDry()
			pass(time.Millisecond)
			read(1)
			stays := late()
			d.ranDry()
			pass(DefaultTimeout / 2)
			read(1)
			return stays && !late()
		},
		"one that had all been read does not count against the next": func() bool {
			read(maxPendingParts)
			d.ranDry()
			pass(DefaultTimeout)
			late()
			d.received(1, d.now, false)
			return !late()
		},
		"a connection whose socket stays roomy is not taken for one pipeline, though some command is always unanswered": func() bool {
			read(1)
			d.habit, d.unanswered = resends, true
			read(maxPendingParts)
			for range 20 {
				d.ranDry()
				pass(DefaultTimeout / 10)
				if d.received(1, d.now, false); late() {
					return false
				}
			}
			return true
		},
		"a library's goes on through a dry moment, while any of it is unanswered": func() bool {
			read(1)
			d.habit, d.unanswered = resends, true
			pass(DefaultTimeout * 3 / 4)
			read(maxPendingParts)
			d.ranDry()
			pass(DefaultTimeout / 4)
			d.received(1, d.now, false)
			stays := late()
			d.ranDry()
			d.unanswered = false
			d.received(1, d.now, false)
			return stays && !late()
		},
		"one that fits in the sockets stays overdue, however long it takes to refuse": func() bool {
			read(8 * maxPendingParts)
			pass(DefaultTimeout)
			late()
			pass(DefaultTimeout)
			read(1)
			d.received(1, d.now, false)
			return late()
		},
		"a bulk load goes on after a while, unless its library would send it again": func() bool {
			read(longBacklogBytes / 32)
			pass(DefaultTimeout)
			late()
			pass(DefaultTimeout)
			d.habit = resends
			read(1)
			stays := late()
			d.habit = unknownHabit
			read(1)
			return stays && !late()
		},
		"what follows a full socket is as old, until that has long had room": func() bool {
			read(16)
			pass(DefaultTimeout)
			read(maxPendingParts)
			d.received(1, d.now, false)
			stays := late()
			pass(DefaultTimeout / 4)
			d.received(1, d.now, false)
			return stays && !late()
		},
		"on a connection that is known to be shared, it is only as old as its arrival": func() bool {
			d.habit = habitOf("Lettuce(spring-data-redis)")
			pass(DefaultTimeout)
			read(maxPendingParts)
			d.received(1, d.now, false)
			return !late()
		},
		"a wait for memory counts, and a slow sender's own time does not": func() bool {
			read(1)
			pass(DefaultTimeout - time.Second)
			d.ranDry()
			pass(time.Minute)
			d.received(1, d.now, true)
			early := late()
			pass(time.Second)
			return !early && late()
		},
	} {
		d = deadlines{timeout: DefaultTimeout, now: began, backlog: backlog{dryAt: began}}
		if !story() {
			t.Errorf("it is untrue that %s", name)
		}
	}
}

// After a standstill, input is in doubt for two minutes, unless a command on a key ends that.
func TestOnlyTheFirstCommandsAfterAStandstillAreAsOldAsThat(t *testing.T) {
	t.Parallel()
	f, issuedAt := new(fake), make(chan time.Duration, 1)
	f.divert = func(c *command.Call) bool {
		issuedAt <- c.IssuedAt
		return false
	}
	s := serve(t, f, Config{})
	c := s.dial(t)
	write := func() time.Duration {
		c.send("SET k v")
		c.expect("OK")
		return <-issuedAt
	}
	await := func(what string, least time.Duration) {
		for began := time.Now(); write() < least; time.Sleep(20 * time.Millisecond) {
			if time.Since(began) > time.Minute {
				t.Fatalf("a minute after %s, writes are still as old as that", what)
			}
		}
	}
	await("the start", s.now()) // so the guard has looked at the socket
	s.guard.SetClock(func() (time.Duration, bool) { return s.now() + time.Hour, true }, time.Minute)
	await("a standstill", time.Hour)
}
