package snapshot

import (
	"bytes"
	"cmp"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchkv/larch/internal/base/chores"
	"github.com/larchkv/larch/internal/base/fence"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/harness/sim/world"
	"github.com/larchkv/larch/internal/network/peer"
	"github.com/larchkv/larch/internal/storage/room"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// fixture is two nodes in simulated time. The first has a range of several chunks, of which the second is a member.
type fixture struct {
	*world.World
	t        *testing.T
	from, to *node
	meta     statedb.Meta

	// These are for a test to change.
	copies       func(kind) int // how many times the network delivers a message
	captureDelay time.Duration
	refusal      *Outcome
	size         Size          // that is offered
	applied      uint64        // by the receiver
	hasLeft      bool          // the receiver is no member any more
	chunkTime    time.Duration // for which each chunk occupies the link
	distance     time.Duration // the delay of every message; if it is set, they keep their order

	linkFreeAt, longestQueue time.Duration
	chunks                   int // sent

	events []string // all that the two services have asked of their nodes, in order
}

type node struct {
	*Service
	*fixture
	id    keyspace.NodeID
	mux   peer.Mux
	fence *fence.Fence
	store *statedb.Store
}

func newFixture(t *testing.T, seed uint64) *fixture {
	f := &fixture{World: world.New(seed, nil), t: t, copies: func(kind) int { return 1 }}
	t.Cleanup(f.Close)
	f.from, f.to = f.newNode(1), f.newNode(2)
	d := keyspace.Initial(keyspace.FirstRange, []keyspace.Member{{Node: 1}, {Node: 2}, {Node: 3}})
	f.meta = statedb.Meta{Range: d, Applied: statedb.InitialApplied}
	f.must(f.from.store.Stage(f.meta).Install())
	rows := f.from.store.Range(d.ID)
	for i := range 100 {
		rows.Put(statedb.Rows, fmt.Appendf(nil, "key %03d", i), fmt.Append(nil, "the value of row ", i))
	}
	f.must(rows.Save(&f.meta))
	return f
}

func (f *fixture) newNode(id keyspace.NodeID) *node {
	rt, n := f.Spawn(0), &node{fixture: f, id: id}
	store, err := statedb.Open(statedb.Config{FS: vfs.NewMem(), Dir: "state", Logger: slog.New(slog.DiscardHandler)})
	f.must(err)
	f.t.Cleanup(func() { f.must(store.Close()) })
	n.store = store
	n.fence = fence.New(fence.Config{
		Runtime: rt, Node: id, Incarnation: 1, Known: fence.Incarnations{1: 1, 2: 1, 3: 1},
		Save: func(known fence.Incarnations) bool {
			f.Sleep(time.Second)
			f.note("n%d saved incarnation %d of n3", id, known[3])
			return true
		},
	})
	n.Service = New(Config{
		Runtime: rt, Network: network{n}, Mux: &n.mux, Fence: n.fence, Store: store, Receiver: f,
		ChunkBytes: 256, MemoryBytes: 16 << 20, Fatal: f.must, Observer: observe.Nobody{}, Chores: newBudget(rt, 1<<20),
		KindOf: func(_ *keyspace.Descriptor, to keyspace.Member) chores.Kind {
			if to.Learner {
				return chores.Move
			}
			return chores.CatchUp
		},
	})
	return n
}

// newBudget returns that of a node without callers.
func newBudget(rt sched.Runtime, bytesPerSec int64) *chores.Budget {
	return chores.New(chores.Config{
		Runtime: rt, BytesPerSec: bytesPerSec,
		CPUTime: func() time.Duration { return 0 }, Commands: func() uint64 { return 0 },
	})
}

// network is what one node sends. Delays differ, so messages can overtake each other.
type network struct{ *node }

func (n network) Send(to keyspace.NodeID, topic peer.Topic, message []byte) bool {
	if to == 3 { // it is dead
		return true
	}
	if len(message) > peer.MaxMessageBytes {
		return false
	}
	mux, message := &[]*node{1: n.from, 2: n.to}[to].mux, bytes.Clone(message)
	if kind(message[0]) == chunk {
		n.chunks++
	}
	if n.chunkTime > 0 && to == 2 {
		n.linkFreeAt = max(n.linkFreeAt, n.Now())
		if kind(message[0]) == chunk {
			n.linkFreeAt += n.chunkTime
		}
		n.longestQueue = max(n.longestQueue, n.linkFreeAt-n.Now())
		n.After(n.linkFreeAt-n.Now(), func() { n.must(mux.Deliver(n.id, topic, message)) })
		return true
	}
	for range n.copies(kind(message[0])) {
		delay := cmp.Or(n.distance, n.Between(time.Millisecond, 5*time.Millisecond))
		n.After(delay, func() { n.must(mux.Deliver(n.id, topic, message)) })
	}
	return true
}

func (f *fixture) must(err error) {
	if err != nil {
		f.t.Helper()
		f.t.Error(err)
	}
}

func (f *fixture) note(format string, args ...any) {
	f.events = append(f.events, fmt.Sprintf(format, args...))
}

func (f *fixture) HasApplied(index uint64) bool { return f.applied >= index }

// Reserve implements Receiver, and the fixture is also the Reservation.
func (f *fixture) Reserve(*keyspace.Descriptor, keyspace.ReplicaID, Size) (Reservation, Outcome) {
	if f.refusal != nil {
		return nil, *f.refusal
	}
	f.note("reserve")
	return f, Failed
}

func (f *fixture) Room() *room.Claim { return nil }

func (f *fixture) Cancel() { f.note("cancel") }

func (f *fixture) Install(st *statedb.Staging, done func(Outcome)) {
	f.note("install")
	f.must(st.Install())
	done(Installed)
}

// send offers the range under its present descriptor. What is captured is f.meta as it is by then.
func (f *fixture) send() {
	f.from.Send(Transfer{
		Range: f.meta.Range, To: f.meta.Range.Members[1], Size: f.size, IsNeedless: func() bool { return f.hasLeft },
		Capture: func(use func(*statedb.View)) {
			f.note("capture")
			f.After(f.captureDelay, func() { use(f.from.store.Range(keyspace.FirstRange).View(&f.meta)) })
		},
		Done: func(o Outcome) { f.note("%s", []string{Failed: "failed", Installed: "installed", Lost: "lost"}[o]) },
	})
}

// finish runs until every timeout has passed, and checks that neither end has kept a transfer.
func (f *fixture) finish() {
	f.t.Helper()
	f.Run(time.Minute)
	f.must(f.Failure())
	if out, in := len(f.from.active)+len(f.from.lines), f.to.Receiving(); out != 0 || in != 0 {
		f.t.Errorf("%d transfers are still being sent, and %d received", out, in)
	}
}

func (f *fixture) expect(events ...string) {
	f.t.Helper()
	f.finish()
	if !slices.Equal(f.events, events) {
		f.t.Errorf("got %q, want %q", f.events, events)
	}
}

func (f *fixture) count(event string) (n int) {
	for _, e := range f.events {
		if e == event {
			n++
		}
	}
	return n
}

func (n *node) checksum() uint64 {
	metas, err := n.store.Metas()
	n.must(err)
	if len(metas) == 0 {
		return 0
	}
	view := n.store.Range(keyspace.FirstRange).View(&metas[0])
	defer view.Close()
	sum, err := view.Checksum(func() {})
	n.must(err)
	return sum
}

func TestTheStateIsCapturedOnlyAfterTheReservationAndArrivesWhole(t *testing.T) {
	f := newFixture(t, 1)
	f.send()
	f.expect("reserve", "capture", "install", "installed")
	if f.to.checksum() != f.from.checksum() {
		t.Error("the receiver's state differs from the sender's")
	}
}

func TestAPairThatIsLargerThanAnyMessageArrives(t *testing.T) {
	for _, key := range []string{"a", "key 050", "z"} { // in the first chunk, a middle one and the last
		f := newFixture(t, 1)
		rows, value := f.from.store.Range(keyspace.FirstRange), make([]byte, peer.MaxMessageBytes+1)
		_, _ = rand.NewChaCha8([32]byte{}).Read(value) // which cannot fail
		rows.Put(statedb.Rows, []byte(key), value)
		f.must(rows.Save(&f.meta))
		f.copies = func(k kind) int {
			if k == fragment {
				return world.Pick(f.World, 0, 1, 1, 1, 1, 2)
			}
			return 1
		}
		f.send()
		f.expect("reserve", "capture", "install", "installed")
		if f.to.checksum() != f.from.checksum() {
			t.Errorf("with the pair at %q, the receiver's state differs from the sender's", key)
		}
	}
}

// The last answer may be lost too, so the sender may be told that the transfer failed.
func TestLostAndRepeatedMessagesChangeNothing(t *testing.T) {
	for seed := range uint64(20) {
		f := newFixture(t, seed)
		f.copies = func(kind) int { return world.Pick(f.World, 0, 1, 1, 1, 2, 3) }
		f.send()
		f.finish()
		once := f.count("capture") == 1 && f.count("install") == 1 && f.count("installed")+f.count("failed") == 1
		if !once || f.count("reserve") != 1+f.count("cancel") || f.to.checksum() != f.from.checksum() {
			t.Errorf("seed %d: after %q, the checksums are %x and %x", seed, f.events, f.from.checksum(), f.to.checksum())
		}
	}
}

func TestARefusalReachesTheSenderAndNothingIsCaptured(t *testing.T) {
	f := newFixture(t, 1)
	f.refusal = new(Lost)
	f.send()
	f.expect("lost")
}

func TestBothEndsGiveUpWhenTheNetworkIsCut(t *testing.T) {
	f, chunks := newFixture(t, 1), 0
	f.copies = func(k kind) int {
		if k == chunk {
			chunks++
		}
		if chunks > 2 {
			return 0
		}
		return 1
	}
	f.send()
	f.Run(transferTimeout * 3 / 2)
	if f.count("cancel") != 1 || f.count("failed") != 1 {
		t.Errorf("the reservation shuts out other senders until it is cancelled; got %q", f.events)
	}
	f.finish()
}

func TestAReservationWaitsForASlowCaptureButNotForEver(t *testing.T) {
	for delay, want := range map[time.Duration][]string{
		2 * transferTimeout:              {"reserve", "capture", "install", "installed"},
		maxPreparing + 2*transferTimeout: {"reserve", "capture", "cancel", "failed"},
	} {
		f := newFixture(t, 1)
		f.captureDelay = delay
		f.send()
		f.expect(want...)
	}
}

// The range goes on between the offer and the capture.
func TestACapturedStateMustStillFitItsReservation(t *testing.T) {
	for name, test := range map[string]struct {
		offeredEnd string
		change     func(*keyspace.Descriptor)
		want       []string
	}{
		"it has split":             {"", func(d *keyspace.Descriptor) { d.End = "key 050" }, []string{"install", "installed"}},
		"it has more keys":         {"key 050", func(d *keyspace.Descriptor) { d.End = "" }, []string{"cancel", "failed"}},
		"the receiver was removed": {"", func(d *keyspace.Descriptor) { d.Members = d.Members[:1] }, []string{"cancel", "failed"}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1)
			f.meta.Range.End = test.offeredEnd
			f.send()
			f.meta.Range = new(*f.meta.Range)
			test.change(f.meta.Range)
			f.expect(append([]string{"reserve", "capture"}, test.want...)...)
		})
	}
}

