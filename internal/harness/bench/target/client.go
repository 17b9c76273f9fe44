package target

import (
	"context"
	"slices"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/harness/bench"
	"github.com/larchkv/larch/internal/harness/translate"
)

// Client drives a cluster through the public Go client, as an application would.
type Client []single

type single struct{ *client.Client }

// Dial connects to a cluster. It opens a client for each lane, because a client
// has one lock, and passing that between cores would be the generator's main cost.
func Dial(ctx context.Context, addrs []string) (Client, error) {
	return DialWith(ctx, func(ctx context.Context, options ...client.Option) (*client.Client, error) {
		return client.Dial(ctx, addrs, options...)
	})
}

// DialWith is Dial for a caller that has options of its own, such as credentials.
func DialWith(ctx context.Context, dial Dialer) (Client, error) {
	return dialMany(ctx, func(int) Dialer { return dial }, bench.DefaultLanes())
}

// Dialer opens one client.
type Dialer func(context.Context, ...client.Option) (*client.Client, error)

func dialMany(ctx context.Context, dialer func(client int) Dialer, clients int) (Client, error) {
	const unlimited = 1 << 30 // the generator bounds what is in flight
	var t Client
	for i := range clients {
		c, err := dialer(i)(ctx, client.WithMaxPending(unlimited))
		if err != nil {
			t.Close()
			return nil, err
		}
		t = append(t, single{c})
	}
	return t, nil
}

// Close ends the calls that are under way.
func (t Client) Close() {
	for _, c := range t {
		c.Close()
	}
}

// Submit implements bench.Target.
func (t Client) Submit(calls []*command.Call) { t[0].Submit(calls) }

// Part implements bench.Divisible.
func (t Client) Part(i, parts int) bench.Target {
	if parts == 1 {
		return &spread{clients: t}
	}
	return t[i%len(t)]
}

// spread is all the clients, for one goroutine to use. That is how a hot key is sent, since only one lane can keep its
// ledger. Its callers would be many processes, and one client's lock gives out before a node does.
type spread struct {
	clients Client
	next    int
}

// Submit implements bench.Target. Thin traffic stays on one client.
func (s *spread) Submit(calls []*command.Call) {
	if len(calls) >= manyCalls {
		s.next = (s.next + 1) % len(s.clients)
	}
	s.clients[s.next].Submit(calls)
}

const manyCalls = 200

// Submit implements bench.Target. Many calls are worth a goroutine, which spares the lane half of its work.
// That matters for a hot key, whose commands all come from one lane.
func (c single) Submit(calls []*command.Call) {
	if len(calls) >= manyCalls {
		go c.start(slices.Clone(calls))
	} else {
		c.start(slices.Clone(calls))
	}
}

func (c single) start(calls []*command.Call) {
	const ahead = 8 // answers come roughly in order
	var ops [128]client.Op
	for first := 0; first < len(calls); first += len(ops) {
		rest := calls[first:]
		batch := ops[:min(len(rest), len(ops))]
		for i := range batch {
			bench.Prefetch(rest[min(i+ahead, len(rest)-1)])
			batch[i] = translate.Op(rest[i].Key, &rest[i].Commands[0])
		}
		c.GoAll(batch, func(i int, res client.Result, err error) {
			bench.Prefetch(rest[min(i+ahead, len(rest)-1)])
			finish(rest[i], &res, err)
		})
	}
}

func finish(call *command.Call, res *client.Result, err error) {
	if err == nil {
		if call.Commands[0].Op == command.StockGet {
			res.N = res.Stock.OnHand
		}
		Answer(call, command.Result{N: res.N, Held: res.Stock.Held})
		return
	}
	status, code := translate.ClientError(err)
	if cmd := &call.Commands[0]; status == command.Done && cmd.Op.Cart() {
		Answer(call, translate.Refusal(cmd, code, err.Error()))
		return
	}
	if status == command.Done {
		Answer(call, command.Result{Code: code})
		return
	}
	if status != command.Unavailable { // those come in floods, and words for each would slow the generator
		call.Reason = err.Error()
	}
	call.Finish(status)
}
