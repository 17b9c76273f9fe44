package carts

import (
	"testing"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
)

// Survivors of both releases may found a range together, and must store the same record.
func TestACartThatIsLostInFormat11HasNoFlagThatItsReleaseDoesNotSet(t *testing.T) {
	for _, format := range []formats.Version{formats.V11, formats.V12} {
		r := Record{State: command.CartOpen, InForce: Version{1, 1}, Tried: Version{1, 1}}
		r.Lose(Doubt{After: 1, Recovery: 1}, Moment{Time: 2, Format: format})
		if r.MayLackVersion != (format >= formats.V12) || !r.ShowsLostWrites() {
			t.Errorf("format %v stores %+v", format, r)
		}
	}
}
