package reactor

import (
	"container/list"
	"net"
	"sync"
	"time"
)

// provingTime is how long a connection has to show a token before a newcomer from any host may take its place.
const provingTime = 2 * time.Second

// Unproven has those of a port's connections that have yet to be welcome. When the port is full they give way to
// newcomers, so that callers without a token cannot keep out those who have one. The zero Unproven is ready for use.
type Unproven struct {
	mu     sync.Mutex
	byHost map[string]*list.List // of *newcomer, oldest first; none is empty
}

type newcomer struct {
	host   string
	came   time.Time
	hangUp func()
	place  *list.Element // nil once it has left
}

func hostOf(addr net.Addr) string {
	host, _, _ := net.SplitHostPort(addr.String())
	return host
}

// Track returns an accept for Serve, whose connections are in u until they are welcome.
func (u *Unproven) Track(accept func(*Conn) Protocol) func(*Conn) Protocol {
	return func(c *Conn) Protocol {
		protocol := accept(c)
		if protocol != nil {
			c.leaveUnproven.Store(new(u.add(hostOf(c.Socket.RemoteAddr()), c.HangUp)))
		}
		return protocol
	}
}

func (u *Unproven) add(host string, hangUp func()) (leave func()) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.byHost == nil {
		u.byHost = map[string]*list.List{}
	}
	if u.byHost[host] == nil {
		u.byHost[host] = list.New()
	}
	n := &newcomer{host: host, came: time.Now(), hangUp: hangUp}
	n.place = u.byHost[host].PushBack(n)
	return func() {
		u.mu.Lock()
		defer u.mu.Unlock()
		u.remove(n)
	}
}

func (u *Unproven) remove(n *newcomer) {
	if n.place == nil {
		return
	}
	if u.byHost[n.host].Remove(n.place); u.byHost[n.host].Len() == 0 {
		delete(u.byHost, n.host)
	}
	n.place = nil
}

// MakeRoom hangs up one connection for the sake of a caller, and reports whether it has. It takes the oldest of the
// host that has the most, so a flood loses its own. A host that has no more than the caller's keeps its provingTime.
func (u *Unproven) MakeRoom(caller net.Addr) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	callers := 1
	if own := u.byHost[hostOf(caller)]; own != nil {
		callers += own.Len()
	}
	var victim *newcomer
	most, now := 0, time.Now()
	for _, waiting := range u.byHost {
		oldest := waiting.Front().Value.(*newcomer)
		if mayGo := waiting.Len() > callers || now.Sub(oldest.came) >= provingTime; mayGo && waiting.Len() > most {
			victim, most = oldest, waiting.Len()
		}
	}
	if victim != nil {
		u.remove(victim)
		victim.hangUp()
	}
	return victim != nil
}
