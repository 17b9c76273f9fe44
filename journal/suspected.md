# What became of the suspicions

The reviews of `3ab6a5b` also listed what they suspected and had not reproduced.

| Suspicion | Outcome |
|---|---|
| A leader with a hung disk never steps down if no follower is eligible | [Mended](bugs/hung-leader-keeps-leading.md). The simulator's seeds now hang disks, and leave some hung. |
| A full follower counts a lost member as having space | [Mended](bugs/full-follower-counts-lost-member.md) |
| Snapshots ignore the quota until the disk is full | [Mended](bugs/snapshots-ignore-quota.md) |
| A disk error in a compaction or a flush does not stop the node | [Mended](bugs/disk-error-does-not-stop-node.md) |
| A suspended machine wakes sure of its tokens | [Mended](bugs/suspended-machine-trusts-revoked-token.md) |
| A node that waits with a corrupt store serves gRPC with no limits | [Mended](bugs/corrupt-node-serves-without-limits.md) |
| A ghost range would block that node's rebuild | [Mended with the ghost](bugs/recover-leaves-ghost-range.md), by reading: the node waits on the operator's list of ranges, which leaves out those that were reclaimed. The two were not staged together. |
| `recover` has no remedy for a parent whose survivor missed a split, if the child lives elsewhere | [Mended](bugs/recover-leaves-ghost-range.md): the parent gives up the child's keys. |
| `node activate` through a stale seed may succeed without writing | [Mended](bugs/activate-through-stale-node.md) |
| `ms_left` overstates by the lag of applying | [Mended](bugs/ms-left-overstates.md) |
| `WithTimeout(math.MaxInt64)` overflows | [Mended](bugs/longest-timeout-overflows.md) |
| `GoAll` with a nil callback can block a stream's reader | [Mended](bugs/callback-retry-overflows.md) |
| An import's records inflate what a compaction claims (suspected later) | [Mended](bugs/load-record-keeps-forgotten-ids.md) |

They also named four things that this journal had never explained.

