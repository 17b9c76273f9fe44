package resp

import (
	"errors"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/larchkv/larch/internal/base/budget"
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/harness/knownissue"
	"github.com/larchkv/larch/internal/network/poller"
	"github.com/larchkv/larch/internal/server/reactor"
	"github.com/larchkv/larch/internal/server/slowclient"
	"github.com/larchkv/larch/internal/sys/rawconn"
)

func (f *fake) value(key string) string {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.values[key]
}

// abandon sends the beginning of a long pipeline, as a library does that then runs out of time.
func (s testServer) abandon(t *testing.T, first string) {
	c, pipeline := s.dial(t), encode(append([]string{first}, numbered("SET k%d v", 400)...)...)
	c.Write(pipeline[:len(pipeline)-3])
	c.socket.CloseWrite()
	for reply := ""; reply != "closed"; reply = c.reply() {
		if reply == "timeout" {
			t.Fatal("the connection was not closed")
		}
	}
}

func TestAnIncrementIsNotAppliedIfItsPipelineIsAbandoned(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		f := new(fake)
		s := serve(t, f, Config{Timeout: time.Hour})
		for _, first := range []string{"INCR n", "DECRBY n 2", "SET n 1 NX"} {
			if s.abandon(t, first); f.value("n") != "" {
				t.Fatalf("%s was applied, and its library will send it again", first)
			}
		}
	})
}

func TestAnIncrementIsAppliedOnceItsPipelineHasCome(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		const rounds = 300
		c := serve(t, new(fake), Config{Timeout: time.Hour}).dial(t)
		var commands, replies []string
		for i := range rounds {
			value := strings.Repeat(strconv.Itoa(i%10), 1+100*i)
			commands, replies = append(commands, "INCR n", "SET k "+value, "GET k"), append(replies, strconv.Itoa(i+1), "OK", value)
		}
		for piece := range slices.Chunk(encode(commands...), 32<<10) {
			c.Write(piece)
		}
		c.expect(replies...)
		c.script("DECRBY n 300 => 0")
	})
}

func TestAnIncrementIsRefusedIfItsPipelineIsTooLongOrTooSlow(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		large := "SET k " + strings.Repeat("v", command.MaxValueBytes)
		for limit, sets := range map[time.Duration]int{time.Hour: 2 + maxLookaheadBytes/command.MaxValueBytes, time.Second: 1} {
			f := new(fake)
			c := serve(t, f, Config{Timeout: limit}).dial(t)
			pipeline := encode(append([]string{"INCR n"}, slices.Repeat([]string{large}, sets)...)...)
			c.Write(pipeline[:len(pipeline)-3])
			if c.expect("-TRYAGAIN"); f.value("n") != "" {
				t.Error("it was applied all the same")
			}
		}
	})
}

// Its library may have handed it to a proxy long ago, and have given up on the replies since.
func TestAnIncrementAtTheEndOfASlowPipelineIsRefused(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		const limit = time.Second
		c, echo := serve(t, new(fake), Config{Timeout: limit}).dial(t), strings.Repeat("v", 2*segmentBytes)
		pipeline := encode("ECHO "+echo, "INCR n")
		c.Write(pipeline[:len(pipeline)-3])
		c.expect(echo)
		time.Sleep(3 * limit)
		c.Write(pipeline[len(pipeline)-3:])
		c.expect("-TRYAGAIN")
		c.hurry()
	})
}

