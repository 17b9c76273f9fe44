package main

import (
	"context"
	_ "embed"
	"strconv"

	"github.com/redis/go-redis/v9"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/harness/bench/target"
)

//go:embed carts.lua
var cartFunctions string

// deadlinesName follows a store's prefix in the key of the sorted set that has its carts' deadlines.
const deadlinesName = "deadlines"

// appendTagged encodes a key with its store's prefix as a hash tag: {larchmont/store/0412/}gtin/04012345678901.
func appendTagged(b []byte, prefix, rest string) []byte {
	b = append(strconv.AppendInt(append(b, '$'), int64(len(prefix)+len(rest)+len("{}")), 10), "\r\n{"...)
	return append(append(append(append(b, prefix...), '}'), rest...), "\r\n"...)
}

func (d storeDeal) appendKey(b []byte, key string) []byte {
	return appendTagged(b, key[:d.prefixBytes], key[d.prefixBytes:])
}

// appendRedis encodes a command of a shop that has carts.
func (d storeDeal) appendRedis(b []byte, call *command.Call) []byte {
	c := &call.Commands[0]
	onCart := func(function string, lines, arguments int) []byte {
		b := target.AppendNumber(target.Begin(b, 5+lines+arguments, "FCALL", function), int64(2+lines))
		return appendTagged(d.appendKey(b, call.Key), call.Key[:d.prefixBytes], deadlinesName)
	}
	switch c.Op {
	case command.CartReserve:
		lines := 0
		for range c.Lines() {
			lines++
		}
		b = onCart("cart_reserve", lines, 2+lines)
		for key := range c.Lines() {
			b = d.appendKey(b, key)
		}
		b = target.AppendNumber(target.AppendNumber(b, c.N), c.M)
		for _, quantity := range c.Lines() {
			b = target.AppendNumber(b, quantity)
		}
		return b
	case command.CartExtend:
		return target.AppendNumber(onCart("cart_extend", 0, 1), c.M)
	case command.CartCommit:
		return target.AppendNumber(onCart("cart_commit", 0, 1), c.N)
	case command.CartRelease:
		return onCart("cart_release", 0, 0)
	}
	return appendOnKey(b, call, d.appendKey)
}

// sweepCarts expires some of the overdue carts of each store that a shard has. A failure shows as late expiries.
func (d storeDeal) sweepCarts(ctx context.Context, primary *redis.Client, shard int) {
	_, _ = primary.Pipelined(ctx, func(sweeps redis.Pipeliner) error {
		for prefix, place := range d.places {
			if place == shard {
				sweeps.FCall(ctx, "cart_sweep", []string{"{" + prefix + "}" + deadlinesName})
			}
		}
		return nil
	})
}
