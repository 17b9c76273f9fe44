// Package command is what callers can ask of Larch and what they are told: the
// commands, their limits, their results, and the one encoding that carries them
// on client streams, between nodes and in the log.
//
// Decoded strings share memory with their input; see package wire.
package command

import (
	"errors"
	"fmt"
	"strings"
)

// Limits on what a command may carry or ask for.
const (
	MaxKeyBytes   = 1 << 10
	MaxValueBytes = 1 << 20
	MaxIDBytes    = 128
	MaxTTLMillis  = maxTTLDays * dayMillis

	// A Scan or Holds stops early, with More set, at either of these.
	MaxPageItems = 10_000
	MaxPageBytes = 1 << 20

	// ItemBytes is what an Item takes in memory besides its strings, with a little to spare.
	ItemBytes = 64
	// MaxItemBytes is a reply size limit that suffices for any value, and for any one Item.
	MaxItemBytes = ItemBytes + MaxKeyBytes + MaxValueBytes + changeBytes
	// changeBytes bounds what an item of an ArchiveSweep has besides a plain value.
	changeBytes = 32
)

const (
	maxTTLDays = 90
	dayMillis  = 24 * 60 * 60 * 1000
)

// Op says what a command does. The numbers are part of the disk and wire formats.
type Op uint8

// Each op lists the fields of Command that it uses, then those of Result that it fills.
//
// A Get, a Scan and a Holds also use M: the reply size limit in bytes, or zero for none. What does not fit is left out; see Result.Needs.
const (
	Get      Op = 1 // → Found, Value
	Exists   Op = 2 // → Found
	Scan     Op = 3 // from the key up to End, at most N → Items, More, Value (the key to go on from)
	StockGet Op = 4 // → N (on hand), Held, Shortfall
	Holds    Op = 5 // after ID, at most N; Value on a later page → Items, More; on a later page a HoldsDigest in Held
	Lookup   Op = 6 // the directory record named by the key → Found, N (epoch), Value, Held (the directory's version)

	StockStatus Op = 7 // ID → N (an IDStatus), Value (the cart that uses the id, if any; see HoldMark)

	// LoadCheck looks at the keys of the rows that a StockLoad with the same Value and End would take.
	// → N (rows taken), Value (see RowMissing), Held (the range's Meta.LostIn), Shortfall (the number of its format)
	LoadCheck Op = 15

	Set  Op = 16 // Value, If, Expect → Found (the value was stored)
	Del  Op = 17 // → Found
	Incr Op = 18 // by N → N

	// A refusal of these with Insufficient has N (available).
	StockAdd Op = 32 // ID, N (delta), Force, If, M (see IfNotRecounted) → N (on hand)
	StockSet Op = 33 // ID, N (count), If, M (expected count), Force → with Mismatch, N (count found less M, or zero)
	Reserve  Op = 34 // ID (hold), N (quantity), M (ttl in ms) → N (available)
	Commit   Op = 35 // ID (hold)
	Release  Op = 36 // ID (hold)

	// StockLoad is a StockSet of each row in Value, whose keys ascend from the request's key to End.
	// It takes the rows up to the end of that key's range.
	// ID, If, M, Force → N (rows taken), Value (see RowCode and RowShort).
	// With IfInTime, M is a deadline, which is a tick. The id is remembered until then, and later the load is Expired.
	// N is FirstLoad, QuietLoad, KnownLoad or zero. From format 11, the counts of a forced load may be negative.
	StockLoad Op = 37

	Extend   Op = 38 // ID (hold), M (ttl in ms)
	StockDel Op = 39 // ID

	// Publish stores Value as the directory record named by the key, at epoch N.
	// Repeating it is harmless. If another value has that epoch or a later one,
	// it is refused with Mismatch → N (epoch), Value. If ID names a record
	// whose value is not Expect, it is refused with Conflict.
	// With Force it deletes the record instead, and no cache is told.
	Publish Op = 48
)

// laterReads is the first of the numbers for reads that found no room below Set.
const laterReads Op = 96

