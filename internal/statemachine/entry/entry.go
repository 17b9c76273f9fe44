// Package entry is the format of what a range writes in its log.
//
// An entry is a Header and either a run of write requests or one AdminCommand.
// Raft's own empty entries have neither.
package entry

import (
	"encoding/binary"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/statemachine/format8"
	"github.com/larchkv/larch/internal/storage/calendar"
)

// Header is how time gets into the log, where every replica reads it alike.
type Header struct {
	// Elapsed is the time since the previous header in the log, as the leader saw
	// it: from when it made or received that entry. It can only be too short.
	Elapsed time.Duration
	Now     time.Duration // cluster time, as a hint for the range's logical time
	// Full says that no majority of the range has free disk space.
	// Writes that would only leave a dedup record are then refused.
	Full bool
	// RoomForBars says that a range which is Full still has the room to record that it refused a write in doubt.
	RoomForBars bool
	// Ticks is the latest reading that the leader has heard, or zero if an earlier entry has had it.
	Ticks ticks.Reading
	// Peg is one for the range to keep, or zero.
	Peg ticks.Peg
	// History is for how many whole seconds the range is to keep its changes. With zero it records none.
	History time.Duration
	// WallMillis is the leader's wall clock, with which those are labelled. It is zero unless History is set.
	WallMillis int64
	// EarlyInEpoch says that the leader had yet to apply its log's last change of the descriptor, or to learn whether
	// there is one. So the entry may be committed together with a merge. Only format 11 and later say so.
	EarlyInEpoch bool
	// Rehearsed is what formats.Rehearsal adds.
	Rehearsed bool
}

// MaxHeaderBytes bounds the encoding of a Header, with the entry's Kind.
const MaxHeaderBytes = 2 + 6*binary.MaxVarintLen64 + ticks.ReadingBytes

// A header has a byte of flags. Each optional field has one, and follows only if that is set.
const (
	isFull = 1 << iota
	hasTicks
	hasPeg
	hasHistory
	hasRoomForBars
	isEarlyInEpoch
	unknownFlags

	isRehearsed = 1 << 7
)

// Kind says what an entry does. The numbers are part of the disk format. Disk format 8 used those up to 5.
type Kind uint8

// Each kind lists the fields of AdminCommand that it uses.
const (
	Writes   Kind = iota + 6 // none; with no requests, it only tells the time
	Split                    // Epoch, Key, Child, Stores, Automatic
	Change                   // Epoch, Change
	Checksum                 // Asker, Awaited
	Resize                   // Epoch, Bytes, and in Key any offset of the row sum
)

// Upgrade switches the range to the command's Format.
const Upgrade Kind = 32

// PrepareSplit readies some of the range's carts for a split at Key, and is refused once all are ready.
// It also uses Epoch and Padding. It is new in format 11.
const PrepareSplit Kind = 33

// Skip has the range's clock leave out a stretch, so long after the entry as its At says. It also uses Epoch.
// It is new in format 11.
const Skip Kind = 40

// skipTag is that of AdminCommand.Skip.
const skipTag byte = 40

// These are the tags of the MergeTerms that format 12 adds.
const leftCanLeapTag, rightCanLeapTag byte = 60, 61

// paddingTag is that of AdminCommand.Padding.
const paddingTag byte = 33

// voterTag comes before each of a Change's Voters.
const voterTag byte = 1

// formatTag is that of AdminCommand.Format.
const formatTag byte = 32

// AdminCommand is an entry about the range itself. One made for another Epoch is refused.
type AdminCommand struct {
	Kind    Kind
	Epoch   uint64
	Key     string
	Child   keyspace.RangeID
	Stores  []keyspace.StoreID // the members' stores, as the leader last heard of them
	Change  keyspace.Change
	Format  formats.Version
	Asker   keyspace.ReplicaID
	Bytes   int64 // what to add to the estimated size of the range's rows
	Awaited bool  // by an operator, and so not to be left until the node has time
	Skip    calendar.Skip
	// Padding is a number of zeros that follow. Whatever bounds a replica's backlog goes by the bytes of its entries.
	Padding int

	Automatic bool // no operator has asked for the split
	Freeze    keyspace.Freeze
	Merge     *MergeTerms
}

// ChangesDescriptor reports whether the command changes the range's descriptor.
func (c *AdminCommand) ChangesDescriptor() bool { return c.Kind.changesDescriptor() }

// Entry is a decoded entry.
type Entry struct {
	Header
	AdminCommand
	Requests wire.Reader // for Writes: encoded requests, to the end
	// Format8 takes the place of the Header in an entry of that disk format. Otherwise it is nil.
	Format8 *format8.Stamp
}

