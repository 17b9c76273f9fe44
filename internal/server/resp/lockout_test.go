package resp

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/harness/knownissue"
	"github.com/larchkv/larch/internal/server/auth"
)

// resendAfterLockout has a node refuse a library's handshakes for an hour. It returns how old the write looks
// with which that library then begins, on that node or on one that has been restarted meanwhile.
func resendAfterLockout(t *testing.T, restarted bool) time.Duration {
	const now = 10 * time.Hour
	var records tokenRecords
	var sure atomic.Bool
	f, issuedAt, gate := new(fake), make(chan time.Duration, 1), records.gate()
	f.divert = func(c *command.Call) bool {
		issuedAt <- c.IssuedAt
		return false
	}
	gate.Sure = sure.Load
	login := "AUTH " + records.issue(t, "app", auth.Grant{Role: auth.Write})
	s := serve(t, f, Config{Gate: gate})
	s.dial(t).script(login + " => -TRYAGAIN")
	s.lockout.mu.Lock()
	s.lockout.from = s.lockout.from.Add(-time.Hour)
	s.lockout.until = s.lockout.until.Add(time.Minute) // for a busy machine
	s.lockout.mu.Unlock()
	if sure.Store(true); restarted {
		s = serve(t, f, Config{Gate: gate})
	}

	var pulses atomic.Int64
	s.guard.SetClock(func() (time.Duration, bool) { pulses.Add(1); return now, false })
	awaitPulses := func() {
		enough := pulses.Load() + 4
		eventually(t, "the guard has looked", func() bool { return pulses.Load() >= enough })
	}
	awaitPulses()
	c := s.dial(t)
	c.script(login + " => OK")
	awaitPulses()
	c.script("SET k v => OK")
	return now - <-issuedAt
}

func TestWhatARefusedHandshakeHeldUpIsAsOldAsThat(t *testing.T) {
	t.Parallel()
	if age := resendAfterLockout(t, false); age < time.Hour {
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

func TestALockoutIsSoonOver(t *testing.T) {
	var l lockout
	now := time.Now()
	expect := func(what string, after, want time.Duration) {
		if got := l.held(now.Add(after)); got != want {
			t.Errorf("%s, a library may have been held for %v", what, got)
		}
	}
	expect("with none", 0, 0)
	for range 61 {
		now = now.Add(time.Second)
		l.refused(now)
	}
	expect("just after a minute's", time.Second, time.Minute+time.Second)
	expect("later", longestReconnect, 0)
	now = now.Add(time.Minute)
	l.refused(now.Add(-time.Second))
	l.refused(now)
	expect("just after a second's", 0, time.Second)
	expect("a second later", time.Second, 0)
}
