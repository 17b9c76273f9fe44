package gate

import (
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/harness/knownissue"
	"github.com/larchkv/larch/internal/sys/rawconn"
)

// pass moves the listener's clock on.
func (p port) pass(d time.Duration) { p.opened = p.opened.Add(-d) }

func (p port) setWindow(window time.Duration) { p.heard.Hear(p.heard.Reading().WithWindow(window)) }

func TestAWriteThatWaitedForAShortenedWindowInvitesNoRetry(t *testing.T) {
	p := newPort(t)
	stamp := p.tick(1)
	client, server := p.dial(), p.accept()
	p.send(client, server, 1)
	p.expectStamp(server, 1, stamp)
	arrival := Of(server).Arrival()
	p.pass(2 * time.Hour)
	for _, status := range []command.Status{command.Unavailable, command.Overloaded} {
		for window, want := range map[time.Duration]command.Status{24 * time.Hour: status, time.Hour: command.Stale} {
			if p.setWindow(window); Of(server).Verdict(status, arrival) != want {
				t.Errorf("with a window of %v, %v does not become %v", window, status, want)
			}
			if Of(server).Verdict(command.Done, arrival) != command.Done {
				t.Error("an answer was withheld")
			}
			if Of(server).Verdict(command.Unknown, arrival) != command.Unknown {
				t.Error("a write that may yet apply got a final answer")
			}
		}
	}
}

func TestBytesThatComeAfterAPauseMakeEarlierOnesNoYounger(t *testing.T) {
	p := newPort(t)
	p.tick(1)
	client, server := p.dial(), p.accept()
	p.send(client, server, 1)
	p.pass(time.Hour)
	p.pulse()
	p.pass(25 * time.Hour)
	_, err := client.Write([]byte{0})
	for must(t, err); rawconn.Unread(server) < 2; {
		time.Sleep(time.Millisecond)
	}
	p.pulse()
	for _, want := range []command.Status{command.Stale, command.Unavailable} {
		_, err := io.ReadFull(server, make([]byte, 1))
		must(t, err)
		if got := Of(server).Verdict(command.Unavailable, Of(server).Arrival().OfLastByte()); got != want {
			t.Errorf("the verdict is %v, not %v", got, want)
		}
	}
}

func TestAHostThatWasKeptOutForTheWindowHasWhatItKeptRefused(t *testing.T) {
	p := newPort(t)
	p.setWindow(time.Hour)
	keepOut := func(d time.Duration) {
		p.dial()
		refused := Of(p.accept())
		for range d / time.Second {
			p.pass(time.Second)
			refused.NoteKeptOut()
			p.pulse()
		}
	}
	expect := func(frozen bool, when string) {
		t.Helper()
		p.tick(0)
		if p.dial(); Of(p.accept()).Frozen() != frozen {
			t.Errorf("%s, frozen is %v", when, !frozen)
		}
	}
	p.tick(1)
	keepOut(30 * time.Minute)
	expect(false, "after half of the window")
	keepOut(31 * time.Minute)
	expect(true, "after the window")
	p.pass(2 * time.Minute)
	expect(false, "two minutes later")
	for range 3 {
		keepOut(31 * time.Minute)
		p.tick(0)
		if p.dial(); !Of(p.accept()).AdmitWrite() {
			t.Error("a host that gets in now and then may not write")
		}
	}
	expect(false, "after getting in now and then")
}

func TestABacklogThatOutlastsTheWindowFreezesItsGateThoughItIsRead(t *testing.T) {
	p := newPort(t)
	p.tick(1)
	client, server := p.dial(), p.accept()
	trickle := func(d time.Duration, frozen bool) {
		t.Helper()
		p.send(client, server, 2*fewBytes)
		for range d / ticks.PulsePeriod {
			_, err := server.Read(make([]byte, 1))
			must(t, err)
			p.pass(ticks.PulsePeriod)
			p.pulse()
		}
		if Of(server).Frozen() != frozen {
			t.Errorf("after %v, frozen is %v", d, !frozen)
		}
	}
	trickle(2*time.Minute, false)
	p.setWindow(time.Hour)
	trickle(68*time.Minute, true)
}

// The kernel dates only a socket's last bytes, so a write that has waited looks as young as whatever follows it.
func TestAWriteThatWaitedOutAPauseIsStaleWhateverCameAfterIt(t *testing.T) {
	p := newPort(t)
	p.tick(1)
	client, server := p.dial(), p.accept()
	p.send(client, server, 1)
	p.pass(25 * time.Hour)
	_, err := client.Write([]byte{0})
	must(t, err)
	_, err = io.ReadFull(server, make([]byte, 1))
	must(t, err)
	if got := Of(server).Verdict(command.Unavailable, Of(server).Arrival().OfLastByte()); got != command.Stale {
		t.Errorf("the verdict is %v", got)
	}
}

func TestWritesThatCameTogetherAsAPauseEndedInviteARetry(t *testing.T) {
	for _, pulsesBefore := range []bool{false, true} {
		for _, pulseWakesFirst := range []bool{false, true} {
			p := newPort(t)
			p.tick(1)
			client, server := p.dial(), p.accept()
			buffer := make([]byte, 16)
			p.send(client, server, 1)
			_, err := server.Read(buffer)
			if must(t, err); pulsesBefore {
				p.pulse()
			}
			p.pass(25 * time.Hour)
			if p.send(client, server, 2); pulseWakesFirst {
				p.pulse()
				if got := Of(server).Verdict(command.Unavailable, Of(server).Arrival()); got != command.Stale {
					t.Errorf("the verdict on what was read before the pause is %v", got)
				}
			}
			_, err = server.Read(buffer)
			must(t, err)
			if got := Of(server).Verdict(command.Unavailable, Of(server).Arrival()); got != command.Unavailable {
				t.Errorf("the verdict is %v (pulses: %v before, %v first)", got, pulsesBefore, pulseWakesFirst)
			}
		}
	}
}

