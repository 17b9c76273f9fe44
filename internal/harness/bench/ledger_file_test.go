package bench

import (
	"context"
	"errors"
	"path/filepath"
	"strings"
	"testing"
)

func TestALedgerIsRefusedUntilItsLoadHasFinished(t *testing.T) {
	path, b := filepath.Join(t.TempDir(), "ledger"), newShop(t, newFake(t), Config{})
	if err := LoadWithLedger(path, func() error { return context.Canceled }); !errors.Is(err, context.Canceled) {
		t.Fatalf("the cancelled load gave %v", err)
	}
	if err := b.OpenLedger(path); err == nil || !strings.Contains(err.Error(), "did not finish") {
		t.Fatalf("opening the ledger gave %v", err)
	}
	must(t, LoadWithLedger(path, func() error { return b.Load(t.Context()) }))
	must(t, b.OpenLedger(path))
	must(t, b.CloseLedger())
}
