package statedb

import (
	"github.com/larchkv/larch/internal/storage/sortedrun"
	"github.com/larchkv/larch/internal/sys/pread"
)

// FindDamage reads through a range, and says whether that met corruption. A damaged range is never compacted.
// Nothing else may be using the store yet.
func (r *Range) FindDamage(meta *Meta) (found bool, _ error) {
	if r.damaged { // it has lost a save, and would read as if that had never been made
		return true, nil
	}
	view := r.View(meta)
	defer view.Close()
	err := view.checkSizes()
	if err == nil {
		_, err = Excerpt{view.runs[Carts]}.EachTag(Carts.Bounds(meta.Range.Span), 0, everyTag)
	}
	if err == nil {
		_, err = view.Checksum(func() {})
	}
	if r.damaged = Corrupt(err); r.damaged {
		r.unreadableFile = pread.UnreadableFile(err)
		return true, nil
	}
	return false, err
}

// everyTag has all the tags read, since they too can lie on a bad sector.
func everyTag(sortedrun.Tag) bool { return true }

// UnreadableFile returns the file whose read error has made the range damaged, or "".
func (r *Range) UnreadableFile() string { return r.unreadableFile }

// checkSizes finds a lost file, even if the view needs none of its pages.
func (v *View) checkSizes() error {
	for t := range trees {
		for _, run := range v.runs[t] {
			if !run.InFile() {
				continue
			}
			if err := run.CheckSize(); err != nil {
				return err
			}
		}
	}
	return nil
}
