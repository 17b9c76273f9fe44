# A cart in one range was seen half done

**Found by** an independent review that read the code behind each promise, and then read the first and the last key of carts of 250 lines on a busy machine.

**How it showed.** A reader saw a sale on a cart's first key, and after that answer did not see it on the last. About one pair of reads in 10,000. Each key alone stayed linearizable,
so no checker of keys could notice.

**Cause.** Reads of single rows do not go through the range's owner. They search a table in which the owner publishes an entry's rows, one slot at a time.
If the owner lost its core in that loop, the half stayed visible.

**Fix.** Records lie in the table in the order of their writing, so one number says how far whole publications reach. The owner raises it after its last slot.
A reader who finds a record beyond it asks the owner, as it already did for a large value. A reader who finds an older record has read before the number rose, so that record is right.

**Not taken.** A sequence lock round each publication would send every read of the range to the owner meanwhile, and not only the reads of its keys.
Keeping each record's predecessor would spare even those, for four more bytes a record and a second search.

**Cost.** One atomic store an entry, and one load for a read of a row that has changed since the last save.

**What is not promised.** Two keys of one `STOCK.MGET` are two reads, and a whole cart can come between them.

**Tests.** `TestNoReaderSeesSomeRowsOfAPublishBeforeTheOthers`, and the mutant `rows-are-published-one-by-one`.
