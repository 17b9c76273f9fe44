package admin

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/larchkv/larch/internal/base/keyspace"
)

func TestPagesHaveEachItemOnceAndKeepToWhatTheyHaveClaimed(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		ranges := make([]*keyspace.Descriptor, random.IntN(300))
		for i := range ranges { // some share a first key, as a stale replica and its successor do
			start := strings.Repeat(fmt.Sprint(random.IntN(10)), random.IntN(4)*300)
			ranges[i] = &keyspace.Descriptor{ID: keyspace.RangeID(i + 1), Span: keyspace.Span{Start: start}}
		}
		written := map[keyspace.RangeID]int{}
		for from := new(place); from != nil; {
			random.Shuffle(len(ranges), func(i, j int) { ranges[i], ranges[j] = ranges[j], ranges[i] })
			claimed, used, most := minPageBytes, 0, minPageBytes<<random.IntN(4)
			p := &page{from: *from, limit: minPageBytes, claim: func(limit, more int) bool {
				if limit+more <= most {
					claimed += more
				}
				return limit+more <= most
			}}
			for _, d := range ranges {
				for _, bytes := range []int{idBytes, listedBytes(d)} {
					if p.covers(d) {
						p.offer(d, bytes, func() { written[d.ID], used = written[d.ID]+bytes, used+bytes })
					}
				}
			}
			if next := p.write(); used > claimed || next != nil && used == 0 {
				t.Fatalf("seed %d: a page has %d bytes, and has claimed %d", seed, used, claimed)
			}
			from = p.next
		}
		for _, d := range ranges {
			if want := idBytes + listedBytes(d); written[d.ID] != want {
				t.Fatalf("seed %d: %d bytes were written of r%d, and not %d", seed, written[d.ID], d.ID, want)
			}
		}
	}
}
