package resp

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/budget"
	"github.com/larchkv/larch/internal/base/command"
)

func TestANodeThatHasNotJoinedAnswersOnlyWhatItIsAsked(t *testing.T) {
	s := serveUnopened(t, Config{})
	c := s.dial(t)
	c.socket.timeout = 200 * time.Millisecond
	c.expect("timeout")
	c.socket.timeout = testTimeout
	c.script("AUTH token => -TRYAGAIN", "INCR a => -TRYAGAIN", "RANGE a b => -TRYAGAIN")
	s.open(new(fake))
	c.script("INCR a => 1")
}

// Each command is followed by an ECHO of its number, so a reply too many or too few shows at once.
func TestEachCommandGetsOneReplyWhateverGoesWrong(t *testing.T) {
	erratic := new(fake)
	failures := []command.Status{command.Unknown, command.Overloaded, command.Unavailable, command.Stale, command.DiskFull}
	erratic.divert = func(c *command.Call) bool {
		time.AfterFunc(rand.N(time.Millisecond), func() {
			if rand.N(4) == 0 {
				c.Finish(failures[rand.N(len(failures))])
			} else {
				erratic.finish(c)
			}
		})
		return true
	}
	s := serveImpatiently(t, erratic, Config{Budget: budget.New(8 << 20), Timeout: time.Hour}, 100*time.Millisecond)
	var clients sync.WaitGroup
	var answered atomic.Int64
	for range 16 {
		clients.Go(func() {
			for answered.Load() < 50_000 && !t.Failed() {
				answered.Add(int64(converse(t, s.dial(t))))
			}
		})
	}
	clients.Wait()
}

// converse sends a pipeline that may end badly, and returns how many of its commands were answered.
func converse(t *testing.T, c *rawClient) int {
	defer c.Close()
	forms := []string{
		"INCR k%d", "GET k%d", "MGET k%d k1 k2", "DEL k%d k3", "RANGE k%d z LIMIT 3", "STOCK.RESERVE k%d h 1 1", "NONSENSE %d",
		"SET k%d", "SET k%d " + strings.Repeat("v", 20<<10),
	}
	commands := 1 + rand.N(200)
	var input []byte
	for i := range commands {
		input = append(input, encode(fmt.Sprintf(forms[rand.N(len(forms))], rand.N(20)), fmt.Sprint("ECHO ", i))...)
	}
	endings := [][2]string{{"", "closed"}, {"QUIT\r\nPING\r\n", "OK"}, {"*1\r\n$-5\r\n", "-ERR"}, {"*2\r\n$3\r\nGET\r\n", "closed"}}
	ending := endings[rand.N(len(endings))]
	go func() {
		c.Write(append(input, ending[0]...))
		if ending[0] == "" {
			c.socket.CloseWrite()
		}
	}()
	// With so short a timeout the server may close at any point, with or without an error first.
	over := func(reply string) bool { return reply == "closed" || reply == "-ERR" && c.reply() == "closed" }
	for i := range commands {
		if rand.N(1000) == 0 {
			return i // and leave the rest unread
		}
		c.reply()
		if echo := c.reply(); echo != fmt.Sprint(i) {
			if !over(echo) {
				t.Errorf("ECHO %d was answered %.40q", i, echo)
			}
			return i
		}
	}
	if last := c.reply(); last == ending[1] && c.reply() != "closed" || last != ending[1] && !over(last) {
		t.Errorf("after %q came %.40q, and not the end", ending[0], last)
	}
	return commands
}
