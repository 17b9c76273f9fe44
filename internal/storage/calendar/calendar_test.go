package calendar

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/wire"
)

func TestRoundingIsNeverEarly(t *testing.T) {
	for at, want := range map[time.Duration]time.Duration{0: 0, 1: Grain, Grain: Grain, Grain + 1: 2 * Grain} {
		if Round(at) != want {
			t.Errorf("%v is rounded to %v", at, Round(at))
		}
	}
}

// A calendar is exact while it has room for every time and has not been halved. Otherwise it may only be early.
func TestNoLiveHoldIsOmitted(t *testing.T) {
	for seed := range uint64(30) {
		random, exact := rand.New(rand.NewPCG(seed, 1)), seed%3 == 0
		longest := []time.Duration{maxPeriods / 2 * Grain, time.Minute, time.Hour}[seed%3]
		var c Calendar
		var live []time.Duration // in order
		var now time.Duration
		for range 3000 {
			switch luck := random.IntN(1000); {
			case luck < 500:
				live = append(live, Round(now+time.Duration(random.Int64N(int64(longest)))))
				c.Add(live[len(live)-1])
				slices.Sort(live)
			case luck < 750 && len(live) > 0:
				i := random.IntN(len(live))
				c.Remove(live[i])
				live = slices.Delete(live, i, i+1)
			case luck < 752 && !exact:
				c, live = c.Halved(), slices.DeleteFunc(live, func(time.Duration) bool { return random.IntN(10) == 0 })
			default:
				now += time.Duration(random.Int64N(int64(longest / 200)))
				c.Pass(now)
				live = slices.DeleteFunc(live, func(due time.Duration) bool { return due < now })
			}
			next, ok := c.Next(now)
			if len(live) > 0 && (!ok || next > live[0] || next < now || c.Holds(now) == 0) || len(c) > maxPeriods {
				t.Fatalf("seed %d: at %v, %d periods say %v, %v; a hold is due at %v", seed, now, len(c), next, ok, live[0])
			}
			if exact && (c.Holds(now) != len(live) || ok && next != live[0]) {
				t.Fatalf("seed %d: at %v, it has %d holds and names %v; they are %v", seed, now, c.Holds(now), next, live)
			}
			if r := wire.Read(c.Append(nil)); !slices.Equal(Read(&r), c) || r.Err() != nil {
				t.Fatalf("seed %d: %v does not survive its encoding", seed, c)
			}
		}
		c.Pass(now + longest + Grain)
		if len(c) > 0 {
			t.Errorf("seed %d: %v outlives every hold", seed, c)
		}
	}
}
