# An undo left keys short, and said that none was

**Found by** an independent review of backups.

**How it showed.** While `larch undo` worked through 60,000 keys, 50 of them sold units that only the bad import had given them. All 50 ended with a shortfall.
The undo said "0 short", and a second run named none either.

**Cause.** The undo printed its plan as its outcome. The plan was made before the additions were sent, and left out the keys that an earlier run had reversed.

**Fix.** A key is done with only when the feed shows the undo's own event there, or a stock-take. Its count and shortfall are taken from that event.
So a later run names the same keys, which matters if the first was killed before it could print.

**Test.** `TestUndoReportsWhatHappenedAndNotItsPlan`.

**Cost.** The undo waits about a second for the feed after each 32,768 keys. Reading it only at the end would let a long undo's cursor fall out of a short history.

**Not chosen.** An addition's answer has no shortfall, and a read after it would show later sales and deliveries too.
