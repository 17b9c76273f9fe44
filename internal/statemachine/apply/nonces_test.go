package apply

import (
	"fmt"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
)

// increment returns a request that stores its nonce.
func (n *node) increment(key string, serial uint64) command.Request {
	q := n.request(key, command.Command{Op: command.Incr, N: 1})
	q.Nonce = command.Nonce{Sender: 1, Serial: serial}
	return q
}

func TestAStoredNonceHasFewOthersLookedUp(t *testing.T) {
	n := oneStore(t)
	stored := n.increment("counter", 0)
	n.expect(stored, "1")
	shared, lookedUp := n.machines[0].Shared(), 0
	for serial := range uint64(1000) {
		if shared.mayHaveNonce(&command.Call{Request: n.increment("counter", serial)}) {
			lookedUp++
		}
	}
	if n.expect(stored, "1"); lookedUp > 3 {
		t.Errorf("%d nonces of a thousand would be looked up", lookedUp)
	}
}

func TestANonceIsFoundByANodeThatDidNotSeeItStored(t *testing.T) {
	n := oneStore(t)
	stored := n.increment("counter", 0)
	n.expect(stored, "1")
	must(t, n.machines[0].Save())
	must(t, n.env.Store.Flush())
	n.crash()
	n.expect(stored, "1")
	n.split("c")
	n.expect(stored, "1")
}

func TestANonceIsFoundAfterItsRangeHasMergedIntoOneThatHadNone(t *testing.T) {
	n := oneStore(t)
	n.split("m")
	stored := n.increment("sales", 0)
	n.expect(stored, "1")
	for _, m := range n.machines {
		must(t, m.Save())
	}
	must(t, n.env.Store.Flush())
	n.crash()
	n.mergeAt("m")
	n.expect(stored, "1")
}

// A node that has restarted looks up more nonces than one that has not, and must come to the same state.
func TestReplicasAgreeAboutANonceThatComesAgainWithALaterStamp(t *testing.T) {
	for format, want := range map[formats.Version]int{formats.V10: 1, formats.V11: 2} {
		for _, restarts := range []bool{false, true} {
			n := newRecordingNode(t).switchedTo(format)
			n.expect(n.increment("counter", 0), "1")
			n.pass(time.Second)
			n.expect(n.increment("other", 1), "1")
			if restarts {
				must(t, n.machines[0].Save())
				must(t, n.env.Store.Flush())
				n.crash()
			}
			n.expect(n.increment("counter", 0), fmt.Sprint(want))
		}
	}
}
