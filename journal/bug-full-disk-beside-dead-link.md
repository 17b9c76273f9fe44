# Open: a full disk beside a dead link refuses writes, though two nodes have space

**How it showed.** The link between two of three nodes was dead, so the third led. Then its disk filled. It passed its ranges to the other two, and each refused every write but deletes and the ends of holds.

**Found by.** An independent attack on [the fix for a dead link](bug-one-dead-link.md).

**Cause.** Raft's messages are not relayed, so the only majority that either can reach includes the full node.

**Why it is left.** The full node could go on leading, and commit through both others. But a leader logs every write, and stops only when its reserve is gone. The range would take
writes for a little longer, and then refuse sales and deletes too, which the reserve is kept for. That was reasoned, and not tried. The real mend is to relay Raft's messages,
snapshots and heartbeats, which was not attempted. No answer is wrong.

**Test.** `TestWritesAreTakenWhenOnlyAFullNodeReachesBothOthers` is expected to fail. It does require that holds can still be ended.
