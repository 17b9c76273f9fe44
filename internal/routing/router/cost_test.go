package router_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/routing/router"
)

// gathering is Links that keep what they are sent.
type gathering struct{ copies []*command.Call }

func (g *gathering) Send(_ keyspace.NodeID, calls []*command.Call) {
	g.copies = append(g.copies, calls...)
}

const callsOfARound = 256

// newRound returns a function that submits and answers a round of calls on 500 ranges, as a node's Redis port does.
func newRound() func() {
	rt, links, caller := sched.NewSystem(), new(gathering), new(tally)
	rt.Stop()
	r := router.New(router.Config{Runtime: rt, Ticks: new(ticks.Heard), Links: links})
	keys := make([]string, 501)
	for i := range keys {
		keys[i] = fmt.Sprintf("larchmont/store/%04d/gtin/%014d", rand.IntN(23), rand.Int64N(1e13))
	}
	slices.Sort(keys)
	for i, end := range keys[1:] {
		r.Learn(span(keyspace.RangeID(2+i), 1, keys[i], end, keyspace.NodeID(1+i%3)))
	}
	calls := make([]*command.Call, callsOfARound)
	for i := range calls {
		calls[i] = &command.Call{Caller: caller}
		calls[i].Commands = []command.Command{{Op: command.StockGet}}
	}
	return func() {
		for _, c := range calls {
			c.Key = keys[rand.IntN(len(keys)-1)]
		}
		r.Submit(calls)
		for _, c := range links.copies {
			c.Results = append(c.Results, command.Result{N: 1})
		}
		command.FinishAll(links.copies)
		links.copies = links.copies[:0]
	}
}

func BenchmarkARound(b *testing.B) {
	round := newRound()
	for b.Loop() {
		round()
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*callsOfARound), "ns/call")
}
