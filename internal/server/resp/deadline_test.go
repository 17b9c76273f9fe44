package resp

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/larchkv/larch/internal/base/budget"
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/network/auth"
	"github.com/larchkv/larch/internal/network/gate"
	"github.com/larchkv/larch/internal/server/slowclient"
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
	inVirtualTime(t, func(t *testing.T) {
		const timeout = 4 * time.Second
		const limit = 2*timeout - time.Second/4
		large := strings.Repeat("v", command.MaxValueBytes)
		f, memory := sluggish(timeout/4), budget.New(tinyNodeBytes)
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
			"one key":             {ample, slices.Repeat([]string{"INCR slow", "GET slow"}, 8), "-TRYAGAIN"},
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
	})
}

// What follows the first calls lies in the sockets until those have used up its time.
func TestWhatWaitedInTheSocketGetsNoSecondDeadline(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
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
	})
}

// Its callers each await their reply, but some command is always in the socket.
func TestABusySharedConnectionIsNotTakenForOneLongPipeline(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		const callers, timeout = 8, 4 * time.Second
		c := serve(t, sluggish(10*time.Millisecond), Config{Timeout: timeout}).dial(t)
		for range callers {
			c.send("STOCK.HOLDS slow", "SET k v")
		}
		for began := time.Now(); time.Since(began) < timeout+timeout/8; {
			c.expect("[]", "OK")
			c.send("STOCK.HOLDS slow", "SET k v")
		}
	})
}

// The pipeline is long enough for a bulk load before its first reply, and is served steadily for longer than its deadline.
func TestGoRedisIsAnsweredInTimeHoweverLongItsPipeline(t *testing.T) {
	t.Parallel()
	const timeout, listings = time.Second, 16
	f, ctx := sluggish(timeout/8), t.Context()
	c := redis.NewClient(&redis.Options{Addr: serve(t, f, Config{Timeout: timeout}).address, ReadTimeout: time.Hour})
	defer c.Close()
	pipe := c.Pipeline()
	for range 4 * maxPendingParts {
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
	for range 4 * maxPendingParts {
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

func TestOnlyAWriteThatAResendWouldDoubleIsHurriedWhoeverSendsIt(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		f, given := timeouts()
		s := serve(t, f, Config{Timeout: time.Hour})
		greetings := []string{"PING", "info", "hello 3", "client setinfo lib-name go-redis", "CLIENT SETINFO LIB-NAME ioredis"}
		for line, want := range map[string]bool{
			"incr n": true, "INCR n": true, "DECRBY n 2": true, "setnx k v": true, "SET k v IFEQ w": true,
			"set k v": false, "del k": false, "get k": false, "STOCK.ADD k 1 id": false, "stock.commit k hold": false,
		} {
			for _, greeting := range greetings {
				c := s.dial(t)
				c.send(greeting, line)
				if has := <-given; (has <= time.Hour/3) != want {
					t.Errorf("after %s, %s was given %v of an hour", greeting, line, has)
				}
			}
		}
	})
}

// A library that is still sending hears nothing, though its machine takes the replies.
func TestNothingRenewsTheDeadlineOfAHurriedPipeline(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		began := time.Now().Add(-time.Second / 2)
		d := deadlines{timeout: timeout(DefaultTimeout), now: began, hurried: true, hurriedAt: began}
		d.backlog = backlog{since: began, commands: 1 << 20}
		d.received(1<<30, began, false, false)
		d.now = time.Now()
		d.served()
		d.taken(1)
		if has := d.dueFrom(d.backlog.since).Sub(began); has != DefaultTimeout/3 {
			t.Errorf("its next command has until %v", has)
		}
	})
}

