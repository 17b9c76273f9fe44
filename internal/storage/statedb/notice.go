package statedb

import (
	"time"

	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/wire"
)

// A Notice tells the history what a restore needs of a range's Meta. It is a Change that puts nothing.
type Notice struct {
	Format   formats.Version
	IDWindow time.Duration
	// Split says that the range splits at the change's key. The keys from there on then have a clock of their own,
	// so a restore must not put them in one range with the keys before.
	Split bool
}

// noticeName is the kind of a name that no tree has. A Notice is encoded as the deletion of one, whose rest it is.
const noticeName = 14

// RecordNotice adds a Change to the history that has only a notice. It must be no event.
func (r *Range) RecordNotice(c *Change, n Notice) {
	history := &r.trees[History].memtable
	b := changeName(history.tail(), c.Key, c.Time)
	valueAt := len(b)
	b = append(c.appendFields(b, ""), noticeName|deletedPair)
	history.extend(wire.Bytes(b, wire.Bool(wire.Int(wire.Uint(nil, n.Format), n.IDWindow), n.Split)), valueAt)
	r.lastChange = c.Time
}

func (c *Change) isNotice() bool { return c.puts != "" && c.puts[0] == noticeName|deletedPair }

// Notice returns the change's notice, which is zero unless RecordNotice made it.
func (c *Change) Notice() (Notice, error) {
	if !c.isNotice() {
		return Notice{}, nil
	}
	pair := wire.ReadString(c.puts[1:])
	r := wire.Read(pair.Bytes())
	return Notice{formats.Version(r.Uint()), time.Duration(r.Int()), r.Bool()}, r.Err()
}
