package command

import "time"

// LogicalTime is a reading of a range's hybrid logical clock, in microseconds. Every write advances that clock, and
// a command by which one range acts on another raises the receiver's to the sender's. An effect therefore has a later
// time than its cause, in whichever range it lies. The clocks also follow cluster time, but no answer rests on that.
type LogicalTime int64

// LogicalTimeOf returns the logical time that corresponds to a cluster time.
func LogicalTimeOf(clusterTime time.Duration) LogicalTime {
	return LogicalTime(clusterTime.Microseconds())
}

// Duration returns t as a time since the cluster began.
func (t LogicalTime) Duration() time.Duration { return time.Duration(t) * time.Microsecond }

// The commands by which nodes carry out carts, and check them. Each travels alone. They are ordered by logical time
// and not by ids, so any of them may be repeated or delayed without limit. Package carts makes and reads them.
const (
	CartList Op = 13 // a page of the lines that the range's records name, and of the lines that it stores
	CartPeek Op = 14 // what a record says of one line, or what the line itself holds

	CartLine    Op = 80 // a record's write to one of its lines, whose key is the request's
	CartNote    Op = 81 // the lines' replies, for the record
	CartTend    Op = 82 // has the record expire if it is due, and go on with whatever it owes
	CartMend    Op = 83 // has the record write one line again; N, if known, is the time of that line
	StockSettle Op = 84 // stores a row without the holds that have expired
)

// Internal reports whether the op is one that only a node may send, and only to another node.
func (o Op) Internal() bool {
	reads := o == CartList || o == CartPeek || o == ArchiveSweep || o == CartsUnderWay
	return reads || o >= CartLine && o <= StockSettle
}

// validateMend checks the one internal command whose arguments come from an operator. A record that was given a key
// which no line can have would owe it a write for ever.
func validateMend(cart, key string) error {
	reserve := Command{Op: CartReserve, N: 1, M: 1, Value: string(AppendLines(nil, Line{key, 1}))}
	return reserve.validateCart(cart)
}

// SaleIsLate, as the N of a CartLine, says that its record has long since heard that the sale was made. If the key lacks
// that sale, then a recovery has lost it, and it came before whatever the key has taken since that recovery.
const SaleIsLate = 1

// LinesAreSilent, as the N of a CartTend, says that its sender has led the record's range for as long as an adjustment
// waits, and still lacks the reply of some line.
const LinesAreSilent = 1

// AwaitsMend reports whether the op would be wrong while keys may lack sales that a recovery has lost.
//
// The mend would make such a sale on top of a stock-take, which allows for it already. An export or a backup would have
// half of it. Further part sales would push the gap that it has left out of a key's list of the cart's sales.
func (o Op) AwaitsMend() bool {
	switch o {
	case StockSet, StockLoad, StockDel, CartSell, CartsUnderWay, ArchiveSweep:
		return true
	}
	return false
}
