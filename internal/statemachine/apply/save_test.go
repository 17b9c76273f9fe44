package apply

import (
	"errors"
	"strings"
	"testing"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/wire"
)

// The replicas store an id with different letters, which changes nothing in their Metas.
func TestASaveShowsAnyDifferenceOfItsRunsAndFromFormat11OnDoesNotCarryThem(t *testing.T) {
	for _, format := range []formats.Version{formats.V10, formats.V11} {
		for letter, want := range map[string]error{"a": nil, "b": ErrDiverged} {
			leader, follower := newRecordingNode(t).switchedTo(format), newRecordingNode(t).switchedTo(format)
			var encoded []byte
			leader.machines[0].OnSave(func(s *Save) { encoded = s.Append(nil) })
			for n, id := range map[*node]string{leader: "a", follower: letter} {
				must(t, n.machines[0].Save())
				n.run("value", command.Command{Op: command.Set, Value: strings.Repeat("v", 5000)})
				n.run("k", add(id, 1))
			}
			must(t, leader.machines[0].Save())
			r := wire.Read(encoded)
			if err := follower.machines[0].Compare(ReadSave(&r)); !errors.Is(err, want) {
				t.Errorf("in format %v, with the ids a and %s, the comparison gives %v", format, letter, err)
			}
			if carriesRuns := len(encoded) > 5000; carriesRuns != (format == formats.V10) {
				t.Errorf("in format %v, the save takes %d bytes", format, len(encoded))
			}
		}
	}
}
