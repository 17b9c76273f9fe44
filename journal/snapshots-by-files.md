# A snapshot carries a range's files as they are

## The problem

A snapshot merged a range's runs into one stream of pairs, and the receiver packed those again. That took about 100 ns a row at each end.
At the peak a node has only [its floor](chores.md) for such work, which is a sixteenth or an eighth of its processors. So beside 6,000 carts a second on two-core nodes,
three stores of 40 million rows were not rebuilt in 45 s, while the empty node used 0.4 to 0.6 of a core and waited for its senders.

A slow snapshot is dear twice. All that is written while it travels must be applied afterwards, and until then the range has one copy fewer.
[The page on large snapshots](large-snapshots.md) had named this as the next step.

## The options

| Option | Verdict |
|---|---|
| Higher floors | Not built. They take the callers' processors, just when a node is missing. |
| Files only, from format 11 on | Not built. A short disk needs the pairs, which have no garbage, and so does a range that shares its files after a split. |
| Whole files in memory, as a restore took them | Not built. 32 transfers would hold 128 MiB at each end. |
| A gate by format, and an estimate of the files' size in the offer | Not built. An estimate that is too low would fail the same transfer for ever. |
| **The receiver says what room it has, and the sender copies files if they fit** | **Chosen.** Both figures are exact, and a node of format 10 says nothing, which is no room. |

That page had feared two mechanisms. There is one: a tree is some files, and above those one run of pairs. Either part may be empty.
A restore's parcels now take the same path into the store, and its own copy of that logic is gone.

- **The pairs above files keep their deletions and forgotten ids**, since those must still hide what the files have.
- **The sender verifies each page**, so damage is found where it is, as before. The receiver reads each file back. The pages' checksums thus hold from end to end, which the pairs' never did.
- **Files that have another range's keys go as pairs.** A damaged page of those would belong to no range, and would cost the sender its whole store.

## What each change gains

`go test ./internal/storage/statedb -run '^$' -bench 'Snapshot$' -count 3` has 1.8 million rows, and skips syncs. On a busy Xeon VM, in ns of CPU a row:

| | Sender | Receiver |
|---|---|---|
| Pairs | 100, 109, 95 | 95, 102, 90 |
| Files | 6.8, 6.4, 6.7 | 11.3, 10.9, 11.1 |

By itself that would have gained little at the peak, which we saw by arithmetic and did not run. The budget gave a chore the same share of 256 MiB a second as of the processors:
16 MiB a second for a move, where pairs made about 10. So the floors of bytes are now four times those of time. Four was our first guess.

Both together, on a quiet 32-core EPYC VM, with three two-core nodes at 6,000 carts a second. The builds took turns, and no answer was wrong.

```sh
bin/larch bench --local --cores 2 --memory 1GiB --profile larchmont --keys 120000000 --stores 3 --id-window 24h \
  --time-scale 10 --fill none --rate 6000 --warmup 8s --duration 45s --fault rebuild
```

| | Pairs | Files |
|---|---|---|
| A rebuild of 120 million rows, s | Over 45, three times | 12, 21, 24 |
| The usual second's p99 meanwhile, ms | 16, 16, 16 | 16, 16, 15 |
| The slowest command, ms | 90, 66, 48 | 45, 68, 42 |
| Three nodes become six, with 60 million rows, s | 28, 29, 21 | 4.6, 6.5, 5.7 |

The runs shared one cluster, whose ids and history grew from each to the next. We take that to be why the rebuilds grew longer. The last row also has [the wait for newcomers](faults-with-carts.md#growth-was-the-worst).

## What stands in the way now

On 23 real machines under traffic, a node with 11 GB took 203 s to rebuild, of which its last 11 of 38 replicas took 94. We did not trace that tail.

By arithmetic, bytes are the limit. A node that has callers receives 128 MiB a second for a repair, and a fresh copy of 900 million rows is 7.3 GiB. An hour's history and a day's ids are several times that.
A copy that left out the history until the range was safe again would be the next gain.

**Not built then, but [later](shortcuts.md): a snapshot in place of a long replay.** A node at 60% of the held rate applies its backlog about twice as fast as it gathered. The log's 2 GiB last for minutes,
so files would be quicker for a young store. With an hour's history we reckon the two about equal.
