# A recovery from a former member can forget a sale that no split has listed

**Open.** We found it by reasoning, while choosing [what a split does for a recovery](../one-entry-carts.md#a-recovery-across-a-split).

A cart that is sold within one range leaves its keys no memory of the sale. A split has them list earlier sales, but stops at about 35,000 once every member has the log that far.
Suppose that one half then loses all its members, and is recovered from an old folder or a former member. A cart that was sold between that state and the split is unknown to the recovered
half, and unlisted in the other. If its caller runs it again from its reserve, the other half's keys are sold twice. Their counts are then too low.

| Cure | Why we have not taken it |
|---|---|
| List every sale of the id window | A store has 20 million. |
| The other half notes up to when its list is incomplete, and does not vouch for a cart whose gap begins before that | It cannot tell a rerun from a new cart, so the store could sell nothing from that half for a day. |
| `larch recover` reads the other half's history | That would find the sales of the last hour. It is the next thing to try. |

The test is `TestKnownIssueAFormerMemberForgetsASaleThatNoSplitHasListed`.