| Sighting | Outcome |
|---|---|
| [Five calls returned up to 3.3 s after their context ended](audits.md) | Not examined. The program that saw it is not in the repository. |
| [One reply that nobody asked for](redis-port.md) | Not examined again. One way to it was found and mended at the time, but the audit did not note the reply, so it cannot be shown to be that one. |
| [A pair of nodes stayed apart after a reboot](separate-machines.md#a-link-that-did-not-come-back) | Not examined again. Such a pair now [goes on serving, and is named in `larch status`](bugs/one-dead-link.md). |
| [Commands given up after nodes had moved](earlier-faults.md) | Not examined. |

These were suspected while the bugs were mended, by reading. None had then been reproduced, or had a test.

| Suspicion | Outcome |
|---|---|
| A node that falls back to a folder from when it was a range's only voter, beside a learner, is not checked as [an only member](bugs/old-disk-of-only-member.md) is | [Staged and mended](bugs/only-voter-trusts-its-mark.md) |
| A draining node accepts a replica that is offered to it | [Staged and mended](bugs/drained-node-takes-replica.md) |
| With more nodes than replicas, a node that is suspended with most of its neighbours can [apply a write again](bugs/client-sleeps-in-turn.md) | Staged, and mended among neighbours. [Distant nodes](bugs/distant-nodes-sleep-in-turn.md) were mended later. |
| The holder of a token who takes every gRPC place keeps an admin from revoking it | [Reproduced, and mended](bugs/token-keeps-admin-out.md) |
| Leaders go on sending entries to a follower whose disk is full: 5.5 MB a second was seen on an idle cluster | [Mended](bugs/full-follower-is-flooded.md) |
| A blocked standard error stops the check of health, which logs | [Mended](bugs/blocked-log-stops-node.md) |

The attacks on the later fixes left these.

| Suspicion | Outcome |
|---|---|
| A request to join that waited through a pause is served | True, and mended: its connection is closed like an operator's (`TestAPauseIsJudgedByTheClustersIDWindow`) |
| The three slacks by which a Go client spares itself a second leap add up to more than ranges allow for | Not staged. They now add up to just that. |
| A library whose connection attempt was lost in a standstill connects afterwards, and its command looks new | True: with an id window of 5 s, ioredis kept a repeat for 8 s while it tried to connect, and that counted twice. So it did when only the link was cut, and the node never stood still. No byte of the command leaves its caller until after the window, and the node sees just what it would of a new caller. It is [a delay in the caller's own process](../docs/guarantees.md). To doubt all new connections after a standstill would refuse for minutes those who connect for each command, and would not help after a cut or a restart. That was not built, except [after refused handshakes](bugs/refused-handshakes-hold-repeat.md). The rest is [a known issue](bugs/library-resends-after-window.md). |
| A full leader hands its range to a node that can vouch for no token | [Staged and mended](bugs/full-leader-yields-to-uninformed.md) |
| `larch recover` must be run twice if a piece needs a new id while the directory is being reformed | [Staged with fake nodes, and mended](bugs/recover-needs-two-runs.md) |
| The files of one run change their order at a restart, so that the parts of a split no longer compact together | [Staged and mended](bugs/run-files-change-order.md) |
| Large gRPC `Set`s and scans of a range that is down starve other calls, as `Get`s did | `Set`s did, and [are mended](bugs/down-range-starves-large-writes.md). Scans do not: beside 40 of them, no call for a healthy range took 40 ms. |
| `Dial` never ends on a slow link to a large cluster, since a page of the topology has 2 s | [Staged and mended](bugs/dial-on-narrow-link.md) |
| Catching up sends 512 KiB in a round trip, which is too little between distant zones | Not staged |
| A hedged change of a node's state lands late; `larch node remove` three times at once passes the check for too few nodes | [Staged and mended](bugs/state-changes-race.md) |
| One pause makes a Go client's clock leap a second time, up to 2 s later | [Reproduced, and mended](bugs/late-survey-makes-client-leap.md) |

The latest attacks left these.

| Suspicion | Outcome |
|---|---|
| After most of a range's disks were restored from earlier backups than the rest, a replica from a later one stays "catching up after a reboot", and `larch recover` finds nothing to do | Seen, on older builds too. It has committed beyond its leader. Only a minority of old disks is promised for. Emptying that node was not tried. |
| A seed that has seen a node go further takes 6 s to admit its restored folder while the directory is down, and the node asks for only 5 | Seen in a unit test, and not on real nodes |
| Nodes that were given up take 6 s to hear a survivor that came from a backup and has rebooted since, and serve meanwhile | Likewise. [Their wait is now longer](bugs/pair-doubts-rebooted-nodes.md), and this was not tried again. |
| A leader that is just back waits without a limit for a page of the directory, which may be behind a snapshot on a narrow link | Not staged |
| Snapshots go at 64 MiB a second from each sender, so a node with over about 8 GB may miss the 60 s | Not staged |
| `larch status` does not notice keys that no range holds | [Mended](bugs/status-misses-unheld-keys.md) |
| `Readings.Behind` goes by a range's present members, so replacing one while a node is suspended may hide the lag | Tried, but the drain did not end in time |
| A write in doubt that was not resumed can end `STALE` on the answer to a copy that was sent while it was young | Not staged |
| Nodes that were given up serve for up to 2 s if only a node that they have never heard of has the news | Not staged |

The last attacks left these.

| Suspicion | Outcome |
|---|---|
| After a pause of about half a window, a write in doubt barred its key on its connection until the window had ended | Seen once. Six attempts to repeat it failed. |
| Under pauses, kills and reboots, some holds were seen up to 5.6 s past their ttl | Not examined. Their ranges may have been unable to serve for that long. |
| An import whose check of its right to split fails for another reason, and whose split is then forbidden, leaves its stock-take for the next import to finish | Not staged |
| A verb says `NOAUTH` if one seed denies its token, though its change may have applied at another that did not answer | Not staged |
| `larch recover` overlooks a hidden node that is missing from the newest copy of the directory, or with which no node that answers is in touch | Not seen with 15 nodes |
| An 8 s cut of one of 13 nodes, with a window of 12 s, had 13 and 23 of a Go client's writes refused, where an earlier build refused one | Seen, and not traced |
| With an admin's certificate that has expired, `larch status` says that the node does not speak gRPC | Mended (`TestAnExpiredCertificateIsNamedAsTheCause`) |

They also found code that no test of its package holds: `!told.Load()` in `vet`; `longestNewsWait`, both stores to `nearly` and the `!provable` branch in `directory/absence.go`; the log's tail in `Host.Carve`;
a change of members in `applyTail`; that `recover` recreates ranges last; and that a sale's claim waits out an overload.

In one of three runs of `larch bench --local` on `1c65fba` a node reached 3,644 MiB, where the others had about 1,500. That is within the 4 GiB that it was given, and has not been examined further.
