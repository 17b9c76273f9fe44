package bulk

import (
	"encoding/csv"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
)

func FuzzCellsAreCutAsPackageCSVCutsThem(f *testing.F) {
	for _, text := range []string{
		"a,1\r\n\r\n b ,2,\n\nc,3\r", "a,1\r\r\n\r", "a,1\nb\n", ",\n--,-\na,x", "a\r,1",
		"\"a,b\",\"1\"\n\n\"c\"\"\",2\nd,3", "a,1\n\"b\nc\",2", "a\"b,1", "\"a\"b,1", "\n\"'=1\",1,\"\"",
	} {
		f.Add(text, false)
		f.Add(strings.ReplaceAll(text, ",", "\t"), true)
	}
	f.Fuzz(func(t *testing.T, text string, tabs bool) {
		in := csv.NewReader(strings.NewReader(text))
		if in.FieldsPerRecord = -1; tabs {
			in.Comma = tab
		}
		for text != "" {
			got, rest, err := cutRow(nil, text, byte(in.Comma))
			row := text[:len(text)-len(rest)]
			if text = rest; slices.Contains([]string{"\n", "\r\n", "\r"}, row) {
				continue
			}
			want, csvErr := in.Read()
			if csvErr != nil {
				row = strings.TrimSuffix(row, "\n")
				hasSpaceOrFormula := strings.Join(strings.Fields(row), "") != row || strings.Contains(row, `="`)
				if err == nil && !tabs && !hasSpaceOrFormula {
					t.Fatalf("%q gave %q, and not %v", row, got, csvErr)
				}
				return
			}
			for i := range got {
				got[i] = strings.ReplaceAll(got[i], "\r\n", "\n") // as package csv does
			}
			if !slices.Equal(got, want) {
				t.Fatalf("%q gave %q and %v, and not %q", row, got, err, want)
			}
		}
	})
}

var skuAndQty = Format{Key: "sku", Count: "qty"}

func wantRead(t *testing.T, text string, format Format, rows string) {
	t.Helper()
	if got, err := read(t, text, format, testPieceBytes); got != rows || err != nil {
		t.Errorf("%.300q gave %.300q and %v, and not %.300q", text, got, err, rows)
	}
}

func wantRefusal(t *testing.T, text string, format Format, line int, cause string) {
	t.Helper()
	got, err := read(t, text, format, testPieceBytes)
	if e, ok := errors.AsType[LineError](err); !ok || e.Line != line || !strings.Contains(e.Why, cause) {
		t.Errorf("%q with %+v: got %q, %v", text, format, got, err)
	}
}

func TestAQuoteThatEnclosesNoCellIsTextBetweenTabs(t *testing.T) {
	for _, title := range []string{`"Classic" kettle`, `"Classic kettle`, `"`, "\"<ul>\n\t<li>steel</li>\n</ul>\""} {
		wantRead(t, "sku\ttitle\tqty\r\nA\t"+title+"\t5\r\nB\t12\" pan\t6\r\n", skuAndQty, "A=5 B=6")
		wantRead(t, "sku\tqty\ttitle\nA\t5\t"+title+"\nB\t6\tcup\n", skuAndQty, "A=5 B=6")
	}
	wantRefusal(t, "sku\tqty\n\"A\t5\nB\t6\n", Format{}, 2, "no partner")
}

func TestQuotesMayHaveSpacesAroundThemOrMakeAFormula(t *testing.T) {
	wantRead(t, "sku,qty\n\u00a0\"A\" , \"5\"\t\n=\"007\",6\n", Format{}, "007=6 A=5")
}

func TestTwoStrayQuotesSwallowNoRows(t *testing.T) {
	for text, line := range map[string]int{
		"sku,title,qty\nA,\"Pan 12\"\",5\nB,Cup,6\nC,Pot 8\",7\n": 2,
		"sku,title,qty\nA,\"Pan, 12\"\",5\nC,Pot 8\",7\n":         2,
		"sku,title,qty\nA,Pan,5\nB,\",6\nC,\",7\n":                3,
		"sku,title,qty\nA,Pan,5\nB,\",\nC,\",7\n":                 3,
		"sku,qty,title\r\nA,5,Pan\r\nB,6,\"\r\nC,7,\"\r\n":        3,
		"sku,qty,\"title\nA,5,Pan 12\"\nB,6,Cup\n":                1,
	} {
		for _, separator := range separators {
			wantRefusal(t, strings.ReplaceAll(text, ",", string(separator)), skuAndQty, line, "one cell or several rows")
		}
	}
}

func TestAFileWithTabsIsNotCutWithinAQuotedCell(t *testing.T) {
	var text strings.Builder
	var want []string
	text.WriteString("sku\ttitle\tqty\n")
	for i := range partBytes / 4 {
		titles := []string{`12" pan`, "\"white\n\ttall\nround\"", `"Best" cup`, "\"a\nb\"", `8"`, "\"c\nd\"", `9"`}
		fmt.Fprintf(&text, "k%05d\t%s\t%d\n", i, titles[i%len(titles)], i)
		want = append(want, fmt.Sprintf("k%05d=%d", i, i))
	}
	for _, size := range []int{60, 1000, pieceBytes} {
		if got, err := read(t, text.String(), skuAndQty, size); got != strings.Join(want, " ") {
			t.Errorf("in pieces of %d: got %.40q, %v", size, got, err)
		}
	}
}
