# A replica whose disk is unverified asks every other member before it votes

**Problem.** A replica restored from an older copy may have voted, or acknowledged entries, and forgotten. After a
reboot nothing on the machine can tell it from an honest one.

**Options for a replica without evidence.**

1. Rejoin under a new id. Safe, but every reboot would copy the whole node again, and after a total power cut there
   is no leader to make the change.
2. Ask enough witnesses that every majority has one. With five replicas that is three of the other four. We could
   not make it safe: the fourth may be a candidate holding the forgotten vote, in a term that no witness has seen.
3. Ask *all* the other members, move to a term beyond theirs, and vote for no log worse than their best. Chosen. With
   three replicas it is the same as the second. With five, a rebooted replica waits for an absent one until the
   leader replaces either.

**Why always a new term?** We sketched skipping it when the replica's log looked complete. But the leader may believe
in a match that the replica has forgotten, and then a heartbeat commits whatever stale entries lie at those indexes.
An election voids all such beliefs. It costs each range one election when a machine reboots.

**Replicas that were forgotten altogether** leave nothing to doubt. Each member therefore records the *era* of its
store, which changes at every start without evidence. State that arrives for a member of an earlier era starts doubted.

**Wrong guesses**, all found by the simulator, the chaos runs or review:

- A split's child inherited its parent's eras, so after one reboot a child that came by snapshot was always doubted.
  A split now carries its members' present stores.
- A witness with a committed but unapplied change of members vouched with its old descriptor, and the one member that
  had the forgotten write was never asked. This lost an acknowledged write. Such a witness now stays silent.
- Waiting for every member included a learner whose removal a power cut had made everyone forget.
- A learner's log cannot be elected, so holding out for it stopped the range.

## A power cut during a rebuild

Power cuts on separate machines left 718 ranges of 861 waiting for ever, with every node up. One node had been wiped and was being rebuilt when all three rebooted.
Its old member was still a voter in each range whose turn to be copied had not come, and a lost voter cannot vouch.

Excusing it would be unsafe: it and one old disk could have been a write's whole majority. So the wait stays, and the window was shortened. Dropping a lost member is now a move
of its own, which copies nothing and goes first (`db57854`). Two voters need both for every write, so either can vouch for the other. A member that is merely silent
still leaves only in its turn, lest a mistake about it cost every range a replica at once.
