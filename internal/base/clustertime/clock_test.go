package clustertime_test

import (
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/clustertime"
	"github.com/larchkv/larch/internal/harness/sim/world"
)

func TestClusterTimeMovesOnlyForward(t *testing.T) {
	w := world.New(1, nil)
	c := clustertime.NewClock(w.Spawn(0))
	c.Observe(time.Hour)
	c.Observe(time.Minute)
	w.Run(time.Second)
	if c.Now() != time.Hour+time.Second {
		t.Errorf("the clock reads %v", c.Now())
	}
}
