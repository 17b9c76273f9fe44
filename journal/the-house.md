# The packages form ten groups, and things have the field's names

**Problem.** Someone who knew Raft, TiKV and CockroachDB met 63 folders side by side, whose order showed only in a test. Many ideas that the field has a name for
had one that only we used, and "room" meant three things. The README did not say that steady-state replication is our own code.

**Choice.** The packages are in [ten groups](../docs/architecture.md#the-ten-groups), and a group imports only those below it. A thing that the field has a name for gets that name, and
[the glossary](../docs/glossary.md) explains the few that are left. No behaviour changed, and the names that clients depend on stayed.

## Why this order

From the top, the groups are `harness`, `server`, `routing`, `cluster`, `multiraft`, `statemachine`, `storage`, `network`, `base` and `sys`.

Our plan had `routing` low in the tree, beside the network. It lies above `multiraft` instead, since the router uses the admission controller, and nothing in `multiraft` routes.
That is also the order of a write: it is read, routed by the cluster's map, replicated, applied and stored. So a reader who follows one write reads down the tree.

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
