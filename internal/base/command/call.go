package command

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/sys/prefetch"
)

// Limits on one request.
const (
	MaxCommands     = 256
	MaxRequestBytes = 3 << 20
)

// Nonce identifies a request across our own retries of it. Senders draw Sender
// at random and count Serial up.
type Nonce struct{ Sender, Serial uint64 }

// Credential names an access token by its record in the directory. It is revoked once that has a later epoch. The zero Credential is none.
//
// One node's word for it is not enough. A machine can be suspended without any of its clocks showing it, and a revocation waits for
// all nodes but one. So a command runs only when a second node, asked after it came, knows of no revocation either.
type Credential struct {
	Record string
	Epoch  int64
}

// Revoked is the Reason with which that second node refuses.
const Revoked = "the token has been revoked"

// Given reports whether there is a token.
func (c Credential) Given() bool { return c.Record != "" }

// Append encodes c.
func (c Credential) Append(b []byte) []byte {
	if b = wire.Bytes(b, c.Record); c.Given() {
		b = wire.Int(b, c.Epoch)
	}
	return b
}

// ReadCredential decodes a Credential, which lies in the input.
func ReadCredential(r *wire.Reader) (c Credential) {
	if c.Record = wire.View(r.Bytes()); c.Given() {
		c.Epoch = r.Int()
	}
	return c
}

// Request is commands on one key that take effect together and in order.
//
// Most requests hold one command. A repeat of a longer one finds the answers remembered
// up to its last write, so the reads before that must be Brief; those after it are
// answered afresh, from a state that follows the writes.
// There is one Get at most. Some ops travel Alone.
type Request struct {
	Key      string
	Commands []Command
	// Credential is the access token by which one node has let the request in, until a second has vouched for it.
	// Package call carries it between nodes; the log has no need of it.
	Credential Credential

	// The rest matters only for writes.

	Nonce Nonce
	// Stamp is a tick that had been heard when the write reached Larch. Every copy has the same one.
	// A range refuses a stamp below its horizon, and so need not remember the write for ever; see package ticks.
	Stamp ticks.Tick
	// Resent says that an earlier copy may still be on its way. The range then
	// remembers this one's answer whatever it is, so that the other does nothing.
	Resent bool
}

// Writes reports whether q goes through the log.
func (q *Request) Writes() bool {
	for i := range q.Commands {
		if q.Commands[i].Op.Writes() {
			return true
		}
	}
	return false
}

// AnswerBinds reports whether any later copy of q is sure to get the answer that this one does.
// The first copy of a stock command may leave no trace, if it does nothing, and a later one may then do something.
func (q *Request) AnswerBinds() bool {
	return q.Resent || !slices.ContainsFunc(q.Commands, func(c Command) bool { return c.Op.Stock() || c.Op.Cart() })
}

// System reports whether q addresses the directory range.
func (q *Request) System() bool { return q.Commands[0].Op.System() }

// Grows reports whether any of q's commands does; see Op.Grows.
func (q *Request) Grows() bool {
	return slices.ContainsFunc(q.Commands, func(c Command) bool { return c.Op.Grows() })
}

// MayFree reports whether q is worth a place in the log when the disks are full: some
// write of it frees space or leads to the end of a hold, and it carries no value to be stored.
func (q *Request) MayFree() bool {
	return slices.ContainsFunc(q.Commands, func(c Command) bool { return c.Op.Writes() && !c.Op.Grows() }) &&
		!slices.ContainsFunc(q.Commands, func(c Command) bool { return c.Op == Set })
}

// HighPriority reports whether q should be served first when not all can be: it ends or
// prolongs a hold, settles a write that is in doubt, or is the cluster's own.
func (q *Request) HighPriority() bool { return q.Rank() >= Ending }

// MaxReplyBytes returns the bytes that the asker has for q's answer.
func (q *Request) MaxReplyBytes() (bytes int) {
	for i := range q.Commands {
		if c := &q.Commands[i]; c.Op.Bulky() {
			bytes = max(bytes, int(c.M))
		}
	}
	return bytes
}

// Size is an upper bound on the length of q's encoding.
func (q *Request) Size() int {
	const requestFields, commandFields = 40, 36
	n := requestFields + len(q.Key)
	for i := range q.Commands {
		c := &q.Commands[i]
		n += commandFields + len(c.ID) + len(c.Value) + len(c.Expect) + len(c.End)
	}
	return n
}

