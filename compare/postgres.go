package main

import (
	"cmp"
	"context"
	_ "embed"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/harness/bench"
	"github.com/larchkv/larch/internal/harness/bench/target"
)

//go:embed stock.sql
var stockSchema string

const (
	postgresTimeout = 30 * time.Second
	// A sweep's locks last until it commits, so it is kept short, and repeated while it finds enough.
	expireAtOnce, forgetAtOnce = 64, 1000
	postgresLoaders            = 8
)

// postgresStyle is a way to use PostgreSQL. Reads have connections of their own, to stay out from behind commits.
// The numbers suit one machine; across a network each connection does less, and more are needed.
type postgresStyle struct{ readers, writers, depth int }

var (
	// plainPostgres makes each command a statement and a transaction, as an application's callers would.
	plainPostgres = postgresStyle{readers: 16, writers: 32, depth: 1}
	// batchedPostgres packs whatever is waiting into one, as Larch's client packs frames.
	batchedPostgres = postgresStyle{readers: 4, writers: 6, depth: 64}
)

// postgresCluster is a primary and two standbys. All commands go to the primary, since a standby's reads may be stale.
type postgresCluster struct {
	pool, loaders *pgxpool.Pool
	reads         *target.Queue
	writes        []*target.Queue
	deal          storeDeal // chooses among those, if there are several
}

func (style postgresStyle) start(ctx context.Context, s *site) (bench.Target, error) {
	addrs := s.Postgres
	var err error
	if len(addrs) == 0 {
		addrs, err = startInstances(s)
	} else {
		s.meter, err = meterPostgresMachines(ctx, s)
	}
	if err != nil {
		return nil, err
	}
	style.readers, style.writers = cmp.Or(s.PostgresReaders, style.readers), cmp.Or(s.PostgresWriters, style.writers)
	t := &postgresCluster{reads: target.NewQueue()}
	// The ids' table starts empty, which would mislead the planner for good.
	options := fmt.Sprintf("enable_seqscan=off&enable_bitmapscan=off&plan_cache_mode=force_generic_plan&stock.id_window_ms=%d", s.IDWindow.Milliseconds())
	const sweepers = 2
	t.pool, err = connectPostgres(ctx, s, addrs[0], style.readers+style.writers+sweepers, options)
	if err != nil {
		return nil, err
	}
	t.loaders, err = connectPostgres(ctx, s, addrs[0], postgresLoaders, "")
	if err != nil {
		return nil, err
	}
	if err := await(ctx, "PostgreSQL's standbys", t.standbysAreCurrent); err != nil {
		return nil, err
	}
	if !s.Reuse {
		if _, err := t.loaders.Exec(ctx, stockSchema+cartSchema); err != nil {
			return nil, err
		}
	}
	t.serve(s, t.reads, style.readers, style.depth, command.Unavailable, t.read)
	t.serveWrites(s, style)
	return t, nil
}

// serveWrites starts the writers and the sweepers. Two batches of carts would nearly always share a popular key, and
// one would wait for the other's commit. So each writer of those has stores of its own.
func (t *postgresCluster) serveWrites(s *site, style postgresStyle) {
	queues, write, expire, forget := 1, t.write, "SELECT expire_holds($1)", "SELECT forget_ids($1)"
	if s.carts() {
		write, expire, forget = t.writeWithCarts, "SELECT expire_carts($1)", "SELECT greatest(forget_ids($1), forget_carts($1))"
		if style.depth > 1 {
			queues, t.deal = style.writers, dealStores(s.catalogue, style.writers)
		}
	}
	for i := range queues {
		t.writes = append(t.writes, target.NewQueue())
		t.serve(s, t.writes[i], style.writers/queues, style.depth, command.Unknown, write)
	}
	s.every(5*sweepPeriod, func(ctx context.Context) { t.sweep(ctx, expire, expireAtOnce) })
	s.every(5*sweepPeriod, func(ctx context.Context) { t.sweep(ctx, forget, forgetAtOnce) })
}

// startInstances returns their addresses, the primary's first.
func startInstances(s *site) ([]string, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	addrs, err := freeAddrs(machines)
	if err != nil {
		return nil, err
	}
	if err := os.Chmod(s.dir, 0o755); err != nil { // the instances may run as another user
		return nil, err
	}
	for i, addr := range addrs {
		name := fmt.Sprint("postgres-", i)
		argv := []string{self, postgresVerb, "--data", filepath.Join(s.dir, name), "--listen", addr, "--memory-mib", strconv.Itoa(s.MemoryMiB)}
		if i > 0 {
			argv = append(argv, "--primary", addrs[0])
		}
		if s.PostgresBin != "" {
			argv = append(argv, "--bin", s.PostgresBin)
		}
		if err := s.spawn(name, i, argv...); err != nil {
			return nil, err
		}
	}
	s.meter = meterFamilies(s.pids)
	s.atClose(func() { stopFamilies(s.pids) })
	return addrs, nil
}

func connectPostgres(ctx context.Context, s *site, addr string, connections int, options string) (*pgxpool.Pool, error) {
	pool, err := pgxpool.New(ctx, fmt.Sprintf(
		"postgres://postgres@%s/postgres?sslmode=disable&pool_min_conns=%d&pool_max_conns=%[2]d&pool_max_conn_lifetime=24h&%s", addr, connections, options))
	if err == nil {
		s.atClose(pool.Close)
	}
	return pool, err
}

