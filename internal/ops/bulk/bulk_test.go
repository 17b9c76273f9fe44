package bulk

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/harness/devcluster"
	"github.com/larchkv/larch/internal/harness/devcluster/devtest"
	"github.com/larchkv/larch/internal/ops/adminclient"
)

// testPieceBytes makes many runs of a small file.
const testPieceBytes = 200 << 10

func checked(t *testing.T, text string) *Source {
	t.Helper()
	return checkedAs(t, Format{}, text)
}

func checkedAs(t *testing.T, format Format, text string) *Source {
	t.Helper()
	s, err := check(t.Context(), newCutter(strings.NewReader(text), format, testPieceBytes))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(s.Close)
	return s
}

func catalogue(prefix string, rows int) string {
	var b strings.Builder
	b.WriteString("key,on_hand\n")
	for i := range rows {
		fmt.Fprintf(&b, "%s%06d,%d\n", prefix, i, 10+i%90)
	}
	return b.String()
}

func TestBadLineIsReportedByNumber(t *testing.T) {
	for _, bad := range []string{"k", "k,1,2", ",x", "k,--1", "k,1.5", "k,", `"k,1`, `k"x,1`, strings.Repeat("k", 1025) + ",1", "\"two\nlines\",2"} {
		text := "key,on_hand\n\"two\nlines\",1\n\n" + bad + "\nz,1\n"
		_, err := Check(t.Context(), strings.NewReader(text), Format{ExactKeys: true})
		if e, ok := errors.AsType[LineError](err); !ok || e.Line != 5 {
			t.Errorf("%.20q: %v", bad, err)
		}
	}
}

func TestPiecesOfAnySizeReadAlike(t *testing.T) {
	var text strings.Builder
	var want []row
	for i := range 40 {
		fmt.Fprintf(&text, "\"k%02d\n\"\"\n,\",%d\r\n\n", i, i)
		want = append(want, row{client.Count{Key: fmt.Sprintf("k%02d\n\"\n,", i), OnHand: int64(i)}, 1 + 4*i})
	}
	for size := 20; size < 60; size++ {
		s, err := check(t.Context(), newCutter(strings.NewReader(text.String()), Format{ExactKeys: true}, size))
		if err != nil {
			t.Fatalf("in pieces of %d: %v", size, err)
		}
		var got []row
		for _, b := range s.blocks {
			got = append(got, rowsOf(t, s, b)...)
		}
		s.Close()
		slices.SortFunc(got, compareRows)
		if !slices.Equal(got, want) {
			t.Fatalf("in pieces of %d: %v", size, got)
		}
		for _, bad := range []string{"k", `"k,1`, `k"x,1`, strings.Repeat("k", size) + ",1"} {
			_, err := check(t.Context(), newCutter(strings.NewReader(text.String()+bad+"\n"+text.String()+"worse\n"), Format{ExactKeys: true}, size))
			if e, ok := errors.AsType[LineError](err); !ok || e.Line != 161 {
				t.Errorf("%q in pieces of %d: %v", bad, size, err)
			}
		}
	}
}

func TestBlocksHoldEveryRowOnce(t *testing.T) {
	const rows = 3*places*blockRows + 7
	s := checked(t, "\ufeff"+strings.ReplaceAll(catalogue("k", rows), "\n", "\r\n\n"))
	var all []row
	for _, b := range s.blocks {
		all = append(all, rowsOf(t, s, b)...)
	}
	slices.SortFunc(all, func(a, b row) int { return a.line - b.line })
	for i := range rows {
		if want := (row{client.Count{Key: fmt.Sprintf("k%06d", i), OnHand: int64(10 + i%90)}, 3 + 2*i}); all[i] != want {
			t.Fatalf("row %d is %v, not %v", i, all[i], want)
		}
	}
	if keys := s.SplitKeys(4, nil); len(all) != rows || len(keys) != 3 || !slices.IsSorted(keys) {
		t.Errorf("%d rows, split at %q", len(all), keys)
	}
}

func rowsOf(t *testing.T, s *Source, b block) []row {
	t.Helper()
	rows, err := s.spool.read(b)
	if err != nil {
		t.Fatal(err)
	}
	return rows
}

