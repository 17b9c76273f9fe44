package clientapi

import (
	"context"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/wire"
	larchpb "github.com/larchkv/larch/proto"
)

// lineBytes is what a decoded line takes in memory, besides its key.
const lineBytes = 112

// writeCart runs a write to a cart or an adjustment, with its lines if it has any.
func (s *service) writeCart(
	ctx context.Context, name []byte, cmd command.Command, lines []*larchpb.Line,
) (*larchpb.Done, error) {
	var encoded []byte
	for _, l := range lines {
		encoded = command.AppendLines(encoded, command.Line{Key: wire.View(l.GetKey()), Quantity: l.GetQuantity()})
	}
	if err := callOf(ctx).claim(len(lines)*lineBytes + cap(encoded)); err != nil {
		return nil, err
	}
	cmd.Value = wire.View(encoded)
	_, err := s.run(ctx, name, cmd)
	return &larchpb.Done{}, err
}

func (s *service) StockAdjust(ctx context.Context, in *larchpb.StockAdjustRequest) (*larchpb.Done, error) {
	return s.writeCart(ctx, in.GetName(), command.Command{Op: command.StockAdjust}, in.GetLines())
}

func (s *service) CartReserve(ctx context.Context, in *larchpb.CartReserveRequest) (*larchpb.Done, error) {
	cmd := command.Command{Op: command.CartReserve, N: in.GetVersion(), M: in.GetTtlMs()}
	return s.writeCart(ctx, in.GetCart(), cmd, in.GetLines())
}

func (s *service) CartExtend(ctx context.Context, in *larchpb.CartExtendRequest) (*larchpb.Done, error) {
	return s.writeCart(ctx, in.GetCart(), command.Command{Op: command.CartExtend, M: in.GetTtlMs()}, nil)
}

func (s *service) CartCommit(ctx context.Context, in *larchpb.CartSaleRequest) (*larchpb.Done, error) {
	return s.writeCart(ctx, in.GetCart(), command.Command{Op: command.CartCommit, N: in.GetVersion()}, in.GetLines())
}

func (s *service) CartSell(ctx context.Context, in *larchpb.CartSaleRequest) (*larchpb.Done, error) {
	return s.writeCart(ctx, in.GetCart(), command.Command{Op: command.CartSell, N: in.GetVersion()}, in.GetLines())
}

func (s *service) CartRelease(ctx context.Context, in *larchpb.CartRequest) (*larchpb.Done, error) {
	return s.writeCart(ctx, in.GetCart(), command.Command{Op: command.CartRelease}, nil)
}

func (s *service) CartGet(ctx context.Context, in *larchpb.CartRequest) (*larchpb.Cart, error) {
	res, err := s.run(ctx, in.GetCart(), command.Command{Op: command.CartGet})
	if !res.Found {
		return &larchpb.Cart{}, err
	}
	cart := res.Cart()
	out := &larchpb.Cart{
		State: larchpb.Cart_State(cart.State), Version: cart.Version,
		LastTried: cart.LastTried, MsLeft: cart.MillisLeft,
	}
	for _, l := range cart.Lines {
		out.Lines = append(out.Lines, &larchpb.Line{Key: wire.ViewBytes(l.Key), Quantity: l.Quantity})
	}
	return out, nil
}
