//go:build !linux

package poller

import "github.com/larchkv/larch/internal/base/sched"

// Poller leaves the watching to Go's own poller.
type Poller struct{ rounds Rounds }

// New returns a Poller that wakes its connections once in a round.
func New(rounds Rounds) *Poller { return &Poller{rounds} }

// NewManual is New, since Go's own poller cannot be asked.
func NewManual(rounds Rounds) *Poller { return New(rounds) }

// Poll finds nothing.
func (p *Poller) Poll() (found bool) { return false }

// Watch has w woken whenever c may have become ready, until c is closed.
func (p *Poller) Watch(c *Conn, w sched.Waker) error { return c.watchAlone(w, p.rounds.Next) }

// Close does nothing.
func (p *Poller) Close() {}
