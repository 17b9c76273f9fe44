# `token revoke` succeeded while removed nodes went on accepting the token

**How it showed.** Two nodes that hold a range's majority are cut off. The operator gives them up with `larch recover`, removes them, and revokes a token, which succeeded. They go on accepting it, for their old copy of that range.

**Found by.** Mending [the case without `recover`](removed-nodes-trust-each-other.md). An independent review showed that a fix is possible.

**Cause.** `revoke` took any removed node that is silent for stopped.

**Fix.** The two nodes cannot know: they see just what they would if all the others were down. But the cluster knows that it gave them up, and failing is a true answer whatever they are doing.
A recovery records the nodes that it gives up. `revoke` names them and fails, removed or not, until the operator says with `--wiped` that their folders are gone.

**What was dropped.** Having every node refuse all tokens once the directory has been down for some time: the loss of two machines would stop the shop.
Counting every silent removed node: any cluster that had retired two machines would need the operator's word.

A second review found two gaps in the first fix. It counted only pairs, though the directory's only voter vouches for itself. And it recorded nothing before format 10. A third found that we then took a successor at the same address for proof of a wiping.

**Cost.** One more flag, once after such a recovery. A recovery by the last release's command leaves no record.

**What stayed open.** If a range moved away from two nodes so shortly before a partition that their map does not show it, they kept each other sure of their tokens after an ordinary removal.
They have no majority of that range, and so serve no key, but their metrics and console took the token.

**The second fix.** `revoke` now counts a silent removed node like any other, until it is retired: it has recorded that it knows of its removal, or an operator has said `--wiped`.
[The decision](../the-operators-word.md#tokens) has the rules that lost.

**Tests.** `TestADiskThatWasGivenUpIsAStrayInAnyFormat`, `TestARevocationFailsWhileNodesThatWereGivenUpMayServe`, `TestARevocationFailsWhileTwoRemovedNodesMayNotKnow`,
`TestARemovedNodeRetiresItselfAndVouchesForNoToken` and `TestARevocationSucceedsOnlyWhenNoNodeCanAcceptTheToken`.
