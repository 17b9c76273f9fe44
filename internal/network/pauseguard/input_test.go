package pauseguard

import (
	"fmt"
	"io"
	"net"
	"runtime"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/harness/knownissue"
	"github.com/larchkv/larch/internal/sys/rawconn"
)

const window = 30 * time.Second

// dated is a guarded connection whose cluster time and pulses the test has in hand.
type dated struct {
	*fixture
	client, server net.Conn
	now            time.Duration
}

func startDated(t *testing.T) *dated {
	d := &dated{fixture: start(t), now: time.Hour}
	d.SetClock(func() (time.Duration, bool) { return d.now, true }, window)
	d.client = d.dial("")
	var err error
	if d.server, err = d.Accept(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { d.server.Close() })
	d.lookAtSockets()
	return d
}

// pulses has the process run that many times, after each of which the clock has moved by gap.
func (d *dated) pulses(n int, gap time.Duration) {
	for range n {
		d.now += gap
		d.lookAtSockets()
	}
}

// send returns the time, once the bytes have come.
func (d *dated) send(bytes int) time.Duration {
	want := rawconn.Unread(d.server) + bytes
	d.client.Write(make([]byte, bytes))
	for end := time.Now().Add(20 * time.Second); rawconn.Unread(d.server) < want && time.Now().Before(end); {
		time.Sleep(time.Millisecond)
	}
	return d.now
}

func (d *dated) expect(what string, bytes int, sent time.Duration) {
	d.Helper()
	if _, err := io.ReadFull(d.server, make([]byte, bytes)); err != nil {
		d.Fatal(err)
	}
	if got := InputOf(d.server).Sent(); got != sent {
		d.Errorf("%s is timestamped %v after it can have been sent", what, got-sent)
	}
}

func TestInputKeepsItsAgeHoweverTheProcessRuns(t *testing.T) {
	for name, wait := range map[string]func(*dated){
		"a leap of cluster time": func(d *dated) { d.pulses(1, time.Hour) },
		"pauses in a row":        func(d *dated) { d.pulses(5, limit*9/10) },
		"starvation":             func(d *dated) { d.pulses(1000, 50*time.Millisecond) },
		"no pulse at all":        func(d *dated) { d.now += time.Hour },
	} {
		d := startDated(t)
		d.pulses(10, longestPulse)
		sent := d.send(10)
		wait(d)
		d.expect("what waited through "+name, 5, sent)
		d.pulses(10, longestPulse)
		d.expect("the rest of it", 5, sent)
	}
}

func TestInputBehindAFullSocketIsAsOldAsTheBacklog(t *testing.T) {
	d := startDated(t)
	sent := d.send(fullBytes)
	d.pulses(100, longestPulse)
	d.expect("the backlog", fullBytes, sent)
	d.pulses(1, longestPulse)
	d.send(10)
	d.expect("what may have waited at the sender", 10, sent)
	d.pulses(settlingLooks, longestPulse)
	d.expect("what comes once the sender has caught up", 10, d.send(10))
}

func TestASmallSocketThatIsLeftUnreadMayBeFull(t *testing.T) {
	d := startDated(t)
	sent := d.send(stuckBytes)
	d.pulses(2, longestPulse)
	d.expect("the backlog", stuckBytes, sent)
	d.send(10)
	d.expect("what may have waited at the sender", 10, sent+longestPulse) // it takes a second look to tell
}

func TestABacklogCountsThoughItsReaderWakesBeforeThePulse(t *testing.T) {
	d := startDated(t)
	sent := d.send(fullBytes)
	d.expect("the backlog", fullBytes, sent)
	d.pulses(1, time.Hour)
	for range settlingLooks - 1 {
		d.send(10)
		d.expect("what may have waited at the sender", 10, sent)
		d.pulses(1, longestPulse)
	}
}

