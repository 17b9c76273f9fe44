package reactor

import (
	"testing"

	"github.com/larchkv/larch/internal/base/clustertime"
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/harness/sim/world"
	"github.com/larchkv/larch/internal/network/pace"
)

func TestAnswersWaitForTheOthersButNotBeyondTheNextRound(t *testing.T) {
	w := world.New(1, nil)
	rt := w.Spawn(0)
	ticker := pace.NewClient(rt, clustertime.NewClock(rt))
	ticker.Hear(pace.LongestPeriod, 0)
	r := new(Reactor)
	r.Open(nil, &ticker.Ticker)
	c := newConn(t.Context(), nil, r)
	c.wakes.Store(1) // as if it were in a lane, so that further wakes are only counted
	expect := func(when string, wakes int64, answers int) {
		t.Helper()
		if got := c.wakes.Swap(1) - 1; got != wakes || wakes > 0 && len(c.Inbox.Take(nil)) != answers {
			t.Errorf("%s, the connection was woken %d times, or lacks its answers", when, got)
		}
	}
	c.Inbox.Expect(3)
	c.Inbox.PutRun(new(command.Call))
	c.Inbox.PutRun(new(command.Call))
	expect("with one call out", 0, 0)
	w.Run(2 * pace.LongestPeriod)
	expect("after a round", 1, 2)
	c.Inbox.PutRun(new(command.Call))
	expect("with none out", 1, 1)
}