// kindOf returns the Kind of an entry that begins with a byte.
func kindOf(first byte) Kind {
	if first > 0 && first <= format8.Kinds {
		return Kind(first) + format8.Kinds
	}
	return Kind(first)
}

func header(b []byte, kind Kind, h Header) []byte {
	flags := len(b) + 1
	b = wire.Int(wire.Int(append(b, byte(kind), 0), h.Elapsed), h.Now)
	if h.Full {
		b[flags] |= isFull
	}
	if formats.Rehearsing && h.Rehearsed {
		b[flags] |= isRehearsed
	}
	if h.RoomForBars {
		b[flags] |= hasRoomForBars
	}
	if h.EarlyInEpoch {
		b[flags] |= isEarlyInEpoch
	}
	if h.Ticks.Now != 0 {
		b[flags] |= hasTicks
		b = h.Ticks.Append(b)
	}
	if h.Peg.Tick != 0 {
		b[flags] |= hasPeg
		b = h.Peg.Append(b)
	}
	if h.History != 0 {
		b[flags] |= hasHistory
		b = wire.Int(wire.Int(b, h.History/time.Second), h.WallMillis)
	}
	return b
}

func readHeader(r *wire.Reader) Header {
	flags := r.Byte()
	h := Header{Elapsed: time.Duration(r.Int()), Now: time.Duration(r.Int()), Full: flags&isFull != 0}
	if formats.Rehearsing {
		h.Rehearsed, flags = flags&isRehearsed != 0, flags&^isRehearsed
	}
	h.RoomForBars, h.EarlyInEpoch = flags&hasRoomForBars != 0, flags&isEarlyInEpoch != 0
	if flags&hasTicks != 0 {
		h.Ticks = ticks.ReadReading(r)
	}
	if flags&hasPeg != 0 {
		h.Peg = ticks.ReadPeg(r)
	}
	if flags&hasHistory != 0 {
		h.History, h.WallMillis = time.Duration(r.Int())*time.Second, r.Int()
	}
	if flags >= unknownFlags || h.History < 0 {
		r.Fail()
	}
	return h
}

// AppendWrites encodes an entry of write requests.
func AppendWrites(b []byte, h Header, calls []*command.Call) []byte {
	b = header(b, Writes, h)
	for _, c := range calls {
		if h.Full {
			b = appendWithoutValues(b, c.Request)
		} else {
			b = c.Request.Append(b)
		}
	}
	return b
}

// appendWithoutValues encodes a request for an entry that is Full. Such an entry refuses every Set, whatever its value.
func appendWithoutValues(b []byte, q command.Request) []byte {
	q.Commands = slices.Clone(q.Commands)
	for i := range q.Commands {
		if c := &q.Commands[i]; c.Op == command.Set {
			c.Value, c.Expect = "", ""
		}
	}
	return q.Append(b)
}

// Append encodes an entry that holds c. A Change is then to be wrapped in raft's ConfChange, as its context.
func (c *AdminCommand) Append(b []byte, h Header) []byte {
	b = wire.Uint(wire.Bytes(wire.Uint(c.appendOptional(header(b, c.Kind, h)), c.Epoch), c.Key), c.Child)
	b = c.Change.Store.Append(wire.Uint(wire.Uint(b, c.Change.Step), c.Change.Node))
	b = wire.Bool(wire.Int(wire.Uint(b, c.Asker), c.Bytes), c.Awaited)
	for _, store := range c.Stores {
		b = store.Append(b)
	}
	return b
}

// The tags of an AdminCommand's optional fields. The numbers are part of the disk format.
const (
	automaticTag byte = iota + 20
	freezeTag
	mergeTag
)

// appendOptional encodes the optional fields, which package wire explains.
func (c *AdminCommand) appendOptional(b []byte) []byte {
	b, start := wire.BeginOptional(b)
	for _, node := range c.Change.Voters {
		b = wire.Uint(append(b, voterTag), node)
	}
	b = wire.OptionalFlag(b, automaticTag, c.Automatic)
	if c.Kind == Freeze {
		b = c.Freeze.Append(append(b, freezeTag))
	}
	if c.Kind == Merge {
		b = c.Merge.append(append(b, mergeTag))
		b = wire.OptionalFlag(b, leftCanLeapTag, c.Merge.LeftCanLeap)
		b = wire.OptionalFlag(b, rightCanLeapTag, c.Merge.RightCanLeap)
	}
	if c.Kind == Skip {
		b = wire.Int(wire.Int(append(b, skipTag), c.Skip.At), c.Skip.By)
	}
	b = wire.OptionalUint(b, formatTag, c.Format)
	if c.Padding > 0 {
		b = wire.Bytes(append(b, paddingTag), make([]byte, c.Padding))
	}
	return wire.EndOptional(b, start)
}

