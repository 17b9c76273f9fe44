package fence

import (
	"testing"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/sched"
)

// stalled is a runtime whose workers run only when told to.
type stalled struct {
	sched.Runtime
	tasks []sched.Task
}

func (s *stalled) Pool(string, int) sched.Pool { return s }
func (s *stalled) Submit(t sched.Task)         { s.tasks = append(s.tasks, t) }

func (s *stalled) run() {
	for len(s.tasks) > 0 {
		next := s.tasks[0]
		s.tasks = s.tasks[1:]
		next.Run()
	}
}

func TestWhatWaitsForAStalledDiskIsBounded(t *testing.T) {
	for _, bytes := range []int{0, 1 << 20} {
		rt, called := &stalled{}, 0
		f := New(Config{Runtime: rt, Node: 1, Incarnation: 1, Save: func(Incarnations) bool { return true }})
		count, capacity := func() { called++ }, maxWaitingBytes/max(bytes, leastBytes)
		f.Learn(2, 1)
		for i := range capacity + 10 {
			if taken := f.WhenSaved(bytes, count); taken != (i < capacity) || called > 0 {
				t.Fatalf("waiter %d of %d bytes: taken %v, with %d called before the save", i, bytes, taken, called)
			}
		}
		rt.run()
		if called != capacity {
			t.Errorf("%d were called, of %d that were taken", called, capacity)
		}
		f.Learn(2, 2)
		if !f.WhenSaved(bytes, count) {
			t.Error("a save did not release the waiters' bytes")
		}
	}
}

func TestAHistoryLacksOnlyWhatAnotherCopyHasDone(t *testing.T) {
	var h History
	for i := range keyspace.Incarnation(maxHistory + 1) {
		h = h.With(Position{Incarnation: 10 * (i + 1), Syncs: 100})
	}
	for seen, want := range map[Position]bool{
		{}:         false,
		{10, 1000}: false, // too long ago to tell
		{30, 100}:  false,
		{30, 101}:  true,
		{35, 1}:    true,
		{1000, 1}:  true,
	} {
		if h.Lacks(seen) != want {
			t.Errorf("that it lacks %v should be %v", seen, want)
		}
	}
}
