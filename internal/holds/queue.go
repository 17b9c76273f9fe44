package holds

import "time"

type due struct {
	at  time.Duration
	ref Ref
}

// queue is a binary heap, soonest first. Package container/heap would allocate for every push.
type queue []due

func (q *queue) push(d due) {
	h := append(*q, d)
	for i := len(h) - 1; i > 0 && h[i].at < h[(i-1)/2].at; i = (i - 1) / 2 {
		h[i], h[(i-1)/2] = h[(i-1)/2], h[i]
	}
	*q = h
}

func (q *queue) pop() {
	h := *q
	h[0], h = h[len(h)-1], h[:len(h)-1]
	for i, child := 0, 1; child < len(h); i, child = child, 2*child+1 {
		if child+1 < len(h) && h[child+1].at < h[child].at {
			child++
		}
		if h[i].at <= h[child].at {
			break
		}
		h[i], h[child] = h[child], h[i]
	}
	*q = h
}
