package admin

import (
	"context"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/cluster/loan"
	"github.com/larchkv/larch/internal/ops/adminpb"
)

func (s membership) Loan(ctx context.Context, request *adminpb.LoanRequest) (*adminpb.LoanReply, error) {
	m, err := member(ctx, s.core)
	if err != nil { // the process that was meant has gone, and its tickets with it
		return &adminpb.LoanReply{}, nil
	}
	q := loan.Request{Lender: keyspace.NodeID(request.Lender), Ticket: request.Ticket, Claimant: request.Claimant}
	return &adminpb.LoanReply{Granted: m.Keeper.Serve(q) == nil}, nil
}
