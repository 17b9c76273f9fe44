package resp

import (
	"errors"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/harness/knownissue"
	"github.com/larchkv/larch/internal/network/poller"
	"github.com/larchkv/larch/internal/server/reactor"
)

// longLoad is how many increments are too many to serve in a library's time.
const longLoad = 2000

// pipeTrailer is how redis-cli --pipe ends.
const pipeTrailer = "\r\n*2\r\n$4\r\nECHO\r\n$20\r\n01234567890123456789\r\n"

// sendLongLoad has the kernel hold all of a load before the node reads any, so that a busy machine leaves no pause in it.
func sendLongLoad(t *testing.T, f *fake, limit timeout, end string) *rawClient {
	sent := make(chan struct{})
	defer close(sent)
	s := listen(t, Config{Timeout: limit.whole(), TimelyCommands: 100}, time.Hour, func(*reactor.Conn) { <-sent })
	s.open(f)
	c := s.dial(t)
	if _, err := c.Write([]byte("INCR slow\n" + strings.Repeat("INCR n\n", longLoad) + end)); err != nil {
		t.Fatal(err)
	}
	c.socket.timeout = 10 * limit.whole()
	return c
}

func TestALongLoadOfIncrementsIsServedIfItEndsAsNoLibrarysDoes(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		const limit = timeout(DefaultTimeout)
		for _, end := range []string{pipeTrailer, ""} {
			c := sendLongLoad(t, sluggish(limit.hurried()+limit.pause()), limit, end)
			if end == "" {
				c.socket.CloseWrite()
			}
			c.expect("1")
			for i := range longLoad {
				if got := c.reply(); got != strconv.Itoa(i+1) {
					t.Fatalf("increment %d was answered %s", i+1, got)
				}
			}
		}
	})
}

// The client has sent no greeting, and may have a timeout of any length. Its last command may be any.
func TestALongPipelineOfIncrementsIsNotBegunHoweverLongItsClientWaits(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		for _, end := range []string{"", string(encode("PING", "ECHO 01234567890123456789"))} {
			f, began := new(fake), time.Now()
			sendLongLoad(t, f, timeout(DefaultTimeout), end).expect(slices.Repeat([]string{"-TRYAGAIN"}, 1+longLoad)...)
			if took := time.Since(began); f.value("n") != "" || took > time.Second {
				t.Errorf("after %v the count is %q", took, f.value("n"))
			}
		}
	})
}

// The node stands still before it accepts the connection, and the library hangs up meanwhile.
func TestAHangUpThatTheNodeFindsOnWakingEndsNoLoad(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		f := new(fake)
		s := listen(t, Config{Timeout: DefaultTimeout, TimelyCommands: 100}, time.Hour, func(*reactor.Conn) { time.Sleep(2 * time.Second) })
		s.open(f)
		c := s.dial(t)
		c.Write([]byte(strings.Repeat("INCR n\n", longLoad)))
		time.Sleep(time.Second)
		c.socket.CloseWrite()
		if c.expect("-TRYAGAIN", "-TRYAGAIN"); f.value("n") != "" {
			t.Error("it was applied all the same")
		}
	})
}

// slowPipeline sends the first command and many SETs over three seconds, but for the last piece, which it returns.
func slowPipeline(c *rawClient, first string) (rest []byte) {
	rest = encode(append([]string{first}, numbered("SET k%03d v", 200)...)...)
	for range 3 {
		c.Write(rest[:1201])
		rest = rest[1201:]
		time.Sleep(time.Second)
	}
	return rest
}

// A proxy may have taken all of it long ago, so its library has no time left for the SETs.
func TestAPipelineThatIsTooSlowForItsIncrementHasNoSetBegun(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		c := serve(t, new(fake), Config{Timeout: DefaultTimeout}).dial(t)
		c.script("PING => PONG")
		c.Write(slowPipeline(c, "INCR n"))
		c.expect(slices.Repeat([]string{"-TRYAGAIN"}, 201)...)
	})
}

