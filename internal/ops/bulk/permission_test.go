package bulk

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/base/command"
)

// refusesKeys requires that an import and its dry run name the keys on some lines, and write nothing at all.
func (s shop) refusesKeys(source *Source, lines ...int) *UnknownKeys {
	s.Helper()
	before := s.everything()
	_, foreseen := DryRun(s.Context(), s.Client, source, Options{})
	_, err := Import(s.Context(), s.Client, source, Options{})
	unknown, ok := errors.AsType[*UnknownKeys](err)
	if !ok || fmt.Sprint(foreseen) != err.Error() || !slices.Equal(namedLines(err), lines) || s.everything() != before {
		s.Fatalf("the import gave %v, its dry run %v, and the cluster has %.200q", err, foreseen, s.everything())
	}
	return unknown
}

// everything returns the cluster's keys with their counts or values, the records of imports among them.
func (s shop) everything() string {
	var all strings.Builder
	for r, err := range s.Scan(s.Context(), "", "", 0) {
		s.must(err)
		fmt.Fprintf(&all, "%s %v %s\n", r.Key, r.Stock, r.Value)
	}
	return all.String()
}

func TestADamagedCodeOrATitleBecomesNoKey(t *testing.T) {
	t.Parallel()
	s := openShop(t)
	s.importAll(checked(t, "12-45,1\n00417,1\nsold out,0\n"), false)
	for _, damaged := range []string{
		"pro-45", "417", "02. Mrz", "Okt 12", "02-févr.", "dic-05", "2-set", "02.фев", "3月2日", "2-pro", "K√§se", "Spring range",
	} {
		s.refusesKeys(checked(t, "sku,qty\nsold out,5\n"+damaged+", 2027\n"), 3)
	}
}

func TestUnknownKeysAreCountedInEveryRangeAndHoweverSparse(t *testing.T) {
	t.Parallel()
	s := openShop(t)
	s.importAll(checked(t, catalogue("k", 40*blockRows)), false)
	s.verb("split", "k000100", "k000101", "k030000")
	for _, step := range []int{1, 200} {
		var text strings.Builder
		var lines []int
		for line := 1; line*step < 40*blockRows; line++ {
			if fmt.Fprintf(&text, "k%06d", line*step); line%7 == 3 {
				text.WriteString("x")
				lines = append(lines, line)
			}
			text.WriteString(",1\n")
		}
		source := checked(t, text.String())
		if got := s.refusesKeys(source, lines[:maxListed]...); got.missing != int64(len(lines)) || got.rows != source.Rows {
			t.Errorf("of %d rows, %d are unknown, but: %v", source.Rows, len(lines), got)
		}
		missing, err := lookUpMissing(t.Context(), s.Client, rowsOf(t, source, source.blocks[0]))
		if s.must(err); missing[0].line != lines[0] || missing[1].line != lines[1] {
			t.Errorf("the way for nodes of an earlier release found %v", missing)
		}
	}
}

func TestOnlyAClusterWithoutStockNeedsNoPermission(t *testing.T) {
	t.Parallel()
	s := openShop(t)
	s.must(s.Set(t.Context(), "a", []byte("a plain value is no stock")))
	_, err := Import(t.Context(), s.Client, checked(t, "b,0\n"), Options{})
	s.must(err)
	s.refusesKeys(checked(t, "b,1\nc,2\n"), 2)
	s.must(s.StockSet(t.Context(), "d", 1, ""))
	s.must(s.StockDelete(t.Context(), "d", ""))
	s.refusesKeys(checked(t, "d,1\n"), 1)
	s.importAll(checked(t, "b,1\nc,2\n"), false)
	wantRows(t, s, "b,1\nc,2\n")
}

