package adminclient

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/grpc/metadata"

	"github.com/larchkv/larch/internal/cluster/recovery"
	"github.com/larchkv/larch/internal/ops/adminpb"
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
		var stop func()
		ctx, stop = c.whileAnswering(ctx, to.AnsweredAt, callTimeout)
		defer stop()
	}
	ctx = metadata.AppendToOutgoingContext(ctx, adminpb.AddresseeKey, adminpb.Addressee(to.Cluster, to.ID))
	send := func(bytes []byte, part *adminpb.Part) error {
		request := &adminpb.RecoveryOrder{Order: bytes, Part: part, Process: to.Process}
		_, err := call(ctx, c, to.AnsweredAt, timeout, m, request)
		if cause := context.Cause(ctx); err != nil && errors.Is(cause, errFellSilent) {
			return fmt.Errorf("n%d at %s %w", to.ID, to.AnsweredAt, cause)
		}
		return err
	}
	if len(whole) <= adminpb.MaxPartBytes || step == recovery.Fill {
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

var errFellSilent = errors.New("has stopped answering: is it paused, or cut off?")

// whileAnswering returns a context for a call that may rightly take long. It ends if the node leaves a quick call
// unanswered for so long. A refusal counts as an answer, and a broken connection ends the long call by itself.
func (c *Client) whileAnswering(ctx context.Context, addr string, patience time.Duration) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		for ctx.Err() == nil {
			silence := time.AfterFunc(patience, func() { cancel(errFellSilent) })
			// Unlike Identify, this does not wait for an order that the node is obeying.
			_, _ = call(ctx, c, addr, 2*patience, adminpb.AdminClient.Directory, &adminpb.DirectoryRequest{})
			silence.Stop()
			select {
			case <-time.After(patience / 10):
			case <-ctx.Done():
			}
		}
	}()
	return ctx, func() { cancel(nil) }
}
