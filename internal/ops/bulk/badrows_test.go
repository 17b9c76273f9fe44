package bulk

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
)

// namedLines returns the lines that a refusal names, in order.
func namedLines(err error) (lines []int) {
	for _, match := range regexp.MustCompile(`(?m)^ *line (\d+):`).FindAllStringSubmatch(fmt.Sprint(err), -1) {
		line, _ := strconv.Atoi(match[1])
		lines = append(lines, line)
	}
	slices.Sort(lines)
	return lines
}

func TestOneRunNamesEveryBadRow(t *testing.T) {
	const text = "sku,title,qty\nz,,1\n2-Mar,,1\nb,,many\nc,12\" pan,1\nd,,1,2\nm,,1\ne,,1.5\nz,,2\nf,8\" pot,1\n" +
		"m,,3\n4.01E+12,,1\na,,1\nTotal,,9\n"
	for _, size := range []int{40, 64, testPieceBytes} {
		_, err := read(t, text, skuAndQty, size)
		if got := namedLines(err); !slices.Equal(got, []int{3, 4, 5, 6, 8, 9, 10, 11, 12, 14}) {
			t.Errorf("in pieces of %d: %v", size, err)
		}
	}
}

func TestManyBadRowsOfOneKindHideNoOther(t *testing.T) {
	text := strings.ReplaceAll(catalogue("k", 3*maxNamed), "\nk", "\n4.01E+1") + "2-Mar,1\n"
	_, err := read(t, text, Format{}, 1000)
	lines := namedLines(err)
	if len(lines) != maxNamed+1 || lines[maxNamed-1] != maxNamed+1 || lines[maxNamed] != 3*maxNamed+2 ||
		!strings.Contains(err.Error(), "and 200 more") || !strings.Contains(err.Error(), "301 rows are bad") {
		t.Errorf("got %v", err)
	}
}

func TestAWhollyWrongFileIsNotReadToItsEnd(t *testing.T) {
	_, err := read(t, exportHeader+strings.Repeat("k,x\n", 2*maxBadRows), Format{}, pieceBytes)
	if !errors.Is(err, errTooManyBadRows) || len(namedLines(err)) != maxNamed {
		t.Errorf("got %.300v", err)
	}
}

func TestARowWithoutAKeyIsLeftOutAndNamed(t *testing.T) {
	const text = "store,sku,qty\nn,z,1\nn,,2\nn,b,3\n,c,4\nn, ,5\nn,a,6\nn,,7\n"
	format := Format{Key: "{store}/{sku}", Count: "qty"}
	wantRead(t, text, format, "n/a=6 n/b=3 n/z=1")
	if got := checkedAs(t, format, text).Keyless; got.Rows != 4 || !slices.Equal(got.Lines, []int{3, 5, 6, 8}) {
		t.Errorf("the rows without a key are %+v", got)
	}
	wantRefusal(t, "store,sku,qty\nn,,1\n", format, 2, "another --key")
	wantRefusal(t, "store,sku,qty\nn,a,1\n,,price\nn,b,2\n", format, 3, "whole number")
}

func TestANegativeCountIsReadHoweverItIsWritten(t *testing.T) {
	for _, count := range []string{"-1250", "−1250", "'-1250", "1250-", "(1250)", "-1.250,00", "(1,250.00)", "-1 250"} {
		wantRead(t, "sku;qty\na;"+count+"\n", Format{}, "a=-1250")
		if !strings.Contains(count, ",") { // without a header, a comma may be the separator
			wantRead(t, "a;"+count+"\nb;1\n", Format{}, "a=-1250 b=1")
		}
	}
	for _, count := range []string{"-", "()", "--1", "-1-", "(-1)", "-+1", "-0.5", "1-2", "-9223372036854775809"} {
		wantRefusal(t, "sku;qty\na;"+count+"\n", Format{}, 2, "whole number")
	}
	wantRefusal(t, "sku;qty\na;-1.250\n", Format{}, 2, "--decimal-mark")
}

// Goods that are sold by weight, and gift cards, are the likeliest to have no SKU.
func TestARowWithoutAKeyIsLeftOutThoughItsCountIsNoWholeNumber(t *testing.T) {
	const text = "store,sku,qty\nn,a,1\nn,,2.5\nn, ,N/A\n,b,1.000\nn,,#REF!\n,,--\n"
	format := Format{Key: "{store}/{sku}", Count: "qty"}
	wantRead(t, text, format, "n/a=1")
	if got := checkedAs(t, format, text).Keyless; !slices.Equal(got.Lines, []int{3, 4, 5, 6}) {
		t.Errorf("the rows without a key are %+v", got)
	}
	wantRefusal(t, text+"n,c,2.5\n", format, 8, "whole number")
}
