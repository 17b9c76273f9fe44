package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/harness/knownissue"
	"github.com/larchkv/larch/internal/server/core"
)

// These tests are of the peak. Their node serves about 15 reads a millisecond.

// The Redis and gRPC ports hand their commands to their node's router. That node has room here, so its ports would admit all.
// Its processors cost nothing, so the bug shows only in the first second of an overload.
func TestInAnOverloadRoutedCommandsAreAnsweredAsPromptlyAsAGoClients(t *testing.T) {
	t.Parallel()
	const perMilli, length, goal = 30, time.Second, 100 * time.Millisecond
	w, _ := strained(t)
	if direct, _ := w.offer(perMilli, length); direct.refused == 0 || direct.p99() > goal {
		t.Fatalf("of a Go client's reads, %d were refused, and the rest had a p99 of %v", direct.refused, direct.p99())
	}
	w, leader := strained(t)
	via, routed := w.Machines[leader.ID%3], new(outcomes)
	for range length.Milliseconds() {
		sent, calls := w.Now(), make([]*command.Call, perMilli)
		note := command.CallerFunc(func(c *command.Call) { routed.note(c.Status, w.Now()-sent) })
		for i := range calls {
			calls[i] = &command.Call{Request: w.next(command.StockGet), Caller: note}
		}
		via.Do(func(m *core.Member) { m.Router.Submit(calls) })
		w.Run(time.Millisecond)
	}
	var late error
	if routed.p99() > goal {
		late = fmt.Errorf("the routed reads that were answered had a p99 of %v", routed.p99())
	}
	knownissue.Expect(t, "routed-answers-are-late-in-overload", late)
}

// A read of a cold row waits for its look-up and for its voters' confirmation at once.
func TestAColdReadCountsOnceAmongTheCallsUnderWay(t *testing.T) {
	t.Parallel()
	const reads = 100
	w, leader := strained(t)
	w.Run(time.Second)
	most := int64(0)
	for range reads {
		w.attempt(w.next(command.StockGet), time.Second, func(command.Status, time.Duration) {})
	}
	for range 1000 {
		w.Run(50 * time.Microsecond)
		most = max(most, leader.Member().Host.Stats().Calls)
	}
	if left := leader.Member().Host.Stats().Calls; most < reads*3/4 || most > reads || left != 0 {
		t.Errorf("of %d reads, up to %d were under way, and %d at the end", reads, most, left)
	}
}

// The host takes a fifth of the node's time, in one piece each second. The load needs under half, and the other nodes are idle.
func TestANodeWithRoomRefusesNothingThoughItsHostStealsTime(t *testing.T) {
	t.Parallel()
	const perMilli, stolen = 7, 200 * time.Millisecond
	w, leader := strained(t)
	if calm, _ := w.offer(perMilli, time.Second); calm.refused > 0 {
		t.Fatalf("%d reads are refused while nothing is stolen", calm.refused)
	}
	for second := range 5 {
		leader.Process().Pause()
		w.After(stolen, leader.Process().Resume)
		if reads, _ := w.offer(perMilli, time.Second); reads.refused > 0 {
			t.Errorf("in second %d, %d reads of %d were refused", second, reads.refused, perMilli*1000)
		}
	}
}
