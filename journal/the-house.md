# The packages form ten groups, and things have the field's names

**Problem.** Someone who knew Raft, TiKV and CockroachDB met 63 folders side by side, whose order showed only in a test. Many ideas that the field has a name for
had one that only we used, and "room" meant three things. The README did not say that steady-state replication is our own code.

**Choice.** The packages are in [ten groups](../docs/architecture.md#the-groups-of-packages), and a group imports only those below it. A thing that the field has a name for gets that name, and
[the glossary](../docs/glossary.md) explains the few that are left. No behaviour changed, and the names that clients depend on stayed.

## Why this order

From the top, the groups are `harness`, `server`, `routing`, `cluster`, `multiraft`, `statemachine`, `storage`, `network`, `base` and `sys`.

Our plan had `routing` low in the tree, beside the network. It lies above `multiraft` instead, since the router uses the admission controller, and nothing in `multiraft` routes.
That is also the order of a write: it is read, routed by the cluster's map, replicated, applied and stored. So a reader who follows one write reads down the tree.

## How we know that nothing changed

The simulator gave the same trace for each of 150 seeds before and after. The builds before (`0b57636`) and after (`4f1d1d7`) also took turns three times in the shop, on three VMs with the nodes pinned to four cores, 30 million rows and 1,800 ranges.

| Offered/s | CPU µs a command, before | After | p99 of writes in ms, before | After |
|--:|---|---|---|---|
| 225,000 | 23.3, 24.2, 24.6 | 22.7, 24.7, 25.2 | 44, 51, 26 | 37, 52, 51 |
| 500,000 | 14.8, 16.3, 16.5 | 14.6, 15.9, 15.4 | 29, 70, 114 | 80, 69, 93 |

A first attempt at that comparison reported millions of wrong answers, through a fault of its script. It swapped the two builds on the same addresses, one node at a time, so an empty node joined the other build's cluster, and two ledgers then described one set of counts.

**One thing did change.** The data folder's label is JSON, whose keys were the names of Go fields, so renaming those changed the disk format. No test noticed, since each reads what the same build wrote. The format's number was raised, and a test now pins the encoding (`8d5032a`).

**Two bugs came to light**, and are mended. A copy of a node that had been superseded did not ask its seeds (`8971f23`). And `larch recover` and `larch status` trusted a leader whose majority needed a replica that was still waiting, which failed about one run in 400 of a test (`23f14d2`).

## After the redesign

Most packages were then rewritten, so we went through the tree again before the release. Twelve seeds gave the same digests before and after.

**We guessed** that the replaced mechanisms had left dead code and second copies behind. A search by types for whatever is never read or never set found one dead field,
and a search for runs of eight like lines found only imports, flags and tables. What had decayed was the map. Eleven packages were missing from their groups' lists,
which a test now prevents. Package `host` named six of its 46 files, and `core/member.go` had four jobs.

**Two aims were missed.**

| Aim | Where it stands | Why |
|---|---|---|
| State invariants and assert them as densely as etcd's raft, which has 8.9 assertions in 1,000 lines | `internal`, without the harness, has 0.6 calls of `panic` in 1,000 lines: 1.6 in `statemachine`, 1.4 in `storage`, 0.8 in `multiraft`, and next to none in `cluster`, `network` and `server` | A wrong assertion stops a node, and new ones would have shipped with little testing. |
| One fault runner, and one launcher of clusters | There are three runners: `larch chaos`, [the recorder](../audit/promises) and [the Python audit](../audit). Each starts its own clusters, and so does `make power-loss` | Only the Python audit has some of its scenarios, such as imports that are cut short under faults, and exchanged files of runs under load. Nobody has ported those, so deleting it would lose tests. |

## Old and new names

The other entries are history, and keep the names of their time.

| They say | It is now |
|---|---|
| A leader coasts; a follower dozes | The leader's fast path; the follower's fast path |
| A leader sleeps, and wakes | It quiesces, and unquiesces |
| Reign, claim; package `confirm` | Read state, term check; `readindex` |
| Receipt, book, shelf; to file; package `receipts` | Dedup record, dedup table, generation; to store; `dedup` |
| Steward | Rebalancer |
| Order; structural entry | Admin command; a split or a membership change |
| Handover, heir | Leadership transfer, transferee |
| Doubted; unproven, forgetful | Recovering; unverified, amnesiac |
| To vouch; a witness | To answer a recovery request; a member that does |
| Era | Incarnation |
| Landing | Installing a snapshot |
| Date; package `dateline` | Timestamp; `clustertime` |
| Guide; founding; sponsor | Gossip parent; bootstrap, or `larch init`; the node that handles a join |
| Door | API |
| Beat | A heartbeat between nodes, or the tick of a round |
| Room | A reply size limit, free disk space, or a quota |
| Credit; to give way | Retry budget; to yield |
| Keeper | Janitor |
| Packages `engine`, `rpc`, `stall`, `route` | `core`, `clientapi`, `slowclient`, `router` |
| Packages `multiraft`, `store`, `state`, `run` | `host`, `datadir`, `statedb`, `sortedrun` |
| Packages `pause`, `nonblock`, `yield` and `ontime` | `pauseguard`, `rawconn`, `netpoll` |
| A range's mark; a log mark | Peg; an index |
| A request's token | Nonce |
| The succession of a node by an empty folder | Replacement |
