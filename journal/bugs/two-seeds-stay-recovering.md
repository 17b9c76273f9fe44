# In two seeds a replica stayed recovering

**How it showed.** At `d5ea168d`, seeds 979 and 1969 had not settled a minute after their faults. In the first, no range had a leader.
In the second, n3's replicas waited for n2, which was up and led them.

**Found by.** A hunt for two mutants, after 3,750 other seeds had passed.

Both begin alike. A node runs briefly on a new machine, where just one neighbour meets it, and then falls back to its old machine. That
*witness* rightly refuses the old folder, and the third node rightly hears it. Neither seed lost a write.

## 979: the old folder had its witness rebuilt

**Cause.** The witness, n3, could not hear n2 for a few seconds. One node refused it and it heard none, so it was outnumbered. It asked n1 as its seed.
n1 served every range with n2, and offered to have n3 rebuilt. n3 took itself for a clone that had met n1's clone, and set its sound data aside.
When n1 then returned to its copy, only n2 remembered anything.

Two things would have stopped n3. It had seen n1 leave that folder behind, but had restarted since. And a cluster of clones usually has other addresses, but no address differed here.

**Fix.** If the seed's folder lacks a run that we have met, it is one node's word against another's. A folder then gives way only if a second node refuses it too.
We did not refuse every such offer, since a real clone at its original's address would then always need an operator.

**Test.** The scenario `fall-back-outvotes-its-witness`, and the mutant `old-folder-replaces-its-witness`.

**Wrong guess.** We read "n1 waits for n3" as a fault of the recovery protocol. That wait was right. The harm was one line of the log, a minute earlier.

## 1969: the old folder led the directory

**Cause.** A witness publishes what it has met, so that all refuse the old folder and it is rebuilt. But that is a write to the directory, and the
old folder led the directory. The two refused each other for ever.

**Fix.** A witness whose write fails asks a neighbour to publish for it.

That alone would have made this very seed worse. Its witness had lost its mark, and needed n2's answer, which it may not take from that folder.
n1 and n2 were serving. Without n2, nobody would.

| Option, while the witness waits for that node | Outcome |
|---|---|
| Publish all the same | Ranges that serve stop, until an operator runs `larch recover --excuse` (mutant `recovering-witness-stops-the-range`) |
| Take the old folder's answer | The witness cannot know that the later run took part in no range. Not built |
| Rebuild the witness | That is seed 979 |
| **Ask no neighbour, and go on reporting `other-history`** | Built. The ranges serve on two replicas until the operator stops the old folder and excuses it |

So this seed needs an operator, as [a crash while another machine is away](../../docs/recovery.md#a-crash-while-another-machine-is-away) does. The simulator's acted only on
ranges without a leader. It now also acts when a node both waits for the harmed machine and refuses its folder.
An independent review found that **looser**, which it is: the seed passes only by it. That wait [was mended later](lone-witness-stays-out.md).

A witness that could reach the directory's leader still published at once, [and its ranges then stopped](returning-node-stops-serving-majority.md).

**Test.** The scenario `fall-back-leads-the-directory`, and the mutants `witness-cannot-publish` and `recovering-witness-stops-the-range`.

**Wrong guess.** Our first story had three nodes and a witness with its mark, and passed without the fix. Such a witness stands for election in the ranges that the old
folder leads, and votes carry incarnations, which is probably why. The story needs a witness that has no replica in those ranges.
