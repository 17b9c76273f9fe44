package adminclient

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/grpc/metadata"

	"github.com/larchkv/larch/internal/cluster/recovery"
	"github.com/larchkv/larch/internal/server/admin/adminpb"
)

// This file carries the reports and orders of package recovery. They grow with the cluster, so they go in parts.

func (c *Client) readReport(ctx context.Context, addr string) (*recovery.Report, error) {
	var parts adminpb.Assembly
	var ticketLasts time.Duration
	for request := (&adminpb.ReportRequest{InParts: true}); ; request.Next = parts.Next() {
		reply, err := call(ctx, c, addr, reportTimeout, adminpb.AdminClient.Report, request)
		if err != nil {
			return nil, err
		}
		whole, complete, err := parts.Add(reply.Report, reply.Part)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", addr, err)
		}
		ticketLasts = max(ticketLasts, time.Duration(reply.TicketLastsNanos))
		if !complete {
			continue
		}
		report, err := recovery.DecodeReport(whole)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", addr, adminpb.ErrOtherFormat)
		}
		report.AnsweredAt, report.Process, report.TicketLasts = addr, reply.Process, ticketLasts
		return report, nil
	}
}

// sendOrder gives an encoded order to the very process that gave a report.
func (c *Client) sendOrder(ctx context.Context, to *recovery.Report, step recovery.Step, whole []byte) error {
	m, timeout := adminpb.AdminClient.Recover, callTimeout
	switch step {
	case recovery.Excuse:
		m = adminpb.AdminClient.Excuse
	case recovery.Prepare:
		timeout = time.Hour // the node first reads the replicas that it is to keep, or syncs all that a restore has sent it
	}
	ctx = metadata.AppendToOutgoingContext(ctx, adminpb.AddresseeKey, adminpb.Addressee(to.Cluster, to.ID))
	send := func(bytes []byte, part *adminpb.Part) error {
		request := &adminpb.RecoveryOrder{Order: bytes, Part: part, Process: to.Process}
		_, err := call(ctx, c, to.AnsweredAt, timeout, m, request)
		return err
	}
	if takesParts := to.Process != 0; !takesParts || len(whole) <= adminpb.MaxPartBytes || step == recovery.Fill {
		return send(whole, nil) // parcels are bounded already, and several are sent at once
	}
	parts := adminpb.InParts(whole)
	for offset := uint64(0); offset < uint64(len(whole)); offset += adminpb.MaxPartBytes {
		if err := send(parts.At(offset)); err != nil {
			return err
		}
	}
	return nil
}
