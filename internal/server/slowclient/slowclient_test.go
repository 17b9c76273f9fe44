package slowclient

import (
	"net"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/budget"
)

// looksUntilHangUp watches a client that moves so many bytes between looks. It returns the look at which the client
// was hung up, or zero if it lasted three timeouts. The Watcher counts looks, so a slow machine changes nothing.
func looksUntilHangUp(b *budget.Budget, stall Stall, bytesEach uint64) int {
	socket, other := net.Pipe() // whose bytes the kernel does not count
	defer socket.Close()
	defer other.Close()
	seen, outcome := 0, make(chan int, 1)
	report := func(look int) {
		select {
		case outcome <- look:
		default:
		}
	}
	look := func() (Stall, uint64) {
		seen++
		if seen > 3*looks {
			report(0)
		}
		return stall, uint64(seen) * bytesEach
	}
	defer NewWatcher(b, looks*time.Millisecond).Watch(socket, look, func() { report(seen) })()
	return <-outcome
}

func TestOnlyAClientThatStallsIsHungUp(t *testing.T) {
	calm, contended := budget.New(budget.AmpleBytes), budget.New(budget.AmpleBytes)
	contended.Replies.Ask(contended.Replies.Limit(), func() {})
	contended.Replies.Ask(1, func() {})
	// The first look finds the stall, and the timeout counts from there.
	const usual, early, never = 1 + looks, 1 + looks/contendedDivisor, 0
	for _, c := range []struct {
		client    string
		budget    *budget.Budget
		stall     Stall
		bytesEach uint64
		want      int
	}{
		{"is idle", contended, None, 0, never},
		{"is slow, but keeps moving", calm, Shared, stepBytes / (looks / 2), never},
		{"only trickles", calm, Private, stepBytes / (2 * looks), usual},
		{"delays nobody else", contended, Private, 0, usual},
		{"holds memory that nobody waits for", calm, Shared, 0, usual},
		{"has no valid token, however much it sends", calm, Unwelcome, stepBytes, usual},
		{"has no valid token, while another waits for memory", contended, Unwelcome, stepBytes, early},
		{"sends without reading, and keeps nobody waiting", calm, Hoarding, stepBytes, never},
		{"sends without reading, while another waits for its memory", contended, Hoarding, stepBytes, early},
		{"holds memory that another waits for", contended, Shared, 0, early},
	} {
		if got := looksUntilHangUp(c.budget, c.stall, c.bytesEach); got != c.want {
			t.Errorf("a client that %s was hung up at look %d, want %d", c.client, got, c.want)
		}
	}
}
