package client

import (
	"cmp"
	"context"
	"encoding/base64"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/zeebo/xxh3"

	"github.com/larchkv/larch/internal/base/command"
)

// This file names a Cart, and finds it again by its hold and keys. See journal/naming-carts.md.

// Any token that covers a Cart's lines covers its name, and none learns a key outside its prefix from that name.
//
//   - A hold that ReserveCart makes up is itself the name, which the readers of every line see. So it has only what the
//     keys have in common, and ends in madeUpMark and a NewID.
//   - A caller's hold follows one of the keys and command.HoldMark. The cluster then lets each key use it once, and notes
//     on each which cart did. So the hold belongs to its keys, like any other, and each of them leads to the cart. See
//     also command.ShownName. Clients of different releases repeat each other's calls, so this name must never change.
const madeUpMark = command.MadeUpMark

func isMadeUp(hold string) bool {
	mark := strings.LastIndex(hold, madeUpMark)
	if mark < 0 {
		return false
	}
	id, err := base64.RawURLEncoding.Strict().DecodeString(hold[mark+len(madeUpMark):])
	return err == nil && len(id) == idBytes
}

// isDigested reports whether a cart's name has a digest of a caller's hold, in place of the hold itself.
func isDigested(hold string) bool { return !isMadeUp(hold) && command.HoldInName(hold) != hold }

const singleHold = "this is a single hold; end it with Commit or Release"

// hiddenUse returns a key on which the status of a digested hold passes a test, if there is one.
// A cart's line shows its key only the digest, so the cluster would let the cart sell that key a second time.
func (c *Client) hiddenUse(ctx context.Context, cart Cart, test func(status Result) bool) (key string, err error) {
	if !isDigested(cart.Hold) {
		return "", nil
	}
	keys := cart.keys()
	err = c.readAll(ctx, keys, func(key string) Op { return StockStatus(key, cart.Hold) }, func(i int, res Result) {
		if test(res) {
			key = keys[i]
		}
	})
	return key, err
}

// isAnothers reports whether the status of the cart's hold shows that something else has used it.
func (cart Cart) isAnothers(status Result) bool {
	return status.Status != StatusUnknown && status.cart != cart.Name
}

// refuseHiddenLine fails if a hold is that of a cart which the key knows only by a digest. In format 9 the key would
// take its release for that of an unknown hold, and say that it is released.
func (c *Client) refuseHiddenLine(ctx context.Context, key, hold string) error {
	if !isDigested(hold) {
		return nil
	}
	res, err := c.Do(ctx, StockStatus(key, command.HoldInName(hold)))
	if res.Status == StatusHeld || res.Status == StatusCommitted {
		return Cart{Hold: hold}.misused("release", key, releasedWhole)
	}
	return err
}

func isSingleHold(status Result) bool {
	return status.cart == "" && (status.Status == StatusHeld || status.Status == StatusCommitted)
}

// usualName returns the name under which ReserveCart makes a cart with this hold and exactly these keys.
func (cart Cart) usualName() string {
	if isMadeUp(cart.Hold) {
		return cart.Hold
	}
	// The hold draws the key, so that the order of the lines does not matter, and a product that is in every cart does
	// not have every record in its range.
	seed, suffix := xxh3.HashString(cart.Hold), command.HoldMark+command.HoldInName(cart.Hold)
	key := slices.MinFunc(cart.Lines, func(a, b Line) int {
		return cmp.Compare(xxh3.HashStringSeed(a.Key, seed), xxh3.HashStringSeed(b.Key, seed))
	}).Key
	if room := command.MaxCartNameBytes - len(suffix); len(key) > room {
		digest := digestOf(key)
		key = key[:room-len(digest)] + digest
	}
	return key + suffix
}

func digestOf(s string) string { return fmt.Sprintf("%016x", xxh3.HashString(s)) }

// madeUpHold returns a new hold for the cart. A digest follows what its keys have in common, to spread names evenly.
func (cart Cart) madeUpHold() string {
	keys, id := cart.keys(), NewID()
	suffix := digestOf(id) + madeUpMark + id
	common := keys[0][:min(len(keys[0]), command.MaxCartNameBytes-len(suffix))]
	for !strings.HasPrefix(keys[len(keys)-1], common) || splitsCharacter(keys[0], len(common)) {
		common = common[:len(common)-1]
	}
	return common + suffix
}

// splitsCharacter reports whether a key is text, and would no longer be if it were cut to that length.
func splitsCharacter(key string, length int) bool {
	return length < len(key) && !utf8.RuneStart(key[length]) && utf8.ValidString(key)
}

// holdUse is what a cart's keys say of its hold.
type holdUse struct {
	granted  bool     // something is held or sold
	unusedOn []string // the keys that have not heard of it
}

// find gives a cart its Name. It leaves that empty only for a cart that is known to hold nothing: the zero Cart,
// and one that ReserveCart made of no lines. If it had to ask the keys, it returns what askKeys does.
func (c *Client) find(ctx context.Context, cart *Cart) (use holdUse, err error) {
	switch {
	case cart.Name != "", len(cart.Lines) == 0 && (cart.Hold == "" || cart.madeEmpty):
		return use, nil
	case len(cart.Lines) == 0 && !isMadeUp(cart.Hold):
		return use, cart.misused("find cart", "", "a hold belongs to its keys; give the cart's Lines, or its Name")
	}
	if key, err := c.hiddenUse(ctx, *cart, isSingleHold); err != nil || key != "" {
		return use, cmp.Or(err, cart.misused("find cart", key, singleHold))
	}
	cart.Name = cart.usualName()
	return c.askKeys(ctx, cart)
}

// askKeys gives a cart the Name under which its hold is used on its keys, if it is. That need not be its usual name,
// since lines may have been left out.
func (c *Client) askKeys(ctx context.Context, cart *Cart) (use holdUse, err error) {
	if isMadeUp(cart.Hold) {
		return use, nil
	}
	keys, hold := cart.keys(), command.HoldInName(cart.Hold)
	var misuse error
	err = c.readAll(ctx, keys, func(key string) Op { return StockStatus(key, hold) }, func(i int, res Result) {
		switch isInUse := res.Status != StatusReleased && res.Status != StatusExpired; {
		case res.Status == StatusUnknown:
			use.unusedOn = append(use.unusedOn, keys[i])
		case isSingleHold(res):
			misuse = cart.misused("find cart", keys[i], singleHold)
		case res.cart != "" && !use.granted: // a key that was released may lead only to a repeat which was refused
			cart.Name, use.granted = res.cart, isInUse
		case res.cart != "" && res.cart != cart.Name && isInUse:
			misuse = cart.misused("find cart", keys[i], "these lines were reserved as several carts; end each by itself")
		}
	})
	return use, cmp.Or(err, misuse)
}
