package command

import (
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"
	"strings"

	"github.com/larchkv/larch/internal/base/wire"
)

// Limits on a cart, and on a StockAdjust.
const (
	MaxCartNameBytes = 128
	MaxCartLines     = 256 // as the caller gives them, before the lines of one key are added up
)

// EndsWithCart is the time left that a listing of holds shows for a cart's line, which it lists under the cart's name.
const EndsWithCart = -1

// The commands on carts. Each travels alone in a request whose key is the cart's name, and is safe to repeat.
// A name does not collide with a row that has the same key, but carts and adjustments share their names.
//
// Lines are in Value: see AppendLines. After Insufficient, Result.Shortages names the short lines.
const (
	CartGet Op = 12 // M (reply size limit, as for a Get) → Found, Value, Items (see Result.Cart)

	CartReserve Op = 64 // N (version), M (ttl in ms), Value (all the lines; none empties the cart)
	CartExtend  Op = 65 // M (ttl in ms)
	CartCommit  Op = 66 // N (the version in force), Value (the lines to sell; none sells all), End (see IsInquiry)
	CartSell    Op = 67 // N (a new version), Value (the lines to sell)
	CartRelease Op = 68
	StockAdjust Op = 69 // Value (lines whose quantities are deltas)

	// CartAbandon says that the caller of a CartReserve has given up waiting for it. Both have in ID a claim, which is new
	// for each such call. It releases the cart unless another caller may have been told that it has it.
	// Only format 10 has it.
	CartAbandon Op = 70

	// CartSource is a CartReserve whose keys Larch chooses. It is new in format 11.
	// N (version), M (ttl in ms), Value (see AppendSourceLines) → Value (see Result.Allocation)
	CartSource Op = 71
)

// CartScan lists the open carts whose names are from the key up to End, and is paged like a Scan. Each of its Items has
// a cart's name, the version in force in N, and the milliseconds left in M.
// The Value of a later page is the Arrival in the result of the one before.
const CartScan Op = 97

// Arrival is the logical time at which a CartScan came to a range. Its pages there await no step of a cart that began
// later. The zero Arrival is none.
type Arrival struct {
	Range uint64 // stands for the range and its epoch, since the keys that a merge brings have another past
	Time  LogicalTime
}

// Arrival returns that of an earlier page of a CartScan, if any.
func (c *Command) Arrival() Arrival {
	in := wire.ReadString(c.Value)
	return Arrival{in.Uint(), LogicalTime(in.Int())}
}

// SetArrival notes it in a page of a CartScan.
func (res *Result) SetArrival(a Arrival) { res.Shortfall, res.Held = int64(a.Range), int64(a.Time) }

// KeepArrival has a CartScan go on with the Arrival of its last page.
func (c *Command) KeepArrival(last *Result) {
	c.Value = string(wire.Int(wire.Uint(nil, uint64(last.Shortfall)), last.Held))
}

// Cart reports whether the op is a caller's command on a cart or an adjustment.
func (o Op) Cart() bool { return o == CartGet || o >= CartReserve && o <= CartSource }

// Reserves reports whether the op replaces the lines of a cart.
func (o Op) Reserves() bool { return o == CartReserve || o == CartSource }

// HasLines reports whether the op carries lines of one key each, as a CartSource does not.
func (o Op) HasLines() bool {
	switch o {
	case CartReserve, CartCommit, CartSell, StockAdjust:
		return true
	}
	return false
}

// Line is a quantity of one stock key. In a StockAdjust the quantity is a delta, and may be negative.
type Line struct {
	Key      string
	Quantity int64
}

// AppendLines adds lines to the Value of a command. They may be in any order, and may repeat a key.
func AppendLines(b []byte, lines ...Line) []byte {
	for _, l := range lines {
		b = AppendLoadRow(b, l.Key, l.Quantity)
	}
	return b
}

