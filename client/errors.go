package client

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/routing/seeds"
)

// A command that got no answer fails with one of these.
var (
	// ErrTryAgain means that the command was not applied and never will be. Retry.
	ErrTryAgain = errors.New("not applied; try again")
	// ErrUnknown means that a write may have been applied, or may yet be. A stock
	// command is safe to retry with the same id, which is in Error.ID.
	ErrUnknown = errors.New("the outcome is unknown")
	// ErrStale means that Larch can no longer tell whether an earlier copy of a write was applied. Either the write was
	// held up for longer than the cluster's id window, or `larch recover` has lost writes of its cart. Do not retry.
	ErrStale = errors.New("it may have been applied, so do not retry")

	// ErrInvalid means bad input. Nothing changed.
	ErrInvalid = errors.New("invalid command")
	// ErrUnauthenticated means that the cluster wants a token, or another one. Nothing changed.
	ErrUnauthenticated = errors.New("not authenticated")
	// ErrForbidden means that the token does not allow the command. Nothing changed.
	ErrForbidden = errors.New("not allowed")
	// ErrClosed means that the Client was closed before the command was applied.
	ErrClosed = errors.New("the client is closed")
)

// ErrOtherCluster is how Dial fails if its addresses belong to different clusters,
// or if none belongs to the one that WithClusterID names.
var ErrOtherCluster = seeds.ErrOtherCluster

// ErrRefused matches each of the definite refusals below. They change no count and no value.
// An add, a stock-take, a delete of stock or a reserve that is asked again with the same id gets the
// same answer. Nothing is recorded of a plain command's refusal, or of one that found no hold:
// after ErrNoHold or ErrWrongType, a Commit or an Extend can still succeed once the hold has been made.
var ErrRefused = errors.New("refused")

// The refusals.
var (
	// ErrInsufficient means that too little stock is free of holds.
	ErrInsufficient error = refusal(command.Insufficient)
	// ErrMismatch means that the count was not the one that StockSetIf expected, or that a cart is at another
	// version or holds too few.
	ErrMismatch error = refusal(command.Mismatch)
	// ErrConflict means that the id or hold was used before with other arguments.
	ErrConflict error = refusal(command.Conflict)
	// ErrExpired means that the hold has run out, or that a load's deadline has passed.
	ErrExpired error = refusal(command.Expired)
	// ErrReleased means that the hold was released.
	ErrReleased error = refusal(command.Released)
	// ErrCommitted means that the hold was already sold.
	ErrCommitted error = refusal(command.Committed)
	// ErrNoHold means that the key has no such hold, or that there is no such cart. It may have been forgotten.
	ErrNoHold error = refusal(command.NoHold)
	// ErrWrongType means a stock command on a plain value, or the reverse.
	ErrWrongType error = refusal(command.WrongType)
	// ErrNotInteger means that Increment found something other than a decimal integer.
	ErrNotInteger error = refusal(command.NotInteger)
	// ErrOverflow means that a count would not fit in 64 bits.
	ErrOverflow error = refusal(command.Overflow)
	// ErrTrimmed means that the history lacks some of the events that follow a cursor.
	ErrTrimmed error = refusal(command.Trimmed)
)

type refusal command.Code

func (r refusal) Error() string { return command.Code(r).String() + " " + command.Code(r).Advice() }

func (r refusal) Is(target error) bool { return target == ErrRefused }

// Error is how every command fails. Match it with errors.Is against the errors
// above. If a context ended the command, it matches that context's error too.
type Error struct {
	Op  string // such as "reserve"
	Key string // or the name of a cart or an adjustment
	ID  string // the id or hold, whether given or made by the Client
	Err error  // one of the errors above
	// Shortages, with ErrInsufficient, has each key of which there was too little.
	Shortages []Shortage

	advice string // takes the place of a refusal's usual words
	detail string
	cause  error
}

