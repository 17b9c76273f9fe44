package clientapi_test

import (
	"runtime"
	"slices"
	"strings"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/larchkv/larch/internal/base/budget"
	"github.com/larchkv/larch/internal/base/command"
	larchpb "github.com/larchkv/larch/proto"
)

func TestALongListIsRefusedWithoutBeingDecoded(t *testing.T) {
	const items, mostBytes = 1 << 20, 48 << 20
	api := serve(t, newNode(t, func(c *command.Call) { answer(c, command.Result{}) }), nil)
	cart := &larchpb.CartReserveRequest{Cart: []byte("c"), Version: 1, TtlMs: 1}
	cart.Lines = slices.Repeat([]*larchpb.Line{{}}, items)
	copy(cart.Lines, slices.Repeat([]*larchpb.Line{{Key: []byte("k"), Quantity: 1}}, command.MaxCartLines))
	keys := &larchpb.KeysRequest{Keys: make([][]byte, items)}
	manyLines := &larchpb.CartSourceRequest{Lines: slices.Repeat([]*larchpb.SourceLine{{}}, items)}
	manyKeys := &larchpb.CartSourceRequest{Lines: []*larchpb.SourceLine{{Keys: keys.Keys}}}
	for limit, send := range map[string]func() error{
		"256 lines":       func() error { _, err := api.CartReserve(t.Context(), cart); return err },
		"256 keys":        func() error { _, err := api.CartSource(t.Context(), manyLines); return err },
		"256 keys in all": func() error { _, err := api.CartSource(t.Context(), manyKeys); return err },
		"1024 keys":       func() error { _, err := api.StockGetMany(t.Context(), keys); return err },
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		err := send()
		runtime.ReadMemStats(&after)
		if status.Code(err) != codes.InvalidArgument || !strings.Contains(err.Error(), limit) {
			t.Errorf("beyond %s: %v", limit, err)
		}
		if bytes := after.TotalAlloc - before.TotalAlloc; bytes > mostBytes {
			t.Errorf("beyond %s: a request of 2 MiB took %d MiB", limit, bytes>>20)
		}
	}
}

func TestTheReadsOfManyKeysAreClaimedWhileTheyWait(t *testing.T) {
	const keys = 1024
	memory, waiting := budget.New(budget.AmpleBytes), make(chan *command.Call, keys)
	node := newNode(t, func(c *command.Call) { waiting <- c })
	api := larchpb.NewLarchClient(dial(t, setup{node: node, memory: memory}.listen(t)))
	go func() {
		for i := range keys {
			c := <-waiting
			if used := memory.Used(); i == 0 && used < keys*512 {
				t.Errorf("only %d bytes are claimed", used)
			}
			answer(c, command.Result{N: 3})
		}
	}()
	out, err := api.StockGetMany(t.Context(), &larchpb.KeysRequest{Keys: slices.Repeat([][]byte{{'k'}}, keys)})
	if err != nil || len(out.Stocks) != keys || out.Stocks[keys-1].OnHand != 3 {
		t.Errorf("got %d counts: %v", len(out.GetStocks()), err)
	}
}
