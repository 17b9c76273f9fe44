package netpoll

import "time"

// Timer calls a function, on a goroutine of its own, each time that it runs out.
type Timer interface {
	// Set has the timer run out after d, and not when it would have.
	Set(d time.Duration)
	Close()
}

type plain struct{ *time.Timer }

func newPlain(f func()) Timer {
	t := time.AfterFunc(time.Hour, f)
	t.Stop()
	return plain{t}
}

func (t plain) Set(d time.Duration) { t.Reset(d) }
func (t plain) Close()              { t.Stop() }
