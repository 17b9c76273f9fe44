package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/ops/adminpb"
	"github.com/larchkv/larch/internal/statemachine/carts"
)

// labelled is a change within the first millisecond of logical time.
type labelled struct {
	key    string
	at     command.LogicalTime
	wallMs int64
	pairs  []byte
	kept   bool
}

func (c labelled) encode() []byte {
	value := wire.Int(wire.Int(append(wire.Bytes(nil, ""), byte(command.NoEvent)), c.wallMs), int64(0))
	return adminpb.AppendChange(nil, command.Item{Key: c.key, N: int64(c.at), Value: string(append(value, c.pairs...))})
}

func TestACutoffLeavesOutWhatIsLateAndWhatRestsOnThat(t *testing.T) {
	const early, to, late = 1000, 2000, 3000
	const lineHead, leapHead = 0x96, 0x1f // as statedb encodes them
	line := func(step command.LogicalTime) []byte {
		l := carts.Line{Time: step, Held: 1}
		return wire.Bytes(wire.Bytes([]byte{lineHead}, "cart"), l.Append(nil))
	}
	for name, changes := range map[string][]labelled{
		"one key": {{"a", 11, late, nil, false}, {"a", 12, early, nil, false}, {"b", 13, early, nil, true}},
		"a load": {
			{"a", 11, late, nil, false},
			{"a", 12, early, nil, false}, {"b", 12, early, nil, false},
			{"c", 13, early, nil, true},
		},
		"a leap": {
			{"a", 11, late, wire.Bytes([]byte{leapHead}, "c"), false},
			{"b", 12, early, nil, false}, {"c", 13, early, nil, true},
		},
		"a late record": {
			{"cart", 11, early, nil, true}, {"cart", 12, late, nil, false},
			{"a", 13, early, line(11), true}, {"b", 14, early, line(12), false}, {"b", 15, early, nil, false},
		},
		"a late line": {
			{"cart", 11, early, nil, true},
			{"a", 12, late, line(11), false}, {"b", 13, early, line(11), true}, {"b", 14, early, nil, true},
			{"cart", 15, early, nil, false}, {"b", 16, early, line(15), false},
		},
		"a far leader's cluster time lags": {{"far", 11, to + 20, nil, false}, {"near", 12, to - 20, nil, true}},
		"a wrong label on what is sure":    {{"a", 9, late, nil, true}, {"a", 11, early, nil, true}},
	} {
		a, err := Create(t.Context(), &haltingStore{objects: map[string][]byte{}}, 7)
		must(t, err)
		w, stretch := stretchWriter{archive: a}, between(1, 1, 30)
		for _, c := range slices.Backward(changes) {
			must(t, w.add(t.Context(), stretch.ends(), c.encode()))
		}
		must(t, w.seal(t.Context(), stretch, nil))
		cut, err := a.cutoffAt(t.Context(), []entry{stretch}, 10, to)
		must(t, err)
		for _, c := range changes {
			if cut.keeps(c.key, c.at) != c.kept {
				t.Errorf("%s: the change of %s at %d is kept: %t", name, c.key, c.at, !c.kept)
			}
		}
	}
}

// One caller writes to each leader in turn, a millisecond apart.
func TestACutoffKeepsOneCallersOrderThoughWallClocksDiffer(t *testing.T) {
	const writes, skewMs = 60, 11
	aheadMs := []int64{5, 0, 5 - skewMs}
	a, err := Create(t.Context(), &haltingStore{objects: map[string][]byte{}}, 7)
	must(t, err)
	w, stretch := stretchWriter{archive: a, skew: skewMs * time.Millisecond}, between(1, 0, writes)
	for at := int64(1); at <= writes; at++ {
		c := labelled{key: fmt.Sprint(at), at: command.LogicalTime(at), wallMs: at + aheadMs[at%3]}
		must(t, w.add(t.Context(), stretch.ends(), c.encode()))
	}
	must(t, w.seal(t.Context(), stretch, nil))
	for to := range int64(writes) {
		cut, err := a.cutoffAt(t.Context(), []entry{stretch}, 0, to)
		must(t, err)
		var kept int64
		for at := int64(1); at <= writes; at++ {
			if !cut.keeps(fmt.Sprint(at), command.LogicalTime(at)) {
				continue
			}
			if kept++; kept != at {
				t.Fatalf("a restore to %d has write %d without write %d", to, at, kept)
			}
		}
		if kept < to-aheadMs[0] || kept > to-aheadMs[2] {
			t.Errorf("a restore to %d ends at %d, when no clock read that", to, kept)
		}
	}
}

func TestAStretchHasTheWorstSkewSinceTheLast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		skews := []time.Duration{3, 9, 2, 0, 7}
		failures := []error{3: errors.New("no node answers"), 4: nil}
		m := startSkewMeter(t.Context(), func(context.Context) (skew time.Duration, err error) {
			skew, skews, err, failures = skews[0], skews[1:], failures[0], failures[1:]
			return skew, err
		})
		time.Sleep(stretchLength + stretchLength/2)
		for _, want := range []time.Duration{9, 2, 7} {
			time.Sleep(stretchLength)
			if got := m.take(); got != want {
				t.Errorf("got %v, not %v", got, want)
			}
		}
	})
}
