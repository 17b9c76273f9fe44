# Each accident of another Multi-Raft store has a rule against it

These are the bugs of other stores that shaped Larch's design. [Prior art](../docs/prior-art.md) has the three largest, and
[the mutants' index](../internal/harness/mutants/README.md) names the tests that guard each rule.

## Snapshots and durability

| The trap | In Larch |
|---|---|
| Queued entries land on top of a snapshot, or their callers get no answer ([openraft#2116], [openraft#1762]) | The snapshot waits its turn in the apply queue. Apply panics on any index but the next. |
| A crash falls between a snapshot's state and its log ([tikv#12470], [tikv#12618]) | Every start resets the log unless it holds the applied index *and term*. |
| Without its own log, Pebble makes ingests and batches durable in no fixed order | Nothing is ingested. A snapshot's files are synced, and named in an ordinary batch. |
| The log is trimmed to an index that is not durable ([cockroach#76215]) | Only a finished flush advances the durable index. |
| Trimming outruns a snapshot ([cockroach#8639], [openraft#1706]), or waits without limit ([cockroach#76295]) | A leader keeps entries for any follower seen lately, until the log is over its budget. |
| A snapshot's label disagrees with its contents ([etcd#4061], [tikv#10225]) | Both are taken together, between two entries. |
| After a restart the applied index is beyond the saved commit ([etcd#10217]) | What was applied was committed, so the commit is raised. |

## Splits

| The trap | In Larch |
|---|---|
| A crash forgets the split, and keeps the child's votes ([cockroach#165186]) | The child's log waits, silent, until the parent replays the split. |
| The split overwrites a vote that the child has cast ([cockroach#7600], [cockroach#75918], [tikv#8084]) | Nothing votes for a range without its state. |
| A child's snapshot lands on keys that its parent still writes ([cockroach#2944], [tikv#7027]) | A snapshot first reserves its keys against every replica and snapshot. |
| The parent answers reads for a child that is led elsewhere ([tikv#1682], [tikv#14699]) | A leader serves no read between proposing a split and applying it. |
| A write is proposed before a split and applied after it ([yugabyte-db#31912]) | Bounds are checked at apply, and the write is passed to the child. |
| A retry is applied again in the child ([yugabyte-db#14005], [yugabyte-db#32697]) | Ids are stored under their keys, and go wherever those go. |

## Members and disks

| The trap | In Larch |
|---|---|
| A removed replica returns without its votes ([tikv#11457]) | Replica ids are never reused. A tombstone is flushed before the log is dropped. |
| A voter that lags in applying goes by old majorities ([etcd#7625], [raft#234]) | Every log record carries the commit, and one change of members is under way at a time. |
| A quiesced range never notices that it is broken ([tikv#9022], [tikv#16429], [cockroach#27617]) | A leader quiesces only when its reachable followers are current, and still sends a heartbeat every 15 s. |
| One idle range pins the shared log ([tikv#12011], [raft-engine#193]) | Its entries are copied to the head of the log. |
| Syncs fail, tails tear and bits rot ([etcd#5230], [etcd#14098]) | A failed sync stops the node. A replica that may have forgotten something hears from the others before it votes. |

## Raft's asynchronous writes

With asynchronous storage, [etcd's raft][raft] lets a candidate ask for votes before its own term is on disk. It could win,
send entries, lose power, and win the same term again, so that two entries have one index and term. Larch holds those requests
back until the sync, as it does a follower's acknowledgements.

On [the fast paths](../docs/architecture.md#the-fast-paths) some of raft's rules are Larch's to keep, so the simulator compares them with
etcd's raft.

[raft]: https://github.com/etcd-io/raft
[cockroach#2944]: https://github.com/cockroachdb/cockroach/issues/2944
[cockroach#7600]: https://github.com/cockroachdb/cockroach/issues/7600
[cockroach#8639]: https://github.com/cockroachdb/cockroach/issues/8639
[cockroach#27617]: https://github.com/cockroachdb/cockroach/issues/27617
[cockroach#75918]: https://github.com/cockroachdb/cockroach/issues/75918
[cockroach#76215]: https://github.com/cockroachdb/cockroach/issues/76215
[cockroach#76295]: https://github.com/cockroachdb/cockroach/issues/76295
[cockroach#165186]: https://github.com/cockroachdb/cockroach/issues/165186
[etcd#4061]: https://github.com/etcd-io/etcd/issues/4061
[etcd#5230]: https://github.com/etcd-io/etcd/issues/5230
[etcd#7625]: https://github.com/etcd-io/etcd/issues/7625
[etcd#10217]: https://github.com/etcd-io/etcd/issues/10217
[etcd#14098]: https://github.com/etcd-io/etcd/issues/14098
[openraft#1706]: https://github.com/databendlabs/openraft/issues/1706
[openraft#1762]: https://github.com/databendlabs/openraft/issues/1762
[openraft#2116]: https://github.com/databendlabs/openraft/issues/2116
[raft#234]: https://github.com/etcd-io/raft/issues/234
[raft-engine#193]: https://github.com/tikv/raft-engine/issues/193
[tikv#1682]: https://github.com/tikv/tikv/issues/1682
[tikv#7027]: https://github.com/tikv/tikv/issues/7027
[tikv#8084]: https://github.com/tikv/tikv/issues/8084
[tikv#9022]: https://github.com/tikv/tikv/issues/9022
[tikv#10225]: https://github.com/tikv/tikv/issues/10225
[tikv#11457]: https://github.com/tikv/tikv/issues/11457
[tikv#12011]: https://github.com/tikv/tikv/issues/12011
[tikv#12470]: https://github.com/tikv/tikv/issues/12470
[tikv#12618]: https://github.com/tikv/tikv/issues/12618
[tikv#14699]: https://github.com/tikv/tikv/issues/14699
[tikv#16429]: https://github.com/tikv/tikv/issues/16429
[yugabyte-db#14005]: https://github.com/yugabyte/yugabyte-db/issues/14005
[yugabyte-db#31912]: https://github.com/yugabyte/yugabyte-db/issues/31912
[yugabyte-db#32697]: https://github.com/yugabyte/yugabyte-db/issues/32697
