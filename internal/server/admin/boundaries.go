package admin

import (
	"context"
	"errors"
	"fmt"

	"github.com/larchkv/larch/internal/multiraft/host"
	"github.com/larchkv/larch/internal/server/admin/adminpb"
	"github.com/larchkv/larch/internal/server/core"
)

func (s service) Merge(ctx context.Context, request *adminpb.SplitRequest) (*adminpb.SplitReply, error) {
	return s.atEachKey(ctx, request, (*core.Member).Merge)
}

// atEachKey splits or merges at all of a request's keys at once.
func (s service) atEachKey(
	ctx context.Context, request *adminpb.SplitRequest, act func(m *core.Member, key string, done func(error)),
) (*adminpb.SplitReply, error) {
	m, err := member(ctx, s.Core)
	if err != nil {
		return nil, err
	}
	for _, key := range request.Keys {
		if err := adminpb.ValidateSplitKey(string(key)); err != nil {
			return nil, refusal(err)
		}
	}
	outcomes := make([]error, len(request.Keys))
	err = awaitEach(ctx, len(request.Keys), func(i int, done func(error)) {
		act(m, string(request.Keys[i]), func(err error) {
			outcomes[i] = err
			done(nil)
		})
	})
	if err != nil {
		return nil, err
	}
	reply := &adminpb.SplitReply{Errors: make([]string, len(outcomes))}
	for i, err := range outcomes {
		if errors.Is(err, host.ErrUnmergeable) {
			return nil, refusal(fmt.Errorf("at %q %w", request.Keys[i], err))
		} else if err != nil {
			reply.Errors[i] = err.Error()
		}
	}
	return reply, nil
}

func (s service) Split(ctx context.Context, request *adminpb.SplitRequest) (*adminpb.SplitReply, error) {
	return s.atEachKey(ctx, request, (*core.Member).Split)
}
