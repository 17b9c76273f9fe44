package callers

import (
	"cmp"

	"github.com/larchkv/larch/internal/base/command"
)

// verbs names each op as the Redis port does. Those that the port lacks are named for what sends them.
var verbs = [256]string{
	command.Get: "GET", command.Exists: "EXISTS", command.Scan: "RANGE",
	command.Set: "SET", command.Del: "DEL", command.Incr: "INCRBY",

	command.StockGet: "STOCK.GET", command.Holds: "STOCK.HOLDS", command.StockStatus: "STOCK.STATUS",
	command.StockAdd: "STOCK.ADD", command.StockSet: "STOCK.SET", command.StockDel: "STOCK.DEL",
	command.Reserve: "STOCK.RESERVE", command.Extend: "STOCK.EXTEND", command.Commit: "STOCK.COMMIT",
	command.Release: "STOCK.RELEASE", command.StockAdjust: "STOCK.ADJUST",
	command.StockHistory: "STOCK.HISTORY", command.FeedSweep: "FEED.READ",

	command.CartGet: "CART.GET", command.CartReserve: "CART.RESERVE", command.CartSource: "CART.SOURCE",
	command.CartExtend: "CART.EXTEND", command.CartCommit: "CART.COMMIT", command.CartSell: "CART.SELL",
	command.CartRelease: "CART.RELEASE", command.CartAbandon: "CART.RELEASE", command.CartScan: "CART.LIST",

	command.StockLoad: "IMPORT", command.LoadCheck: "IMPORT", command.ScanAt: "EXPORT",
}

// VerbOf names an op for an operator.
func VerbOf(op command.Op) string { return cmp.Or(verbs[op], "OTHER") }