// Validate says what is wrong with q, in words for the caller.
func (q *Request) Validate() error {
	if len(q.Commands) == 0 || len(q.Commands) > MaxCommands || q.Size() > MaxRequestBytes {
		return fmt.Errorf("a request must hold 1 to %d commands, of at most %d bytes in all", MaxCommands, MaxRequestBytes)
	}
	got := false
	for i := range q.Commands {
		c := &q.Commands[i]
		if err := c.Validate(q.Key); err != nil {
			return err
		}
		if len(q.Commands) > 1 && c.Op.Alone() {
			return errors.New("a listing, a status, a load or a command on a cart needs a request of its own")
		}
		if got && !c.Op.Brief() {
			return errors.New("a request may have one get, and that must come after its last write")
		}
		got = got || c.Op == Get
	}
	return nil
}

// Status is the fate of one copy of a request. The numbers are part of the wire format.
type Status uint8

const (
	// Done means that there is a result for each command.
	Done Status = iota
	// Unknown means that this copy may have been applied, or may yet be.
	Unknown
	// Stale means that neither this copy nor any later one is applied. An earlier one may have been. Either the
	// request's stamp is below the range's horizon, or the range has refused a copy that was Resent, and barred the rest.
	Stale

	// After any of the following, this copy was not applied and never will be.

	// Redirect means that another node should be asked; Range and Leader may say which.
	Redirect
	// Unavailable means that the range cannot serve it just now, as when it has no leader with a majority, or that its deadline has passed.
	Unavailable
	// Overloaded means that the node has more work than it can do in time.
	Overloaded
	// DiskFull means that too few of the range's nodes have free disk space for the write.
	DiskFull
	// Invalid means that the request failed Validate; Reason says how.
	Invalid
	// Unauthenticated means that the caller has no valid token.
	Unauthenticated
	// Forbidden means that the caller's token does not allow the request.
	Forbidden
)

var statusNames = [...]string{
	"done", "unknown", "stale", "redirect", "unavailable", "overloaded",
	"disk full", "invalid", "unauthenticated", "forbidden",
}

// String names s.
func (s Status) String() string { return statusNames[s] }

// Retryable reports whether s is a refusal that may pass by itself.
func (s Status) Retryable() bool { return s >= Redirect && s <= DiskFull }

// Cause says what a refusal was for, where that decides what its caller should do next.
// The numbers are part of the wire format.
type Cause uint8

const (
	NoCause Cause = iota
	// NodeLoad means that the whole node has more calls than it can serve in time. It should be sent fewer.
	NodeLoad
	// Memory means that calls like this one, or those of its range, hold all the memory that they may.
	Memory
	// Storage means that the node's store is behind with compacting.
	Storage
	// Unsettled means that a cart waits for one of its lines. The range that says so is itself serving.
	Unsettled
	// Unreachable means that the reply is a link's own, or that of a node which takes no calls at all from this caller just now.
	Unreachable
	// Mending means that the command must wait until the cluster has mended its carts; see Op.AwaitsMend.
	Mending
)

var causeTexts = [...]string{
	NodeLoad:    "the node is overloaded; retry after a pause",
	Memory:      "the node has no memory to spare for this command just now",
	Storage:     "the node's store is behind with compacting",
	Unsettled:   "the range of one of the cart's lines is not answering",
	Unreachable: "the node cannot be reached",
	Mending:     "the cluster is still mending its carts after larch recover, so some keys may lack sales",
}

// String explains c to a person.
func (c Cause) String() string { return causeTexts[c] }

// Reply is the answer to one copy of a request.
type Reply struct {
	Status  Status
	Cause   Cause
	Results []Result // if Done

	Reason string               // optional words for a person; no program may go by them
	Range  *keyspace.Descriptor // with Redirect: the key's range, if the node knows it
	Leader keyspace.NodeID      // with Redirect: its leader, or zero
}

// StatusOf returns the fate of one of the request's commands. Some may be refused for now, and the others done.
func (p *Reply) StatusOf(i int) Status {
	switch {
	case p.Status != Done:
	case p.Results[i].Code == NoSpace:
		return DiskFull
	case p.Results[i].Code == Undecided:
		return Unavailable
	}
	return p.Status
}

// ReasonOf returns the Reason for one of the request's commands.
func (p *Reply) ReasonOf(i int) string {
	if p.Status == Done && p.Results[i].Code == Undecided {
		return Undecided.Advice()
	}
	return p.Reason
}

