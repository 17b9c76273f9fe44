package command

import "strings"

// HoldMark, in the name of a cart, comes before a hold that the cart uses on the key of each of its lines. No other
// cart or command can then use that hold on those keys, and a StockStatus of it finds the cart from any of them.
const HoldMark = "#hold="

// HoldOf returns the hold with which a cart's name ends, or "" if it has none.
func HoldOf(cart string) string {
	if i := strings.LastIndex(cart, HoldMark); i >= 0 {
		return cart[i+len(HoldMark):]
	}
	return ""
}
