package bulk

import (
	"context"
	"errors"
	"strings"
	"testing"

	"github.com/larchkv/larch/client"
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

func (s shop) refusesForLostRecord(source *Source) error {
	s.Helper()
	before := s.export()
	_, foreseen := DryRun(s.Context(), s.Client, source, false)
	_, err := Import(s.Context(), s.Client, source, Options{})
	if !errors.Is(err, ErrRecordMayBeLost) || !errors.Is(foreseen, ErrRecordMayBeLost) || s.export() != before {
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
	s.refusesForLostRecord(lost)
	s.refusesForLostRecord(setBack)
	if o := s.importAll(kept, false); !o.FinishedEarlier {
		t.Errorf("an import whose record has survived gave %+v", o)
	}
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
	_, remedy, _ := strings.Cut(restored.refusesForLostRecord(lost).Error(), "with: larch ")
	restored.verb(strings.Fields(strings.ReplaceAll(remedy, "'", ""))...)
	if o := restored.importAll(checked(t, "a,5\n"), false); o.Imported != 1 {
		t.Errorf("after the operator's word, a new file gave %+v", o)
	}
}

func TestAgainSetsEveryRowOfAnImportThatBeganBeforeARecovery(t *testing.T) {
	t.Parallel()
	s, disaster := openDoomedShop(t)
	stopped := errors.New("stopped")
	stopEarly := func(source *Source, again bool) {
		opts := Options{Again: again, Prepare: func(context.Context) error { return stopped }}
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
	stopEarly(sources[1], false) // a run since the recovery does not vouch for the rows from before it
	for _, source := range sources[:2] {
		foreseen, err := DryRun(t.Context(), s.Client, source, true)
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
