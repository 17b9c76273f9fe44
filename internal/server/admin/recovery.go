package admin

import (
	"context"
	"fmt"
	"slices"

	"google.golang.org/grpc/metadata"

	"github.com/larchkv/larch/internal/cluster/recovery"
	"github.com/larchkv/larch/internal/server/admin/adminpb"
)

func (s service) Report(context.Context, *adminpb.Empty) (*adminpb.RecoveryReport, error) {
	report, err := s.Core.Report()
	if err != nil {
		return nil, toStatus(err)
	}
	return &adminpb.RecoveryReport{Report: report.Append(nil)}, nil
}

// Excuse is apart from Recover since an admin's token is enough for it. A frozen node can judge no token.
func (s service) Excuse(ctx context.Context, request *adminpb.RecoveryOrder) (*adminpb.Empty, error) {
	if order, err := recovery.DecodeOrder(request.Order); err != nil || order.Step != recovery.Excuse {
		return nil, refusal(errUnknownRequest)
	}
	return s.Recover(ctx, request)
}

func (s service) Recover(ctx context.Context, request *adminpb.RecoveryOrder) (*adminpb.Empty, error) {
	order, err := recovery.DecodeOrder(request.Order)
	if err != nil {
		return nil, refusal(errUnknownRequest)
	}
	self := s.Core.Identity()
	addressees := metadata.ValueFromIncomingContext(ctx, adminpb.AddresseeKey)
	if !slices.Contains(addressees, adminpb.Addressee(self.Cluster, self.Node)) {
		return nil, refusal(fmt.Errorf("this order is not addressed to n%d of cluster %x", self.Node, self.Cluster))
	}
	return &adminpb.Empty{}, toStatus(s.Core.Obey(order))
}
