package rollforward

import (
	"testing"

	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/storage/statedb"
)

func TestARestoreKeepsTheGapsOfARecovery(t *testing.T) {
	meta := statedb.Meta{Range: keyspace.Initial(keyspace.FirstRange, nil), Format: formats.V10, Logical: 7}
	meta.AddGap()
	restored, err := Begin(&statedb.Image{Meta: meta}, meta.Range.Span, 9).Finish()
	if err != nil || restored.Meta.LostAfter("cart") != 7 {
		t.Errorf("got %+v, %v", restored, err)
	}
}
