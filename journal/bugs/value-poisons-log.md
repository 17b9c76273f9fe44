# A stored value could pass for a batch of the log

**How it showed.** A caller whose token reached one prefix stored values that held empty batches. They stayed in the files that the log
uses again. At the next restart all three nodes took them for whole batches after a gap, and set their logs aside: 20 of 20 writes to other keys were lost.

**Cause.** A salt tells the log's batches from whatever else a file holds. It was the disk's id, which every redirect gives to clients.

**Fix.** The salt is a random number of its own, in the folder's label. It never leaves the node.

**Test.** `TestNoValuePassesForABatchOfTheLog` forges batches from every id of the store. With the old salt, the log is set aside.

**Cost.** The disk format goes from 5 to 6. A folder of format 5 is refused with a message that says so, and is left as it was.

**Tried and failed.** Nothing. Keeping the disk's id from clients would not do, since it is in every descriptor.

**Found by.** An independent review.
