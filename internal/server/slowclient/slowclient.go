// Package slowclient finds the clients that hold memory, and neither finish their
// requests nor take their replies, and those that stay without a valid token.
//
// A client is judged by the bytes that its connection has moved, as the kernel
// counts them. A blocked write would be a poor judge: it is not woken until a
// third of the socket's buffer is free, which can take a slow reader a minute.
package slowclient

import (
	"cmp"
	"net"
	"time"

	"github.com/larchkv/larch/internal/base/budget"
	"github.com/larchkv/larch/internal/network/watchdog"
	"github.com/larchkv/larch/internal/sys/rawconn"
)

const (
	// DefaultTimeout is how long a connection that is waited for may take to move stepBytes.
	DefaultTimeout = 30 * time.Second
	stepBytes      = 32 << 10
	// contendedDivisor shortens the timeout of a connection that holds memory which others are waiting for.
	contendedDivisor = 6
	// looks is how often connections are looked at within the timeout.
	looks = 30
	// MaxIdleLooks is for how many looks a stream may be silent, or one gRPC call keep a claim and move no byte. That
	// catches a client that leaves some calls unread while it keeps the connection busy with others.
	MaxIdleLooks = 60
)

// Stall is what the node is waiting for a client to do.
type Stall int

const (
	None    Stall = iota // nothing
	Private              // it delays nobody else
	Shared               // it keeps a claim on a budget.Pool
	// Hoarding is Shared, for a client that takes no replies while the node still reads its input. What it sends
	// counts as progress only until it has kept somebody waiting, or it could keep its claim by sending for ever.
	Hoarding
	// Unwelcome is a wait for a first call, or for a valid token, which the client has never had, or has lost. No bytes that it moves count.
	Unwelcome
)

// Watcher closes the connections that have stalled.
type Watcher struct {
	budget   *budget.Budget
	timeout  time.Duration
	watchdog *watchdog.Watchdog
}

// NewWatcher returns a Watcher with no connections.
func NewWatcher(b *budget.Budget, timeout time.Duration) *Watcher {
	return &Watcher{budget: b, timeout: timeout, watchdog: watchdog.New(timeout / looks)}
}

// Watch follows a socket until stop. It calls hangUp once the client has stalled for the timeout without moving stepBytes.
// look returns the client's Stall, and the bytes that the connection has moved, which are used where the kernel does not count them.
func (w *Watcher) Watch(socket net.Conn, look func() (Stall, uint64), hangUp func()) (stop func()) {
	var steps, mark uint64 // of progress, and what had moved at the last
	stalled := false       // at the last look
	keepsOthersWaiting, hoardedTooLong := false, false
	return w.watchdog.Watch(func() (progress uint64, timeout time.Duration) {
		stall, moved := look()
		if stall != None {
			moved = cmp.Or(rawconn.Moved(socket), moved)
		}
		keepsOthersWaiting = (stall == Shared || stall == Hoarding) && w.budget.Contended()
		hoardedTooLong = stall == Hoarding && (hoardedTooLong || keepsOthersWaiting)
		bytesCount := stall != Unwelcome && !hoardedTooLong
		if stall == None || !stalled || bytesCount && moved-mark >= stepBytes {
			steps, mark = steps+1, moved
		}
		stalled = stall != None
		if stall >= Shared && w.budget.Contended() {
			return steps, w.timeout / contendedDivisor
		}
		return steps, w.timeout
	}, func() {
		if keepsOthersWaiting {
			w.budget.Requests.Doubt()
		}
		hangUp()
	})
}
