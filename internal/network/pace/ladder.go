package pace

import "time"

// dwell is how long a rung lasts at least. A longer period lowers the use of the processors, which is thus no proof
// that a shorter one would do.
const dwell = 5 * time.Second

// limits are the shares of the processors' time beyond which a rung is left. The gap between beginning a rung and
// ending it is wider than the share that it saves.
type limits struct{ shorterBelow, longerAbove float64 }

// ladder follows the use of the processors from one review to the next.
type ladder struct{ lastShare float64 }

// next returns the rung that a share calls for. It goes by two reviews in a row, so that a collection or a merge
// changes nothing.
func (l *ladder) next(share float64, rung int, present limits, mayEnd bool) int {
	least, most := min(share, l.lastShare), max(share, l.lastShare)
	l.lastShare = share
	switch {
	case least > present.longerAbove:
		return rung + 1
	case most < present.shorterBelow && mayEnd:
		return rung - 1
	}
	return rung
}