// Otherwise the new replica could restart, and count a vote from an old copy of a member.
func TestTheMembersIncarnationsAreDurableBeforeTheInstallation(t *testing.T) {
	f := newFixture(t, 1)
	f.from.fence.Learn(3, 7)
	f.send()
	f.expect("reserve", "capture", "n1 saved incarnation 7 of n3", "n2 saved incarnation 7 of n3", "install", "installed")
}

func TestTransfersBeyondTheLimitWaitAtTheSender(t *testing.T) {
	f := newFixture(t, 1)
	f.captureDelay = time.Second
	for range maxTransfers + 3 {
		f.send()
	}
	f.Run(f.captureDelay / 2)
	if got := f.to.Receiving(); got != maxTransfers {
		t.Errorf("%d transfers are under way, want %d", got, maxTransfers)
	}
	f.finish()
	if got := f.count("installed"); got != maxTransfers+3 {
		t.Errorf("%d of %d were installed", got, maxTransfers+3)
	}
}

func TestNoTransferWaitsBehindThoseForADeadNode(t *testing.T) {
	f := newFixture(t, 1)
	for range 10 * maxTransfers {
		f.from.Send(Transfer{Range: f.meta.Range, To: f.meta.Range.Members[2], Done: func(Outcome) {}})
	}
	f.send()
	f.Run(transferTimeout / 2)
	if f.count("installed") != 1 {
		t.Errorf("the live node's transfer has got as far as %v", f.events)
	}
	f.finish()
}

func TestANarrowLinkCarriesEachChunkOnce(t *testing.T) {
	alone := newFixture(t, 1)
	alone.chunkTime = time.Millisecond
	alone.send()
	alone.finish()

	f := newFixture(t, 1)
	f.chunkTime = 2 * transferTimeout / maxTransfers
	for range maxTransfers {
		f.send()
	}
	f.Run(time.Duration(maxTransfers*alone.chunks) * f.chunkTime)
	f.finish()
	if got := f.count("installed"); got != maxTransfers || f.chunks != maxTransfers*alone.chunks {
		t.Errorf("%d of %d were installed, in %d chunks where one takes %d", got, maxTransfers, f.chunks, alone.chunks)
	}
}