// Call is a request on its way to an answer. Whoever it is submitted to owns it
// until Finish; Results may arrive with spare capacity, to be filled in place.
type Call struct {
	Request
	Reply

	Caller Caller
	Tag    uint64 // for the Caller's own use

	// Deadline is the local time after which nobody waits for the answer, or zero.
	// A copy that has yet to be proposed may then be refused, and that is all it is for.
	Deadline time.Duration
	// AdmittedAt is the local time at which the leader's node took this copy on.
	AdmittedAt time.Duration
	// Spent is for the slow log.
	Spent Spent
	// Timeout, unless it is zero, is how long a router tries a call that is submitted to it.
	Timeout time.Duration
	// WaitOnOverload asks a router to wait out an overload, for a caller that would rather be slowed than refused.
	WaitOnOverload bool
	// Impatient asks a router to refuse rather than wait for a leader, for a caller that does such waiting itself.
	Impatient bool
	// Forward asks a node that would redirect this copy to pass it on instead, since its sender cannot reach the leader.
	Forward bool
	// Direct says that the call has come straight from a Go client, so no node has admitted it yet.
	Direct bool
	// BacklogMillis is for how long the node had been working through its connection's input when it came to this call.
	BacklogMillis uint16

	// KeyInRoom says that Key, and the ID of the only command, lie in KeyRoom, and so last only until the call is
	// finished. Whoever applies a write must copy what it keeps of them. For a read, see KeepKey.
	KeyInRoom bool
	KeyRoom   *[KeyRoomBytes]byte // may be nil
}

// KeyRoomBytes is the most that a key and an id may have together, if they are to lie in their call.
const KeyRoomBytes = 96

// KeepKey gives a read's key memory that outlasts the call. A host calls it before c goes to a range's workers.
func (c *Call) KeepKey() {
	if c.KeyInRoom && c.Commands[0].Op.Brief() {
		c.Key, c.KeyInRoom = strings.Clone(c.Key), false
	}
}

// PastDeadline reports whether c's Deadline has passed. It reads the clock only if there is one.
func (c *Call) PastDeadline(clock interface{ Now() time.Duration }) bool {
	return c.Deadline != 0 && clock.Now() > c.Deadline
}

// Caller receives finished calls.
type Caller interface {
	// Answer is called once for each call, on any goroutine, possibly before
	// Submit has returned. It must not block.
	Answer(*Call)
}

// BatchCaller is a Caller for which several calls cost less together than one by one.
type BatchCaller interface {
	Caller
	// AnswerRun is Answer for the first of the calls, and for as many of those right after it as the receiver
	// knows to be its own or its siblings'. It returns how many it has taken, and does not keep the slice.
	AnswerRun(calls []*Call) (taken int)
}

// Prefetch asks for the memory of calls that another core may have had last, so that the cache misses overlap.
func Prefetch(calls []*Call) {
	for _, c := range calls {
		prefetch.Write(c)
	}
	for _, c := range calls {
		if cap(c.Commands) > 0 && cap(c.Results) > 0 {
			prefetch.Write(&c.Commands[:1][0])
			prefetch.Write(&c.Results[:1][0])
		}
	}
}

// FinishAll hands back calls whose Status has been set, in order.
func FinishAll(calls []*Call) {
	for _, c := range calls {
		if c.Status != Done {
			c.Results = c.Results[:0]
		}
	}
	for len(calls) > 0 {
		taken := 1
		if caller, ok := calls[0].Caller.(BatchCaller); ok {
			taken = caller.AnswerRun(calls)
		} else {
			calls[0].Caller.Answer(calls[0])
		}
		calls = calls[taken:]
	}
}

// CallerFunc makes a function a Caller.
type CallerFunc func(*Call)

// Answer calls f.
func (f CallerFunc) Answer(c *Call) { f(c) }

// Finish hands c back to its caller.
func (c *Call) Finish(s Status) {
	c.Status = s
	if s != Done {
		c.Results = c.Results[:0]
	}
	c.Caller.Answer(c)
}

// Fail is Finish for a call that has no results, for a cause.
func (c *Call) Fail(s Status, cause Cause) {
	c.Cause = cause
	c.Finish(s)
}

// Submitter takes calls and finishes each of them in bounded time.
type Submitter interface {
	// Submit never blocks, and does not keep the slice.
	Submit(calls []*Call)
}