func TestAWriteThatWaitedOutAPauseIsStaleThoughItIsReadWithAFreshOne(t *testing.T) {
	p := newPort(t)
	p.tick(1)
	client, server := p.dial(), p.accept()
	sendAnother := func(unread int) {
		_, err := client.Write([]byte{0})
		for must(t, err); rawconn.Unread(server) < unread; {
			time.Sleep(time.Millisecond)
		}
	}
	sendAnother(1)
	sendAnother(2) // the kernel would date a lone segment, by a clock that this test does not move
	p.pass(25 * time.Hour)
	p.pulse()
	sendAnother(3)
	_, err := io.ReadFull(server, make([]byte, 3))
	must(t, err)
	g := Of(server)
	old, fresh := g.Verdict(command.Unavailable, g.Arrival()), g.Verdict(command.Unavailable, g.Arrival().OfLastByte())
	if old != command.Stale || fresh != command.Unavailable {
		t.Errorf("the verdicts are %v and %v", old, fresh)
	}
}

// verdictBehindBacklog pauses a node whose socket has a backlog, and judges a write that comes once that has been read.
func verdictBehindBacklog(t *testing.T, makeBacklog func(p port, client, server net.Conn) (bytes int)) command.Status {
	p := newPort(t)
	p.tick(1)
	client, server := p.dial(), p.accept()
	backlog := make([]byte, makeBacklog(p, client, server))
	p.pass(25 * time.Hour)
	_, err := io.ReadFull(server, backlog)
	must(t, err)
	p.pass(ticks.PulsePeriod)
	p.pulse()
	p.send(client, server, 1)
	_, err = io.ReadFull(server, make([]byte, 1))
	must(t, err)
	return Of(server).Verdict(command.Unavailable, Of(server).Arrival().OfLastByte())
}

// fillSocket returns once the server's socket is full, and the client's too.
func fillSocket(p port, client, server net.Conn) (bytes int) {
	for isStuck := false; !isStuck || rawconn.Unread(server) <= fewBytes || roomOf(server) > fewBytes; {
		client.SetWriteDeadline(time.Now().Add(10 * time.Millisecond))
		n, err := client.Write(make([]byte, fewBytes))
		bytes, isStuck = bytes+n, err != nil
	}
	must(p.t, client.SetWriteDeadline(time.Time{}))
	return bytes
}

func roomOf(server net.Conn) (bytes uint64) {
	Of(server).socket.Control(func(fd uintptr) { bytes = rawconn.InputAt(fd, 0).RoomBytes })
	return bytes
}

func needsKernelsWord(t *testing.T) {
	p := newPort(t)
	if p.dial(); roomOf(p.accept()) == 0 {
		t.Skip("this kernel does not say how much room a socket has")
	}
}

func TestAWriteThatWaitedOutAPauseBehindAFullSocketIsStale(t *testing.T) {
	if got := verdictBehindBacklog(t, fillSocket); got != command.Stale {
		t.Errorf("the verdict is %v", got)
	}
}

// The node sees the same bytes here as in the test above, but the last one is sent only after it has woken.
func TestAYoungWriteBehindTheBacklogOfAPauseInvitesARetry(t *testing.T) {
	var shown error
	if verdictBehindBacklog(t, fillSocket) == command.Stale {
		shown = errors.New("a write that had just been sent is stale")
	}
	knownissue.Expect(t, "young-write-gets-stale", shown)
}

func TestAYoungWriteBehindABacklogThatLeftRoomInvitesARetry(t *testing.T) {
	needsKernelsWord(t)
	got := verdictBehindBacklog(t, func(p port, client, server net.Conn) int {
		p.send(client, server, fewBytes)
		_, err := client.Write(make([]byte, 1000))
		for must(t, err); rawconn.Unread(server) < fewBytes+1000; {
			time.Sleep(time.Millisecond)
		}
		return fewBytes + 1000
	})
	if got != command.Unavailable {
		t.Errorf("the verdict is %v", got)
	}
}

func TestWritesOnAConnectionThatWasMadeAsAPauseEndedInviteARetry(t *testing.T) {
	needsKernelsWord(t)
	p := newPort(t)
	p.tick(1)
	p.pass(25 * time.Hour)
	client := p.dial()
	for range 2 {
		_, err := client.Write([]byte{0})
		must(t, err)
	}
	server := p.accept()
	_, err := io.ReadFull(server, make([]byte, 2))
	must(t, err)
	if got := Of(server).Verdict(command.Unavailable, Of(server).Arrival()); got != command.Unavailable {
		t.Errorf("the verdict is %v", got)
	}
}

func TestAConnectionThatAwaitedAcceptIsAsOldAsItsHandshake(t *testing.T) {
	const wait = 100 * time.Millisecond
	p := newPort(t)
	client := p.dial()
	time.Sleep(wait)
	_, err := client.Write([]byte{0})
	must(t, err)
	if age, known := rawconn.AgeAtAccept(p.accept()); known && age < wait {
		t.Errorf("after %v, it is said to be %v old", wait, age)
	}
}