// Like go-redis, the client reads nothing until it has sent everything.
func TestACommandThatChangesTheSessionJamsNoPipeline(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		const gets, sets = 12, 8000
		large, memory := strings.Repeat("v", command.MaxValueBytes), budget.New(tinyNodeBytes)
		others := memory.TryPool.Open(0)
		others.Force(tinyNodeBytes)
		defer others.Close()
		c := serve(t, &fake{values: map[string]string{"large": large}}, Config{Timeout: DefaultTimeout, Budget: memory}).dial(t)
		c.socket.SetWriteBuffer(64 << 10)
		if _, err := c.Write(encode(slices.Concat(slices.Repeat([]string{"GET large"}, gets),
			[]string{"AUTH anything", "MULTI", "EXEC", "HELLO 3"}, slices.Repeat([]string{"SET k " + large[:2<<10]}, sets))...)); err != nil {
			t.Fatal(err)
		}
		for range gets {
			c.reply()
		}
		if c.expect("OK", "OK", "-EXECABORT"); !strings.HasPrefix(c.reply(), "[server larch") {
			t.Error("HELLO did not get its own reply")
		}
		for range sets {
			if got := c.reply(); got != "OK" && got != "-TRYAGAIN" {
				t.Fatalf("a SET was answered %.20q", got)
			}
		}
	})
}

// The listings would take twice the timeout.
func TestProgressDoesNotRenewTheDeadlineOfAPipelineThatOverwrites(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		const listings = 32
		for _, first := range []string{"SET k v", "DEL k"} {
			c := serve(t, sluggish(time.Second/16), Config{Timeout: time.Second}).dial(t)
			c.send(append([]string{first}, numbered("STOCK.HOLDS slow%d", listings)...)...)
			for range listings {
				c.reply()
			}
			c.expect("-TRYAGAIN")
		}
	})
}

// Both clients send without end. The replies to the first fill its socket, and those to the second are taken.
func TestAnEndlessPipelineOfSetsIsRefusedOnlyIfItsClientDoesNotRead(t *testing.T) {
	t.Parallel()
	for _, reads := range []bool{false, true} {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		defer l.Close()
		client := testServer{address: l.Addr().String()}.dial(t)
		socket, err := l.Accept()
		if err != nil {
			t.Fatal(err)
		}
		defer socket.Close()
		if !reads {
			client.socket.SetReadBuffer(4 << 10)
			go socket.Write(make([]byte, 1<<20))
			eventually(t, "replies wait", func() bool { return rawconn.Unsent(socket) > 0 })
		}

		began := time.Now()
		c := &conn{Conn: &reactor.Conn{Socket: poller.NewConn(socket)}}
		p := &c.pipeline
		p.timeout, p.flow = timeout(DefaultTimeout), flow{firstAt: began, bytes: loadBytes}
		for p.now = began; p.now.Sub(began) <= DefaultTimeout; p.now = p.now.Add(10 * time.Millisecond) {
			p.overwrites.note(p.now)
			p.served()
			c.watchSender()
		}
		if late := p.expired(p.dueFrom(began)); late == reads {
			t.Errorf("the client reads: %v; its next command is refused: %v", reads, late)
		}
	}
}

// A proxy passes the pipeline on for longer than any library takes to send one.
func TestAStoppingPortReadsASlowPipelineToItsEnd(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		s := serve(t, new(fake), Config{Timeout: DefaultTimeout})
		c, rest := s.dial(t), encode("PING")
		c.hurry()
		c.Write(slices.Concat(rest, rest[:5]))
		c.expect("PONG")
		var draining sync.WaitGroup
		draining.Go(s.Drain)
		time.Sleep(timeout(DefaultTimeout).longestSending() + time.Second)
		c.Write(rest[5:])
		c.expect("PONG", "closed")
		draining.Wait()
	})
}

// The first copy's reply is lost, as when its node dies or stands still. No node can tell the second from a new command.
func TestAPlainWriteWhoseReplyIsLostAppliesOnce(t *testing.T) {
	t.Parallel()
	var latest atomic.Pointer[reactor.Conn]
	var lost atomic.Bool
	f := new(fake)
	f.divert = func(c *command.Call) bool {
		if lost.Swap(true) {
			return false
		}
		latest.Load().Socket.CloseWrite()
		f.finish(c)
		return true
	}
	s := listen(t, Config{Timeout: time.Hour}, slowclient.DefaultTimeout, latest.Store)
	s.open(f)
	c := redis.NewClient(&redis.Options{Addr: s.address, ReadTimeout: time.Hour})
	defer c.Close()
	n, shown := c.Incr(t.Context(), "n").Result()
	if shown != nil {
		t.Fatal(shown)
	} else if n > 1 {
		shown = errors.New("one INCR counted twice")
	}
	knownissue.Expect(t, "library-resends-after-lost-reply", shown)
}

