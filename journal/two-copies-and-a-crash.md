# Two old copies and a crash, among five, wait for the operator

**Problem.** The recorder's `storm-after-old-disk` put two of five nodes on old copies of their files as a third crashed. [Every range waited](promises-after-the-redesign.md) for `larch recover --excuse`, though all five were up and nothing was lost.

**Why.** A copy knows that it may have forgotten, and answers nobody. The crashed node cannot prove its disk, and needs three sound answers or all four. Only two are sound.

**No rule can end that wait safely.** The scenario `five-two-copies-and-a-crash` tells two stories. In both, n4 and n5 are cut off for a moment. In the second, the other three take a write meanwhile, and n3's volume then goes back too.
The three have the same data in both, and n4 and n5 have heard the same. A node acts only on what it sees, so whatever serves in the first story serves an old count in the second.

| Option | Outcome |
|---|---|
| Copies answer like any rebooted node, as they did before they could know themselves | Ends the wait. Two copies of three then agree that a write never happened (mutant `copy-counts-as-original`) |
| The crashed node does without members that say they are copies | Ends the wait, and loses the write of the second story without a word. Not built |
| **Wait for the operator's word that the crashed disk was not rolled back** | Kept |

The second option is a real choice. The manual asks operators not to roll back a volume while other folders are old, so it would break nothing that the manual promises. But restoring files over the old ones is such a rollback,
and restoring several nodes at once is just when it happens. A wait that one command ends is cheaper than a wrong count.

The recorder's judges ask for catching up in 60 s with no operator, so that fault can still fail them on five replicas.
