package bulk

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/larchkv/larch/client"
)

// take returns the source of a stock-take with an id.
func take(t *testing.T, id, rows string) *Source {
	t.Helper()
	source := checked(t, rows)
	source.ID = id
	return source
}

func beginUndo(t *testing.T, s shop, id string) *Undo {
	t.Helper()
	all, err := PastImports(t.Context(), s.Client)
	s.must(err)
	undo, err := NewUndo(all, slices.IndexFunc(all, func(p PastImport) bool { return p.Name == id }))
	s.must(err)
	return undo
}

func undoImport(t *testing.T, s shop, id string) {
	t.Helper()
	_, err := beginUndo(t, s, id).Apply(t.Context())
	s.must(err)
}

func wantRows(t *testing.T, s shop, rows string) {
	t.Helper()
	if got, want := s.export(), "key,on_hand\n"+rows; got != want {
		t.Errorf("the cluster has %q, and not %q", got, want)
	}
}

func TestUndoLeavesWhatAResumedImportConfirmed(t *testing.T) {
	t.Parallel()
	s, good := openShop(t), take(t, "good", "a,50\n")
	s.importAll(take(t, "first", "a,1\nb,1\n"), false)
	interrupted := Options{Prepare: func(context.Context) error { return context.Canceled }}
	if _, err := Import(t.Context(), s.Client, good, interrupted); !errors.Is(err, context.Canceled) {
		t.Fatal(err)
	}
	s.importAll(take(t, "bad", "a,50\nb,50\n"), false)
	s.importAll(good, false)
	undoImport(t, s, "bad")
	wantRows(t, s, "a,50\nb,1\n")
}

func TestUndoLeavesWhatAReplacedRunConfirmed(t *testing.T) {
	t.Parallel()
	s, good := openShop(t), take(t, "good", "a,50\n")
	s.importAll(take(t, "first", "a,1\nb,1\n"), false)
	s.importAll(take(t, "bad", "a,50\nb,50\n"), false)
	s.importAll(good, false)
	for range 2 {
		s.importAll(good, true)
		undoImport(t, s, "good")
	}
	undoImport(t, s, "bad")
	wantRows(t, s, "a,50\nb,1\n")
}

func TestUndoTrustsNoImportersWallClock(t *testing.T) {
	t.Parallel()
	s, good := openShop(t), take(t, "good", "a,50\n")
	s.importAll(take(t, "first", "a,1\nb,1\n"), false)
	s.importAll(take(t, "bad", "a,50\nb,50\n"), false)
	s.importAll(good, false)
	rec, err := openRecord(t.Context(), s.Client, good, false)
	s.must(err)
	rec.Origin.Began = rec.Origin.Began.AddDate(0, 0, -1)
	s.must(rec.save())
	if all, err := PastImports(t.Context(), s.Client); err != nil || all[len(all)-1].Name != "good" {
		t.Errorf("the imports are listed as %+v, with %v", all, err)
	}
	undoImport(t, s, "bad")
	wantRows(t, s, "a,50\nb,1\n")
}

func TestAnUndoneImportDoesNotPassForFinished(t *testing.T) {
	t.Parallel()
	s, source := openShop(t), take(t, "undone", "a,50\n")
	s.importAll(take(t, "first", "a,1\n"), false)
	s.importAll(source, false)
	undoImport(t, s, "undone")
	if o, err := Import(t.Context(), s.Client, source, Options{}); !errors.Is(err, ErrOtherRecord) {
		t.Errorf("a rerun gave %+v, and %v", o, err)
	}
	wantRows(t, s, "a,1\n")
	s.importAll(source, true)
	wantRows(t, s, "a,50\n")
}

func TestARunningImportLearnsOfItsUndo(t *testing.T) {
	t.Parallel()
	s := openShop(t)
	s.importAll(take(t, "first", "a,1\n"), false)
	overtaken := Options{Prepare: func(context.Context) error {
		undoImport(t, s, "bad")
		return nil
	}}
	if _, err := Import(t.Context(), s.Client, take(t, "bad", "a,50\n"), overtaken); !errors.Is(err, ErrOtherRecord) {
		t.Errorf("the import ended with %v", err)
	}
	wantRows(t, s, "a,1\n")
}

