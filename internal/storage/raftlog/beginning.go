package raftlog

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchkv/larch/internal/storage/room"
)

// Serials show a gap in the log, but not that its oldest segments have gone. So the name of an empty file says where the
// log begins. Invariant: no segment is retired until a later number is durable in that name. A new name takes no space.

const beginningPrefix = "from-"

func (s *segments) beginningPath(number uint32) string {
	return s.cfg.FS.PathJoin(s.cfg.Dir, fmt.Sprint(beginningPrefix, number))
}

// readBeginning takes the name of one of the folder's files. A folder that was restored over another can have two
// beginnings, of which the later is the one that raises no false alarm.
func (s *segments) readBeginning(name string) error {
	n, err := strconv.ParseUint(strings.TrimPrefix(name, beginningPrefix), 10, 32)
	if err != nil || s.cfg.FS.PathJoin(s.cfg.Dir, name) != s.beginningPath(uint32(n)) {
		return nil
	}
	earlier := min(s.beginning, uint32(n))
	if s.beginning = max(s.beginning, uint32(n)); earlier == 0 {
		return nil
	}
	return s.cfg.FS.Remove(s.beginningPath(earlier))
}

// beginAt records that the segments before a number may be missing. Only the recycler calls it.
func (s *segments) beginAt(number uint32) (err error) {
	switch {
	case number <= s.beginning:
		return nil
	case s.beginning == 0:
		var f vfs.File
		if f, err = s.cfg.FS.Create(s.beginningPath(number), vfs.WriteCategoryUnspecified); err == nil {
			err = f.Close()
		}
	default:
		err = s.cfg.FS.Rename(s.beginningPath(s.beginning), s.beginningPath(number))
	}
	if room.Shortage(err) { // which retiring segments is about to end, so until then the log says nothing
		if number, err = 0, nil; s.beginning != 0 {
			err = s.cfg.FS.Remove(s.beginningPath(s.beginning))
		}
	}
	if err != nil {
		return err
	}
	s.beginning = number
	return s.dir.Sync()
}

// LacksItsBeginning reports whether segments have gone that the log had not released. It is for use before Start.
func (l *Log) LacksItsBeginning() bool {
	return l.segments.beginning != 0 && l.segments.first > l.segments.beginning
}
