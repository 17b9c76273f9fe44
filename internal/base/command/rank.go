package command

// Rank says what a node refuses first when it cannot serve everything. The lowest goes first.
type Rank uint8

const (
	// Ordinary is the rank of reads, and of the writes for which no shopper waits.
	Ordinary Rank = iota
	// Reserving begins a cart or a hold.
	Reserving
	// Ending ends or prolongs a cart or a hold, settles a write that is in doubt, or is the cluster's own.
	Ending
	// Owed is a driver's write for something that has been accepted already. It is never refused for the load, since it
	// would only come again.
	Owed
)

// Rank returns that of a request with only this op.
func (o Op) Rank() Rank {
	switch {
	case o.Internal() && o.Writes():
		return Owed
	case o.Urgent():
		return Ending
	case o == Reserve || o.Reserves():
		return Reserving
	}
	return Ordinary
}

// Rank returns the highest rank among q's commands.
func (q *Request) Rank() (rank Rank) {
	if q.Resent {
		rank = Ending
	}
	for i := range q.Commands {
		rank = max(rank, q.Commands[i].Op.Rank())
	}
	return rank
}
