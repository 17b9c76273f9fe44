package bulk

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/base/command"
)

// An undo adds to each key the opposite of what an import's event there did. Unlike setting the old count, that keeps
// every sale and delivery since. Each addition has an id that is made from the import's, so it applies once.

const (
	undoPrefix = "undo/"
	// undoers each have one addition in flight.
	undoers    = 1024
	feedEvents = 10_000 // in one read
)

// ErrIncomplete refuses an undo that could not know of every change since the import began.
var ErrIncomplete = errors.New("the history since that import is incomplete")

// A Reversal is what an undo does to one key.
type Reversal struct {
	Key   string `json:"key"`
	Delta int64  `json:"delta"`
	// Count is the key's count afterwards, less any shortfall. Short says that this is below what is held.
	Count int64 `json:"count"`
	Short bool  `json:"short,omitempty"`
	// Skipped says why the key is left alone, if it is.
	Skipped string `json:"skipped,omitempty"`
}

// An Undo reverses one import. It is told the events since that began, in order for each key.
type Undo struct {
	PastImport
	// Cursor is how far it has been told.
	Cursor command.Cursor

	later        []PastImport     // that have run since, may have some of the same keys, and stand
	importEvents map[string]int64 // by the import's id
	keys         map[string]*trace
}

// A trace is what has happened to a key since the import changed it.
type trace struct {
	delta       int64 // of the import
	count, held int64 // after the last event
	reversed    bool
	recounted   bool     // by a stock-take or a deletion
	reimported  []string // by the imports with these ids, which have not been reversed here
}

// NewUndo begins to undo one of the imports that PastImports has listed.
func NewUndo(all []PastImport, chosen int) (*Undo, error) {
	u := &Undo{PastImport: all[chosen], importEvents: map[string]int64{}, keys: map[string]*trace{}}
	var err error
	if u.Cursor, err = command.ParseCursor(u.record.Origin.Cursor); err != nil {
		return nil, ErrIncomplete
	}
	for i, other := range all {
		standing, overlaps := other.record.standing(), other.record.Origin.span().Overlaps(u.record.Origin.span())
		mayFollow := standing.follows(u.Cursor, u.Began) || other.record.mayBeRunning()
		if i != chosen && overlaps && mayFollow {
			other.ID = standing.Import
			u.later = append(u.later, other)
		}
	}
	return u, nil
}

// Note takes the next event, and keeps its strings.
func (u *Undo) Note(e client.Event) {
	if e.Kind == "import" && e.ID == u.ID {
		u.keys[e.Key] = &trace{delta: e.OnHandDelta - e.ShortfallDelta}
	} else if e.Kind == "import" {
		u.importEvents[e.ID]++
	}
	t := u.keys[e.Key]
	if t == nil {
		return
	}
	t.count, t.held = e.OnHand-e.Shortfall, e.Held
	switch undone, isUndo := strings.CutPrefix(e.ID, undoPrefix); {
	case e.Kind == "set" || e.Kind == "del":
		t.recounted = true
	case e.Kind == "import" && e.ID != u.ID:
		t.reimported = append(t.reimported, e.ID)
	case e.Kind == "add" && isUndo:
		t.reversed = t.reversed || undone == u.ID
		t.reimported = slices.DeleteFunc(t.reimported, func(id string) bool { return id == undone })
	}
}

// CatchUp reads the cluster's feed up to the present.
func (u *Undo) CatchUp(ctx context.Context) error {
	err := u.readFeed(ctx)
	if errors.Is(err, client.ErrTrimmed) {
		return ErrIncomplete
	}
	return err
}

func (u *Undo) readFeed(ctx context.Context) error {
	cluster := u.record.cluster
	started, err := cluster.FeedStart(ctx, u.Cursor.Start, u.Cursor.End)
	if err != nil {
		return err
	}
	now, err := command.ParseCursor(started)
	for err == nil && (u.Cursor.From < now.From || u.Cursor.Lineage != now.Lineage) {
		next, events, failure := cluster.FeedRead(ctx, u.Cursor.String(), feedEvents, 100*time.Millisecond)
		if failure != nil {
			return failure
		}
		for _, e := range events {
			u.Note(e)
		}
		u.Cursor, err = command.ParseCursor(next)
	}
	return err
}

// Plan returns what is left to do, in order of key, and how many keys an earlier run has reversed.
func (u *Undo) Plan() (plan []Reversal, earlier int) {
	for _, key := range slices.Sorted(maps.Keys(u.keys)) {
		t := u.keys[key]
		switch why, count := u.whySkipped(key, t), t.count-t.delta; {
		case t.reversed:
			earlier++
		case t.delta == 0: // the import made a record with no units
		case why != "":
			plan = append(plan, Reversal{Key: key, Count: t.count, Skipped: why})
		default:
			plan = append(plan, Reversal{Key: key, Delta: -t.delta, Count: count, Short: count < t.held})
		}
	}
	return plan, earlier
}

// whySkipped says why a key's count no longer rests on the import, if it may not.
func (u *Undo) whySkipped(key string, t *trace) string {
	switch {
	case t.recounted:
		return "has been counted or deleted since"
	case len(t.reimported) > 0:
		return "has been imported again since"
	}
	for _, other := range u.later {
		// A row that confirms a count has no event.
		mayConfirm := u.importEvents[other.ID] < other.Rows && other.record.Origin.span().Contains(key)
		switch {
		case mayConfirm && other.record.mayBeRunning():
			return fmt.Sprintf("may have had its count confirmed by the unfinished import %q; "+
				"if that had stopped before this one began, delete the key %q", other.ID, other.record.key)
		case mayConfirm:
			return fmt.Sprintf("may have had its count confirmed by the later import %q", other.ID)
		}
	}
	return ""
}

// Apply reverses the import, and returns the plan that it has carried out. It is safe to repeat.
func (u *Undo) Apply(ctx context.Context) (done []Reversal, earlier int, _ error) {
	// This keeps an unfinished import from going on. It fails if a run of that has just made progress.
	u.record.Undone, u.Undone = true, true
	if err := u.record.save(); err != nil {
		return nil, 0, err
	}
	if err := u.CatchUp(ctx); err != nil { // somebody may have taken stock while the operator was thinking
		return nil, 0, err
	}
	done, earlier = u.Plan()
	group, ctx := errgroup.WithContext(ctx)
	for first := range min(undoers, len(done)) {
		group.Go(func() (err error) {
			for i := first; i < len(done) && err == nil; i += undoers {
				err = u.reverse(ctx, &done[i])
			}
			return err
		})
	}
	return done, earlier, group.Wait()
}

// reverse forces its addition. If units that never existed have been sold or held, no more of them must be.
func (u *Undo) reverse(ctx context.Context, r *Reversal) error {
	if r.Skipped != "" {
		return nil
	}
	_, err := persist(ctx, u.record.cluster, client.StockAdd(r.Key, r.Delta, undoPrefix+u.ID).Force())
	if err != nil {
		return fmt.Errorf("%.100q: %w", r.Key, err)
	}
	return nil
}
