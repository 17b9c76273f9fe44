package admin

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/larchkv/larch/internal/base/chores"
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/ops/adminpb"
	"github.com/larchkv/larch/internal/routing/cartaudit"
	"github.com/larchkv/larch/internal/statemachine/carts"
)

// To audit or to mend, a node asks others, since only a node may read a line or mend one.

func (s service) AuditCarts(ctx context.Context, request *adminpb.CartAuditRequest) (*adminpb.CartAuditReply, error) {
	m, err := member(ctx, s.Core)
	if err != nil {
		return nil, err
	}
	from := carts.Cursor{Key: string(request.Start), Name: string(request.Name)}
	page := cartaudit.Request{From: from, End: string(request.End), SalesSince: command.LogicalTime(request.SalesSince)}
	var found cartaudit.Findings
	err = await(ctx, func(done func(error)) {
		budget := m.Host.Chores()
		budget.Await(chores.Verify, chores.Cost{}, func() {
			began := time.Now()
			cartaudit.Run(m.Router, page, func(f cartaudit.Findings, err error) {
				budget.Charge(chores.Verify, chores.Cost{Time: time.Since(began)})
				found = f
				done(err)
			})
		})
	})
	if err != nil {
		return nil, err
	}
	reply := &adminpb.CartAuditReply{Lines: int64(found.Lines), MayLackSalesSince: int64(found.MayLackSalesSince)}
	if next := found.Next; next != nil {
		reply.Next = &adminpb.CartAuditRequest{
			Start: []byte(next.Key), Name: []byte(next.Name), End: request.End, SalesSince: request.SalesSince,
		}
	}
	reply.Differences, reply.Unclear = encodeDifferences(found.Differences), encodeDifferences(found.Unclear)
	for _, loss := range found.Losses {
		reply.Losses = append(reply.Losses, &adminpb.CartDifference{Cart: []byte(loss.Cart), Key: []byte(loss.Key)})
	}
	return reply, nil
}

func encodeDifferences(differences []cartaudit.Difference) (encoded []*adminpb.CartDifference) {
	for _, d := range differences {
		encoded = append(encoded, &adminpb.CartDifference{
			Cart: []byte(d.Cart), Key: []byte(d.Key), InRecord: d.InRecord, InLine: d.InLine,
			Unsold: d.Unsold, Ahead: d.Ahead, LostSale: d.LostSale,
		})
	}
	return encoded
}

func (s service) FinishRecovery(ctx context.Context, request *adminpb.FinishRecoveryRequest) (*adminpb.Empty, error) {
	m, err := member(ctx, s.Core)
	if err != nil {
		return nil, err
	}
	if uint64(m.Lineage) != request.Lineage {
		return nil, toStatus(errors.New("this node is of another recovery than the one whose carts were mended"))
	}
	if m.Directory.Formats().Active >= formats.V12 && m.Directory.AwaitsMend() { // only that knows when it has finished
		return &adminpb.Empty{}, nil
	}
	return &adminpb.Empty{}, await(ctx, m.Directory.FinishRecovery)
}

func (s service) ReportMend(ctx context.Context, _ *adminpb.Empty) (*adminpb.MendReport, error) {
	m, err := member(ctx, s.Core)
	if err == nil {
		err = await(ctx, m.Directory.CatchUp)
	}
	if err != nil {
		return nil, err
	}
	isUnfinished := m.Directory.AwaitsMend() // first, so that a finished mend's report is whole
	return &adminpb.MendReport{Unfinished: isUnfinished, Found: []byte(m.Directory.MendReport())}, nil
}

func (s service) MendCarts(ctx context.Context, request *adminpb.CartMendRequest) (*adminpb.Empty, error) {
	m, err := member(ctx, s.Core)
	if err != nil {
		return nil, err
	}
	if len(request.Differences) > adminpb.MaxBatch {
		return nil, refusal(fmt.Errorf("mend at most %d lines at a time", adminpb.MaxBatch))
	}
	var differences []cartaudit.Difference
	for _, d := range request.Differences {
		differences = append(differences, cartaudit.Difference{Cart: string(d.Cart), Key: string(d.Key)})
	}
	return &adminpb.Empty{}, await(ctx, func(done func(error)) { cartaudit.Mend(m.Router, differences, done) })
}
