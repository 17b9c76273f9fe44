package transport

import (
	"net"
	"slices"
	"sync"
)

// Spare is a place beyond those for clients. Its connection must be closed unless its certificate or its token is an operator's,
// and may be displaced until a certificate has shown that.
type Spare struct {
	port *Port
	conn net.Conn
	host string

	// These are guarded by the lock of the port's spares.
	kept   bool
	hangUp func() // nil while it is enough to close conn
}

// SpareOf returns the place of a connection from a Port, or nil if it has an ordinary one.
func SpareOf(conn net.Conn) *Spare {
	if c, ok := conn.(*client); ok {
		return c.spare
	}
	return nil
}

// Keep says that the connection has an operator's certificate.
func (s *Spare) Keep() {
	s.port.spares.mu.Lock()
	defer s.port.spares.mu.Unlock()
	s.kept = true
}

// OnDisplace is for whoever moves the connection to another descriptor, and must precede that. hangUp must not wait.
func (s *Spare) OnDisplace(hangUp func()) {
	s.port.spares.mu.Lock()
	defer s.port.spares.mu.Unlock()
	s.hangUp = hangUp
}

func (s *Spare) displace() {
	if s.conn.Close(); s.hangUp != nil {
		s.hangUp()
	}
}

func (s *Spare) leave() {
	all := &s.port.spares
	all.mu.Lock()
	defer all.mu.Unlock()
	if i := slices.Index(all.taken, s); i >= 0 {
		all.remove(i)
	}
}

type spares struct {
	limit int
	mu    sync.Mutex
	taken []*Spare // oldest first
}

// take makes room at the cost of the host that has the most connections yet to be judged, so that a flood displaces only its own.
func (all *spares) take(s *Spare) bool {
	s.host, _, _ = net.SplitHostPort(s.conn.RemoteAddr().String())
	all.mu.Lock()
	defer all.mu.Unlock()
	if len(all.taken) == all.limit {
		counts, most, victim := map[string]int{s.host: 1}, 0, -1
		for i, other := range slices.Backward(all.taken) {
			if !other.kept {
				if counts[other.host]++; counts[other.host] >= most {
					most, victim = counts[other.host], i
				}
			}
		}
		if victim < 0 {
			return false
		}
		all.taken[victim].displace()
		all.remove(victim)
	}
	all.taken = append(all.taken, s)
	return true
}

func (all *spares) remove(i int) {
	if s := all.taken[i]; !s.kept {
		s.port.turnedAway.Add(1)
	}
	all.taken = slices.Delete(all.taken, i, i+1)
}
