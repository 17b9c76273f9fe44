# A leader reads first, and confirms its term afterwards

**Problem.** Three commands in four are reads, they must be linearizable whatever clocks do, and raft's own
`ReadIndex` was measured at 4 µs and 46 allocations a round, for one range, before any scheduling.

**Options.**

1. `ReadIndex` for each range. With hundreds of leaders a node, a round rarely serves more than one read, and each
   costs two steps at the leader, one at each follower, and a turn in the apply queue.
2. Our own question, "are you in a later term?", for many ranges in one message, answered from an atomic by the
   network reader; then the read through the apply queue.
3. The same question, asked *after* reading. Writes are answered only once applied, so a leader's applied state
   already holds every answered write, and the read need not wait for the commit index at all. The exceptions are the
   first entry of a term, a split, and a change of members; while one is unapplied the leader publishes no `Reign`, and
   reads queue.

We built the third. With a cache that every write passes through, a read of a busy key takes no lock of its range's
and wakes no worker. On a quiet machine at 750,000 commands/s, answering and counting confirmations took about 3% of a
node's CPU.

**Not done.** Both followers are asked, though one answer is enough. Asking one and hedging would save perhaps half of
that 3%, at the price of a timer and of a slower read whenever the chosen follower pauses.

**Reads that miss the cache** go to Pebble on the range's apply worker. With six layers in the top level, over half of
a `Get` went on opening a table at each. A range now keeps one iterator between saves (`state.Reader`).

**A wrong guess: that "no" is one answer.** Whenever a node was down, a few reads took a whole second. Leadership had
moved between the two that were left: the heir said no, and the round then waited out its timeout for the dead voter. A
voter in a later term now ends the read at once, and only one that cannot say leaves it open.
