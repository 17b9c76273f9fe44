package bulk

import (
	"errors"
	"fmt"
	"strings"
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

func TestKnownIssueAnUndoSkipsAKeyThatBeginsLikeThoseOfALargeLaterImport(t *testing.T) {
	t.Parallel()
	const key = "s1/000500x"
	s, others := openShop(t), catalogue("s1/", 2*maxKeyStarts)
	s.importAll(take(t, "first", others+key+",1\n"), false)
	s.importAll(take(t, "bad", key+",50\n"), false)
	s.importAll(take(t, "other products", others), false)
	undoImport(t, s, "bad")
	var shown error
	if !strings.Contains(s.export(), key+",1\n") {
		shown = fmt.Errorf("%s keeps its wrong count, though no later import has it", key)
	}
	knownissue.Expect(t, "undo-skips-keys-of-no-later-import", shown)
}