func TestUndoLeavesWhatAKilledImportConfirmed(t *testing.T) {
	t.Parallel()
	s, good := openShop(t), take(t, "good", "a,50\n")
	s.importAll(take(t, "first", "a,1\n"), false)
	killed := Options{Prepare: func(ctx context.Context) error {
		s.importAll(take(t, "bad", "a,50\n"), false)
		rec, err := openRecord(ctx, s.Client, good, false)
		s.must(err)
		rec.Claimed, rec.Until = 1, s.DeadlineIn(resumeLimit)
		s.must(rec.save())
		s.must((&importer{cluster: s.Client, source: good, record: rec, answered: map[int][]stretch{}}).send(0, false))
		return context.Canceled
	}}
	if _, err := Import(t.Context(), s.Client, good, killed); !errors.Is(err, context.Canceled) {
		t.Fatal(err)
	}
	undoImport(t, s, "bad")
	wantRows(t, s, "a,50\n")
}

func TestUndoLeavesWhatAnInterruptedImportConfirmed(t *testing.T) {
	t.Parallel()
	s := openShop(t)
	s.importAll(take(t, "first", "a,1\n"), false)
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	beside := Options{
		Prepare: func(context.Context) error {
			s.importAll(take(t, "bad", "a,50\n"), false)
			return nil
		},
		Progress: func(int64) { interrupt() },
	}
	_, err := Import(ctx, s.Client, take(t, "good", "a,50\n"), beside)
	s.must(err)
	undoImport(t, s, "bad")
	wantRows(t, s, "a,50\n")
}

func TestUndoLeavesWhatIsCountedAfterItsPlan(t *testing.T) {
	t.Parallel()
	s := openShop(t)
	s.importAll(take(t, "first", "a,1\nb,1\nc,1\nd,1\ne,1\nf,1\n"), false)
	s.importAll(take(t, "bad", "a,50\nb,50\nc,50\nd,50\ne,50\nf,50\n"), false)
	undo := beginUndo(t, s, "bad")
	s.must(undo.CatchUp(t.Context()))
	plan := undo.Plan()
	for _, op := range []client.Op{
		client.StockSet("a", 70, "x"), client.StockDelete("b", "x"), client.StockAdd("c", 2, "x"),
	} {
		_, err := s.Do(t.Context(), op)
		s.must(err)
	}
	s.must(undo.carryOut(t.Context(), plan[:3]))
	s.importAll(take(t, "confirming", "d,50\ne,50\n"), false)
	s.must(undo.carryOut(t.Context(), plan[3:]))
	wantRows(t, s, "a,70\nc,3\nd,50\ne,50\nf,1\n")
	for _, r := range plan {
		if reversed := r.Key == "c" || r.Key == "f"; reversed != (r.Skipped == "") {
			t.Errorf("the outcome has %+v", r)
		}
	}
}

// The abandoned import has a block in doubt, which begins before the keys of the undone one.
func TestAnAbandonedImportBarsAnUndoOnlyIfItHasLoadedSince(t *testing.T) {
	t.Parallel()
	s, abandoned := openShop(t), take(t, "abandoned", "a,1\nb,50\n")
	s.importAll(take(t, "first", "a,1\nb,1\n"), false)
	interrupted := Options{Prepare: func(context.Context) error { return context.Canceled }}
	if _, err := Import(t.Context(), s.Client, abandoned, interrupted); !errors.Is(err, context.Canceled) {
		t.Fatal(err)
	}
	rec, err := openRecord(t.Context(), s.Client, abandoned, false)
	s.must(err)
	rec.Claimed, rec.Until = 1, s.DeadlineIn(resumeLimit)
	s.must(rec.save())

	s.importAll(take(t, "bad", "b,50\n"), false)
	undoImport(t, s, "bad")
	wantRows(t, s, "a,1\nb,1\n")

	s.importAll(take(t, "bad again", "b,50\n"), false)
	s.must((&importer{cluster: s.Client, source: abandoned, record: rec, answered: map[int][]stretch{}}).send(0, false))
	undoImport(t, s, "bad again")
	wantRows(t, s, "a,1\nb,50\n")
}

