# Nodes that `larch recover` gave up, but that were only cut off, lose the writes that they go on taking

**How it showed.** One node of three is cut off, and `recover` is run on its side. The other two go on acknowledging writes. When the cut heals, the reformed side wins.

**Cause.** The two are a majority, and hear nothing of the reform. The same holds of a majority that returns on its old folders, until it reaches a node that knows. It [waits two seconds for that](given-up-pair-serves-at-once.md), unless its machines were only suspended, or its leader [ran on in touch with some other node](unplugged-pair-serves-at-once.md).

**Why no fix is possible.** To the two, this is one node that has died, and they must serve. To the third and to the operator, it is two nodes that have died, which is what `recover` is for.
No message passes between the sides, so each must act as in its twin, and both acknowledge writes to one key. Only one history can then stand.

Neither side can refuse instead. The two are promised to serve when a minority has died, and a survivor that refused would be no `recover` at all. Nor can the healing be made safe: by then both have answered.

**A survivor that stands still** just after it has decided is such a cut. It [looks for returned members](reform-after-standstill.md) at the decision, and can warn nobody while it is paused. The two return, cannot tell it from a dead node, and must serve.
It could look once more when the reform is saved, and take it back. But a pause can fall just after the last look, wherever that is. And with many ranges, those that it had finished before the pause lose the same writes.
To put the look after its first acknowledged write would leave two histories, as above. The command [narrows that window](reform-after-standstill.md), and cannot close it.

**Tried.** `recover` refuses if any node that it reaches is [in touch with the others](recover-overrules-live-leader.md). The losing side writes its state to `aside/` if there is room.
[The record of each node's progress](recovered-copy-overrules-cluster.md) lets the majority win if the survivor was an old copy, but says nothing against one that was current.

**What to do.** Make sure that the missing nodes are down before you confirm, and keep them so until `larch status` shows every range served.

**Test.** The scenario `known-issue-given-up-majority-takes-writes` is expected to fail.

**Found by.** Mending other bugs.

**Closed as [an assumption](../../docs/recovery.md#what-larch-assumes-of-you)**, since [no design can mend it](../two-histories.md).
`larch recover` asks for the word that they are off, and a machine that was off can never serve those ranges again. If they did
run on, they freeze when the partition heals, and nothing is erased. Scenario: `majority-behind-a-partition`.
