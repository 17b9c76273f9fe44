package resp

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
)

func ops(c *command.Call) (all []command.Op) {
	for _, cmd := range c.Commands {
		all = append(all, cmd.Op)
	}
	return all
}

func TestKeysRunConcurrentlyAndAHotOneInRuns(t *testing.T) {
	f := new(fake)
	held := f.hold(func(*command.Call) bool { return true })
	c := serve(t, f, Config{}).dial(t)
	c.send("INCR hot")
	first := next(t, held)
	c.send("INCR hot", "EXISTS hot", "INCR hot", "GET hot", "EXISTS hot", "GET hot", "INCR hot", "INCR cold")
	if cold := next(t, held); cold.Key != "cold" {
		t.Fatalf("a second call went out for %q", cold.Key)
	} else {
		f.finish(cold)
	}
	f.finish(first)
	for _, want := range [][]command.Op{{command.Incr, command.Exists, command.Incr, command.Get, command.Exists}, {command.Incr}} {
		call := next(t, held)
		if fmt.Sprint(ops(call)) != fmt.Sprint(want) {
			t.Errorf("the request holds %v, want %v", ops(call), want)
		}
		f.finish(call)
	}
	c.expect("1", "2", "1", "3", "3", "1", "3", "4", "1")
}

func TestNothingOvertakesAnUnknownWrite(t *testing.T) {
	for _, ending := range []command.Status{command.Done, command.Stale} {
		f := new(fake)
		held := f.hold(func(c *command.Call) bool { return c.Commands[0].Value == "doubtful" || c.Key == "marker" })
		c := serve(t, f, Config{}).dial(t)
		c.send("SET k doubtful")
		call := next(t, held)
		c.send("SET k queued", "SET marker 1")
		f.finish(next(t, held)) // so the second write has been read, and waits behind the first
		call.Nonce, call.Resent = command.Nonce{Sender: 1, Serial: 1}, true
		sent := fmt.Sprint(call.Request)
		call.Finish(command.Unknown)
		if got := c.reply() + c.reply() + c.reply(); got != "-UNKNOWN-TRYAGAINOK" {
			t.Fatalf("got %s", got)
		}

		for _, status := range []command.Status{command.Unknown, command.Overloaded, ending} {
			call = next(t, held)
			if fmt.Sprint(call.Request) != sent {
				t.Fatalf("submitted again as %v; it was %v", call.Request, sent)
			}
			c.script("SET k later => -TRYAGAIN", "MGET j k => -TRYAGAIN", "RANGE a z => -TRYAGAIN", "STOCK.HOLDS k => -TRYAGAIN",
				"RANGE a k => []", "SET x 1 => OK")
			call.Finish(status)
		}
		eventually(t, "the key takes commands", func() bool {
			c.send("SET k later")
			return c.reply() == "OK"
		})
	}
}

func TestWritesInOneRequestShareItsUnknownOutcome(t *testing.T) {
	f := new(fake)
	held := f.hold(func(*command.Call) bool { return true })
	c := serve(t, f, Config{}).dial(t)
	c.send("SET k 1")
	first := next(t, held)
	c.send("SET k 2", "SET k 3", "SET marker 1")
	f.finish(next(t, held))
	f.finish(first)
	next(t, held).Finish(command.Unknown)
	c.expect("OK", "-UNKNOWN", "-UNKNOWN", "OK")
	if again := next(t, held); len(again.Commands) != 2 {
		t.Errorf("submitted again as %v", again.Request)
	}
	c.script("SET k 4 => -TRYAGAIN")
}

// Whatever order calls finish in, the replies must be those of a server that runs commands one by one.
func TestPipelineEqualsOneAtATime(t *testing.T) {
	shuffling := new(fake)
	shuffling.divert = func(c *command.Call) bool {
		time.AfterFunc(rand.N(200*time.Microsecond), func() { shuffling.finish(c) })
		return true
	}
	forms := []string{"INCR K", "INCR K", "GET K", "GET K", "EXISTS K K", "MGET K K K", "DEL K K", "SET K 5 NX", "PING"}
	commands := make([]string, 2*maxPendingParts)
	for i := range commands {
		commands[i] = forms[rand.N(len(forms))]
		if i%1000 == 999 {
			commands[i] = `RANGE K ""`
		}
		for strings.Contains(commands[i], "K") {
			commands[i] = strings.Replace(commands[i], "K", fmt.Sprint("k", rand.N(1+rand.N(30))), 1)
		}
	}
	pipelined, serial := serve(t, shuffling, Config{Timeout: time.Hour}).dial(t), serve(t, new(fake), Config{}).dial(t)
	pipelined.send(commands...)
	for i, line := range commands {
		serial.send(line)
		if got, want := pipelined.reply(), serial.reply(); got != want {
			t.Fatalf("command %d, %s: got %s, want %s", i, line, got, want)
		}
	}
}

func TestRunsStayWithinARequestsLimits(t *testing.T) {
	c := serve(t, new(fake), Config{}).dial(t) // the fake validates
	big := strings.Repeat("v", command.MaxValueBytes)
	lines := []string{"SET k " + big + " => OK"}
	for range 5 {
		lines = append(lines, "SET k "+big+" IFEQ "+big+" => OK")
	}
	for i := range 3 * command.MaxCommands {
		lines = append(lines, fmt.Sprint("INCR n => ", i+1))
	}
	c.script(lines...)
}

func TestABriefReadSharesTheRequestOfALaterWrite(t *testing.T) {
	f := new(fake)
	held := f.hold(func(*command.Call) bool { return true })
	c := serve(t, f, Config{}).dial(t)
	c.send("INCR k")
	first := next(t, held)
	c.send("EXISTS k", "DEL k", "EXISTS k", "INCR marker")
	f.finish(next(t, held))
	f.finish(first)
	call := next(t, held)
	if want := []command.Op{command.Exists, command.Del, command.Exists}; fmt.Sprint(ops(call)) != fmt.Sprint(want) {
		t.Fatalf("the request holds %v, want %v", ops(call), want)
	}
	call.Finish(command.Unknown)
	c.expect("1", "-TRYAGAIN", "-UNKNOWN", "-TRYAGAIN", "1")
	next(t, held) // the write is still in doubt
	c.script("INCR k => -TRYAGAIN")
}
