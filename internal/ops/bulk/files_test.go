package bulk

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/base/command"
)

// read returns a file's rows as "key=count", in key order.
func read(t *testing.T, text string, format Format, pieceBytes int) (string, error) {
	t.Helper()
	s, err := check(t.Context(), newCutter(strings.NewReader(text), format, pieceBytes))
	if err != nil {
		return "", err
	}
	defer s.Close()
	var rows []row
	for _, b := range s.blocks {
		rows = append(rows, rowsOf(t, s, b)...)
	}
	var pairs []string
	for _, r := range rows {
		pairs = append(pairs, fmt.Sprintf("%s=%d", r.Key, r.OnHand))
	}
	return strings.Join(pairs, " "), nil
}

const (
	cleanFile = "key,on_hand\nCUP-1,1250\nKET-2,12\nPÖT-3,0\n"
	cleanRows = "CUP-1=1250 KET-2=12 PÖT-3=0"
)

// saved returns cleanFile with each old string replaced by the new one that follows it.
func saved(oldNew ...string) string { return strings.NewReplacer(oldNew...).Replace(cleanFile) }

func inUTF16(order unicode.Endianness, text string) string {
	encoded, _ := unicode.UTF16(order, unicode.UseBOM).NewEncoder().String(text)
	return encoded
}

func TestAFileGivesTheSameRowsHoweverItWasSaved(t *testing.T) {
	for name, text := range map[string]string{
		"clean":                        cleanFile,
		"Excel's CSV UTF-8":            byteOrderMark + saved("\n", "\r\n"),
		"Excel's Macintosh CSV":        saved("\n", "\r"),
		"Excel's Unicode text":         inUTF16(unicode.LittleEndian, saved(",", "\t", "\n", "\r\n")),
		"Excel's separator line":       "sep=;\n" + saved(",", ";"),
		"that, without a header":       "sep=;\n" + saved(exportHeader, "", ",", ";"),
		"Excel's empty cells":          saved("\n", ",,\r\n") + ",,,\r\n,,,\r\n",
		"German Excel":                 "Artikelnummer;Bestand\nCUP-1;1.250,00\nKET-2;12,00\nPÖT-3;0,00\n",
		"French spaces":                saved(",", ";", "1250", "1\u202f250"),
		"Swiss apostrophes":            saved(",", ";", "1250", "1’250.00"),
		"English thousands":            saved("1250", `"1,250.00"`),
		"three clear decimals":         saved("1250", "1250.000", ",0\n", ",0.000\n"),
		"an exponent with every digit": saved("1250", "1.250E+03"),
		"Google Sheets":                strings.TrimSpace(saved("\n", "\r\n")),
		"Python on Windows":            saved("\n", "\r\r\n"),
		"big-endian UTF-16":            inUTF16(unicode.BigEndian, cleanFile),
		"every cell quoted":            `"` + strings.TrimSuffix(saved(",", `", "`, "\n", "\"\n\""), `"`),
		"bars":                         saved(",", " | "),
		"no header":                    saved(exportHeader, ""),
		"no header, and tabs":          saved(exportHeader, "", ",", "\t"),
		"other names":                  saved("key", "Item No.", "on_hand", " Qty On Hand "),
		"a heading of two lines":       saved("on_hand", "\"On\nhand\""),
		"swapped columns":              "Quantity,SKU\n1250,CUP-1\n12,KET-2\n0,PÖT-3\n",
		"one more column":              saved("on_hand\n", "on_hand,note\n", "\n", ",caf\xe9\n"),
		"titles":                       "Stock of \"North\"\nExported,2027-01-08\n\n" + cleanFile,
		"spaces around keys":           saved("CUP-1", " CUP-1", "KET-2", "KET-2  "),
		"a no-break space":             saved("KET-2", "KET-2\u00a0", "\n", "\r\n"),
		"a shop's quoted space":        saved("key", "sku", "KET-2", `"KET-2 "`),
		"a key kept as text":           saved("KET-2", `"=""KET-2"""`, "\n", "\r\n"),
		"empty rows between":           saved("1250\n", "1250\n\n  \n,\n"),
		"DOS's end of file":            saved("\n", "\r\n") + "\x1a",
		"sqlcmd's rule and zero":       saved("on_hand\n", "on_hand\n---,-------\n", ",0\n", ",.0000\n"),
		"a rounded negative zero":      saved(",0\n", ",-0.00\n"),
		"joined files":                 byteOrderMark + saved("1250\n", "1250\n"+byteOrderMark+exportHeader),
		"joined, with quoted keys":     saved(exportHeader, byteOrderMark, "KET-2", byteOrderMark+`"KET-2"`),
	} {
		if got, err := read(t, text, Format{}, testPieceBytes); got != cleanRows {
			t.Errorf("%s: got %q, %v", name, got, err)
		}
	}
}

