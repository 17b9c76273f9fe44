package sched

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/larchkv/larch/internal/sys/netpoll"
)

// soonest is the longest wait that a command may be part of. Longer ones can be left to Go's timers.
const soonest = 10 * time.Millisecond

// soon runs a System's short timers, of which there are only ever a few.
type soon struct {
	clock *System

	mu      sync.Mutex
	timer   netpoll.Timer // made on first use
	waiting []timed       // in order
}

type timed struct {
	at time.Duration
	f  func()
}

func (s *soon) after(d time.Duration, f func()) {
	at := s.clock.Now() + d
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.timer == nil {
		s.timer = netpoll.NewTimer(s.fire)
	}
	i, _ := slices.BinarySearchFunc(s.waiting, at, func(t timed, at time.Duration) int { return cmp.Compare(t.at, at) })
	s.waiting = slices.Insert(s.waiting, i, timed{at, f})
	if i == 0 {
		s.timer.Set(d)
	}
}

func (s *soon) fire() {
	for now := s.clock.Now(); ; {
		f := s.next(now)
		if f == nil {
			return
		}
		s.clock.run(f)
	}
}

// next takes a function that was due by now, or else sets the timer for the first that will be.
func (s *soon) next(now time.Duration) (f func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case len(s.waiting) == 0:
	case s.waiting[0].at <= now:
		f = s.waiting[0].f
		s.waiting = slices.Delete(s.waiting, 0, 1)
	default:
		s.timer.Set(s.waiting[0].at - s.clock.Now())
	}
	return f
}

func (s *soon) close() {
	s.mu.Lock()
	timer := s.timer
	s.mu.Unlock()
	if timer != nil {
		timer.Close()
	}
}
