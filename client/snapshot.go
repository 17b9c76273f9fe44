package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/routing/seeds"
	larchpb "github.com/larchkv/larch/proto"
)

// ErrNoSnapshot means that the cluster cannot give counts of one moment as it is set up: it keeps no history, or its
// upgrade has yet to be finalized. Scan works all the same.
var ErrNoSnapshot = errors.New("the counts are not of one moment")

// Snapshot returns the stock records from start up to, but not including, end, as they all were at one moment during
// the call. An empty end means no bound. The records show every write that was confirmed before the call, and all or
// nothing of each cart's change and of each adjustment.
//
// The records are read in pages as they are yielded, and the cluster keeps nothing for them but its history. If that no
// longer reaches back to the moment, the sequence ends with ErrTrimmed. Other errors are as for Scan.
//
// To find the moment can take up to a minute, when very many holds have just run out. A deadline of ctx bounds that
// wait, and so does WithTimeout. The default timeout only ends the retries.
func (c *Client) Snapshot(ctx context.Context, start, end string) (iter.Seq2[Row, error], error) {
	cut, err := c.takeCut(ctx, &larchpb.CutRequest{Start: []byte(start), End: []byte(end)})
	if err != nil {
		return nil, err
	}
	if cut.GetObstacle() != "" {
		return nil, fmt.Errorf("%w, since %s", ErrNoSnapshot, cut.GetObstacle())
	}
	cursor, err := command.ParseCursor(cut.GetCursor())
	if err != nil {
		return nil, err
	}
	cursor.To = cursor.From
	scan := cursor.Request(command.ScanAt, 0)
	rows := list(ctx, c, Op{scan.Key, scan.Commands[0]}, 0, rowOf)
	return withSettlements(rows, cut.GetSettlements()), nil
}

// withSettlements adds settlements to rows. Both are in key order. A transfer can settle a key that has no row yet.
func withSettlements(rows iter.Seq2[Row, error], settlements []*larchpb.Settlement) iter.Seq2[Row, error] {
	return func(yield func(Row, error) bool) {
		ahead := settlements
		settled := func(before Stock) Row {
			s := ahead[0]
			ahead = ahead[1:]
			count, held := before.OnHand-before.Shortfall+s.GetCountDelta(), before.Held+s.GetHeldDelta()
			onHand := max(count, held)
			return Row{Key: string(s.GetKey()), Stock: &Stock{OnHand: onHand, Held: held, Shortfall: onHand - count}}
		}
		for row, err := range rows {
			for err == nil && len(ahead) > 0 && string(ahead[0].GetKey()) < row.Key {
				if !yield(settled(Stock{}), nil) {
					return
				}
			}
			if err == nil && len(ahead) > 0 && string(ahead[0].GetKey()) == row.Key {
				row = settled(*row.Stock)
			}
			if !yield(row, err) || err != nil {
				return
			}
		}
		for len(ahead) > 0 && yield(settled(Stock{}), nil) {
		}
	}
}

// takeCut asks one node after another, until one gives a definite answer or the time is up. A node that is cut off
// from its peers can take the default timeout to say so. A second node is therefore asked even after that, or, if a
// limit was given, beside the first once half of it has passed.
func (c *Client) takeCut(ctx context.Context, request *larchpb.CutRequest) (*larchpb.CutResponse, error) {
	timeout, deadline := c.timeFor(ctx)
	giveUpAt := c.runtime.Now() + timeout
	attempts, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(c.ctx, cancel)()
	if deadline == 0 && c.timeoutGiven {
		defer time.AfterFunc(timeout, cancel).Stop()
	}
	var halfTime <-chan time.Time
	if deadline != 0 || c.timeoutGiven {
		halfTime = time.After(timeout / 2)
	}
	answers := make(chan cutAnswer, 2) // no more are ever awaited
	for attempt, candidates := 1, c.seeds; ; attempt++ {
		candidates = c.beginCut(attempts, candidates, request, answers)
		var answer cutAnswer
		select {
		case answer = <-answers:
		case <-halfTime:
			continue
		}
		cut, err := answer.cut, answer.err
		failure := &Error{Op: opNames[command.ScanAt], Key: string(request.GetStart()), detail: status.Convert(err).Message()}
		switch code := status.Code(err); {
		case err == nil:
			return cut, nil
		case code == codes.Unimplemented:
			return &larchpb.CutResponse{Obstacle: "a node runs an earlier release"}, nil
		case code == codes.InvalidArgument:
			failure.Err = ErrInvalid
		case code == codes.PermissionDenied:
			failure.Err = ErrForbidden
		case code == codes.Unauthenticated:
			failure.Err = ErrUnauthenticated
		case c.ctx.Err() != nil:
			failure.Err = ErrClosed
		case attempts.Err() != nil || attempt > 1 && c.runtime.Now() > giveUpAt:
			failure.Err, failure.cause = ErrTryAgain, ctx.Err()
		default:
			sleep(attempts, refreshGap)
			continue
		}
		return nil, failure
	}
}

type cutAnswer struct {
	cut *larchpb.CutResponse
	err error
}

// beginCut asks the candidate that is the quickest to say that it is of the Client's cluster, and puts one answer on
// the channel. It returns the candidates for the next attempt.
func (c *Client) beginCut(
	ctx context.Context, candidates []string, request *larchpb.CutRequest, answers chan<- cutAnswer,
) (next []string) {
	ctx, cancel := context.WithTimeout(ctx, longestPage)
	node, err := seeds.Find(ctx, candidates, c.cluster, c.clusterAt)
	go func() {
		defer cancel()
		answer := cutAnswer{err: err}
		if err == nil {
			answer.cut, answer.err = c.askForCut(ctx, node.Addr, request)
		}
		answers <- answer
	}()
	others := slices.DeleteFunc(shuffledMembers(node), func(addr string) bool { return addr == node.Addr })
	if len(others) == 0 {
		return c.seeds
	}
	return others[:min(len(others), maxCandidates)]
}

func (c *Client) askForCut(ctx context.Context, addr string, request *larchpb.CutRequest) (*larchpb.CutResponse, error) {
	conn, err := c.connect(addr)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	// The connection fails after pageTimeout of silence, and a cut of many ranges can take longer. So the node is
	// asked something small meanwhile, which it answers for as long as it is alive.
	go func() {
		for sleep(ctx, pageTimeout/4); ctx.Err() == nil; sleep(ctx, pageTimeout/4) {
			_, _ = c.page(ctx, conn, math.MaxInt64) // a failure of the connection ends the cut too
		}
	}()
	return larchpb.NewLarchClient(conn).Cut(c.withToken(ctx), request, grpc.MaxCallRecvMsgSize(math.MaxInt32))
}
