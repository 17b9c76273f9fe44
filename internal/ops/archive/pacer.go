package archive

import (
	"context"
	"sync"
	"time"
)

// A pacer has each node read one part at a time, at a bounded rate, so that a backup leaves the nodes' cores and disks
// to their clients. The zero pacer is ready for use.
type pacer struct {
	// turns has a channel for each node. Between two reads, that holds the earliest time at which the next may begin.
	turns sync.Map
}

func (p *pacer) inTurn(ctx context.Context, node uint32, bytesPerSec int64, read func() (int64, error)) error {
	stored, known := p.turns.LoadOrStore(node, make(chan time.Time, 1))
	turn, next := stored.(chan time.Time), time.Now()
	if known {
		next = <-turn
	}
	defer func() { turn <- next }()
	if err := sleep(ctx, time.Until(next)); err != nil {
		return err
	}
	began := time.Now()
	bytes, err := read()
	next = began.Add(time.Duration(bytes) * time.Second / time.Duration(bytesPerSec))
	return err
}
