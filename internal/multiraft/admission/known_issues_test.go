package admission

import (
	"errors"
	"testing"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/harness/knownissue"
)

// The node has been late once, and its processors are now idle. Its calls under way wait for a starved follower.
func TestKnownIssueCallsThatWaitForAFollowerShutOutOthers(t *testing.T) {
	const waiting = 2 * burstCalls
	n, read := newNode(), arrivalOf(command.StockGet)
	n.main.wait = 3 * target
	n.offer(read, waiting)
	n.main.wait = 0
	var shown error
	if !n.offer(read, waiting)[Serving] {
		shown = errors.New("a read is refused though no task has waited for a second")
	}
	knownissue.Expect(t, "shared-machines-pile-up-leaderships", shown)
}
