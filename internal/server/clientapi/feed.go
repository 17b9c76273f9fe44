package clientapi

import (
	"cmp"
	"context"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/routing/router"
	"github.com/larchkv/larch/internal/server/rpc"
	larchpb "github.com/larchkv/larch/proto"
)

func (s *service) StockHistory(
	ctx context.Context, in *larchpb.StockHistoryRequest,
) (*larchpb.StockHistoryResponse, error) {
	limit := cmp.Or(in.GetLimit(), command.MaxPageItems)
	res, err := s.run(ctx, in.GetKey(), command.HistoryAfter(command.LogicalTime(in.GetAfter()), limit))
	return &larchpb.StockHistoryResponse{Events: eventsOf(res.Items), More: res.More}, err
}

func (s *service) FeedStart(ctx context.Context, in *larchpb.FeedStartRequest) (*larchpb.FeedStartResponse, error) {
	span := keyspace.Span{Start: wire.View(in.GetStart()), End: wire.View(in.GetEnd())}
	out, err := s.readFeed(ctx, command.Cursor{Span: span}, command.FeedFilter{}, 0, 0)
	return &larchpb.FeedStartResponse{Cursor: out.GetCursor()}, err
}

func (s *service) FeedRead(ctx context.Context, in *larchpb.FeedReadRequest) (*larchpb.FeedReadResponse, error) {
	return s.readFiltered(ctx, in, command.FeedFilter{})
}

// FeedCrossings is a method of its own, because a node that did not know a new field of FeedRead would ignore it.
func (s *service) FeedCrossings(
	ctx context.Context, in *larchpb.FeedCrossingsRequest,
) (*larchpb.FeedReadResponse, error) {
	filter, err := command.Crosses(in.GetLevel())
	if err != nil {
		return nil, failure(command.Invalid, err.Error())
	}
	read := &larchpb.FeedReadRequest{Cursor: in.GetCursor(), Limit: in.GetLimit(), WaitMs: in.GetWaitMs()}
	return s.readFiltered(ctx, read, filter)
}

func (s *service) readFiltered(
	ctx context.Context, in *larchpb.FeedReadRequest, filter command.FeedFilter,
) (*larchpb.FeedReadResponse, error) {
	cursor, badCursor := command.ParseCursor(in.GetCursor())
	wait, badWait := command.FeedWait(in.GetWaitMs())
	if err := cmp.Or(badCursor, badWait); err != nil {
		return nil, failure(command.Invalid, err.Error())
	}
	return s.readFeed(ctx, cursor, filter, in.GetLimit(), wait)
}

func (s *service) readFeed(
	ctx context.Context, cursor command.Cursor, filter command.FeedFilter, limit int64, wait time.Duration,
) (*larchpb.FeedReadResponse, error) {
	waiting, endWait := rpc.CallOf(ctx).UntilDrain(ctx) // or the reader would be cut off by its node's stop
	defer endWait()
	res, next, err := router.AwaitEvents(cursor, wait, waiting.Done(), func(c command.Cursor) (command.Result, error) {
		q := c.FeedRequest(cmp.Or(limit, command.DefaultFeedLimit), filter)
		res, err := s.run(ctx, wire.ViewBytes(q.Key), q.Commands[0])
		ctx = waiting // only the first poll is needed for an answer
		return res, err
	})
	return &larchpb.FeedReadResponse{Cursor: next.String(), Events: eventsOf(res.Items)}, err
}

func eventsOf(items []command.Item) []*larchpb.Event {
	events := make([]*larchpb.Event, len(items))
	for i := range items {
		e := items[i].Event()
		events[i] = &larchpb.Event{
			Key: []byte(e.Key), Time: int64(e.Time), WallMs: e.WallMillis,
			Kind: larchpb.Event_Kind(e.Kind), Id: []byte(e.ID),
			OnHandDelta: e.OnHandDelta, HeldDelta: e.HeldDelta, OnHand: e.OnHand, Held: e.Held, Shortfall: e.Shortfall,
		}
	}
	return events
}
