package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/ticks"
)

// The last release named a cart after one of its keys, which showed that key to the readers of the others. A cart that
// it refused or released before any line was held is stored only under that name, and must still bar its repeats.

// preferFormerName gives a cart the Name that the last release would have, if a record is stored under that.
// It returns the stamp for the reserve that follows, or zero if it was so quick that a new one will do.
func (c *Client) preferFormerName(ctx context.Context, cart *Cart) (ticks.Tick, error) {
	former := Cart{Name: cart.formerName()}
	if isMadeUp(cart.Hold) || former.Name == cart.Name {
		return 0, nil
	}
	heard, began := c.time.Ticks.Reading(), c.runtime.Now()
	record, err := c.CartGet(ctx, former.Name)
	if record.State != CartUnknown {
		cart.Name = former.Name
	}
	switch took, now := c.runtime.Now()-began, c.time.Ticks.Reading(); {
	case took >= min(heard.Window, now.Window):
		return 0, &Error{Op: "reserve", Key: cart.Name, ID: cart.Hold, Err: ErrStale}
	case now.Now > heard.Now.Add(heard.Tolerance()):
		return heard.Now, err
	}
	return 0, err
}

// formerName returns the key that the hold draws, and then the hold.
func (cart Cart) formerName() string {
	seed, suffix := xxh3.HashString(cart.Hold), command.HoldMark+command.HoldInName(cart.Hold)
	key := slices.MinFunc(cart.keys(), func(a, b string) int {
		return cmp.Compare(xxh3.HashStringSeed(a, seed), xxh3.HashStringSeed(b, seed))
	})
	if room := command.MaxCartNameBytes - len(suffix); len(key) > room {
		digest := fmt.Sprintf("%016x", xxh3.HashString(key))
		key = key[:room-len(digest)] + digest
	}
	return key + suffix
}
