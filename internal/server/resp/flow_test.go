package resp

import (
	"bufio"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
)

// refusedFlow returns a client whose pipeline has been too slow, and the rest of the command within which it stopped.
func refusedFlow(t *testing.T) (c *rawClient, rest []byte) {
	c, echo := serve(t, new(fake), Config{Timeout: time.Second}).dial(t), strings.Repeat("v", 2*segmentBytes)
	pipeline := encode("ECHO "+echo, "INCR n", "INCR n")
	c.Write(pipeline[:len(pipeline)-3])
	c.expect(echo, "-TRYAGAIN")
	return c, pipeline[len(pipeline)-3:]
}

// A flood of refusals would keep redis-cli --pipe busy for minutes. A slow machine only lowers the rate.
func TestARefusedLoadIsNotFlooded(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		const increments, mostBytesPerSecond = 100_000, 10e6
		c, rest := refusedFlow(t)
		load := slices.Concat(rest, slices.Repeat(encode("INCR n"), increments))
		began, bytes, replies := time.Now(), 0, bufio.NewReader(c.socket)
		go c.Write(load)
		for range 1 + increments {
			reply, err := replies.ReadSlice('\n')
			if bytes += len(reply); err != nil {
				t.Fatal(err)
			}
		}
		if rate := float64(bytes) / time.Since(began).Seconds(); rate > mostBytesPerSecond {
			t.Errorf("the refusals came at %.0f MB a second", rate/1e6)
		}
	})
}

// To be slowed may make its library send it again.
func TestAFlowIsEitherSlowedOrHasPlainWritesApplied(t *testing.T) {
	t.Parallel()
	for earlier, note := range map[string]func(*pipeline){
		"nothing": func(*pipeline) {},
		"INCR":    func(p *pipeline) { p.hurried = true },
		"SET":     func(p *pipeline) { p.overwrites.note(p.now) },
	} {
		c := new(conn)
		p := &c.pipeline
		p.now, p.flow = time.Now(), flow{long: true, awaited: time.Hour}
		note(p)
		offer := func(op command.Op) (mayEnter bool) {
			c.next = new(task)
			c.next.add("k", command.Command{Op: op})
			mayEnter, _ = c.awaitRestOfPipeline()
			return mayEnter
		}
		for range refusalsInBurst {
			offer(command.Incr)
		}
		slowed := !offer(command.Incr)
		p.now = p.now.Add(burstPeriod)
		if refused := offer(command.Set) && !c.next.writes(); slowed != (earlier == "nothing") || refused != slowed {
			t.Errorf("after %s, the flow is slowed: %v; its SET is refused: %v", earlier, slowed, refused)
		}
	}
}

// Together the requests take longer to come than one pipeline may.
func TestSlowRequestsThatWereAwaitedAreNotOneSlowPipeline(t *testing.T) {
	t.Parallel()
	for commandsEach, tooSlow := range map[int]bool{1: false, awaitedCommands: false, 500: true} {
		for _, allAnswered := range []bool{true, false} {
			d := deadlines{timeout: timeout(DefaultTimeout), now: time.Now()}
			piece := func(after time.Duration, midCommand bool) {
				d.now = d.now.Add(after)
				d.followFlow(32<<10, d.now, allAnswered)
				d.silence.interrupt(d.now)
				d.backlog.dryAt = d.now
				d.flow.noteDry(midCommand)
			}
			for range 200 {
				piece(time.Millisecond, true)
				piece(25*time.Millisecond, false)
				d.flow.commands += commandsEach
			}
			if got := d.flow.awaited >= DefaultTimeout; got != (tooSlow || !allAnswered) {
				t.Errorf("requests of %d commands, answered %v, count as a wait of %v", commandsEach, allAnswered, d.flow.awaited)
			}
		}
	}
}
