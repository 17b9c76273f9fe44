package bulk

import (
	"testing"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/harness/devcluster"
	"github.com/larchkv/larch/internal/harness/devcluster/devtest"
)

func TestARecordIsFoundWhateverItsEnding(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devcluster.Config{Nodes: 1})
	s := dialShop(t, cluster)
	for _, ending := range []string{"", "s1/a", "other"} {
		earlier, later := checked(t, "s1/a,1\ns1/b,2\n"), checked(t, "s1/a,1\ns1/b,2\n")
		earlier.ID, later.ID = ending, ending
		earlier.tidyStart.text, earlier.exactStart.text = ending, ending
		s.importAll(earlier, false)
		if outcome, err := Import(t.Context(), s.Client, later, Options{}); err != nil || !outcome.FinishedEarlier {
			t.Errorf("after a record that ends in %q: %+v, %v", ending, outcome, err)
		}
	}
}

func TestADryRunGoesByTheWholeRecord(t *testing.T) {
	t.Parallel()
	s := dialShop(t, devtest.Start(t, devcluster.Config{Nodes: 1}))
	_, err := s.Client.Do(t.Context(), client.Set("b", []byte("plain")))
	s.must(err)
	source := checked(t, "a,9\nb,2\n")
	_, err = Import(t.Context(), s.Client, source, Options{})
	s.must(err)
	if p, err := DryRun(t.Context(), s.Client, source, Options{}); err != nil || p.Refused != 1 || p.Earlier != 1 {
		t.Errorf("after a refusal: %+v, %v", p, err)
	}

	// This is the record of a run that was killed before it could note the answer.
	rec, err := openRecord(t.Context(), s.Client, source, false)
	s.must(err)
	rec.Done, rec.Problems = 0, nil
	s.must(rec.save())
	s.importAll(checked(t, "a,5\n"), false)
	if p, err := DryRun(t.Context(), s.Client, source, Options{}); err != nil || len(p.Changes) > 0 || p.Refused != 1 {
		t.Errorf("after a kill: %+v, %v", p, err)
	}
}