func TestForHowLongAWriteHurriesItsConnection(t *testing.T) {
	const ms = time.Millisecond
	for name, test := range map[string]struct {
		gap                    time.Duration
		commands               int
		midCommand, unanswered bool
		want                   bool
	}{
		"a pause in a pipeline":            {gap: 200 * ms, commands: 1, want: true},
		"a library that is slow to send":   {gap: 10 * ms, commands: 400, want: true},
		"a long pause within a command":    {gap: 2000 * ms, commands: 1, midCommand: true, want: true},
		"a long pause with a reply owed":   {gap: 500 * ms, commands: 1, unanswered: true, want: true},
		"a caller that comes back later":   {gap: 300 * ms, commands: 1},
		"a connection that is always busy": {gap: 10 * ms, commands: 500, unanswered: true},
	} {
		now := time.Now()
		d := deadlines{timeout: timeout(DefaultTimeout), now: now, hurried: true, hurriedAt: now}
		for range test.commands {
			d.backlog.noteDry(d.now)
			d.silence = silence{since: d.now, until: d.now.Add(test.gap)}
			d.now = d.now.Add(test.gap)
			d.received(32, d.now, test.midCommand, !test.unanswered)
		}
		if d.hurried != test.want {
			t.Errorf("%s: hurried is %v", name, d.hurried)
		}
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

// Like go-redis, the client reads nothing until it has sent everything. Both the replies and what follows them are more than the sockets hold.
func TestAPipelineIsReadToItsEndThoughItsRepliesFindNoRoom(t *testing.T) {
	t.Parallel()
	const gets, sets = 12, 1500
	large := strings.Repeat("v", command.MaxValueBytes)
	for first, local := range map[string]string{"SET n 1": "CLIENT SETNAME late", "CLIENT SETINFO LIB-NAME go-redis": "ECHO OK", "SET n 1 NX": "ECHO OK"} {
		t.Run(first, func(t *testing.T) {
			t.Parallel()
			inVirtualTime(t, func(t *testing.T) {
				memory := budget.New(tinyNodeBytes)
				others := memory.TryPool.Open(0)
				others.Force(tinyNodeBytes)
				defer others.Close()
				c := serve(t, &fake{values: map[string]string{"large": large}}, Config{Timeout: 4 * time.Second, Budget: memory}).dial(t)
				c.socket.SetWriteBuffer(64 << 10)
				pipeline := encode(slices.Concat([]string{first}, slices.Repeat([]string{"GET large"}, gets),
					[]string{"SET k " + large + " IFEQ " + large}, slices.Repeat([]string{"SET k " + large[:2<<10], "PING", local, "NONSENSE"}, sets), []string{"ECHO end"})...)
				head := len(encode(first)) + 1 // a conditional SET would be refused if it were seen to begin so long a pipeline
				c.Write(pipeline[:head])
				c.expect("OK")
				if _, err := c.Write(pipeline[head:]); err != nil {
					t.Fatal(err)
				}
				set := "OK" // the last of them may be served, once the client has begun to read
				if hurried := strings.HasSuffix(first, "NX"); hurried {
					set = "-TRYAGAIN"
				}
				for _, inTime := range slices.Concat(slices.Repeat([]string{large}, gets), []string{"-TRYAGAIN"}, slices.Repeat([]string{set, "PONG", "OK", "-ERR"}, sets)) {
					if got := c.reply(); got != inTime && got != "-TRYAGAIN" {
						t.Fatalf("got %.20q, want %.20q", got, inTime)
					}
				}
				if got := c.reply(); got != "end" {
					t.Errorf("redis-cli --pipe would never see its end, but %q", got)
				}
			})
		})
	}
}

// Late commands are counted for only one timeout, so a pause that gave the rest a new deadline would leave it unread.
func TestAPipelineWhoseRepliesFindNoRoomIsReadOnAfterAPause(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		const limit = timeout(4 * time.Second)
		large := strings.Repeat("v", command.MaxValueBytes)
		memory := budget.New(tinyNodeBytes)
		others := memory.TryPool.Open(0)
		others.Force(tinyNodeBytes)
		defer others.Close()
		c := serve(t, &fake{values: map[string]string{"large": large}}, Config{Timeout: limit.whole(), Budget: memory}).dial(t)
		c.socket.SetWriteBuffer(128 << 10)
		c.send(slices.Repeat([]string{"GET large"}, 12)...)
		half := encode(slices.Repeat([]string{"SET k " + large[:2<<10]}, 4000)...)
		for range 2 {
			if _, err := c.Write(half); err != nil {
				t.Fatal(err)
			}
			time.Sleep(3 * limit.pause() / 2)
		}
	})
}

