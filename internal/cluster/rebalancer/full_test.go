package rebalancer_test

import (
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/harness/knownissue"
)

// One of five disks has room for only half of its share. The others have plenty.
func TestRangesLeaveAFullVoterThatIsBehindAndComeToRest(t *testing.T) {
	const ranges, replicasThatFit, replicaBytes = 20, 6, 1 << 29
	f := newFleet(t, 5, 1, nil)
	f.split(ranges)
	f.within(time.Minute, f.even())
	small := f.Machine(5)
	writeFor := func(d time.Duration) (changes int) {
		before := f.count(observe.MembersChanged)
		for i, end := 0, f.Now()+d; f.Now() < end; i++ {
			small.Disk.Free = uint64(max(0, replicasThatFit+2-len(small.Replicas())))*replicaBytes + 1<<20
			f.do(key(i%ranges), command.Command{Op: command.Incr, N: 1})
			f.Run(50 * time.Millisecond)
		}
		return f.count(observe.MembersChanged) - before
	}
	writeFor(time.Minute)
	if changes := writeFor(time.Minute); changes > 0 {
		t.Errorf("members changed %d times in the second minute", changes)
	}
	f.Run(5 * time.Second)
	knownissue.Expect(t, "no-room-left", f.Lagging())
}
