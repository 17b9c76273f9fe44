// Package loan carries a node's mark over a planned reboot, in the memory of other nodes.
//
// A mark proves that a data folder is current because no image of a disk includes it (package datadir). A reboot
// loses it, and each replica must then hear from every other member of its range before it votes. To spare them that:
//
//  1. A stopping node gives a random ticket to an odd number of live nodes, its keepers (Place).
//  2. Once its store is closed, it destroys its mark, and only then writes the ticket and what the mark said into its
//     folder (datadir.Folder.LendMark).
//  3. The next process shows the ticket to the keepers (Reclaim). Each returns it to one process only. A process that
//     gets it back from a majority puts the mark on its machine (datadir.Folder.RestoreMark).
//
// The invariant is that an incarnation's mark is moved and never copied. An image of the disk from before step 2 has
// no ticket. Of all the images from after it, one at most gets a majority, and until then none has acknowledged
// anything more. So the node that continues an incarnation has forgotten nothing. The argument does not mention ranges,
// and so holds whatever splits or changes of members take place meanwhile.
//
// Every failure leaves the folder without a mark, as a crash does. But if the keepers were only out of reach, they
// still have the ticket, and would return it to an image of the disk that has since become old. That does no harm once
// every fellow member has met the node's new incarnation. An excused member never does. So a ticket lapses after
// lifetime, and a node that has left one unclaimed takes no excuse until it has run for LapsedAfter. It is spared
// that wait once most keepers have heard its new incarnation, since they then return the ticket to nobody.
package loan

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
)

const (
	// lifetime is for how long a keeper returns a ticket, by its own clock. A reboot that takes longer counts as a crash.
	lifetime = 3 * time.Minute
	// LapsedAfter is lifetime by any other machine's clock.
	LapsedAfter = lifetime + lifetime/10
)

// ErrRefused is a keeper's final answer. Any other failure of a call means only that no answer came.
var ErrRefused = errors.New("the node does not keep that ticket")

// ErrNotListening is an ErrRefused that no keeper has spoken. Its process has most likely ended, so a start does not
// wait for it. But a firewall can say the same, so the ticket may still be good.
var ErrNotListening = fmt.Errorf("nothing listens at its address, so %w", ErrRefused)

// A Request asks a keeper to keep a ticket, or to return it.
type Request struct {
	Lender keyspace.NodeID
	Ticket uint64
	// Claimant is zero in a request to keep the ticket. Otherwise it is a random number that only the asking process
	// knows, which can therefore ask again if an answer is lost.
	Claimant uint64
}

// A Keeper holds other nodes' tickets, in memory only: on a disk they could be rolled back, and returned twice.
type Keeper struct {
	// Met returns the latest incarnation that the node knows of a lender. It must not block.
	Met func(lender keyspace.NodeID) keyspace.Incarnation

	accepts func(lender keyspace.NodeID) bool
	now     func() time.Duration

	mu sync.Mutex
	// kept has the latest ticket of each lender.
	// Its Claimant is zero until it has been returned, and then never changes.
	kept     map[keyspace.NodeID]Request
	metIn    map[keyspace.NodeID]keyspace.Incarnation // when the ticket came
	lapsesAt map[keyspace.NodeID]time.Duration
}

// NewKeeper returns a Keeper with no tickets. It takes one only from a lender that accepts allows, which bounds them.
func NewKeeper(accepts func(lender keyspace.NodeID) bool, now func() time.Duration) *Keeper {
	return &Keeper{
		accepts: accepts, now: now, kept: map[keyspace.NodeID]Request{}, lapsesAt: map[keyspace.NodeID]time.Duration{},
		metIn: map[keyspace.NodeID]keyspace.Incarnation{}, Met: func(keyspace.NodeID) keyspace.Incarnation { return 0 },
	}
}

// Serve grants a request, or returns ErrRefused. It does not block.
func (k *Keeper) Serve(q Request) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	if q.Claimant == 0 {
		return k.keep(q)
	}
	return k.giveBack(q)
}

func (k *Keeper) keep(q Request) error {
	if !k.accepts(q.Lender) {
		return ErrRefused
	}
	if k.kept[q.Lender].Ticket != q.Ticket { // a repeat must not make a returned ticket good again
		k.kept[q.Lender], k.lapsesAt[q.Lender] = q, k.now()+lifetime
		k.metIn[q.Lender] = k.Met(q.Lender)
	}
	return nil
}

func (k *Keeper) giveBack(q Request) error {
	kept, ok := k.kept[q.Lender]
	returnedToAnother := kept.Claimant != 0 && kept.Claimant != q.Claimant
	lapsed := k.now() >= k.lapsesAt[q.Lender] || k.Met(q.Lender) > k.metIn[q.Lender]
	if !ok || kept.Ticket != q.Ticket || returnedToAnother || lapsed {
		return ErrRefused
	}
	k.kept[q.Lender] = q
	return nil
}
