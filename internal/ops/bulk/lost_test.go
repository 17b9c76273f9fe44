package bulk

import (
	"bytes"
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/harness/devcluster"
	"github.com/larchkv/larch/internal/harness/devcluster/devtest"
)

// openDoomedShop also returns a function that loses two of its three nodes, and goes on with the third.
func openDoomedShop(t *testing.T) (_ shop, disaster func() shop) {
	cluster := devtest.Start(t, devcluster.Config{Nodes: 3})
	s := dialShop(t, cluster)
	return s, func() shop {
		s.verb("verify") // so that the survivor has every write
		cluster.Node(1).Kill()
		cluster.Node(2).Kill()
		s.verb("recover", "--yes", "--silence", "3s")
		return dialShop(t, cluster)
	}
}

// refuses requires that an import and its dry run fail for a reason, and write nothing.
func (s shop) refuses(source *Source, why error) error {
	s.Helper()
	before := s.everything()
	_, foreseen := DryRun(s.Context(), s.Client, source, Options{Create: true})
	_, err := Import(s.Context(), s.Client, source, Options{Create: true})
	if !errors.Is(err, why) || !errors.Is(foreseen, why) || s.everything() != before {
		s.Fatalf("the import gave %v, its dry run %v, and the cluster has %.60q", err, foreseen, s.export())
	}
	return err
}

func TestARerunWhoseRecordARecoveryHasLostUndoesNoSale(t *testing.T) {
	t.Parallel()
	s, disaster := openDoomedShop(t)
	lost, setBack, kept := checked(t, "a,10\n"), checked(t, catalogue("k", 3*blockRows)), checked(t, "b,10\n")
	early := s.killedRun(setBack, resumeLimit).record
	for _, source := range []*Source{lost, setBack, kept} {
		s.importAll(source, false)
	}
	for _, key := range []string{"a", setBack.blocks[2].first} {
		_, err := s.StockAdd(t.Context(), key, -7, "sale")
		s.must(err)
	}
	// These leave what a recovery does if the records' range goes on from a replica that is behind.
	_, err := s.Delete(t.Context(), lost.recordKey())
	s.must(errors.Join(err, s.Set(t.Context(), early.key, early.stored)))

	s = disaster()
	s.refuses(lost, ErrRecordMayBeLost)
	s.refuses(setBack, ErrBeganBeforeLoss)
	s.refuses(kept, ErrBeganBeforeLoss) // its rows may be lost, so it must not say that they are in
	if o := s.importAll(checked(t, "new,1\n"), false); o.Imported != 1 {
		t.Errorf("a file of new keys gave %+v", o)
	}
	if o := s.importAll(checked(t, "b,4\n"), true); o.Imported != 1 {
		t.Errorf("a stock-take with --again gave %+v", o)
	}

	// The doubt outlasts a split and a restore, until the operator ends it as the refusal says.
	archive, restored := t.TempDir(), openShop(t)
	s.verb("split", "x")
	s.verb("backup", archive)
	restored.verb("restore", archive)
	_, err = persist(t.Context(), restored.Client, client.Delete("probe"))
	restored.must(err)
	_, remedy, _ := strings.Cut(restored.refuses(lost, ErrRecordMayBeLost).Error(), "with: larch ")
	restored.verb(strings.Fields(strings.ReplaceAll(remedy, "'", ""))...)
	if o := restored.importAll(checked(t, "a,5\n"), false); o.Imported != 1 {
		t.Errorf("after the operator's word, a new file gave %+v", o)
	}
	restored.refuses(setBack, ErrBeganBeforeLoss)
}

func TestAgainSetsEveryRowOfAnImportThatBeganBeforeARecovery(t *testing.T) {
	t.Parallel()
	s, disaster := openDoomedShop(t)
	stopped := errors.New("stopped")
	stopEarly := func(source *Source, again bool) {
		opts := Options{Again: again, Create: true, Prepare: func(context.Context) error { return stopped }}
		if _, err := Import(t.Context(), s.Client, source, opts); !errors.Is(err, stopped) {
			t.Fatal(err)
		}
	}
	stopAfterABlock := func(source *Source, again bool) {
		stopEarly(source, again)
		rec, err := openRecord(t.Context(), s.Client, source, false)
		s.must(err)
		rec.Until = s.DeadlineIn(resumeLimit)
		m := &importer{cluster: s.Client, source: source, record: rec, answered: map[int][]stretch{}}
		s.must(m.sendUpTo(t.Context(), 1, false))
	}
	var sources []*Source
	for _, prefix := range []string{"a", "b", "c"} {
		source := checked(t, catalogue(prefix, 2*blockRows))
		stopAfterABlock(source, false)
		// This leaves what a recovery does if the row's range goes on from a replica that is behind.
		s.must(s.StockSet(t.Context(), source.blocks[0].first, 0, "loss"))
		sources = append(sources, source)
	}

	s = disaster()
	s.refuses(sources[1], ErrBeganBeforeLoss)
	for _, source := range sources[:2] {
		foreseen, err := DryRun(t.Context(), s.Client, source, Options{Again: true, Create: true})
		s.must(err)
		o := s.importAll(source, true)
		if foreseen.Earlier != 0 || o.Imported != o.Rows || !strings.Contains(s.export(), source.blocks[0].first+",10\n") {
			t.Errorf("--again set %d of %d rows, and its dry run left out %d", o.Imported, o.Rows, foreseen.Earlier)
		}
	}

	// A stock-take that began after the recovery is still continued.
	stopAfterABlock(sources[2], true)
	_, err := s.StockAdd(t.Context(), "c000000", -3, "sale")
	s.must(err)
	if o := s.importAll(sources[2], true); o.Earlier != blockRows || !strings.Contains(s.export(), "c000000,7\n") {
		t.Errorf("a retry with --again gave %+v", o)
	}
}

