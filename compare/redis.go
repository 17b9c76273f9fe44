package main

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"hash/maphash"
	"net"
	"strconv"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/harness/bench"
	"github.com/larchkv/larch/internal/harness/bench/target"
)

//go:embed stock.lua
var stockFunctions string

// Redis syncs once for each turn of its event loop, so a few deep pipelines
// serve it better than many shallow ones. Reads have their own, to stay out
// from behind a WAIT.
const redisReaders, redisWriters, redisDepth = 1, 2, 4096

const sweepPeriod = 20 * time.Millisecond

// redisShards is some primaries with two replicas each, so that every machine
// runs one copy of every shard. The client shards by hash. A write is answered
// once its primary has synced it and one replica has it.
type redisShards struct {
	seed   maphash.Seed
	queues [][2]*target.Queue // for reads, for writes
}

func startRedis(ctx context.Context, s *site) (bench.Target, error) {
	addrs, err := freeAddrs(s.RedisShards * machines)
	if err != nil {
		return nil, err
	}
	for i, addr := range addrs {
		shard, replica := i/machines, i%machines
		host, port, _ := net.SplitHostPort(addr)
		argv := []string{
			"redis-server", "--bind", host, "--port", port, "--save", "", "--appendonly", "yes", "--appendfsync", "always",
			"--repl-diskless-sync-delay", "0", "--client-output-buffer-limit", "replica 0 0 0",
			"--auto-aof-rewrite-min-size", "4gb", // or loading sets off rewrites that run on into the trials
			"--hz", "200", // expiring ids may take a quarter of a tick at once, which by default is 25 ms
		}
		if replica > 0 {
			_, primary, _ := net.SplitHostPort(addrs[shard*machines])
			argv = append(argv, "--replicaof", host, primary)
		}
		if err := s.spawn(fmt.Sprintf("redis-%d-%d", shard, replica), (shard+replica)%machines, argv...); err != nil {
			return nil, err
		}
	}
	t := &redisShards{seed: maphash.MakeSeed()}
	for shard := range s.RedisShards {
		addr := addrs[shard*machines]
		if err := preparePrimary(ctx, s, addr); err != nil {
			return nil, err
		}
		reads, writes := target.NewQueue(), target.NewQueue()
		for range redisReaders {
			target.RESP{Addr: addr, Append: appendRedis}.Serve(reads, redisDepth)
		}
		for range redisWriters {
			wait := target.Begin(nil, 3, "WAIT", "1", "5000")
			target.RESP{Addr: addr, Append: appendRedis, Barrier: wait}.Serve(writes, redisDepth)
		}
		t.queues = append(t.queues, [2]*target.Queue{reads, writes})
		s.atClose(reads.Close)
		s.atClose(writes.Close)
	}
	return t, nil
}

// preparePrimary waits for its replicas, loads the functions, and starts expiring holds.
func preparePrimary(ctx context.Context, s *site, addr string) error {
	err := await(ctx, "Redis to listen", func(context.Context) error {
		conn, err := net.Dial("tcp", addr)
		if err != nil {
			return err
		}
		return conn.Close()
	})
	if err != nil {
		return err
	}
	primary := redis.NewClient(&redis.Options{Addr: addr, Protocol: 2})
	s.atClose(func() { primary.Close() })
	err = await(ctx, "Redis's replicas", func(ctx context.Context) error {
		info, err := primary.Info(ctx, "replication").Result()
		if err == nil && strings.Count(info, "state=online") < machines-1 {
			return errors.New("they are not online")
		}
		return err
	})
	if err != nil {
		return err
	}
	code := strings.Replace(stockFunctions, "ID_WINDOW_MS", strconv.FormatInt(s.IDWindow.Milliseconds(), 10), 1)
	if err := primary.FunctionLoad(ctx, code).Err(); err != nil {
		return err
	}
	s.every(sweepPeriod, func(ctx context.Context) {
		primary.FCall(ctx, "sweep", nil) // a failure shows as holds that expired late
	})
	return nil
}

// LoadBlock implements bench.Loader.
func (t *redisShards) LoadBlock(_ context.Context, rows []client.Count) error {
	return loadBySets(t, rows)
}

// Submit implements bench.Target.
func (t *redisShards) Submit(calls []*command.Call) {
	parts := make([][2][]*command.Call, len(t.queues))
	for _, c := range calls {
		part := &parts[maphash.String(t.seed, c.Key)%uint64(len(parts))]
		if c.Writes() {
			part[1] = append(part[1], c)
		} else {
			part[0] = append(part[0], c)
		}
	}
	for shard := range parts {
		for kind, part := range parts[shard] {
			t.queues[shard][kind].Submit(part)
		}
	}
}

func appendRedis(b []byte, call *command.Call) []byte {
	switch c := &call.Commands[0]; c.Op {
	case command.StockSet: // only loading uses it, which needs no id
		return target.AppendNumber(target.Begin(b, 4, "HSET", call.Key, "o"), c.N)
	case command.StockAdd:
		return target.AppendNumber(target.Begin(b, 6, "FCALL", "add", "1", call.Key, c.ID), c.N)
	case command.Reserve:
		return target.AppendNumber(target.AppendNumber(target.Begin(b, 7, "FCALL", "reserve", "1", call.Key, c.ID), c.N), c.M)
	case command.Extend:
		return target.AppendNumber(target.Begin(b, 6, "FCALL", "extend", "1", call.Key, c.ID), c.M)
	case command.Commit:
		return target.Begin(b, 5, "FCALL", "commit", "1", call.Key, c.ID)
	case command.Release:
		return target.Begin(b, 5, "FCALL", "release", "1", call.Key, c.ID)
	default:
		return target.Begin(b, 4, "HMGET", call.Key, "o", "h")
	}
}
