package leadership

import (
	"errors"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/harness/knownissue"
)

// A host takes most of one machine's processors, and its neighbours have room.
func TestKnownIssueAnOverloadedNodeKeepsItsLeadershipsForHalfAMinute(t *testing.T) {
	g := newGroup(300, 20, 100, 100, 100, 100, 100)
	var shown error
	if changes := g.run(30 * time.Second); changes == 0 {
		shown = errors.New("it has been refusing commands for 30 s, and its capacity has not fallen")
	}
	knownissue.Expect(t, "shared-machines-pile-up-leaderships", shown)
}
