# Two bad sectors stopped every range

**Found by** an independent review of storage.

**How it showed.** One file of rows answered `EIO` on each of two nodes, in different ranges. After one write to each, both nodes exited at every start, 149 times in 75 s. Six undamaged ranges stopped, and nothing was rebuilt.

**Cause.** Only a bad checksum or a missing file counted as damage. A failed read stopped the node and left no note, so each start replayed the write and met the page again.

**Fix.** `pread.Mark` adds `ErrUnreadable` to the errors of a read that mean lost bytes. They are damage, but of a kind that may pass.

| Where | While the error lasts | If it has passed by the next start |
|---|---|---|
| A run, or a segment of the journal | The replicas that need it stop, and are erased once their ranges are served without them | The report is withdrawn, and all is served |
| The log | The node waits until every range is served without it, and then sets only the log aside | The log is used whole |
| One of Pebble's files | The node waits likewise, and then sets the store aside | The store is used whole |

A node that waits over a read error opens its folder again every 30 s.

At first a stopped replica was tried again only at a start. An independent review gave two nodes 15 s of `EIO`, and every range then stayed down until they were restarted by hand, where 377cd68f had served again after 1 s.
So a node now reads such a replica's failed file every 5 s, and opens its folder anew once that works.
That review also found that an error which `larch recover` met was reported as a bad checksum, so the last survivor's sound store was condemned at its next start. It is now reported as what it is.

| Not chosen | Why |
|---|---|
| Treat `EIO` in a run exactly as a bad checksum | A report that no range bears out condemns the whole store, so one passing error would cost a node all its replicas. |
| Set an unreadable log aside at once, as one with a bad checksum is | A fault of shared storage would make every node forget its log together. |

**Cost.** After one failed read of rows, the next start reads every range through.

**Not covered.** A node still exits at each start if it cannot read one of the folder's small files, such as its label.

**Tests.** `TestUnreadableRowsCostTheirReplicaUntilTheErrorPasses` and `TestAnUnreadableLogOrTableIsSetAsideOnlyOnceThatIsAllowed`.
