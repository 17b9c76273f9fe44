package clustertime_test

import (
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/clustertime"
	"github.com/larchkv/larch/internal/harness/sim/world"
)

func TestAFollowerGainsAsMuchAsANodeThatLostTimeInASilence(t *testing.T) {
	const window, silence, lost, suspension = 10 * time.Minute, 5 * time.Minute, 30 * time.Second, 20 * time.Second
	w := world.New(1, nil)
	rt := w.Spawn(0)
	f := &clustertime.Follower{Runtime: rt, Clock: clustertime.NewClock(rt)}
	f.Hear(1, time.Hour, window, 1, 2)
	w.Run(silence)
	f.Hear(1, time.Hour+silence, window, 1)
	leapt := f.Clock.Now()
	if f.Hear(1, time.Hour+silence-lost, window, 2); f.Clock.Now() != leapt {
		t.Fatalf("the clock has leapt again, by %v", f.Clock.Now()-leapt)
	}
	f.Hear(1, time.Hour+silence-lost+suspension, window, 2) // which the client's own clock has not counted
	if gained := f.Clock.Now() - leapt; gained < suspension-time.Second {
		t.Errorf("the clock has gained %v of %v", gained, suspension)
	}
}