// standbysAreCurrent fails unless both count towards the quorum and have nearly all of the log.
func (t *postgresCluster) standbysAreCurrent(ctx context.Context) error {
	var n int
	err := t.loaders.QueryRow(ctx, `SELECT count(*) FROM pg_stat_replication
		WHERE sync_state = 'quorum' AND pg_current_wal_lsn() - replay_lsn < 16e6`).Scan(&n)
	if err == nil && n < machines-1 {
		return fmt.Errorf("%d of them are current", n)
	}
	return err
}

// LoadBlock implements bench.Loader.
func (t *postgresCluster) LoadBlock(ctx context.Context, rows []client.Count) error {
	_, err := t.loaders.CopyFrom(ctx, pgx.Identifier{"stock"}, []string{"on_hand", "key"},
		pgx.CopyFromSlice(len(rows), func(i int) ([]any, error) { return []any{rows[i].OnHand, rows[i].Key}, nil }))
	return err
}

// finishLoading does the work that PostgreSQL would otherwise do during the trials.
func (t *postgresCluster) finishLoading(ctx context.Context) error {
	for _, statement := range []string{"VACUUM (FREEZE, ANALYZE) stock", "ALTER TABLE stock ADD PRIMARY KEY (key)", "CHECKPOINT"} {
		fmt.Println(statement)
		if _, err := t.loaders.Exec(ctx, statement); err != nil {
			return err
		}
	}
	var size string
	if err := t.loaders.QueryRow(ctx, "SELECT pg_size_pretty(pg_total_relation_size('stock'))").Scan(&size); err != nil {
		return err
	}
	fmt.Println("the table and its index take", size)
	return awaitFor(ctx, time.Hour, "PostgreSQL's standbys", t.standbysAreCurrent)
}

// Submit implements bench.Target.
func (t *postgresCluster) Submit(calls []*command.Call) {
	for i, c := range calls {
		if c.Writes() {
			t.writes[t.deal.placeOf(c.Key)].Submit(calls[i : i+1])
		} else {
			t.reads.Submit(calls[i : i+1])
		}
	}
}

type postgresQuery func(ctx context.Context, batch []*command.Call, results []command.Result) error

// serve answers a batch only once its statement has ended, and so has committed.
func (t *postgresCluster) serve(s *site, q *target.Queue, workers, depth int, failure command.Status, query postgresQuery) {
	for range workers {
		q.Work(depth, func(batch []*command.Call) {
			results := make([]command.Result, len(batch))
			ctx, cancel := context.WithTimeout(context.Background(), postgresTimeout)
			defer cancel()
			if err := query(ctx, batch, results); err != nil {
				target.Fail(batch, failure, err.Error())
				return
			}
			for i, call := range batch {
				target.Answer(call, results[i])
			}
		}, func() {})
	}
	s.atClose(q.Close)
}

func (t *postgresCluster) read(ctx context.Context, batch []*command.Call, results []command.Result) error {
	if len(batch) == 1 {
		return t.pool.QueryRow(ctx, "SELECT on_hand, held FROM stock WHERE key = $1", batch[0].Key).Scan(&results[0].N, &results[0].Held)
	}
	keys := make([]string, len(batch))
	for i, c := range batch {
		keys[i] = c.Key
	}
	rows, _ := t.pool.Query(ctx, "SELECT key, on_hand, held FROM stock WHERE key = ANY ($1)", keys) // rows carries the error
	var key string
	var found command.Result
	_, err := pgx.ForEachRow(rows, []any{&key, &found.N, &found.Held}, func() error {
		for i := range keys {
			if keys[i] == key {
				results[i] = found
			}
		}
		return nil
	})
	return err
}

func (t *postgresCluster) write(ctx context.Context, batch []*command.Call, results []command.Result) error {
	if c := &batch[0].Commands[0]; len(batch) == 1 {
		return t.pool.QueryRow(ctx, "SELECT * FROM stock_write($1, $2, $3, $4, $5)", int32(c.Op), batch[0].Key, c.ID, c.N, c.M).
			Scan(&results[0].Code, &results[0].N)
	}
	var ops []int32
	var keys, ids []string
	var amounts, ttls []int64
	for _, call := range batch {
		c := &call.Commands[0]
		ops, keys, ids, amounts, ttls = append(ops, int32(c.Op)), append(keys, call.Key), append(ids, c.ID), append(amounts, c.N), append(ttls, c.M)
	}
	rows, _ := t.pool.Query(ctx, "SELECT * FROM stock_writes($1, $2, $3, $4, $5)", ops, keys, ids, amounts, ttls)
	var place int
	var res command.Result
	_, err := pgx.ForEachRow(rows, []any{&place, &res.Code, &res.N}, func() error {
		results[place-1] = res
		return nil
	})
	return err
}

// sweep repeats a statement until it finds less to do than it may. A failure shows as holds that expired late.
func (t *postgresCluster) sweep(ctx context.Context, statement string, most int) {
	for n := most; n == most; {
		if t.pool.QueryRow(ctx, statement, most).Scan(&n) != nil {
			return
		}
	}
}
