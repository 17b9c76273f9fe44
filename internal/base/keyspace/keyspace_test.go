package keyspace

import (
	"errors"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/larchkv/larch/internal/base/wire"
)

// points has a key in every stretch that spans can tell apart.
var points = []string{"", "a", "b", "c", "d", "e"}

func allSpans() (spans []Span) {
	for i, start := range points {
		spans = append(spans, Span{Start: start})
		for _, end := range points[i+1:] {
			spans = append(spans, Span{start, end})
		}
	}
	return spans
}

func TestSpansAgreeWithTheirKeys(t *testing.T) {
	for _, s := range allSpans() {
		for _, o := range allSpans() {
			overlaps, covers := false, true
			for _, key := range points {
				overlaps = overlaps || s.Contains(key) && o.Contains(key)
				covers = covers && (s.Contains(key) || !o.Contains(key))
			}
			if s.Overlaps(o) != overlaps || s.Covers(o) != covers {
				t.Errorf("%v and %v: overlaps %v, covers %v", s, o, s.Overlaps(o), s.Covers(o))
			}
		}
	}
}

func TestMapAgreesWithAValueForEachKey(t *testing.T) {
	r, spans := rand.New(rand.NewPCG(1, 1)), allSpans()
	var m Map[int]
	want := map[string]int{}
	for i := 1; i < 2000; i++ {
		s, value := spans[r.IntN(len(spans))], i*r.IntN(2)
		if value == 0 {
			m.Clear(s)
		} else {
			m.Put(s, value)
		}
		probe := spans[r.IntN(len(spans))]
		for _, key := range points {
			if s.Contains(key) {
				want[key] = value
			}
			found, _ := m.Find(key)
			listed := 0
			for span, v := range m.Overlapping(probe) {
				if span.Contains(key) {
					listed += v
				}
			}
			if found != want[key] || probe.Contains(key) && listed != found {
				t.Fatalf("step %d: %q has %d, and %d within %v; want %d", i, key, found, listed, probe, want[key])
			}
		}
	}
}

func TestAMemberGoesThroughItsStepsInOrderAndNeverGetsItsIDBack(t *testing.T) {
	d := Initial(FirstRange, []Member{{Node: 1}})
	for _, step := range []struct {
		Change
		want string // empty if refused
	}{
		{Change{Step: format8Demote, Node: 1}, ""},
		{Change{Step: format8Promote, Node: 2}, ""},
		{Change{Step: AddLearner, Node: 2}, `r2@2 ["", end) {n1/1 n2/2L}`},
		{Change{Step: AddLearner, Node: 2}, ""},
		{Change{Step: format8Promote, Node: 2}, `r2@3 ["", end) {n1/1 n2/2}`},
		{Change{Step: RemoveLearner, Node: 2}, ""},
		{Change{Step: format8Demote, Node: 2}, `r2@4 ["", end) {n1/1 n2/2L}`},
		{Change{Step: RemoveLearner, Node: 2}, `r2@5 ["", end) {n1/1}`},
		{Change{Step: AddLearner, Node: 2}, `r2@6 ["", end) {n1/1 n2/3L}`},
		{Change{Step: LeaveJoint}, ""},
		{Change{Step: EnterJoint}, ""},
		{Change{Step: EnterJoint, Voters: []NodeID{1}}, ""},
		{Change{Step: EnterJoint, Voters: []NodeID{2, 2}}, ""},
		{Change{Step: EnterJoint, Voters: []NodeID{2, 3}}, ""},
		{Change{Step: EnterJoint, Voters: []NodeID{2}}, `r2@7 ["", end) {n1/1- n2/3+}`},
		{Change{Step: EnterJoint, Voters: []NodeID{1}}, ""},
		{Change{Step: AddLearner, Node: 3}, ""},
		{Change{Step: format8Demote, Node: 1}, ""},
		{Change{Step: LeaveJoint}, `r2@8 ["", end) {n1/1L n2/3}`},
	} {
		before := d.String()
		next, err := d.With(step.Change)
		if d.String() != before || errors.Is(err, ErrBadChange) != (step.want == "") || err == nil && next.String() != step.want {
			t.Fatalf("%s with %+v: got %v, %v", before, step.Change, next, err)
		}
		if err == nil {
			d = next
		}
	}
	if d.Removed(1) || !d.Removed(2) || d.Removed(3) || d.Removed(4) {
		t.Errorf("%v is wrong about who has been removed", d)
	}
}

func TestASplitsHalvesTileTheParentAndSurviveEncoding(t *testing.T) {
	left, right := Initial(FirstRange, []Member{{Node: 1, Store: StoreID{2, 3}}}).Split("m", 7)
	if got := left.String() + right.String(); got != `r2@2 ["", "m") {n1/1}r7@2 ["m", end) {n1/1}` {
		t.Errorf("got %s", got)
	}
	in := wire.Read(right.Append(nil))
	if got := ReadDescriptor(&in); !reflect.DeepEqual(got, right) || in.Err() != nil || in.More() {
		t.Errorf("got %+v, want %+v", got, right)
	}
}
