package bulk

import (
	"fmt"
	"testing"

	"github.com/larchkv/larch/internal/harness/knownissue"
)

func TestKnownIssueADateInAnUnlistedLanguageBecomesAKey(t *testing.T) {
	var shown error
	// This may be the code 2-12, taken for a day of December: prosinac, in Croatian.
	if got, err := read(t, "sku;qty\n2-pro;5\n", Format{}, testPieceBytes); err == nil {
		shown = fmt.Errorf("the file was read as %s", got)
	}
	knownissue.Expect(t, "import-misreads-keys", shown)
}

func TestKnownIssueALateImportCannotFinish(t *testing.T) {
	t.Parallel()
	s, source := openShop(t), checked(t, catalogue("k", 3*blockRows))
	s.killedRun(source, idWindow)
	s.sell("k000000", 10)
	for i := range 2 { // until the first block's id is forgotten too
		s.sell(fmt.Sprint("other", i), 0)
	}
	var shown error
	if outcome, _ := s.importNaming(source); outcome.Doubtful > 0 {
		shown = fmt.Errorf("%d rows stay in doubt", outcome.Doubtful)
	}
	knownissue.Expect(t, "late-import-cannot-finish", shown)
}

func TestKnownIssueRacingUndosReportTheSameKey(t *testing.T) {
	t.Parallel()
	s := openShop(t)
	s.importAll(take(t, "first", "a,1\n"), false)
	s.importAll(take(t, "bad", "a,50\n"), false)
	slow := beginUndo(t, s, "bad")
	s.must(slow.CatchUp(t.Context()))
	plan := slow.Plan()
	undoImport(t, s, "bad")
	s.must(slow.carryOut(t.Context(), plan))
	wantRows(t, s, "a,1\n")
	var shown error
	if !plan[0].Earlier {
		shown = fmt.Errorf("the slower run reports %+v as its own", plan[0])
	}
	knownissue.Expect(t, "racing-undos-report-twice", shown)
}
