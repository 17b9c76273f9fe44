package adminclient

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"time"
)

// warnings returns a sentence for each thing that does no harm yet, and will if nobody acts.
func (r *roster) warnings() []string {
	var nodes []uint32
	var fullIn, window time.Duration = math.MaxInt64, math.MaxInt64
	for _, node := range slices.Sorted(maps.Keys(r.present)) {
		if f := r.present[node].IdsOutgrowDisk; f != nil {
			nodes = append(nodes, node)
			fullIn, window = min(fullIn, time.Duration(f.FullInNs)), min(window, time.Duration(f.AdvisedWindowNs))
		}
	}
	if len(nodes) == 0 {
		return []string{} // [] in JSON, not null
	}
	return []string{fmt.Sprintf("On %s, the ids will outgrow the disk at the present rate, in as little as %s: "+
		"grow the disks, add nodes, or remember ids for less long with `larch config set id-window %s`.",
		someNames(nodes), roughly(fullIn), roughly(window))}
}

// roughly rounds d down to a whole number of one unit, and to no less than a second.
func roughly(d time.Duration) string {
	switch {
	case d >= 3*time.Hour:
		return fmt.Sprintf("%dh", d/time.Hour)
	case d >= 3*time.Minute:
		return fmt.Sprintf("%dm", d/time.Minute)
	}
	return fmt.Sprintf("%ds", max(d/time.Second, 1))
}
