package resp

import (
	"sync"
	"time"
)

// longestReconnect is longer than ioredis waits between two attempts to connect.
const longestReconnect = 10 * time.Second

// lockout is the latest time in which the node kept refusing handshakes. A library keeps what was unanswered for as
// long as that lasts, and sends it on its first connection afterwards. It is this node that has held those copies up.
type lockout struct {
	mu          sync.Mutex
	from, until time.Time
}

func (l *lockout) refused(now time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if now.Sub(l.until) > longestReconnect {
		l.from = now
	}
	l.until = now
}

// held returns for how long a library that connects now may have been kept out. None waits much longer than it has been trying.
func (l *lockout) held(now time.Time) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	if now.Sub(l.until) >= min(l.until.Sub(l.from), longestReconnect) {
		return 0
	}
	return now.Sub(l.from)
}
