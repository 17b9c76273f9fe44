package bulk

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
)

// An undo adds to each key the opposite of what an import's event there did. Unlike setting the old count, that keeps
// every sale and delivery since. Each addition has an id that is made from the import's, so it applies once.
// After the id window, the key's range finds that id in its history instead.
//
// A key that has been counted again must be left alone. The undo judges that up to its cursor, and each addition has
// the key's range judge the rest of the time. The undo then reads on, and learns from the feed what has happened.
//
// The feed cannot say which of two runs reversed a key, so the answer to an addition says whether it was a repeat.
// A run's own addition is also repeated if its answer is lost. The import's record names the last run to begin, and by
// that a run knows whether it has been the only one.

const (
	undoPrefix = "undo/"
	// undoers each have one addition in flight.
	undoers    = 1024
	feedEvents = 10_000 // in one read
	// undoBatchKeys are reversed between two reads of the feed, so that a long undo's cursor stays within the history.
	undoBatchKeys = 32 * undoers
	// maxIdleRounds bounds the rounds in a row that settle no key. Each waits about a second for the feed.
	maxIdleRounds = 60
)

// ErrIncomplete refuses an undo that could not know of every change since the import began.
var ErrIncomplete = errors.New("the history since that import is incomplete")

// ErrUndoAcrossRecovery refuses an undo of an import that began before a recovery or a restore. The same command would
// fare no better.
var ErrUndoAcrossRecovery = errors.New("the history since that import is incomplete, since the cluster has been " +
	"recovered or restored. Nothing says which of its rows, or of an earlier undo's, are left: count its keys again")

// ErrForeignKeys refuses an undo whose record may have been altered by a token that has no right to the keys in it.
var ErrForeignKeys = errors.New("the import's record names keys that its writer may have had no right to")

// An Undo reverses one import. It is told the events since that began, in order for each key.
type Undo struct {
	PastImport
	// Cursor is how far it has been told.
	Cursor command.Cursor

	span   keyspace.Span // of the only keys that it may change; the Cursor may cover more
	others []PastImport  // that may have some of the same keys
	// changedRows has an entry for each other import that has had an event, and counts the rows that it has changed.
	changedRows map[string]int64
	// firstConfirmed has, for the id of each quiet load, the least key at which one has found a count right.
	firstConfirmed map[string]string
	recordedIDs    map[string]bool // of all the imports that the cluster has records of
	keys           map[string]*trace
	isFirstRun     bool  // no other had begun when this one did
	recovery       int64 // the latest that the client had heard of before the undo read the feed
}

// NewUndo begins to undo one of the imports that PastImports has listed.
func NewUndo(all []PastImport, chosen int) (*Undo, error) {
	u := &Undo{
		PastImport: all[chosen], keys: map[string]*trace{},
		changedRows: map[string]int64{}, firstConfirmed: map[string]string{},
	}
	u.recovery = latestRecovery(u.record.cluster)
	var err error
	if u.Cursor, err = command.ParseCursor(u.record.Origin.Cursor); err != nil {
		return nil, ErrIncomplete
	}
	if !u.record.keepsToItsKeys(u.Cursor) {
		return nil, fmt.Errorf("%w: nothing was undone. Count its keys again, and find out who wrote %q",
			ErrForeignKeys, u.record.key)
	}
	u.span = u.Cursor.Span
	u.noteImports(all)
	for _, other := range u.others {
		// If its record cannot say when it last ran, its events must. A load's only one may be at a key before ours.
		if standing := other.record.standing(); !other.Finished || standing.Import != "" && standing.Time == 0 {
			u.Cursor.Start = min(u.Cursor.Start, other.record.Origin.span().Start)
		}
	}
	return u, nil
}

func (u *Undo) noteImports(all []PastImport) {
	u.recordedIDs = map[string]bool{}
	for _, past := range all {
		for _, id := range past.record.latestIDs() {
			u.recordedIDs[id] = true
		}
	}
	u.others = slices.DeleteFunc(slices.Clone(all), func(other PastImport) bool {
		return other.ID == u.ID || !other.record.Origin.span().Overlaps(u.record.Origin.span())
	})
}

// CatchUp reads the cluster's feed up to the present, and then lists the imports again. An import saves its record
// before it sends a row, so that list has every import with a load up to the cursor.
func (u *Undo) CatchUp(ctx context.Context) error {
	if err := u.readFeed(ctx); errors.Is(err, client.ErrTrimmed) {
		return ErrIncomplete
	} else if err != nil {
		return err
	}
	all, err := retry(ctx, func() ([]PastImport, error) { return PastImports(ctx, u.record.cluster) })
	u.noteImports(all)
	return err
}

func (u *Undo) readFeed(ctx context.Context) error {
	started, err := startFeed(ctx, u.record.cluster, u.Cursor.Span)
	if err != nil {
		return err
	}
	now, err := command.ParseCursor(started)
	if err == nil && u.Cursor.Lineage != now.Lineage {
		return ErrUndoAcrossRecovery
	}
	for err == nil && u.Cursor.From < now.From {
		u.Cursor, err = retry(ctx, func() (command.Cursor, error) { return u.readPage(ctx) })
	}
	return err
}