func TestWhatComesFirstAfterAStandstillMayHaveBeenSentDuringIt(t *testing.T) {
	d := startDated(t)
	before := d.now
	d.pulses(1, time.Hour)
	InputOf(d.server).NoteCommand() // one that had been read before
	d.pulses(100, longestPulse)
	d.send(10)
	d.expect("what TCP may have sent again", 10, before)
	InputOf(d.server).NoteCommand()
	d.pulses(1, longestPulse)
	d.send(10)
	d.expect("the rest of that", 10, before)
	d.pulses(resendingLooks, longestPulse)
	d.expect("the next", 10, d.send(10))
}

// standStill has a full socket stand still, and returns the time before that.
func (d *dated) standStill(gap time.Duration) time.Duration {
	sent := d.send(fullBytes)
	d.pulses(1, gap)
	d.expect("what filled the socket", fullBytes, sent)
	return sent
}

// drain has so many bytes come in each of some pulses, in so many writes. It returns the timestamp of the last.
func (d *dated) drain(pulses, bytes, writes int) time.Duration {
	for range pulses {
		for range writes {
			d.send(bytes / writes)
		}
		if _, err := io.ReadFull(d.server, make([]byte, bytes)); err != nil {
			d.Fatal(err)
		}
		InputOf(d.server).NoteCommand()
		d.pulses(1, longestPulse)
	}
	return InputOf(d.server).Sent()
}

func TestWhatAStandstillHeldUpKeepsItsAgeWhileItCrossesANarrowLink(t *testing.T) {
	for _, bytes := range []int{fullBytes, fullBytes / 4, trickleBytes} {
		d := startDated(t)
		sent := d.standStill(time.Hour)
		if off := d.drain(4*settlingLooks, bytes, 1) - sent; off > 0 {
			t.Errorf("at %d bytes a pulse, it is timestamped %v after it can have been sent", bytes, off)
		}
		d.pulses(settlingLooks, longestPulse)
		d.expect("what comes after a lull", 10, d.send(10))
	}
}

func TestABacklogKeepsItsAgeThoughItsConnectionAwaitedAccept(t *testing.T) {
	d := startDated(t)
	d.client = d.dial("")
	for !rawconn.Pending(d.inner) {
		time.Sleep(time.Millisecond)
	}
	sent := d.now
	d.emptyAt, d.emptyHeard = sent, true
	d.pulses(1, time.Hour)
	d.server, _ = d.Accept()
	defer d.server.Close()
	if off := d.drain(4*settlingLooks, fullBytes, 1) - sent; off > 0 {
		t.Errorf("it is timestamped %v after it can have been sent", off)
	}
}

func TestASteadyClientIsNotTakenForABacklogForLong(t *testing.T) {
	const brief = 2 * leastStandstill
	d := startDated(t)
	d.window.Store(int64(brief))
	if sent := d.standStill(brief); d.drain(int(crossingFactor*brief/longestPulse)+2*settlingLooks, trickleBytes, 1) == sent {
		t.Error("long after a brief standstill, its commands are still as old as that")
	}
	if runtime.GOOS != "linux" {
		t.Skip("only Linux counts segments")
	}
	d = startDated(t)
	if sent := d.standStill(time.Hour); d.drain(2*settlingLooks, trickleBytes, 16) == sent {
		t.Error("commands that came one by one are as old as the standstill")
	}
}

func TestTheDoubtAfterABriefStandstillMakesNoCommandTooOld(t *testing.T) {
	d := startDated(t)
	d.standStill(window * 2 / 3)
	if sent := d.drain(int(window/2/longestPulse), trickleBytes, 1); d.now-sent >= window {
		t.Errorf("a steady client's commands look %v old", d.now-sent)
	}
	d = startDated(t)
	sent := d.standStill(window * 2 / 3)
	d.pulses(1, window*2/3)
	if off := d.drain(4*settlingLooks, trickleBytes, 1) - sent; off > 0 {
		t.Errorf("after two in a row, a backlog is timestamped %v after it can have been sent", off)
	}
}