const (
	magentoFile = "source_code,sku,status,quantity\nnorth,CUP-1,1,7.0000\nsouth,CUP-1,1,7.0000\n"
	shopifyFile = "Handle,Title,SKU,Location,Available (not editable),On hand (current),On hand (new)\n" +
		"cup,\"Cup, white\",'00417,north,1200,1250,\ncup,,'00417,south,not stocked,not stocked,\n"
	wooFile = byteOrderMark + "ID,Type,SKU,Description,\"In stock?\",Stock\n11,simple,\"CUP 1 \",\"White.\nTall.\",1,4\n" +
		"12,variable,,,1,\n13,variation,'-X,,1,2\n14,variation,TRAY-S,,1,parent\n"
	googleFile = "store_code\tid\ttitle\tsale_price\tquantity\nnorth\tPAN-1\t12\" pan, steel\t\t3\n"
)

func TestFlagsChooseColumnsAndSettleDoubts(t *testing.T) {
	for _, c := range []struct {
		text   string
		format Format
		want   string
	}{
		{magentoFile, Format{Key: "{source_code}/{sku}", Count: "quantity"}, "north/CUP-1=7 south/CUP-1=7"},
		{shopifyFile, Format{Key: "s/{location}/{sku}", Count: "On hand (current)"}, "s/north/00417=1250"},
		{wooFile, Format{Key: "SKU", Count: "Stock"}, "-X=2 CUP 1=4"},
		{googleFile, Format{Key: "{store_code}/{id}", Count: "quantity"}, "north/PAN-1=3"},
		{"SKU,417\nCUP-1,5\nSKU,417\n", Format{Count: "417"}, "CUP-1=5"},
		{"CUP-1,5\n", Format{Key: "north/{key}"}, "north/CUP-1=5"},
		{"a,1000000000000\nSHOE 42,0\n0.601.9,1\n1.0,2\n", Format{}, "0.601.9=1 1.0=2 SHOE 42=0 a=1000000000000"},
		{"A-1,0\nA-1,0\n", Format{}, "A-1=0"},
		{"NESTLÉ®,1\n2×½,2\nKäse 45°,3\n02. Red,4\n", Format{}, "02. Red=4 2×½=2 Käse 45°=3 NESTLÉ®=1"},
		{"stock,5\n417,6\n", Format{}, "417=6 stock=5"},
		{"sku;qty\na;1.000\n", Format{DecimalMark: ","}, "a=1000"},
		{"sku;qty\na;1.000\n", Format{DecimalMark: "."}, "a=1"},
		{"sku;qty\na;1.234.567\nb;12,34,567\nc;+010\n", Format{}, "a=1234567 b=1234567 c=10"},
		{"a,1\n a ,2\nTotal,3\n'=1,4\n", Format{ExactKeys: true}, " a =2 '=1=4 Total=3 a=1"},
		{"👩\u200d🔬,1\n醤\u3000練,2\nTOTAL-5,3\n12E3,4\n", Format{}, "12E3=4 TOTAL-5=3 醤\u3000練=2 👩\u200d🔬=1"},
	} {
		if got, err := read(t, c.text, c.format, testPieceBytes); got != c.want {
			t.Errorf("%q with %+v: got %q, %v", c.text, c.format, got, err)
		}
	}
}

