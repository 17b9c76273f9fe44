package main

import (
	"context"
	"errors"
	"math/rand/v2"
	"strconv"
	"sync"

	"github.com/redis/go-redis/v9"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/larchkv/larch/client"
	larchpb "github.com/larchkv/larch/proto"
)

// An api gives noAnswer for an error, and zero, which no count is, for a key that it finds missing.
type api interface {
	name() string
	// crowd says how many readers to send in, and how many keys each may ask for at once.
	crowd() (readers, keysEach int)
	// add adds one. It is refused if the API said that it never will be applied.
	add(context.Context, *count) (answer int64, refused bool)
	read(context.Context, []*count) []int64
}

// openAPIs returns the Go client's, and two for each node, whose callers stay with it however ill it is.
func openAPIs(larch *client.Client, addrs, resps []string) []api {
	apis := []api{goAPI{larch}}
	for i, addr := range addrs {
		conn, err := grpc.NewClient(addr, grpc.WithTransportCredentials(insecure.NewCredentials()))
		must(err)
		apis = append(apis, grpcAPI{larchpb.NewLarchClient(conn)}, redisAPI{redis.NewClient(&redis.Options{
			Addr: resps[i], PoolSize: 64, MaxRetries: -1, ContextTimeoutEnabled: true,
		})})
	}
	return apis
}

func answer(n int64, err error) int64 {
	if err != nil {
		return noAnswer
	}
	return n
}

func number(value string) int64 {
	n, _ := strconv.ParseInt(value, 10, 64)
	return n
}

type goAPI struct{ larch *client.Client }

func (goAPI) name() string      { return "client" }
func (goAPI) crowd() (int, int) { return 64, 32 }

func addition(c *count, n int64) client.Op {
	if c.stock {
		return client.StockAdd(c.key, n, client.NewID())
	}
	return client.Increment(c.key, n)
}

func (d goAPI) add(ctx context.Context, c *count) (int64, bool) {
	res, err := d.larch.Do(ctx, addition(c, 1))
	return answer(res.N, err), errors.Is(err, client.ErrTryAgain)
}

func (d goAPI) read(_ context.Context, some []*count) []int64 {
	ops, answers := make([]client.Op, len(some)), make([]int64, len(some))
	for i, c := range some {
		if ops[i] = client.Get(c.key); c.stock {
			ops[i] = client.StockGet(c.key)
		}
	}
	var waiting sync.WaitGroup
	waiting.Add(len(ops))
	d.larch.GoAll(ops, func(i int, res client.Result, err error) {
		answers[i] = answer(res.Stock.OnHand+number(string(res.Value)), err)
		waiting.Done()
	})
	waiting.Wait()
	return answers
}

type grpcAPI struct{ larch larchpb.LarchClient }

func (grpcAPI) name() string      { return "grpc" }
func (grpcAPI) crowd() (int, int) { return 48, 1 }

func (d grpcAPI) add(ctx context.Context, c *count) (int64, bool) {
	if c.stock {
		res, err := d.larch.StockAdd(ctx, &larchpb.StockAddRequest{Key: []byte(c.key), Delta: 1, Id: []byte(client.NewID())})
		return answer(res.GetOnHand(), err), status.Code(err) == codes.Aborted
	}
	res, err := d.larch.Increment(ctx, &larchpb.IncrementRequest{Key: []byte(c.key), Delta: 1})
	return answer(res.GetValue(), err), status.Code(err) == codes.Aborted
}

func (d grpcAPI) read(ctx context.Context, some []*count) (answers []int64) {
	for _, c := range some {
		answers = append(answers, answer(d.readOne(ctx, c)))
	}
	return answers
}

func (d grpcAPI) readOne(ctx context.Context, c *count) (int64, error) {
	key := []byte(c.key)
	switch {
	case rand.N(8) == 0:
		res, err := d.larch.Scan(ctx, &larchpb.ScanRequest{Start: key, End: []byte(c.key + "\x00")})
		for _, row := range res.GetRows() {
			return row.GetStock().GetOnHand() + number(string(row.GetValue())), err
		}
		return 0, err
	case c.stock:
		res, err := d.larch.StockGet(ctx, &larchpb.KeyRequest{Key: key})
		return res.GetOnHand(), err
	default:
		res, err := d.larch.Get(ctx, &larchpb.KeyRequest{Key: key})
		return number(string(res.GetValue())), err
	}
}

type redisAPI struct{ larch *redis.Client }

func (redisAPI) name() string      { return "redis" }
func (redisAPI) crowd() (int, int) { return 12, 32 }

func (d redisAPI) add(ctx context.Context, c *count) (int64, bool) {
	words := []any{"INCR", c.key}
	if c.stock {
		words = []any{"STOCK.ADD", c.key, 1, client.NewID()}
	}
	n, err := d.larch.Do(ctx, words...).Int64()
	return answer(n, err), redis.HasErrorPrefix(err, "TRYAGAIN")
}

func (d redisAPI) read(ctx context.Context, some []*count) (answers []int64) {
	pipeline := d.larch.Pipeline()
	var replies []*redis.Cmd
	for _, c := range some {
		verb := "GET"
		if c.stock {
			verb = "STOCK.GET"
		}
		replies = append(replies, pipeline.Do(ctx, verb, c.key))
	}
	_, _ = pipeline.Exec(ctx) // each reply has its own error
	for _, reply := range replies {
		switch value := reply.Val().(type) {
		case string:
			answers = append(answers, answer(number(value), reply.Err()))
		case []any:
			answers = append(answers, answer(value[0].(int64), reply.Err()))
		default:
			answers = append(answers, missing(reply.Err()))
		}
	}
	return answers
}

func missing(err error) int64 {
	if errors.Is(err, redis.Nil) {
		return 0
	}
	return noAnswer
}