func TestUndoReportsWhatHappenedAndNotItsPlan(t *testing.T) {
	t.Parallel()
	s := openShop(t)
	s.importAll(take(t, "first", "delivered,0\nsold,0\n"), false)
	s.importAll(take(t, "bad", "delivered,100\nsold,100\n"), false)
	add := func(key string, units int64) {
		_, err := s.Do(t.Context(), client.StockAdd(key, units, ""))
		s.must(err)
	}
	add("delivered", -3)
	undo := beginUndo(t, s, "bad")
	s.must(undo.CatchUp(t.Context()))
	plan := undo.Plan()
	add("delivered", 10)
	add("sold", -3)
	s.must(undo.carryOut(t.Context(), plan))
	want := []Reversal{{Key: "delivered", Delta: -100, Count: 7}, {Key: "sold", Delta: -100, Count: -3, Short: true}}
	if !slices.Equal(plan, want) {
		t.Errorf("the outcome is %+v", plan)
	}

	// The first run may have been killed before it could say so.
	want[0].Earlier, want[1].Earlier = true, true
	if again, err := beginUndo(t, s, "bad").Apply(t.Context()); !slices.Equal(again, want) {
		t.Errorf("a second run gave %+v, %v", again, err)
	}
}

// feedInOutage refuses to start so many times.
type feedInOutage struct{ refusals int }

func (f *feedInOutage) FeedStart(context.Context, string, string) (string, error) {
	if f.refusals--; f.refusals >= 0 {
		return "", client.ErrTryAgain
	}
	return "cursor", nil
}

func TestAnImportWaitsForItsPlaceInTheHistory(t *testing.T) {
	if o, err := newOrigin(t.Context(), &feedInOutage{3}, checked(t, "a,1\n")); err != nil || o.Cursor != "cursor" {
		t.Errorf("the import would begin as %+v, with %v", o, err)
	}
}

func TestAnImportThatFoundNoPlaceInTheHistoryHasNotBegun(t *testing.T) {
	t.Parallel()
	s, bad := openShop(t), take(t, "bad", "a,50\n")
	s.importAll(take(t, "first", "a,1\n"), false)
	rec, err := openRecord(t.Context(), s.Client, bad, false)
	s.must(err)
	closed, err := client.Dial(t.Context(), s.addrs)
	s.must(err)
	closed.Close()
	cutOff := importer{cluster: closed, source: bad, record: rec, answered: map[int][]stretch{}}
	if err := cutOff.run(t.Context()); err == nil {
		t.Fatal("the import ran without its rows' range")
	}
	s.importAll(bad, false)
	undoImport(t, s, "bad")
	wantRows(t, s, "a,1\n")
}

func TestUndoLeavesWhatAProgramsLoadHasCounted(t *testing.T) {
	t.Parallel()
	s := openShop(t)
	s.importAll(take(t, "first", "a,50\nb,1\nc,1\nd,1\ne,1\nf,1\n"), false)
	s.importAll(take(t, "bad", "b,50\nc,50\nd,50\ne,50\nf,50\n"), false)
	confirm := func(first, second string) client.Op {
		return client.StockLoad([]client.Count{{Key: first, OnHand: 50}, {Key: second, OnHand: 50}}, "")
	}
	for _, load := range []client.Op{confirm("a", "c"), confirm("e", "f").QuietLoad()} {
		_, err := s.Do(t.Context(), load)
		s.must(err)
	}
	undoImport(t, s, "bad")
	wantRows(t, s, "a,50\nb,1\nc,50\nd,1\ne,50\nf,50\n")
}

func TestTheSlowerOfTwoUndosReportsNoKeyAsItsOwn(t *testing.T) {
	t.Parallel()
	s := openShop(t)
	s.importAll(take(t, "first", "a,1\n"), false)
	s.importAll(take(t, "bad", "a,50\n"), false)
	slow := beginUndo(t, s, "bad")
	s.must(slow.begin())
	s.must(slow.CatchUp(t.Context()))
	plan := slow.Plan()
	undoImport(t, s, "bad")
	s.must(slow.carryOut(t.Context(), plan))
	wantRows(t, s, "a,1\n")
	if !plan[0].Earlier {
		t.Errorf("the slower run reports %+v as its own", plan[0])
	}
}

