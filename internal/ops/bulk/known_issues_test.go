package bulk

import (
	"errors"
	"fmt"
	"testing"

	"github.com/larchkv/larch/internal/harness/knownissue"
)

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
	_, err := Import(t.Context(), disaster().Client, source, Options{})
	if !errors.Is(err, ErrBeganBeforeLoss) {
		s.must(err)
	}
	knownissue.Expect(t, "late-import-cannot-finish", err)
}

func TestKnownIssueANewFileIsRefusedAfterARecovery(t *testing.T) {
	t.Parallel()
	s, disaster := openDoomedShop(t)
	s.must(s.StockSet(t.Context(), "a", 3, "count"))
	_, err := Import(t.Context(), disaster().Client, checked(t, "a,10\n"), Options{})
	if !errors.Is(err, ErrRecordMayBeLost) {
		s.must(err)
	}
	knownissue.Expect(t, "rerun-without-record-undoes-sales", err)
}

func TestKnownIssueACellOfSeveralLinesWithDecimalCommasIsRefused(t *testing.T) {
	_, err := read(t, "sku,title,qty\nA,\"Weight: 1,5\nHeight: 2,5\",5\n", skuAndQty, testPieceBytes)
	knownissue.Expect(t, "import-refuses-prices-in-multiline-cell", err)
}
