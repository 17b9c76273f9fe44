package bulk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/larchkv/larch/client"
)

// previewers each look up the keys of one block at a time.
const previewers = 8

// Preview is what an import would do now. Each row is counted in one of the fields from Earlier to Doubtful.
type Preview struct {
	Rows      int64 `json:"rows"`
	Earlier   int64 `json:"earlier"` // an earlier run has set these, so they would not be sent
	New       int64 `json:"new"`
	Changed   int64 `json:"changed"`
	Unchanged int64 `json:"unchanged"`
	Refused   int64 `json:"refused"` // by an earlier run too
	// Unsettled rows may have been on their way when a run was killed. Only those that did not arrive would be set,
	// and nothing but sending them tells which those are.
	Unsettled int64 `json:"unsettled"`
	// Doubtful is as in Outcome.
	Doubtful int64 `json:"doubtful"`
	// Short is how many rows have a count below what is held.
	Short int64 `json:"short"`
	// FinishedEarlier says that the import would be skipped.
	FinishedEarlier bool `json:"finished_earlier"`
	// Changes and Problems have the first few, by line, of the new or changed rows, and of the short or refused ones.
	Changes  []Change    `json:"changes"`
	Problems []LineError `json:"problems"`
	Notes
}

// Change is what a row would do to its key's count.
type Change struct {
	Line int    `json:"line"`
	Key  string `json:"key"`
	From *int64 `json:"from"` // nil for a new key
	To   int64  `json:"to"`
}

// DryRun compares a file with the cluster, and writes nothing. It fails where Import would refuse the file.
// With an *UnknownKeys it also returns what the import would do if it had Options.Create.
func DryRun(ctx context.Context, cluster *client.Client, source *Source, opts Options) (Preview, error) {
	rec, err := openRecord(ctx, cluster, source, opts.Again)
	if err != nil {
		return Preview{}, err
	}
	refusal := rec.permit(ctx, source, opts.Create)
	if _, isForKeys := errors.AsType[*UnknownKeys](refusal); refusal != nil && !isForKeys {
		return Preview{}, refusal
	}
	earlier := &importer{source: source, record: rec}
	if err := earlier.recall(); err != nil {
		return Preview{}, err
	}
	past := earlier.outcome
	p := Preview{
		Rows: past.Rows, Earlier: past.Earlier, Refused: past.Refused, Doubtful: past.Doubtful, Short: past.Short,
		FinishedEarlier: past.FinishedEarlier, Changes: []Change{}, Notes: past.Notes,
		Problems: firstByLine(past.Problems, maxListed, lineOf),
	}
	var mu sync.Mutex
	group, going := errgroup.WithContext(ctx)
	group.SetLimit(previewers)
	for i, b := range rec.blocks[rec.Done:] {
		if going.Err() != nil {
			break
		}
		inDoubt := rec.Done+i < rec.Claimed
		if inDoubt && rec.Until == 0 {
			p.Doubtful += int64(b.rows)
			continue
		}
		group.Go(func() error {
			rows, err := source.spool.read(b)
			if err != nil {
				return err
			}
			found := lookUp(going, cluster, rows)
			mu.Lock()
			defer mu.Unlock()
			return p.add(rows, found, inDoubt)
		})
	}
	err = cmp.Or(group.Wait(), ctx.Err(), refusal)
	return p, err
}

func (p *Preview) add(rows []row, found []lookup, inDoubt bool) error {
	for i, r := range rows {
		now := found[i]
		before := counted(now.stock)
		switch {
		case errors.Is(now.err, client.ErrWrongType):
			p.Refused++
			p.Problems = append(p.Problems, plainValue.about(r))
		case now.err != nil:
			return fmt.Errorf("line %d: %w", r.line, now.err)
		case inDoubt:
			p.Unsettled++
			continue
		case !now.exists:
			p.New++
			p.Changes = append(p.Changes, Change{r.line, r.Key, nil, r.OnHand})
		case before != r.OnHand:
			p.Changed++
			p.Changes = append(p.Changes, Change{r.line, r.Key, new(before), r.OnHand})
		default:
			p.Unchanged++
		}
		if r.OnHand < now.stock.Held {
			p.Short++
			p.Problems = append(p.Problems, short.about(r))
		}
	}
	p.Changes = firstByLine(p.Changes, maxListed, func(c Change) int { return c.Line })
	p.Problems = firstByLine(p.Problems, maxListed, lineOf)
	return nil
}

// lookup is what the cluster has under a row's key.
type lookup struct {
	exists bool // as a stock record
	stock  client.Stock
	err    error
}

// unknown reports whether the look-up failed to tell if an import could set stock under the key.
func (l lookup) unknown() bool {
	return l.err != nil && !errors.Is(l.err, client.ErrWrongType) && !errors.Is(l.err, client.ErrForbidden)
}

// lookUp reads each row's key. A scan would also read whatever lies between them, which may be most of the cluster.
func lookUp(ctx context.Context, cluster *client.Client, rows []row) []lookup {
	ops, found := make([]client.Op, len(rows)), make([]lookup, len(rows))
	for i, r := range rows {
		ops[i] = client.StockGet(r.Key)
	}
	readAll(ctx, cluster, ops, func(i int, res client.Result, err error) {
		found[i] = lookup{exists: err == nil, stock: res.Stock, err: err}
	})

	// A key that has sold out reads the same as a missing one.
	var empty []int
	ops = ops[:0]
	for i, f := range found {
		if f.err == nil && f.stock == (client.Stock{}) {
			empty, ops = append(empty, i), append(ops, client.Exists(rows[i].Key))
		}
	}
	readAll(ctx, cluster, ops, func(i int, res client.Result, err error) {
		found[empty[i]] = lookup{exists: res.Found, err: err}
	})
	return found
}

// readAll sends some reads together, and reports each one's outcome. So many at once can overload a small node,
// so it repeats the refused ones singly, until one of those fails for good.
func readAll(ctx context.Context, cluster *client.Client, reads []client.Op, done func(int, client.Result, error)) {
	results, failures := make([]client.Result, len(reads)), make([]error, len(reads))
	var answered sync.WaitGroup
	answered.Add(len(reads))
	cluster.GoAll(reads, func(i int, res client.Result, err error) {
		results[i], failures[i] = res, err
		answered.Done()
	})
	answered.Wait()

	gaveUp := false
	for i, read := range reads {
		if retryable(failures[i]) && !gaveUp {
			results[i], failures[i] = persist(ctx, cluster, read)
			gaveUp = retryable(failures[i])
		}
		done(i, results[i], failures[i])
	}
}