func TestAResumedImportKeepsItsFirstRunsPermission(t *testing.T) {
	t.Parallel()
	s := openShop(t)
	stopEarly := func(source *Source, create bool) {
		opts := Options{Create: create, Prepare: func(context.Context) error { return context.Canceled }}
		if _, err := Import(t.Context(), s.Client, source, opts); !errors.Is(err, context.Canceled) {
			t.Fatal(err)
		}
	}
	firstLoad, asked, unasked := checked(t, "a,1\n"), checked(t, "b,2\n"), checked(t, "c,3\n")
	stopEarly(firstLoad, false)
	s.must(s.StockSet(t.Context(), "c", 1, ""))
	stopEarly(asked, true)
	stopEarly(unasked, false)
	s.must(s.StockDelete(t.Context(), "c", ""))
	for _, source := range []*Source{firstLoad, asked} {
		_, err := Import(t.Context(), s.Client, source, Options{})
		s.must(err)
	}
	s.refusesKeys(unasked, 1)

	// The permission was for one stock-take, and not for the file.
	s.must(s.StockDelete(t.Context(), "b", ""))
	if _, err := Import(t.Context(), s.Client, asked, Options{Again: true}); !errors.As(err, new(*UnknownKeys)) {
		t.Errorf("a new stock-take of the same file gave %v", err)
	}
	wantRows(t, s, "a,1\n")
}

func TestANegativeCountIsAShortfallWhichAnUndoReverses(t *testing.T) {
	t.Parallel()
	s := openShop(t)
	want := func(key string, stock client.Stock) {
		t.Helper()
		if got, err := s.StockGet(t.Context(), key); got != stock {
			t.Errorf("%s has %+v, and not %+v: %v", key, got, stock, err)
		}
	}
	s.importAll(checked(t, "cups,9\njugs,-4\npots,5\n"), false)
	want("jugs", client.Stock{Shortfall: 4})
	_, err := s.Reserve(t.Context(), "cups", "cart", 3, time.Hour)
	s.must(err)
	if o, named := s.importNaming(take(t, "bad", "cups,-2\njugs,6\nnew,-1\npots,-3\n")); o.Short != 3 || len(named) != 3 {
		t.Errorf("lines %v were named: %+v", named, o)
	}
	want("cups", client.Stock{OnHand: 3, Held: 3, Shortfall: 5})
	_, err = s.StockAdd(t.Context(), "pots", 10, "delivery")
	s.must(err)
	want("pots", client.Stock{OnHand: 7})

	undoImport(t, s, "bad")
	want("cups", client.Stock{OnHand: 9, Held: 3})
	want("jugs", client.Stock{Shortfall: 4})
	want("new", client.Stock{})
	want("pots", client.Stock{OnHand: 15})

	if o := s.importAll(checked(t, fmt.Sprintf("cups,%d\n", -math.MaxInt64)), false); o.Refused != 1 {
		t.Errorf("a shortfall that does not fit in 64 bits gave %+v", o)
	}
	s.verb("verify")
}

func TestAnEarlierReleasesImportCannotWriteItsRecord(t *testing.T) {
	t.Parallel()
	s, source := openShop(t), checked(t, "a,1\n")
	_, err := s.SetIf(t.Context(), source.recordKey(), []byte(`{"id":"a","run":"b","blocks":1}`), client.IfAbsent())
	if !errors.Is(err, client.ErrInvalid) {
		t.Errorf("got %v", err)
	}
	s.importAll(source, false)
	if stored, _, _ := s.Get(t.Context(), source.recordKey()); !strings.HasPrefix(string(stored), command.ImportRecordStart) {
		t.Errorf("the record is %s", stored)
	}
}

func TestAKeyThatIsDeletedDuringAnImportIsNotCreatedAgain(t *testing.T) {
	t.Parallel()
	s := openShop(t)
	s.importAll(checked(t, "a,1\nb,1\nc,0\n"), false)
	deleting := Options{Prepare: func(ctx context.Context) error {
		_, err := s.Do(ctx, client.StockDelete("b", "delisted"))
		return err
	}}
	o, err := Import(t.Context(), s.Client, checked(t, "a,5\nb,5\nc,5\n"), deleting)
	if err != nil || o.Refused != 1 || !strings.Contains(fmt.Sprint(o.Problems), `"b" has been deleted`) {
		t.Errorf("the import ends with %+v and %v", o, err)
	}
	wantRows(t, s, "a,5\nc,5\n")
}
