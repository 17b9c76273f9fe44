package bulk

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/devcluster"
	"github.com/larchkv/larch/internal/devcluster/devtest"
)

func check(t *testing.T, text string) *Source {
	t.Helper()
	s, err := Check(t.Context(), strings.NewReader(text), int64(len(text)))
	if err != nil {
		t.Fatal(err)
	}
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
	for _, bad := range []string{"k", "k,1,2", ",1", "k,-1", "k,1.5", "k,", `"k,1`, `k"x,1`, strings.Repeat("k", 1025) + ",1"} {
		text := "key,on_hand\n\"two\nlines\",1\n\n" + bad + "\nz,1\n"
		_, err := Check(t.Context(), strings.NewReader(text), int64(len(text)))
		if e, ok := errors.AsType[LineError](err); !ok || e.Line != 5 {
			t.Errorf("%.20q: %v", bad, err)
		}
	}
}

func TestBlocksHoldEveryRowOnce(t *testing.T) {
	const rows = 3*places*blockRows + 7
	s := check(t, "\ufeff"+strings.ReplaceAll(catalogue("k", rows), "\n", "\r\n\n"))
	var all []row
	for _, b := range s.blocks {
		var err error
		if all, err = s.read(b, all); err != nil {
			t.Fatal(err)
		}
	}
	slices.SortFunc(all, func(a, b row) int { return a.line - b.line })
	for i := range rows {
		if want := (row{3 + 2*i, fmt.Sprintf("k%06d", i), int64(10 + i%90)}); all[i] != want {
			t.Fatalf("row %d is %v, not %v", i, all[i], want)
		}
	}
	if keys := s.SplitKeys(4); len(all) != rows || len(keys) != 3 || !slices.IsSorted(keys) {
		t.Errorf("%d rows, split at %q", len(all), keys)
	}
}

// shop is a cluster that forgets ids soon.
type shop struct {
	*testing.T
	*client.Client
}

const idWindow = 4 * time.Second

func openShop(t *testing.T) shop {
	cluster := devtest.Start(t, devcluster.Config{Nodes: 1, Flags: []string{"--id-window", idWindow.String()}})
	c, err := client.Dial(t.Context(), cluster.Addrs())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	return shop{t, c}
}

func (s shop) must(err error) {
	if s.Helper(); err != nil {
		s.Fatal(err)
	}
}

func (s shop) importAll(source *Source, again bool) Outcome {
	s.Helper()
	o, err := Import(s.Context(), s.Client, source, Options{IDWindow: 10 * time.Minute, Again: again})
	s.must(err)
	return o
}

func (s shop) export() string {
	var b strings.Builder
	_, err := Export(&b, s.Scan(s.Context(), "", "", 0))
	s.must(err)
	return b.String()
}

// sellOne sells a unit of a key, and waits until the key has forgotten an import's id.
func (s shop) sellOne(source *Source, key string) {
	_, err := s.Do(s.Context(), client.StockAdd(key, -1, ""))
	s.must(err)
	rec, err := openRecord(s.Context(), s.Client, source.digest, false)
	s.must(err)
	for {
		if _, err := s.Do(s.Context(), client.Commit(key, rec.ID)); errors.Is(err, client.ErrNoHold) {
			return
		} else if !errors.Is(err, client.ErrConflict) {
			s.Fatal(err)
		}
		time.Sleep(100 * time.Millisecond)
	}
}

func TestInterruptedImportKeepsSales(t *testing.T) {
	s, text := openShop(t), catalogue("k", 2*senders*blockRows)
	source := check(t, text)
	ctx, interrupt := context.WithCancel(t.Context())
	first, err := Import(ctx, s.Client, source, Options{IDWindow: 10 * time.Minute, Progress: func(int64) { interrupt() }})
	if !errors.Is(err, context.Canceled) || first.Imported == 0 || first.Imported == first.Rows {
		t.Fatalf("%+v, %v", first, err)
	}
	s.sellOne(source, "k000000")
	if o := s.importAll(source, false); o.Earlier != first.Imported || o.Earlier+o.Imported != o.Rows {
		t.Errorf("%+v after %+v", o, first)
	}
	if o := s.importAll(source, false); o.Earlier != o.Rows {
		t.Errorf("a third run: %+v", o)
	}
	if s.export() != strings.Replace(text, "k000000,10", "k000000,9", 1) {
		t.Error("the export is not the file less the sale")
	}
	if s.importAll(source, true); s.export() != text {
		t.Error("importing afresh did not restore the file's counts")
	}
}

func TestKilledImportKeepsSales(t *testing.T) {
	s, text := openShop(t), catalogue("k", 3*blockRows)
	source := check(t, text)
	// A run claimed two blocks, and was killed an hour ago after sending one row.
	rec, err := openRecord(t.Context(), s.Client, source.digest, false)
	s.must(err)
	rec.Claimed, rec.Since = 2, time.Now().Add(-time.Hour)
	s.must(rec.save())
	_, err = s.Do(t.Context(), client.StockSet("k000000", 10, rec.ID))
	s.must(err)
	s.sellOne(source, "k000000")

	if o := s.importAll(source, false); o.Doubtful != 1 || o.Imported != o.Rows-1 || o.Problems[0].Line != 2 {
		t.Errorf("%+v", o)
	}
	if s.export() != strings.Replace(text, "k000000,10", "k000000,9", 1) {
		t.Error("the export is not the file less the sale")
	}
}

func TestRefusedRowsAreListed(t *testing.T) {
	s := openShop(t)
	_, err := s.Do(t.Context(), client.Set("plain", []byte("x")))
	s.must(err)
	o := s.importAll(check(t, "\"a,\"\"b\",1\nplain,2\nsold out,0\n"), false)
	if o.Imported != 2 || o.Refused != 1 || o.Problems[0].Line != 2 {
		t.Errorf("%+v", o)
	}
	if got := s.export(); !strings.HasPrefix(got, "key,on_hand\n\"a,\"\"b\",1\n") || strings.Contains(got, "plain") {
		t.Errorf("exported %q", got)
	}
}
