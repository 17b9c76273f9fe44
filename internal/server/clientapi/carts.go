package clientapi

import (
	"cmp"
	"context"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/wire"
	larchpb "github.com/larchkv/larch/proto"
)

func encodeLines(lines []*larchpb.Line) string {
	encoded := make([]byte, 0, 512) // on the stack, and enough for most carts
	for _, l := range lines {
		encoded = command.AppendLines(encoded, command.Line{Key: wire.View(l.GetKey()), Quantity: l.GetQuantity()})
	}
	return string(encoded)
}

func stockAdjust(in *larchpb.StockAdjustRequest) ([]byte, command.Command) {
	return in.Name, command.Command{Op: command.StockAdjust, Value: encodeLines(in.Lines)}
}

func cartReserve(in *larchpb.CartReserveRequest) ([]byte, command.Command) {
	return in.Cart, command.Command{Op: command.CartReserve, N: in.Version, M: in.TtlMs, Value: encodeLines(in.Lines)}
}

func cartExtend(in *larchpb.CartExtendRequest) ([]byte, command.Command) {
	return in.Cart, command.Command{Op: command.CartExtend, M: in.TtlMs}
}

func cartSale(op command.Op) func(*larchpb.CartSaleRequest) ([]byte, command.Command) {
	return func(in *larchpb.CartSaleRequest) ([]byte, command.Command) {
		return in.Cart, command.Command{Op: op, N: in.Version, Value: encodeLines(in.Lines)}
	}
}

func cartRelease(in *larchpb.CartRequest) ([]byte, command.Command) {
	return in.Cart, command.Command{Op: command.CartRelease}
}

func (s *service) CartGet(ctx context.Context, in *larchpb.CartRequest) (*larchpb.Cart, error) {
	res, err := s.run(ctx, in.GetCart(), command.Command{Op: command.CartGet})
	if !res.Found {
		return &larchpb.Cart{}, err
	}
	cart := res.Cart()
	return &larchpb.Cart{
		State: larchpb.Cart_State(cart.State), Version: cart.Version,
		LastTried: cart.LastTried, MsLeft: cart.MillisLeft, Lines: linesOf(cart.Lines),
	}, nil
}

func linesOf(lines []command.Line) (out []*larchpb.Line) {
	for _, l := range lines {
		out = append(out, &larchpb.Line{Key: wire.ViewBytes(l.Key), Quantity: l.Quantity})
	}
	return out
}

func (s *service) CartList(ctx context.Context, in *larchpb.ScanRequest) (*larchpb.CartListResponse, error) {
	limit := cmp.Or(in.GetLimit(), command.MaxPageItems)
	res, err := s.run(ctx, in.GetStart(), command.Command{Op: command.CartScan, End: wire.View(in.GetEnd()), N: limit})
	out := &larchpb.CartListResponse{}
	if res.More {
		out.Next = []byte(res.Value)
	}
	for _, it := range res.Items {
		out.Carts = append(out.Carts, &larchpb.OpenCart{Name: []byte(it.Key), Version: it.N, MsLeft: it.M})
	}
	return out, err
}
