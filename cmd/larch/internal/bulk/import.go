package bulk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/larchkv/larch/client"
)

const (
	// senders each have one block in flight.
	senders = 64
	// claimBlocks are entered in the record of progress at a time.
	claimBlocks = 64
	// maxListed bounds the refused rows that are kept to be shown.
	maxListed  = 20
	retryDelay = 50 * time.Millisecond
	// maxRetryTime is how long a load is retried, unless the id window is short.
	maxRetryTime = time.Minute
)

// Options adjust an import.
type Options struct {
	// Again starts afresh if an import of the same file has finished. An unfinished one is still continued.
	Again bool
	// Prepare, if set, is called before the first row is sent, if there is any to send.
	Prepare func(context.Context) error
	// Progress, if set, is told often how many rows are behind it.
	Progress func(rows int64)
}

// Outcome counts what became of a file's rows.
type Outcome struct {
	Rows     int64 `json:"rows"`
	Imported int64 `json:"imported"`
	// Earlier rows were dealt with by an earlier run.
	Earlier int64 `json:"earlier"`
	// Doubtful rows were on their way when an earlier run was killed, too long ago
	// for their ids to be remembered. Their keys have stock, which was left as it is.
	Doubtful int64 `json:"doubtful"`
	Refused  int64 `json:"refused"`
	// Problems lists some of the doubtful and refused rows.
	Problems []LineError `json:"problems"`
}

// Settled counts the rows that need no more sending.
func (o *Outcome) Settled() int64 { return o.Earlier + o.Imported + o.Doubtful + o.Refused }

// importer is one run of an import.
type importer struct {
	cluster *client.Client
	source  *Source
	Options
	id        string
	forgotten int // blocks before this one may have been applied under ids that are gone

	mu       sync.Mutex
	finished []bool // by block
	outcome  Outcome
}

// Import sets each key's count, going on from where an earlier import of the same
// contents stopped. If ctx ends, it waits for the rows on their way, so that none
// is left in doubt. Rows that the cluster refuses are in the Outcome, not the error.
func Import(ctx context.Context, cluster *client.Client, source *Source, opts Options) (Outcome, error) {
	rec, err := openRecord(ctx, cluster, source, opts.Again)
	if err != nil {
		return Outcome{}, err
	}
	m := &importer{cluster: cluster, source: source, Options: opts, id: rec.ID, finished: make([]bool, len(source.blocks))}
	m.outcome = Outcome{Rows: source.Rows, Problems: []LineError{}}
	for _, b := range source.blocks[:min(rec.Done, len(source.blocks))] {
		m.outcome.Earlier += int64(b.rows)
	}
	if rec.Done >= len(source.blocks) {
		return m.outcome, nil
	}
	if opts.Prepare != nil {
		if err := opts.Prepare(ctx); err != nil {
			return m.outcome, err
		}
	}
	if time.Since(rec.Since).Abs() > cluster.IDWindow()/2 {
		m.forgotten = rec.Claimed
	}
	err = m.run(ctx, rec)
	slices.SortFunc(m.outcome.Problems, func(a, b LineError) int { return cmp.Compare(a.Line, b.Line) })
	return m.outcome, err
}

func (m *importer) run(ctx context.Context, rec *record) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	work := make(chan int)
	var wg sync.WaitGroup
	for range senders {
		wg.Go(func() {
			for i := range work {
				if err := m.send(i); err != nil {
					stop(err)
				}
			}
		})
	}
	next := rec.Done
	for ; next < len(m.finished) && ctx.Err() == nil; next++ {
		if next >= rec.Claimed {
			if err := rec.claim(m.done(rec.Done), next+claimBlocks); err != nil {
				stop(err)
				break
			}
		}
		work <- next
	}
	close(work)
	wg.Wait()
	err := rec.release(m.done(rec.Done), next)
	if rec.Done < len(m.finished) {
		err = cmp.Or(context.Cause(ctx), err)
	}
	return err
}

// done returns the first block from a given one that is not finished.
func (m *importer) done(from int) int {
	m.mu.Lock()
	defer m.mu.Unlock()
	for from < len(m.finished) && m.finished[from] {
		from++
	}
	return from
}

// send gets a definite answer for each of a block's rows. A block that crosses
// the end of a range takes several loads. Each begins where the answer to the
// last one says, so a later run, told the same answers, sends the same loads.
func (m *importer) send(i int) error {
	rows, err := m.source.spool.read(m.source.blocks[i])
	if err != nil {
		return err
	}
	for len(rows) > 0 {
		res, err := m.load(rows, i < m.forgotten)
		if err != nil {
			return fmt.Errorf("line %d: %w", rows[0].line, err)
		}
		m.tally(rows[:res.N], res)
		rows = rows[res.N:]
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.finished[i] = true
	if m.Progress != nil {
		m.Progress(m.outcome.Settled())
	}
	return nil
}

// load retries one load until it is answered. Ids are scoped to the key, so one serves for all.
func (m *importer) load(rows []row, cautious bool) (client.Result, error) {
	counts := make([]client.Count, len(rows))
	for i, r := range rows {
		counts[i] = r.Count
	}
	op := client.StockLoad(counts, m.id)
	if cautious {
		op = client.StockLoadIf(counts, m.id, 0)
	}
	for began := time.Now(); ; time.Sleep(retryDelay) {
		res, err := m.cluster.Do(context.Background(), op)
		if err == nil && (res.N < 1 || res.N > int64(len(rows))) {
			err = fmt.Errorf("the cluster took %d of %d rows", res.N, len(rows))
		}
		if !retryable(err) || time.Since(began) > min(maxRetryTime, m.cluster.IDWindow()/4) {
			return res, err
		}
	}
}

// tally counts what became of the rows that a load took.
func (m *importer) tally(rows []row, res client.Result) {
	m.mu.Lock()
	defer m.mu.Unlock()
	o := &m.outcome
	for i, r := range rows {
		switch err := res.Refusal(i); {
		case err == nil:
			o.Imported++
		case errors.Is(err, client.ErrMismatch):
			o.Doubtful++
			o.list(r, "may have been imported before, and has stock, which was left as it is")
		default:
			o.Refused++
			o.list(r, whyRefused(err))
		}
	}
}

func (o *Outcome) list(r row, why string) {
	if len(o.Problems) < maxListed {
		o.Problems = append(o.Problems, LineError{r.line, fmt.Sprintf("%.100q %s", r.Key, why)})
	}
}

func whyRefused(err error) string {
	switch {
	case errors.Is(err, client.ErrInsufficient):
		return "has more held than this count"
	case errors.Is(err, client.ErrWrongType):
		return "holds a plain value, not stock"
	}
	return "was refused: " + err.Error()
}
