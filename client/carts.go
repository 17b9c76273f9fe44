package client

import (
	"context"
	"iter"
	"strings"
	"time"

	"github.com/larchkv/larch/internal/base/command"
)

// MaxCartLines is the most lines that a cart or a StockAdjust may have.
const MaxCartLines = command.MaxCartLines

// Line is a quantity of one product. Lines with the same key are added up.
type Line struct {
	Key      string
	Quantity int64
}

// CartState is how far a cart has got.
type CartState uint8

// A cart is open at first, and then ends once.
const (
	CartUnknown   = CartState(command.NoCart) // there is no such cart, or it has been forgotten
	CartOpen      = CartState(command.CartOpen)
	CartCommitted = CartState(command.CartCommitted)
	CartReleased  = CartState(command.CartReleased)
	CartExpired   = CartState(command.CartExpired)
)

// String returns a word such as "OPEN".
func (s CartState) String() string {
	if s == CartUnknown || s > CartExpired {
		return "UNKNOWN"
	}
	return command.CartState(s).String()
}

// CartRecord is what the cluster knows of a cart.
type CartRecord struct {
	State     CartState
	Version   int64 // in force, or zero if none was granted
	LastTried int64 // the highest version that has been granted or refused
	Left      time.Duration
	Lines     []Line // in key order: what an open cart holds, or what its commit sold
}

// CartReserve makes a cart hold exactly these lines for at least ttl, all or none. The name is 1 to 128 bytes, belongs
// to the whole cluster, and must begin with the token's prefix.
//
// Versions count up from 1. A higher one replaces the cart's lines, and if it is refused the old lines stand. A repeat
// gets its first answer, or ErrConflict if it differs, and a lower version gets ErrMismatch. After ErrInsufficient,
// Error.Shortages names the short lines. A cart that has ended answers ErrCommitted, ErrReleased or ErrExpired.
//
// Like every command on a cart, it is safe to repeat after ErrUnknown, and the cluster finishes it whoever crashes.
func (c *Client) CartReserve(ctx context.Context, name string, version int64, ttl time.Duration, lines ...Line) error {
	_, err := c.Do(ctx, CartReserve(name, version, ttl, lines...))
	return err
}

// CartExtend makes an open cart last at least ttl from now. It is refused with ErrNoHold, or with the cart's ending.
func (c *Client) CartExtend(ctx context.Context, name string, ttl time.Duration) error {
	_, err := c.Do(ctx, CartExtend(name, ttl))
	return err
}

// CartCommit ends a cart by selling all that it holds. Given lines, it sells just those and releases the rest. It is
// refused with ErrMismatch unless that version is in force and holds enough; with ErrReleased or ErrExpired; and with
// ErrConflict after another commit. ErrNoHold does not show that nothing was sold, since carts are forgotten in time.
func (c *Client) CartCommit(ctx context.Context, name string, version int64, lines ...Line) error {
	_, err := c.insist(ctx, CartCommit(name, version, lines...))
	return err
}

// CartSell sells some of a cart, as for a part shipment. The rest stays held under version, which must be higher than
// any before it. It is refused with ErrMismatch if the cart holds too few, with ErrConflict if the version had other
// arguments, with ErrNoHold, or with the cart's ending.
func (c *Client) CartSell(ctx context.Context, name string, version int64, lines ...Line) error {
	_, err := c.insist(ctx, CartSell(name, version, lines...))
	return err
}

// CartRelease gives a cart up, also one that has expired or has not yet arrived. It is refused with ErrCommitted.
func (c *Client) CartRelease(ctx context.Context, name string) error {
	_, err := c.insist(ctx, CartRelease(name))
	return err
}

// CartGet reads a cart. Its State is CartUnknown if there is none.
func (c *Client) CartGet(ctx context.Context, name string) (CartRecord, error) {
	res, err := c.Do(ctx, CartGet(name))
	if !res.Found {
		return CartRecord{}, err
	}
	return *res.Cart, nil
}

// OpenCart is a cart that has not ended.
type OpenCart struct {
	Name    string
	Version int64 // in force, or zero if none was granted
	Left    time.Duration
}

// CartList yields the open carts whose names are from start up to, but not including, end, in order.
// Its bounds, its limit and its errors are as for Scan. Like CartGet, it waits for a cart that is being changed.
func (c *Client) CartList(ctx context.Context, start, end string, limit int) iter.Seq2[OpenCart, error] {
	return list(ctx, c, Op{start, command.Command{Op: command.CartScan, End: end}}, limit, func(it command.Item) OpenCart {
		return OpenCart{Name: strings.Clone(it.Key), Version: it.N, Left: time.Duration(it.M) * time.Millisecond}
	})
}

// StockAdjust adds each line's Quantity, which may be negative, to its count on hand: all or none, and once for each
// name. Names are as for carts, and must differ from theirs. It is refused with ErrInsufficient or ErrConflict, or
// with ErrExpired if a key could not be reached for a minute.
func (c *Client) StockAdjust(ctx context.Context, name string, deltas ...Line) error {
	_, err := c.Do(ctx, StockAdjust(name, deltas...))
	return err
}

// CartReserve fills nothing.
func CartReserve(name string, version int64, ttl time.Duration, lines ...Line) Op {
	return Op{name, command.Command{Op: command.CartReserve, N: version, M: ttlMillis(ttl), Value: encodeLines(lines)}}
}

// CartExtend fills nothing.
func CartExtend(name string, ttl time.Duration) Op {
	return Op{name, command.Command{Op: command.CartExtend, M: ttlMillis(ttl)}}
}

// CartCommit fills nothing.
func CartCommit(name string, version int64, lines ...Line) Op {
	return Op{name, command.Command{Op: command.CartCommit, N: version, Value: encodeLines(lines)}}
}

// CartSell fills nothing.
func CartSell(name string, version int64, lines ...Line) Op {
	return Op{name, command.Command{Op: command.CartSell, N: version, Value: encodeLines(lines)}}
}

// CartRelease fills nothing.
func CartRelease(name string) Op { return Op{name, command.Command{Op: command.CartRelease}} }

// CartGet fills Found and Cart.
func CartGet(name string) Op { return Op{name, command.Command{Op: command.CartGet}} }

// StockAdjust fills nothing.
func StockAdjust(name string, deltas ...Line) Op {
	return Op{name, command.Command{Op: command.StockAdjust, Value: encodeLines(deltas)}}
}

// encodeLines stops at one line too many, for which the command is refused.
func encodeLines(lines []Line) string {
	encoded := make([]byte, 0, 512) // on the stack, and enough for most carts
	for _, l := range lines[:min(len(lines), MaxCartLines+1)] {
		encoded = command.AppendLines(encoded, command.Line(l))
	}
	return string(encoded)
}

func cartRecordOf(res *command.Result) *CartRecord {
	cart := res.Cart()
	record := &CartRecord{
		State: CartState(cart.State), Version: cart.Version, LastTried: cart.LastTried,
		Left: time.Duration(cart.MillisLeft) * time.Millisecond, Lines: make([]Line, len(cart.Lines)),
	}
	for i, l := range cart.Lines {
		record.Lines[i] = Line{strings.Clone(l.Key), l.Quantity}
	}
	return record
}
