package resp

import (
	"sync/atomic"
	"testing"
)

func TestAFewLoadersAreSlowedAndMoreAreRefused(t *testing.T) {
	var loaders atomic.Int32
	conns := make([]loader, maxLoaders+1)
	if conns[0].waitsOnOverload(&loaders, loaderParts-1) {
		t.Error("an ordinary pipeline was taken for a loader")
	}
	for i := range conns {
		if got := conns[i].waitsOnOverload(&loaders, loaderParts); got != (i < maxLoaders) {
			t.Errorf("loader %d waits on overload: %v", i+1, got)
		}
	}
	conns[1].waitsOnOverload(&loaders, 0)
	if !conns[0].waitsOnOverload(&loaders, loaderParts) {
		t.Error("a loader that has finished is still counted")
	}
}