func TestABriefStandstillMakesNoLargeBatchTooOld(t *testing.T) {
	d := startDated(t)
	sent := d.standStill(2 * leastStandstill)
	for end := d.now + window; d.now < end; d.pulses(settlingLooks-2, longestPulse) {
		sent = d.drain(1, fullBytes, 1)
	}
	var shown error
	if d.now-sent >= window {
		shown = fmt.Errorf("a steady client's commands look %v old", d.now-sent)
	}
	knownissue.Expect(t, "brief-pause-refuses-large-batches", shown)
}

func TestABacklogKeepsItsAgeHoweverLongItTakesToCross(t *testing.T) {
	d := startDated(t)
	sent := d.standStill(time.Hour)
	var shown error
	if off := d.drain(int(longestCrossing/longestPulse)+2*settlingLooks, trickleBytes, 1) - sent; off > 0 {
		shown = fmt.Errorf("its end is timestamped %v too late", off)
	}
	knownissue.Expect(t, "backlog-crosses-slow-link", shown)
}

func TestASteadyClientsBatchesAreNewAMinuteAfterALongStandstill(t *testing.T) {
	d := startDated(t)
	var shown error
	if sent := d.standStill(time.Hour); d.drain(int(time.Minute/longestPulse), trickleBytes, 1) <= sent {
		shown = fmt.Errorf("they are still timestamped %v", sent)
	}
	knownissue.Expect(t, "long-pause-refuses-batches", shown)
}

// The process runs all along, and its socket is never full. Another node has made cluster time leap.
func TestASteadyClientsBatchesAreNewAMinuteAfterALeap(t *testing.T) {
	d := startDated(t)
	before := d.now
	d.pulses(1, window)
	var shown error
	if sent := d.drain(int(time.Minute/longestPulse), trickleBytes, 1); sent <= before {
		shown = fmt.Errorf("they are still timestamped %v", sent)
	}
	knownissue.Expect(t, "leap-refuses-batches", shown)
}

func TestInputThatAwaitedAcceptKeepsItsAge(t *testing.T) {
	d := startDated(t)
	d.client = d.dial("a")
	for !rawconn.Pending(d.inner) {
		time.Sleep(time.Millisecond)
	}
	sent := d.now
	d.pulses(100, longestPulse)
	c, err := d.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	c.Read(make([]byte, 1))
	if got := InputOf(c).Sent(); got > sent {
		t.Errorf("it is timestamped %v after it was sent", got-sent)
	}
}

func TestACommandThatAwaitedALateHandshakeIsAsOldAsThat(t *testing.T) {
	for name, connect := range map[string]func(*dated){
		"accepted before a standstill": func(*dated) {},
		"accepted after one": func(d *dated) {
			d.client = d.dial("")
			for !rawconn.Pending(d.inner) {
				time.Sleep(time.Millisecond)
			}
			d.server, _ = d.Accept()
		},
	} {
		d := startDated(t)
		before := d.now
		d.emptyAt, d.emptyHeard = before, true
		d.pulses(1, time.Hour)
		connect(d)
		for range 3 {
			d.send(10)
			d.expect("a handshake", 10, before)
			d.pulses(5, longestPulse)
		}
		d.send(10)
		d.expect("the first command of a connection that was "+name, 10, before)
		InputOf(d.server).NoteCommand()
		d.pulses(1+resendingLooks, longestPulse)
		d.expect("a later one", 10, d.send(10))
		d.server.Close()
	}
}

// Input is timestamped too early by up to a pulse. A busy machine may hold up some, but not all.
func TestThePulseComesFourTimesASecondAtLeast(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	g, pulses := Guard(l, NoLimit), make(chan time.Time, 1000)
	defer g.Close()
	g.SetClock(func() (time.Duration, bool) { pulses <- time.Now(); return 0, true }, window)
	end := time.After(20 * time.Second)
	for seen := []time.Time{}; len(seen) < 9 || seen[len(seen)-1].Sub(seen[len(seen)-9]) > 2*time.Second; {
		select {
		case at := <-pulses:
			seen = append(seen, at)
		case <-end:
			t.Fatalf("there have been %d pulses", len(seen))
		}
	}
}
