package clientapi

import (
	"context"
	"errors"
	"fmt"

	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/routing/cut"
	"github.com/larchkv/larch/internal/server/rpc"
	larchpb "github.com/larchkv/larch/proto"
)

// maxCuts is how many cuts a node takes at once. Each can need some megabytes, so further ones wait their turn.
const maxCuts = 2

func (s *service) Cut(ctx context.Context, in *larchpb.CutRequest) (*larchpb.CutResponse, error) {
	a, err := s.accessOf(rpc.CallOf(ctx))
	if err != nil {
		return nil, err
	}
	// A caller may take a cut of the keys that it may then read.
	span := keyspace.Span{Start: string(in.GetStart()), End: string(in.GetEnd())}
	scan := command.Cursor{Span: span}.Request(command.ScanAt, 1)
	if verdict, reason := a.check(&scan); verdict != command.Done {
		return nil, failure(verdict, reason)
	}
	if format := a.Format(); format < formats.V11 {
		return &larchpb.CutResponse{Obstacle: fmt.Sprintf("the cluster keeps format %v until larch upgrade finalize", format)}, nil
	}
	select {
	case s.cuts <- struct{}{}:
		defer func() { <-s.cuts }()
	case <-ctx.Done():
		return nil, status.FromContextError(ctx.Err()).Err()
	}
	taken, err := cut.Take(ctx, a.Router, span)
	if errors.Is(err, cut.ErrNoHistory) {
		return &larchpb.CutResponse{Obstacle: err.Error()}, nil
	} else if err != nil {
		return nil, failure(command.Unavailable, err.Error())
	}
	out := &larchpb.CutResponse{Cursor: taken.Cursor.String()}
	for _, s := range taken.Settlements {
		out.Settlements = append(out.Settlements, &larchpb.Settlement{Key: []byte(s.Key), CountDelta: s.Count, HeldDelta: s.Held})
	}
	if size := min(proto.Size(out), gatherBytes); size > rpc.SmallBytes { // a slow caller must not keep it uncounted
		claim := a.call.ReserveReply(ctx, size)
		if claim == nil {
			return nil, status.FromContextError(ctx.Err()).Err()
		}
		a.call.Keep(claim, size)
	}
	return out, nil
}
