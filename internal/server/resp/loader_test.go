package resp

import (
	"sync/atomic"
	"testing"
)

func TestAFewLoadersAreSlowedAndACrowdIsRefused(t *testing.T) {
	var loaders atomic.Int32
	conns := make([]loader, maxLoaders+1)
	if conns[0].patient(&loaders, loaderParts-1) {
		t.Error("an ordinary pipeline was taken for a loader")
	}
	for i := range conns {
		if got := conns[i].patient(&loaders, loaderParts); got != (i < maxLoaders) {
			t.Errorf("loader %d is patient: %v", i+1, got)
		}
	}
	conns[1].patient(&loaders, 0)
	if !conns[0].patient(&loaders, loaderParts) {
		t.Error("a loader that has finished is still counted")
	}
}
