package client

import (
	"fmt"
	"slices"
	"testing"

	larchpb "github.com/larchkv/larch/proto"
)

func TestSettlementsChangeRowsAndAddTheKeysThatHaveNone(t *testing.T) {
	settlements := []*larchpb.Settlement{
		{Key: []byte("a"), CountDelta: 1},
		{Key: []byte("b"), CountDelta: -2, HeldDelta: -5},
		{Key: []byte("d"), CountDelta: 3},
		{Key: []byte("e"), CountDelta: 4},
	}
	for _, failure := range []error{nil, ErrTrimmed} {
		rows := func(yield func(Row, error) bool) {
			_ = yield(Row{Key: "b", Stock: &Stock{OnHand: 7, Held: 7, Shortfall: 1}}, nil) &&
				yield(Row{Key: "c", Stock: &Stock{OnHand: 9}}, nil) &&
				yield(Row{Key: "d", Stock: &Stock{Shortfall: 5}}, nil) &&
				failure != nil && yield(Row{}, failure)
		}
		want := []string{"a 1 0 0", "b 4 2 0", "c 9 0 0", "d 0 0 2", "e 4 0 0"}
		if failure != nil {
			want[len(want)-1] = failure.Error()
		}
		var got []string
		for row, err := range withSettlements(rows, settlements) {
			if err != nil {
				got = append(got, err.Error())
				continue
			}
			got = append(got, fmt.Sprintf("%s %d %d %d", row.Key, row.Stock.OnHand, row.Stock.Held, row.Stock.Shortfall))
		}
		if !slices.Equal(got, want) {
			t.Errorf("got %q, not %q", got, want)
		}
	}
}
