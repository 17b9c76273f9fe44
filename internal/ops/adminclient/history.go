package adminclient

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"time"
)

// History is how much history a cluster keeps, as far as its live nodes say.
type History struct {
	Window time.Duration `json:"window_ns"` // the setting
	// Kept is how far back the history of every key is complete. A cursor or an undo that needs more is refused.
	Kept      time.Duration `json:"kept_ns"`
	MostBytes int64         `json:"most_bytes"` // on any one node
}

// history returns nil if all the nodes are of a release that does not report it.
func (r *roster) history() (all *History) {
	for _, summary := range r.present {
		h := summary.GetHistory()
		if h == nil {
			continue
		}
		if all == nil {
			all = &History{Kept: math.MaxInt64}
		}
		all.Window, all.Kept = max(all.Window, time.Duration(h.WindowNs)), min(all.Kept, time.Duration(h.KeptNs))
		all.MostBytes = max(all.MostBytes, h.Bytes)
	}
	return all
}

// historyWarnings names the nodes that lack room for the history's whole window.
func (r *roster) historyWarnings() []string {
	var nodes []uint32
	room := time.Duration(math.MaxInt64)
	for _, node := range slices.Sorted(maps.Keys(r.present)) {
		if h := r.present[node].GetHistory(); h.GetRoomNs() < h.GetWindowNs() {
			nodes, room = append(nodes, node), min(room, time.Duration(h.RoomNs))
		}
	}
	if len(nodes) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("On %s, there is room for as little as %v of history, so feeds, backups and `larch undo` "+
		"cannot reach back as far as is set: grow the disks or add nodes, or give them more --memory if they have space.",
		someNames(nodes), room)}
}
