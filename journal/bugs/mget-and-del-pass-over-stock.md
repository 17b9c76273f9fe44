# MGET showed a stock record as missing, and DEL passed over it

**Found by** an independent review of the promises: to use one kind of key as the other is `WRONGTYPE`.

**How it showed.** `MGET price sku` gave null for the stock record, which reads as "sold out". `DEL price sku` gave 1, as if `sku` had not existed.

**Cause.** Both dropped the error if any other key had a plain value. `DEL` [had to](del-of-both-kinds.md), since it had already removed that value, and `MGET` followed it.

**Fix.** `MGET` gives the error. A `DEL` of several keys first looks at each, keeping its place in each key's order, and deletes nothing if one is a record or out of reach (`resp/deletes.go`).

**Tests.** `TestADeleteThatNamesAStockRecordChangesNothing`, and the audit's model of `MGET`.

**Cost.** A read of each key before such a `DEL`. A program that read both kinds with one `MGET` must use `STOCK.MGET` for its records.

**Tried and failed.** With a look of its own for each, 10,000 piped `DEL`s of the same two keys took 134 s, and not 0.4. Those that are queued together now share one.

**Not covered.** A key that becomes a record between the look and the delete is passed over. It was no record when the command began.