func TestAnImportDoesNotGoOnIfOnlyItsRowsMayBeLost(t *testing.T) {
	t.Parallel()
	s, disaster := openDoomedShop(t)
	source := checked(t, catalogue("k", 3*blockRows))
	s.must(s.killedRun(source, resumeLimit).save())

	// This leaves what a recovery does in which the records' range has lost nothing.
	s = disaster()
	stored, _, err := s.Get(t.Context(), source.recordKey())
	s.must(err)
	s.must(s.Set(t.Context(), source.recordKey(), bytes.Replace(stored, []byte(`"done"`), []byte(`"true_since":1,"done"`), 1)))
	s.refuses(source, ErrBeganBeforeLoss)
}

func TestARecoveryListsTheImportsFromBeforeIt(t *testing.T) {
	t.Parallel()
	s, disaster := openDoomedShop(t)
	s.importAll(take(t, "before", "a,1\n"), false)
	if listed, recordsLost, err := AtRisk(t.Context(), s.Client, []string{""}); len(listed) > 0 || recordsLost || err != nil {
		t.Errorf("before any recovery: %+v, %v, %v", listed, recordsLost, err)
	}
	s = disaster()
	s.importAll(take(t, "after", "b,1\n"), false)
	listed, recordsLost, err := AtRisk(t.Context(), s.Client, []string{""})
	if len(listed) != 1 || listed[0].Name != "before" || !recordsLost || err != nil {
		t.Errorf("after it: %+v, %v, %v", listed, recordsLost, err)
	}
}

func TestAnUndoTakesNothingBackAcrossARecovery(t *testing.T) {
	t.Parallel()
	s, disaster := openDoomedShop(t)
	s.importAll(checked(t, "a,10\n"), false)
	s.importAll(take(t, "bad", "a,50\n"), false)
	running := beginUndo(t, s, "bad")
	s.must(running.CatchUp(t.Context()))
	plan := running.Plan()
	// This leaves what a recovery does if the row's range goes on from a replica that has missed the import.
	_, err := s.StockAdd(t.Context(), "a", -40, "loss")
	s.must(err)

	s = disaster()
	running.record.cluster = s.Client // as once its own has heard of the recovery
	_, rerunErr := beginUndo(t, s, "bad").Apply(t.Context())
	for _, err := range []error{running.reverse(t.Context(), &plan[0]), rerunErr} {
		if !errors.Is(err, ErrUndoAcrossRecovery) {
			t.Errorf("got %v", err)
		}
	}
	wantRows(t, s, "a,10\n")
}

// The additions wait in the undo's client while the cluster is down, and reach the ranges just after the recovery.
func TestAdditionsOnTheirWayTakeNothingBackAfterARecovery(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devcluster.Config{Nodes: 3})
	s := dialShop(t, cluster)
	s.importAll(checked(t, "a,100\n"), false)
	s.verb("verify")
	s.importAll(take(t, "bad", "a,190\n"), false)
	running := beginUndo(t, s, "bad")
	s.must(running.CatchUp(t.Context()))
	plan := running.Plan()
	// This leaves what a recovery does if the row's range goes on from a replica that has missed the import.
	_, err := s.StockAdd(t.Context(), "a", -90, "loss")
	s.must(err)
	s.verb("verify")

	patient, err := client.Dial(t.Context(), []string{cluster.Node(0).Addr}, client.WithTimeout(5*time.Minute))
	s.must(err)
	defer patient.Close()
	cluster.Node(1).Kill()
	cluster.Node(2).Kill()
	running.record.cluster = patient
	sent := make(chan error, 1)
	go func() { sent <- running.reverse(t.Context(), &plan[0]) }()
	s.verb("recover", "--yes", "--silence", "3s")
	if err := <-sent; err != nil && !errors.Is(err, ErrUndoAcrossRecovery) {
		t.Error(err)
	}
	wantRows(t, dialShop(t, cluster), "a,100\n")
}

func TestAnUndoThatARecoveryHasStoppedIsListedThoughNothingIsLost(t *testing.T) {
	t.Parallel()
	s := openShop(t)
	s.importAll(checked(t, "a,1\nb,1\n"), false)
	s.importAll(take(t, "whole", "a,5\n"), false)
	s.importAll(take(t, "half", "b,5\n"), false)
	undoImport(t, s, "whole")
	s.must(beginUndo(t, s, "half").begin())
	if listed, _, err := AtRisk(t.Context(), s.Client, []string{""}); len(listed) > 0 || err != nil {
		t.Errorf("while the undo can go on: %+v, %v", listed, err)
	}

	// A restore begins a new lineage and loses nothing, like a recovery of other ranges.
	archive, restored := t.TempDir(), openShop(t)
	s.verb("backup", archive)
	restored.verb("restore", archive)
	_, err := persist(t.Context(), restored.Client, client.Delete("probe"))
	restored.must(err)
	listed, _, err := AtRisk(t.Context(), restored.Client, []string{""})
	if len(listed) != 1 || listed[0].Name != "half" || !listed[0].Undoing || err != nil {
		t.Errorf("once it cannot: %+v, %v", listed, err)
	}
}

func TestAWordOnARecoveryThatCannotBeReadIsNotTakenForNone(t *testing.T) {
	t.Parallel()
	s := openShop(t)
	_, err := s.Do(t.Context(), client.Set(keyspace.ImportsSettledKey, []byte("one")))
	s.must(err)
	if _, err := Import(t.Context(), s.Client, checked(t, "a,1\n"), Options{}); !errors.Is(err, ErrBadSettledKey) {
		t.Errorf("the import ends with %v", err)
	}
}