// Writes reports whether the op goes through the log.
func (o Op) Writes() bool { return o >= Set && o < laterReads }

// Brief reports whether the op is a read whose answer takes only a few bytes.
func (o Op) Brief() bool { return o == Exists || o == StockGet }

// Bulky reports whether the op is a read whose answer may be large.
func (o Op) Bulky() bool { return o.GetsValue() || o.Lists() || o == CartList }

// GetsValue reports whether the op is a Bulky read whose answer is one Value, which comes whole or not at all.
func (o Op) GetsValue() bool { return o == Get || o == CartGet }

// HasRows reports whether the op's Value is the rows of a load, whose keys ascend from the request's key to End.
func (o Op) HasRows() bool { return o == StockLoad || o == LoadCheck }

// Plain reports whether the op writes a plain value, and so has no id from its caller.
func (o Op) Plain() bool { return o >= Set && o < StockAdd }

// Stock reports whether the op writes stock, and so has an id or a hold from its caller.
func (o Op) Stock() bool { return o >= StockAdd && o < Publish }

// OnHold reports whether the op acts on a hold that a Reserve made. Any other stock op brings an id of its own.
func (o Op) OnHold() bool { return o == Commit || o == Release || o == Extend }

// Grows reports whether the op is a write that neither frees space nor leads to the end of a hold.
func (o Op) Grows() bool {
	if o.Cart() || o.Internal() { // what a cart has begun must be finished, even on a full disk
		return o.Reserves() || o == StockAdjust
	}
	return o.Writes() && o != Del && o != StockDel && !o.OnHold()
}

// Alone reports whether the op needs more than its key's row, and so has a request to itself.
func (o Op) Alone() bool {
	switch o {
	case Scan, CartScan, Holds, StockStatus, StockLoad, LoadCheck, StockHistory, FeedSweep, ScanAt:
		return true
	}
	return o.System() || o.Cart() || o.Internal()
}

// Urgent reports whether the op ends or prolongs something that is held, or is the cluster's own.
func (o Op) Urgent() bool {
	switch o {
	case CartExtend, CartCommit, CartSell, CartRelease, CartAbandon:
		return true
	}
	return o.OnHold() || o.System() || o.Internal()
}

// System reports whether the op addresses the directory. Only nodes may send those.
func (o Op) System() bool { return o == Lookup || o == Publish }

// Condition guards a write.
type Condition uint8

// A stock-take knows only Always and IfEqual.
const (
	Always Condition = iota
	IfAbsent
	IfPresent
	IfEqual
	IfInTime // only for a load
	// IfNotRecounted is only for a StockAdd, whose M is a logical time. The add is refused with Mismatch if the key may
	// have been counted, imported or deleted after that time. Neither the condition nor that refusal is remembered.
	IfNotRecounted
)

// Command is one operation on a request's key. See Op for the meaning of its fields.
type Command struct {
	Op     Op
	If     Condition
	Force  bool // the change has already happened in the shop, so it is never Insufficient
	N, M   int64
	ID     string
	Value  string
	Expect string
	End    string
}

// Texts returns all of c's strings.
func (c *Command) Texts() [4]*string { return [...]*string{&c.ID, &c.Value, &c.Expect, &c.End} }

// Fits reports whether an answer of that size is within a Bulky read's reply size limit.
func (c *Command) Fits(bytes int) bool { return c.M <= 0 || int64(bytes) <= c.M }

// Validate says what is wrong with c as a command on key, in words for the caller.
func (c *Command) Validate(key string) error {
	isBadKey := len(key) > MaxKeyBytes+1 || !c.Op.Spans() && (key == "" || len(key) > MaxKeyBytes)
	if isBadKey && !c.Op.Cart() { // validateCart judges a cart's name
		return fmt.Errorf("a key must be 1 to %d bytes long, not %d", MaxKeyBytes, len(key))
	}
	if len(c.Value) > MaxValueBytes || len(c.Expect) > MaxValueBytes {
		return fmt.Errorf("a value may be at most %d bytes long", MaxValueBytes)
	}
	if needsID := c.Op.Stock() || c.Op == StockStatus || c.Op == CartAbandon; needsID || c.ID != "" {
		if err := ValidateID(c.ID); err != nil {
			return err
		}
	}
	if name := c.newName(key); isKeyword(name) {
		return fmt.Errorf("%q is a keyword, and cannot be an id; give each change an id of its own", strings.ToUpper(name))
	}
	if len(c.End) > MaxKeyBytes+1 {
		return fmt.Errorf("the end of a range may be at most %d bytes long", MaxKeyBytes)
	}
	return c.validateArguments(key)
}

