//go:build !linux

package poller

import "github.com/larchkv/larch/internal/base/sched"

// Poller leaves the watching to Go's own poller.
type Poller struct{ next func(sched.Waker) }

// New returns a Poller that wakes its connections by way of next.
func New(next func(sched.Waker)) *Poller { return &Poller{next} }

// Watch has w woken whenever c may have become ready, until c is closed.
func (p *Poller) Watch(c *Conn, w sched.Waker) error { return c.watchAlone(w, p.next) }

// Close does nothing.
func (p *Poller) Close() {}
