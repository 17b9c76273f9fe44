package datadir

import (
	"encoding/json"
	"fmt"

	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// The label's Format is the latest version of which the folder may hold anything. A build that does not read that
// version refuses the folder, and leaves it as it is. Opening a folder never raises it, so that going back to the build
// before is only a restart. It rises when the folder joins a cluster, and when that finalizes an upgrade.

// Build returns the one that has opened the store.
func (s *Store) Build() formats.Build { return s.cfg.Build }

// Format returns the label's. It does not block.
func (s *Store) Format() formats.Version {
	v, _ := formats.Numbered(s.currentLabel().Format)
	return v
}

// RaiseFormat durably makes the builds from before a version refuse the folder. A folder that has joined no cluster
// holds nothing, and takes even a lower version: the last cluster that admitted it may have been another.
func (s *Store) RaiseFormat(to formats.Version) error {
	l := s.currentLabel()
	isRaised := l.Format == to.Number() || l.Format > to.Number() && l.adopted()
	if err := s.cfg.Build.Check("the cluster", to); err != nil || isRaised {
		return err
	}
	return s.updateLabel(func(l *label) { l.Format = to.Number() })
}

// CheckFormat refuses a folder that a build does not read, and changes nothing. Open finds all else that is wrong.
func (d Folder) CheckFormat(build formats.Build) error {
	var saved struct{ Format int } // all that every version's label is sure to have
	data, _ := d.ReadFile(labelFile)
	if json.Unmarshal(data, &saved) != nil {
		return nil
	}
	if v, known := formats.Numbered(saved.Format); known {
		return build.Check("the data folder "+d.Dir, v)
	}
	return nil
}

// checkLabelFormat is CheckFormat for a label that has been read, and converted if it is the Predecessor's.
func (s *Store) checkLabelFormat() error {
	v, known := formats.Numbered(s.label.Format)
	if !known {
		return fmt.Errorf("its format is %d, and this build speaks only %v; run the version of Larch that wrote it",
			s.label.Format, s.cfg.Build)
	}
	return s.cfg.Build.Check("the data folder", v)
}

// checkRangeFormats refuses a folder in which some replica is of a later version than this build.
func (s *Store) checkRangeFormats(metas []statedb.Meta) error {
	for i := range metas {
		if meta := &metas[i]; !s.cfg.Build.Reads(meta.Format) {
			return s.cfg.Build.Check(fmt.Sprint("its replica of r", meta.Range.ID), meta.Format)
		}
	}
	return nil
}
