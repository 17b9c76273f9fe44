package clientapi

import (
	"context"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/tap"
)

// callParent is a connection's context, from which gRPC derives that of each call.
//
// gRPC starts a timer for a call's deadline, and never stops it if the call is refused at its headers. Anyone could
// thus leave millions of timers behind, each for years. Only the end of the parent context can stop one, so each call
// needs a parent of its own. A callParent stands for the parent of the connection's next call, and is renewed after
// each. That is sound because gRPC derives a call's context and asks the tap on one goroutine, a call at a time.
type callParent struct {
	connection context.Context
	next       atomic.Pointer[cancelable]
}

type cancelable struct {
	context.Context
	cancel context.CancelFunc
}

type callParentKey struct{}

func newCallParent(connection context.Context) *callParent {
	p := new(callParent)
	// gRPC itself cancels the calls of a connection that ends, so the connection need not keep their parents.
	p.connection = context.WithValue(context.WithoutCancel(connection), callParentKey{}, p)
	p.renew()
	return p
}

// renew returns the parent of the call whose headers have just come.
func (p *callParent) renew() *cancelable {
	ctx, cancel := context.WithCancel(p.connection)
	return p.next.Swap(&cancelable{ctx, cancel})
}

func (p *callParent) Deadline() (time.Time, bool) { return time.Time{}, false }
func (p *callParent) Done() <-chan struct{}       { return p.next.Load().Done() }
func (p *callParent) Err() error                  { return p.next.Load().Err() }
func (p *callParent) Value(key any) any           { return p.next.Load().Value(key) }

// cancelRefused ends the context of each call that judge refuses.
func cancelRefused(judge tap.ServerInHandle) tap.ServerInHandle {
	return func(ctx context.Context, info *tap.Info) (context.Context, error) {
		parent := ctx.Value(callParentKey{}).(*callParent).renew()
		ctx, err := judge(ctx, info)
		if err != nil {
			parent.cancel()
		}
		return ctx, err
	}
}
