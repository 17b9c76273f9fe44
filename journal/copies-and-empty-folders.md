# Copied and empty data folders are kept out before they can begin an incarnation

**Problem.** An independent audit stopped a cluster in two ways, with every disk intact and nothing lost.

- A staging cluster was started from copies of the folders. Each copy began a later [era](ordered-eras.md), and dialled the addresses that it remembered.
  Production believed it. The originals took themselves for old copies, and exited.
- Two nodes started before their disks were mounted. After 20 s the empty folders were given their ids, in later eras. That made the
  real folders old copies, and an old copy vouches for nobody, so the cluster waited for `larch recover`.

The fence worked as designed both times. The mistake was to let any process that claimed a node's id reach it.

## The rules

1. **A node is heard only at the address on record for it.** The record changes only when the node asks one of its `--join` seeds, and
   the seed waits until it has fallen silent at the old address. A node that is on no record is not heard at all.
2. **A folder that finds its own node running at that address stands by**, until it is started again.
3. **An empty folder gets a node's id only once that node's ranges, and the directory, answer reads without it.** A corrupt store already waited like this.

The first keeps production safe from copies that start while their originals are down. The second tells the operator, and stops the
two copies that the first cannot: one that advertises its original's address, and one that has production for seeds and would get in at the next restart.

## Why old disks still do not vote

The promise rests on three things. A replica without evidence is doubted (`store`). It votes only after others have vouched for it (`replica`).
And they save its era first, and ignore earlier ones from then on (`fence`). None of that code has changed, and none of it assumes that a message arrives or a node starts.

- Rule 1 refuses whole connections. To everything above it, that is a partition. No message is delivered without its era being checked, and no era is forgotten.
- An old copy may now be refused before anyone tells it that it is old. But it can do harm only through a majority, every majority has a witness of the
  later era, and a witness either does not hear it or fences it. It finds out when it asks another node for addresses, as it does while a neighbour is silent.
- Rule 2 keeps a process from taking part. That is a node that is down.
- Rule 3 only delays an admission. The successor still has a new disk id and a later era, and comes in as a learner.
- A real folder that returns is trusted only if its mark matches and no later era is known. The empty folder has then not been heard as
  that node, so it has voted for nothing and acknowledged nothing. If it was heard, the real folder is an old copy, as before.

So the rules may rest on timing, and on a directory that lags. When they judge wrongly, the cost is availability and never a write.

## Options

| Option | |
|---|---|
| The fence refuses a later era while the earlier one is live | Eras also travel second-hand, in votes and snapshots, and refusing those would break the argument above. And a copy would get in at the original's next restart. |
| A moved folder is silent until a seed welcomes it | Copies welcome each other, just as nodes do that have all moved. |
| A copy exits, or polls until its original stops | A service manager makes the first into the second, and a rolling restart then moves production to the staging machines. |
| Admit an empty folder if the directory has a majority | A range can lose its majority while the directory keeps one. |
| Admit it if the other members are live | After a power cut they are live, and are waiting for that very disk to vouch for them. |

## What it costs, and what is left

- Nodes that move must name a seed that stayed, if any did. Without one they look exactly like a staging cluster. A node that was away while all that it knew moved or left needs a current seed too.
- A start waits up to a second for an old address that gives no answer, and the seed may wait as long again. A new node is refused by others until the directory's gossip has reached them.
- A copy that cannot find its original, and whose seeds are the cluster's, is a node that has moved. Nothing can tell them apart. If such copies have
  already run as a cluster of their own, the first to be admitted brings the others' addresses and eras with it.
- If two nodes lose their mounts some seconds apart, the first may be admitted. Its real disk is then an old one, and cannot vouch for the second after a reboot.
- A range that has lost its only replica, or all of them, never answers. The empty folders of its nodes are then never admitted at the same addresses.

**What a review found.** The reads of rule 3 had three seconds in all, and each asking began them afresh. With 20,000 ranges and 40 ms for a
read, a replaced disk was never admitted. Answers that come late now count for the same folder's next asking. And a copy that was
older than its node's last move looked only at the old address, and got in when the original next paused. It now asks its seeds where to look as well.

**Wrong guess.** That a node which is on no record could still be heard, so that a new one need not wait for gossip. The simulator
found the hole in its first 400 seeds: a node had just joined, a peer had yet to hear of it, and its copy got there first.