func TestWhatIsCountedAsRefusedHasChangedNothingAndHasAnEnd(t *testing.T) {
	memory := budget.New(tinyNodeBytes)
	p := pipeline{deadlines: deadlines{timeout: timeout(DefaultTimeout), now: time.Now()}, connQuota: connQuota{unwritten: maxUnwrittenBytes}}
	p.budget, p.account = memory, memory.TryPool.Open(allowanceBytes)
	taken := p.admit
	login, _ := (*auth.Gate)(nil).Login(nil, "")
	if !taken(&task{binding: true, login: &login, text: ok}) || p.owed.runs[0].refusals > 0 {
		t.Error("a command that changed the session is counted as refused")
	}
	if early, stranger := taken(new(task)), taken(&task{binding: true, login: nobody, text: ok}); !early || stranger {
		t.Errorf("a late command is taken at first: %v; a stranger's that needs memory: %v", early, stranger)
	}
	holder, waiter := memory.Replies.Ask(memory.Replies.Limit(), nil), memory.Replies.Ask(1, func() {})
	if p.now = p.now.Add(DefaultTimeout); taken(new(task)) {
		t.Error("a late command is taken after a timeout, while others wait for memory")
	}
	waiter.Release()
	holder.Release()
	if !taken(new(task)) {
		t.Error("a pipeline that keeps nobody waiting is jammed after one timeout")
	}
	if p.now = p.now.Add(slowclient.DefaultTimeout); taken(new(task)) {
		t.Error("a late command is taken without end")
	}
}

func TestAnOldWriteDoesNotHurryTheReadsOfABusyConnection(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		c := serve(t, sluggish(DefaultTimeout/16), Config{Timeout: DefaultTimeout}).dial(t)
		c.hurry()
		for began := time.Now(); time.Since(began) < timeout(DefaultTimeout).longestSending(); {
			time.Sleep(25 * time.Millisecond)
			c.script("ping => PONG")
		}
		c.script(numbered("STOCK.HOLDS slow%d => []", 8)...)
	})
}

func TestAPipelineThatIsSafeToRepeatIsSlowedAndNotRefused(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		c := serve(t, sluggish(DefaultTimeout/16), Config{Timeout: DefaultTimeout}).dial(t)
		c.script("client setinfo lib-name go-redis => OK")
		round := []string{"get k => nil", "STOCK.ADD s 1 id => 0", "STOCK.HOLDS slow => []", "exists k => 0"}
		c.script(slices.Repeat(round, 32)...)
	})
}

func TestAClientThatIsSlowToTakeItsRepliesIsNotRefused(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		const gets = 64
		large := strings.Repeat("v", command.MaxValueBytes)
		c := serve(t, &fake{values: map[string]string{"large": large}}, Config{Timeout: DefaultTimeout}).dial(t)
		c.send(slices.Repeat([]string{"GET large", "STOCK.HOLDS k"}, gets)...)
		time.Sleep(2 * DefaultTimeout)
		c.expect(slices.Repeat([]string{large, "[]"}, gets)...)
	})
}

func TestAPauseInALibrarysPipelineDoesNotHideItsWrite(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		const reads = 24
		c := serve(t, sluggish(DefaultTimeout/16), Config{Timeout: DefaultTimeout}).dial(t)
		c.script("CLIENT SETINFO LIB-NAME go-redis => OK")
		c.hurry()
		time.Sleep(50 * time.Millisecond)
		c.send(numbered("STOCK.HOLDS slow%d", reads)...)
		for range reads - 1 {
			c.reply()
		}
		c.expect("-TRYAGAIN")
	})
}

