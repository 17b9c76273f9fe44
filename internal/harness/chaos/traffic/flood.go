package traffic

import (
	"context"
	"math/rand/v2"
	"sync"

	"github.com/larchkv/larch/client"
)

// floodCalls is how many commands a flood keeps under way: several times what a node admits.
const floodCalls = 1 << 15

// Flood sends commands as fast as they are answered or refused, until ctx ends. They go through
// the round's own clients, and delete keys that do not exist, so they cost much and change nothing.
func (r *Round) Flood(ctx context.Context) {
	var open sync.WaitGroup
	inFlight := make(chan struct{}, floodCalls)
	for ctx.Err() == nil {
		select {
		case inFlight <- struct{}{}:
		case <-ctx.Done():
			continue
		}
		open.Add(1)
		absent := r.SplitKey(rand.IntN(Slots)) + "/flood"
		r.cfg.Clients[rand.IntN(len(r.cfg.Clients))].Go(client.Delete(absent), func(client.Result, error) {
			<-inFlight
			open.Done()
		})
	}
	open.Wait()
}
