package resp

import (
	"sync"
	"sync/atomic"
)

// allowanceBytes is what a connection may hold whatever the others do, so
// that greedy clients cannot shut out modest ones.
const allowanceBytes = 32 << 10

// budget is the memory that connections hold beyond their allowances. At half
// its limit those connections are slowed, and at the limit any that grows is closed.
type budget struct {
	limit int64
	used  atomic.Int64
}

// holding is one of the ways in which a connection holds memory.
type holding int

const (
	input    holding = iota // the command being read
	pending                 // commands without a reply, and replies not yet written
	arriving                // values that the connection has not yet looked at
	holdings
)

// meter is one connection's account with the budget.
type meter struct {
	budget *budget

	mu     sync.Mutex
	held   [holdings]int
	excess int64 // as charged to the budget
	closed bool
}

// set records a holding's size, and reports whether the connection may live.
func (m *meter) set(h holding, bytes int) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.held[h] = bytes
	excess := int64(max(m.held[input]+m.held[pending]+m.held[arriving]-allowanceBytes, 0))
	growth := excess - m.excess
	if growth == 0 || m.closed {
		return true
	}
	m.excess = excess
	return m.budget.used.Add(growth) <= m.budget.limit || growth < 0 || bytes <= allowanceBytes
}

// scarce reports whether a connection should keep to its allowance.
func (b *budget) scarce() bool { return b.used.Load() > b.limit/2 }

func (m *meter) close() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.budget.used.Add(-m.excess)
	m.excess, m.closed = 0, true
}
