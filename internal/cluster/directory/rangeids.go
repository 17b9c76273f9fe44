package directory

import (
	"errors"
	"sync"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/wire"
)

const (
	blockSize = 256
	// maxIDWaiters bounds the callers waiting for a block. More are refused with ErrUnavailable.
	maxIDWaiters = 4096
)

// blocks allots range ids. One record counts the blocks given out: whoever
// raises its epoch to k owns block k. Blocks are held in memory alone, because
// a disk that came back old would otherwise give out the same ids again.
type blocks struct {
	d *Directory

	mu       sync.Mutex
	free     []keyspace.RangeID
	waiting  []func(keyspace.RangeID, error)
	claiming bool
}

// NewRangeID returns an id that no range has had. It needs the directory only when the node's block has run out.
func (d *Directory) NewRangeID(done func(keyspace.RangeID, error)) {
	b := &d.blocks
	b.mu.Lock()
	if len(b.waiting) >= maxIDWaiters {
		b.mu.Unlock()
		done(0, ErrUnavailable)
		return
	}
	b.waiting = append(b.waiting, done)
	b.serve(nil)
}

// PrefetchRangeIDs claims a block ahead of need, so that ranges can split while the directory is down.
func (d *Directory) PrefetchRangeIDs() {
	d.blocks.mu.Lock()
	d.blocks.serve(nil)
}

// serve answers the waiters that it can, or all of them after a failure, and
// claims a block if ids run low. It is called with the lock held, and releases it.
func (b *blocks) serve(failure error) {
	n := min(len(b.free), len(b.waiting))
	ids, served := b.free[:n], b.waiting[:n]
	b.free, b.waiting = b.free[n:], b.waiting[n:]
	var refused []func(keyspace.RangeID, error)
	if failure != nil {
		refused, b.waiting = b.waiting, nil
	}
	claim := failure == nil && !b.claiming && len(b.free) < blockSize/2
	b.claiming = b.claiming || claim
	b.mu.Unlock()

	if claim {
		b.claim(0)
	}
	for i, done := range served {
		done(ids[i], nil)
	}
	for _, done := range refused {
		done(0, failure)
	}
}

func (b *blocks) claim(conflicts int) {
	rt := b.d.cfg.Runtime
	// Rivals that all ask for the next block let one through a round. Skipping some lets several.
	block := b.d.Record(blocksName).Epoch + 1 + int64(rt.Random()%uint64(1+conflicts))
	rec := command.Record{Name: blocksName, Epoch: block, Value: string(wire.Fixed(nil, rt.Random()))}
	b.d.writer.publish(rec, func(err error) {
		if errors.Is(err, ErrConflict) && conflicts < maxConflicts {
			b.claim(conflicts + 1)
			return
		}
		b.mu.Lock()
		b.claiming = false
		if err == nil {
			for i := range keyspace.RangeID(blockSize) {
				b.free = append(b.free, firstOfBlock(block)+i)
			}
		}
		b.serve(err)
	})
}

func firstOfBlock(block int64) keyspace.RangeID {
	return keyspace.FirstRange + 1 + keyspace.RangeID(block-1)*blockSize
}
