# After a recovery, a range could never split or change its members

**How it showed.** A member that `larch recover` had excused was never removed from its range, which stayed at two working replicas. Every change was refused as busy.

**Found by.** The simulator, in seed 73006322.

**Cause.** A range takes no change until the child of its last split is known to have started. The recovery had founded that child anew under another id, and the
parent's leader had never held the old one. So it had neither a replica, a tombstone nor a record to go by.

**Fix.** The wait also ends when the directory shows that a later range has taken the child's first key.

**Cost.** None.

**What failed.** A first scenario passed without the fix, since its node replayed the split and so had a tombstone. It must get the parent by snapshot.

**Test.** The scenario `recover-replaces-last-child`.
