package resp

import (
	"crypto/tls"
	"errors"
	"fmt"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/harness/knownissue"
	"github.com/larchkv/larch/internal/network/certs"
	"github.com/larchkv/larch/internal/server/auth"
)

// clockedWrites has s go by a cluster time that the test sets. It returns how old each write to f looks.
func clockedWrites(t *testing.T, s testServer, f *fake) (set func(time.Duration), ages <-chan time.Duration) {
	var now, readings atomic.Int64
	aged := make(chan time.Duration, 1)
	f.divert = func(c *command.Call) bool {
		aged <- time.Duration(now.Load()) - c.IssuedAt
		return false
	}
	s.guard.SetClock(func() (time.Duration, bool) { readings.Add(1); return time.Duration(now.Load()), true }, time.Minute)
	return func(to time.Duration) {
		now.Store(int64(to))
		enough := readings.Load() + 8
		eventually(t, "the guard has looked", func() bool { return readings.Load() >= enough })
	}, aged
}

// resendAfterLockout has a node refuse a library's handshakes, and stand still for an hour between two. It returns how old
// the write looks with which that library then begins, on that node or on one that has been restarted meanwhile.
func resendAfterLockout(t *testing.T, restarted bool) time.Duration {
	var records tokenRecords
	var sure atomic.Bool
	f, gate := new(fake), records.gate()
	gate.Sure = sure.Load
	login := "AUTH " + records.issue(t, "app", auth.Grant{Role: auth.Write})
	s := serve(t, f, Config{Gate: gate})
	set, ages := clockedWrites(t, s, f)
	for _, now := range []time.Duration{time.Hour, 2 * time.Hour} {
		set(now)
		s.dial(t).script(login + " => -TRYAGAIN")
	}
	if sure.Store(true); restarted {
		s = serve(t, f, Config{Gate: gate})
		set, ages = clockedWrites(t, s, f)
		set(2 * time.Hour)
	}
	c := s.dial(t)
	c.script(login + " => OK")
	set(2 * time.Hour)
	c.script("SET k v => OK")
	return <-ages
}

func TestWhatARefusedHandshakeHeldUpIsAsOldAsThat(t *testing.T) {
	t.Parallel()
	if age := resendAfterLockout(t, false); age < time.Hour {
		t.Errorf("it looks %v old", age)
	}
}

// A node that is in no cluster refuses a certificate's handshakes too, and INFO is all of one for an older ioredis.
func TestALockoutCountsForACertificate(t *testing.T) {
	t.Parallel()
	for _, handshake := range []string{"HELLO 3", "INFO"} {
		t.Run(handshake, func(t *testing.T) { lockOutCertificate(t, handshake) })
	}
}

func lockOutCertificate(t *testing.T, handshake string) {
	t.Parallel()
	authority, folder := t.TempDir(), t.TempDir()
	if err := errors.Join(certs.NewAuthority(authority, time.Hour), certs.IssueNode(authority, folder, []string{"127.0.0.1"}, time.Hour)); err != nil {
		t.Fatal(err)
	}
	ring, err := certs.Open(folder, "127.0.0.1")
	if err != nil {
		t.Fatal(err)
	}
	f, s := new(fake), serveUnopened(t, Config{TLS: ring.API(), Gate: new(tokenRecords).gate()})
	dial := func() *rawClient {
		c := s.dial(t)
		c.Conn = tls.Client(c.Conn, &tls.Config{InsecureSkipVerify: true, GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			pair, err := tls.LoadX509KeyPair(filepath.Join(folder, "node.crt"), filepath.Join(folder, "node.key"))
			return &pair, err
		}})
		c.r.Reset(c.Conn)
		return c
	}
	set, ages := clockedWrites(t, s, f)
	set(time.Hour)
	set(2 * time.Hour)
	dial().script(handshake + " => -TRYAGAIN")
	s.open(f)
	dial().script("SET k v => OK")
	if age := <-ages; age < time.Hour {
		t.Errorf("it looks %v old", age)
	}
}

// resendAfterFullNode has a node turn a library away for an hour. It returns how old the write looks with which that library then begins.
func resendAfterFullNode(t *testing.T, gate *auth.Gate, greeting string) time.Duration {
	f := new(fake)
	s := serve(t, f, Config{Gate: gate, MaxConnections: 1})
	set, ages := clockedWrites(t, s, f)
	other := s.dial(t)
	other.script(greeting)
	for _, now := range []time.Duration{time.Hour, 2 * time.Hour} {
		set(now)
		s.dial(t).expect("-ERR", "closed")
	}
	other.Close()
	eventually(t, "a place is free", func() bool { return s.Connections() == 0 })
	s.dial(t).script(greeting, "SET k v => OK")
	return <-ages
}

func TestWhatALibraryKeptWhileANodeWasFullIsAsOldAsThat(t *testing.T) {
	t.Parallel()
	if age := resendAfterFullNode(t, nil, "PING => PONG"); age < time.Hour {
		t.Errorf("it looks %v old", age)
	}
}

func TestWhatALibraryKeptWhileANodeWithTokensWasFullIsAsOldAsThat(t *testing.T) {
	t.Parallel()
	var records tokenRecords
	if age := resendAfterFullNode(t, records.gate(), "AUTH "+records.issue(t, "app", auth.Grant{Role: auth.Write})+" => OK"); age < time.Hour {
		t.Errorf("it looks %v old", age)
	}
}

func TestWhatALibraryKeptThroughARestartIsAsOldAsThat(t *testing.T) {
	t.Parallel()
	var shown error
	if age := resendAfterLockout(t, true); age < time.Hour {
		shown = fmt.Errorf("it looks %v old", age)
	}
	knownissue.Expect(t, "library-resends-after-window", shown)
}
