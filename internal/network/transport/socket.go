package transport

import (
	"net"
	"sync"
	"syscall"

	"github.com/larchkv/larch/internal/sys/rawconn"
)

// socket is a connection whose writes can be kept from waiting. It lies beneath TLS, which cannot resume a write.
type socket struct {
	net.Conn
	raw      syscall.RawConn // nil if the connection is not the kernel's
	writeNow func(fd uintptr) bool

	mu      sync.Mutex
	hurried bool   // Write keeps what the kernel does not take at once
	kept    []byte // to be written before anything else
	offered []byte // what is left of the bytes for writeNow
}

func newSocket(conn net.Conn) *socket {
	s := &socket{Conn: rawconn.Wrap(conn)}
	if tcp, ok := conn.(*net.TCPConn); ok {
		s.raw, _ = tcp.SyscallConn() // without it, a hurried write keeps everything
	}
	s.writeNow = func(fd uintptr) bool {
		n, _ := rawconn.Write(fd, s.offered) // whoever writes the rest will meet any error again
		s.offered = s.offered[n:]
		return true
	}
	return s
}

// hurry says whether writes must not wait. It reports whether any bytes have been kept.
func (s *socket) hurry(hurried bool) (hasKept bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.hurried = hurried
	return len(s.kept) > 0
}

// Write sends whatever has been kept, and then b, which may be empty.
func (s *socket) Write(b []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.hurried {
		if s.offered = b; s.raw != nil && len(s.kept) == 0 && len(b) > 0 {
			_ = s.raw.Write(s.writeNow) // as there
		}
		s.kept, s.offered = append(s.kept, s.offered...), nil
		return len(b), nil
	}
	if kept := s.kept; len(kept) > 0 {
		s.kept = nil
		if _, err := s.Conn.Write(kept); err != nil {
			return 0, err
		}
	}
	if len(b) == 0 {
		return 0, nil
	}
	return s.Conn.Write(b)
}
