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
	// maxListed bounds an Outcome's Problems.
	maxListed = 20
)

// Options adjust an import.
type Options struct {
	// Again starts afresh if an import of the same file has finished, or began before a recovery or a restore.
	// Any other is still continued.
	Again bool
	// Create lets the import create keys in a cluster that has stock. It holds for the later runs of a stock-take too.
	Create bool
	// Prepare, if set, is called before the first row is sent, if there is any to send.
	Prepare func(context.Context) error
	// Progress, if set, is told often how many rows are behind it.
	Progress func(rows int64)
	// Problem, if set, is told of every doubtful, refused or short row, also of earlier runs. Calls do not overlap.
	Problem func(LineError)
}

// Outcome counts what became of a file's rows.
type Outcome struct {
	Rows     int64 `json:"rows"`
	Imported int64 `json:"imported"`
	// Earlier rows were set by an earlier run.
	Earlier int64 `json:"earlier"`
	// Doubtful rows were on their way when a run was cut short, too long ago to tell
	// whether they arrived. They were left as they are. Earlier runs' are counted too.
	Doubtful int64 `json:"doubtful"`
	// Refused rows were not set, by this run or an earlier one.
	Refused int64 `json:"refused"`
	// Short rows were set below zero or below what their keys have held, by this run or an earlier one. The holds stand.
	Short int64 `json:"short"`
	// Unlisted is how many refused or short rows only an earlier run has named, since the record had no room for them.
	Unlisted int64 `json:"unlisted"`
	// FinishedEarlier says that an earlier run had dealt with every row, so that this one sent nothing.
	FinishedEarlier bool `json:"finished_earlier"`
	// Begun says that the cluster may have a record of this stock-take, from this run or an earlier one.
	Begun bool `json:"-"`
	// Problems lists some of the doubtful, refused and short rows.
	Problems []LineError `json:"problems"`
	Notes
}

// Settled counts the rows that need no more sending.
func (o *Outcome) Settled() int64 { return o.Earlier + o.Imported + o.Doubtful + o.Refused }

// importer is one run of an import.
type importer struct {
	cluster *client.Client
	source  *Source
	record  *record // the senders only read its ID, Until, First, refusesNewKeys and blocks
	Options

	mu       sync.Mutex
	answered map[int][]stretch // the blocks that the record has yet to pass, and their problems
	outcome  Outcome
	loadedAt time.Time // when a load was last answered
}

// Import sets each key's count, going on from where an earlier import of the same
// contents stopped. If ctx ends, it waits for the rows on their way, so that none
// is left in doubt. Rows that are not set are in the Outcome, not the error.
func Import(ctx context.Context, cluster *client.Client, source *Source, opts Options) (Outcome, error) {
	rec, err := openRecord(ctx, cluster, source, opts.Again)
	if err == nil {
		err = rec.permit(ctx, source, opts.Create)
	}
	if err != nil {
		return Outcome{Rows: source.Rows}, err
	}
	m := &importer{cluster: cluster, source: source, record: rec, Options: opts, answered: map[int][]stretch{}}
	err = m.recall()
	if err == nil && rec.Done < rec.Blocks {
		err = m.run(ctx)
	}
	m.outcome.Begun = !rec.unsent
	slices.SortFunc(m.outcome.Problems, func(a, b LineError) int { return cmp.Compare(a.Line, b.Line) })
	return m.outcome, err
}

// recall counts what earlier runs did, and names again the rows that they did not set.
func (m *importer) recall() error {
	rec := m.record
	m.outcome = Outcome{
		Rows: m.source.Rows, Earlier: countRows(rec.blocks[:rec.Done]) - rec.Unlisted,
		Refused: rec.Unlisted, Short: rec.UnlistedShort, Unlisted: rec.Unlisted + rec.UnlistedShort,
		FinishedEarlier: rec.finished(), Problems: []LineError{}, Notes: m.source.Notes,
	}
	for _, s := range rec.Problems {
		rows, err := m.source.spool.read(rec.blocks[s.Block])
		if err != nil {
			return err
		}
		m.outcome.Earlier -= s.unset()
		m.report(s, rows)
	}
	return nil
}

