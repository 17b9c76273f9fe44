package bulk

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/harness/devcluster"
	"github.com/larchkv/larch/internal/harness/devcluster/devtest"
)

// rowPerBlock returns a source that has a block for each of so many rows.
func rowPerBlock(t *testing.T, rows int) *Source {
	var text strings.Builder
	for i := range rows {
		fmt.Fprintf(&text, "k%06d,10\n", i)
	}
	s, err := check(t.Context(), newCutter(strings.NewReader(text.String()), Format{}, len("k000000,10\n")+1))
	if err != nil || len(s.blocks) != rows {
		t.Fatalf("%d rows did not make as many blocks: %v", rows, err)
	}
	t.Cleanup(s.Close)
	return s
}

func TestAnImportSendsToEveryQuarterOfItsFileAtOnce(t *testing.T) {
	t.Parallel()
	const rows = 3 * waveBlocks
	s, source := dialShop(t, devtest.Start(t, devcluster.Config{Nodes: 1})), rowPerBlock(t, rows)
	ctx, interrupt := context.WithCancel(t.Context())
	first, _ := Import(ctx, s.Client, source, Options{Progress: func(settled int64) {
		if settled >= senders {
			interrupt()
		}
	}})
	if first.Imported < senders || first.Imported > rows/8 {
		t.Fatalf("the run was not interrupted early: %+v", first)
	}
	for quarter := range 4 {
		key := fmt.Sprintf("k%06d", quarter*rows/4)
		if _, err := s.Do(t.Context(), client.StockAdd(key, -7, "sale")); err != nil {
			t.Errorf("selling %s: %v", key, err)
		}
	}
	if o := s.importAll(source, false); o.Earlier != first.Imported || o.Settled() != rows {
		t.Errorf("after %d rows: %+v", first.Imported, o)
	}
	if stock := s.export(); strings.Count(stock, ",3\n") != 4 || strings.Count(stock, ",10\n") != rows-4 {
		t.Errorf("the second run has set rows twice, or left some out")
	}
}

func TestARecordOfAnEarlierReleaseGoesOnInItsOwnOrder(t *testing.T) {
	t.Parallel()
	s, source := dialShop(t, devtest.Start(t, devcluster.Config{Nodes: 1})), rowPerBlock(t, 2058)
	// Release 1b15e70e sent a wave of 2,048 blocks, and then these ten from four places: 2048, 2051, 2054, 2057, 2049 …
	const interrupted = `{"id":"a","run":"b","blocks":2058,"done":2053,"claimed":2053}`
	s.must(s.Set(t.Context(), source.recordKey(), []byte(interrupted)))
	s.importAll(source, false)
	want := []string{"k002050,10", "k002052,10", "k002053,10", "k002055,10", "k002056,10"}
	if set := strings.Fields(s.export())[1:]; !slices.Equal(set, want) {
		t.Errorf("the run has set %q", set)
	}
}
