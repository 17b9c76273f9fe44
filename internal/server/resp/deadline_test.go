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

	"github.com/larchkv/larch/internal/base/budget"
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/network/gate"
	"github.com/larchkv/larch/internal/server/reactor"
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
			"after a slowed read": {ample, slices.Concat([]string{"STOCK.HOLDS slow"}, numbered("GET down%d", 8)), "-TRYAGAIN"},
			"one key":             {ample, slices.Repeat([]string{"INCR down", "GET down"}, 8), "-TRYAGAIN"},
			"gets of one key":     {ample, append(slices.Repeat([]string{"GET down"}, 24), "SET well v"), "OK"},
			"gets of many keys":   {ample, append(numbered("GET down%d", 24), "GET none"), "nil"},
			"memory for a value":  {starved, []string{"SET k " + large, "PING"}, "PONG"},
			"memory for a reply":  {starved, []string{"GET large"}, "-TRYAGAIN"},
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

// What follows the first calls lies in the node's socket until those have used up its time.
func TestWhatWaitedInTheSocketGetsNoSecondDeadline(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		const commands, timeout = maxPendingParts + 1000, 2 * time.Second
		var first sync.Once
		var due time.Time
		var tried atomic.Int64
		f := sluggish(0)
		down := f.divert
		f.divert = func(c *command.Call) bool {
			first.Do(func() { due = time.Now().Add(c.Timeout) })
			if !time.Now().Before(due) && c.Timeout > timeout/2 {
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

// The node stands still for longer than the timeout, while a pipeline lies in its socket.
func TestTheWaitInAPausedNodesSocketCountsTowardsTheDeadline(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		const writes = 100
		wake := make(chan struct{})
		s := listen(t, Config{Timeout: DefaultTimeout}, slowclient.DefaultTimeout, func(*reactor.Conn) { <-wake })
		s.open(new(fake))
		c := s.dial(t)
		c.send(slices.Repeat([]string{"INCR n"}, writes)...)
		time.Sleep(DefaultTimeout + DefaultTimeout/8)
		close(wake)
		c.expect(slices.Repeat([]string{"-TRYAGAIN"}, writes)...)
		c.script("INCR n => 1") // none was applied, and their age does not count against the next
	})
}

// The values are small enough to be at the node together, and too large for a connection's allowance.
func TestValuesThatWaitForMemoryTogetherShareOneDeadline(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		const sets = 3
		memory, giveBack := usedUpBudget()
		defer giveBack()
		defer memory.Requests.Ask(memory.Requests.Limit(), nil).Release()
		c, began := serve(t, new(fake), Config{Timeout: DefaultTimeout, Budget: memory}).dial(t), time.Now()
		c.send(numbered("SET k%d "+largeValue[:2*allowanceBytes], sets)...)
		c.expect(slices.Repeat([]string{"-TRYAGAIN"}, sets)...)
		if took := time.Since(began); took > DefaultTimeout+DefaultTimeout/8 {
			t.Errorf("the last was refused after %v", took)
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

// The listings take twice the timeout.
func TestALongPipelineIsSlowedAndNotRefusedWhateverItWrites(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		c := serve(t, sluggish(DefaultTimeout/16), Config{Timeout: DefaultTimeout}).dial(t)
		var script []string
		for i := range 32 {
			script = append(script, "GET k => nil", "SET k v NX => OK", "STOCK.ADD s 1 id => 0", "STOCK.HOLDS slow => []",
				fmt.Sprint("INCR n => ", i+1), "DEL k => 1")
		}
		c.script(script...)
	})
}

// The pipeline stops in the middle of a command, and no virtual time passes before the earlier ones are answered.
func TestAPipelineIsBegunAsItArrives(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		const sets = 600
		c, began := serve(t, new(fake), Config{Timeout: DefaultTimeout}).dial(t), time.Now()
		pipeline := encode(append(numbered("SET k%d "+strings.Repeat("v", 1000), sets), "INCR n", "PING")...)
		c.Write(pipeline[:len(pipeline)-3])
		c.expect(append(slices.Repeat([]string{"OK"}, sets), "1")...)
		if took := time.Since(began); took > 5*time.Millisecond {
			t.Errorf("it took %v", took)
		}
	})
}

// The load comes in pieces, with pauses that are longer than the timeout.
func TestASlowLoadThatEndsWithAHalfCloseIsServed(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		const increments = 20_000
		c := serve(t, new(fake), Config{Timeout: DefaultTimeout}).dial(t)
		for piece := range slices.Chunk(encode(slices.Repeat([]string{"INCR n"}, increments)...), 100_001) {
			c.Write(piece)
			time.Sleep(DefaultTimeout + time.Second)
		}
		c.socket.CloseWrite()
		for i := range increments {
			c.expect(fmt.Sprint(i + 1))
		}
		c.expect("closed")
	})
}

// The first run is interrupted while it waits for a reply. The port must not take the second for a copy.
func TestAPipelineThatIsRunAgainIsServed(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		s := serve(t, sluggish(time.Second), Config{Timeout: DefaultTimeout})
		interrupted := s.dial(t)
		interrupted.send("SET k v", "SET slow v")
		time.Sleep(900 * time.Millisecond)
		interrupted.Close()
		s.dial(t).script("SET k v => OK", "SET slow v => OK")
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

func TestAReaderWaitsInAQueueForMemoryThatMoves(t *testing.T) {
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
		writer.expect("1", large)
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
