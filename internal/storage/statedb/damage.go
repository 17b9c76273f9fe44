package statedb

import (
	"slices"

	"github.com/larchkv/larch/internal/storage/sortedrun"
)

// FindDamage reads through a range if it uses any file that a report names, and says whether that met corruption.
// The halves of a split share files, and a bad page may be in only one of them. A damaged range is never compacted.
// Nothing else may be using the store yet.
func (r *Range) FindDamage(meta *Meta, report string) (found bool, _ error) {
	isSuspect := false
	for t := range trees {
		runs := r.hold(t)
		isSuspect = isSuspect || slices.ContainsFunc(runs, func(run *sortedrun.Run) bool { return run.IsNamedIn(report) })
		unref(runs)
	}
	if !isSuspect {
		return false, nil
	}
	view := r.View(meta)
	defer view.Close()
	_, err := view.Checksum(func() {})
	if r.damaged = Corrupt(err); r.damaged {
		return true, nil
	}
	return false, err
}
