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
//
// A key that has been counted again must be left alone. The undo judges that up to its cursor, and each addition has
// the key's range judge the rest of the time. After a refusal, the undo reads on and judges that key again.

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

	others []PastImport // that may have some of the same keys
	// changedRows has an entry for each other import that has had an event, and counts the rows that it has changed.
	changedRows map[string]int64
	keys        map[string]*trace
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
	u := &Undo{PastImport: all[chosen], changedRows: map[string]int64{}, keys: map[string]*trace{}}
	var err error
	if u.Cursor, err = command.ParseCursor(u.record.Origin.Cursor); err != nil {
		return nil, ErrIncomplete
	}
	u.noteImports(all)
	for _, other := range u.others {
		if !other.Finished { // the only event of one of its loads may be at a key before ours
			u.Cursor.Start = min(u.Cursor.Start, other.record.Origin.span().Start)
		}
	}
	return u, nil
}

func (u *Undo) noteImports(all []PastImport) {
	u.others = slices.DeleteFunc(slices.Clone(all), func(other PastImport) bool {
		return other.ID == u.ID || !other.record.Origin.span().Overlaps(u.record.Origin.span())
	})
}

// Note takes the next event, and keeps its strings.
func (u *Undo) Note(e client.Event) {
	switch delta := e.OnHandDelta - e.ShortfallDelta; {
	case e.Kind != "import":
	case e.ID == u.ID:
		u.keys[e.Key] = &trace{delta: delta}
	case delta != 0:
		u.changedRows[e.ID]++
	default: // the first row that a load has confirmed, which is judged like the rest of those
		u.changedRows[e.ID] += 0
		return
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

// CatchUp reads the cluster's feed up to the present, and then lists the imports again. An import saves its record
// before it sends a row, so that list has every import with a load up to the cursor.
func (u *Undo) CatchUp(ctx context.Context) error {
	if err := u.readFeed(ctx); errors.Is(err, client.ErrTrimmed) {
		return ErrIncomplete
	} else if err != nil {
		return err
	}
	all, err := PastImports(ctx, u.record.cluster)
	u.noteImports(all)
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
	confirmers := u.confirmers()
	for _, key := range slices.Sorted(maps.Keys(u.keys)) {
		if t := u.keys[key]; t.reversed {
			earlier++
		} else if t.delta != 0 {
			plan = append(plan, t.reversal(key, confirmers))
		}
	}
	return plan, earlier
}

// confirmers returns the imports that stand, have run since this one began, and have left some of their rows unchanged.
// Most such rows have no event, so any key within those imports' bounds may have had its count confirmed.
func (u *Undo) confirmers() (confirmers []PastImport) {
	began, _ := command.ParseCursor(u.record.Origin.Cursor) // as NewUndo has
	for _, other := range u.others {
		standing := other.record.standing()
		changed, hasEvents := u.changedRows[standing.Import]
		// Every load that sets or confirms a count has an event, though not always among the keys that we read.
		mayHaveLoaded := hasEvents || other.record.Origin.span().Start < u.Cursor.Start
		ranSince := standing.follows(began, u.Began) || other.record.mayBeRunning() && mayHaveLoaded
		if ranSince && changed < other.Rows {
			other.ID = standing.Import
			confirmers = append(confirmers, other)
		}
	}
	return confirmers
}

func (t *trace) reversal(key string, confirmers []PastImport) Reversal {
	if why := t.whySkipped(key, confirmers); why != "" {
		return Reversal{Key: key, Count: t.count, Skipped: why}
	}
	count := t.count - t.delta
	return Reversal{Key: key, Delta: -t.delta, Count: count, Short: count < t.held}
}

// whySkipped says why a key's count no longer rests on the import, if it may not.
func (t *trace) whySkipped(key string, confirmers []PastImport) string {
	switch {
	case t.recounted:
		return "has been counted or deleted since"
	case len(t.reimported) > 0:
		return "has been imported again since"
	}
	for _, other := range confirmers {
		if other.record.Origin.span().Contains(key) {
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
	if err := u.CatchUp(ctx); err != nil {
		return nil, 0, err
	}
	done, earlier = u.Plan()
	return done, earlier, u.carryOut(ctx, done)
}

// carryOut makes a plan's additions, and amends the plan where a key turns out to have been counted meanwhile.
func (u *Undo) carryOut(ctx context.Context, plan []Reversal) error {
	pending := make([]*Reversal, len(plan))
	for i := range plan {
		pending[i] = &plan[i]
	}
	for progressedAt := time.Now(); ; {
		refused, err := u.reverseAll(ctx, pending)
		switch {
		case err != nil || len(refused) == 0:
			return err
		case len(refused) < len(pending):
			progressedAt = time.Now()
		case time.Since(progressedAt) > maxRetryTime:
			return fmt.Errorf("an import keeps writing near %.100q, so let that end", refused[0].Key)
		}
		if err := u.CatchUp(ctx); err != nil {
			return err
		}
		confirmers := u.confirmers()
		for _, r := range refused {
			*r = u.keys[r.Key].reversal(r.Key, confirmers)
		}
		pending = refused
	}
}

// reverseAll returns the reversals whose keys may have been counted after the cursor.
func (u *Undo) reverseAll(ctx context.Context, reversals []*Reversal) ([]*Reversal, error) {
	refused := make([][]*Reversal, min(undoers, len(reversals)))
	group, ctx := errgroup.WithContext(ctx)
	for undoer := range refused {
		group.Go(func() error {
			for i := undoer; i < len(reversals); i += undoers {
				if err := u.reverse(ctx, reversals[i]); errors.Is(err, client.ErrMismatch) {
					refused[undoer] = append(refused[undoer], reversals[i])
				} else if err != nil {
					return fmt.Errorf("%.100q: %w", reversals[i].Key, err)
				}
			}
			return nil
		})
	}
	err := group.Wait()
	return slices.Concat(refused...), err
}

// reverse forces its addition. If units that never existed have been sold or held, no more of them must be.
func (u *Undo) reverse(ctx context.Context, r *Reversal) error {
	if r.Skipped != "" {
		return nil
	}
	add := client.StockAdd(r.Key, r.Delta, undoPrefix+u.ID).Force().UnlessRecounted(int64(u.Cursor.From))
	_, err := persist(ctx, u.record.cluster, add)
	return err
}
