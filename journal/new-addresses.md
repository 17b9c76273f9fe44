# A node's new address counts before the directory has it

**Problem.** A node's address was a field of its entry in the directory. If a majority of the directory's replicas moved, they could not
find each other to record where they were, and the cluster stayed down with every disk intact.

| Option | |
|---|---|
| Require stable DNS names | It works where there are such names, and leaves the rest down for good |
| Answer at whatever address a peer last dialled from | Two nodes that have both moved never meet, and an old copy draws the traffic at once |
| A gossip library | A second membership protocol, beside the beats, that the simulator could not run |
| **A record that only its node writes, and that spreads before it is published** | Chosen |

The directory's cache already had hearsay: records that are used before they have a version. An address is such a record, with the era in which it was
given. It is exchanged with seeds, told to silent neighbours, and passed to one live neighbour four times a second until it is published. A node that finds a wrong address on record for itself
writes its own again, unless that one is of a later era, in which case it is an old copy and starts again. Epochs rise by random steps, so two copies do not tie.

Clients needed two things. They get every node's address with each refresh, since an unpublished one has no version to ask from. And a
node says who it is when a stream opens: otherwise a client could send n1's commands to n2 for ever, and be told each time to ask n1.

**Empty folders.** One used to get the id of whichever node had its address, at once. Now it waits until that node has been silent for 2 s, or for 20 s if the directory
has no majority. No wait can tell a replaced disk from a node that is slow to restart elsewhere. If the wait is too short, the two then contend like any two copies of a node, and one exits.

[A later decision](copies-and-empty-folders.md) replaced the 20 s wait, and the telling of silent neighbours.

**What failed.** In 2 seeds of 1,000, a new node moved after its id was claimed and before its welcome came, and got a second id. Applicants are now
recognised by their disks too.

**Wrong guess.** That the five seconds from a restart of all nodes to normal latency were the clients', looking for a seed. Having them ask every seed
in turn changed little: 5.0 to 6.4 s before, 4.7 to 5.1 s after, in three runs each. The nodes were replaying their logs under a flood of retries.