func TestADoubtfulFileIsRefusedWithItsLineAndCause(t *testing.T) {
	shopify := Format{Key: "{Location}/{SKU}", Count: "On hand (current)"}
	for _, c := range []struct {
		text   string
		format Format
		line   int
		cause  string
	}{
		{saved("1250", "1.250"), Format{}, 2, "--decimal-mark"},
		{saved("1250", `"1,000"`), Format{}, 2, "--decimal-mark"},
		{saved("1250", "1,250"), Format{}, 2, "found 3"},
		{saved("1250", "1.250"), Format{DecimalMark: "."}, 2, "whole number"},
		{saved("1250", "12 50"), Format{}, 2, "whole number"},
		{saved("1250", "9223372036854775808"), Format{}, 2, "whole number"},
		{saved("1250", "1.25E+03"), Format{}, 2, "rounded"},
		{saved("1250", ""), Format{}, 2, "whole number"},
		{saved("KET-2", "4.01235E+12"), Format{}, 3, "rounded"},
		{saved("KET-2", "2-Mar"), Format{}, 3, "date"},
		{saved("KET-2", "KÃ¤se"), Format{}, 3, "wrong encoding"},
		{saved("KET-2", "Joeâ€™s"), Format{}, 3, "wrong encoding"},
		{saved("KET-2", "Ñ‡Ð°Ð¹"), Format{}, 3, "wrong encoding"},
		{"A-1,1\nB-2,1\nA-1,1\n", Format{}, 3, "also on line 1"},
		{"A-1,0\nA-1,6\n", Format{}, 2, "line 1"},
		{saved("KET-2", "#REF!"), Format{}, 3, "formula"},
		{saved("KET-2", "caf\xe9"), Format{}, 3, "UTF-8"},
		{saved("KET-2", "cafe\u0301"), Format{}, 3, "accents"},
		{saved("KET-2", "KET\u200b-2"), Format{}, 3, "U+200B"},
		{saved("KET-2", "KET\u00a02"), Format{}, 3, "U+00A0"},
		{saved("KET-2", "KET-2\x00"), Format{}, 3, "U+0000"},
		{saved("KET-2", `" KET-2"`), Format{}, 3, "inside its quotes"},
		{saved("KET-2", "'=1 + 1"), Format{}, 3, `write it as "'=1%20+%201"`},
		{saved("KET-2", "CUP-1 "), Format{}, 3, "also on line 2"},
		{saved("KET-2,12", "KET-2;12,00"), Format{}, 3, "decimal comma"},
		{cleanFile + "** TOTAL: **,1262\n", Format{}, 5, "totals"},
		{cleanFile + "Grand Total,1262\n", Format{}, 5, "totals"},
		{cleanFile + "Gesamtergebnis,1262\n", Format{}, 5, "totals"},
		{cleanFile + "Celkový součet,1262\n", Format{}, 5, "totals"},
		{cleanFile + "*,1262\n", Format{}, 5, "missing value"},
		{cleanFile + "NULL,1262\n", Format{}, 5, "missing value"},
		{cleanFile + "Record count:,3\n", Format{}, 5, "label"},
		{saved("KET-2", `\N`), Format{}, 3, "missing value"},
		{saved("KET-2", "nan"), Format{}, 3, "missing value"},
		{saved("KET-2", "########"), Format{}, 3, "missing value"},
		{saved("KET-2", "4006381333931.0"), Format{}, 3, "formatted as a number"},
		{saved("KET-2", `"4,006,381"`), Format{}, 3, "formatted as a number"},
		{saved("KET-2", "'KET-2'"), Format{}, 3, "single quotes"},
		{"CUP-1 1250,00\n", Format{}, 1, "decimal comma"},
		{"CUP-1      1,250\n", Format{}, 1, "decimal comma"},
		{"12,4006381333931\n", Format{}, 1, "barcode or a date"},
		{"HDR,20270108\nCUP-1,5\nTRL,1\n", Format{}, 1, "barcode or a date"},
		{"R\xe9f\xe9rence;Quantit\xe9\nCUP-1;5\n", Format{Count: "Quantité"}, 1, "not UTF-8"},
		{"sku,name,qty,\nCUP-1,Cup,5\n", Format{Key: "sku", Count: "qty"}, 2, "expected 4 cells"},
		{"CUP-1;1250,00\n", Format{}, 1, "key;on_hand"},
		{"Item No,417\nCUP-1,5\n", Format{}, 1, "--count '417'"},
		{"sku,price\nCUP-1,5\n", Format{}, 1, "which column has the count"},
		{"CUP-1,5\n" + cleanFile, Format{}, 1, "above the header"},
		{"CUP-1\nKET-2,12\n", Format{}, 1, "a key and a count"},
		{"PK\x03\x04\x14\x00\x06,\x00\n", Format{}, 1, "not CSV"},
		{magentoFile, Format{}, 1, `"status", "quantity". Choose among them, as in --key '{source_code}/{sku}' --count 'quantity'`},
		{shopifyFile, Format{}, 1, "--key '{Location}/{SKU}' --count 'On hand (current)'"},
		{wooFile, Format{}, 1, "--key '{SKU}' --count 'Stock'"},
		{googleFile, Format{}, 1, "--key '{store_code}/{id}' --count 'quantity'"},
		{magentoFile, Format{Count: "quantity"}, 1, "which columns make the key"},
		{magentoFile, Format{Key: "{sku}", Count: "quantity"}, 3, "also on line 2"},
		{magentoFile, Format{Key: "{store}/{sku}", Count: "quantity"}, 1, `no column is named "store"`},
		{magentoFile, Format{Key: "{sku", Count: "quantity"}, 1, "no partner"},
		{magentoFile, Format{Key: "{quantity}", Count: "quantity"}, 1, "both"},
		{"sku,qty,qty\na,1,2\n", Format{Key: "sku", Count: "qty"}, 1, "several columns"},
		{shopifyFile + "pot,Pot, red,POT-3,7,8,9,\n", shopify, 4, "found 8"},
		{shopifyFile + "pot,Pot,POT-3,north,7,8", shopify, 4, "found 6"},
		{shopifyFile, Format{Key: "SKU", Count: "On hand (new)"}, 2, "another --count"},
		{"key\ton_hand\ttitle\na\t1\t\"Best pan\nb\t2\tPot 8\"\n", Format{}, 2, "no partner"},
	} {
		wantRefusal(t, c.text, c.format, c.line, c.cause)
	}
}

