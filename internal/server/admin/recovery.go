package admin

import (
	"context"
	"fmt"
	"slices"

	"google.golang.org/grpc/metadata"

	"github.com/larchkv/larch/internal/cluster/recovery"
	"github.com/larchkv/larch/internal/ops/adminpb"
)

func (s service) Report(_ context.Context, request *adminpb.ReportRequest) (*adminpb.RecoveryReport, error) {
	if request.Next != nil {
		bytes, part, err := s.transfers.continueReport(request.Next)
		return &adminpb.RecoveryReport{Report: bytes, Part: part, Process: s.process}, toStatus(err)
	}
	report, err := s.Core.Report()
	if err != nil {
		return nil, toStatus(err)
	}
	reply := &adminpb.RecoveryReport{
		Report: report.Append(nil), Process: s.process, TicketLastsNanos: int64(report.TicketLasts),
	}
	if request.InParts {
		reply.Report, reply.Part = s.transfers.beginReport(reply.Report)
	}
	return reply, nil
}

// Excuse is apart from Recover since an admin's token is enough for it. A frozen node can judge no token.
func (s service) Excuse(ctx context.Context, request *adminpb.RecoveryOrder) (*adminpb.Empty, error) {
	return &adminpb.Empty{}, s.takeOrder(ctx, request, func(step recovery.Step) bool { return step == recovery.Excuse })
}

func (s service) Recover(ctx context.Context, request *adminpb.RecoveryOrder) (*adminpb.Empty, error) {
	return &adminpb.Empty{}, s.takeOrder(ctx, request, func(recovery.Step) bool { return true })
}

// takeOrder takes an order or a part of one, and obeys it once it is complete.
func (s service) takeOrder(ctx context.Context, request *adminpb.RecoveryOrder, allows func(recovery.Step) bool) error {
	self := s.Core.Identity()
	addressees := metadata.ValueFromIncomingContext(ctx, adminpb.AddresseeKey)
	if !slices.Contains(addressees, adminpb.Addressee(self.Cluster, self.Node)) {
		return refusal(fmt.Errorf("this order is not addressed to n%d of cluster %x", self.Node, self.Cluster))
	}
	if request.Process != 0 && request.Process != s.process {
		return refusal(fmt.Errorf("this order is for another process of n%d: the node has restarted, or a copy reported", self.Node))
	}
	whole, complete, err := s.transfers.addToOrder(request)
	if !complete {
		return toStatus(err)
	}
	order, err := recovery.DecodeOrder(whole)
	if err != nil || !allows(order.Step) {
		return refusal(errUnknownRequest)
	}
	return toStatus(s.Core.Obey(order))
}
