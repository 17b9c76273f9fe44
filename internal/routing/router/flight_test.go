package router_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/routing/router"
)

// owner makes one call after another, and keeps its flight whenever it may.
type owner struct {
	command.Call
	flight           *router.Flight
	answers, reviews int
}

func (o *owner) Answer(*command.Call) { o.answers++ }

func (o *owner) Review(time.Duration) bool {
	o.reviews++
	return true
}

func (o *owner) Flight() (*router.Flight, bool) {
	if o.flight == nil || !o.flight.Reusable() {
		o.flight = new(router.Flight)
	}
	return o.flight, true
}

func (o *owner) start(w *world, key string, timeout time.Duration) {
	o.Request = command.Request{Key: key, Commands: append(o.Commands[:0], command.Command{Op: command.Incr})}
	o.Caller = o
	w.Start(&o.Call, timeout)
}

func TestACopyThatOutlivesItsCallHasNothingToDoWithTheNext(t *testing.T) {
	var held []*command.Call
	w, o := newWorld(router.Config{}, func(_ keyspace.NodeID, c *command.Call) { held = append(held, c) }), new(owner)
	o.start(w, "first", 100*time.Millisecond)
	w.pass(200 * time.Millisecond)
	o.start(w, "second", time.Second)
	done(held[0])
	if held[0].Key != "first" || o.answers != 1 {
		t.Fatalf("the first call's copy is for %q, and the calls have had %d answers", held[0].Key, o.answers)
	}
}

func TestAnOwnerIsReviewedInEachPeriodUntilItsCallEnds(t *testing.T) {
	var held *command.Call
	w, o := newWorld(router.Config{}, func(_ keyspace.NodeID, c *command.Call) { held = c }), new(owner)
	for phase := range 30 {
		o.start(w, "k", time.Second)
		for period := range 4 {
			o.reviews = 0
			if w.pass(router.ReviewPeriod); o.reviews == 0 {
				t.Fatalf("there was no review in period %d", period)
			}
		}
		done(held)
		o.reviews = 0
		if w.pass(time.Duration(phase) * time.Millisecond); o.reviews > 0 {
			t.Fatal("a call was reviewed after its end")
		}
	}
}

func TestAFirstCopyGoesByTheNewestRange(t *testing.T) {
	w, random := newWorld(router.Config{}, script(command.Done)), rand.New(rand.NewPCG(3, 4))
	letter := func() string { return string(rune('a' + random.IntN(26))) }
	for i := range 300 {
		// Each range has a node to itself. Some are older than those that they overlap.
		w.Learn(span(keyspace.RangeID(10+i), uint64(2+i+random.IntN(5)), letter(), letter(), keyspace.NodeID(10+i)))
		for range random.IntN(60) {
			o := w.submit(letter(), command.Get)
			w.wantPath(t, w.Locate(&o.Request).Members[0].Node)
		}
	}
}
