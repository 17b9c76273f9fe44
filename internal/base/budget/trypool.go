package budget

import "sync/atomic"

// stepBytes is how much an Account takes at a time, so that most commands leave the TryPool's cache line alone.
const stepBytes = 16 << 10

// TryPool is memory that nobody waits for. It is claimed through accounts.
type TryPool struct {
	limit int
	used  atomic.Int64
}

// Used returns the bytes that accounts have taken.
func (s *TryPool) Used() int { return int(s.used.Load()) }

// Open returns an account that can always hold an allowance, whatever the others do.
func (s *TryPool) Open(allowanceBytes int) Account {
	return Account{pool: s, allowance: allowanceBytes}
}

// Account is what one connection holds. It has no lock of its own.
//
// It may take no more of the TryPool than it leaves for others. So the greedy
// get even shares, and some is always left for the modest.
type Account struct {
	pool      *TryPool
	allowance int
	used      int
	taken     int // from the TryPool
}

// Used returns the bytes that a holds.
func (a *Account) Used() int { return a.used }

// Most returns about what a can claim if nobody else has anything.
func (a *Account) Most() int { return a.pool.limit / 2 }

// Overdrawn reports whether Force has taken the TryPool past its limit.
func (a *Account) Overdrawn() bool { return a.pool.Used() > a.pool.limit }

// Try claims bytes if they are to be had. Any that are negative are released.
func (a *Account) Try(bytes int) bool {
	if bytes <= 0 {
		a.Release(-bytes)
		return true
	}
	if more := a.lacks(bytes); more > 0 {
		if a.taken+more > a.pool.limit-a.pool.Used()-more {
			return false
		}
		a.take(more) // others may be doing the same, but each was to leave as much again
	}
	a.used += bytes
	return true
}

// Force is for memory that is already in use, and that something else has bounded.
func (a *Account) Force(bytes int) {
	if bytes < 0 {
		a.Release(-bytes)
		return
	}
	if more := a.lacks(bytes); more > 0 {
		a.take(more)
	}
	a.used += bytes
}

// Release gives bytes back.
func (a *Account) Release(bytes int) {
	a.used -= bytes
	if surplus := -a.lacks(0); surplus > stepBytes || surplus > 0 && a.used <= a.allowance {
		a.take(-surplus)
	}
}

// Close gives everything back.
func (a *Account) Close() {
	a.Release(a.used)
	a.pool = new(TryPool) // whatever is still under way counts against nobody
}

// lacks returns what a must take to hold that many more bytes.
func (a *Account) lacks(bytes int) int {
	excess := max(a.used+bytes-a.allowance, 0)
	return (excess+stepBytes-1)/stepBytes*stepBytes - a.taken
}

func (a *Account) take(bytes int) {
	a.taken += bytes
	a.pool.used.Add(int64(bytes))
}