func TestUndosThatBeginTogetherEachReportTheKeysThatTheyReversed(t *testing.T) {
	t.Parallel()
	s := openShop(t)
	s.importAll(take(t, "first", "a,1\nb,2\n"), false)
	s.importAll(take(t, "bad", "a,50\nb,60\n"), false)
	runs, plans := []*Undo{beginUndo(t, s, "bad"), beginUndo(t, s, "bad")}, make([][]Reversal, 2)
	for i, run := range runs {
		s.must(run.begin())
		s.must(run.CatchUp(t.Context()))
		plans[i] = run.Plan()
	}
	for i, run := range runs {
		s.must(run.reverse(t.Context(), &plans[i][i]))
	}
	for i, run := range runs {
		if s.must(run.carryOut(t.Context(), plans[i])); plans[i][i].Earlier || !plans[i][1-i].Earlier {
			t.Errorf("run %d reports %+v", i, plans[i])
		}
	}
	wantRows(t, s, "a,1\nb,2\n")
}

func TestALoneUndoReportsAKeyWhoseAnswerItLost(t *testing.T) {
	t.Parallel()
	s := openShop(t)
	s.importAll(take(t, "first", "a,1\n"), false)
	s.importAll(take(t, "bad", "a,50\n"), false)
	run := beginUndo(t, s, "bad")
	s.must(run.begin())
	s.must(run.CatchUp(t.Context()))
	plan := run.Plan()
	s.must(run.reverse(t.Context(), &plan[0]))
	run.keys["a"].reversedHere = false
	if s.must(run.carryOut(t.Context(), plan)); plan[0].Earlier {
		t.Errorf("the only run reports %+v", plan[0])
	}
}

func TestUndoNamesAKeyThatWouldOverflowAndReversesTheRest(t *testing.T) {
	t.Parallel()
	s := openShop(t)
	s.importAll(take(t, "first", "a,9223372036854775800\nb,1\n"), false)
	s.importAll(take(t, "bad", "a,1\nb,50\n"), false)
	_, err := s.StockAdd(t.Context(), "a", 99, "delivery")
	s.must(err)
	plan, err := beginUndo(t, s, "bad").Apply(t.Context())
	if s.must(err); plan[0].Skipped == "" {
		t.Errorf("the undo reports %+v", plan)
	}
	wantRows(t, s, "a,100\nb,1\n")
}

// A token for s2/ may write any record whose key ends in that, and its keys' history shows other imports' ids.
func TestARecordSteersNoUndoBeyondTheKeysOfItsWriter(t *testing.T) {
	t.Parallel()
	s := openShop(t)
	s.importAll(take(t, "first", "s1/a,1\ns2/a,1\ns2/b,1\n"), false)
	s.importAll(take(t, "chain", "s1/a,50\ns2/a,50\n"), false)
	s.importAll(take(t, "store", "s2/a,50\ns2/b,7\n"), false)
	all, err := PastImports(t.Context(), s.Client)
	s.must(err)
	chain, forged := all[1].record, all[2].record
	own := *forged.Origin
	forged.ID = chain.ID
	for _, alter := range []func(*origin){
		func(o *origin) { o.Cursor = chain.Origin.Cursor },
		func(o *origin) {
			o.Cursor, o.First, o.Last = chain.Origin.Cursor, chain.Origin.First, chain.Origin.Last
		},
	} {
		*forged.Origin = own
		alter(forged.Origin)
		if _, err := NewUndo(all, 2); !errors.Is(err, ErrForeignKeys) {
			t.Errorf("the undo of %+v begins with %v", forged.Origin, err)
		}
	}

	// Another unfinished record can still have the undo read the feed of earlier keys.
	*forged.Origin = own
	all[2].ID = chain.ID
	undo, err := NewUndo(all, 2)
	s.must(err)
	undo.Note(client.Event{Key: "s1/a", Kind: "import", ID: chain.ID, OnHandDelta: 49})
	if plan := undo.Plan(); len(plan) > 0 {
		t.Errorf("the plan is %+v", plan)
	}
}

func TestAnImportOfGuardedCodesCanBeUndone(t *testing.T) {
	t.Parallel()
	s := openShop(t)
	s.importAll(take(t, "first", "17-A,1\n17-B,1\n"), false)
	s.importAll(take(t, "bad", "sku,qty\n'17-A,5\n'17-B,5\n"), false)
	undoImport(t, s, "bad")
	wantRows(t, s, "17-A,1\n17-B,1\n")
}
