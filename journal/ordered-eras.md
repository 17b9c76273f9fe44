# Peers remember a node's latest incarnation, and refuse earlier ones

**Problem.** A node's folder was copied to another machine and ran there. When the operator went back to the first machine,
which had not rebooted, its mark still matched its folder. It voted, and a sale was lost. With the other nodes healthy it
panicked instead, on a heartbeat that named entries which it had never seen. No evidence on that machine can show the problem.

**Design.** A node already began a new, random *era* at every start without evidence. Eras are now ordered: a count, and
random bits to part two copies that reach the same count. A witness saves the asker's era before it vouches, and ignores
earlier ones from then on. Every message between replicas also names the latest era known of its *recipient*. An old copy
thus hears that it is one before it acts on anything, and starts again as a disk that has forgotten.

| Where the era could travel | |
|---|---|
| In the handshake of each connection | No bytes on the hot path. But a message that had passed the check could still reach its replica after the vouching. |
| In the range's descriptor, by a log entry | The descriptor's era means "added in this era, so trusted". Raising it would trust a replica that had been forgotten. |
| **In each message, checked by the replica's own worker** | Chosen. It adds about 11 bytes. |

**Clones** that run at once supersede each other in turn, and each turn is safe. A process that has been superseded three
times exits, and says why. Two copies on one machine would share a mark, so the mark is now locked.

## Five replicas

[The first design](old-disks.md) had a doubted replica ask every other member, because we could not make a majority safe:
a member that was not asked may hold a vote or an acknowledgement that has been forgotten. Ordered eras give the cure that
Michael and others call crash vectors.

- Putting the eras on every acknowledgement would have stopped the leader that holds an old one, at a cost to every write.
  Instead the replica asks twice, and the second time its witnesses move to a later term. That costs one more election.
- Terms cannot stop the candidate that holds an old vote, since it may be in any term. Votes are rare, so they do carry the eras.
- So does every change of members. Otherwise two members that both came later could accept an old copy between them.

With three replicas a majority of the others is all of them, and nothing changes.

## What may cost a node its data

Any error from Pebble that was not an errno used to count as damage, so a newer build's format marker emptied all three
nodes. Now only a failed checksum, or a state that has gone back behind its own log, is corruption. Even then the node waits
until every range has a leader without it, since whatever struck it may have struck the others.

**Wrong guesses**, found by an independent review of the first version:

- That Pebble's taking a damaged manifest for a torn one did no harm. The older state had lost a tombstone, so a replay
  brought back a replica that had forgotten its votes. And Pebble deleted the newer tables as it opened. The mark now counts
  tombstones, and the store is read before Pebble may clean it.
- That a mark of another era always meant a loss. A folder that comes back to an earlier machine has lost nothing.
- That an old copy would always hear. Peers answer to the address in the directory, which may be the later copy's.
