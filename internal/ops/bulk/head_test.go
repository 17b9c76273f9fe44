package bulk

import (
	"fmt"
	"slices"
	"testing"
)

func TestNoRowIsTakenForATitle(t *testing.T) {
	for above, line := range map[string]int{
		"A;5\nB;6\n":                      1,
		"5,A\n":                           1,
		"Handle,SKU,On hand\ncup,A,3\n":   2,
		"North\n\nA\t12\" pan\t-1,50\n":   3,
		"sku,title,stock\nA,12\" pan,3\n": 2,
	} {
		wantRefusal(t, above+cleanFile, Format{}, line, "above the header")
	}
}

func TestEveryTitleIsNamed(t *testing.T) {
	const text = "sep=;\nBestand;Filiale Nord\n\nAs of January 8, 2027\nStand;08.01.2027\nStore:;417\n" +
		"Artikel;Menge\n10023;5\n"
	wantRead(t, text, Format{}, "10023=5")
	want := []Title{{2, "Bestand;Filiale Nord"}, {4, "As of January 8, 2027"}, {5, "Stand;08.01.2027"}, {6, "Store:;417"}}
	if got := checked(t, text).Titles; !slices.Equal(got, want) {
		t.Errorf("the titles are %+v", got)
	}
}

func TestALineThatMayBeATitleOrAHeaderIsRefusedIfThatMatters(t *testing.T) {
	wantRefusal(t, "Bestand;Filiale Nord\n10023;5\n", Format{}, 1, "--count 'Bestand'")
	wantRefusal(t, "Stock,North\n---,---\nKET-2,5\n", Format{}, 1, "may be a title")
	wantRefusal(t, "Store,417\nKET-2,5\n", Format{}, 1, "may be a title")
	wantRead(t, "Bestand;Filiale Nord\n5;10023\n", Format{Count: "Bestand"}, "10023=5")
	wantRead(t, "Filiale Nord;Bestand\n10023;5\n", Format{}, "10023=5")
	wantRead(t, "Menge;Artikel\n5;10023\n", Format{}, "10023=5")
	wantRead(t, "Menge;Bezeichnung\n5;Tasse\n6;10023\n", Format{}, "10023=6 Tasse=5")
}

func TestAFileThatIsATableUnderTwoSeparatorsIsRefused(t *testing.T) {
	for _, text := range []string{
		"KET-2;Wasserkocher;12,00\n", "KET-2|Wasserkocher|12,5\n", "KET-2;12;19,99\n", "KET-2;12;Tasse 0,5\n",
		"KET-2;;Tasse 0,5\nCUP-1;3;Tasse 0,2\n", "KET-2,12,shelf|4\n", "KET-2\tKettle\t12,00\n",
	} {
		wantRefusal(t, text, Format{}, 1, "may be separated by")
		wantRefusal(t, text, Format{ExactKeys: true}, 1, "may be separated by")
	}
	wantRefusal(t, "CUP-1,5\nKET-2;Wasserkocher;12,50\n", Format{}, 2, "decimal comma")
	wantRead(t, "sep=;\nKET-2;12,00\n", Format{}, "KET-2=12")
	wantRead(t, "Tasse, weiss;5\n", Format{}, "Tasse, weiss=5")
}

func TestTheHeaderOfASecondTableIsNoRow(t *testing.T) {
	for _, second := range []string{"SKU,418\n", "qty,sku\n", "Artikel;Menge\n"} {
		wantRefusal(t, "sku,qty\n10023,5\n"+second+"7,10024\n", Format{}, 3, "another table")
	}
}

func TestSpacesOfAnyKindAroundAKeyAreSpaces(t *testing.T) {
	for _, space := range []string{" ", "\t", "\u00a0", "\u2003", "\u2009", "\u202f", "\u3000"} {
		wantRead(t, saved("CUP-1", space+"CUP-1", "KET-2", "KET-2"+space), Format{}, cleanRows)
	}
}

func TestAFirstLineThatMayBeAHeadingIsNoProduct(t *testing.T) {
	for _, text := range []string{"Art.-Nr.;417\nA1;5\n", "Item #,417\nA1,5\n", "Inventory;2027\nA1;5\n"} {
		wantRefusal(t, text, Format{}, 1, "or a row")
	}
	wantRead(t, "piano,417\n", Format{}, "piano=417")
	wantRead(t, "Art.-Nr.;417\nA1;5\n", Format{Count: "417"}, "A1=5")
}

func TestASecondHeaderIsNoRowWhereStoresHaveNumbers(t *testing.T) {
	const text = "SKU,417,418\nKET-1,12,3\n\n%s\nPAN-3,90,5\n"
	for _, exact := range []bool{false, true} {
		format := Format{Key: "{SKU}", Count: "417", ExactKeys: exact}
		for _, second := range []string{"Item,418,417", "SKU,419,420", "Art.-Nr.,417,418", "Ware,418,417", "EAN13,418,417"} {
			wantRefusal(t, fmt.Sprintf(text, second), format, 4, "another table")
		}
		wantRead(t, fmt.Sprintf(text, "SKU,417,418\nCUP-2,418,417"), format, "CUP-2=418 KET-1=12 PAN-3=90")
	}
}

func TestADatedTitleIsNoRowWhereverItStands(t *testing.T) {
	wantRefusal(t, "Stock on January 8, 2027\ncup,1\n", Format{}, 1, "title")
	wantRefusal(t, "SKU,Stock\ncup,1\nPrinted Jan. 8th, 2027\n", Format{ExactKeys: true}, 3, "title")
	wantRefusal(t, "SKU,Stock\nPrinted 8 January, 2027\n", Format{}, 2, "title")
	wantRefusal(t, "SKU,Stock\n3/2/2027 0:00,4\n", Format{}, 2, "date")
	wantRefusal(t, "SKU,Stock\n2027-03-02 00:00:00,4\n", Format{}, 2, "date")
	wantRead(t, "SKU,Stock\nKettle 12, 2000\n", Format{}, "Kettle 12=2000")
	wantRead(t, "SKU,Stock\n2027-03-02T19:30,4\nBOX-MAY, 2000\n", Format{}, "2027-03-02T19:30=4 BOX-MAY=2000")
}

func TestLoneReturnsEndLinesWithExactKeysToo(t *testing.T) {
	const text = "SKU,Stock,Price\rKET-1,12,20\r2-Mar,7,3\r"
	format := Format{Key: "SKU", Count: "Stock", ExactKeys: true}
	wantRead(t, text, format, "2-Mar=7 KET-1=12")
	wantRefusal(t, "North\n"+text, format, 2, "line ends")
}
