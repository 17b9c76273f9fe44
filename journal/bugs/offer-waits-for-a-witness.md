# With one replica, a node waits after a planned stop until another hears it

**How it shows.** A node stops in good order, and all the others then die or lose their disks. It serves nothing until one is back, or `larch recover` has given them up. Its log says so, but `larch status` does not. The last release served.

**Found by.** An independent review of the fixes.

**Cause.** It is the price of [the offer](old-copy-is-called-moved.md), which ended a loss.

**Fix.** The node sees the same if a copy of it has been moved and has taken writes, so the wait could go only with the moves. Now [copies are no longer proved current](../the-operators-word.md), and a node makes no offer.

**Test.** The last case of the scenario `only-replica-moves`.