func TestLineEndsAndNotesDoNotDependOnWherePiecesEnd(t *testing.T) {
	const text = "key;on_hand;x\na;1;\nb ;2;\"x\ny\"\nc;;\nd ;4;\ne;;\n"
	for _, end := range []string{"\n", "\r\n", "\r"} {
		for size := 16; size < 60; size++ {
			file := strings.NewReader(strings.ReplaceAll(text, "\n", end))
			s, err := check(t.Context(), newCutter(file, Format{Piped: true}, size))
			if err != nil {
				t.Fatalf("%q in pieces of %d: %v", end, size, err)
			}
			if s.Close(); s.Rows != 3 || !slices.Equal(s.Tidied.Lines, []int{3, 6}) ||
				!slices.Equal(s.Uncounted.Lines, []int{5, 7}) {
				t.Errorf("%q in pieces of %d: %d rows, %+v", end, size, s.Rows, s.Notes)
			}
		}
	}
}

func TestAnExportEscapesOnlyWhatItMust(t *testing.T) {
	for key, want := range map[string]string{
		"s417/p1": `s417/p1`, "café 50%": `café 50%`, `a,"b`: `"a,""b"`, "a;=1": `"a;=1"`,
		"=1+1": `"'=1+1"`, "+1": `"'+1"`, "-1": `"'-1"`, "@A1": `"'@A1"`, "\t=1": `"'%09=1"`, "=F(1,2)": `"'=F(1%2C2)"`,
		"'a": `"''a"`, "a ": `"'a%20"`, "Total": `"'Total"`, "5%\xff": `"'5%25%FF"`,
	} {
		if got := appendKey(nil, key); string(got) != want {
			t.Errorf("%q is written as %s", key, got)
		}
	}
}

