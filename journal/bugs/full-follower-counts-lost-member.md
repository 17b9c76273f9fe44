# A full follower left the entries to a member that was lost

**How it showed.** It was suspected from reading, and a scenario then showed it. One follower is deep into its reserve, and the other comes back on an empty disk. Nothing commits, so the lost member cannot be replaced.

**Cause.** The follower judged for itself whether its range could do without it, by which *nodes* were live and had space. Only the leader knows that a member is lost, or awaits a snapshot.

**Fix.** The leader counts the voters that have space and can use it, which it did already in order to refuse writes. Its appends now say whether the full ones are needed.

**Test.** The scenario `full-follower-beside-lost-member`, with a mutant.

**Cost.** One byte in each Raft message, in wire format 7. While a range has one full member and another that is stalled or awaits a snapshot, it takes only deletes and the ends of holds.

**Tried and failed.** Nothing.

**Found by.** An independent review.