// run settles the blocks that were left in doubt, under their old deadline, and then sends the others under a new one.
func (m *importer) run(ctx context.Context) error {
	rec := m.record
	if rec.unsent {
		var err error
		if rec.Origin, err = newOrigin(ctx, m.cluster, m.source); err != nil {
			return err
		}
	}
	rec.noteActivity(ctx)
	// From here on, whoever runs the import goes on with this stock-take. And an
	// earlier run that is still alive cannot give back, as never sent, what we are about to send.
	if err := rec.save(); err != nil {
		return err
	}
	if m.Prepare != nil {
		if err := m.Prepare(ctx); err != nil {
			return err
		}
	}
	if rec.Done < rec.Claimed {
		if err := m.sendUpTo(ctx, rec.Claimed, true); err != nil || rec.Done == rec.Blocks {
			return err
		}
	}
	rec.Until = m.cluster.DeadlineIn(resumeLimit)
	return m.sendUpTo(ctx, rec.Blocks, false)
}

// sendUpTo sends the blocks from Done up to end, and records how far it got. Those that it claims and never sends, it gives back.
func (m *importer) sendUpTo(ctx context.Context, end int, inDoubt bool) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	rec, work := m.record, make(chan int)
	var wg sync.WaitGroup
	for range senders {
		wg.Go(func() {
			for i := range work {
				if err := m.send(i, inDoubt); err != nil {
					stop(err)
				}
			}
		})
	}
	next := rec.Done
	for ; next < end && ctx.Err() == nil; next++ {
		if next == rec.Claimed {
			rec.Claimed = min(next+claimBlocks, end)
			if err := m.save(); err != nil {
				stop(err)
				break
			}
		}
		work <- next
	}
	close(work)
	wg.Wait()
	if !inDoubt {
		rec.Claimed = next
	}
	// Another import may have begun meanwhile. A record with no block in doubt must have a time after its last load.
	rec.noteActivity(context.WithoutCancel(ctx))
	err := m.save()
	if rec.Done < end {
		err = cmp.Or(context.Cause(ctx), err)
	}
	return err
}

// save moves the record past the blocks that have been answered.
func (m *importer) save() error {
	rec := m.record
	m.mu.Lock()
	for problems, ok := m.answered[rec.Done]; ok; problems, ok = m.answered[rec.Done] {
		delete(m.answered, rec.Done)
		rec.pass(problems)
	}
	m.mu.Unlock()
	return rec.save()
}

// send gets a definite answer for each of a block's rows. A block that crosses
// the end of a range takes several loads. Each begins where the answer to the
// last one says, so a later run, told the same answers, sends the same loads.
func (m *importer) send(i int, inDoubt bool) error {
	whole, err := m.source.spool.readPacked(m.record.blocks[i])
	if err != nil {
		return err
	}
	if inDoubt && m.record.Until == 0 {
		m.tally(i, whole, []stretch{{i, 0, whole.rows, tooLate}})
		return nil
	}
	var problems []stretch
	for rest := whole; rest.rows > 0; {
		from := whole.rows - rest.rows
		res, err := m.load(rest)
		switch {
		case errors.Is(err, client.ErrExpired) && inDoubt:
			problems, rest = append(problems, stretch{i, from, rest.rows, tooLate}), packedRows{}
		case errors.Is(err, client.ErrExpired): // the next run settles what is in doubt, and sends the rest in time
			return errors.New("this run has outlasted its deadline, or a recovery")
		case err != nil:
			return fmt.Errorf("line %d: %w", rest.unpack()[0].line, err)
		default:
			problems, rest = appendProblems(problems, i, from, res), rest.after(int(res.N))
		}
	}
	m.tally(i, whole, problems)
	return nil
}

