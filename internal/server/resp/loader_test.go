package resp

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
)

func TestAFewLoadersAreSlowedAndMoreAreRefused(t *testing.T) {
	var loaders atomic.Int32
	conns := make([]loader, maxLoaders+1)
	if conns[0].waitsOnOverload(&loaders, loaderParts-1, loaderBytes-1) {
		t.Error("an ordinary pipeline was taken for a loader")
	}
	for i := range conns {
		if got := conns[i].waitsOnOverload(&loaders, loaderParts, 0); got != (i < maxLoaders) {
			t.Errorf("loader %d waits on overload: %v", i+1, got)
		}
	}
	conns[1].waitsOnOverload(&loaders, 0, 0)
	if !conns[0].waitsOnOverload(&loaders, loaderParts, 0) {
		t.Error("a loader that has finished is still counted")
	}
}

// A connection is read no further at maxPendingBytes, so a pipeline of large values never has loaderParts.
func TestALoadOfLargeValuesWaitsOutAnOverload(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		const valueBytes, sets = 64 << 10, 4 * maxPendingBytes / (64 << 10)
		var impatient atomic.Int64
		f := new(fake)
		f.divert = func(c *command.Call) bool {
			if !c.WaitOnOverload {
				impatient.Add(1)
			}
			time.AfterFunc(50*time.Millisecond, func() { f.finish(c) })
			return true
		}
		s := serve(t, f, Config{})
		s.dial(t).script("SET k " + largeValue + " => OK")
		if impatient.Swap(0) != 1 {
			t.Error("one large value was taken for a load")
		}
		c := s.dial(t)
		c.sendAll(numbered("SET k%d "+largeValue[:valueBytes], sets))
		c.expect(slices.Repeat([]string{"OK"}, sets)...)
		if n := impatient.Load(); n > sets/10 { // the first few go before the pipeline is known to be long
			t.Errorf("%d of %d commands would have been refused under overload", n, sets)
		}
	})
}
