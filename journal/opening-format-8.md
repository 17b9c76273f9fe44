# Format 8 is read where it lies, and its entries keep their old rules

When the nodes stop, their logs hold entries that some replicas have applied and others have not. Callers have had the answers.
The new rules would treat those entries differently: they free no name after the window, refund no margin, and store other answers.
So replicas would differ, and a sale that had been confirmed could be taken for a repeat.

These options were argued, not built.

| Option | Verdict |
|---|---|
| Require a clean stop, with every replica level | A killed cluster could not be upgraded, nor one with a node away. |
| Each node applies its own log to the end, and converts the result | It cannot know which entries are committed, and a lagging replica still needs those that it lacks. |
| Rewrite old entries as new ones | What an old entry does depends on the state, which a replica that is ahead no longer has. |
| Convert the leader, and send the others snapshots | It moves all the data, and the leader must still replay its own log. |
| **Keep the old rules in one package, for old entries alone** | About 800 lines, which can be deleted together. |

We also meant to rewrite each Meta and the log in a step of its own. That needs a state for a conversion that is half done, and room on a full disk.
Giving each new encoding another first byte made it needless: the conversion is one write of the label.

## How we know that it is right

950f4fe applied a random log of 2,500 entries, and recorded its state after each. The replay must give the same bytes at every step, also when the replica is rebuilt from a snapshot after every seventh.
The rules of stock are shared with today's code, so this also fails if a later change alters what an old entry does.

- The first such log missed three branches: too many pending holds, too many stalls, and a name that is used again while it is pending. Each now has entries of its own.
- The comparison found that a range which had had no entry was given a state other than one that is made afresh.
- The first folders of a killed cluster had no change of members left to apply, though a node was being drained. A test now requires each kind of entry in them.

By hand, with the older binary:

| Cluster | Result |
|---|---|
| 144 million rows on each of three nodes, killed just after traffic | Served 2.6 s after the start. All checksums were equal. |
| Four nodes, killed under traffic during splits and a drain, with one lagging; four times | 90,000 reads, repeats and commits all got the right answer. A hold of 15 s lasted 15.6 to 16.8 s. The older build then refused a folder, and changed no byte of it. |
| One of those, upgraded a node at a time | The two builds refused each other, and nothing was lost. |
| One that had been through `larch recover`, on disks that counted as full | It opened, and committed a hold. |

## What is not converted

- An import that was interrupted has a deadline in a kind of time that is gone. Its blocks in doubt are named, and not sent again.
- A folder whose node crashed in the middle of `larch recover`, [with a split in its log](bugs/old-folder-in-mid-recover.md), was refused at first, and now opens.
- A cluster that had asked for ten minutes cannot be told from one that had the default, and gets a day.