func TestAPipelineThatOnlyReadsIsSlowedAndNotRefused(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		const reads = 32
		c := serve(t, sluggish(DefaultTimeout/16), Config{Timeout: DefaultTimeout}).dial(t)
		c.hurry()
		time.Sleep(2 * timeout(DefaultTimeout).pause())
		c.script(append(numbered("STOCK.HOLDS slow%d => []", reads), "INCR n => -TRYAGAIN")...)
	})
}

func TestAReaderWaitsInAQueueForMemoryThatMovesUnlessItHasWritten(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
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
	})
}

func TestASharedConnectionThatKeepsItsSocketFullIsNeverLate(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		const callers, timeout = 16, 4 * time.Second
		c, set := serve(t, sluggish(2*time.Millisecond), Config{Timeout: timeout}).dial(t), "SET k "+strings.Repeat("v", 6<<10)
		for range callers {
			c.send("STOCK.HOLDS slow", set)
		}
		for began := time.Now(); time.Since(began) < timeout+timeout/8; {
			c.expect("[]", "OK")
			c.send("STOCK.HOLDS slow", set)
		}
	})
}

func TestASharedConnectionWhoseCallersAreSlowToServeIsNeverLate(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		const callers, timeout = 64, 4 * time.Second // a round of them takes a third of that
		c, set := serve(t, sluggish(20*time.Millisecond), Config{Timeout: timeout}).dial(t), "SET k "+strings.Repeat("v", 1500)
		for range callers {
			c.send("STOCK.HOLDS slow", set)
		}
		for began := time.Now(); time.Since(began) < 2*timeout; c.send("STOCK.HOLDS slow", set) {
			c.expect("[]", "OK")
		}
	})
}

func TestHowABacklogIsDated(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		const patience = DefaultTimeout / 3
		began := time.Now()
		var d deadlines
		pass := func(wait time.Duration) { d.now = d.now.Add(wait) }
		read := func(commands int) {
			d.received(32*commands, began, false, false)
			d.backlog.commands += commands
		}
		readFresh := func() { d.received(1, d.now, false, false) }
		runDry := func() { d.backlog.noteDry(d.now) }
		late := func() bool { return d.expired(d.dueFrom(d.backlog.since)) }
		for name, story := range map[string]func() bool{
			"a hurried one is late although it is served": func() bool {
				read(8 * maxPendingParts)
				pass(patience)
				d.served()
				return late()
			},
			"any other is not": func() bool {
				d.hurried = false
				read(8 * maxPendingParts)
				pass(DefaultTimeout)
				d.served()
				return !late()
			},
			"an overdue one stays so, across a dry moment, until there has been time to refuse all of it": func() bool {
				read(8 * maxPendingParts)
				pass(patience)
				late()
				runDry()
				pass(time.Millisecond)
				read(1)
				stays := late()
				pass(DefaultTimeout / 2)
				runDry()
				read(1)
				return stays && !late()
			},
			"one that had all been read does not count against the next": func() bool {
				read(maxPendingParts)
				runDry()
				pass(patience)
				late()
				readFresh()
				return !late()
			},
			"a connection that the node keeps up with is not taken for one pipeline": func() bool {
				for range 20 {
					runDry()
					pass(patience / 10)
					if d.received(2*fullSocketBytes, d.now, false, false); late() {
						return false
					}
				}
				return true
			},
			"a hurried one stays overdue, however long it takes to refuse": func() bool {
				read(1 << 20)
				pass(patience)
				late()
				pass(DefaultTimeout)
				read(1)
				readFresh()
				return late()
			},
			"a bulk load that has met an outage goes on after a while": func() bool {
				d.hurried = false
				read(8 * maxPendingParts)
				pass(DefaultTimeout)
				refused := late()
				pass(DefaultTimeout)
				read(1)
				return refused && !late()
			},
			"what follows a full socket is as old, until that has long had room": func() bool {
				read(16)
				pass(patience)
				read(maxPendingParts)
				readFresh()
				stays := late()
				pass(DefaultTimeout / 4)
				readFresh()
				return stays && !late()
			},
			"a wait for memory counts, and a slow sender's own time does not": func() bool {
				read(1)
				pass(patience / 2)
				runDry()
				pass(DefaultTimeout)
				d.received(1, d.now, true, false)
				early := late()
				pass(patience/2 + 1)
				return !early && late()
			},
		} {
			d = deadlines{timeout: timeout(DefaultTimeout), now: began, hurried: true, hurriedAt: began}
			runDry()
			if !story() {
				t.Errorf("it is untrue that %s", name)
			}
		}
	})
}

