package cartdriver

import (
	"slices"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/harness/sim/world"
	"github.com/larchkv/larch/internal/statemachine/carts"
	"github.com/larchkv/larch/internal/statemachine/rules"
)

// stores is one cart's record, its keys, and the router that takes commands to them all.
type stores struct {
	t           *testing.T
	world       *world.World
	driver      *Driver
	record      carts.Record
	now         command.LogicalTime
	counts      map[string]int64
	deaf        string // a key whose reads get no answer
	asked, read []string
	noted       func() // is called when the record has taken a note, before the driver hears of that
}

func newStores(t *testing.T, counts map[string]int64) *stores {
	s := &stores{t: t, world: world.New(1, nil), counts: counts, deaf: "e"}
	rt := s.world.Spawn(0)
	s.driver = New(Config{Runtime: rt, Workers: rt.Pool("driver", 1), Router: s, MaxBytes: 1 << 20, RoundTrip: near})
	s.driver.Lead(1, func(_ carts.Scope, done func(carts.Survey)) { done(carts.Survey{}) })
	return s
}

// source begins a version of the cart that wants one unit from the keys a to g, and keeps two on each.
func (s *stores) source(version int64) {
	line := command.SourceLine{Quantity: 1, Min: 1, Keep: 2, Keys: []string{"a", "b", "c", "d", "e", "f", "g"}}
	order := command.Command{Op: command.CartSource, N: version, M: 60_000, Value: string(command.AppendSourceLines(nil, line))}
	request, _ := carts.NewRequest(&order, nil)
	s.record.Run(&request, s.moment())
}

func (s *stores) Locate(*command.Request) *keyspace.Descriptor { return nil }

func (s *stores) Submit(calls []*command.Call) {
	for _, c := range calls {
		if delay := 20 * time.Millisecond; c.Commands[0].Op != command.StockGet {
			s.driver.cfg.Runtime.After(delay, func() { s.write(c) })
		} else if s.read = append(s.read, c.Key); c.Key != s.deaf {
			c.Results = append(c.Results, command.Result{N: s.counts[c.Key]})
			s.driver.cfg.Runtime.After(delay/2, func() { c.Finish(command.Done) })
		}
	}
}

func (s *stores) moment() carts.Moment {
	s.now++
	return carts.Moment{Time: s.now, Format: formats.V11}
}

func (s *stores) write(c *command.Call) {
	defer c.Finish(command.Done)
	if c.Commands[0].Op == command.CartNote {
		note, err := carts.DecodeNote(c.Commands[0].Value)
		if err != nil {
			s.t.Fatal(err)
		}
		s.record.Take(&note, s.moment())
		if s.noted != nil {
			s.noted()
		}
		s.report()
		return
	}
	write, _ := carts.DecodeWrite(c.Commands[0].Value)
	shelf := carts.Shelf{Row: rules.Row{Kind: rules.Stock, Count: s.counts[c.Key]}}
	reply := shelf.Take(write)
	reply.Time, s.asked = s.moment().Time, append(s.asked, c.Key)
	c.Results = append(c.Results, reply.Result())
}

func (s *stores) report() {
	update := carts.Update{Record: string(s.record.Append(nil, "cart", formats.V11))}
	update.Key = "cart"
	s.driver.Update(1, []carts.Update{update}, carts.Tally{})
}

func TestASourcingReadsItsLaterKeysOnceAndWaitsForNoRead(t *testing.T) {
	for _, c := range []struct {
		name        string
		counts      map[string]int64
		asked, read []string
	}{
		{"the first key has it", map[string]int64{"a": 9}, []string{"a"}, nil},
		{"the last key has it", map[string]int64{"c": 2, "g": 9}, []string{"a", "b", "e", "g"}, []string{"c", "d", "e", "f", "g"}},
	} {
		s := newStores(t, c.counts)
		s.source(1)
		s.report()
		s.world.Run(time.Second)
		if !slices.Equal(s.asked, c.asked) || !slices.Equal(s.read, c.read) || s.record.Held(c.asked[len(c.asked)-1]) != 1 {
			t.Errorf("%s: the keys %v were asked, and %v read, which left %+v", c.name, s.asked, s.read, s.record)
		}
	}
}

func TestAKeyThatWasEmptyForOneVersionIsNotPassedOverByTheNext(t *testing.T) {
	s := newStores(t, map[string]int64{})
	s.noted = func() {
		if s.record.Settled() { // the second version comes in the same batch, so the driver never sees the cart at rest
			s.noted, s.counts["d"] = nil, 9
			s.source(2)
		}
	}
	s.source(1)
	s.report()
	s.world.Run(time.Second)
	if s.record.Held("d") != 1 {
		t.Errorf("the keys %v were asked, and %v read, which left %+v", s.asked, s.read, s.record)
	}
}