func TestASlowPipelineOfSetsIsAnsweredAsItComes(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		c := serve(t, new(fake), Config{Timeout: DefaultTimeout}).dial(t)
		slowPipeline(c, "SET k v")
		var shown error
		if c.socket.timeout = time.Millisecond; c.reply() == "timeout" {
			shown = errors.New("it is held, while behind a proxy its library's timeout runs")
		}
		knownissue.Expect(t, "library-resends-after-lost-reply", shown)
	})
}

// go-redis has one timeout for all the replies, and its copy may go to a node that cannot recognise it.
func TestRepliesDoNotRenewAHurriedPipeline(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		const listings = 200
		c, began := serve(t, sluggish(15*time.Millisecond), Config{Timeout: DefaultTimeout}).dial(t), time.Now()
		c.send(append([]string{"INCR n"}, numbered("STOCK.HOLDS slow%d", listings)...)...)
		c.expect("1")
		for range listings {
			c.reply()
		}
		if took := time.Since(began); took < 3*time.Second/4 || took >= time.Second {
			t.Errorf("its last reply came after %v", took)
		}
	})
}

func TestAPipelineThatWasReadAheadLeavesTimeToRefuseItsRest(t *testing.T) {
	began, c := time.Now(), &conn{next: new(task)}
	c.next.add("n", command.Command{Op: command.Incr})
	p := &c.pipeline
	p.timeout, p.backlog.since, c.lookahead.commands = timeout(DefaultTimeout), began, 300_000
	c.dateHeldPipeline()
	for _, arrived := range []time.Time{c.next.arrived, p.backlog.since} {
		if has := p.dueFrom(arrived).Sub(began); has > time.Second/2 {
			t.Errorf("it is served for %v of its library's second", has)
		}
	}
}

func TestPiecesThatBuffersHaveCutDoNotEndAFlow(t *testing.T) {
	d := deadlines{timeout: timeout(DefaultTimeout), now: time.Now()}
	for range 2 * wholePiecesInARow {
		d.followFlow(16<<10, d.now, false)
		d.silence.interrupt(d.now)
		if d.flow.noteDry(false); d.flow.ended {
			t.Fatal("a pipeline of 32-byte commands seems to end")
		}
	}
}

func TestAStoppingPortBeginsNoWriteOfAPipelineThatItWillCut(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		f := new(fake)
		s := serve(t, f, Config{Timeout: DefaultTimeout})
		c, ping := s.dial(t), encode("PING")
		c.Write(slices.Concat(ping, ping[:5]))
		c.expect("PONG")
		s.beginDrain()
		var draining sync.WaitGroup
		draining.Go(s.Drain)
		pipeline := slices.Concat(ping[5:], encode(numbered("SET k%d v", 400)...))
		c.Write(pipeline[:len(pipeline)-3])
		if draining.Wait(); f.value("k0") != "" {
			t.Error("a SET was applied, and its library will send it to another node")
		}
	})
}

// The client stalls between two commands of one pipeline, until its timeout. It looks like one that awaits a reply.
func TestAWriteIsNotAppliedIfItsClientStallsBehindIt(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		f := new(fake)
		held := f.hold(func(*command.Call) bool { return true })
		serve(t, f, Config{Timeout: time.Hour}).dial(t).send("INCR n")
		var shown error
		select {
		case call := <-held:
			f.finish(call)
			shown = errors.New("it was applied, and its library will send it again")
		case <-time.After(testTimeout):
		}
		knownissue.Expect(t, "library-resends-after-lost-reply", shown)
	})
}

// The client may be a library whose timeout is about to end, or one that has none.
func TestALibrarysPipelineWithASetIsServedHoweverLongItTakes(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		const listings = 32
		c := serve(t, sluggish(time.Second/8), Config{Timeout: time.Second}).dial(t)
		c.send(append([]string{"SET k v"}, numbered("STOCK.HOLDS slow%d", listings)...)...)
		var shown error
		for range 1 + listings {
			if c.reply() == "-TRYAGAIN" {
				shown = errors.New("a healthy node refused its rest")
			}
		}
		knownissue.Expect(t, "long-pipelines-are-refused", shown)
	})
}

