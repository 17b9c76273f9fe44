package apply

import "github.com/larchkv/larch/internal/statemachine/carts"

// tally is that of a key's range, once it has been counted.
func (n *node) tally(key string) carts.Tally {
	m := n.owner(key)
	if count := m.BeginCount(); count != nil {
		must(n.t, count.Run(func() {}))
		m.EndCount(count)
	}
	return m.news.tally
}
