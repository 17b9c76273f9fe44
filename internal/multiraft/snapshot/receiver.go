package snapshot

import (
	"maps"
	"slices"
	"time"

	"github.com/larchkv/larch/internal/base/chores"
	"github.com/larchkv/larch/internal/base/fence"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/network/peer"
	"github.com/larchkv/larch/internal/storage/statedb"
)

type receiver struct {
	cfg     Config
	service *Service
	worker  *sched.Queue
	stint   stint
	active  map[uint64]*incoming
	// heardAt has the time of each node's last chunk.
	heardAt map[keyspace.NodeID]time.Duration
}

type incoming struct {
	id          uint64
	from        keyspace.NodeID
	offered     *keyspace.Descriptor
	replica     keyspace.ReplicaID
	reservation Reservation // nil once the installation has begun
	staging     *statedb.Staging
	wanted      uint64 // the number of the next chunk to be staged
	// arrived has the chunks from that one on, by their numbers, until they have had their turns.
	arrived    map[uint64]arrival
	awaitsTurn bool
	fragments  []byte // that have had their turns since the last chunk

	beganAt, heardAt time.Duration
	lasted           time.Duration // until its latest chunk was staged
	contestedAt      time.Duration // when an offer was first refused during its latest silence
}

// arrival is a chunk or a fragment.
type arrival struct {
	kind kind
	body []byte
}

func (r *receiver) handle(from keyspace.NodeID, k kind, id, number uint64, body wire.Reader) {
	in := r.active[id]
	switch {
	case in == nil && k == offer:
		r.handleOffer(&incoming{id: id, from: from, replica: keyspace.ReplicaID(number)}, &body)
	case in == nil && (k == chunk || k == fragment || k == enquiry):
		r.cfg.Network.Send(from, peer.Snapshot, header(end, id, uint64(Failed)))
	case in == nil:
	case k == withdrawn && in.reservation != nil:
		r.finish(in, Failed)
	case (k == chunk || k == fragment) && in.expects(number):
		in.heardAt = r.cfg.Runtime.Now()
		in.arrived[number], r.heardAt[from] = arrival{k, body.Rest()}, in.heardAt
		r.goOn(in)
	case k == enquiry && number == in.wanted && !in.hasArrived(number):
		in.heardAt = r.cfg.Runtime.Now()
		r.cfg.Network.Send(from, peer.Snapshot, header(missed, id, body.Uint()))
	case k != withdrawn:
		r.ask(in)
	}
}

// expects reports whether a chunk has yet to be staged, and is one that a sender may have in flight.
func (in *incoming) expects(number uint64) bool {
	return in.reservation != nil && in.wanted <= number && number < in.wanted+maxChunksAhead
}

func (in *incoming) hasArrived(number uint64) bool {
	_, found := in.arrived[number]
	return found
}

func (r *receiver) handleOffer(in *incoming, body *wire.Reader) {
	outcome := Failed
	size := Size{Bytes: body.Int(), HistoryBytes: body.Int(), OthersHave: body.Uint(), NeedlessFrom: body.Uint()}
	in.offered = keyspace.ReadDescriptor(body)
	if body.Err() == nil && r.service.receiving.Load() < maxTransfers {
		in.reservation, outcome = r.cfg.Receiver.Reserve(in.offered, in.replica, size)
	}
	if in.reservation == nil {
		for i := range r.service.receivers { // the sender will offer again
			other := &r.service.receivers[i]
			other.worker.Do(other.dropSilent)
		}
		r.finish(in, outcome)
		return
	}
	r.active[in.id], in.arrived, in.beganAt = in, map[uint64]arrival{}, r.cfg.Runtime.Now()
	r.service.receiving.Add(1)
	r.ask(in)
	r.watch(in)
}

func (r *receiver) ask(in *incoming) {
	in.heardAt = r.cfg.Runtime.Now()
	r.sendWant(in)
}

// sendWant also tells the sender that the receiver is still there.
func (r *receiver) sendWant(in *incoming) {
	r.cfg.Network.Send(in.from, peer.Snapshot, wire.Int(header(want, in.id, in.wanted), r.cfg.Store.RoomForFiles()))
}

// silence returns for how long nothing has been heard of a transfer, nor any chunk from its sender.
func (r *receiver) silence(in *incoming) time.Duration {
	return r.cfg.Runtime.Now() - max(in.heardAt, r.heardAt[in.from])
}

func (r *receiver) watch(in *incoming) {
	r.cfg.Runtime.After(transferTimeout/4, func() {
		r.worker.Do(func() {
			switch silence := r.silence(in); {
			case in.reservation == nil:
				return
			case silence > patience(in.lasted):
				r.finish(in, Failed)
				return
			case r.cfg.Runtime.Now() > in.heardAt+transferTimeout: // a sender that has forgotten the transfer says so
				r.sendWant(in)
			}
			r.watch(in)
		})
	})
}

