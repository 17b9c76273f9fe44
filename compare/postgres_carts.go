package main

import (
	"context"
	_ "embed"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/harness/translate"
)

//go:embed carts.sql
var cartSchema string

// writeWithCarts is write, for a batch that may have commands on carts.
func (t *postgresCluster) writeWithCarts(ctx context.Context, batch []*command.Call, results []command.Result) error {
	if len(batch) == 1 && !batch[0].Commands[0].Op.Cart() {
		return t.write(ctx, batch, results)
	}
	var ops, lastLines []int32
	var names, ids, keys []string
	var amounts, ttls, quantities []int64
	for _, call := range batch {
		c := &call.Commands[0]
		for key, quantity := range c.Lines() {
			keys, quantities = append(keys, key), append(quantities, quantity)
		}
		ops, names, ids = append(ops, int32(c.Op)), append(names, call.Key), append(ids, c.ID)
		amounts, ttls, lastLines = append(amounts, c.N), append(ttls, c.M), append(lastLines, int32(len(keys)))
	}
	var rows pgx.Rows // which carries the error
	if len(batch) == 1 {
		rows, _ = t.pool.Query(ctx, "SELECT code, 0::bigint, short FROM cart_write($1, $2, $3, $4, $5, $6, false)",
			ops[0], names[0], amounts[0], ttls[0], keys, quantities)
	} else {
		rows, _ = t.pool.Query(ctx, "SELECT * FROM shop_writes($1, $2, $3, $4, $5, $6, $7, $8)",
			ops, names, ids, amounts, ttls, lastLines, keys, quantities)
	}
	var code command.Code
	var n int64
	var shortLines pgtype.Text
	answered := 0
	_, err := pgx.ForEachRow(rows, []any{&code, &n, &shortLines}, func() error {
		results[answered] = translate.Refusal(&batch[answered].Commands[0], code, shortLines.String)
		results[answered].N = n
		answered++
		return nil
	})
	return err
}