// Its library's timeout for the replies cannot have begun while it took none.
func TestADeafClientsPipelineHasASecondTimeoutOnceAllOfItHasCome(t *testing.T) {
	began := time.Now()
	c := &conn{Conn: &reactor.Conn{Socket: poller.NewConn(new(net.TCPConn))}}
	p := &c.pipeline
	p.timeout, p.flow = timeout(DefaultTimeout), flow{long: true, ended: true}
	p.overwrites = overwrites{firstAt: began, lastAt: began, deafSince: began}
	for p.now = began; !p.outOfTimeForFlow(); p.now = p.now.Add(10 * time.Millisecond) {
		c.readAheadOfOverwrites()
	}
	if had := p.now.Sub(began); had < 4*time.Second || had >= 2*DefaultTimeout {
		t.Errorf("it was served for %v", had)
	}
}

func TestALongPipelineOfIncrementsIsBegunIfItCanBeTimely(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		c := serve(t, new(fake), Config{Timeout: time.Hour, TimelyCommands: 2 * longLoad}).dial(t)
		c.script("PING => PONG")
		c.Write([]byte(strings.Repeat("INCR n\n", longLoad)))
		c.expect("1")
	})
}

// The load is too large for the node to see its end.
func TestOneLargeReadLeavesALoadItsTime(t *testing.T) {
	p := pipeline{readsLarge: true}
	for _, op := range append([]command.Op{command.Get}, slices.Repeat([]command.Op{command.Set}, 100)...) {
		next := new(task)
		next.add("k", command.Command{Op: op})
		p.noteSlowCommand(next)
	}
	var shown error
	if p.overwrites.loading = true; !p.overwrites.isLoad() {
		shown = errors.New("all of it has a library's deadline")
	}
	knownissue.Expect(t, "long-pipelines-are-refused", shown)
}

func TestAPipedLoadIsServedWhateverItReads(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		const listings = 64
		c := serve(t, sluggish(time.Second/8), Config{Timeout: time.Second}).dial(t)
		c.Write(slices.Concat(encode("SET k v"), encode(numbered("STOCK.HOLDS slow%d", listings)...), encode("SET k w"), []byte(pipeTrailer)))
		c.expect(slices.Concat([]string{"OK"}, slices.Repeat([]string{"[]"}, listings), []string{"OK"})...)
	})
}

// A proxy that passes on a library's pipeline, and then its hang-up, sends the same.
func TestASlowLoadIsServedThoughItEndsWithAHalfClose(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		c := serve(t, new(fake), Config{Timeout: DefaultTimeout}).dial(t)
		for piece := range slices.Chunk(encode(numbered("SET k%03d v", 200)...), 1201) {
			time.Sleep(time.Second)
			c.Write(piece)
		}
		c.socket.CloseWrite()
		var shown error
		if c.reply() != "OK" {
			shown = errors.New("it was refused")
		}
		knownissue.Expect(t, "long-pipelines-are-refused", shown)
	})
}

func TestAPipelineOfSetsIsServedAtOnce(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		began := time.Now()
		serve(t, new(fake), Config{Timeout: DefaultTimeout}).dial(t).script(numbered("SET k%d v => OK", 1000)...)
		var shown error
		if time.Since(began) > 5*time.Millisecond {
			shown = errors.New("it waited for a silence")
		}
		knownissue.Expect(t, "long-pipelines-are-refused", shown)
	})
}

// The caller's own deadline may end just after its library has sent a copy.
func TestAPipelineIsNoLoadThoughItsLibraryHangsUpAtOnce(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		c := serve(t, sluggish(DefaultTimeout/2), Config{Timeout: DefaultTimeout}).dial(t)
		c.script("CLIENT SETINFO LIB-NAME go-redis => OK")
		c.send(numbered("INCR slow%d", 100)...)
		c.socket.CloseWrite()
		c.expect("-TRYAGAIN")
	})
}