func TestASetIsNotAppliedIfItsPipelineIsAbandoned(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		f := new(fake)
		s := serve(t, f, Config{Timeout: time.Hour})
		s.dial(t).script("SET price new => OK")
		for _, first := range []string{"SET price old", "DEL price"} {
			if s.abandon(t, first); f.value("price") != "new" {
				t.Fatalf("%s was applied, and its library will send it again", first)
			}
		}
	})
}

// The library has sent all of it, and reads the replies while the rest lies in the sockets.
func TestASlowPipelineThatFitsTheSocketsIsNotTakenForALoad(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		const limit, listings = 5 * time.Second, 12_000
		c := serve(t, sluggish(time.Millisecond), Config{Timeout: limit}).dial(t)
		c.send(append([]string{"SET k v"}, numbered("STOCK.HOLDS slow%d", listings)...)...)
		c.expect("OK")
		for range listings - 1 {
			c.reply()
		}
		c.expect("-TRYAGAIN")
	})
}

func TestAnUrgentWriteEndsTheWaitOfAFeedBeforeIt(t *testing.T) {
	for _, op := range []command.Op{command.Incr, command.Set, command.Del, command.Commit} {
		began := time.Now()
		c := &conn{Conn: &reactor.Conn{Socket: poller.NewConn(new(net.TCPConn))}, server: New(Config{}), next: new(task)}
		c.pipeline.head = &task{arrived: began, feed: &feedRead{waitEnds: began.Add(time.Minute)}}
		c.next.add("k", command.Command{Op: op})
		if c.cutWaitShort(); c.pipeline.head.feed.waitEnds.Sub(began) > time.Second {
			t.Errorf("%v waits for a minute", op)
		}
	}
}

// The link carries no replies until the pipeline's time is over. Its library would not get through them all.
func TestLargeReadsBehindAnIncrementAreRefusedWhileTheirRepliesLag(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		const gets = 30
		large := strings.Repeat("v", command.MaxValueBytes)
		c := serve(t, &fake{values: map[string]string{"large": large}}, Config{Timeout: lenient.whole()}).dial(t)
		c.send(append([]string{"INCR n"}, slices.Repeat([]string{"GET large"}, gets)...)...)
		c.expect("1")
		time.Sleep(lenient.hurried() + lenient.pause())
		for range gets - 1 {
			c.reply()
		}
		c.expect("-TRYAGAIN")
	})
}

func TestAJammedPipelineOfSetsGetsTurnsInWhichToBeFoundDeaf(t *testing.T) {
	c := &conn{next: new(task)}
	p := &c.pipeline
	p.timeout, p.now = timeout(DefaultTimeout), time.Now()
	p.overwrites.note(p.now)
	if c.watchSender(); p.wakeAt.IsZero() || p.wakeAt.Sub(p.now) > p.timeout.pause() {
		t.Errorf("its next turn is at %v", p.wakeAt)
	}
}

// A client whose event loop is busy sends before it reads, and must not be reset for that.
func TestAStoppingPortLingersForAClientThatHasJustWritten(t *testing.T) {
	for idle, lingers := range map[time.Duration]bool{0: true, time.Minute: false} {
		c := &conn{server: New(Config{}), resendHarms: true}
		p := &c.pipeline
		p.now = time.Now()
		p.silence.interrupt(p.now.Add(-idle))
		p.backlog.noteDry(p.now)
		if c.server.beginDrain(); (c.lingersFor() >= 2*time.Second) != lingers {
			t.Errorf("after %v of idling, it lingers for %v", idle, c.lingersFor())
		}
	}
}
