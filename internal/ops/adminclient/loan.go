package adminclient

import (
	"context"
	"strings"

	"google.golang.org/grpc/metadata"

	"github.com/larchkv/larch/internal/cluster/loan"
	"github.com/larchkv/larch/internal/ops/adminpb"
	"github.com/larchkv/larch/internal/storage/datadir"
)

// Loan takes a request to a keeper. Only a node may call it.
func (c *Client) Loan(ctx context.Context, cluster uint64, keeper datadir.Keeper, q loan.Request) error {
	conn, err := c.conn(keeper.Addr)
	if err != nil {
		return err
	}
	ctx = metadata.AppendToOutgoingContext(ctx, adminpb.AddresseeKey, adminpb.Addressee(cluster, keeper.Node))
	ctx, cancel := context.WithTimeout(ctx, loan.CallTimeout)
	defer cancel()
	request := &adminpb.LoanRequest{Lender: uint32(q.Lender), Ticket: q.Ticket, Claimant: q.Claimant}
	switch reply, err := adminpb.NewMembershipClient(conn).Loan(ctx, request); {
	case reply.GetGranted():
		return nil
	case err == nil:
		return loan.ErrRefused
	case strings.Contains(err.Error(), "connection refused"):
		return loan.ErrNotListening
	default:
		return explain(keeper.Addr, err)
	}
}
