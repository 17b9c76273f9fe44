package bulk

import (
	"fmt"
	"testing"

	"github.com/larchkv/larch/internal/harness/knownissue"
)

func TestKnownIssueADateThatIsAlsoACommonCodeBecomesAKey(t *testing.T) {
	var shown error
	// This may be the code 12-45, taken for December 1945: prosinac, in Croatian.
	if got, err := read(t, "sku;qty\npro-45;5\n", Format{}, testPieceBytes); err == nil {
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

func TestKnownIssueAnImportCannotFinishWhereARecoveryMayHaveLostWrites(t *testing.T) {
	t.Parallel()
	s, disaster := openDoomedShop(t)
	source := checked(t, catalogue("k", 3*blockRows))
	s.killedRun(source, resumeLimit)
	var shown error
	if outcome, _ := disaster().importNaming(source); outcome.Doubtful > 0 {
		shown = fmt.Errorf("%d rows stay in doubt", outcome.Doubtful)
	}
	knownissue.Expect(t, "late-import-cannot-finish", shown)
}