func TestRowsAreSortedAndRepeatsFound(t *testing.T) {
	const rows = 100 * blockRows
	lines := slices.Collect(strings.Lines(catalogue("k", rows)))[1:]
	rand.New(rand.NewPCG(1, 2)).Shuffle(rows, func(i, j int) { lines[i], lines[j] = lines[j], lines[i] })
	text := strings.Join(lines, "")
	s, next := checked(t, text), 0
	for _, b := range s.blocks {
		for _, r := range rowsOf(t, s, b) {
			if want := fmt.Sprintf("k%06d,%d\n", next, r.OnHand); lines[r.line-1] != want || !strings.HasPrefix(want, r.Key) {
				t.Fatalf("row %d is %v", next, r)
			}
			next++
		}
	}
	if next != rows || s.Rows != rows {
		t.Errorf("%d rows, counted as %d", next, s.Rows)
	}
	_, err := check(t.Context(), newCutter(strings.NewReader(text+strings.Replace(lines[6], ",", ",1", 1)), Format{}, testPieceBytes))
	if e, ok := errors.AsType[LineError](err); !ok || e.Line != rows+1 || !strings.Contains(e.Why, "line 7:") {
		t.Errorf("a key with two counts: %v", err)
	}
	_, err = read(t, text+lines[6], Format{}, testPieceBytes)
	if e, ok := errors.AsType[LineError](err); !ok || e.Line != rows+1 || !strings.Contains(e.Why, "line 7:") {
		t.Errorf("a row that comes twice: %v", err)
	}
}

// shop is a cluster that forgets ids soon.
type shop struct {
	*testing.T
	*client.Client
	addrs []string
}

const idWindow = 4 * time.Second

func openShop(t *testing.T) shop {
	return dialShop(t, devtest.Start(t, devcluster.Config{Nodes: 1, Flags: []string{"--id-window", idWindow.String()}}))
}

func dialShop(t *testing.T, cluster *devcluster.Cluster) shop {
	c, err := client.Dial(t.Context(), cluster.Addrs())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	return shop{t, c, cluster.Addrs()}
}

