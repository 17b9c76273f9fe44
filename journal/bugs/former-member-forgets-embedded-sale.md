# A recovery from a former member could forget a sale that no split had listed

**Found by** reasoning, while choosing [what a split does for a recovery](../one-entry-carts.md#a-recovery-across-a-split). No release had it.

A cart that is sold within one range leaves its keys no memory of the sale. A split had them list earlier sales, but stopped at about 35,000 once every member had the log that far.
Suppose that one half then lost all its members, and was recovered from an old folder or a former member, or began empty. A cart that was sold between that state and the split was unknown to the recovered
half, and unlisted in the other. If its caller ran it again from its reserve, the other half's keys were sold twice.

| Cure | Why not, or why |
|---|---|
| The other half notes up to when its list is incomplete, and does not vouch for a cart whose gap begins before that | It cannot tell a rerun from a new cart, so the store could sell nothing from that half for a day. |
| `larch recover` sees that note, and asks for the operator's word | The operator has no other way to get the cluster back, so the word would always be given. |
| `larch recover` reads the other half's history | The history is an hour long, and a former member is usually older. |
| **List every sale of the id window** | **Chosen.** It deletes the limit, and what the leader told the range of its members. |

**Wrong guess.** That listing a store's 20 million sales must be avoided because a split comes when the store is too busy already. By then we had
[found that a split makes carts slower](../rules.md#load), and carts had stopped causing any. What is left is a split for size, for a rule or for an operator, and each of those can wait.
It then costs, once, what the store would have stored without the rule.

A split that takes minutes must not hold up its range's repairs and transfers, for which the rebalancer waits. So after 256 steps its caller is told that the range is getting ready,
and the rest goes on by itself, as a chore. It stops if the disks are full.

An independent review then stopped the leader during such a split, and callers waited up to 6.5 s. Its followers were up to 800 steps behind. Each step was 20 bytes and 8 ms of work,
and all that bounds a backlog counts bytes. So a step is now padded to 32 KiB, which is about as many bytes of ordinary writes as take that long.

The test is `TestARecoveryFromBeforeASplitSellsNoKeyTwice`.
