# A full leader handed its ranges to nodes that could accept no token

**How it showed.** In the simulator, two nodes of three could vouch for no token, and the disk of the third filled. It passed its ranges to them, and they did not pass them back. Such ranges refuse every token.

**Found by.** An independent attack on [the fix for such leaders](uninformed-leader-blocks-range.md), which [suspected it](../suspected.md).

**Cause.** Want of disk space counted for more than being uninformed. But a full leader serves reads, and writes too until its reserve is exhausted.

**Fix.** Being uninformed counts first. A full leader passes its ranges only to a member that is informed, and an uninformed one passes them even to a full member.

**Test.** `TestAFullNodeLeadsIfNoOtherCanVouch`.

**Cost.** If the only informed member has exhausted its reserve, the range takes no writes until another is informed, even from callers with certificates.
