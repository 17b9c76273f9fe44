package snapshot

import (
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/internal/base/fence"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/network/peer"
	"github.com/larchkv/larch/internal/storage/statedb"
)

type receiver struct {
	cfg    Config
	worker *sched.Queue
	active map[uint64]*incoming
	count  *atomic.Int32 // of the transfers that are active, here and in the node's other receivers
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
	wanted      uint64
	heardAt     time.Duration
}

func (r *receiver) handle(from keyspace.NodeID, k kind, id, number uint64, body wire.Reader) {
	in := r.active[id]
	switch {
	case in == nil && k == offer:
		r.handleOffer(&incoming{id: id, from: from, replica: keyspace.ReplicaID(number)}, &body)
	case in == nil && (k == chunk || k == enquiry):
		r.cfg.Network.Send(from, peer.Snapshot, header(end, id, uint64(Failed)))
	case in == nil:
	case k == withdrawn && in.reservation != nil:
		r.finish(in, Failed)
	case k == chunk && number == in.wanted && in.reservation != nil:
		r.heardAt[from] = r.cfg.Runtime.Now()
		r.handleChunk(in, &body)
	case k == enquiry && number == in.wanted:
		in.heardAt = r.cfg.Runtime.Now()
		r.cfg.Network.Send(from, peer.Snapshot, header(missed, id, body.Uint()))
	case k != withdrawn:
		r.ask(in)
	}
}

func (r *receiver) handleOffer(in *incoming, body *wire.Reader) {
	outcome := Failed
	size := Size{Bytes: body.Int(), HistoryBytes: body.Int(), OthersHave: body.Uint(), NeedlessFrom: body.Uint()}
	in.offered = keyspace.ReadDescriptor(body)
	if body.Err() == nil && r.count.Load() < maxTransfers {
		in.reservation, outcome = r.cfg.Receiver.Reserve(in.offered, in.replica, size)
	}
	if in.reservation == nil {
		r.finish(in, outcome)
		return
	}
	r.active[in.id] = in
	r.count.Add(1)
	r.ask(in)
	r.watch(in)
}

func (r *receiver) ask(in *incoming) {
	in.heardAt = r.cfg.Runtime.Now()
	r.cfg.Network.Send(in.from, peer.Snapshot, header(want, in.id, in.wanted))
}

func (r *receiver) watch(in *incoming) {
	r.cfg.Runtime.After(transferTimeout/4, func() {
		r.worker.Do(func() {
			switch since := r.cfg.Runtime.Now() - transferTimeout; {
			case in.reservation == nil:
			case in.heardAt >= since:
				r.watch(in)
			case r.heardAt[in.from] >= since:
				r.ask(in) // a sender that has forgotten the transfer says so
				r.watch(in)
			default:
				r.finish(in, Failed)
			}
		})
	})
}

func (r *receiver) handleChunk(in *incoming, body *wire.Reader) {
	last := body.Bool()
	if in.wanted == 0 {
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
	if err != nil {
		r.finish(in, Failed)
		return
	}
	in.wanted++
	r.ask(in)
	if last {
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
		r.count.Add(-1)
	}
	r.cfg.Network.Send(in.from, peer.Snapshot, header(end, in.id, uint64(outcome)))
}