// ValidateID says what is wrong with the length of an id or a hold.
func ValidateID(id string) error {
	if id == "" || len(id) > MaxIDBytes {
		return fmt.Errorf("an id or hold must be 1 to %d bytes long, not %d", MaxIDBytes, len(id))
	}
	return nil
}

// newName returns the id or name by which repeats of c are known, if it is c that brings that into use.
func (c *Command) newName(key string) string {
	if c.Op == CartReserve && HoldOf(key) != "" {
		return HoldOf(key)
	}
	switch {
	case c.Op.Reserves(), c.Op == StockAdjust:
		return key
	case c.Op.Stock() && !c.Op.OnHold():
		return c.ID
	}
	return ""
}

// isKeyword reports whether a name is one of the words that may follow an id. A till that forgot its own id would
// otherwise have all its sales but the first taken for repeats.
func isKeyword(name string) bool {
	const force, ifEqual = "FORCE", "IFEQ"
	return len(name) <= len(force) && (strings.EqualFold(name, force) || strings.EqualFold(name, ifEqual))
}

func (c *Command) validateArguments(key string) error {
	isGuardedAdd := c.Op == StockAdd && c.If == IfNotRecounted && 0 <= c.M && c.M <= maxLogicalTime
	takesConditions := c.Op == Set || c.Op == StockSet || c.Op == StockLoad
	if c.If != Always && !takesConditions && !isGuardedAdd {
		return errors.New("only a set or a stock-take can have a condition")
	}
	if c.Force && c.Op != StockAdd && c.Op != StockSet && c.Op != StockLoad && c.Op != Publish {
		return errors.New("only an add or a stock-take can be forced")
	}
	switch c.Op {
	case Get, Exists, StockGet, StockStatus, Lookup, Del, Incr, StockAdd, StockDel, Commit, Release, Publish:
	case Scan, CartScan, Holds:
		if c.N < 1 {
			return errors.New("the limit must be at least 1")
		}
	case StockHistory, FeedSweep, ArchiveSweep, ScanAt, CartsUnderWay:
		return c.validateSweep(key)
	case Set:
		if c.If > IfEqual {
			return errors.New("the condition must be NX, XX or IFEQ")
		}
		return c.validateImportRecord(key)
	case LoadCheck:
		return c.validateLoad(key)
	case StockSet, StockLoad:
		if c.N < 0 {
			return errors.New("the count must not be negative")
		}
		if c.If != Always && c.If != IfEqual && (c.If != IfInTime || c.Op != StockLoad) {
			return errors.New("the only condition on a stock-take is IFEQ")
		}
		if c.Op == StockLoad {
			return c.validateLoad(key)
		}
	case Reserve, Extend:
		if c.Op == Reserve && c.N < 1 {
			return errors.New("the quantity must be at least 1")
		}
		return validateTTL(c.M)
	default:
		if c.Op.Cart() {
			return c.validateCart(key)
		}
		if c.Op == CartMend {
			return validateMend(key, c.Value)
		}
		if !c.Op.Internal() {
			return fmt.Errorf("%s %d: the client may be newer than this node", unknownOp, c.Op)
		}
	}
	return nil
}

// unknownOp begins every release's refusal of an op that it lacks.
const unknownOp = "unknown operation"

// ExplainInvalid returns what to tell the caller of a command that this build finds valid, given the reason for which a
// leader has found it Invalid. A leader that lacks CartScan finds fault with an empty start before it looks at the op.
func (c *Command) ExplainInvalid(reason string) string {
	if strings.HasPrefix(reason, unknownOp) || c.Op == CartScan {
		return "the leader of its range runs an earlier release, which lacks this command; finish the upgrade first"
	}
	return reason
}

