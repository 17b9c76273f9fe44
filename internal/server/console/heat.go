package console

import (
	"math"
	"slices"
	"strings"

	"github.com/larchkv/larch/internal/base/keyspace"
)

const (
	// historyLength is how many periods the page looks back.
	historyLength = 120
	// maxRows bounds the height of a heat map. Beyond it, a row stands for several ranges.
	maxRows = 160

	// A cell is one byte: a level, which rises by levelsPerDoubling when the rate doubles, and a flag.
	levelsPerDoubling = 6
	splitFlag         = 0x80
)

// heat is the recent rates of all ranges.
//
// A range keeps its first key for life. So each gets the next slot when it is first seen, a column is just a rate
// for each slot of its time, and a range that is younger than a column was then part of the nearest older one to
// its left. A range that is merged away leaves its past to that one. No past map of the ranges need be kept.
type heat struct {
	slots   map[keyspace.RangeID]int
	ranges  []placed // in key order, if sorted
	sorted  bool
	columns [][]float32 // oldest first
}

type placed struct {
	id    keyspace.RangeID
	start string
	slot  int
}

func newHeat() *heat { return &heat{slots: map[keyspace.RangeID]int{}} }

func (h *heat) learn(d *keyspace.Descriptor) {
	if _, known := h.slots[d.ID]; !known && !d.IsDirectory() {
		h.slots[d.ID] = len(h.ranges)
		h.ranges, h.sorted = append(h.ranges, placed{d.ID, strings.Clone(d.Start), len(h.ranges)}), false
	}
}

// keepOnly forgets the ranges that are no longer there.
func (h *heat) keepOnly(standing map[keyspace.RangeID]bool) {
	var gone []int // their slots
	for _, r := range h.ranges {
		if !standing[r.id] {
			gone = append(gone, r.slot)
			delete(h.slots, r.id)
		}
	}
	if len(gone) == 0 {
		return
	}
	slices.Sort(gone)
	closedUp := func(slot int) int {
		below, _ := slices.BinarySearch(gone, slot)
		return slot - below
	}
	for c, old := range h.columns {
		column, heir := make([]float32, closedUp(len(old))), -1
		for _, r := range h.inKeyOrder() {
			if r.slot >= len(old) {
				continue
			}
			if standing[r.id] {
				heir = closedUp(r.slot)
			}
			if heir >= 0 {
				column[heir] += old[r.slot]
			}
		}
		h.columns[c] = column
	}
	h.ranges = slices.DeleteFunc(h.ranges, func(r placed) bool { return !standing[r.id] })
	for i, r := range h.ranges {
		h.ranges[i].slot, h.slots[r.id] = closedUp(r.slot), closedUp(r.slot)
	}
}

func (h *heat) inKeyOrder() []placed {
	if !h.sorted {
		slices.SortFunc(h.ranges, func(a, b placed) int { return strings.Compare(a.start, b.start) })
		h.sorted = true
	}
	return h.ranges
}

// holder returns the range that holds key, or zero.
func (h *heat) holder(key string) keyspace.RangeID {
	ranges := h.inKeyOrder()
	i, exact := slices.BinarySearchFunc(ranges, key, func(r placed, key string) int { return strings.Compare(r.start, key) })
	if exact {
		return ranges[i].id
	} else if i == 0 {
		return 0
	}
	return ranges[i-1].id
}

// record adds a column.
func (h *heat) record(busy []hotRange) {
	column := make([]float32, len(h.ranges))
	for _, r := range busy {
		if slot, known := h.slots[r.Range]; known {
			column[slot] += r.Reads + r.Writes // from two nodes, if the leader changed
		}
	}
	h.columns = recent(h.columns, column)
}

// recent adds to a history, and forgets what is too old.
func recent[T any](history []T, newest T) []T {
	return append(slices.Delete(history, 0, max(0, len(history)+1-historyLength)), newest)
}

type heatMap struct {
	Rows    []row  `json:"rows"`
	Columns int    `json:"columns"`
	Cells   []byte `json:"cells"` // column by column
}

type row struct {
	First  keyspace.RangeID `json:"first"`
	Start  string           `json:"start"`
	Ranges int              `json:"ranges"`
}

// draw maps the ranges from one up to another; zero is no bound. A cell shows the
// hottest of its ranges, since a mean would hide the very range that one is looking for.
func (h *heat) draw(from, to keyspace.RangeID) heatMap {
	all := h.inKeyOrder()
	position := func(id keyspace.RangeID) int { return slices.IndexFunc(all, func(r placed) bool { return r.id == id }) }
	first, end := max(0, position(from)), position(to)
	if end <= first {
		end = len(all)
	}
	shown := all[first:end]
	m := heatMap{Rows: make([]row, min(len(shown), maxRows)), Columns: len(h.columns), Cells: []byte{}}
	for i := range m.Rows {
		a, b := i*len(shown)/len(m.Rows), (i+1)*len(shown)/len(m.Rows)
		m.Rows[i] = row{shown[a].id, legible(shown[a].start), b - a}
	}
	for c, column := range h.columns {
		older := len(h.columns[max(0, c-1)]) // slots from here on are new in this column
		var rate float32
		next := 0
		advance := func() (isNew bool) {
			slot := all[next].slot
			next++
			if slot < len(column) {
				rate = column[slot]
			}
			return older <= slot && slot < len(column)
		}
		for next < first {
			advance()
		}
		for _, r := range m.Rows {
			var hottest float32
			var flag byte
			for range r.Ranges {
				if advance() {
					flag = splitFlag
				}
				hottest = max(hottest, rate)
			}
			m.Cells = append(m.Cells, flag|level(hottest))
		}
	}
	return m
}

func level(rate float32) byte {
	return byte(min(math.Round(levelsPerDoubling*math.Log2(1+float64(rate))), splitFlag-1))
}
