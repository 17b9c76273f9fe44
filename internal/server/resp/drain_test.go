package resp

import (
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
)

func TestAStoppingPortAnswersAllOfAPipelineThatHasWritten(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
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
	})
}

func TestAStoppingPortWaitsForThePipelineThatIsStillComing(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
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
		c.expect("1", "closed")
	})
}

func TestAStoppingPortWaitsForALongPipelineThatPausesBetweenCommands(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		s := serve(t, new(fake), Config{Timeout: time.Minute})
		c := s.dial(t)
		sent := time.Now()
		c.send(numbered("INCR n%d", 24)...) // one small segment
		c.expect(slices.Repeat([]string{"1"}, 24)...)
		if s.Drain(); time.Since(sent) < bulkPause || time.Since(sent) >= time.Minute {
			t.Errorf("it would have closed %v after the last of it came", time.Since(sent))
		}
	})
}

func TestAStoppingPortClosesIdleConnectionsWithoutWaitingForBusyOnes(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		f := new(fake)
		held := f.hold(func(c *command.Call) bool { return c.Key != "n" })
		s := serve(t, f, Config{Timeout: time.Hour})
		idle, busy := s.dial(t), s.dial(t)
		idle.script("INCR n => 1")
		busy.send("GET slow")
		read := next(t, held)
		var draining sync.WaitGroup
		draining.Go(s.Drain)
		idle.expect("closed")
		idle.send("INCR n") // it crosses the close

		busy.send("SET k v")
		f.finish(next(t, held))
		f.finish(read)
		busy.expect("nil", "OK", "closed")
		draining.Wait()
		if n := f.values["n"]; n != "1" {
			t.Errorf("a command that could not be answered was run: the count is %s", n)
		}
	})
}

// The client always has commands under way, as when many callers share its connection.
func TestAStoppingPortAnswersAllThatItRanForAClientThatIsNeverIdle(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		f := sluggish(5 * time.Millisecond)
		s := serve(t, f, Config{Timeout: DefaultTimeout})
		c, incr := s.dial(t), encode("INCR slow")
		c.Write(slices.Concat(incr, incr[:5]))
		var draining sync.WaitGroup
		answered := 0
		for reply := c.reply(); reply != "closed"; reply = c.reply() {
			if answered++; reply != strconv.Itoa(answered) {
				t.Fatalf("reply %d is %s", answered, reply)
			}
			if answered == 1 {
				draining.Go(s.Drain)
			}
			c.Write(slices.Concat(incr[5:], incr[:5]))
		}
		c.Close()
		draining.Wait()
		if ran := f.values["slow"]; ran != strconv.Itoa(answered) || answered < 10 {
			t.Errorf("%s commands ran, and %d were answered", ran, answered)
		}
	})
}

// A library sends all of a pipeline again unless it has every reply. This one sends pipeline after pipeline, each in
// pieces with a short pause between them, as on a slow link.
func TestAStoppingPortClosesBetweenTwoPipelines(t *testing.T) {
	t.Parallel()
	const pieces, pause = 20, 10 * time.Millisecond
	for name, commands := range map[string]int{"command by command": 1, "in full segments": 64} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			inVirtualTime(t, func(t *testing.T) {
				f := new(fake)
				s := serve(t, f, Config{Timeout: DefaultTimeout})
				c := s.dial(t)
				c.hurry()
				var draining sync.WaitGroup
				draining.Go(s.Drain)
				answered := 1
				sendPipeline := func() (whole bool) {
					for range pieces {
						c.send(slices.Repeat([]string{"INCR n"}, commands)...)
						time.Sleep(pause)
					}
					for i := range pieces * commands {
						if c.reply() != strconv.Itoa(answered+i+1) {
							return false
						}
					}
					return true
				}
				for sendPipeline() {
					answered += pieces * commands
				}
				draining.Wait()
				if ran := f.value("n"); ran != strconv.Itoa(answered) || answered == 1 {
					t.Errorf("%s commands ran, and %d were in pipelines that were answered in full", ran, answered)
				}
			})
		})
	}
}

func TestAStoppingPortAwaitsAPauseWhileItKeepsTheLastReplies(t *testing.T) {
	began := time.Now()
	lastInput := began.Add(DefaultTimeout)
	for silent, wantQuit := range map[time.Duration]bool{0: false, shortPause - 1: false, shortPause: true} {
		c := &conn{drainingSince: began, resendHarms: true, out: []byte(":1\r\n")}
		p := &c.pipeline
		p.timeout, p.hurried, p.now = timeout(DefaultTimeout), true, lastInput.Add(silent)
		p.backlog = backlog{since: began, dryAt: lastInput}
		p.silence = silence{since: lastInput, until: p.now}
		if !c.keepsLastReplies() {
			t.Fatal("a connection that has been busy for a whole timeout of draining is sent its replies")
		}
		if quit := c.silentUntil(c.expectsInputUntil()); quit != wantQuit {
			t.Errorf("after a silence of %v, the pipeline counts as ended: %v", silent, quit)
		}
	}
}
