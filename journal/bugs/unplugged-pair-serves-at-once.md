# Two nodes that `larch recover` had given up served before they heard of it, if they had been unplugged

**How it showed.** Each ran on alone, or was started three seconds before its network was back. They returned together, gave up to 723 old counts, and acknowledged up to 633 writes that were then erased.

**Found by.** An independent review, attacking [the wait for news](given-up-pair-serves-at-once.md).

**Cause.** That wait began only after a start or a standstill. And its two seconds ran out even while the node heard nobody.

**Fix.** A node that has had no live neighbour for a second has been away too. The two seconds now run from the first answer.
A range with no other voter needs no answer, so a node that hears nobody goes on serving it as before.

**Test.** The scenario `recover-then-unplugged-pair-returns`, with the mutant `unplugged-pair-serves-at-once`.

**Cost.** When a node that was out of everybody's reach is back, and some neighbour is still silent, the ranges that it leads wait for up to two seconds. So do a lone survivor's, when they first gain a second voter.

**What is left.** A node that had company behind its cut does not know that it was away. If it then leads a majority that was given up, that is still [a majority behind a cut](majority-behind-a-cut.md) until the news arrives.
