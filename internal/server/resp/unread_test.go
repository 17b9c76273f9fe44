package resp

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/budget"
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/server/slowclient"
)

// In these tests the client is like most libraries: it reads nothing until it has sent its whole pipeline. Both the
// replies and the commands behind them are more than the sockets hold.

var largeValue = strings.Repeat("v", command.MaxValueBytes)

// largeGets have more replies than the sockets hold.
var largeGets = slices.Repeat([]string{"GET large"}, 12)

// dialNodeWithLargeValue returns a client with a small buffer for sending, and the store behind its node.
func dialNodeWithLargeValue(t *testing.T, memory *budget.Budget) (*rawClient, *fake, testServer) {
	f := &fake{values: map[string]string{"large": largeValue}}
	s := serve(t, f, Config{Timeout: DefaultTimeout, Budget: memory})
	c := s.dial(t)
	c.socket.SetWriteBuffer(128 << 10)
	return c, f, s
}

// usedUpBudget leaves a connection nothing but its allowance, and its turns in the pools.
func usedUpBudget() (_ *budget.Budget, giveBack func()) {
	memory := budget.New(tinyNodeBytes)
	others := memory.TryPool.Open(0)
	others.Force(tinyNodeBytes)
	return memory, others.Close
}

func (c *rawClient) sendAll(commands ...[]string) {
	c.t.Helper()
	if _, err := c.Write(encode(slices.Concat(commands...)...)); err != nil {
		c.t.Fatal("the pipeline could not be sent:", err)
	}
}

func paddedSets(n int) []string { return numbered("SET k%d "+largeValue[:2<<10], n) }

// expectSets reads the replies to paddedSets, checks each against the store, and returns how many are refusals.
func (c *rawClient) expectSets(f *fake, n int) (refused int) {
	c.t.Helper()
	for i := range n {
		reply, _ := c.r.ReadString('\n')
		switch applied := f.value(fmt.Sprint("k", i)) != ""; {
		case applied && reply == "+OK\r\n":
		case !applied && reply == "-"+tryAgain+repliesUnread+"\r\n":
			refused++
		default:
			c.t.Fatalf("SET %d was answered %q; it was applied: %v", i, reply, applied)
		}
	}
	return refused
}

func TestAPipelineIsServedWholeThoughItsRepliesFindNoRoom(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		const gets, sets = 2 * maxUnwrittenBytes / command.MaxValueBytes, 8000
		c, f, _ := dialNodeWithLargeValue(t, budget.New(budget.AmpleBytes))
		c.sendAll(slices.Repeat([]string{"GET large"}, gets), paddedSets(sets), []string{"SET k " + largeValue})
		time.Sleep(4 * DefaultTimeout)
		c.expect(slices.Repeat([]string{largeValue}, gets)...)
		if refused := c.expectSets(f, sets); refused > 0 {
			t.Errorf("%d commands were refused", refused)
		}
		c.expect("OK")
	})
}

// The socket is full throughout, and the commands take several timeouts to serve. Their replies fit in memory.
func TestAPipelineThatIsStillBeingServedIsNotTakenForJammed(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		const listings = 40_000
		f := sluggish(time.Millisecond)
		f.values = map[string]string{"large": largeValue}
		c := serve(t, f, Config{Timeout: DefaultTimeout, Budget: budget.New(32 * maxPendingBytes)}).dial(t)
		c.socket.SetWriteBuffer(128 << 10)
		c.socket.SetReadBuffer(128 << 10)
		c.sendAll(largeGets[:8], slices.Repeat([]string{"STOCK.HOLDS slow" + largeValue[:1000]}, listings))
		c.expect(slices.Repeat([]string{largeValue}, 8)...)
		c.expect(slices.Repeat([]string{"[]"}, listings)...)
	})
}

