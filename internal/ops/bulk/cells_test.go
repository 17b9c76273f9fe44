package bulk

import (
	"encoding/csv"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
)

func FuzzCellsAreCutAsPackageCSVCutsThem(f *testing.F) {
	for _, text := range []string{
		"a,1\r\n\r\n b ,2,\n\nc,3\r", "a,1\r\r\n\r", "a,1\nb\n", ",\n--,-\na,x", "a\r,1",
		"\"a,b\",\"1\"\n\n\"c\"\"\",2\nd,3", "a,1\n\"b\nc\",2", "a\"b,1", "\"a\"b,1", "\n\"'=1\",1,\"\"",
		`"a"",1`, `"a\"",1`, `"a" b",1`, ` "a" ,1`, `="007",1`, `="0"7,1`, `a "b",1`, "\"a,1\nb,2",
	} {
		f.Add(text, false)
		f.Add(strings.ReplaceAll(text, ",", "\t"), true)
	}
	f.Fuzz(func(t *testing.T, text string, tabs bool) {
		readerOf := func(text string) *csv.Reader {
			in := csv.NewReader(strings.NewReader(text))
			if in.FieldsPerRecord = -1; tabs {
				in.Comma = tab
			}
			return in
		}
		in := readerOf(text)
		for text != "" {
			got, rest, err := cutRow(nil, text, byte(in.Comma))
			whole, row := text, text[:len(text)-len(rest)]
			if text = rest; slices.Contains([]string{"\n", "\r\n", "\r"}, row) {
				continue
			}
			want, csvErr := in.Read()
			if csvErr != nil {
				want, wantRest, ok := cutByGrammar(whole, in.Comma)
				if ok != (err == nil) || !slices.Equal(got, want) || rest != wantRest {
					t.Fatalf("%q gave %q, %q and %v, and not %q and %q", whole, got, rest, err, want, wantRest)
				}
				in = readerOf(rest)
				continue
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

const spaceInLine = `\v\f\r\x{85}\pZ`

var (
	quotedCells = map[rune]*regexp.Regexp{
		',': regexp.MustCompile(`^[\t` + spaceInLine + `]*"((?:[^"]|"")*)"[\t` + spaceInLine + `]*(,|\n|$)`),
		tab: regexp.MustCompile(`^[` + spaceInLine + `]*"((?:[^"]|"")*)"[` + spaceInLine + `]*(\t|\n|$)`),
	}
	literalCells = map[rune]*regexp.Regexp{
		',': regexp.MustCompile(`^([^",\n]*?|[\t` + spaceInLine + `]*="[^",\n]*"[\t` + spaceInLine + `]*?)(,|\r?\n|\r?$)`),
		tab: regexp.MustCompile(`^([^\t\n]*?)(\t|\r?\n|\r?$)`),
	}
)

// cutByGrammar says what becomes of the rows that package csv refuses. It shares no code with cutRow.
func cutByGrammar(text string, separator rune) (cells []string, rest string, ok bool) {
	for {
		match := quotedCells[separator].FindStringSubmatch(text)
		if match != nil {
			match[1] = strings.ReplaceAll(match[1], `""`, `"`)
		} else if match = literalCells[separator].FindStringSubmatch(text); match == nil {
			return nil, "", false
		}
		cells, text = append(cells, match[1]), text[len(match[0]):]
		if match[2] != string(separator) {
			return cells, text, true
		}
	}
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

func TestABadlyQuotedKeyIsRefusedBetweenTabs(t *testing.T) {
	for _, key := range []string{`"PAN-12""`, `"POT-8\""`, `"Pan 12" deep"`, `"12" x 8""`, ` "12" x 8" tin"`} {
		wantRefusal(t, "sku\tqty\n"+key+"\t5\nB\t6\n", Format{}, 2, "no partner")
	}
	wantRead(t, "sku\tqty\n\"\"\"A\"\"\"\t5\n\"B\" cup\t6\n", Format{}, `"A"=5 "B" cup=6`)
}

func TestProseOfSeveralLinesIsOneCell(t *testing.T) {
	wantRead(t, "sku,title,qty\nA,\"Steel kettle,\r\nblack, 1.7 l\",5\nB,Cup,6\n", skuAndQty, "A=5 B=6")
	wantRead(t, "sku,qty,title\nA,5,\"Shoe\nSizes 38, 39, 40\"\n", skuAndQty, "A=5")
	wantRefusal(t, "sku,qty,title\nA, 5, \"Pan\nB, 6, Pot 8\"\n", skuAndQty, 2, "several rows")
	wantRefusal(t, "sku,title,qty\nA,\"Pan,5\nB, Pot 8\",6\n", skuAndQty, 2, "several rows")
}

func TestStrayQuotesSwallowNoRowWithAnOddCount(t *testing.T) {
	for _, count := range []string{".00", "n/a", "(3)", "#N/A", "-"} {
		wantRefusal(t, "sku,qty,title\nA,5,\"Pan\nB,"+count+",Pot 8\"\n", skuAndQty, 2, "several rows")
	}
}

func TestATypesetApostropheMayBeAGuard(t *testing.T) {
	for _, key := range []string{"’00417", "‘00417", "´00417"} {
		wantRefusal(t, "sku,qty\n"+key+",5\n", Format{}, 2, "apostrophe")
	}
}

func TestDecimalCommasInACellOfSeveralLinesSeparateNothing(t *testing.T) {
	for _, title := range []string{"Price 1,99 €\nSale 0,99 €", "1,99€\r\n0,99€"} {
		wantRead(t, "sku,title,qty\nA,"+inQuotes(title)+",5\n", skuAndQty, "A=5")
		wantRead(t, "sku,qty,title\n417,5,"+inQuotes(title)+"\n", skuAndQty, "417=5")
	}
	for _, rows := range []string{
		"417,\"Pan 12,5\n418,8\",6\n", "A,\"Pan 2,5\nPAN 28,11\",6\n", "A,\"Pan €12,50\nB,Pot 8\",6\n",
		"A,\",5%\nB,\",6\n", "A,\",50 €\nB,\",6\n",
	} {
		wantRefusal(t, "sku,title,qty\n"+rows, skuAndQty, 2, "several rows")
	}
}
