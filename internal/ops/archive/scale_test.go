package archive

import (
	"crypto/sha256"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// Package recovery has a test of the plan for as many.
func TestAHundredThousandRangesWithLongKeysAreRolledForward(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes hundreds of megabytes")
	}
	const ranges = 100_000
	a, err := Create(t.Context(), &haltingStore{objects: map[string][]byte{}}, 7)
	must(t, err)
	w, stretch, empty := stretchWriter{archive: a}, between(1, 1, 9), file{hash: sha256.Sum256(nil)}
	must(t, a.put(t.Context(), empty.name(), nil))
	var pieces []*piece
	for i := range ranges {
		key := fmt.Sprintf("%0200d", i)
		span := keyspace.Span{Start: key, End: fmt.Sprintf("%0200d", i+1)}
		switch i {
		case 0:
			span.Start = ""
		case ranges - 1:
			span.End = ""
		}
		image := statedb.Image{Meta: statedb.Meta{Range: &keyspace.Descriptor{ID: 2, Span: span}, Logical: 1}}
		outline, _ := image.Outline()
		pieces = append(pieces, &piece{Span: span, outline: outline, parts: []file{empty}})
		must(t, w.add(t.Context(), stretch.ends(), labelled{key: key, at: 5, pairs: wire.Bytes([]byte{0}, "row")}.encode()))
	}
	must(t, w.seal(t.Context(), stretch, nil))
	base := stretch
	base.folder = basesFolder
	must(t, a.publish(t.Context(), base, entry{}, pieces))

	moment, err := a.At(t.Context(), time.Time{})
	must(t, err)
	defer moment.Close()
	var rows atomic.Int64
	must(t, moment.Backup(t.Context(), func(int, int) {}).Fill(func(span int, image *statedb.Image) error {
		return image.Each(statedb.Rows, 0, func(key, _ []byte) error {
			if rows.Add(1); string(key) != fmt.Sprintf("%0200d", span) {
				return fmt.Errorf("range %d has the key %s", span, key)
			}
			return nil
		})
	}))
	if rows.Load() != ranges {
		t.Errorf("%d rows were restored", rows.Load())
	}
}
