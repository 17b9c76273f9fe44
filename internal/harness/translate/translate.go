// Package translate turns commands into calls of Larch's public APIs, and their errors back into outcomes.
//
// It is what bench and chaos have in common, since both speak in commands and reach
// the cluster from outside. It sends nothing, retries nothing and judges nothing.
package translate

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/base/command"
)

// Op returns the Go client's form of a command on one key. Scans, listings of holds and loads have none.
func Op(key string, c *command.Command) client.Op {
	if c.Force {
		return unforcedOp(key, c).Force()
	}
	return unforcedOp(key, c)
}

func unforcedOp(key string, c *command.Command) client.Op {
	switch c.Op {
	case command.Get:
		return client.Get(key)
	case command.Exists:
		return client.Exists(key)
	case command.StockGet:
		return client.StockGet(key)
	case command.StockStatus:
		return client.StockStatus(key, c.ID)
	case command.Set:
		conditions := [...]client.Condition{
			command.IfAbsent: client.IfAbsent(), command.IfPresent: client.IfPresent(), command.IfEqual: client.IfEqual([]byte(c.Expect)),
		}
		return client.SetIf(key, []byte(c.Value), conditions[c.If])
	case command.Del:
		return client.Delete(key)
	case command.Incr:
		return client.Increment(key, c.N)
	case command.StockAdd:
		return client.StockAdd(key, c.N, c.ID)
	case command.StockSet:
		if c.If == command.IfEqual {
			return client.StockSetIf(key, c.N, c.ID, c.M)
		}
		return client.StockSet(key, c.N, c.ID)
	case command.Reserve:
		return client.Reserve(key, c.ID, c.N, time.Duration(c.M)*time.Millisecond)
	case command.StockDel:
		return client.StockDelete(key, c.ID)
	case command.Extend:
		return client.Extend(key, c.ID, time.Duration(c.M)*time.Millisecond)
	case command.Commit:
		return client.Commit(key, c.ID)
	case command.Release:
		return client.Release(key, c.ID)
	}
	if c.Op.Cart() {
		return cartOp(key, c)
	}
	panic(fmt.Sprintf("operation %d is not the Go client's", c.Op))
}

// clientErrors begins with those that come by the thousand, from a cluster that is overloaded or down.
var clientErrors = [...]struct {
	err    error
	status command.Status
	code   command.Code
}{
	{client.ErrUnknown, command.Unknown, command.OK},
	{client.ErrTryAgain, command.Unavailable, command.OK},
	{client.ErrStale, command.Stale, command.OK},
	{client.ErrInsufficient, command.Done, command.Insufficient},
	{client.ErrMismatch, command.Done, command.Mismatch},
	{client.ErrConflict, command.Done, command.Conflict},
	{client.ErrExpired, command.Done, command.Expired},
	{client.ErrReleased, command.Done, command.Released},
	{client.ErrCommitted, command.Done, command.Committed},
	{client.ErrNoHold, command.Done, command.NoHold},
	{client.ErrWrongType, command.Done, command.WrongType},
	{client.ErrNotInteger, command.Done, command.NotInteger},
	{client.ErrOverflow, command.Done, command.Overflow},
	{client.ErrUnauthenticated, command.Unauthenticated, command.OK},
	{client.ErrForbidden, command.Forbidden, command.OK},
}

// ClientError says what an error from the Go client stands for. A command that ran and was refused
// by the rules is Done, with a code. An error that the client does not document is Invalid.
func ClientError(err error) (command.Status, command.Code) {
	if e, ok := errors.AsType[*client.Error](err); ok {
		err = e.Err // its Unwrap would allocate for each comparison below
	}
	for _, known := range clientErrors {
		if errors.Is(err, known.err) {
			return known.status, known.code
		}
	}
	return command.Invalid, command.OK
}

// ErrorText is like ClientError, for the text of an error from the Redis port or from gRPC.
func ErrorText(text []byte) (command.Status, command.Code) {
	word := text
	if end := bytes.IndexAny(text, " \t"); end >= 0 {
		word = text[:end]
	}
	switch string(word) {
	case "TRYAGAIN":
		return command.Unavailable, command.OK
	case "UNKNOWN":
		return command.Unknown, command.OK
	case "STALE":
		return command.Stale, command.OK
	}
	for code := command.Insufficient; code <= command.Overflow; code++ {
		// Two codes share the word ERR with every malformed command, so only the rest of the text tells them apart.
		if string(word) == code.String() && (string(word) != "ERR" || bytes.Contains(text, []byte(code.Advice()))) {
			return command.Done, code
		}
	}
	return command.Invalid, command.OK
}
