package client

import (
	"encoding/base64"
	"encoding/binary"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/larchkv/larch/internal/base/command"
)

// Op is a command for Client.Do or Client.Go. Each function that makes one is
// described at the Client method of the same name, and lists here the fields of
// Result that it fills. An Op may be run again: it keeps its id.
type Op struct {
	key     string
	command command.Command
}

// Result is the answer to an Op.
type Result struct {
	Found  bool
	Value  []byte
	N      int64
	Stock  Stock
	Status Status
	Cart   *CartRecord

	allocation     string // as the cluster sent it; see Allocation
	rowCodes       string
	lostIn, format int32 // see Range
}

// Stock is a key's counts. Always, 0 <= Held <= OnHand.
type Stock struct {
	OnHand, Held int64
	// Shortfall is what forced changes took beyond the units that were available. It is
	// paid off by whatever is released, expires or is delivered, before that can be reserved.
	Shortfall int64
}

// Available is how much can be reserved.
func (s Stock) Available() int64 { return s.OnHand - s.Held }

// Status is what has become of an id or a hold.
type Status uint8

// An id is applied or refused for good. A hold that is not refused is held, and then ends once.
const (
	StatusUnknown   = Status(command.IDUnknown) // it has not arrived, or has been forgotten
	StatusApplied   = Status(command.IDApplied)
	StatusRefused   = Status(command.IDRefused)
	StatusHeld      = Status(command.IDHeld)
	StatusCommitted = Status(command.IDCommitted)
	StatusReleased  = Status(command.IDReleased)
	StatusExpired   = Status(command.IDExpired)
)

// String returns a word such as "HELD".
func (s Status) String() string { return command.IDStatus(s).String() }

// idBytes is how many random bytes a NewID encodes.
const idBytes = 16

// NewID returns an id, or a name for a hold, made of 127 random bits. It begins with a letter, so that no command
// line takes it for a flag.
func NewID() string {
	var random [idBytes]byte
	binary.LittleEndian.PutUint64(random[:], rand.Uint64())
	binary.LittleEndian.PutUint64(random[8:], rand.Uint64())
	random[0] >>= 1
	return base64.RawURLEncoding.EncodeToString(random[:])
}

func orNewID(id string) string {
	if id == "" {
		return NewID()
	}
	return id
}

// ID returns the op's id or hold, which was made for it if none was given.
func (op Op) ID() string { return op.command.ID }

// Force returns a StockAdd, a StockSet or a StockLoad as the record of something that has already happened, such
// as a sale at a till. It is never refused with ErrInsufficient: holds stand, and what is missing is the Shortfall.
func (op Op) Force() Op {
	op.command.Force = true
	return op
}

// UnlessRecounted guards a StockAdd that corrects an earlier count. The add is refused with ErrMismatch if the key may
// have been counted, imported or deleted after a time of the feed, such as an Event's. That refusal does not use up the
// id, so the caller may read on in the feed and try again with a later time.
// From format 11, it is also refused if it was sent before a recovery that may have lost writes of the key.
// From format 10, Found says that the add had been applied already, perhaps by a copy that the client itself resent.
func (op Op) UnlessRecounted(after int64) Op {
	op.command.If, op.command.M = command.IfNotRecounted, after
	return op
}

// StockStatus fills Status.
func StockStatus(key, id string) Op { return Op{key, command.Command{Op: command.StockStatus, ID: id}} }

// StockGet fills Stock.
func StockGet(key string) Op { return Op{key, command.Command{Op: command.StockGet}} }

// StockAdd fills N, with the count on hand.
func StockAdd(key string, delta int64, id string) Op {
	return Op{key, command.Command{Op: command.StockAdd, N: delta, ID: orNewID(id)}}
}

// StockSet fills nothing.
func StockSet(key string, count int64, id string) Op {
	return Op{key, command.Command{Op: command.StockSet, N: count, ID: orNewID(id)}}
}

// StockSetIf fills nothing.
func StockSetIf(key string, count int64, id string, expected int64) Op {
	op := StockSet(key, count, id)
	op.command.If, op.command.M = command.IfEqual, expected
	return op
}

// StockDelete fills nothing.
func StockDelete(key, id string) Op {
	return Op{key, command.Command{Op: command.StockDel, ID: orNewID(id)}}
}

// Reserve fills N, with the count still available.
func Reserve(key, hold string, quantity int64, ttl time.Duration) Op {
	return Op{key, command.Command{Op: command.Reserve, ID: orNewID(hold), N: quantity, M: ttlMillis(ttl)}}
}

// Extend fills nothing.
func Extend(key, hold string, ttl time.Duration) Op {
	return Op{key, command.Command{Op: command.Extend, ID: hold, M: ttlMillis(ttl)}}
}

func ttlMillis(ttl time.Duration) int64 {
	millis := ttl.Milliseconds()
	if ttl%time.Millisecond > 0 {
		millis++ // a hold never expires early
	}
	return millis
}

// Commit fills nothing.
func Commit(key, hold string) Op { return Op{key, command.Command{Op: command.Commit, ID: hold}} }

// Release fills nothing.
func Release(key, hold string) Op { return Op{key, command.Command{Op: command.Release, ID: hold}} }

// Get fills Found and Value.
func Get(key string) Op { return Op{key, command.Command{Op: command.Get}} }

// Exists fills Found.
func Exists(key string) Op { return Op{key, command.Command{Op: command.Exists}} }

// Set fills Found, which is always true.
func Set(key string, value []byte) Op { return SetIf(key, value, Condition{}) }

// SetIf fills Found, with whether the value was stored.
func SetIf(key string, value []byte, c Condition) Op {
	return Op{key, command.Command{Op: command.Set, Value: string(value), If: c.kind, Expect: c.expect}}
}

// Delete fills Found.
func Delete(key string) Op { return Op{key, command.Command{Op: command.Del}} }

// Increment fills N.
func Increment(key string, delta int64) Op {
	return Op{key, command.Command{Op: command.Incr, N: delta}}
}

// Condition guards a SetIf. The zero Condition always holds.
type Condition struct {
	kind   command.Condition
	expect string
}

// IfAbsent holds if the key has no value.
func IfAbsent() Condition { return Condition{kind: command.IfAbsent} }

// IfPresent holds if the key has a value.
func IfPresent() Condition { return Condition{kind: command.IfPresent} }

// IfEqual holds if the key has this value.
func IfEqual(value []byte) Condition { return Condition{command.IfEqual, string(value)} }

// fill sets those fields of a zero Result that an op's answer has.
func (r *Result) fill(op command.Op, res *command.Result) {
	switch {
	case op == command.StockGet:
		r.Stock = Stock{OnHand: res.N, Held: res.Held, Shortfall: res.Shortfall}
	case op == command.StockStatus:
		r.Status = Status(res.N)
	case op == command.CartGet && res.Found:
		r.Found, r.Cart = true, cartRecordOf(res)
	case op == command.CartSource && res.Code == command.OK:
		r.allocation = strings.Clone(res.Value)
	case op == command.StockLoad:
		r.N, r.rowCodes = res.N, strings.Clone(res.Value)
	case op == command.LoadCheck:
		r.N, r.rowCodes, r.lostIn, r.format = res.N, strings.Clone(res.Value), int32(res.Held), int32(res.Shortfall)
	case op == command.Get && res.Found:
		r.Found, r.Value = true, []byte(res.Value)
	default:
		r.Found, r.N = res.Found, res.N
	}
}