func (s shop) must(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

// importAll may create keys.
func (s shop) importAll(source *Source, again bool) Outcome {
	s.Helper()
	o, err := Import(s.Context(), s.Client, source, Options{Again: again, Create: true})
	s.must(err)
	return o
}

func (s shop) export() string {
	var b strings.Builder
	_, err := Export(&b, s.Scan(s.Context(), "", "", 0))
	s.must(err)
	return b.String()
}

// sell writes stock off, and waits until its key has forgotten all that it keeps for an id window.
func (s shop) sell(key string, units int64) {
	_, err := s.Do(s.Context(), client.StockAdd(key, -units, "sale"))
	s.must(err)
	for {
		if _, err := s.Do(s.Context(), client.Commit(key, "sale")); errors.Is(err, client.ErrNoHold) {
			return
		} else if !errors.Is(err, client.ErrConflict) {
			s.Fatal(err)
		}
		time.Sleep(100 * time.Millisecond)
	}
}

// killedRun leaves what a run would that had claimed two blocks, with so much time left, and had sent the first.
func (s shop) killedRun(source *Source, left time.Duration) *importer {
	rec, err := openRecord(s.Context(), s.Client, source, false)
	s.must(err)
	s.must(rec.permit(s.Context(), source, true))
	rec.Claimed, rec.Until = 2, s.DeadlineIn(left)
	s.must(rec.save())
	m := &importer{cluster: s.Client, source: source, record: rec, answered: map[int][]stretch{}}
	s.must(m.send(0, false))
	return m
}

// importNaming returns the lines that an import says are not set.
func (s shop) importNaming(source *Source) (o Outcome, lines []int) {
	name := func(p LineError) { lines = append(lines, p.Line) }
	o, err := Import(s.Context(), s.Client, source, Options{Create: true, Problem: name})
	s.must(err)
	slices.Sort(lines)
	return o, lines
}

func TestInterruptedImportKeepsSales(t *testing.T) {
	t.Parallel()
	s, text := openShop(t), catalogue("k", 2*senders*blockRows)
	source := checked(t, text)
	ctx, interrupt := context.WithCancel(t.Context())
	first, err := Import(ctx, s.Client, source, Options{Progress: func(int64) { interrupt() }})
	if !errors.Is(err, context.Canceled) || first.Imported == 0 || first.Imported == first.Rows {
		t.Fatalf("%+v, %v", first, err)
	}
	s.sell("k000000", 1)
	if o := s.importAll(source, false); o.Earlier != first.Imported || o.Earlier+o.Imported != o.Rows {
		t.Errorf("%+v after %+v", o, first)
	}
	if o := s.importAll(source, false); o.Earlier != o.Rows {
		t.Errorf("a third run: %+v", o)
	}
	if s.export() != strings.Replace(text, "k000000,10", "k000000,9", 1) {
		t.Error("the export is not the file less the sale")
	}
	s.importAll(source, true)
	if s.export() != text {
		t.Error("importing afresh did not restore the file's counts")
	}
}

func TestInterruptedStockTakeGoesOn(t *testing.T) {
	s, text := openShop(t), catalogue("k", 2*senders*blockRows)
	source := checked(t, text)
	s.importAll(source, false)
	ctx, interrupt := context.WithCancel(t.Context())
	first, err := Import(ctx, s.Client, source, Options{Again: true, Progress: func(int64) { interrupt() }})
	if !errors.Is(err, context.Canceled) || first.Imported == 0 || first.Imported == first.Rows {
		t.Fatalf("%+v, %v", first, err)
	}
	_, err = s.Do(t.Context(), client.StockAdd("k000000", -1, ""))
	s.must(err)
	if o := s.importAll(source, true); o.Earlier != first.Imported || o.Settled() != o.Rows {
		t.Errorf("%+v after %+v", o, first)
	}
	if s.export() != strings.Replace(text, "k000000,10", "k000000,9", 1) {
		t.Error("the export is not the file less the sale")
	}
}

func TestAStockTakeThatEndsBeforeItsFirstRowGoesOn(t *testing.T) {
	t.Parallel()
	s, text := openShop(t), catalogue("k", 10)
	source := checked(t, text)
	s.importAll(source, false)
	_, err := s.Do(t.Context(), client.StockAdd("k000000", -1, ""))
	s.must(err)
	first, err := Import(t.Context(), s.Client, source, Options{Again: true, Prepare: func(context.Context) error { return context.Canceled }})
	if err == nil || !first.Begun {
		t.Errorf("%+v, %v", first, err)
	}
	if o := s.importAll(source, false); o.Imported != o.Rows || s.export() != text {
		t.Errorf("the stock-take was dropped: %+v", o)
	}
}

func TestKilledImportKeepsSales(t *testing.T) {
	t.Parallel()
	s, text := openShop(t), catalogue("k", 3*blockRows)
	s.importAll(checked(t, strings.ReplaceAll(text, ",", ",1")[len("key,1on_hand\n"):]), false) // every key has other stock
	source := checked(t, text)
	woken := s.killedRun(source, resumeLimit)
	_, err := s.Do(t.Context(), client.StockDelete("k000002", ""))
	s.must(err)
	_, err = s.Do(t.Context(), client.StockAdd("k000001", -1, ""))
	s.must(err)
	s.sell("k000000", 10)
	want := strings.NewReplacer("k000000,10", "k000000,0", "k000001,11", "k000001,10", "k000002,12\n", "").Replace(text)

	if o := s.importAll(source, false); o.Imported != o.Rows || s.export() != want {
		t.Errorf("the export is not the file less the sales: %+v", o)
	}

	// The first run was only suspended, and now sends the block that it had yet to.
	sold := rowsOf(t, source, source.blocks[1])[0]
	s.sell(sold.Key, 1)
	want = s.export()
	s.must(woken.send(1, false))
	if err := woken.save(); err == nil || s.export() != want {
		t.Errorf("a run that woke changed a count, or the record: %v", err)
	}
}

func TestAnImportThatIsResumedTooLateNamesEveryRowInDoubt(t *testing.T) {
	t.Parallel()
	s, source := openShop(t), checked(t, catalogue("k", 3*blockRows))
	s.killedRun(source, idWindow)
	s.sell("k000000", 10)
	for i := range 2 { // until the first block's id is forgotten too
		s.sell(fmt.Sprint("other", i), 0)
	}
	for run := range 2 {
		o, named := s.importNaming(source)
		if o.Doubtful != 2*blockRows || len(slices.Compact(named)) != 2*blockRows || o.Imported+o.Earlier != blockRows {
			t.Errorf("run %d named %d rows: %+v", run, len(named), o)
		}
	}
	if stock, err := s.StockGet(t.Context(), "k000000"); err != nil || stock.OnHand != 0 {
		t.Errorf("a row that sold out has %+v, %v", stock, err)
	}
}

func TestEveryRunNamesTheRowsThatAnEarlierOneDidNotSet(t *testing.T) {
	s, source := openShop(t), checked(t, catalogue("k", 3*blockRows))
	var want []int
	for _, i := range []int{0, 1} { // the record will have passed the first, and not the second
		for j, r := range rowsOf(t, source, source.blocks[i])[:3*maxListed] {
			if j%3 > 0 {
				s.must(s.Set(t.Context(), r.Key, []byte("x")))
				want = append(want, r.line)
			}
		}
	}
	slices.Sort(want)
	killed := s.killedRun(source, resumeLimit)
	s.must(killed.save())
	s.must(killed.send(1, false))
	for run := range 2 {
		if o, named := s.importNaming(source); o.Refused != int64(len(want)) || o.Settled() != o.Rows || !slices.Equal(named, want) {
			t.Errorf("run %d named %v: %+v", run, named, o)
		}
	}
}

func TestARecordOfVeryManyRefusalsFitsInAValue(t *testing.T) {
	var rec record
	for range 3 * maxStretches {
		rec.pass([]stretch{{Block: 1 << 30, From: blockRows, Rows: blockRows, Why: plainValue}})
	}
	if value, err := json.Marshal(rec.progress); err != nil || len(value) > command.MaxValueBytes || rec.Unlisted != 2*maxStretches*blockRows {
		t.Errorf("%d bytes, with %d rows unlisted: %v", len(value), rec.Unlisted, err)
	}
}

func TestImportKilledJustNowKeepsSalesAcrossRanges(t *testing.T) {
	cluster := devtest.Start(t, devcluster.Config{Nodes: 1})
	s, text, operator := dialShop(t, cluster), catalogue("k", 2*blockRows), adminclient.New(cluster.Addrs())
	defer operator.Close()
	source := checked(t, text)
	s.must(operator.Split(t.Context(), []string{"k000100", "k000101"}))
	s.importAll(source, false)
	_, err := s.Do(t.Context(), client.StockAdd("k000500", -60, ""))
	s.must(err)

	// The run was killed before it could record that anything was done, and then a range split.
	rec, err := openRecord(t.Context(), s.Client, source, false)
	s.must(err)
	rec.Done = 0
	s.must(rec.save())
	s.must(operator.Split(t.Context(), []string{"k000050", "k000300"}))
	if o := s.importAll(source, false); o.Imported != o.Rows {
		t.Errorf("%+v", o)
	}
	if s.export() != strings.Replace(text, "k000500,60", "k000500,0", 1) {
		t.Error("the export is not the file less the sale")
	}
}

func TestRefusedRowsAreListed(t *testing.T) {
	s := openShop(t)
	_, err := s.Do(t.Context(), client.Set("plain", []byte("x")))
	s.must(err)
	o := s.importAll(checked(t, "\"a,\"\"b\",1\nplain,2\nsold out,0\n"), false)
	if o.Imported != 2 || o.Refused != 1 || o.Problems[0].Line != 2 {
		t.Errorf("%+v", o)
	}
	if got := s.export(); !strings.HasPrefix(got, "key,on_hand\n\"a,\"\"b\",1\n") || strings.Contains(got, "plain") {
		t.Errorf("exported %q", got)
	}
}

func TestARowBelowWhatIsHeldIsForcedAndNamed(t *testing.T) {
	t.Parallel()
	s, source := openShop(t), checked(t, "cups,3\npots,4\n")
	s.must(s.StockSet(t.Context(), "cups", 9, ""))
	_, err := s.Reserve(t.Context(), "cups", "cart", 5, time.Hour)
	s.must(err)
	if p, err := DryRun(t.Context(), s.Client, source, Options{Create: true}); err != nil || p.Short != 1 || p.Changed != 1 {
		t.Errorf("the dry run: %+v, %v", p, err)
	}
	for run := range 2 {
		o, named := s.importNaming(source)
		if o.Short != 1 || o.Imported+o.Earlier != 2 || !slices.Equal(named, []int{1}) {
			t.Errorf("run %d named %v: %+v", run, named, o)
		}
	}
	if got, err := s.StockGet(t.Context(), "cups"); got != (client.Stock{OnHand: 5, Held: 5, Shortfall: 2}) {
		t.Errorf("cups has %+v, %v", got, err)
	}
	if got := s.export(); got != exportHeader+"cups,3\npots,4\n" {
		t.Errorf("exported %q", got)
	}
}

func TestAnImportDoesNotGoOnInAnotherManner(t *testing.T) {
	t.Parallel()
	s, text := openShop(t), catalogue("k", 3*blockRows-1)+" z,1\n"
	s.killedRun(checked(t, text), resumeLimit)
	_, err := Import(t.Context(), s.Client, checkedAs(t, Format{ExactKeys: true}, text), Options{})
	if !errors.Is(err, ErrOtherRecord) {
		t.Errorf("blocks of other rows were taken for the same: %v", err)
	}
}

func TestAnImportThatAnEarlierBuildBeganSetsNoRowTwice(t *testing.T) {
	t.Parallel()
	s, source := openShop(t), checked(t, catalogue("k", 3*blockRows))
	const killed = `{"id":"a","run":"b","blocks":3,"done":1,"claimed":2,"until":2592001000000000}`
	s.must(s.Set(t.Context(), source.recordKey(), []byte(killed)))
	o := s.importAll(source, false)
	set := strings.Count(s.export(), "\n") - 1
	if o.Earlier != blockRows || o.Doubtful != blockRows || set != blockRows {
		t.Errorf("%d rows were set: %+v", set, o)
	}
}

// awkwardKeys has every byte in every position, and every short run of those that mean something in CSV.
func awkwardKeys() []string {
	keys := []string{"key", `\.`, byteOrderMark + "k", strings.Repeat("\r\n", command.MaxKeyBytes/2), strings.Repeat("\xff", command.MaxKeyBytes)}
	for i := range 256 {
		b := string([]byte{byte(i)})
		keys = append(keys, b, b+"k", "k"+b, "k"+b+"k")
	}
	runs := []string{""}
	for i := 0; len(runs[i]) < 4; i++ {
		for _, b := range "\r\n\", " {
			runs = append(runs, runs[i]+string(b))
		}
	}
	keys = append(keys, runs[1:]...)
	slices.Sort(keys)
	return slices.Compact(keys)
}

func TestEveryKeySurvivesExportAndImport(t *testing.T) {
	from, to, keys := openShop(t), openShop(t), awkwardKeys()
	var want, got []client.Count
	for i, key := range keys {
		want = append(want, client.Count{Key: key, OnHand: int64(i + 1)})
		_, err := from.Do(t.Context(), client.StockAdd(key, int64(i+1), ""))
		from.must(err)
	}
	to.importAll(checked(t, from.export()), false)
	for r, err := range to.Scan(t.Context(), "", "", 0) {
		to.must(err)
		if r.Stock != nil {
			got = append(got, client.Count{Key: r.Key, OnHand: r.Stock.OnHand})
		}
	}
	if !slices.Equal(got, want) {
		t.Errorf("%d keys came back as %d, or with other names or counts", len(want), len(got))
	}
}

func TestQuotedKeyKeepsItsLineEnds(t *testing.T) {
	s := checkedAs(t, Format{ExactKeys: true}, "\r\n\"a\r\n,\"\"b\",\"1\"\r\n\r\n\"a\n,\"\"b\",2")
	want := []row{{client.Count{Key: "a\n,\"b", OnHand: 2}, 5}, {client.Count{Key: "a\r\n,\"b", OnHand: 1}, 2}}
	if got := rowsOf(t, s, s.blocks[0]); !slices.Equal(got, want) {
		t.Errorf("got %#v", got)
	}
}

// eachWrite shows a function all that has been written, after every write.
type eachWrite struct {
	text string
	see  func(text string, latest int)
}

func (w *eachWrite) Write(b []byte) (int, error) {
	w.text += string(b)
	w.see(w.text, len(b))
	return len(b), nil
}

func TestNoPartOfAnExportPassesForTheWhole(t *testing.T) {
	keys := awkwardKeys()
	for i := range 20 { // the longest rows that there are
		keys = append(keys, fmt.Sprintf("%02d%s", i, strings.Repeat(`"`, 1022)), strings.Repeat("long", 10*i+1))
	}
	for _, failure := range []error{nil, errors.New("a range is down")} {
		whole := 0
		out := &eachWrite{see: func(text string, latest int) {
			if latest > 4096 {
				t.Errorf("a pipe may take a part of %d bytes", latest)
			}
			if source, err := Check(t.Context(), strings.NewReader(text), Format{}); err == nil {
				if whole++; failure != nil || source.Rows != int64(len(keys)) {
					t.Errorf("%d rows of %d can be imported, from an export that ends with %v", source.Rows, len(keys), failure)
				}
				source.Close()
			}
		}}
		_, err := Export(out, func(yield func(client.Row, error) bool) {
			for _, key := range keys {
				yield(client.Row{Key: key, Stock: &client.Stock{OnHand: math.MaxInt64}}, nil)
			}
			if failure != nil {
				yield(client.Row{}, failure)
			}
		})
		if err != failure || failure == nil && whole != 1 {
			t.Errorf("an export ended with %v, and was whole %d times", err, whole)
		}
	}
}

func TestARerunWithOtherFlagsKeepsSales(t *testing.T) {
	t.Parallel()
	s := openShop(t)
	for _, text := range []string{
		"s1/a,5\n s1/b,2\n",
		"s1/a,5\r\r\ns1/b,2\r\r\n",
		"s1/a,5\n" + byteOrderMark + "s1/b,2\n",
		"s1/a,5\n\"=\"\"s1/b\"\"\",2\n",
	} {
		for _, exactFirst := range []bool{false, true} {
			first := checkedAs(t, Format{ExactKeys: exactFirst}, text)
			rerun := checkedAs(t, Format{ExactKeys: !exactFirst, DecimalMark: ","}, text)
			first.ID, rerun.ID = fmt.Sprint(exactFirst), fmt.Sprint(exactFirst)
			s.importAll(first, false)
			_, err := s.Do(t.Context(), client.StockAdd("s1/a", -1, ""))
			s.must(err)
			o := s.importAll(rerun, false)
			if stock, err := s.StockGet(t.Context(), "s1/a"); stock.OnHand != 4 || !o.FinishedEarlier {
				t.Errorf("a rerun of %q left %+v, %v", text, stock, err)
			}
		}
	}
}

func TestAnEarlierBuildsRecordOfUntidyKeysIsFound(t *testing.T) {
	t.Parallel()
	s, source := openShop(t), checked(t, "s1/a,5\n s1/b,2\n")
	const finished = `{"id":"a","run":"b","blocks":1,"done":1,"claimed":1}`
	s.must(s.Set(t.Context(), strings.TrimSuffix(source.recordKey(), "s1/"), []byte(finished)))
	if o := s.importAll(source, false); !o.FinishedEarlier {
		t.Errorf("the file was imported again: %+v", o)
	}
}

func TestAKeyThatLooksLikeAnEscapedValueIsReadAsInFormat11(t *testing.T) {
	for _, c := range []struct {
		text, key, manner string
		format            Format
	}{
		{`"sku","qty"` + "\n" + `"'3/4","1"`, "'3/4", "--exact-keys", Format{ExactKeys: true}},
		{`"sku","qty"` + "\n" + `"'3/4","1"`, "3/4", "tidied keys and unguarded codes", Format{}},
		{"sku,qty\n'3/4,1", "3/4", "tidied keys and unguarded codes", Format{}},
		{"sku,qty\n'MAR2,1", "'MAR2", "--exact-keys", Format{ExactKeys: true}},
	} {
		s := checkedAs(t, c.format, c.text+"\n")
		if key, how := rowsOf(t, s, s.blocks[0])[0].Key, manner(c.format, s.Notes); key != c.key || how != c.manner {
			t.Errorf("%q has the key %q, and is read as %q", c.text, key, how)
		}
	}
}
