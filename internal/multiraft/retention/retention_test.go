package retention

import (
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/storage/datadir"
)

// The rates are the shop's at 750,000 commands a second. Trimmed files keep their space until the next flush.
func TestTheHistoriesOfThreeNodesOnOneDiskGiveWayToTheirIDs(t *testing.T) {
	const historyPerSecond, otherPerSecond, flushSeconds = 6_600_000, 5_000_000, 30
	disk := datadir.Space{Free: 42e9, Reserve: 1 << 30}
	var histories [3]int64
	var trimmed int64
	for second := range 40 * 60 {
		for node := range histories {
			disk.Free -= historyPerSecond + otherPerSecond
			grown := histories[node] + historyPerSecond
			histories[node] = min(grown, historyBudgetBytes(&disk, grown))
			trimmed += grown - histories[node]
			if keptSeconds := histories[node] / historyPerSecond; keptSeconds < int64(min(second, 60)) {
				t.Fatalf("in second %d, with %d bytes free, a node keeps only %d s of history", second, disk.Free, keptSeconds)
			}
		}
		if disk.Free < 2*disk.Reserve {
			t.Fatalf("in second %d only %d bytes are free", second, disk.Free)
		}
		if second%flushSeconds == 0 {
			disk.Free, trimmed = disk.Free+trimmed, 0
		}
	}
}

func TestOnlyAShortDiskCutsTheHistory(t *testing.T) {
	const down, stalled = 0, stalledInFormat11
	d := &keyspace.Descriptor{Members: []keyspace.Member{{Node: 1}, {Node: 2}, {Node: 3}}}
	for rooms, want := range map[[3]time.Duration]time.Duration{
		{Unlimited, Unlimited, stalled}:   Unlimited,
		{Unlimited, time.Minute, stalled}: time.Minute,
		{Unlimited, Unlimited, NoRoom}:    minorityWindow,
		{Unlimited, stalled, stalled}:     Unlimited,
		{Unlimited, down, stalled}:        Unlimited,
		{Unlimited, down, NoRoom}:         0,
	} {
		got := roomAmong(d, func(node keyspace.NodeID) (time.Duration, bool) {
			return statedRoom(rooms[node-1]), rooms[node-1] != down
		})
		if got.Truncate(time.Second) != want.Truncate(time.Second) {
			t.Errorf("members with room for %v keep %v, and not %v", rooms, got, want)
		}
	}
}
