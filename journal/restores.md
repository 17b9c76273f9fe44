# A restore is a recovery whose ranges come from a backup

> Figures and changes after `d5ea168d` on this page are of code that did not land: see [the patch](patches/unlanded-speed-work.patch).

**Problem.** A restore replaces every range of a running cluster, and needs ticks of a later generation. If it is interrupted, the cluster must not serve half of the
stock as if the rest were sold out.

| Option | Verdict |
|---|---|
| Write the pairs through Raft | An import of 30 million rows took 40 s and 131 s of the nodes' CPU. It also needs a command that writes raw state, and a gate at every API. |
| Send each range to one node, and let the rebalancer add replicas | This was the design. Every range would have a lone voter just when clients return, and snapshots would decode every row twice. Argued only. |
| **Freeze the nodes as `larch recover` does, send every member the files, and begin a lineage** | Chosen. The freeze, the commit, the new directory, the next generation of ticks and the way to cancel all existed. It adds one step. |

**Measured.** The same rows went to 180 replicas on four nodes in 6.6, 6.8 and 7.4 s, with 2.1 s of the command's CPU. All shared four cores of a busy AMD EPYC.
An export then equalled the imported file. 900 million rows (7.0 GiB) later took 137 s into three nodes, in one run on twelve shared cores at a load of 60 to 120, with all folders in memory.

**How it is checked.** The simulator rolls one replica's image forward to the logical time of a later one, and compares every pair. Four mutants show that this notices state
that changes without the history. It checks each range alone. That carts come back whole is checked with real processes, and by the model of carts.

**Traps that we met while designing it.**

- The halves of a split have clocks of their own. One clock for both would end the slower half's holds early, and the lower of the two would revive holds that their rows
  no longer count. So each split is in the history, and a restore cuts there.
- A node cannot tell the ranges of an abandoned restore by their generation alone, since a folder of the previous format may have later ones than its lineage. It writes the lineage in a file first.
- Erasing them leaves tombstones. Restored ranges therefore get ids above 100 million, which a cluster that goes on empty will not reach.
- The floor can rise without a change, on a full disk. It is set to the time of the restore.

Our first copy of a file took its index from the buffer after writing that. Pebble's files may change a buffer that they are given, and its test file system does so on purpose.
Only a run with the `invariants` tag showed it.

**What an independent review found.** It lost clusters of 200,000 rows under carts, splits and kills, and restored them by the manual. Every count equalled its ledger. Damage was handled less well.

- A dry run read only what the latest time needs, and took the times covered from a listing. So it passed a backup whose earlier base or history had rotted. It now reads everything once.
  A flag for that would have left the scheduled check weak by default. It prints the latest time's result first instead, so nobody waits for it in a disaster. It has not been timed on a large backup.
- A damaged newest base refused a restore that the base before it could make in full, and the manual's only remedy needed the lost cluster. The error now names the manifest to move away.
  We did not fall back unasked, since the nodes are half filled by then, and the earlier base may share the file.

**Where ranges have split.** At first the backup listed the ranges every 15 s, and named new boundaries in its history. An independent review saw that the halves of a later split
still shared a clock. `TestTheHalvesOfASplitAreRestoredWithTheirOwnClocks` showed it: after an outage of 10 s in one half, a hold with 3,600 s left was restored with 3,590.
We hoped to mend that without touching the nodes. The first three options were only argued.

| Option | Verdict |
|---|---|
| List the ranges for every stretch | It asks every node each 2 s. A listing can fail or be stale in just such an outage, and misses a boundary that has been merged away since. |
| Infer the boundaries from the changes' clocks | A half with a slow clock and an early change looks just like one that has been idle since. |
| Give each key the clock of its own last change | No hold would be early, but in every restore a quiet key's holds would be late by up to their whole ttl. |
| **A split records a change at its key** | Chosen. It precedes every change of either half, so no history has those without it. It costs a write nothing, and the backup's listing is gone. |

That change has no pairs, which no other lacks. The marker that leaps had would have served too, but it left a deletion among the carts, and a leader surveys any range that has something there.
We had not foreseen that leaps would then need no marker, since each of their bounds is a piece's or a recorded split's. The mutant that ignored them was no longer caught, which told us.
The mutants are `split-is-not-recorded` and `restore-ignores-splits`.

**Left open.** A restore does not resume, and starts over. It places replicas on consecutive nodes, so the rebalancer then moves some for zones and copysets.
The history does not say who asked for a split, so an operator's boundary since the base can be restored as an automatic one.
A caller's separate commands on two ranges, such as an import's rows and its record, are cut in order [only as far as the clocks agree](bugs/restore-cuts-ranges-out-of-order.md).

## At the shop's full size

These are single trials of f97c767, on the store that [the forty minutes](three-times-the-rate.md) left: 900 million rows and 170 million ids. Other cores were compiling,
and the traffic had a time scale of 60, so few holds were live.

| | Goal | Result |
|---|---|---|
| A backup of 13 GiB to a folder in memory, under 250,000 commands a second | 5 minutes | 147 s, which is its default rate |
| The p99 of reads and writes meanwhile | 20 ms | 19.8 and **27.9 ms**. Five seconds before it, 12 and 15. |
| Restoring it into three nodes, while the test suite ran | 5 minutes | 214 s. We did not compare its contents, since the source had traded on. |
| The feed's lag at 500,000 a second, with six readers | 3 s | 0.9 s at the median, and 1.8 at most |
| With one reader | 3 s | **It fell behind**, taking 57,000 events a second of 92,000. `larch feed follow --json` took 28,000. |
