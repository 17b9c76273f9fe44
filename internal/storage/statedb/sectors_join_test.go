package statedb

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
)

func TestJoinedSectorsSayWhatEachKeyHadForgotten(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	bound := func() string { return []string{"", "1", "3", "5", "7", "9"}[random.IntN(6)] }
	for range 1000 {
		halves := []*Meta{{Range: describe(2, "", "5")}, {Range: describe(3, "5", "")}}
		for _, m := range halves {
			for range random.IntN(20) {
				if span := (keyspace.Span{Start: bound(), End: bound()}); span.Contains(span.Start) {
					m.Sectors = append(m.Sectors, Sector{span, time.Duration(random.IntN(9)), command.LogicalTime(random.IntN(9))})
				}
			}
		}
		merged := Meta{Range: describe(2, "", ""), Sectors: JoinSectors(halves[0], halves[1])}
		for i := range 10 {
			got, want := merged.At(fmt.Sprint(i)), halves[i/5].At(fmt.Sprint(i))
			if got.Forgotten != want.Forgotten || got.Trimmed != want.Trimmed || len(merged.Sectors) > 6 {
				t.Fatalf("the key %d had %v, and is now in %v", i, want, merged.Sectors)
			}
		}
	}
}