func (c *AdminCommand) readOptional(r *wire.Reader) {
	for tag := r.FirstOptional(); tag != wire.EndTag; tag = r.Byte() {
		switch tag {
		case voterTag:
			c.Change.Voters = append(c.Change.Voters, keyspace.NodeID(r.Uint()))
		case formatTag:
			c.Format = formats.Version(r.Uint())
		case skipTag:
			c.Skip = calendar.Skip{At: time.Duration(r.Int()), By: time.Duration(r.Int())}
		case paddingTag:
			c.Padding = len(r.Bytes())
		case automaticTag:
			c.Automatic = true
		case freezeTag:
			c.Freeze = keyspace.ReadFreeze(r)
		case mergeTag:
			c.Merge = readMergeTerms(r)
		case leftCanLeapTag, rightCanLeapTag:
			if c.Merge == nil {
				r.Fail()
			} else if tag == leftCanLeapTag {
				c.Merge.LeftCanLeap = true
			} else {
				c.Merge.RightCanLeap = true
			}
		default:
			r.Fail()
		}
	}
}

// MayChangeDescriptor reports, without decoding, whether e is a split, a step of a merge or a change of members.
func MayChangeDescriptor(e *pb.Entry) bool {
	return e.GetType() == pb.EntryConfChange || len(e.Data) > 0 && kindOf(e.Data[0]).changesDescriptor()
}

// IsAdmin reports, without decoding, whether e is an admin command.
func IsAdmin(e *pb.Entry) bool {
	return e.GetType() == pb.EntryConfChange || len(e.Data) > 0 && !IsWrites(e.Data)
}

// IsWrites reports, without decoding, whether the data of an ordinary entry is of the kind Writes.
func IsWrites(data []byte) bool { return len(data) > 0 && kindOf(data[0]) == Writes }

// TellsOnlyTime reports whether e has no request or admin command in it. It may have a tick or a peg.
func TellsOnlyTime(e *pb.Entry) bool {
	if len(e.Data) == 0 {
		return true
	}
	decoded, err := Decode(e)
	return err == nil && decoded.Kind == Writes && !decoded.Requests.More()
}

// MayAddRows reports whether e has a write that could give an empty range a row, or cannot be read.
func MayAddRows(e *pb.Entry) bool {
	if TellsOnlyTime(e) || IsAdmin(e) {
		return false
	}
	decoded, err := Decode(e)
	for q := new(command.Request); err == nil && decoded.Requests.More(); {
		q.Read(&decoded.Requests)
		if err = decoded.Requests.Err(); err == nil && (q.Grows() || q.Commands[0].Op == command.CartLine) {
			return true
		}
	}
	return err != nil
}

// CreatesChild reports whether e is the split that makes child.
func CreatesChild(e *pb.Entry, child keyspace.RangeID) bool {
	if !MayChangeDescriptor(e) {
		return false
	}
	decoded, err := Decode(e)
	return err == nil && decoded.Kind == Split && decoded.Child == child
}

// IsAwaited reports whether e is an admin command that an operator waits for.
func IsAwaited(e *pb.Entry) bool {
	decoded, err := Decode(e)
	return err == nil && decoded.Awaited
}

// Decode reads an entry that is not empty.
func Decode(e *pb.Entry) (Entry, error) {
	data := e.Data
	if e.GetType() == pb.EntryConfChange {
		var wrapper pb.ConfChange
		if proto.Unmarshal(data, &wrapper) != nil {
			return Entry{}, wire.ErrMalformed
		}
		data = wrapper.Context
	}
	r := wire.Read(data)
	first := r.Byte()
	out := Entry{AdminCommand: AdminCommand{Kind: kindOf(first)}}
	if first > format8.Kinds {
		out.Header = readHeader(&r)
	} else {
		out.Format8 = new(format8.ReadStamp(&r))
	}
	switch out.Kind {
	case Writes:
		out.Requests = r
	case Split, PrepareSplit, Skip, Change, Checksum, Resize, Upgrade, Freeze, Thaw, Merge, AbortMerge:
		out.readOptional(&r)
		out.Epoch, out.Key, out.Child = r.Uint(), r.Text(), keyspace.RangeID(r.Uint())
		out.Change.Step, out.Change.Node = keyspace.Step(r.Uint()), keyspace.NodeID(r.Uint())
		out.Change.Store = keyspace.ReadStoreID(&r)
		out.Asker, out.Bytes, out.Awaited = keyspace.ReplicaID(r.Uint()), r.Int(), r.Bool()
		for r.More() && r.Err() == nil {
			out.Stores = append(out.Stores, keyspace.ReadStoreID(&r))
		}
	default:
		r.Fail()
	}
	return out, r.Err()
}
