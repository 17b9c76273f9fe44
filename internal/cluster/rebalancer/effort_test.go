package rebalancer

import (
	"testing"
	"time"

	"github.com/larchkv/larch/internal/multiraft/host"
)

func TestOnlyWorkThatASplitWouldRelieveSaturatesARange(t *testing.T) {
	for name, c := range map[string]struct {
		cartWrites, loads uint64 // among 1,000 writes a second
		want              bool
	}{"single keys": {0, 0, true}, "a few carts": {50, 0, true}, "carts": {750, 0, false}, "an import": {0, 1, false}} {
		var m effortMeter
		for second := range uint64(10) {
			now := time.Duration(1+second) * time.Second
			m.read(&host.Status{Effort: now, Writes: 1000 * second, CartWrites: c.cartWrites * second, Loads: c.loads * second}, now)
		}
		if m.isSaturated() != c.want {
			t.Errorf("with %s, a worker that is never idle counts as saturated: %v", name, !c.want)
		}
	}
}
