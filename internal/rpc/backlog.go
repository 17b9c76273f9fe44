package rpc

import (
	"slices"
	"sync"
)

const (
	// backlogAllowance is what a stream may have waiting for its client, whatever the others have.
	backlogAllowance = 128 << 10
	// maxBacklogsBytes bounds what all the streams beyond their allowance have waiting.
	maxBacklogsBytes = 256 << 20
)

// backlogs bounds the replies that wait on all streams, or all connections, together.
// A client that reads is behind only for a moment, so when there are too many, the
// one that has been behind the longest is ended.
type backlogs struct {
	mu     sync.Mutex
	behind []*backlog // the longest first
	bytes  int
}

// backlog is one stream's account, or one connection's.
type backlog struct {
	all     *backlogs
	evict   func() // must not wait
	counted bool   // the stream's own note that charged may not be zero

	charged int // under all.mu
	ended   bool
}

// set records how much the stream has waiting. Calls for one stream must not overlap.
func (b *backlog) set(bytes int) {
	if bytes <= backlogAllowance {
		if bytes = 0; !b.counted {
			return
		}
	}
	b.counted = bytes > 0
	all := b.all
	all.mu.Lock()
	defer all.mu.Unlock()
	if !b.ended {
		all.charge(b, bytes)
	}
	for all.bytes > maxBacklogsBytes {
		oldest := all.behind[0]
		all.charge(oldest, 0)
		oldest.ended = true
		oldest.evict()
	}
}

func (all *backlogs) charge(b *backlog, bytes int) {
	switch {
	case b.charged == 0 && bytes > 0:
		all.behind = append(all.behind, b)
	case b.charged > 0 && bytes == 0:
		all.behind = slices.DeleteFunc(all.behind, func(other *backlog) bool { return other == b })
	}
	all.bytes, b.charged = all.bytes+bytes-b.charged, bytes
}
