package scenario

import (
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/storage/calendar"
)

// A task takes no time in a story, but a real leader may be paused between any two readings of its clock.
func TestAPauseAnywhereInAMergeEndsNoHoldEarly(t *testing.T) {
	t.Parallel()
	for reading := 1; mergeWithPause(t, reading); reading++ {
	}
}

// mergeWithPause pauses a merge before its n-th reading of the clock, and reports whether it had so many.
func mergeWithPause(t *testing.T, n int) (paused bool) {
	const pause = 400 * time.Millisecond
	s := newStory(parseLine(t, "cluster nodes=1 replicas=1"))
	defer s.Close()
	s.tell(t, "split m", "add key=a", "add key=x", "reserve key=a", "reserve key=x")
	readings, process := 0, s.Machines[0].Process()
	process.Preempted = func() time.Duration {
		if readings++; readings == n {
			return pause
		}
		return 0
	}
	s.tell(t, "merge m background", "run 60ms")
	process.Preempted = nil
	s.tell(t, "run 1s", "add key=a", "add key=x")

	timeLeft := func(key string) time.Duration {
		holds := s.ask(key, command.Command{Op: command.Holds, N: 1}).Results[0].Items
		return time.Duration(holds[0].M) * time.Millisecond
	}
	if sooner := timeLeft("a") - timeLeft("x"); sooner > calendar.Grain {
		t.Errorf("after a pause at reading %d, the later of two holds ends %v sooner", n, sooner)
	}
	return readings >= n
}

// tell runs some lines of a story, whatever they print.
func (s *story) tell(t *testing.T, lines ...string) {
	for _, text := range lines {
		l := parseLine(t, text)
		if verbs[l.Cmd](s, l); s.Failure() != nil {
			t.Fatalf("%s: %v", text, s.Failure())
		}
	}
}

func parseLine(t *testing.T, text string) line {
	verb, args, err := datadriven.ParseLine(text)
	if err != nil {
		t.Fatal(err)
	}
	return line{t, &datadriven.TestData{Cmd: verb, CmdArgs: args}}
}
