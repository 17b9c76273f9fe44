# A restore is a recovery whose ranges come from a backup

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
  no longer count. So the history names new boundaries every 15 s, and a restore cuts there. Halves that split and drifted within the last 15 s still share the later clock.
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

**Left open.** A restore does not resume, and starts over. It places replicas on consecutive nodes, so the rebalancer then moves some for zones and copysets.
A caller's separate commands on two ranges, such as an import's rows and its record, are cut in order only as far as the leaders' cluster times agree.
