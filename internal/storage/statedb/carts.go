package statedb

import "github.com/larchkv/larch/internal/base/wire"

// CartName appends the name of a cart's record. It is in the Carts until the cart is finished, and then in the IDs.
func CartName(b []byte, cart string) []byte { return beginName(b, cart, cartName) }

// SaleName appends the name under which the IDs remember a part sale of a cart.
func SaleName(b []byte, cart string, version int64) []byte {
	return wire.Int(beginName(b, cart, saleName), version)
}

// RefusalName appends the name under which the IDs remember that a cart has refused a sale, which has that digest.
func RefusalName(b []byte, cart string, version int64, digest uint64) []byte {
	return wire.Fixed(SaleName(b, cart, version), digest)
}

// ReceiptBounds covers the SaleNames and RefusalNames of a cart.
func ReceiptBounds(cart string) Bounds {
	return Bounds{beginName(nil, cart, saleName), beginName(nil, cart, saleName+1)}
}

// LineName appends the name of a cart's line on a key. SplitName returns the two.
// The line is in the Carts. Under the same name, the IDs remember that it has sold something.
func LineName(b []byte, key, cart string) []byte { return append(beginName(b, key, lineName), cart...) }

// LineBounds covers the LineNames on a key of the carts that come after one.
func LineBounds(key, after string) Bounds {
	return Bounds{LineName(nil, key, after+"\x00"), beginName(nil, key, lineName+1)}
}

// ShortName appends the name that marks a key as having a shortfall, or single holds.
func ShortName(b []byte, key string) []byte { return beginName(b, key, shortName) }

// IsCartName reports whether CartName made a name.
func IsCartName(name []byte) bool { return kindOfName(name) == cartName }

// IsSaleName reports whether SaleName made a name.
func IsSaleName(name []byte) bool {
	if kindOfName(name) != saleName {
		return false
	}
	rest := wire.Read(name[endOfKey(name)+2:])
	rest.Int()
	return !rest.More() // or it is a RefusalName
}

// IsLineName reports whether LineName made a name.
func IsLineName(name []byte) bool { return kindOfName(name) == lineName }

// IsShortName reports whether ShortName made a name.
func IsShortName(name []byte) bool { return kindOfName(name) == shortName }

func kindOfName(name []byte) byte {
	if end := endOfKey(name); end+1 < len(name) {
		return name[end+1]
	}
	return 0
}
