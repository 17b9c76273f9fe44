package datadir

import (
	"cmp"
	"fmt"
	"io/fs"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"
)

// anchorDir is an empty directory in the data folder. The label records which directory it is, as the file system
// knows it. Copying the folder's files makes another directory, so a copy can tell that it is one. A renamed folder
// keeps its anchor, and so does a volume that is attached to another machine, cloned or rolled back.
const anchorDir = "anchor"

// Provenance says whether a folder is known to be the one with which its cluster last worked.
// The numbers are part of the disk and wire formats.
type Provenance uint8

const (
	// Settled is the ordinary state: the folder has caught up with its cluster since it was last copied or moved.
	Settled Provenance = iota
	// Relocated means that the folder has started at a new address without its mark, and has yet to catch up. It may be
	// a volume that has followed its node, or a clone of that volume.
	Relocated
	// Copied means that the folder lacks its anchor, and has yet to catch up. It is amnesiac until it has.
	Copied
)

// Provenance returns the folder's provenance.
func (s *Store) Provenance() Provenance { return s.currentLabel().Provenance }

// Settle durably records that all of the folder's replicas have caught up with their ranges.
func (s *Store) Settle() error {
	return s.updateLabel(func(l *label) { l.Provenance, l.LeftMachine, l.CameFrom = Settled, false, "" })
}

// Misplaced says why the folder must take no part in its cluster, if it may be a copy, has been started at another
// address than its original's, and the operator has not said that the node has moved. Otherwise it returns nil.
func (s *Store) Misplaced() error {
	l := s.currentLabel()
	if l.Addr == s.cfg.Addr {
		return nil
	}
	if l.Provenance != Copied {
		return fmt.Errorf("this data folder is of a format that cannot tell whether it is a copy, "+
			"and n%d of cluster %x last ran at %s", l.Node, l.Cluster, l.Addr)
	}
	return fmt.Errorf("this data folder is a copy of n%d of cluster %x, which last ran at %s", l.Node, l.Cluster, l.Addr)
}

// IsUnreplicatedCopy reports whether the folder is a copy of the files, in a cluster with one replica of each range.
// No other node could show that such a copy has every write of its original, or give it the writes that it lacks. So it
// must take no part in its cluster until larch recover has chosen it, whatever Config.Moved says.
func (s *Store) IsUnreplicatedCopy() bool { return s.unreplicated && s.Provenance() == Copied }

// markID returns the id under which the machine keeps the folder's mark.
//
// A copy has its original's disk id. If it advanced that mark, an original on the same machine would afterwards seem
// to have lost writes, and with one replica it could not recover from that by itself. So an unreplicated copy has a
// mark of its own until an operator confirms a recovery, which freezes it. Disk ids are odd, and this id is even.
func (s *Store) markID() uint64 {
	isCopy := s.label.Provenance == Copied || s.IsCopy(s.cfg.Anchor)
	if _, frozen := s.Frozen(); s.unreplicated && isCopy && !frozen {
		return ^s.label.Store.Disk
	}
	return s.label.Store.Disk
}

// IsCopy reports whether the folder lacks the anchor that its label records. It changes nothing, so it can be asked
// before Open. For identify, see Config.Anchor.
func (d Folder) IsCopy(identify func(dir string) (uint64, error)) bool {
	l, err := d.savedLabel()
	if err != nil || l.Anchor == 0 || identify == nil {
		return false
	}
	anchor, err := identify(d.path(anchorDir))
	return err != nil || anchor != l.Anchor
}

// checkAnchor makes the anchor if it is missing, and notes in the label whether the folder is a copy.
// A label that records no anchor cannot tell: see checkAddress.
func (s *Store) checkAnchor() error {
	if s.cfg.Anchor == nil {
		return nil
	}
	anchored, err := s.exists(anchorDir)
	if err != nil {
		return err
	}
	missing := !anchored // some tools leave out empty directories, and a new one may get the old inode number
	if missing {
		if err := s.FS.MkdirAll(s.path(anchorDir), 0o750); err != nil {
			return err
		}
	}
	anchor, err := s.cfg.Anchor(s.path(anchorDir))
	if err != nil {
		return err
	}
	if l := &s.label; l.adopted() && l.Anchor != 0 && (missing || anchor != l.Anchor) {
		l.Provenance, s.justCopied = Copied, true
	}
	s.label.Anchor = anchor
	return s.syncDir(s.Dir) // the anchor must be durable before a label names it
}

// checkAddress notes in the label where the folder now runs, unless the folder is Misplaced there.
func (s *Store) checkAddress(found condition) {
	l := &s.label
	if l.Addr == "" { // a label of format 8 has no anchor, and only the node's first address
		if s.cfg.ListedAddr != nil {
			l.Addr = s.cfg.ListedAddr(s.Folder, l.Node)
		}
		l.Addr, l.MayBeCopy = cmp.Or(l.Addr, l.DrawnAt), true
	}
	unexplained := l.adopted() && l.Addr != "" && l.Addr != s.cfg.Addr && !s.cfg.Moved
	switch {
	case unexplained && l.Provenance == Copied:
		return
	case unexplained && l.MayBeCopy:
		l.Provenance = Relocated
		return
	case unexplained && found != current:
		l.Provenance = Relocated
	}
	l.Addr, l.MayBeCopy = s.cfg.Addr, false
}

// MachineAnchor is Config.Anchor for a real file system. It combines the directory's inode number and birth time. The
// device's number is left out, since that can change at a reboot.
func MachineAnchor(dir string) (uint64, error) {
	var info unix.Stat_t
	if err := unix.Stat(dir, &info); err != nil {
		return 0, &fs.PathError{Op: "stat", Path: dir, Err: err}
	}
	return xxh3.Hash(fmt.Append(nil, info.Ino, birthTime(dir))) | 1, nil
}
