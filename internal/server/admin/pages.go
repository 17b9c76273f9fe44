package admin

import (
	"cmp"
	"context"
	"math"
	"slices"

	"google.golang.org/grpc/status"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/ops/adminpb"
	"github.com/larchkv/larch/internal/server/rpc"
)

const (
	// minPageBytes is about what every call is charged anyway. A page grows from there, but only with memory that is to
	// be had without waiting. So an operator is answered during a flood too.
	minPageBytes = 16 << 10
	// A page takes at most one in pageShare of what its connection could claim, and leaves the rest to clients.
	pageShare = 4

	// idBytes is what a range takes in a page that only names it, and itemBytes what it takes otherwise, besides its keys.
	idBytes   = 80
	itemBytes = 1 << 10
)

// listedBytes is the memory that a range takes in a reply, which has its keys once as a message and once encoded.
// d may be nil.
func listedBytes(d *keyspace.Descriptor) int {
	if d == nil {
		return itemBytes
	}
	return itemBytes + 2*(len(d.Start)+len(d.End))
}

// A place is an adminpb.Place.
type place struct {
	start string
	id    keyspace.RangeID
}

func (p place) compare(q place) int {
	return cmp.Or(cmp.Compare(p.start, q.start), cmp.Compare(p.id, q.id))
}

// A page picks the first ranges from some place on, out of those that it is offered in any order.
//
// Nothing is kept between two pages, so ranges may change meanwhile. That is why lists are in key order: a range keeps
// its first key, and the child of a split comes after its parent. So either the parent is listed with the child's keys,
// or the child is listed.
type page struct {
	from  place
	next  *place // the first that has found no room, if any has
	limit int
	// claim asks for the memory by which the limit would rise.
	claim func(limit, more int) bool

	items []item // they take at most twice the limit
	bytes int
}

type item struct {
	place
	bytes int
	write func() // adds it to the reply
}

// newPage returns a page whose memory stays claimed until its reply has left.
func newPage(ctx context.Context, from *adminpb.Place) *page {
	if from == nil {
		return &page{limit: math.MaxInt / 2} // this caller would take a page for the whole list
	}
	call := rpc.CallOf(ctx)
	return &page{
		from: place{string(from.Start), keyspace.RangeID(from.Range)}, limit: minPageBytes,
		claim: func(limit, more int) bool { return limit+more <= call.MostClaimable()/pageShare && call.Claim(more) },
	}
}

// covers reports whether a range may yet belong to the page.
func (p *page) covers(d *keyspace.Descriptor) bool {
	at := place{d.Start, d.ID}
	return at.compare(p.from) >= 0 && (p.next == nil || at.compare(*p.next) < 0)
}

// offer takes something to be said of a range that the page covers.
func (p *page) offer(d *keyspace.Descriptor, bytes int, write func()) {
	p.items, p.bytes = append(p.items, item{place{d.Start, d.ID}, bytes, write}), p.bytes+bytes
	if p.bytes > p.limit && p.next == nil && p.claim(p.limit, p.limit) {
		p.limit *= 2
	}
	if p.bytes > 2*p.limit {
		p.trim()
	}
}

// trim drops what lies beyond the limit. It keeps all of a range's items or none, and always the first range's.
func (p *page) trim() {
	slices.SortFunc(p.items, func(a, b item) int { return a.compare(b.place) })
	for len(p.items) > 0 {
		last := p.items[len(p.items)-1]
		isHalfDropped := p.next != nil && last.place == *p.next
		if last.place == p.items[0].place || p.bytes <= p.limit && !isHalfDropped {
			return
		}
		p.items, p.bytes, p.next = p.items[:len(p.items)-1], p.bytes-last.bytes, &last.place
	}
}

// write adds the page to its reply, and returns the place of the next, or nil.
func (p *page) write() *adminpb.Place {
	p.trim()
	for _, it := range p.items {
		it.write()
	}
	if p.next == nil {
		return nil
	}
	return &adminpb.Place{Start: []byte(p.next.start), Range: uint64(p.next.id)}
}

// claimReply is for a reply that cannot be made smaller. It waits for the memory, and keeps it until the reply has left.
func claimReply(ctx context.Context, bytes int) error {
	call := rpc.CallOf(ctx)
	if call.Claim(bytes) {
		return nil
	}
	reserved := call.ReserveReply(ctx, bytes)
	if reserved == nil {
		return status.FromContextError(ctx.Err()).Err()
	}
	call.Keep(reserved, bytes)
	return nil
}
