package world

import "time"

type event struct {
	at      time.Duration
	serial  uint64
	process *Process // nil for the world's own events
	run     func()
}

func (e *event) before(o *event) bool { return e.at < o.at || e.at == o.at && e.serial < o.serial }

// queue is a binary heap. It is the simulator's inner loop, where the
// interface calls and boxing of container/heap would show.
type queue struct {
	heap   []event
	pushed uint64
}

func (q *queue) due(by time.Duration) bool { return len(q.heap) > 0 && q.heap[0].at <= by }

func (q *queue) push(e event) {
	q.pushed++
	e.serial = q.pushed
	q.heap = append(q.heap, e)
	i := len(q.heap) - 1
	for ; i > 0 && e.before(&q.heap[(i-1)/2]); i = (i - 1) / 2 {
		q.heap[i] = q.heap[(i-1)/2]
	}
	q.heap[i] = e
}

func (q *queue) pop() event {
	n := len(q.heap) - 1
	first, last := q.heap[0], q.heap[n]
	i := 0
	for child := 1; child < n; i, child = child, 2*child+1 {
		if child+1 < n && q.heap[child+1].before(&q.heap[child]) {
			child++
		}
		if !q.heap[child].before(&last) {
			break
		}
		q.heap[i] = q.heap[child]
	}
	q.heap[i], q.heap[n] = last, event{}
	q.heap = q.heap[:n]
	return first
}
