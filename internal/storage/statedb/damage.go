package statedb

// FindDamage reads through a range, and says whether that met corruption. A damaged range is never compacted.
// Nothing else may be using the store yet.
func (r *Range) FindDamage(meta *Meta) (found bool, _ error) {
	view := r.View(meta)
	defer view.Close()
	_, err := view.Checksum(func() {})
	if r.damaged = Corrupt(err); r.damaged {
		return true, nil
	}
	return false, err
}
