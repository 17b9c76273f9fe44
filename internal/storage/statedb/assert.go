package statedb

import (
	"fmt"

	"github.com/larchkv/larch/internal/base/keyspace"
)

// assertFollows checks a Meta that is about to replace the range's saved one, and the span that is saved
// with it. The log is trimmed up to the applied index, and compactions drop what is forgotten or
// lies outside the span, so none of those may go back. The range must be locked.
func (r *Range) assertFollows(meta *Meta, span keyspace.Span) {
	goesBack := meta.Applied.Index < r.applied || meta.Horizon < r.horizon.tick
	for t, forgotten := range meta.forgotten() {
		goesBack = goesBack || forgotten < r.forgotten[t]
	}
	sameRange := meta.Range.ID == r.id && span == r.span
	if r.closed || !sameRange || goesBack {
		panic(fmt.Sprintf("r%d %v (applied %d, forgotten %v, closed %v) is saved as r%d %v (applied %d, forgotten %v)",
			r.id, r.span, r.applied, r.forgotten, r.closed, meta.Range.ID, span, meta.Applied.Index, meta.forgotten()))
	}
}

// assertSplit checks that the halves of a split tile the range's span, and that neither is empty. The range must be locked.
func (r *Range) assertSplit(left, right *Meta) {
	key := right.Range.Start
	if left.Range.End != key || key <= left.Range.Start || !right.Range.Contains(key) {
		panic(fmt.Sprintf("r%d %v is split into %v and %v", r.id, r.span, left.Range.Span, right.Range.Span))
	}
	r.assertFollows(left, keyspace.Span{Start: left.Range.Start, End: right.Range.End})
}

// assertOrdered checks that the layers' save numbers fall from the newest run to the oldest. A restart
// puts the layers in order by those numbers, and in any other order an old value would hide a newer one.
func (t *tree) assertOrdered() {
	layers := t.current()
	for i := 1; i < len(layers); i++ {
		if newer, older := layers[i-1], layers[i]; newer.lastSave <= older.lastSave && !sameRun(&newer, &older) {
			panic(fmt.Sprintf("the layer of save %d lies above that of save %d", newer.lastSave, older.lastSave))
		}
	}
}