// Lines yields the keys and quantities of c's lines as the caller gave them, as far as they are well formed.
func (c *Command) Lines() iter.Seq2[string, int64] { return c.LoadRows() }

// SummedLines returns c's lines in key order, in scratch, with those of one key added up. Lines that cancel
// each other are left out. It fails if a sum does not fit in 64 bits, which Validate rules out.
func (c *Command) SummedLines(scratch []Line) ([]Line, error) {
	lines := scratch[:0]
	for key, quantity := range c.Lines() {
		lines = append(lines, Line{key, quantity})
	}
	slices.SortStableFunc(lines, func(a, b Line) int { return strings.Compare(a.Key, b.Key) })
	summed := lines[:0]
	for i := 0; i < len(lines); {
		sum := Line{Key: lines[i].Key}
		for ; i < len(lines) && lines[i].Key == sum.Key; i++ {
			if exceedsQuantity(sum.Quantity, lines[i].Quantity) {
				return nil, fmt.Errorf("the lines of %q add up to more than a count can hold", strings.Clone(sum.Key))
			}
			sum.Quantity += lines[i].Quantity
		}
		if sum.Quantity != 0 {
			summed = append(summed, sum)
		}
	}
	return summed, nil
}

// exceedsQuantity reports whether the magnitude of a+b is more than the largest count.
func exceedsQuantity(a, b int64) bool {
	if b > 0 {
		return a > math.MaxInt64-b
	}
	return a < -math.MaxInt64-b
}

// validateCart checks a command whose op is Cart.
func (c *Command) validateCart(name string) error {
	versioned := c.Op.HasLines() && c.Op != StockAdjust || c.Op == CartSource
	switch {
	case name == "" || len(name) > MaxCartNameBytes:
		return fmt.Errorf("the name of a cart or an adjustment must be 1 to %d bytes long, not %d",
			MaxCartNameBytes, len(name))
	case versioned && c.N < 1:
		return errors.New("the version of a cart must be at least 1")
	case c.Value == "" && (c.Op == CartSell || c.Op == StockAdjust):
		return errors.New("a part sale or an adjustment needs at least one line")
	case c.Value != "" && !c.Op.HasLines() && c.Op != CartSource:
		return errors.New("this command takes no lines")
	}
	if c.Op.Reserves() || c.Op == CartExtend {
		if err := validateTTL(c.M); err != nil {
			return err
		}
	}
	if c.Op == CartSource {
		return c.validateSourceLines()
	}
	return c.validateLines()
}

func (c *Command) validateLines() error {
	sumMayOverflow := false
	for r, n := wire.ReadString(c.Value), 1; r.More(); n++ {
		key, quantity := r.Text(), r.Int()
		switch {
		case r.Err() != nil:
			return fmt.Errorf("line %d is malformed", n)
		case n > MaxCartLines:
			return fmt.Errorf("a cart or an adjustment may have at most %d lines", MaxCartLines)
		case key == "" || len(key) > MaxKeyBytes:
			return fmt.Errorf("the key of line %d must be 1 to %d bytes long, not %d", n, MaxKeyBytes, len(key))
		case c.Op == StockAdjust && quantity == 0:
			return fmt.Errorf("the delta of line %d must not be zero", n)
		case c.Op != StockAdjust && quantity < 1:
			return fmt.Errorf("the quantity of line %d must be at least 1", n)
		}
		const small = math.MaxInt64 / MaxCartLines
		sumMayOverflow = sumMayOverflow || quantity > small || quantity < -small
	}
	if !sumMayOverflow {
		return nil
	}
	_, err := c.SummedLines(nil)
	return err
}

// Shortage is a line for which there was not enough stock.
type Shortage struct {
	Line      int // the place, from 1, of the caller's first line with the key
	Key       string
	Available int64 // the most that the cart could have had, counting what it holds already
}

