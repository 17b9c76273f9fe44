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

// sendLongLoad has the kernel hold all of a load before the node reads any, so that a busy machine leaves no pause in it.
func sendLongLoad(t *testing.T, f *fake, limit timeout) *rawClient {
	sent := make(chan struct{})
	defer close(sent)
	s := listen(t, Config{Timeout: limit.whole(), TimelyCommands: 100}, time.Hour, func(*reactor.Conn) { <-sent })
	s.open(f)
	c := s.dial(t)
	if _, err := c.Write([]byte("INCR slow\n" + strings.Repeat("INCR n\n", longLoad))); err != nil {
		t.Fatal(err)
	}
	c.socket.timeout = 10 * limit.whole()
	return c
}

func TestALongLoadOfIncrementsIsServedIfItsClientOutwaitsEveryLibrary(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		const limit = timeout(10 * time.Second)
		c := sendLongLoad(t, sluggish(limit.hurried()+limit.pause()), limit)
		c.expect("1")
		for i := range longLoad {
			if got := c.reply(); got != strconv.Itoa(i+1) {
				t.Fatalf("increment %d was answered %s", i+1, got)
			}
		}
	})
}

// Like go-redis, the client sends it all, and gives up on the replies.
func TestALongLoadOfIncrementsIsNotBegunIfItsClientGivesUp(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		const limit = timeout(8 * time.Second)
		f := new(fake)
		c := sendLongLoad(t, f, limit)
		time.Sleep(limit.whole() + limit.hurried())
		c.socket.CloseWrite()
		if c.expect("-TRYAGAIN", "-TRYAGAIN"); f.value("n") != "" {
			t.Error("it was applied all the same")
		}
	})
}

func TestRepliesRenewAHurriedPipelineThatHasAllCome(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		began := time.Now()
		for _, ended := range []bool{false, true} {
			d := deadlines{timeout: timeout(DefaultTimeout), now: began, hurried: true, flow: flow{cameFirst: ended}}
			for !d.expired(d.dueFrom(began)) {
				d.served()
				d.now = d.now.Add(10 * time.Millisecond)
			}
			if had := d.now.Sub(began); had >= DefaultTimeout || (had > 2*time.Second) != ended {
				t.Errorf("all has come: %v; it was served for %v", ended, had)
			}
		}
	})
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

// Its timeout may end just after the wait, with a part of the pipeline applied.
func TestAClientThatHasAwaitedEarlierRepliesIsNotOutwaited(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		c := serve(t, new(fake), Config{Timeout: time.Hour, TimelyCommands: 100}).dial(t)
		c.script("PING => PONG")
		c.Write([]byte(strings.Repeat("INCR n\n", longLoad)))
		c.expect("1")
	})
}

func TestALoadThatIsRunAgainIsNoCopy(t *testing.T) {
	c := &conn{server: New(Config{}), next: new(task)}
	all := &c.server.attempts
	c.pipeline.deadlines = deadlines{overwrites: overwrites{loading: true}, flow: flow{bytes: 16 * loadBytes}}
	c.attempt.writes.Store(1)
	all.expect(&c.attempt, all.epoch)
	c.followAttempt()
	all.end(&c.attempt)
	var shown error
	if all.begunByEarlierCopy(c.attempt.head.Load()) > 0 {
		shown = errors.New("its first writes would get UNKNOWN")
	}
	knownissue.Expect(t, "long-pipelines-are-refused", shown)
}

func TestOneLargeReadLeavesALoadItsTime(t *testing.T) {
	var p pipeline
	p.readsLarge = true
	p.noteSlowCommand(new(task))
	p.readsLarge, p.overwrites.loading, p.flow.bytes = false, true, 16*loadBytes
	var shown error
	if !p.overwrites.isLoad() {
		shown = errors.New("all of it has a library's deadline")
	}
	knownissue.Expect(t, "long-pipelines-are-refused", shown)
}
