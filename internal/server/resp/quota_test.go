package resp

import (
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/budget"
	"github.com/larchkv/larch/internal/base/command"
)

// tinyNodeBytes leaves a MiB to spare, a MiB for large replies, and half of one for large requests.
const tinyNodeBytes = 16 << 20

// Values of every size are written and read back in one pipeline, so most reads are first given the wrong reply size limit.
func TestWaitingForMemoryKeepsOrderAndDropsNobody(t *testing.T) {
	slow, memory := new(fake), budget.New(tinyNodeBytes)
	slow.divert = func(c *command.Call) bool {
		if replyBytes := c.MaxReplyBytes(); replyBytes > allowanceBytes+memory.Used() || memory.Used() > memory.Limit() {
			t.Errorf("%d bytes of reply were allowed while %d were claimed", replyBytes, memory.Used())
		}
		time.AfterFunc(rand.N(time.Millisecond), func() { slow.finish(c) })
		return true
	}
	s := serve(t, slow, Config{Budget: memory, MaxAnswerBytes: 1 << 20})
	var clients sync.WaitGroup
	for client := range 24 {
		c, values := s.dial(t), map[string]string{}
		var commands, replies []string
		key := func(i int) string { return fmt.Sprintf("%02d/%d", client, i%3) }
		for i := range 80 {
			k := key(rand.N(3))
			command, reply := "GET "+k, values[k]
			switch choice := rand.N(6); {
			case i < 3 || choice == 0:
				k = key(i)
				values[k] = fmt.Sprint(i, strings.Repeat("v", 1<<rand.N(19)))
				command, reply = "SET "+k+" "+values[k], "OK"
			case choice == 1:
				command, reply = "MGET "+k+" "+key(0)+" "+k, fmt.Sprintf("[%s %s %[1]s]", values[k], values[key(0)])
			case choice == 2:
				command, reply = "RANGE "+k+" "+k+"z", fmt.Sprintf("[[%s %s]]", k, values[k])
			}
			commands, replies = append(commands, command), append(replies, reply)
		}
		go c.Write(encode(commands...))
		clients.Go(func() {
			for i, want := range replies {
				if got := c.reply(); got != want {
					t.Errorf("%.30s was answered %.30q, not %.30q", commands[i], got, want)
					return
				}
			}
		})
	}
	clients.Wait()
}

func TestAnAnswerHasALimit(t *testing.T) {
	c := serve(t, new(fake), Config{MaxAnswerBytes: 1 << 20}).dial(t)
	value := strings.Repeat("v", 400<<10)
	c.script("SET a "+value+" => OK", "SET b "+value+" => OK", "SET c "+value+" => OK")
	c.script("MGET a b c => -ERR", "MGET a a a => -ERR", "RANGE a z => -ERR", "GET c => "+value, "MGET a b c => -ERR")
}

func TestThoseWhoStallMakeWayAndASlowReaderDoesNot(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		const gets = 12
		memory := budget.New(tinyNodeBytes)
		s := serveImpatiently(t, new(fake), Config{Budget: memory}, 6*time.Second)
		value := strings.Repeat("v", command.MaxValueBytes)
		set, flood := encode("SET big "+value), encode(slices.Repeat([]string{"GET big"}, gets)...)
		slow, prompt := s.dial(t), s.dial(t)
		prompt.script("SET big " + value + " => OK")
		s.dial(t).Write(flood)
		s.dial(t).Write(set[:len(set)/16])
		slow.Write(flood)
		eventually(t, "somebody is waiting", memory.Contended)

		var reader sync.WaitGroup
		defer reader.Wait()
		reader.Go(func() {
			for range gets * 8 {
				if _, err := io.CopyN(io.Discard, slow, command.MaxValueBytes/8); err != nil {
					t.Error("the slow reader was dropped:", err)
					return
				}
				time.Sleep(25 * time.Millisecond)
			}
		})
		prompt.script("SET other "+value+" => OK", "GET other => "+value)
	})
}

func TestReadsThatFindALeaderOverloadedGoAgain(t *testing.T) {
	var copies atomic.Int64
	busy := new(fake)
	busy.divert = func(c *command.Call) bool {
		refuse := c.Key == "never" || !c.Writes() && copies.Add(1) < 3
		if refuse {
			c.Finish(command.Overloaded)
		}
		return refuse
	}
	serve(t, busy, Config{}).dial(t).script("GET a => nil", "GET never => -TRYAGAIN")
}

func heap() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // the second empties the pools
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func TestWaitingCommandsKeepNoMoreThanTheyHaveClaimed(t *testing.T) {
	padding := strings.Repeat("0", 1<<19)
	for name, test := range map[string]struct {
		input []byte
		times int
	}{
		"a key that is too long":     {encode("GET " + padding), 32},
		"a padded number":            {encode("INCRBY n " + padding + "1"), 32},
		"blank lines between":        {append(encode("SET stuck v"), strings.Repeat("\n", chunkBytes)...), 2000},
		"a value in a large message": {encode("GET shared"), 32},
	} {
		t.Run(name, func(t *testing.T) {
			f, held, memory := new(fake), make(chan *command.Call, 2), budget.New(budget.AmpleBytes)
			f.divert = func(c *command.Call) bool {
				switch c.Key {
				case "first", "stuck", "last":
					held <- c
				case "shared":
					c.Results = append(c.Results[:0], command.Result{Found: true, Value: strings.Repeat("v", 1<<20)[:10]})
					c.Finish(command.Done)
				default:
					return false
				}
				return true
			}
			// The commands must be waiting when the heap is measured, so none may run out of time.
			c := serve(t, f, Config{Budget: memory, Timeout: time.Hour}).dial(t)
			c.send("INCR first", "INCR stuck")
			calls := []*command.Call{next(t, held), next(t, held)}
			before := heap()
			for range test.times {
				c.Write(test.input)
				if test.times < 100 {
					time.Sleep(2 * time.Millisecond) // so that each has a call of its own
				}
			}
			c.send("INCR last")
			calls = append(calls, <-held) // however long this machine takes to read the input
			if kept := heap() - before; kept > memory.Used()+1<<20 {
				t.Errorf("%d KiB are kept, and %d claimed", kept>>10, memory.Used()>>10)
			}
			for _, call := range calls {
				call.Finish(command.Unavailable)
			}
		})
	}
}

func TestAnIdleConnectionKeepsLittleOfAWidePipeline(t *testing.T) {
	const connections = 16
	s, wide := serve(t, new(fake), Config{}), []byte("EXISTS")
	for i := range maxArguments - 1 {
		wide = fmt.Append(wide, " ", i)
	}
	before := heap()
	for range connections {
		c := s.dial(t)
		c.script(string(wide) + " => 0")
		c.script("PING => PONG")
	}
	if kept := (heap() - before) / connections; kept > 64<<10 {
		t.Errorf("each keeps %d KiB that no budget counts", kept>>10)
	}
}
