package target

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
)

func TestBoundConnectionsAreAllUsedAndEachServesItsOwnStores(t *testing.T) {
	const stores, stride = 23, 4
	for _, connections := range []int{4, stores, 48} {
		b, served := &blocking{connections: connections, stores: stores, storeStride: stride}, make([]map[int]bool, connections)
		for i := range served {
			served[i] = map[int]bool{}
		}
		for i := range 200 * stores {
			served[b.connectionFor(i%stores*stride+1)][i%stores] = true
		}
		for connection, own := range served {
			if len(own) == 0 || len(own) > (stores+connections-1)/connections {
				t.Errorf("connection %d of %d served the stores %v", connection, connections, own)
			}
		}
	}
}

func TestEveryCallHasAGoroutineAndADeadlineAndAllConnectionsAreUsed(t *testing.T) {
	const connections, callsOfAPart = 7, 200
	var uses [connections]atomic.Int64
	var begun sync.WaitGroup
	b := &blocking{connections: connections, deadline: time.Hour, call: func(ctx context.Context, connection int, j job) {
		uses[connection].Add(1)
		begun.Done()
		begun.Wait() // which would never end if two calls shared a goroutine
		if end, _ := ctx.Deadline(); time.Until(end).Round(time.Hour) != time.Hour || ctx.Err() != nil {
			t.Errorf("a call's context ends at %v (%v)", end, ctx.Err())
		}
		j.call.Finish(command.Done)
	}}
	defer b.stop()
	for _, parts := range []int{1, 3, connections + 2, 3} {
		var finished sync.WaitGroup
		begun.Add(parts * callsOfAPart)
		finished.Add(parts * callsOfAPart)
		for part := range parts {
			calls := make([]*command.Call, callsOfAPart)
			for i := range calls {
				calls[i] = &command.Call{Caller: command.CallerFunc(func(*command.Call) { finished.Done() })}
			}
			b.Part(part, parts).Submit(calls[:callsOfAPart/2])
			b.Part(part, parts).Submit(calls[callsOfAPart/2:])
		}
		finished.Wait()
		for connection := range uses {
			if uses[connection].Swap(0) == 0 {
				t.Errorf("none of %d parts used connection %d", parts, connection)
			}
		}
	}
}
