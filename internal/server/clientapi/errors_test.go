package clientapi_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/wire"
	larchpb "github.com/larchkv/larch/proto"
)

func TestARequestThatIsTooLargeToReadIsRefusedAsTheSchemaSays(t *testing.T) {
	api := serve(t, newNode(t, func(c *command.Call) { answer(c, command.Result{}) }), nil)
	_, err := api.Set(t.Context(), &larchpb.SetRequest{Key: []byte("k"), Value: make([]byte, 3_500_000)})
	if s := status.Convert(err); s.Code() != codes.InvalidArgument || !strings.HasPrefix(s.Message(), "ERR ") {
		t.Error(err)
	}
}

func TestARefusalNamesEveryShortLineWithinTheUsualSizeOfTrailers(t *testing.T) {
	const trailerBytes = 8 << 10
	for _, available := range []int64{0, 1 << 40} {
		cart, refusal := &larchpb.CartReserveRequest{Cart: []byte("cart"), Version: 1, TtlMs: 1000}, command.Result{Code: command.Insufficient}
		for i := range command.MaxCartLines {
			cart.Lines = append(cart.Lines, &larchpb.Line{Key: fmt.Appendf(nil, "k%03d", i), Quantity: available + 1})
			refusal.Value += string(wire.Int(wire.Int(nil, int64(i)), available))
		}
		address := listen(t, newNode(t, func(c *command.Call) { answer(c, refusal) }), nil)
		_, err := larchpb.NewLarchClient(dial(t, address, grpc.WithMaxHeaderListSize(trailerBytes))).CartReserve(t.Context(), cart)
		if s := status.Convert(err); s.Code() != codes.FailedPrecondition || strings.Count(s.Message(), ",") != command.MaxCartLines-1 {
			t.Error(err)
		}
	}
}

func TestAnErrorThatQuotesALongKeyKeepsItsCodeWithinTheUsualSizeOfTrailers(t *testing.T) {
	address := listen(t, newNode(t, func(c *command.Call) { answer(c, command.Result{}) }), nil)
	api := larchpb.NewLarchClient(dial(t, address, grpc.WithMaxHeaderListSize(8<<10)))
	key := bytes.Repeat([]byte{0xfe}, command.MaxKeyBytes)
	_, err := api.CartSource(t.Context(), &larchpb.CartSourceRequest{
		Cart: []byte("cart"), Version: 1, TtlMs: 1000,
		Lines: []*larchpb.SourceLine{{Quantity: 1, Keys: [][]byte{key, key}}},
	})
	if s := status.Convert(err); s.Code() != codes.InvalidArgument || !strings.Contains(s.Message(), `\xfe`) {
		t.Error(err)
	}
}