// load retries one load until it is answered. Ids are scoped to the key, so one serves for all.
func (m *importer) load(p packedRows) (client.Result, error) {
	op := client.StockLoadUntil(nil, m.record.ID, m.record.Until).WithPackedCounts(p.counts, p.last).Force().QuietLoad()
	if m.record.First {
		op = op.FirstLoad()
	} else if m.record.refusesNewKeys {
		op = op.KnownLoad()
	}
	for {
		res, err := sendRows(context.Background(), m.cluster, op, p.rows)
		m.mu.Lock()
		if err == nil {
			m.loadedAt = time.Now()
		}
		// A busy node takes few loads, and refuses the rest. While it takes others, it is no outage that ours must wait.
		othersGetOn := time.Since(m.loadedAt) < maxRetryTime/2
		m.mu.Unlock()
		if !retryable(err) || !othersGetOn {
			return res, err
		}
	}
}

// sendRows retries a load, or the check of one, that has so many rows. The answer is for at least the first.
func sendRows(ctx context.Context, cluster *client.Client, op client.Op, rows int) (client.Result, error) {
	res, err := persist(ctx, cluster, op)
	if err == nil && (res.N < 1 || res.N > int64(rows)) {
		err = fmt.Errorf("the cluster took %d of %d rows", res.N, rows)
	}
	return res, err
}

// appendProblems adds the rows that a load refused or left short. The load began at a place in a block.
func appendProblems(problems []stretch, block, from int, res client.Result) []stretch {
	for i := range int(res.N) {
		why, last := short, len(problems)-1
		if err := res.Refusal(i); err != nil {
			why = whyRefused(err)
		} else if !res.Short(i) {
			continue
		}
		if last >= 0 && problems[last].Why == why && problems[last].From+problems[last].Rows == from+i {
			problems[last].Rows++
		} else {
			problems = append(problems, stretch{block, from + i, 1, why})
		}
	}
	return problems
}

// tally counts what became of a block's rows.
func (m *importer) tally(block int, packed packedRows, problems []stretch) {
	var rows []row
	if len(problems) > 0 {
		rows = packed.unpack()
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.outcome.Imported += int64(packed.rows)
	for _, s := range problems {
		m.outcome.Imported -= s.unset()
		m.report(s, rows)
	}
	m.answered[block] = problems
	if m.Progress != nil {
		m.Progress(m.outcome.Settled())
	}
}

// report counts and names a stretch of a block's rows.
func (m *importer) report(s stretch, rows []row) {
	o := &m.outcome
	switch s.Why {
	case tooLate:
		o.Doubtful += int64(s.Rows)
	case short:
		o.Short += int64(s.Rows)
	default:
		o.Refused += int64(s.Rows)
	}
	for _, r := range rows[s.From : s.From+s.Rows] {
		problem := s.Why.about(r)
		if len(o.Problems) < maxListed {
			o.Problems = append(o.Problems, problem)
		}
		if m.Problem != nil {
			m.Problem(problem)
		}
	}
}

// reason is why a row is named to the user, as a record has it.
type reason string

const (
	short       reason = "short"
	tooMuchHeld reason = "held" // in the records of builds that did not force
	plainValue  reason = "plain"
	deleted     reason = "deleted"
	tooLate     reason = "late"
)

var reasonTexts = map[reason]string{
	short:       "is short: more is held than this count",
	tooMuchHeld: "had more held than this count, and was not set",
	plainValue:  "holds a plain value, not stock",
	deleted:     "has been deleted since the import began, and was not created again",
	tooLate:     "was on its way too long ago to tell whether it arrived, and was left as it is",
}

func (why reason) about(r row) LineError {
	if why == short && r.OnHand < 0 {
		return LineError{r.line, fmt.Sprintf("%.100q is short: its count is %d", r.Key, r.OnHand)}
	}
	return LineError{r.line, fmt.Sprintf("%.100q %s", r.Key, cmp.Or(reasonTexts[why], "was refused"))}
}

func whyRefused(err error) reason {
	switch {
	case errors.Is(err, client.ErrWrongType):
		return plainValue
	case errors.Is(err, client.ErrMismatch):
		return deleted
	}
	return ""
}