// A library may keep a repeat until its handshake is answered. So the connection stays open for that to come.
func TestAConnectionThatHasSleptIsReadUntilItsWritesAreRefusedAndThenClosed(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		s := serve(t, new(fake), Config{})
		slept := s.dial(t)
		slept.script("SET k v => OK")
		s.tick(5)
		slept.script("SET k v => OK")
		s.tick(6)
		time.Sleep(2500 * time.Millisecond)
		slept.script("PING => PONG", "EXISTS k => 1")
		slept.send("DEL k")
		rest, err := io.ReadAll(slept.r)
		if want := "-" + tryAgain + gate.FrozenReason + "\r\n"; string(rest) != want || err != nil {
			t.Errorf("the connection ended with %q, %v", rest, err)
		}
		s.dial(t).script("DEL k => 1")
	})
}

// Across a network, the rest of a pipeline comes a round trip after the node has made room for it. The socket is
// dry meanwhile, although it is the node that holds the pipeline up.
func TestAHurriedPipelineKeepsItsDeadlineWhileItsSocketRefills(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		const timeout, socketfuls = 4 * time.Second, 32 // they would take twice the timeout
		c := serve(t, sluggish(timeout/32), Config{Timeout: timeout}).dial(t)
		sets := numbered("SET k%d "+strings.Repeat("v", 2000), 30)
		socketful := slices.Concat([]string{"INCR n", "STOCK.HOLDS slow"}, sets, []string{"EXISTS slow"})
		unread := 0
		for range socketfuls {
			c.send(socketful...)
			// Once all but the last command has been answered, the node has emptied its socket.
			for unread += len(socketful); unread > 1; unread-- {
				if c.reply() == "-TRYAGAIN" {
					return
				}
			}
		}
		t.Error("each socketful had a deadline of its own")
	})
}

func TestTheNodesOwnDelayIsNotTakenForItsClientsPause(t *testing.T) {
	began := time.Now()
	d := deadlines{timeout: timeout(DefaultTimeout), now: began, hurried: true, hurriedAt: began}
	d.backlog.noteDry(began)
	d.now = began.Add(2 * d.timeout.pause())
	if d.received(32, began.Add(time.Millisecond), false, true); !d.hurried {
		t.Error("a write was forgotten because the command behind it was read late")
	}
}

// The client is a library that is slow to send one pipeline, and whose machine takes the small replies meanwhile.
func TestAWriteCountsForAsLongAsItsPipelineKeepsComing(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		const whole = 10 * time.Second
		f, given := timeouts()
		c := serve(t, f, Config{Timeout: whole}).dial(t)
		c.script("INCR n => 1")
		<-given
		for began := time.Now(); time.Since(began) < whole/2; time.Sleep(10 * time.Millisecond) {
			c.script("PING => PONG")
		}
		c.send("GET n")
		if has := <-given; has > timeout(whole).hurried() {
			t.Errorf("the pipeline's last read was given %v", has)
		}
	})
}

// The increment's reply would wait behind the read's for longer than its library does.
func TestAnIncrementIsNotBegunBehindAReadThatHasLonger(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		f := new(fake)
		held := f.hold(func(c *command.Call) bool { return c.Key == "slow" })
		c := serve(t, f, Config{Timeout: DefaultTimeout}).dial(t)
		c.send("GET slow")
		read := next(t, held)
		c.send("INCR n")
		time.Sleep(DefaultTimeout)
		f.finish(read)
		c.expect("nil", "-TRYAGAIN")
	})
}