func TestOneFeedDoesNotKeepALibrarysSetsWaiting(t *testing.T) {
	var p pipeline
	p.timeout, p.now = timeout(DefaultTimeout), time.Now()
	p.overwrites = overwrites{firstAt: p.now, lastAt: p.now, loading: true}
	read := new(task)
	read.addFeedRead(feedRead{waitEnds: p.now.Add(time.Minute)}, command.DefaultFeedLimit)
	if p.noteSlowCommand(read); !p.mayResendOverwrite() {
		t.Error("nothing would cut its wait short")
	}
}

func TestEachMixedPipelineHasAsLongAsTheFirst(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		for _, hurries := range []string{"INCRBY n 0 => 0", "SETNX k w => 0"} {
			c := serve(t, sluggish(7*time.Millisecond), Config{Timeout: DefaultTimeout}).dial(t)
			for range 3 {
				c.script(append([]string{"SET k v => OK", hurries}, numbered("STOCK.HOLDS slow%d => []", 100)...)...)
				time.Sleep(time.Second)
			}
		}
	})
}

func TestAPipelineIsNotBegunIfAShortTimeoutEndsDuringItsHold(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		for _, greeting := range [][]string{nil, {"PING => PONG"}} {
			f := new(fake)
			c := serve(t, f, Config{Timeout: DefaultTimeout}).dial(t)
			c.script(greeting...)
			c.send(append([]string{"INCR n"}, numbered("SET k%d "+strings.Repeat("v", 1000), 600)...)...)
			time.Sleep(50 * time.Millisecond)
			c.socket.CloseWrite()
			if c.expect("-TRYAGAIN", "-TRYAGAIN"); f.value("n") != "" {
				t.Error("it was applied, and its library will send it again")
			}
		}
	})
}

// redis-cli sends its last bytes only when its source has exited.
func TestALoadIsServedThoughItsEndComesLate(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		c := sendLongLoad(t, new(fake), timeout(DefaultTimeout), "")
		time.Sleep(time.Second)
		c.Write([]byte(pipeTrailer))
		var shown error
		if c.reply() != "1" {
			shown = errors.New("it was refused")
		}
		knownissue.Expect(t, "long-pipelines-are-refused", shown)
	})
}

func TestALongSlowPipelineOfSetsIsServedOnlyIfItsClientOutwaitsEveryLibrary(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		const sets, listings = 200, 8
		for _, givesUp := range []bool{false, true} {
			f := sluggish(time.Second)
			c := serve(t, f, Config{Timeout: DefaultTimeout, TimelyCommands: 100}).dial(t)
			pipeline := encode(append(numbered("SET k%03d v", sets), numbered("STOCK.HOLDS slow%d", listings)...)...)
			c.Write(pipeline[:1201])
			time.Sleep(time.Second)
			c.Write(pipeline[1201:])
			if time.Sleep(5 * time.Second); f.value("k000") != "" {
				t.Fatal("it was begun while a library could still give up")
			}
			if givesUp {
				c.socket.CloseWrite()
				c.expect(slices.Repeat([]string{"-TRYAGAIN"}, sets)...)
			} else {
				c.expect(append(slices.Repeat([]string{"OK"}, sets), slices.Repeat([]string{"[]"}, listings)...)...)
			}
		}
	})
}

func TestTheNodesOwnDelayDoesNotMakeAHalfCloseLate(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		const listings = 100
		c := serve(t, sluggish(time.Millisecond), Config{Timeout: DefaultTimeout}).dial(t)
		c.send(append(numbered("STOCK.HOLDS slow%d", listings), "SET k v")...)
		c.socket.CloseWrite()
		c.expect(append(slices.Repeat([]string{"[]"}, listings), "OK")...)
	})
}
