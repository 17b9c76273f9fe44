package router_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/routing/router"
)

// glanced is router.Reads.
type glanced struct {
	t        *testing.T
	keys     []string
	counts   map[string]int64
	finished bool
}

func (g *glanced) Len() int         { return len(g.keys) }
func (g *glanced) Key(i int) string { return g.keys[i] }

func (g *glanced) Take(i int, res *command.Result) {
	if g.counts[g.keys[i]] = res.N; g.finished {
		g.t.Errorf("%s was answered after the glance had ended", g.keys[i])
	}
}

func (g *glanced) Finish() {
	if g.finished {
		g.t.Error("the glance has ended twice")
	}
	g.finished = true
}

func (g *glanced) want(keys ...string) {
	g.t.Helper()
	if got := slices.Sorted(maps.Keys(g.counts)); !g.finished || !slices.Equal(got, keys) {
		g.t.Fatalf("finished: %v, with answers for %v; want %v", g.finished, got, keys)
	}
	for key, count := range g.counts {
		if count != int64(key[0]) {
			g.t.Errorf("%s has the answer of %c", key, rune(count))
		}
	}
}

var glanceToken = command.Credential{Record: "token", Epoch: 1}

func (w *world) glance(t *testing.T, keys ...string) *glanced {
	g := &glanced{t: t, keys: keys, counts: map[string]int64{}}
	w.copies = nil
	w.Glance(g, glanceToken)
	return g
}

func answerWithKey(_ keyspace.NodeID, c *command.Call) {
	c.Results = append(c.Results, command.Result{N: int64(c.Key[0])})
	c.Finish(command.Done)
}

// newGlanceWorld has the keys a, b and c at the nodes 1, 2 and 3. Only the first two have served a call.
func newGlanceWorld(t *testing.T) *world {
	w := newWorld(router.Config{Self: 1}, answerWithKey)
	w.Learn(span(3, 2, "", "b", 1))
	w.Learn(span(4, 2, "b", "c", 2))
	w.Learn(span(5, 2, "c", "", 3))
	w.submit("a", command.StockGet).want(t, command.Done)
	w.submit("b", command.StockGet).want(t, command.Done)
	return w
}

func TestAGlanceAsksOnlyKnownLeadersAndItsOwnNodeLast(t *testing.T) {
	w := newGlanceWorld(t)
	w.glance(t, "a1", "c1", "b1", "a2").want("a1", "a2", "b1")
	for _, sent := range w.copies {
		if sent.Credential != glanceToken {
			t.Errorf("the read of %s went without its token", sent.Key)
		}
	}
	w.wantPath(t, 2, 1, 1)
	w.glance(t, "c1").want()
}

func TestAGlanceLeavesARefusedReadToItsCaller(t *testing.T) {
	for _, refusal := range []command.Status{command.Redirect, command.Overloaded, command.Unauthenticated} {
		w := newGlanceWorld(t)
		w.serve = func(node keyspace.NodeID, c *command.Call) {
			if node == 2 {
				c.Finish(refusal)
			} else {
				answerWithKey(node, c)
			}
		}
		w.glance(t, "a", "b").want("a")
		w.pass(time.Second)
		w.wantPath(t, 2, 1)
	}
}

func TestASilentNodeDelaysOnlyOneGlance(t *testing.T) {
	w := newGlanceWorld(t)
	var held []*command.Call
	w.serve = func(node keyspace.NodeID, c *command.Call) {
		if node == 2 {
			held = append(held, c)
		} else {
			answerWithKey(node, c)
		}
	}
	first := w.glance(t, "a1", "b1")
	w.pass(100 * time.Millisecond)
	first.want("a1")
	w.glance(t, "b2", "a2").want("a2")

	w.serve = answerWithKey
	w.submit("b", command.StockGet).want(t, command.Done)
	w.glance(t, "a3", "b3").want("a3", "b3")
	if len(held) != 1 || held[0].Key != "b1" {
		t.Fatalf("the link has %d copies, or its copy was used again", len(held))
	}
	answerWithKey(2, held[0])
	first.want("a1")
}
