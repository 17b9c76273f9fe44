package leadership

import "time"

// A node has room to spare while a step up would leave its processors less than roomyShare as occupied as they were
// under pressure. Its level may then rise by up to mostRise in each nextCutAfter.
const roomyShare, mostRise = 0.95, 2

// room compares how occupied a node's processors are with how they were when its level last fell.
type room struct {
	pressedSum, pressedCount float64 // over the signs of the present pressure
	whenLowered              float64 // their mean then
	// mostSince is the most that they have been since a time, at which the node was last pressed or judged.
	mostSince float64
	since     time.Duration
}

func (r *room) notePressed(now time.Duration, occupied float64) {
	r.pressedSum, r.pressedCount, r.mostSince, r.since = r.pressedSum+occupied, r.pressedCount+1, 0, now
}

func (r *room) noteLowered(now time.Duration) {
	if r.pressedCount > 0 {
		*r = room{whenLowered: r.pressedSum / r.pressedCount, since: now}
	}
}

// rise returns by what factor a node that is not pressed may raise its level now. Even if all of its processors' work
// grew with its level, they would stay less occupied than they were under pressure.
func (r *room) rise(now time.Duration, occupied float64) float64 {
	r.pressedSum, r.pressedCount, r.mostSince = 0, 0, max(r.mostSince, occupied)
	if now < r.since+nextCutAfter {
		return 1
	}
	most, allowed := r.mostSince, roomyShare*r.whenLowered
	if r.mostSince, r.since = 0, now; most/step >= allowed {
		return 1
	}
	return min(allowed/most, mostRise)
}
