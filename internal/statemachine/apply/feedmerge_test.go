package apply

import (
	"slices"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/statemachine/entry"
)

// mergeAt removes the boundary at a key.
func (n *node) mergeAt(key string) {
	right := n.owner(key)
	left := n.machines[slices.IndexFunc(n.machines, func(m *Machine) bool { return m.meta.Range.End == key })]
	freeze := entry.AdminCommand{Kind: entry.Freeze, Epoch: right.meta.Range.Epoch}
	freeze.Freeze = keyspace.Freeze{Left: left.meta.Range.ID, Epoch: left.meta.Range.Epoch}
	n.commit(right, freeze.Append(nil, n.header(right)), nil)

	left.Give(right, 1)
	n.machines = slices.DeleteFunc(n.machines, func(m *Machine) bool { return m == right })
	terms := &entry.MergeTerms{Right: right.meta.Range}
	merge := entry.AdminCommand{Kind: entry.Merge, Epoch: left.meta.Range.Epoch, Merge: terms}
	if n.commit(left, merge.Append(nil, n.header(left)), nil).Refused {
		n.t.Fatalf("%v refuses to merge", left.meta.Range)
	}
}

// The leaders' hints lag by a minute, and the reader's sweeps have brought only the right range's time forward.
func TestAMergedRangeDoesNotWriteBehindACursor(t *testing.T) {
	n := newRecordingNode(t)
	n.split("m")
	r := &reader{node: n, op: command.FeedSweep, lineage: testLineage, ahead: time.Minute}
	r.cursor.Start = "m"
	r.expectEvents()
	n.mergeAt("m")
	n.run("z", add("1", 1))
	r.expectEvents("z add(1) 0+1 0+0 0+0")
}

func TestAMergedRangeKnowsWhatEachSideHadTrimmed(t *testing.T) {
	for trimmed, whole := range map[string]string{"a": "z", "z": "a"} {
		n := newRecordingNode(t)
		n.split("m")
		ofAll, ofWhole := n.startReader(command.FeedSweep, 0), n.startReader(command.FeedSweep, 0)
		ofWhole.cursor.Span = keyspace.Span{Start: whole, End: whole + "\x00"}
		n.run(whole, add("1", 1))
		n.history = 0
		n.run(trimmed, add("1", 1))
		n.history = time.Hour
		n.mergeAt("m")
		ofAll.expectEvents("TRIMMED")
		ofWhole.expectEvents(whole + " add(1) 0+1 0+0 0+0")
	}
}
