package statedb

import (
	"time"

	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/wire"
)

// A Notice tells the history what a restore needs of a range's Meta. It is a Change that puts nothing.
type Notice struct {
	Format   formats.Version
	IDWindow time.Duration
	// Split says that the range splits at the change's key. The keys from there on then have a clock of their own,
	// so a restore must not put them in one range with the keys before.
	Split bool
	// Forgotten, unless it is zero, is the range's new Meta.Forgotten. It holds for the keys from the change's up to End.
	// Only format 11 and later record it.
	Forgotten time.Duration
	End       string
}

// noticeName is the kind of a name that no tree has. A Notice is encoded as the deletion of one, whose rest it is.
const noticeName = 14

// RecordNotice adds a Change to the history that has only a notice. It must be no event.
func (r *Range) RecordNotice(c *Change, n Notice) {
	history := &r.trees[History].memtable
	b := changeName(history.tail(), c.Key, c.Time)
	valueAt := len(b)
	b = append(c.appendFields(b, ""), noticeName|deletedPair)
	fields := wire.Bool(wire.Int(wire.Uint(nil, n.Format), n.IDWindow), n.Split)
	if n.Forgotten != 0 {
		fields = wire.Bytes(wire.Int(fields, n.Forgotten), n.End)
	}
	history.extend(wire.Bytes(b, fields), valueAt)
	r.lastChange = c.Time
}

func (c *Change) isNotice() bool {
	return c.pairsBeforeLast < 0 && c.puts != "" && c.puts[0] == noticeName|deletedPair
}

// Notice returns the change's notice, which is zero unless RecordNotice made it.
func (c *Change) Notice() (Notice, error) {
	if !c.isNotice() {
		return Notice{}, nil
	}
	pair := wire.ReadString(c.puts[1:])
	r := wire.Read(pair.Bytes())
	n := Notice{Format: formats.Version(r.Uint()), IDWindow: time.Duration(r.Int()), Split: r.Bool()}
	if r.More() {
		n.Forgotten, n.End = time.Duration(r.Int()), r.Text()
	}
	return n, r.Err()
}

// Span returns the keys for which a notice's Forgotten holds, given the key of its change.
func (n Notice) Span(key string) keyspace.Span {
	if key == FirstKey(keyspace.Span{}) {
		key = ""
	}
	return keyspace.Span{Start: key, End: n.End}
}
