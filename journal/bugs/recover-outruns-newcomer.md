# `larch recover` went on from a stale node that had just started, before a newer member had found it

**How it showed.** As in [the bug before it](recover-ignores-new-node.md), n4 had taken n3's place, and n1 and n2 were lost. The operator started n3 and ran `recover` at once. n4 had yet to ask n3 for news, and a sale was undone.

**Found by.** An independent attack on the fixes of `larch recover`, and then an independent review of the operator's verbs.

**Cause.** A node hears of one that joined in its absence only when that one asks it, which may take ten seconds. And a node told nothing of itself to one that its `--join` left out, lest it be in a cluster of copies.

**Fix.** If the directory has lost its majority, `recover` waits until every node that answers has been up for 15 s, and then asks again who the nodes are. A search's period now counts from its start,
and it asks each of three nodes, first those that it does not hear. If one of them has not heard of the asker, and has every node at the address where the asker has it, it is told (`Directory.Overlooks`).

**Test.** `TestRecoverWaitsForANodeThatHasYetToFindItsSeed`.

**Cost.** Up to 15 s more, when a node has just been started. It is a wait and no proof: a node that cannot reach the stale one, or that has not drawn it among many silent ones, must still be named in `--addr`.

**Tried and failed.** By reading: having `recover` ask the unknown nodes that dial a survivor would have it go on from the logs of a staging cluster's new node.