// dropSilent ends the transfers whose senders may be dead, since they hold keys, room and places that others need.
// It is called whenever an offer has been refused.
//
// That offer may only be the first to arrive after this node's own link was broken, even if it is for the same keys: a
// range's old leader and its new one both send. So a silent sender has a transferTimeout from then to be heard.
func (r *receiver) dropSilent() {
	now := r.cfg.Runtime.Now()
	for _, id := range slices.Sorted(maps.Keys(r.active)) {
		in := r.active[id]
		silence := r.silence(in)
		if in.reservation == nil || silence <= longestPause {
			continue
		}
		if in.contestedAt <= now-silence {
			in.contestedAt = now
		}
		if now > in.contestedAt+transferTimeout {
			r.finish(in, Failed)
		}
	}
}

// goOn has the next chunk staged in its turn, if it has arrived.
func (r *receiver) goOn(in *incoming) {
	if in.awaitsTurn || in.reservation == nil || !in.hasArrived(in.wanted) {
		return
	}
	in.awaitsTurn = true
	self, _ := in.offered.Member(in.replica)
	chore := r.cfg.kindOf(in.offered, self, in.lasted)
	stage := func() handled {
		next := in.arrived[in.wanted]
		delete(in.arrived, in.wanted)
		r.handleArrival(in, next)
		isOfFile := in.staging != nil && in.staging.IsCopying()
		return handled{len(next.body), isOfFile, in.reservation != nil && in.hasArrived(in.wanted)}
	}
	r.cfg.Chores.Await(chore, chores.Cost{}, func() {
		r.worker.Do(func() {
			if in.awaitsTurn = false; in.reservation != nil {
				r.stint.inOneTurn(&r.cfg, chore, stage)
				r.goOn(in)
			}
		})
	})
}

// handleArrival keeps a fragment, or stages a chunk together with the fragments before it.
func (r *receiver) handleArrival(in *incoming, next arrival) {
	if next.kind == fragment {
		in.fragments = append(in.fragments, next.body...)
		r.askForNext(in)
		return
	}
	if in.fragments != nil {
		next.body, in.fragments = append(in.fragments, next.body...), nil
	}
	body := wire.Read(next.body)
	r.handleChunk(in, &body)
}

func (r *receiver) askForNext(in *incoming) {
	in.wanted, in.lasted = in.wanted+1, r.cfg.Runtime.Now()-in.beganAt
	r.ask(in)
}

func (r *receiver) handleChunk(in *incoming, body *wire.Reader) {
	last := body.Bool()
	if in.staging == nil {
		meta := statedb.ReadMeta(body)
		incarnations := fence.ReadIncarnations(body)
		if body.Err() != nil || !in.fits(meta.Range) || !r.cfg.Build.Reads(meta.Format) {
			r.finish(in, Failed)
			return
		}
		r.cfg.Fence.LearnAll(incarnations)
		in.staging = r.cfg.Store.Stage(meta)
		in.staging.Room = in.reservation.Room()
	}
	// Nothing has been promised yet, so even a full disk only fails the transfer.
	err := body.Err()
	if err == nil {
		err = in.staging.Add(body.Rest(), last)
	}
	if statedb.Failed(err) {
		r.cfg.Fatal(err)
	}
	if err != nil || !last && in.reservation.HasApplied(in.staging.Meta.Applied.Index) {
		r.finish(in, Failed)
		return
	}
	if r.askForNext(in); last {
		r.install(in)
	}
}

// install hands a whole snapshot over, once the incarnations that came with it are durable.
func (r *receiver) install(in *incoming) {
	reservation := in.reservation
	done := func(o Outcome) { r.worker.Do(func() { r.finish(in, o) }) }
	if r.cfg.Fence.WhenSaved(0, func() { reservation.Install(in.staging, done) }) {
		in.reservation = nil
	} else {
		r.finish(in, Failed)
	}
}

// fits reports whether d, captured after the offer, still lies within what was reserved.
func (in *incoming) fits(d *keyspace.Descriptor) bool {
	_, member := d.Member(in.replica)
	return member && d.ID == in.offered.ID && in.offered.Covers(d.Span) && d.Start == in.offered.Start
}

func (r *receiver) finish(in *incoming, outcome Outcome) {
	if in.reservation != nil {
		in.reservation.Cancel()
		in.reservation = nil
	}
	if in.staging != nil {
		in.staging.Discard()
	}
	if r.active[in.id] == in {
		delete(r.active, in.id)
		r.service.receiving.Add(-1)
	}
	r.cfg.Network.Send(in.from, peer.Snapshot, header(end, in.id, uint64(outcome)))
}