// readPage notes some events, and returns the cursor that follows them.
func (u *Undo) readPage(ctx context.Context) (command.Cursor, error) {
	next, events, err := u.record.cluster.FeedRead(ctx, u.Cursor.String(), feedEvents, 100*time.Millisecond)
	if err != nil {
		return u.Cursor, err
	}
	for _, e := range events {
		u.Note(e)
	}
	return command.ParseCursor(next)
}

// Apply reverses the import, and returns what has become of each key that the import changed. It is safe to repeat.
func (u *Undo) Apply(ctx context.Context) ([]Reversal, error) {
	if err := u.begin(); err != nil {
		return nil, err
	}
	if err := u.CatchUp(ctx); err != nil {
		return nil, err
	}
	plan := u.Plan()
	for batch := range slices.Chunk(plan, undoBatchKeys) {
		if err := u.carryOut(ctx, batch); err != nil {
			return nil, err
		}
	}
	return plan, u.end()
}

// end notes in the import's record that no key is left to reverse. If another run has begun since, it is left to that.
func (u *Undo) end() error {
	u.record.Undoing, u.Undoing = false, false
	err := u.record.save()
	if errors.Is(err, ErrOtherRecord) || errors.Is(err, errRivalImport) {
		return nil
	}
	return err
}

// begin enters the run in the import's record, which keeps an unfinished import from going on. It fails if a run of
// that has just made progress.
func (u *Undo) begin() error {
	r := u.record
	u.isFirstRun = !r.Undone
	r.Undone, r.Undoing, u.Undone, r.Run = true, true, true, client.NewID()
	for {
		err := r.save()
		rival, overtaken := errors.AsType[undoneError](err)
		if !overtaken || rival.id != u.ID {
			return err
		}
		u.isFirstRun, r.stored = false, rival.stored
	}
}

// carryOut makes a plan's additions, and replaces each of its reversals with what the feed says has happened.
// An addition's answer settles nothing: a key is done with only when the feed shows it reversed, or counted again.
func (u *Undo) carryOut(ctx context.Context, plan []Reversal) error {
	pending := make([]*Reversal, len(plan))
	for i := range plan {
		pending[i] = &plan[i]
		plan[i].Earlier = u.keys[plan[i].Key].reversed != nil
	}
	pending = u.rejudge(pending)
	for idleRounds := 0; len(pending) > 0; idleRounds++ {
		if idleRounds > maxIdleRounds {
			return fmt.Errorf("an import keeps writing near %.100q, so let that end", pending[0].Key)
		}
		if err := u.reverseAll(ctx, pending); err != nil {
			return err
		}
		if err := u.CatchUp(ctx); err != nil {
			return err
		}
		sent := len(pending)
		if pending = u.rejudge(pending); len(pending) < sent {
			idleRounds = 0
		}
	}
	return u.disownRepeats(ctx, plan)
}

// disownRepeats marks the reversals that another run may have made, so that no two runs report the same one.
func (u *Undo) disownRepeats(ctx context.Context, plan []Reversal) error {
	now, err := persist(ctx, u.record.cluster, client.Get(u.record.key))
	if isOnlyRun := u.isFirstRun && bytes.Equal(now.Value, u.record.stored); err != nil || isOnlyRun {
		return err
	}
	for i := range plan {
		t := u.keys[plan[i].Key]
		plan[i].Earlier = t.reversed != nil && !t.reversedHere
	}
	return nil
}

// rejudge brings reversals up to the cursor, and returns those that still need their additions.
func (u *Undo) rejudge(reversals []*Reversal) (pending []*Reversal) {
	confirmers := u.confirmers()
	for _, r := range reversals {
		t, earlier := u.keys[r.Key], r.Earlier
		*r = t.reversal(r.Key, confirmers)
		if r.Earlier = earlier; t.reversed == nil && r.Skipped == "" {
			pending = append(pending, r)
		}
	}
	return pending
}

// reverseAll sends the additions of reversals that have been judged up to the cursor.
func (u *Undo) reverseAll(ctx context.Context, reversals []*Reversal) error {
	group, ctx := errgroup.WithContext(ctx)
	for undoer := range min(undoers, len(reversals)) {
		group.Go(func() error {
			for i := undoer; i < len(reversals); i += undoers {
				if err := u.reverse(ctx, reversals[i]); err != nil {
					return fmt.Errorf("%.100q: %w", reversals[i].Key, err)
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// reverse forces its addition. If units that never existed have been sold or held, no more of them must be.
func (u *Undo) reverse(ctx context.Context, r *Reversal) error {
	add := client.StockAdd(r.Key, r.Delta, undoPrefix+u.ID).Force().UnlessRecounted(int64(u.Cursor.From))
	res, err := retry(ctx, func() (client.Result, error) {
		// A recovery may have lost the row that this addition takes back. A range that may have lost writes refuses an
		// addition that was stamped before the client heard of that recovery, and this check stops the later ones.
		if latestRecovery(u.record.cluster) != u.recovery {
			return client.Result{}, ErrUndoAcrossRecovery
		}
		return u.record.cluster.Do(ctx, add)
	})
	if err == nil && !res.Found {
		u.keys[r.Key].reversedHere = true
	}
	if errors.Is(err, client.ErrOverflow) {
		u.keys[r.Key].overflowed = true
		return nil
	}
	if errors.Is(err, client.ErrMismatch) || errors.Is(err, client.ErrStale) {
		return nil // the feed will say whether the key has been counted, or reversed
	}
	return err
}
