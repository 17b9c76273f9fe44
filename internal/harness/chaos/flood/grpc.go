package flood

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/larchkv/larch/client"
	larchpb "github.com/larchkv/larch/proto"
)

// errRefused is an answer that says to try again.
var errRefused = errors.New("refused")

// together makes each round's calls at once.
func (c *crowd) together(ctx context.Context, first int, call func(key int) error) error {
	return c.rounds(ctx, func() error {
		var calls errgroup.Group
		for i := range c.Depth {
			calls.Go(func() error {
				err := call(first + i)
				switch {
				case err == nil:
					c.served.Add(1)
				case err == errRefused:
					c.refused.Add(1)
					return nil
				}
				return err
			})
		}
		return calls.Wait()
	})
}

func (c *crowd) overGRPC(ctx context.Context, addr string, first int) error {
	conn, err := grpc.NewClient(addr, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStaticStreamWindowSize(bufferBytes))
	if err != nil {
		return err
	}
	defer conn.Close()
	return c.together(ctx, first, func(key int) error {
		err := c.callGRPC(ctx, conn, key)
		switch code := status.Code(err); {
		case code == codes.DeadlineExceeded:
			<-ctx.Done() // gRPC may notice the flood's end before the context does
		case code == codes.Aborted, code == codes.Unknown && !errors.Is(err, ErrWrong):
			return errRefused
		}
		return err
	})
}

func (c *crowd) callGRPC(ctx context.Context, conn *grpc.ClientConn, key int) error {
	api, name := larchpb.NewLarchClient(conn), []byte(c.key(key))
	switch c.Kind {
	case GRPCSet:
		_, err := api.Set(ctx, &larchpb.SetRequest{Key: name, Value: c.values[key%Keys]})
		return err
	case GRPCScan:
		res, err := api.Scan(ctx, &larchpb.ScanRequest{Start: name, End: []byte(c.key(Keys-1) + "\x00")})
		if err == nil && len(res.GetRows()) == 0 {
			return fmt.Errorf("%w: a scan from %s gave no rows", ErrWrong, name)
		}
		for i, row := range res.GetRows() {
			err = errors.Join(err, c.check(key+i, row.GetValue(), len(row.GetValue())))
		}
		return err
	case GRPCDeaf:
		call, err := conn.NewStream(ctx, &grpc.StreamDesc{}, larchpb.Larch_Get_FullMethodName)
		if err == nil && call.SendMsg(&larchpb.KeyRequest{Key: name}) == nil {
			<-ctx.Done()
		}
		return errRefused
	}
	res, err := api.Get(ctx, &larchpb.KeyRequest{Key: name})
	if err != nil {
		return err
	}
	return c.check(key, res.GetValue(), len(res.GetValue()))
}

func (c *crowd) overClient(ctx context.Context, addr string, first int) error {
	larch, err := client.Dial(ctx, []string{addr})
	if err != nil {
		return err
	}
	defer larch.Close()
	return c.together(ctx, first, func(key int) error {
		op := client.Get(c.key(key))
		if c.Kind == ClientSet {
			op = client.Set(c.key(key), c.values[key%Keys])
		}
		res, err := larch.Do(ctx, op)
		switch {
		case errors.Is(err, client.ErrTryAgain), errors.Is(err, client.ErrUnknown), errors.Is(err, client.ErrStale):
			return errRefused
		case err == nil && c.Kind == ClientGet:
			return c.check(key, res.Value, len(res.Value))
		}
		return err
	})
}
