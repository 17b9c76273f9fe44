# `larch recover` went on from a stale node that had just started, before a newer member had found it

**How it showed.** As in [the bug before it](bug-recover-ignores-new-node.md), n4 had taken n3's place, and n1 and n2 were lost. The operator started n3 and ran `recover` at once. n4 had yet to ask n3 for news, and a sale was undone.

**Found by.** An independent attack on the fixes of `larch recover`.

**Cause.** A node hears of one that joined in its absence only when that one asks it, which may take ten seconds.

**Fix.** If the directory has lost its majority, `recover` waits until every node that answers has been up for 15 s, and then asks again who the nodes are. A search's period now counts from its start.

**Test.** `TestRecoverWaitsForANodeThatHasYetToFindItsSeed`.

**Cost.** Up to 15 s more, when a node has just been started. It is a wait and no proof: a node that cannot reach the stale one, or does not have it in `--join`, must still be named in `--addr`.

**Tried and failed.** Nothing.
