package archive

import (
	"context"
	"sync"
	"time"
)

// partsPerNode is how many parts a node is asked for at once, so that a distant node's round trips overlap.
const partsPerNode = 8

// A pacer bounds what a backup asks of each node. How much of that a busy node does in a second is the node's own
// decision: see package chores. The zero pacer is ready for use.
type pacer struct {
	mu sync.Mutex
	// places has a channel for each node, which holds its free places. Each is the time from which it may next be used.
	places map[uint32]chan time.Time
}

func (p *pacer) placesOf(node uint32, count int) chan time.Time {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.places == nil {
		p.places = map[uint32]chan time.Time{}
	}
	if p.places[node] == nil {
		p.places[node] = make(chan time.Time, count)
		for range count {
			p.places[node] <- time.Time{}
		}
	}
	return p.places[node]
}

// inTurn calls copyPart once a node has a free place. Unless bytesPerSec is zero, it keeps the node to that rate.
func (p *pacer) inTurn(ctx context.Context, node uint32, bytesPerSec int64, copyPart func() (int64, error)) error {
	count := partsPerNode
	if bytesPerSec > 0 { // a part's size is known only once it has been read
		count = 1
	}
	places := p.placesOf(node, count)
	next := <-places
	defer func() { places <- next }()
	if err := sleep(ctx, time.Until(next)); err != nil {
		return err
	}
	began := time.Now()
	bytes, err := copyPart()
	if bytesPerSec > 0 {
		next = began.Add(time.Duration(bytes) * time.Second / time.Duration(bytesPerSec))
	}
	return err
}