// The client pauses as it sends, and takes far longer in all than a stalled one is given.
func TestAPipelineThatMemoryCannotHoldIsReadToItsEndAndToldSo(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		const sets = 8000
		memory, giveBack := usedUpBudget()
		defer giveBack()
		c, f, _ := dialNodeWithLargeValue(t, memory)
		c.sendAll(largeGets)
		for piece := range slices.Chunk(paddedSets(sets), sets/10) {
			c.sendAll(piece)
			time.Sleep(slowclient.DefaultTimeout / 3)
		}
		c.sendAll([]string{"SET k " + largeValue, "ECHO end"})
		if used := memory.Used() - tinyNodeBytes; used > 2*command.MaxValueBytes {
			t.Errorf("the connection holds %d bytes", used)
		}
		for range largeGets {
			if got := c.reply(); got != largeValue && got != "-TRYAGAIN" {
				t.Fatalf("a GET was answered %.20q", got)
			}
		}
		if refused := c.expectSets(f, sets); refused == 0 {
			t.Error("nothing was refused, so the connection was never jammed")
		}
		c.expect("-TRYAGAIN", "end") // redis-cli --pipe ends with an ECHO, and waits for its reply
		c.script("SET k v => OK")
	})
}

func TestAJammedConnectionGivesEachChangeOfItsSessionItsOwnReply(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		const sets = 8000
		memory, giveBack := usedUpBudget()
		defer giveBack()
		c, f, _ := dialNodeWithLargeValue(t, memory)
		c.sendAll(largeGets, []string{"AUTH anything", "CLIENT SETNAME late", "MULTI", "SET n 1", "EXEC", "HELLO 3"}, paddedSets(sets))
		for range largeGets {
			c.reply()
		}
		if c.expect("OK", "OK", "OK", "-TRYAGAIN", "-EXECABORT"); !strings.HasPrefix(c.reply(), "[server larch") {
			t.Error("HELLO did not get its own reply")
		}
		c.expectSets(f, sets)
		c.script("CLIENT GETNAME => late", "GET n => null")
	})
}

func TestAJammedConnectionThatHasNoMemoryForWhatItOwesIsToldSoAndClosed(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		memory, giveBack := usedUpBudget()
		defer giveBack()
		c, f, _ := dialNodeWithLargeValue(t, memory)
		c.sendAll(largeGets, slices.Repeat([]string{"MULTI", "EXEC"}, 1000), paddedSets(8000))
		replies, err := io.ReadAll(c.r)
		if err != nil || !bytes.HasSuffix(replies, lastWords) || len(f.values) > 1 {
			t.Errorf("it ended with %q, %v, and %d keys were set", replies[max(0, len(replies)-200):], err, len(f.values)-1)
		}
	})
}

func TestWhatFollowsAQuitJamsNoPipeline(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		c, _, _ := dialNodeWithLargeValue(t, budget.New(budget.AmpleBytes))
		c.sendAll(largeGets, []string{"QUIT"}, paddedSets(8000))
		c.expect(append(slices.Repeat([]string{largeValue}, len(largeGets)), "OK", "closed")...)
	})
}

// A repeat must not look new because it waited in the spool.
func TestASpooledWriteKeepsItsStamp(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		const gets = 2 * maxUnwrittenBytes / command.MaxValueBytes
		c, f, s := dialNodeWithLargeValue(t, budget.New(budget.AmpleBytes))
		held := f.hold(func(call *command.Call) bool { return call.Key == "timed" })
		c.sendAll(slices.Repeat([]string{"GET large"}, gets), paddedSets(100), []string{"STOCK.ADD timed 1 id"})
		time.Sleep(time.Second)
		s.tick(1)
		time.Sleep(time.Second)
		c.sendAll(paddedSets(100))
		c.expect(slices.Repeat([]string{largeValue}, gets)...)
		call := next(t, held)
		if call.Stamp != ticks.First {
			t.Errorf("it has the stamp %v, from after it was sent", call.Stamp)
		}
		f.finish(call)
	})
}
