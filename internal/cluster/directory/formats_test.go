package directory

import (
	"errors"
	"testing"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
)

func TestAHandshakeNeedsAFormatThatBothSpeakAndNeitherHasLeft(t *testing.T) {
	type side struct {
		build  formats.Build
		active formats.Version
	}
	for _, c := range []struct {
		ours, theirs side
		refused      bool
	}{
		{side{10, 9}, side{9, 9}, false},
		{side{10, 10}, side{10, 9}, false},
		{side{10, 10}, side{9, 9}, true},
		{side{9, 9}, side{10, 10}, true},
		{side{9, 9}, side{11, 9}, true},
	} {
		record := command.Record{Name: formatsName, Epoch: 1, Version: 1, Value: Formats{Active: c.ours.active}.encode()}
		d := &Directory{Cache: Merge([]command.Record{record}), cfg: Config{Self: Node{ID: 1, Build: c.ours.build}}}
		err := d.negotiate(2, Past{Build: c.theirs.build, Active: c.theirs.active})
		if errors.Is(err, formats.ErrWrongBuild) != c.refused {
			t.Errorf("%+v meets %+v: %v", c.ours, c.theirs, err)
		}
	}
}