// FuzzExportedKey checks the exports of this build, and those of builds that wrote each key as package csv does.
func FuzzExportedKey(f *testing.F) {
	seeds := []string{"=1+1", "'=1+1", "'=a,b", "'%20a", "'007", `="7"`, "'", "''", "Total", "1E+12", "a;1", "\u00a0a"}
	seeds = append(seeds, "Key", "2027-01-09T00:00:00", "31.250")
	seeds = append(seeds, "Bolt M8  40", "KEY", "a;b;1")
	for _, key := range append(seeds, awkwardKeys()...) {
		f.Add(key)
	}
	f.Fuzz(func(t *testing.T, key string) {
		const pieceBytes = 4096
		if key == "" || len(key) > command.MaxKeyBytes {
			return
		}
		var now, held, earlier strings.Builder
		scan := func(yield func(client.Row, error) bool) {
			yield(client.Row{Key: key, Stock: &client.Stock{OnHand: 7}}, nil)
		}
		Export(&now, scan)
		ExportHeld(&held, scan)
		csv.NewWriter(&earlier).WriteAll([][]string{header, {key, "7"}})
		want := key + "=7"
		for _, format := range []Format{{}, {ExactKeys: true}} {
			for _, text := range []string{now.String(), held.String()} {
				if got, err := read(t, text, format, pieceBytes); got != want {
					t.Errorf("with %+v, %q gave %q, %v", format, text, got, err)
				}
			}
		}
		if got, err := read(t, earlier.String(), Format{ExactKeys: true}, pieceBytes); got != want {
			t.Errorf("with exact keys, %q gave %q, %v", &earlier, got, err)
		}
		if got, err := read(t, earlier.String(), Format{}, pieceBytes); err == nil && got != want {
			// Such a file is byte for byte what a person saves with a stray space, so the user is told instead.
			lostSpaceAtEnd := got == strings.TrimSpace(key)+"=7" && strings.HasPrefix(key, strings.TrimSpace(key))
			// So is one that has a key in the escaped form, and an export that a spreadsheet has saved.
			meant := strings.TrimSuffix(got, "=7")
			isSavedExport := meant != "" && string(appendKey(nil, meant)) == `"`+key+`"`
			if !lostSpaceAtEnd && !isSavedExport || checked(t, earlier.String()).Tidied.Rows != 1 {
				t.Errorf("%q silently gave %q", &earlier, got)
			}
		}
	})
}

func TestARecordIsNamedByContentsColumnsAndID(t *testing.T) {
	name := func(format Format, id, text string) string {
		s := checkedAs(t, format, text)
		s.ID = id
		return s.recordKey()
	}
	const text, byStore = "key,on_hand\ns1/a,1\ns1/b,2\n", "sku,north,south\na,1,2\n"
	const asEarlierBuildsNamedIt = "~larch/import/4ee7a7e0ac34d4a51b94baaf/s1/"
	for _, format := range []Format{{}, {Key: "{Key}", Count: "On Hand"}, {ExactKeys: true}, {DecimalMark: ","}} {
		if got := name(format, "", text); got != asEarlierBuildsNamedIt {
			t.Errorf("with %+v, the record is %q", format, got)
		}
	}
	if name(Format{}, "monday", text) == name(Format{}, "tuesday", text) {
		t.Error("two ids share a record")
	}
	if name(Format{Key: "sku", Count: "north"}, "", byStore) == name(Format{Key: "sku", Count: "south"}, "", byStore) {
		t.Error("two columns share a record")
	}
}

