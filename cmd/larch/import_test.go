package main

import (
	"fmt"
	"strings"
	"testing"

	"github.com/larchkv/larch/internal/ops/bulk"
)

func TestAnImportGoesOnWithoutTheSplitsThatNobodyAskedFor(t *testing.T) {
	var rows strings.Builder
	for i := range 50_000 {
		fmt.Fprintf(&rows, "k%06d,1\n", i)
	}
	source, err := bulk.Check(t.Context(), strings.NewReader(rows.String()), bulk.Format{})
	if err != nil {
		t.Fatal(err)
	}
	defer source.Close()
	for _, ranges := range []int{0, 2} {
		verb := importCmd{Ranges: ranges}
		verb.Addr = addresses{"127.0.0.1:1"} // at which nothing listens
		if err := verb.prepare(t.Context(), source); (err == nil) != (ranges == 0) {
			t.Errorf("with --ranges %d: %v", ranges, err)
		}
	}
}