// validateTTL names the unit, since a ttl that is too long was most likely given in nanoseconds.
func validateTTL(millis int64) error {
	if millis < 1 || millis > MaxTTLMillis {
		return fmt.Errorf("the ttl must be 1 to %d milliseconds (%d days), not %d", int64(MaxTTLMillis), maxTTLDays, millis)
	}
	return nil
}

// Code is a command's definite answer. The numbers are part of the disk and wire formats.
type Code uint8

// Every code but OK is a refusal: the command changed no count and no value.
const (
	OK Code = iota
	Insufficient
	Mismatch
	Conflict
	Expired
	Released
	Committed
	NoHold
	WrongType
	NotInteger
	Overflow
	// NoSpace is no answer. It is the status DiskFull for one command of several; see Reply.StatusOf.
	NoSpace
	// Trimmed refuses a sweep of a history that lacks some of the changes asked for.
	Trimmed

	// Format 11 adds these two. Callers are told of them as of the Status that has the same word.

	// Lost is the last answer of a cart whose record a recovery may have set back. An earlier copy may have been applied.
	Lost
	// Undecided refuses to create a plain value where an adjustment may be about to create a stock record.
	Undecided
)

var codeTexts = [...]struct{ word, advice string }{
	OK:           {"OK", ""},
	Insufficient: {"INSUFFICIENT", "not enough stock that is not already held"},
	Mismatch:     {"MISMATCH", "the count is not the one expected; read it again"},
	Conflict:     {"CONFLICT", "this id was used with other arguments; choose a new id"},
	Expired:      {"EXPIRED", "the hold ran out; reserve again under a new hold"},
	Released:     {"RELEASED", "the hold was released; reserve again under a new hold"},
	Committed:    {"COMMITTED", "the hold was already sold"},
	NoHold:       {"NOHOLD", "no such hold on this key"},
	WrongType:    {"WRONGTYPE", "the key holds the other kind of value; stock needs the stock commands, such as STOCK.GET and STOCK.MGET"},
	NotInteger:   {"ERR", "value is not an integer or out of range"},
	Overflow:     {"ERR", "increment or decrement would overflow"},
	NoSpace:      {"TRYAGAIN", "the range's disks are full"},
	Trimmed:      {"TRIMMED", "events after this cursor are gone; start a new feed, and read the counts afresh"},
	Lost: {"STALE", "larch recover may have lost writes of this cart or adjustment, so this may have been applied, " +
		"in whole or in part; do not retry, and see in STOCK.HISTORY of its keys what was sold"},
	Undecided: {"TRYAGAIN", "a transfer that is under way may make this key a stock record"},
}

// String returns the word by which the Redis port reports c.
func (c Code) String() string { return codeTexts[c].word }

// Advice explains a refusal to a person.
func (c Code) Advice() string { return codeTexts[c].advice }

// Result is the answer to one command. See Op for the meaning of its fields.
type Result struct {
	Code      Code
	Found     bool
	More      bool
	N, Held   int64
	Shortfall int64
	Value     string
	Items     []Item
}

// Needs returns the size of the value or the item that exceeded a Bulky read's limit, or zero.
func (res *Result) Needs() int {
	if res.More {
		return int(res.N)
	}
	return 0
}

// Size returns the memory that res takes besides itself.
func (res *Result) Size() int {
	n := len(res.Value)
	for i := range res.Items {
		n += res.Items[i].Size()
	}
	return n
}

// Item is a row of a Scan, or a hold of a Holds.
type Item struct {
	Key   string // or the hold's id
	Stock bool   // a stock record rather than a plain Value
	Value string
	N     int64 // on hand, or the hold's quantity
	M     int64 // held, or the milliseconds that the hold has left

	Shortfall int64 // of a stock record
}

// Size returns the memory that it takes.
func (it *Item) Size() int { return ItemBytes + len(it.Key) + len(it.Value) }
