package main

import (
	"context"
	"encoding/binary"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	etcd "go.etcd.io/etcd/client/v3"

	"github.com/larchkv/larch/internal/base/command"
)

// expire is the sweeper's command: a Release with another ending.
const expire command.Op = 255

// cell is an etcd key that holds four numbers: a stock record's two counts, or
// an id's state, amount, first answer and, for a live hold, its deadline.
type cell struct {
	revision int64 // zero if the key does not exist
	n        [4]int64
	changed  bool
	settled  bool // it is an id that may be forgotten
}

func (c *cell) onHand() int64 { return c.n[0] }
func (c *cell) held() int64   { return c.n[1] }

// The states of an id.
const (
	unused = iota
	added
	refused
	live
	committed
	released
	expired
)

func decodeCell(found []*mvccpb.KeyValue) (c cell) {
	for _, kv := range found {
		c.revision = kv.ModRevision
		for i, rest := 0, kv.Value; i < len(c.n); i++ {
			n, size := binary.Varint(rest)
			c.n[i], rest = n, rest[size:]
		}
	}
	return c
}

func (c *cell) encode() string {
	var b []byte
	for _, n := range c.n {
		b = binary.AppendVarint(b, n)
	}
	return string(b)
}

// fetch reads keys in one request.
func fetch(ctx context.Context, kv etcd.KV, keys []string, options ...etcd.OpOption) ([]cell, error) {
	if len(keys) == 1 {
		reply, err := kv.Get(ctx, keys[0], options...)
		if err != nil {
			return nil, err
		}
		return []cell{decodeCell(reply.Kvs)}, nil
	}
	gets := make([]etcd.Op, len(keys))
	for i, key := range keys {
		gets[i] = etcd.OpGet(key, options...)
	}
	reply, err := kv.Txn(ctx).Then(gets...).Commit()
	if err != nil {
		return nil, err
	}
	cells := make([]cell, len(keys))
	for i, r := range reply.Responses {
		cells[i] = decodeCell(r.GetResponseRange().Kvs)
	}
	return cells, nil
}

// transact runs writes optimistically: it reads their records and ids from the
// nearest member, however stale, and writes only if none of them has changed.
func transact(ctx context.Context, kv etcd.KV, batch []*command.Call, lease etcd.LeaseID) ([]command.Result, error) {
	results := make([]command.Result, len(batch))
	if batch[0].Commands[0].Op == command.StockSet {
		return results, load(ctx, kv, batch)
	}
	var keys []string
	index := map[string]int{}
	for _, c := range batch {
		for _, key := range []string{c.Key, idKey(c)} {
			if _, ok := index[key]; !ok {
				index[key], keys = len(keys), append(keys, key)
			}
		}
	}
	for {
		cells, err := fetch(ctx, kv, keys, etcd.WithSerializable())
		if err != nil {
			return nil, err
		}
		for i, c := range batch {
			results[i] = applyStock(&c.Commands[0], &cells[index[c.Key]], &cells[index[idKey(c)]])
		}
		var unchanged []etcd.Cmp
		var puts []etcd.Op
		for i, c := range cells {
			unchanged = append(unchanged, etcd.Compare(etcd.ModRevision(keys[i]), "=", c.revision))
			if c.settled {
				puts = append(puts, etcd.OpPut(keys[i], c.encode(), etcd.WithLease(lease)))
			} else if c.changed {
				puts = append(puts, etcd.OpPut(keys[i], c.encode()))
			}
		}
		if len(puts) == 0 { // without any operation, etcd would compare against stale state
			puts = append(puts, etcd.OpGet(keys[0], etcd.WithCountOnly()))
		}
		if reply, err := kv.Txn(ctx).If(unchanged...).Then(puts...).Commit(); err != nil || reply.Succeeded {
			return results, err
		}
	}
}

func idKey(c *command.Call) string { return "id/" + c.Key + "/" + c.Commands[0].ID }

// load stores first counts, which need no ids. Nothing else is sent while loading.
func load(ctx context.Context, kv etcd.KV, batch []*command.Call) error {
	puts := make([]etcd.Op, len(batch))
	for i, c := range batch {
		puts[i] = etcd.OpPut(c.Key, (&cell{n: [4]int64{c.Commands[0].N}}).encode())
	}
	_, err := kv.Txn(ctx).Then(puts...).Commit()
	return err
}

// applyStock is the rules of stock, for the commands that the generator sends.
func applyStock(c *command.Command, stock, id *cell) command.Result {
	state, amount, answer := id.n[0], id.n[1], id.n[2]
	record := func(state, amount, answer, onHand, held int64) {
		id.n, id.changed, id.settled = [4]int64{state, amount, answer}, true, state != live
		if onHand != 0 || held != 0 {
			stock.n[0], stock.n[1], stock.changed = stock.onHand()+onHand, stock.held()+held, true
		}
	}
	now := time.Now().UnixMilli()
	opens := c.Op == command.StockAdd || c.Op == command.Reserve
	switch available := stock.onHand() - stock.held(); {
	case state == unused && c.Op == command.StockAdd && available+c.N < 0:
		record(refused, c.N, 0, 0, 0)
	case state == unused && c.Op == command.StockAdd:
		record(added, c.N, stock.onHand()+c.N, c.N, 0)
	case state == unused && c.Op == command.Reserve && available < c.N:
		record(refused, c.N, 0, 0, 0)
	case state == unused && c.Op == command.Reserve:
		record(live, c.N, available-c.N, 0, c.N)
		id.n[3] = now + c.M
	case state == live && c.Op == command.Extend:
		id.n[3], id.changed = max(id.n[3], now+c.M), true
	case state == unused && c.Op == command.Release:
		record(released, 0, 0, 0, 0)
	case state == live && c.Op == command.Commit:
		record(committed, amount, answer, -amount, -amount)
	case state == live && c.Op == command.Release:
		record(released, amount, answer, 0, -amount)
	case state == live && c.Op == expire && id.n[3] <= now: // or it was extended meanwhile
		record(expired, amount, answer, 0, -amount)
	case opens && amount != c.N:
		return command.Result{Code: command.Conflict}
	}
	return answerFor(c.Op, id)
}

// answerFor says what a command is told, first time or not, once its id is in a state.
func answerFor(op command.Op, id *cell) command.Result {
	switch state := id.n[0]; {
	case (op == command.Reserve || op == command.StockAdd) && state == refused:
		return command.Result{Code: command.Insufficient}
	case (op == command.Release || op == command.Extend) && state == committed:
		return command.Result{Code: command.Committed}
	case op != command.Commit && op != command.Extend || state == committed || state == live:
		return command.Result{N: id.n[2]}
	case state == released:
		return command.Result{Code: command.Released}
	case state == expired:
		return command.Result{Code: command.Expired}
	}
	return command.Result{Code: command.NoHold}
}
