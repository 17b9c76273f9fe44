package bulk

import (
	"errors"
	"fmt"
	"testing"

	"github.com/larchkv/larch/internal/harness/knownissue"
)

func TestKnownIssueADateThatIsAlsoACommonCodeBecomesAKey(t *testing.T) {
	t.Parallel()
	var shown error
	// This may be a new product's code 12-45, taken for December 1945: prosinac, in Croatian.
	if checked(t, "sku;qty\npro-45;5\n").CheckKeys(t.Context(), openShop(t).Client) == nil {
		shown = errors.New("the key was taken")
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

func TestKnownIssueATitleThatReadsAsARowBecomesAKey(t *testing.T) {
	var shown error
	if got, err := read(t, "sku,qty\ncup,1\nSpring range, 2027\n", Format{}, testPieceBytes); err == nil {
		shown = fmt.Errorf("the file was read as %s", got)
	}
	knownissue.Expect(t, "import-takes-headings-for-rows", shown)
}
