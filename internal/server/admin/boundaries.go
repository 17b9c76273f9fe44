package admin

import (
	"context"
	"errors"
	"fmt"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/multiraft/host"
	"github.com/larchkv/larch/internal/ops/adminpb"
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
		// A copy that was held up could otherwise undo what its operator has done at that key since.
		now := m.Router.Locate(&command.Request{Key: string(request.Keys[i]), Commands: []command.Command{{Op: command.Exists}}})
		if i < len(request.Epochs) && now != nil && now.Epoch > request.Epochs[i] {
			outcomes[i] = errors.New("its range has changed meanwhile")
			done(nil)
			return
		}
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
			reply.Preparing = reply.Preparing || errors.Is(err, host.ErrPreparingSplit)
		}
	}
	return reply, nil
}

func (s service) Split(ctx context.Context, request *adminpb.SplitRequest) (*adminpb.SplitReply, error) {
	return s.atEachKey(ctx, request, (*core.Member).Split)
}
