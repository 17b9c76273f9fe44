# A parent keeps a child's keys until the child can do without it

**Problem.** An independent review destroyed a range with a split, a move and `kill -9`. A split moves no rows, and is not
flushed, so after a crash a replica holds its child's keys as its own until it has replayed the split. If it first heard that
it had been removed, it erased them all. The removal proved only that the parent's *present* keys were safe elsewhere.

Looking for relatives found three more ways to the same end:

- A snapshot that narrows a replica clears the child's keys too, without applying the log.
- An orphan log that was discarded on word of its removal could hold a split of its own.
- A replica may have the split in its log and never hear that it was committed. It is then one of the two copies that made
  the majority, and knows nothing of it.

**Options.** These were judged by argument and in the simulator. None has a cost that a benchmark would show.

| Option | |
|---|---|
| Flush at every split | It costs the range 100 ms or more, and does nothing for the replica that has yet to apply the split. |
| Keep a removed replica's keys until the directory shows them safe | The child's snapshot needs those very keys to be free, so each would wait for the other. |
| Send no narrowing snapshot until the child has a majority | With one member dead, that snapshot is the only way for the child to get one. |
| **Apply the log's splits before erasing, and let only one split be in doubt** | Chosen. |

A replica that is to be erased or narrowed first applies the splits that its log holds. A leader makes no further change
to a range until the child of its last split has committed an entry, which takes a few round trips. So only the last split can
be unknown to a member, a removal cannot overtake it, and a snapshot that does carries the child's id as proof that it committed.
An orphan log is kept while any replica on the node still covers its keys.

**Wrong guess.** That the simulator would have found this, since it kills nodes during splits all the time. Its replay took no
time, so word of a removal never came first. See [sharper seeds](sharper-seeds.md), which also found a replica that was born
just after word of its own removal, and stayed for ever.
