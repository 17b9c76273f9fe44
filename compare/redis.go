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
	"github.com/tidwall/redcon"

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
// runs one copy of every shard. The client shards by store if the shop has carts, and otherwise by hash.
// A write is answered once its primary has synced it and one replica has it.
type redisShards struct {
	shardOf func(key string) int
	queues  [][2]*target.Queue // for reads, for writes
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
	seed, encode := maphash.MakeSeed(), appendRedis
	t := &redisShards{shardOf: func(key string) int { return int(maphash.String(seed, key) % uint64(s.RedisShards)) }}
	sweep := func(ctx context.Context, primary *redis.Client, _ int) {
		primary.FCall(ctx, "sweep", nil) // a failure shows as holds that expired late
	}
	if s.carts() {
		deal := dealStores(s.catalogue, s.RedisShards)
		t.shardOf, encode, sweep = deal.placeOf, deal.appendRedis, deal.sweepCarts
	}
	for shard := range s.RedisShards {
		addr := addrs[shard*machines]
		primary, err := preparePrimary(ctx, s, addr)
		if err != nil {
			return nil, err
		}
		s.every(sweepPeriod, func(ctx context.Context) { sweep(ctx, primary, shard) })
		reads, writes := target.NewQueue(), target.NewQueue()
		for range redisReaders {
			target.RESP{Addr: addr, Append: encode}.Serve(reads, redisDepth)
		}
		for range redisWriters {
			wait := target.Begin(nil, 3, "WAIT", "1", "5000")
			target.RESP{Addr: addr, Append: encode, Barrier: wait}.Serve(writes, redisDepth)
		}
		t.queues = append(t.queues, [2]*target.Queue{reads, writes})
		s.atClose(reads.Close)
		s.atClose(writes.Close)
	}
	return t, nil
}

// preparePrimary waits for its replicas, and loads the functions.
func preparePrimary(ctx context.Context, s *site, addr string) (*redis.Client, error) {
	err := await(ctx, "Redis to listen", func(context.Context) error {
		conn, err := net.Dial("tcp", addr)
		if err != nil {
			return err
		}
		return conn.Close()
	})
	if err != nil {
		return nil, err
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
	for _, library := range []string{stockFunctions, cartFunctions} {
		if err == nil {
			code := strings.Replace(library, "ID_WINDOW_MS", strconv.FormatInt(s.IDWindow.Milliseconds(), 10), 1)
			err = primary.FunctionLoad(ctx, code).Err()
		}
	}
	return primary, err
}

// LoadBlock implements bench.Loader.
func (t *redisShards) LoadBlock(_ context.Context, rows []client.Count) error {
	return loadBySets(t, rows)
}

// Submit implements bench.Target.
func (t *redisShards) Submit(calls []*command.Call) {
	parts := make([][2][]*command.Call, len(t.queues))
	for _, c := range calls {
		part := &parts[t.shardOf(c.Key)]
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
	return appendOnKey(b, call, redcon.AppendBulkString)
}

// appendOnKey encodes a command on one stock key.
func appendOnKey(b []byte, call *command.Call, appendKey func([]byte, string) []byte) []byte {
	c := &call.Commands[0]
	function := func(name string, numbers ...int64) []byte {
		b := redcon.AppendBulkString(appendKey(target.Begin(b, 5+len(numbers), "FCALL", name, "1"), call.Key), c.ID)
		for _, n := range numbers {
			b = target.AppendNumber(b, n)
		}
		return b
	}
	switch c.Op {
	case command.StockSet: // only loading uses it, which needs no id
		return target.AppendNumber(redcon.AppendBulkString(appendKey(target.Begin(b, 4, "HSET"), call.Key), "o"), c.N)
	case command.StockAdd:
		return function("add", c.N)
	case command.Reserve:
		return function("reserve", c.N, c.M)
	case command.Extend:
		return function("extend", c.M)
	case command.Commit:
		return function("commit")
	case command.Release:
		return function("release")
	}
	return redcon.AppendBulkString(redcon.AppendBulkString(appendKey(target.Begin(b, 4, "HMGET"), call.Key), "o"), "h")
}