func TestFilesOfMuchTheSameKeysSplitOnce(t *testing.T) {
	lines := slices.Collect(strings.Lines(catalogue("k", 40*blockRows)))[1:]
	starts := append([]string{""}, checked(t, strings.Join(lines, "")).SplitKeys(8, []string{""})...)
	if len(starts) != 8 {
		t.Fatalf("the first file left ranges at %q", starts)
	}
	for night := range 10 {
		if keys := checked(t, strings.Join(lines[300*night:], "")).SplitKeys(8, starts); len(keys) > 0 {
			t.Errorf("night %d split at %q", night, keys)
		}
	}
	keys := checked(t, strings.Join(lines, "")+catalogue("new", 40*blockRows)).SplitKeys(16, starts)
	if len(keys) != 8 || keys[0] < starts[7] {
		t.Errorf("as many new keys again split at %q", keys)
	}
}

func TestKeysOfEveryShapeAreSorted(t *testing.T) {
	random, counts := rand.New(rand.NewPCG(1, 2)), map[string]int{}
	text := []byte(exportHeader)
	for range 40_000 {
		key := make([]byte, 1+random.IntN(10))
		for i := range key {
			key[i] = "\x00aaab\xff"[random.IntN(6)]
		}
		if counts[string(key)] > 0 {
			continue
		}
		counts[string(key)] = len(key)
		text = fmt.Appendf(appendKey(text, string(key)), ",%d\n", len(key))
	}
	var want []string
	for _, key := range slices.Sorted(maps.Keys(counts)) {
		want = append(want, fmt.Sprintf("%s=%d", key, counts[key]))
	}
	if got, err := read(t, string(text), Format{}, pieceBytes); got != strings.Join(want, " ") {
		t.Errorf("got %.200q, %v", got, err)
	}
}

func BenchmarkCheck(b *testing.B) {
	for _, rows := range []int{100, 10_000, 100_000, 1_000_000, 5_000_000} {
		lines := make([]string, rows)
		for i := range lines {
			lines[i] = fmt.Sprintf("big/s%03d/p%08d,%d\n", i/22223, i%22223, 20+i%200)
		}
		for _, order := range []string{"sorted", "shuffled"} {
			text := strings.Join(lines, "")
			b.Run(fmt.Sprint(rows, "/", order), func(b *testing.B) {
				for b.Loop() {
					s, err := Check(b.Context(), strings.NewReader(text), Format{})
					if err != nil || s.Rows != int64(rows) {
						b.Fatal(err)
					}
					s.Close()
				}
			})
			rand.New(rand.NewPCG(1, 2)).Shuffle(rows, func(i, j int) { lines[i], lines[j] = lines[j], lines[i] })
		}
	}
}

func TestARowOutOfOrderMayComeAnywhereInAPiece(t *testing.T) {
	const rows = 5 * partBytes / len("k000000,10\n")
	lines := slices.Collect(strings.Lines(catalogue("k", rows)))[1:]
	want, err := read(t, strings.Join(lines, ""), Format{}, pieceBytes)
	if strings.Count(want, "=") != rows {
		t.Fatalf("got %.40q, %v", want, err)
	}
	partRows := partBytes / len(lines[0])
	for _, place := range []int{1, partRows - 1, partRows, partRows + 1, rows - 1} {
		text := strings.Join(slices.Insert(slices.Clone(lines[1:]), place, lines[0]), "")
		if got, err := read(t, text, Format{}, pieceBytes); got != want {
			t.Errorf("with the first row at %d: got %.40q, %v", place, got, err)
		}
		if _, err := read(t, lines[0]+text, Format{}, pieceBytes); err == nil {
			t.Errorf("a repeat at %d was taken", place)
		}
	}
}

func TestAnExportReadsAPageAheadOfWhatItHasWritten(t *testing.T) {
	pageIsRead, ended := make(chan struct{}), make(chan struct{})
	endless := func(yield func(client.Row, error) bool) {
		defer close(ended)
		for i := 0; yield(client.Row{Key: fmt.Sprint("k", i), Stock: &client.Stock{}}, nil); i++ {
			if i == command.MaxPageItems {
				close(pageIsRead)
			}
		}
	}
	reader, writer := io.Pipe() // whose first write waits for the close
	go func() {
		<-pageIsRead
		reader.Close()
	}()
	if _, err := Export(writer, endless); !errors.Is(err, io.ErrClosedPipe) {
		t.Errorf("the export ended with %v", err)
	}
	<-ended
}
