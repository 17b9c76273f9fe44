// Package room is how the store lives with a disk that may be full. What must be written
// waits for room. What can be put off claims its room before it begins, so that several
// such tasks do not all fail half way, and none takes what the node needs to recover.
package room

import (
	"errors"
	"io"
	"sync"
	"syscall"
	"time"
)

// Pause is the time between tries on a full disk. It is real time: the simulator's disk is never quite full.
const Pause = 100 * time.Millisecond

// Lacking reports whether err says that the disk is full.
func Lacking(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

// Shortage reports whether err says that space, descriptors or memory ran out. That may pass, and is no sign of a
// failing disk.
func Shortage(err error) bool {
	descriptors := errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE)
	return Lacking(err) || descriptors || errors.Is(err, syscall.ENOMEM)
}

// Await repeats a write until there is room for it, so that a full disk is only a stalled one.
// It is not for a sync: after one has failed, a second try can falsely succeed.
func Await(write func() error) error {
	err := write()
	for ; Lacking(err); err = write() {
		time.Sleep(Pause)
	}
	return err
}

// Quota is the bytes that may be written by whatever can be put off. It is safe for concurrent use.
type Quota struct {
	mu      sync.Mutex
	left    int64
	claimed int64 // and not yet written
}

// Set says how many bytes may be written from now on, those that are claimed included. It may be negative.
func (q *Quota) Set(bytes int64) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.left = bytes
}

// Unclaimed returns the most that could be claimed now.
func (q *Quota) Unclaimed() int64 {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.unclaimed(0)
}

func (q *Quota) unclaimed(overdraft int64) int64 { return max(q.left+overdraft-q.claimed, 0) }

// Claim sets bytes aside for one task, or returns nil if there are too few.
func (q *Quota) Claim(bytes int64) *Claim { return q.Overdraw(bytes, 0) }

// Overdraw is Claim for a task that may go that far beyond the quota.
func (q *Quota) Overdraw(bytes, overdraft int64) *Claim {
	q.mu.Lock()
	defer q.mu.Unlock()
	bytes = max(bytes, 0)
	if bytes > q.unclaimed(overdraft) {
		return nil
	}
	q.claimed += bytes
	return &Claim{q, bytes, overdraft}
}

// Claim is one task's share of a Quota.
type Claim struct {
	quota     *Quota
	left      int64
	overdraft int64
}

// Left returns what has not been spent.
func (c *Claim) Left() int64 {
	c.quota.mu.Lock()
	defer c.quota.mu.Unlock()
	return c.left
}

// Spend is told of a write beforehand, and refuses it if the room has gone. A task
// that has misjudged its size may go on, but only with what no other has claimed.
func (c *Claim) Spend(bytes int) error {
	q, n := c.quota, int64(bytes)
	q.mu.Lock()
	defer q.mu.Unlock()
	own := min(n, c.left)
	if n > max(q.left+c.overdraft, 0) || n-own > q.unclaimed(c.overdraft) {
		return syscall.ENOSPC
	}
	q.left, q.claimed, c.left = q.left-n, q.claimed-own, c.left-own
	return nil
}

// Writer returns one that spends the claim on all that it passes to w.
func (c *Claim) Writer(w io.Writer) io.Writer { return spender{c, w} }

type spender struct {
	claim *Claim
	w     io.Writer
}

func (s spender) Write(p []byte) (int, error) {
	if err := s.claim.Spend(len(p)); err != nil {
		return 0, err
	}
	return s.w.Write(p)
}

// Release gives up what has not been spent. It may be called again, and on nil.
func (c *Claim) Release() {
	if c == nil {
		return
	}
	c.quota.mu.Lock()
	defer c.quota.mu.Unlock()
	c.quota.claimed, c.left = c.quota.claimed-c.left, 0
}