// AppendShortage adds a line that was refused to the Value of a result. place is the line's index among the SummedLines,
// so that a repeat which has the same lines in another order can be given the same Value. For a CartSource it is an index
// among the NamedKeys.
func AppendShortage(b []byte, place int, available int64) []byte {
	return wire.Int(wire.Int(b, place), available)
}

// Shortages returns the lines for which c was refused as Insufficient, in the caller's order.
func (res *Result) Shortages(c *Command) []Shortage {
	if res.Code != Insufficient {
		return nil
	}
	return res.refusedLines(c)
}

// refusedLines returns the lines that answered c with the result's code, in the caller's order.
func (res *Result) refusedLines(c *Command) (shortages []Shortage) {
	if c.Op == CartSource {
		return res.refusedSourceLines(c)
	}
	if !c.Op.HasLines() {
		return nil
	}
	summed, _ := c.SummedLines(nil)
	short := map[string]int64{}
	for r := wire.ReadString(res.Value); r.More(); {
		if place, available := r.Int(), r.Int(); place >= 0 && place < int64(len(summed)) {
			short[summed[place].Key] = available
		}
	}
	line := 0
	for key := range c.Lines() {
		line++
		if available, isShort := short[key]; isShort {
			shortages = append(shortages, Shortage{line, key, available})
			delete(short, key)
		}
	}
	return shortages
}

// CartState is how far a cart has got. The numbers are part of the disk and wire formats.
type CartState uint8

// A cart is open at first, and then ends once.
const (
	NoCart CartState = iota
	CartOpen
	CartCommitted
	CartReleased
	CartExpired
)

var cartStateNames = [...]string{"", "OPEN", "COMMITTED", "RELEASED", "EXPIRED"}

// String returns the word by which the Redis port reports s.
func (s CartState) String() string { return cartStateNames[s] }

// Ended reports whether s is one of the three endings.
func (s CartState) Ended() bool { return s > CartOpen }

// ReadCartState decodes the one byte of a CartState.
func ReadCartState(r *wire.Reader) CartState {
	s := CartState(r.Byte())
	if s > CartExpired {
		r.Fail()
		return NoCart
	}
	return s
}

// Cart is what a CartGet finds.
type Cart struct {
	State      CartState
	Version    int64 // in force, or zero if none was granted
	LastTried  int64 // the highest version that has been granted or refused
	MillisLeft int64 // zero once it has ended
	// Lines, in key order, are what an open cart holds or what its commit sold. Any other ending leaves none.
	Lines []Line
}

// Append encodes c, as the Value of a result.
func (c *Cart) Append(b []byte) []byte {
	b = wire.Int(wire.Int(wire.Int(append(b, byte(c.State)), c.Version), c.LastTried), c.MillisLeft)
	return AppendLines(b, c.Lines...)
}

// Cart returns the answer to a CartGet, whose State is NoCart if none was found. Its keys lie in res.Value.
func (res *Result) Cart() Cart {
	r := wire.ReadString(res.Value)
	c := Cart{State: ReadCartState(&r), Version: r.Int(), LastTried: r.Int(), MillisLeft: r.Int()}
	for r.More() {
		c.Lines = append(c.Lines, Line{r.Text(), r.Int()})
	}
	return c
}

// Leftovers says what a commit released. It is empty if that sold all that the cart held, or was not made in format 10.
// Otherwise it has a bit for each line that was sold, in key order, which is set if the cart held more of that key.
type Leftovers string

// LeftoversOf returns the Leftovers of a commit that released something, given which of its lines it sold in part.
func LeftoversOf(inPart []bool) Leftovers {
	bits := make([]byte, len(inPart)/8+1)
	for place, isPart := range inPart {
		if isPart {
			bits[place/8] |= 1 << (place % 8)
		}
	}
	return Leftovers(bits)
}

// Items returns l as the Items of the answer to a CartGet. The last release's client would misread it in the Value.
func (l Leftovers) Items() []Item {
	if l == "" {
		return nil
	}
	return []Item{{Value: strings.Clone(string(l))}}
}