// Shortage is how much a command could have had of a key. For a cart, that includes what the cart holds already.
type Shortage struct {
	Key       string
	Available int64
}

func shortagesOf(call *command.Call) (shortages []Shortage) {
	cmd, res := &call.Commands[0], &call.Results[0]
	if res.Code == command.Insufficient && !cmd.Op.Cart() {
		return []Shortage{{call.Key, res.N}}
	}
	for _, s := range res.Shortages(cmd) {
		shortages = append(shortages, Shortage{s.Key, s.Available})
	}
	return shortages
}

// Error implements error.
func (e *Error) Error() string {
	why := fmt.Sprint(e.Err)
	if code, refused := e.Err.(refusal); refused && e.advice != "" {
		why = command.Code(code).String() + " " + e.advice
	}
	text := fmt.Sprintf("larch: %s %.100q: %s", e.Op, e.Key, why)
	if e.Err == ErrUnknown && e.ID != "" {
		text += fmt.Sprintf("; retry with id %q", e.ID)
	}
	if e.detail != "" {
		text += " (" + e.detail + ")"
	}
	if e.cause != nil {
		text += ": " + e.cause.Error()
	}
	return text
}

// Unwrap lets errors.Is see Err, and the context's error if there was one.
func (e *Error) Unwrap() []error {
	if e.cause == nil {
		return []error{e.Err}
	}
	return []error{e.Err, e.cause}
}

var opNames = map[command.Op]string{
	command.Get: "get", command.Exists: "exists", command.Scan: "scan", command.StockGet: "stock get",
	command.Holds: "holds", command.Set: "set", command.Del: "delete", command.Incr: "increment",
	command.StockAdd: "stock add", command.StockSet: "stock set", command.Reserve: "reserve",
	command.Commit: "commit", command.Release: "release", command.StockLoad: "stock load",
	command.Extend: "extend", command.StockDel: "stock delete", command.StockStatus: "stock status",
	command.StockAdjust: "stock adjust", command.CartGet: "cart get", command.CartReserve: "cart reserve",
	command.CartExtend: "cart extend", command.CartCommit: "cart commit", command.CartSell: "cart sell",
	command.CartRelease: "cart release", command.StockHistory: "stock history", command.FeedSweep: "feed",
	command.LoadCheck: "load check", command.ScanAt: "snapshot",
	command.CartSource: "cart source", command.CartScan: "cart list",
}

// failure returns how a finished call failed, or nil. cause is what cut it short, if anything did.
func (c *Client) failure(call *command.Call, cause error) error {
	if call.Status == command.Done && call.Results[0].Code == command.OK {
		return nil
	}
	cmd := &call.Commands[0]
	e := &Error{Op: opNames[cmd.Op], Key: call.Key, ID: cmd.ID, detail: call.Reason}
	switch call.Status {
	case command.Done:
		switch res := &call.Results[0]; res.Code {
		case command.Lost:
			e.Err, e.detail = ErrStale, res.Code.Advice()
		case command.Undecided:
			e.Err, e.detail = ErrTryAgain, res.Code.Advice()
		default:
			e.Err, e.advice, e.Shortages = refusal(res.Code), res.Explain(cmd), shortagesOf(call)
		}
	case command.Unknown:
		e.Err, e.cause = ErrUnknown, cause
	case command.Stale:
		e.Err, e.detail = ErrStale, cmp.Or(e.detail, "it was held up for longer than the id window")
	case command.Invalid:
		e.Err = ErrInvalid
	case command.Unauthenticated:
		e.Err = ErrUnauthenticated
	case command.Forbidden:
		e.Err = ErrForbidden
	default:
		e.Err, e.cause = ErrTryAgain, cause
		if c.ctx.Err() != nil {
			e.Err, e.detail = ErrClosed, ""
		} else if e.detail == "" && cause == nil {
			e.detail = call.Status.String()
		}
	}
	return e
}
