package scenario

import (
	"fmt"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/storage/calendar"
)

func init() { verbs["visit-quiet-products"] = (*story).visitQuietProducts }

// visitQuietProducts gives each of many products a brief hold, a long one, and some that lapse once the brief one has
// been forgotten. A caller cannot know the range's clock, so the products' first writes after that are spread evenly
// over the time in which those holds lapse.
func (s *story) visitQuietProducts(l line) string {
	const lapsingHolds, longQuantity = 6, 100
	const briefTTL = 15 * time.Second // too long for the leader to attend to without a survey
	idle := briefTTL + ticks.Founding(s.Config.Host.IDWindow).Retention() + 3*time.Second
	firstVisit, visitsTake := idle+2*calendar.Grain, 3*calendar.Grain // the ttls are padded and rounded up
	hold := func(id string, quantity int64, ttl time.Duration) command.Command {
		return command.Command{Op: command.Reserve, ID: id, N: quantity, M: ttl.Milliseconds()}
	}
	opening := []command.Command{
		{Op: command.StockAdd, ID: "delivery", N: 1000},
		hold("brief", 1, briefTTL), hold("long", longQuantity, time.Hour),
	}
	for i := range lapsingHolds {
		opening = append(opening, hold(fmt.Sprint("lapsing", i), 2, idle+time.Duration(i)*calendar.Grain))
	}

	products, read, right := arg(l, "count", 1), 0, 0
	for i := range products {
		sendAfter := func(d time.Duration, done command.CallerFunc, commands ...command.Command) {
			request := command.Request{Key: fmt.Sprint("quiet", i), Commands: commands}
			s.After(d, func() { s.client.Submit([]*command.Call{{Request: request, Caller: done}}) })
		}
		written := func(c *command.Call) {
			if c.Status != command.Done {
				s.Failf("a write to %s ended %v", c.Key, c.Status)
			}
		}
		sendAfter(0, written, opening...)
		visitAt := firstVisit + visitsTake*time.Duration(i)/time.Duration(products)
		sendAfter(visitAt, written, command.Command{Op: command.StockAdd, ID: "visit", N: 1})
		sendAfter(idle+3*time.Second, func(c *command.Call) {
			if read++; c.Status == command.Done && c.Results[0].Held == longQuantity {
				right++
			}
		}, command.Command{Op: command.StockGet})
	}
	s.Require("every product is read", idle+limit, func() bool { return read == products })
	return fmt.Sprintf("%d of %d have their long hold and no other", right, products)
}
