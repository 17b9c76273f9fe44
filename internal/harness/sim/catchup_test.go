package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/server/core"
)

func TestCatchingUpBringsWhatANodeHasMissed(t *testing.T) {
	t.Parallel()
	w := newTestCluster(t, 1)
	away, other := w.Machines[0], w.Machines[1]
	// succeed repeats an operation on a node's directory until it does.
	succeed := func(what string, attempt func(done func(error))) {
		err := errors.New("not tried")
		w.Require(what, time.Minute, func() bool {
			attempt(func(e error) { err = e })
			w.Run(time.Second)
			return err == nil
		})
	}
	mend := w.Isolate(away)
	succeed("a write", func(done func(error)) {
		other.Do(func(m *core.Member) {
			m.Directory.Update("news", func(string) (string, error) { return "missed", nil }, done)
		})
	})
	catchUp := func(done func(error)) {
		away.Do(func(m *core.Member) {
			m.Directory.CatchUp(func(err error) {
				if err == nil && m.Directory.Record("news").Value == "" {
					t.Error("the node has caught up without the news")
				}
				done(err)
			})
		})
	}
	catchUp(func(error) {})
	w.Run(10 * time.Second)
	mend()
	for range 100 { // so that some attempt is answered before gossip has brought the news
		catchUp(func(error) {})
		w.Run(5 * time.Millisecond)
	}
	succeed("catching up", catchUp)
}
