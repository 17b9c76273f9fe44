package command

// IDStatus is what has become of an id or a hold: the answer to a StockStatus. The numbers are part of the wire format.
type IDStatus uint8

// An id is applied or refused for good. A hold that is not refused is held, and then ends once.
const (
	IDUnknown IDStatus = iota // never used on this key, or forgotten
	IDApplied
	IDRefused
	IDHeld
	IDCommitted
	IDReleased
	IDExpired
)

var idStatusWords = [...]string{
	IDUnknown: "UNKNOWN", IDApplied: "APPLIED", IDRefused: "REFUSED",
	IDHeld: "HELD", IDCommitted: "COMMITTED", IDReleased: "RELEASED", IDExpired: "EXPIRED",
}

// String returns the word by which the Redis port reports s. For IDUnknown the port sends a null instead.
func (s IDStatus) String() string {
	if int(s) >= len(idStatusWords) {
		s = IDUnknown
	}
	return idStatusWords[s]
}
