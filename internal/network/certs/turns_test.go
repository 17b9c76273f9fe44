package certs

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// crowded is a Server with one place, at which each answer takes ten milliseconds to compute.
type crowded struct {
	*Server
	config *tls.Config
}

func newCrowded(t *testing.T, maxWaiting int) crowded {
	api := newNode(t, newAuthority(t)).API()
	s := NewServer(maxWaiting)
	s.computing = make(chan struct{}, 1)
	return crowded{s, &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		time.Sleep(10 * time.Millisecond)
		return api.GetConfigForClient(hello)
	}}}
}

type fromHost struct {
	net.Conn
	host byte
}

func (c fromHost) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(10, 0, 0, c.host)} }

// shake does a handshake for a client that waits only so long.
func (s crowded) shake(host byte, patience time.Duration) error {
	ours, theirs := net.Pipe()
	defer ours.Close()
	theirs.SetDeadline(time.Now().Add(patience))
	go func() {
		defer theirs.Close()
		io.Copy(io.Discard, tls.Client(theirs, &tls.Config{InsecureSkipVerify: true, CurvePreferences: []tls.CurveID{tls.X25519}}))
	}()
	return s.Accept(fromHost{ours, host}, s.config).Handshake()
}

func TestOneHostsHandshakesDoNotKeepAnothersOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxWaiting = 50
		s := newCrowded(t, maxWaiting)
		var flood sync.WaitGroup
		for range 2 * maxWaiting {
			flood.Go(func() { s.shake(1, time.Minute) })
		}
		synctest.Wait()
		if err := s.shake(2, 100*time.Millisecond); err != nil {
			t.Error(err)
		}
		flood.Wait()
		if len(s.lines) > 0 || len(s.computing) > 0 {
			t.Error("a turn was kept")
		}
	})
}

func TestACrowdOfImpatientClientsGetsIn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const clients, attempts, patience = 100, 10, 205 * time.Millisecond
		s := newCrowded(t, clients*attempts)
		var crowd sync.WaitGroup
		var left atomic.Int64
		for range clients {
			crowd.Go(func() {
				var admitted atomic.Bool
				for n := 0; n < attempts && !admitted.Load(); n++ {
					crowd.Go(func() {
						if s.shake(1, patience) == nil {
							admitted.Store(true)
						}
					})
					time.Sleep(patience)
				}
				if !admitted.Load() {
					left.Add(1)
				}
			})
		}
		crowd.Wait()
		if n := left.Load(); n > 0 {
			t.Errorf("%d clients never got in", n)
		}
	})
}

func TestAHandshakeThatWaitsTooLongLeavesItsLine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newCrowded(t, 10)
		s.computing <- struct{}{}
		var late sync.WaitGroup
		for range 5 {
			late.Go(func() {
				if err := s.shake(1, time.Minute); !errors.Is(err, errBusy) {
					t.Error("it ended with", err)
				}
			})
		}
		late.Wait()
		if len(s.lines) > 0 {
			t.Error("a line is left")
		}
	})
}
