# Histories that no node can tell apart

Independent reviews found each of these losses or wrong answers, and each is still open. In each row, the nodes that are in
reach have the same disks, memories and messages in both histories. In the second they must serve, so they serve in the first.
Each has a test that is expected to fail: a scenario named `known-issue-` and the bug's name, unless the row gives another.

| Bug | The history that goes wrong | The one that looks the same |
|---|---|---|
| `several-volumes-rolled-back` | All volumes are snapshotted, a write is confirmed, and all are rolled back. | The power fails at the moment of the snapshots. |
| [`rollback-beside-old-copy`](bugs/rollback-beside-old-copy.md) | A and B confirm a write while C is off. A's volume is rolled back, and B's files are restored. | Nothing is written. All lose power, and B's files are restored. |
| [`fall-back-past-excuse`](bugs/fall-back-past-excuse.md) | B moves, A is excused on a false word that the old machine is off, and B and C write. C dies, and B falls back to a machine that has kept its mark. | B's process stops for a while, and C dies meanwhile. |
| `founder-back-to-when-alone` | A founder moves, and its cluster grows. It falls back to its first machine, where nobody reaches it. | A cluster of one restarts. |
| `given-up-majority-takes-writes` | The operator gives up A and B, which are only cut off. | To A and B, C has died. To C and the command, A and B have. |
| `given-up-nodes-serve-old-counts` | A and B are given up while their processes are stopped, and start again with their marks, out of C's reach. | All three stopped, and C has not come back. |
| [`recover-loses-part-of-a-sale`](bugs/recover-loses-part-of-a-sale.md) | A cart sells a and z. A recovery loses its record and the line on a. | The cart sells only z. |
| `clone-answers-for-production` | Clones of all volumes run apart, and are then put at their originals' addresses. | The cluster moves, and moves back. |
| [`memory-image`](bugs/memory-image.md), whose page names its test | A machine is resumed from an image, while the other holder of a write is away. | It was paused, and nothing was written. |

## Where the second history could be given up

Some of these could be closed by refusing in both histories. Two of those rules were tried, and neither was kept.

- **Old volumes.** Never trusting a folder without its mark would make every power cut wait for an operator, who would then
  confirm the same disks. No copy of the write is left.
- **Given-up nodes.** A lease from every node would fence them, and stop the cluster whenever one node died. The command's
  [last look](bugs/recover-commits-past-returned-nodes.md) narrows one window, and does nothing against a partition.
- **Given-up nodes that return.** We had a node that starts, or was long away, hear every neighbour before it serves. No restart beside a dead node
  can then serve, and 77 scenarios failed. We also had the simulator's marks lapse after 20 s without a process, which `larch recover` outwaits already.
  The given-up pair then serves nothing, but any longer stop beside a dead node waits for an operator, and 29 other scenarios failed. A lapse of minutes would put those minutes into every
  recovery. Either would also end the fall-back past an excuse, if that waited as long. Neither stops nodes that were only cut off.
- **A founder.** We had a node serve nothing until it hears another. A cluster of one can then not restart, and 36 scenarios failed.
- **Clones.** Tying a folder to its address would stop every pod whose volume follows it.
- **Tokens behind a partition.** A majority that is cut off from the directory sees what it would if the directory were down. A lease from the directory would make every range depend on the directory's majority. `token revoke`
  [fails instead](bugs/removed-majority-trusts-token.md), until an operator says that the nodes which were given up are wiped.

Three such bugs were worth their price: [a rollback past an excuse](bugs/rollback-past-excuse.md), [one beside an old copy](bugs/rollback-beside-old-copy.md),
and [a token that a recovery revived](bugs/recover-revives-revoked-token.md).

## Waits

Here the nodes must refuse in the second history, so they wait in the first, though a majority is up. Each scenario goes on to
show that an excuse ends the wait.

| Bug | The history that waits | The one in which serving would lose a write |
|---|---|---|
| `crash-beside-dead-node-waits` | A is dead, and B crashes. | A and B confirm a write that C misses. A dies, and B's volume is rolled back. |
| `keeper-restart-makes-a-crash` | B reboots as planned, while A dies and B's keeper restarts. | B had got its mark back, and had confirmed a write with A. Its volume is then rolled back. |
| `lone-survivor-waits-again`, which needs `larch recover` | A recovery leaves a range one voter, and that crashes. | The range has grown and taken a write, and the voter's volume is rolled back. |
| `crash-beside-old-copy-waits` | B returns on old files, and A crashes. | A and B confirm a write that C misses. B's files are restored, and A's volume is rolled back. |
| `crash-after-fall-back-waits` | B falls back to an old machine, and C crashes. | B and C confirm a write that A misses. B falls back, and C's volume is rolled back. |
| `two-old-copies-and-crash-wait` | Of five, A and B return on old files, and C crashes. | Only those three have a write, and C's volume is rolled back. |
| [`rollback-after-answering-waits`](bugs/rollback-after-answering-waits.md), which needs `--restored` | C tells a rebooted A of entries that nobody else had, and is rolled back before A has copied them. | A had acknowledged them, and was rolled back too. |

The last four twins take two old disks or more, which is beyond what Larch promises. So those waits could be ended, at the price
of a silent loss where an operator is now asked. We kept the waits.
