package wire

// List appends the number of items, and then each item.
func List[T any](b []byte, items []T, appendItem func(T, []byte) []byte) []byte {
	b = Len(b, len(items))
	for _, item := range items {
		b = appendItem(item, b)
	}
	return b
}

// ReadList decodes what List wrote. It returns nil if there are no items.
func ReadList[T any](r *Reader, readItem func(*Reader) T) (items []T) {
	for n := r.Len(); n > 0 && r.Err() == nil; n-- {
		items = append(items, readItem(r))
	}
	return items
}
