# With one replica, a node waits after a planned stop until another hears it (open)

**How it shows.** A node stops in good order, and all the others then die or lose their disks. It serves nothing until one is back, or `larch recover` has given them up. Its log says so, but `larch status` does not. The last release served.

**Found by.** An independent review of the fixes.

**Cause.** It is the price of [the offer](old-copy-is-called-moved.md), which ended a loss.

**Why it stays.** The node sees the same if a copy of it has been moved and has taken writes. An empty folder at a witness's address is no evidence either, since the witness may have been emptied after that move.
The other way out is to believe no move, as the last release did.

**Test.** The scenario `known-issue-offer-waits-for-a-witness` is expected to fail.
