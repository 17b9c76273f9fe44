package datadir

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/storage/sortedrun"
	"github.com/larchkv/larch/internal/storage/statedb"
	"github.com/larchkv/larch/internal/sys/pread"
)

// This file keeps damage from costing more than the replicas that it touches.
//
// A node that meets corruption reports it in damagedFile, and stops. If all that it has reported lies in files of runs,
// its next start finds the ranges that cannot be read. The store opens with those marked, and they must never run.
// So does a start that finds the file of a run lost, or a save in a segment of the journal.
// Any other corruption condemns the whole store, and so does a report that no range bears out.
//
// A page that the disk cannot read is damage too. But that may pass, so a report of nothing else is withdrawn if every
// range can be read through.

const (
	// confinedPrefix begins each line of the report that is about the file of a run.
	confinedPrefix = "in a run: "
	// unreadablePrefix begins those of them that are about a failed read.
	unreadablePrefix = confinedPrefix + "unreadable: "
)

var errReported = fmt.Errorf("%w: the file %s says how", ErrCorrupt, damagedFile)

// damage is what a store knows of its own corruption.
type damage struct {
	mu     sync.Mutex // held while damagedFile changes
	report string     // what that file has
	ranges map[keyspace.RangeID]bool
	// unreadableFiles has the cause for each of those ranges whose damage may pass.
	unreadableFiles map[keyspace.RangeID]string

	salvaging bool // see statedb.Config.Salvage
}

func (d *damage) isConfined() bool { return d.reportsOnly(confinedPrefix) }

// reportsOnly reports whether there is a report, and each of its lines has a prefix.
func (d *damage) reportsOnly(prefix string) bool {
	for line := range strings.Lines(d.report) {
		if !strings.HasPrefix(line, prefix) {
			return false
		}
	}
	return d.report != ""
}

// reportDamage adds some corruption to the report.
func (s *Store) reportDamage(corruption error) error {
	d, line := &s.damage, strings.ReplaceAll(corruption.Error(), "\n", "; ")+"\n"
	if errors.Is(corruption, pread.ErrUnreadable) {
		line = unreadablePrefix + line
	} else if errors.Is(corruption, sortedrun.ErrDamaged) {
		line = confinedPrefix + line
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if !strings.Contains(d.report, line) {
		d.report += line
	}
	return s.writeFile(damagedFile, []byte(d.report))
}

// openDamaged opens the state of a folder that has a report, or else returns ErrCorrupt.
func (s *Store) openDamaged() error {
	report, err := s.readFile(damagedFile)
	s.damage.report = string(report)
	if err != nil || !s.damage.isConfined() {
		return errReported
	}
	return s.salvage(errReported, s.damage.reportsOnly(unreadablePrefix))
}

// salvage opens a state that has damaged runs, and marks the ranges that need those. If it cannot, it returns the cause.
// mayPass says that the cause is only a failed read, and so counts for nothing if no range bears it out.
func (s *Store) salvage(cause error, mayPass bool) error {
	if s.converting {
		return cause
	}
	if err := s.closeData(); err != nil {
		return err
	}
	s.damage.salvaging = true
	if err := s.openState(); err != nil {
		return err
	}
	// Damage seldom comes alone, and each page that was left for later would stop the node again.
	s.cfg.Logger.Warn("reading every range, to find which are damaged", "ranges", len(s.Metas), "cause", cause)
	found, unreadableFiles := map[keyspace.RangeID]bool{}, map[keyspace.RangeID]string{}
	for i := range s.Metas {
		d := s.Metas[i].Range
		switch isDamaged, err := s.State.Range(d.ID).FindDamage(&s.Metas[i]); {
		case err != nil:
			return explain(err)
		case isDamaged:
			found[d.ID] = true
			if file := s.State.Range(d.ID).UnreadableFile(); file != "" && mayPass {
				unreadableFiles[d.ID] = file
			}
		}
	}
	if len(found) == 0 && mayPass {
		return s.openRecovered()
	} else if len(found) == 0 {
		return cause
	}
	s.damage.ranges, s.damage.unreadableFiles = found, unreadableFiles
	return nil
}

// HasReadErrorPassed reports whether a file that has stopped a replica can now be read through. That replica may then
// run again, once the folder has been opened anew. It waits for the disk.
func (s *Store) HasReadErrorPassed() bool {
	s.damage.mu.Lock()
	paths := slices.Compact(slices.Sorted(maps.Values(s.damage.unreadableFiles)))
	s.damage.mu.Unlock()
	return slices.ContainsFunc(paths, func(path string) bool {
		file, err := s.FS.Open(path)
		if err != nil {
			return false
		}
		defer file.Close()
		_, err = io.Copy(io.Discard, file)
		return err == nil
	})
}

// openRecovered opens the state as a sound one, once its read errors have passed.
func (s *Store) openRecovered() error {
	s.cfg.Logger.Warn("the disk's read errors have passed, and every range is sound")
	if err := s.closeData(); err != nil {
		return err
	}
	if s.damage.report != "" {
		if err := s.removeReport(); err != nil {
			return err
		}
	}
	s.damage.salvaging = false
	return s.openState()
}

// ReadThrough reads all of a range's state, and reports whether it is damaged. If so, that is durably noted.
// No replica may be running.
func (s *Store) ReadThrough(meta *statedb.Meta) (isDamaged bool, err error) {
	id := meta.Range.ID
	if isDamaged, err = s.State.Range(id).FindDamage(meta); !isDamaged {
		return false, err
	}
	s.damage.mu.Lock()
	if s.damage.ranges == nil {
		s.damage.ranges = map[keyspace.RangeID]bool{}
	}
	s.damage.ranges[id] = true
	s.damage.mu.Unlock()
	cause := sortedrun.ErrDamaged
	if s.State.Range(id).UnreadableFile() != "" { // or the next start would condemn the store once that has passed
		cause = pread.ErrUnreadable
	}
	return true, s.reportDamage(fmt.Errorf("%w: r%d cannot be read through", cause, id))
}

// Damaged returns the ranges whose states have been found damaged, and are still here.
func (s *Store) Damaged() []keyspace.RangeID {
	s.damage.mu.Lock()
	defer s.damage.mu.Unlock()
	return slices.Sorted(maps.Keys(s.damage.ranges))
}

// NoteDiscarded says that a damaged state is being erased. The report goes with the last of them. It waits for the disk.
func (s *Store) NoteDiscarded(id keyspace.RangeID) error {
	d := &s.damage
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.unreadableFiles, id)
	if delete(d.ranges, id); len(d.ranges) > 0 || !d.isConfined() {
		return nil
	}
	return s.removeReport()
}

func (s *Store) removeReport() error {
	s.damage.report = ""
	return errors.Join(s.FS.Remove(s.path(damagedFile)), s.syncDir(s.Dir))
}
