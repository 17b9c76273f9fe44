package snapshot

import (
	"fmt"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/chores"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/harness/sim/world"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// newLargeFixture has a range of some thousands of chunks, and a sender with that rate.
func newLargeFixture(t *testing.T, bytesPerSec int64) *fixture {
	f := newFixture(t, 1)
	f.from.cfg.Chores = newBudget(f.from.cfg.Runtime, bytesPerSec)
	rows := f.from.store.Range(f.meta.Range.ID)
	for i := range 40_000 {
		rows.Put(statedb.Rows, fmt.Appendf(nil, "more %05d", i), fmt.Append(nil, "the value of row ", i))
	}
	f.must(rows.Save(&f.meta))
	return f
}

func TestThePaceDoesNotKeepAVoterBehindForAMinute(t *testing.T) {
	for _, learner := range []bool{false, true} {
		f := newLargeFixture(t, 4<<10)
		f.meta.Range.Members[1].Learner = learner
		f.send()
		f.Run(30 * time.Second)
		if installed := f.count("installed") == 1; installed == learner {
			t.Errorf("after 30 s, where the member's being a learner is %v: %q", learner, f.events)
		}
		f.Run(5 * time.Minute)
		f.expect("reserve", "capture", "install", "installed")
	}
}

// moveFar makes the receiver a learner, 70 ms of round trip away.
func (f *fixture) moveFar() {
	f.meta.Range.Members[1].Learner, f.distance = true, 35*time.Millisecond
	f.must(f.from.store.Range(f.meta.Range.ID).Save(&f.meta))
}

// arrivesWhole checks that a transfer has been installed, and has changed nothing.
func (f *fixture) arrivesWhole() {
	f.t.Helper()
	f.expect("reserve", "capture", "install", "installed")
	if f.to.checksum() != f.from.checksum() {
		f.t.Error("the receiver's state differs from the sender's")
	}
}

func TestDistanceCostsATransferOnlyAFewRoundTrips(t *testing.T) {
	f := newLargeFixture(t, 1<<20)
	f.moveFar()
	f.send()
	f.Run(3 * time.Second)
	if f.count("installed") != 1 || f.chunks < 1000 {
		t.Errorf("after 3 s and %d chunks: %q", f.chunks, f.events)
	}
	f.arrivesWhole()
}

// Old entries and the directory's news go by the same link.
func TestANarrowLinkIsKeptBusyAndItsQueueShort(t *testing.T) {
	f := newLargeFixture(t, 1<<20)
	f.chunkTime = 5 * time.Millisecond
	began := f.Now()
	f.send()
	f.arrivesWhole()
	if idle := f.linkFreeAt - began - time.Duration(f.chunks)*f.chunkTime; f.longestQueue > 3*queueTime || idle > time.Second {
		t.Errorf("messages waited for up to %v, and the link was idle for %v", f.longestQueue, idle)
	}
}

// cutAfterAWhile starts a transfer that takes half a minute, and loses all messages after two thirds of that.
func cutAfterAWhile(t *testing.T) *fixture {
	f := newLargeFixture(t, 32<<10)
	f.moveFar()
	f.send()
	f.Run(20 * time.Second)
	if f.count("installed") > 0 {
		t.Fatal("the transfer is too short for this test")
	}
	f.copies = func(kind) int { return 0 }
	return f
}

func TestALongTransferGoesOnWhereItWasCutOff(t *testing.T) {
	whole := newLargeFixture(t, 1<<20)
	whole.send()
	whole.finish()

	f := cutAfterAWhile(t)
	f.Run(4 * transferTimeout)
	f.copies = func(kind) int { return 1 }
	f.arrivesWhole()
	if f.chunks > whole.chunks+maxChunksAhead {
		t.Errorf("%d chunks were sent, where %d will do", f.chunks, whole.chunks)
	}
}

func TestALongTransferIsGivenUpInTheEnd(t *testing.T) {
	f := cutAfterAWhile(t)
	f.finish()
	if f.count("cancel") != 1 || f.count("failed") != 1 {
		t.Errorf("got %q", f.events)
	}
}

// Its sender may be dead, and the range may need the member.
// passOnlyOffers has the receiver refuse an offer of a range in each second, and hear nothing else.
func (f *fixture) passOnlyOffers(id keyspace.RangeID, lasts time.Duration) {
	f.refusal = new(Failed)
	f.copies = func(k kind) int {
		if k == offer {
			return 1
		}
		return 0
	}
	offered := keyspace.Initial(id, f.meta.Range.Members)
	for range lasts / time.Second {
		f.from.Send(Transfer{Range: offered, To: offered.Members[1], Done: func(Outcome) {}})
		f.Run(time.Second)
	}
}

// The sender has died, and the range's next leader offers a snapshot of its own.
func TestASilentTransferGivesWayToAnOfferThatIsRefused(t *testing.T) {
	f := cutAfterAWhile(t)
	if f.passOnlyOffers(keyspace.FirstRange, transferTimeout+2*time.Second); f.count("cancel") != 1 {
		t.Errorf("the silent transfer has kept its reservation: %q", f.events)
	}
	f.finish()
}

// After the receiver's own link was broken, another offer may arrive before the sender has been heard again.
func TestASilentTransferOutlastsOffersOnlyForAWhile(t *testing.T) {
	for _, offered := range []keyspace.RangeID{keyspace.DirectoryRange, keyspace.FirstRange} {
		for silentFor, wantCancelled := range map[time.Duration]int{time.Second: 0, transferTimeout + 2*time.Second: 1} {
			f := cutAfterAWhile(t)
			f.Run(transferTimeout + time.Second)
			if f.passOnlyOffers(offered, silentFor); f.count("cancel") != wantCancelled {
				t.Fatalf("after refusals of r%d for %v: %q", offered, silentFor, f.events)
			}
			if f.copies = func(kind) int { return 1 }; wantCancelled == 0 {
				f.arrivesWhole()
			}
		}
	}
}

func TestATransferEndsWhenItsMemberLeavesTheRange(t *testing.T) {
	f := newLargeFixture(t, 32<<10)
	f.moveFar()
	f.send()
	f.Run(5 * time.Second)
	f.hasLeft = true
	f.expect("reserve", "capture", "failed", "cancel")
}

func TestChunksThatAreLostRepeatedOrOvertakenAreStagedOnceAndInOrder(t *testing.T) {
	f := newLargeFixture(t, 1<<20)
	f.copies = func(k kind) int {
		if k != end && k != offer && f.Chance(0.005) {
			return world.Pick(f.World, 0, 2)
		}
		return 1
	}
	f.send()
	f.arrivesWhole()
}

// Three other chores leave a move a quarter of the rate, at which it would take twenty minutes.
func TestALongMoveGetsAheadOfOtherChores(t *testing.T) {
	f := newLargeFixture(t, 4<<10)
	f.moveFar()
	for _, k := range []chores.Kind{chores.Import, chores.Scan, chores.Backup} {
		f.from.cfg.Chores.Run(k, func() (bytes int, last bool) { return 256, f.count("installed") > 0 })
	}
	f.send()
	if f.Run(10 * time.Minute); f.count("installed") != 1 {
		t.Errorf("after %d chunks: %q", f.chunks, f.events)
	}
	f.arrivesWhole()
}

func TestAVoterIsSentFewLargeSnapshotsAtOnceAndNoSmallOneWaitsForThem(t *testing.T) {
	const large = 5
	f := newFixture(t, 1)
	f.captureDelay, f.size.Bytes = time.Second, LargeBytes
	for range large {
		f.send()
	}
	f.size.Bytes = 0
	f.send()
	f.Run(f.captureDelay / 2)
	if got := f.count("capture"); got != maxLargeForVoters+1 {
		t.Errorf("%d states have been captured", got)
	}
	if f.finish(); f.count("installed") != large+1 {
		t.Errorf("got %q", f.events)
	}
}

func TestASnapshotEndsOnceTheLogHasOvertakenIt(t *testing.T) {
	f := newFixture(t, 1)
	f.applied = f.meta.Applied.Index
	f.send()
	f.expect("reserve", "capture", "cancel", "failed")
}

// Each turn waits for a follower that is replaying.
func TestATurnCarriesManyChunks(t *testing.T) {
	f := newLargeFixture(t, 1<<30)
	yields, receivers := 0, &f.to.receivers
	for i := range receivers {
		receivers[i].cfg.Runtime = crowded{receivers[i].cfg.Runtime, f, &yields}
	}
	f.send()
	if f.expect("reserve", "capture", "install", "installed"); yields > f.chunks/4 {
		t.Errorf("%d chunks took %d turns", f.chunks, yields)
	}
}

// A rebuild has so many transfers at once that each has only one chunk in flight.
func TestManyTransfersShareTheWaitsOfTheirWorkers(t *testing.T) {
	f := newLargeFixture(t, 1<<30)
	sending, receiving := 0, 0
	f.from.cfg.Runtime = crowded{f.from.cfg.Runtime, f, &sending}
	for i := range f.to.receivers {
		r := &f.to.receivers[i]
		r.cfg.Runtime = crowded{r.cfg.Runtime, f, &receiving}
	}
	for range maxTransfers {
		f.send()
	}
	if f.finish(); f.count("installed") != maxTransfers {
		t.Fatalf("got %q", f.events)
	}
	if waits := max(sending, receiving); waits > f.chunks/8 || min(sending, receiving) < f.chunks/32 {
		t.Errorf("for %d chunks the sender made way %d times, and the receiver %d", f.chunks, sending, receiving)
	}
}

// crowded is a Runtime on which yielding takes 5 ms.
type crowded struct {
	sched.Runtime
	fixture *fixture
	yields  *int
}

func (c crowded) Yield() {
	*c.yields++
	c.fixture.Sleep(5 * time.Millisecond)
}
