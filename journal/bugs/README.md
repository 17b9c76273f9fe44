# Bugs

Independent reviews reproduced about seventy bugs in commit `3ab6a5b`, on which `make test`, the simulator and the soak all passed. More were found
while those were mended, and by attacks on the fixes. Each entry says how the bug showed, its cause, its fix, its test, and what the fix cost.

Together the fixes raised the disk format from 5 to 8 and the nodes' wire format from 6 to 9. A folder or a node of an older kind is refused.
Other pages say what became of [the documented limits](../limits.md), of [the suspicions](../suspected.md) and of [the tests that changed](../changed-tests.md).

They cost about 3% of a node's CPU. The two builds took turns three times on an otherwise idle VM with 32 AMD EPYC cores, under
`larch bench --local --rate 100000 --duration 20s`. The highest rate that holds was not measured again.

| | CPU µs a command | p99 of reads, ms | p99 of writes, ms | Rows loaded, in thousands a second |
|---|---|---|---|---|
| `3ab6a5b` | 35.8, 36.0, 36.0 | 5.1, 4.2, 4.2 | 6.0, 5.2, 5.1 | 373, 746, 765 |
| `c8e8eab`, with nearly all the fixes | 36.1, 37.1, 37.5 | 4.2, 4.6, 4.6 | 5.2, 5.5, 5.5 | 684, 714, 707 |

A later sitting, in the same way, gave 35.3, 34.0 and 34.3 µs for `3ab6a5b`, and 35.3, 35.2 and 35.1 for `9761f8c`; the p99 was the same within the runs' spread. That is without tokens, which
[now cost a round trip](unseen-suspension-trusts-token.md), and with a catalogue too small to show [the smaller files](range-larger-than-room-left.md).

A third gave 35.3, 33.6 and 35.3 µs for `3ab6a5b`, and 35.2, 36.4 and 35.3 for `1c65fba`.

The last gave 33.7, 32.6 and 31.9 µs for `3ab6a5b`, and 31.9, 34.3 and 33.9 for `3b779c7`, which is 4% more by the medians. The p99 of writes was 32.0, 10.7 and 9.7 ms, against 22.4, 13.8 and 11.5.
The machine's host was taking CPU away from both builds in that sitting, and neither held the rate in its first run. The bench does not use the Go client's carts, which [now take half as many writes again](failed-reserve-meets-sale.md).

## Open

[Known issues](../../docs/known-issues.md) lists these for users. Many are mended in part, and each page says what remains.
Others share [the page on histories that look alike](../histories-alike.md).

- [A recovery from a survivor that had been behind for an id window can leave half a transfer, unlisted](long-absent-survivor-halves-transfer.md)
- [The mend makes a lost sale on top of a stock-take that a woken leader had logged](mend-lowers-unconfirmed-stock-take.md)
- [On shared machines, leaderships piled up on nodes that could not serve them](shared-machines-pile-up-leaderships.md)
- [A corrupt store in `aside/` kept its node from being rebuilt](aside-blocks-rebuild.md)
- [A backup reused a file that had rotted, and could not be restored](backup-trusts-rotten-file.md)
- [A cart stays held past its ttl while its record's range has no majority](cart-stays-held-without-its-record.md)
- [Carts that fall due in a crowd expire late](crowd-of-carts-expires-late.md)
- [A node that fell back to its old machine made a majority with an excused one](fall-back-past-excuse.md)
- [A fast crystal ended a long hold early](fast-oscillator-ends-hold.md)
- [A copy that was recovered at its original's address overrules nodes that have not seen the original go further](fork-at-own-address.md)
- [The history is cut under a reader that keeps up](history-gives-way.md)
- [An import refused a description of several lines that had decimal commas](import-refuses-prices-in-multiline-cell.md)
- [A small node whose indexes do not fit can go far beyond `--memory`](indexes-that-do-not-fit-overrun-memory.md)
- [A planned reboot counts as a crash if its keepers restart](keeper-restart-makes-a-crash.md)
- [A killed import cannot finish once its ids may be forgotten](late-import-cannot-finish.md)
- [The answers to `status`, `ranges` and `verify` lay outside `--memory`](lists-outgrow-memory.md)
- [A machine that is resumed from an image of its memory trusts its old disk](memory-image.md)
- [A node that has missed a move takes the others for clones](missed-move-taken-for-clones.md)
- [Two nodes that start without their disks, one after the other, leave their ranges waiting](mounts-lost-in-turn.md)
- [Disks that were all but full repeated snapshots, and full ones kept their ranges](no-room-left.md)
- [Six faults of early builds were never reproduced](old-sightings.md)
- [One range can delay others](one-range-delays-others.md)
- [Holds and ids last longer by the time for which all of their range's machines were off](outage-stops-time.md)
- [A node that panicked while its standard error was blocked never ended](panic-with-blocked-log-hangs.md)
- [After a power cut to all, one bad page keeps its range waiting](power-cut-with-bad-page-waits.md)
- [An import whose record a recovery had lost started afresh](rerun-without-record-undoes-sales.md)
- [A restore changes the id window, which only `config set` should](restore-lengthens-id-window.md)
- [Three running nodes held out for entries that nobody had](rollback-after-answering-waits.md)
- [A volume that was rolled back beside an old copy lost a write](rollback-beside-old-copy.md)
- [On slow disks, a planned stop ran writes out of time](slow-sync-stop-gives-unknown.md)
- [Two nodes that were cut off made the Go client give up on a new token](stale-pair-refuses-new-token.md)
- [Callers without a token could take every place](strangers-use-up-connections.md)
- [Each merge left a tombstone in memory](tombstones-grow-for-ever.md)
- [Two sound nodes wait beside two on old folders](two-against-two.md)
- [One bad page on each of two nodes stopped every range](two-bad-pages-stop-cluster.md)
- [In two more seeds the cluster does not settle](two-seeds-do-not-settle.md)
- [A planned stop cut a pipeline whose sender had paused](stop-cuts-paused-pipeline.md)
- [A node that has stood still for an id window can answer a young write with `STALE`](young-write-gets-stale.md)
- [After a brief clone, two nodes refuse each other for half a minute](brief-clone-divides-two-nodes.md)
- [The upgrade from format 8 changes an id window, and leaves carts as single holds](upgrade-changes-window-and-carts.md)
- [Nodes that `larch recover` gave up, but that were only cut off, lose the writes that they go on taking](majority-behind-a-cut.md)
- [`recover` revived a revoked token](recover-revives-revoked-token.md)
- [At the peak, a node that was away for minutes can need more than 60 s to catch up](catching-up-outlasts-a-minute.md)
- [In an overload, answers by gRPC and the Redis port are later than 100 ms](routed-answers-are-late-in-overload.md)
- [A restore could have a caller's later command without the earlier](restore-cuts-ranges-out-of-order.md)

These are mended from format 11, and remain until an upgrade is finalized:

- [`recover` lost part of a sale, and did not say so](recover-loses-part-of-a-sale.md)
- [The rerun of a lost cart is granted a reserve that had been refused](rerun-grants-refused-reserve.md)
- [A refused transfer made a missing key answer `WRONGTYPE`](refused-transfer-makes-wrongtype.md)
- [A `CommitCart` that found no cart sells on its repeat](go-refused-commit-sells-on-repeat.md)
- [An undo that was running during a recovery could take back a row that the recovery had lost](undo-runs-across-recovery.md)
- [`STOCK.HOLDS` on a popular key lists a set of holds that never existed](holds-listing-not-linearizable.md)

## Now limits

These were narrowed, and what remains of each is now [a limit](../../docs/known-issues.md#limits) of the contract.

- [What a standstill held up looks new if it takes over two minutes to cross its link](backlog-crosses-slow-link.md)
- [A command that is dated early can find a name that is past its window](early-date-keeps-name.md)
- [A library can keep a command through an outage, and send it again after the id window](library-resends-after-window.md)
- [A very long pipeline can outlast its library's timeout](long-pipeline-outlasts-library.md)
- [A Redis library resends a plain write whose reply was lost](library-resends-after-lost-reply.md)

## Mended

- [A verb ignored an empty flag, and the first use of a repeated one](verb-ignores-a-word.md)
- [An undo of a file said nothing of that file's other imports](undo-silent-on-other-imports.md)
- [The feed's follower passed events that nobody had read, and waited for ever after a restore](follower-passes-undelivered-events.md)
- [A spreadsheet changed an export's codes, and the saved file was refused](export-does-not-survive-spreadsheet.md)
- [A backup misread a credential_process, Amazon's endpoints and a remote folder](backup-store-settings-misread.md)
- [The shipped pod had no temporary folder, and its image no authorities](pod-lacks-what-verbs-need.md)
- [A roll that did not wait for cold nodes gave up commands](busy-stop-refuses.md)
- [Where hosts stole processor time, nodes refused commands beside idle cores, and leaderships did not rest](stolen-time-brings-refusals.md)
- [On nodes that pause, an overload was left to time out](pauses-turn-overload-into-timeouts.md)
- [One pause of a neighbour kept a slow node leading](hiccup-shields-slow-node.md)
- [With slow syncs, an overloaded node refused nearly everything beside idle processors](slow-syncs-shut-out-reads.md)
- [A starved follower had its leaders refuse calls to their other ranges](starved-follower-shuts-out-other-ranges.md)
- [A busy Go client took a frozen node for one behind a narrow link](frozen-node-seems-narrow.md)
- [`roll.sh` succeeded on a machine that is not in the cluster](roll-skips-misspelt-machine.md)
- [An undo skipped keys that only lay between those of a later import](undo-skips-keys-of-no-later-import.md)
- [An import created a key again that was deleted while it ran](import-creates-deleted-key.md)
- [An import took an unreadable note of a recovery for none](import-reads-bad-word-as-none.md)
- [A revocation succeeded though an old recovery had given up nodes without a record](revoke-misses-unrecorded-strays.md)
- [The manual and some messages misled a shop that followed them](small-faults-of-manual-and-messages.md)
- [A store's token could steer an undo to another store's keys](record-steers-undo-to-other-keys.md)
- [A following backup stopped for good when the authority was replaced](follower-outlives-its-authority.md)
- [An import refused an export with --held, and failed for a split that it did not need](import-refused-needlessly.md)
- [A follower of 256 MiB took 341 while it caught up with large values](slow-follower-overruns-memory.md)
- [A node that returned after `larch recover` undid later writes, and differed from the others](absent-node-diverges-after-recover.md)
- [`larch node activate` through a node that was behind succeeded, and changed nothing](activate-through-stale-node.md)
- [A token that had taken every place kept out an admin who had no certificate](admin-token-kept-out.md)
- [Copies in `aside/` filled the disks of nodes that returned after `larch recover`](aside-fills-disk.md)
- [The audit's reboot left the node its mark](audit-reboots-nothing.md)
- [The audit's relays fell behind on busy cores, and it blamed the nodes](audit-relay-starves.md)
- [What a standstill held up looked new after a second on a link of under 2 Mbit/s](backlog-on-narrower-link.md)
- [Repeats that waited behind a paused node's socket looked new after a narrow link](backlog-outlasts-doubt.md)
- [A node whose standard error was blocked stopped looking after its disk](blocked-log-stops-node.md)
- [A brief pause had a steady client refused for a minute](brief-pause-refuses-batches.md)
- [With a short id window, a brief pause can have large batches refused for minutes](brief-pause-refuses-large-batches.md)
- [A callback that retried a refusal killed its program with a stack overflow](callback-retry-overflows.md)
- [A named `ReserveCart` that was cancelled waited out its whole deadline](cancelled-cart-waits.md)
- [A cancelled scan read its page's request while the router wrote to it](cancelled-scan-races.md)
- [A cancelled `ReserveCart` succeeded without a line or split a sale, and a failed one kept its stock on full disks](cart-claims-did-harm.md)
- [In a rush, a cart that had failed left its lines held](cart-under-rush.md)
- [A carving that needed an id kept `larch recover` from every other range, if the directory was lost](carving-blocks-recover.md)
- [A follower behind a narrow link was sent the same entries again and again](catch-up-floods-its-link.md)
- [A node that missed a chain of splits gets the children one at a time](chain-of-splits-catches-up-slowly.md)
- [A repeat of a sold cart succeeded with quantities that nobody had checked](changed-repeat-succeeds.md)
- [Several checks excused what they should have caught](checks-that-could-not-fail.md)
- [The command line read a number with a leading zero as octal](cli-reads-octal.md)
- [`larch stock add KEY -1 --force true` took `true` for the id](cli-takes-true-for-id.md)
- [A running Go client kept the removals and moves that `larch recover` had given up](client-ignores-recover.md)
- [A Go client that reached none of a range's replicas was refused its keys](client-reaches-no-member.md)
- [A suspension of the nodes hid one of a Go client, or of most other nodes](client-sleeps-in-turn.md)
- [The Go client stayed on a narrow link to a leader that it could have gone round](client-stays-on-narrow-link.md)
- [A node trusted a range's other members though their clocks were far behind](clocks-part-without-silence.md)
- [Machines that were cloned before `init` shared a disk id](cloned-empty-folder.md)
- [When their logs' reader went away, stopping one node killed the others](closed-log-kills-cluster.md)
- [A web page could read the console of a node on loopback](console-checks-no-host.md)
- [Folders from a cluster of copies are heard at their originals' addresses by a node that can prove nothing](copies-come-home.md)
- [A copy took the place of a member that was only cut off, for good](copy-displaces-cut-off-node.md)
- [Folders from a cluster of copies were heard at their originals' addresses](copy-in-originals-place.md)
- [A node that had just restarted believed a copy before the others could prove it one](copy-outruns-proof.md)
- [A node that waited with a corrupt store served gRPC with no limits](corrupt-node-serves-without-limits.md)
- [The leader's fast path reported a match that it had not counted](cross-check-meets-catch-up.md)
- [A node that was cut off from all its peers refused every command, and no problem was listed](cut-off-node-not-listed.md)
- [A node that had lost its list of nodes stayed cut off in silence](damaged-node-list.md)
- [Snapshots for a dead node kept those for a live one waiting](dead-node-holds-up-snapshots.md)
- [A DEL of a plain value and a stock record answered UNKNOWN](del-of-both-kinds.md)
- [On full disks, deletes freed no space](deletes-free-no-space.md)
- [A burst of deletes on full disks took the room that was needed to compact them](deletes-take-last-byte.md)
- [A burst of deletes could leave a disk that something else had nearly filled exhausted for good](deletes-wedge-squeezed-disk.md)
- [`larch dev` did not resume a cluster that had lost a node or a folder](dev-cannot-resume.md)
- [A copy of a `larch dev` folder kept the original, and then itself, from resuming](dev-copy-stops-both.md)
- [`Dial` never ended on a narrow link to a large cluster](dial-on-narrow-link.md)
- [`larch recover --range 1` can have a replica erased that a later run would go on from](directory-alone-erases-replica.md)
- [`larch recover` had the replicas erased that its plan went on from](directory-first-erases-kept-keys.md)
- [A recovery waited for ever for a member that had answered](directory-stays-recovering.md)
- [A disk error in a flush, a compaction or a snapshot did not stop the node](disk-error-does-not-stop-node.md)
- [In a large cluster, a suspension of distant nodes could hide another](distant-nodes-sleep-in-turn.md)
- [A test of the benchmark's ledger failed on starved cores](doctored-store-tells-no-lie.md)
- [Reads of a range that was down starved those of healthy ranges, over gRPC](down-range-starves-grpc-reads.md)
- [Large writes to a range that was down starved those of healthy ranges](down-range-starves-large-writes.md)
- [No leadership could be transferred while every disk was slow](drain-on-slow-disks.md)
- [A drain did not end while every disk took over a second to sync](drain-on-stalled-disks.md)
- [A node that had been drained was given a range's only replica](drained-node-takes-replica.md)
- [Holds that expired among longer ones gave no space back](expired-holds-keep-space.md)
- [A hold was seen late while its range was slow to write](expiry-needs-an-entry.md)
- [`larch export` replaced a link, a pipe or a device with a file](export-replaces-link.md)
- [On full disks, writes that were pipelined with an extension used up the reserve](extend-drains-reserve.md)
- [Extending holds used up the reserve of full disks for good](extensions-wedge-full-disks.md)
- [A part of an export was imported as the whole](failed-export-imports-as-whole.md)
- [A `larch recover` that had failed erased later writes, once its survivor's disk had room](failed-recover-strikes-later.md)
- [A `ReserveCart` that failed released lines from under a sale](failed-reserve-meets-sale.md)
- [One flipped bit in Pebble's manifest made a node exit at every start](flipped-manifest-not-rebuilt.md)
- [A flood of gRPC calls that were reset outlasted its sender](flood-outlasts-flooder.md)
- [Strangers that had gone kept the probes waiting](flood-outlasts-its-probes.md)
- [The flood test failed on busy cores, and passed a crowd that was wholly refused](flood-test-fails-on-busy-cores.md)
- [A node panicked if its disk failed just as the store synced its folder](folder-sync-panics.md)
- [Under large writes a follower took minutes to catch up](follower-never-gains.md)
- [Followers of a range with a trickle of entries were behind more than half of the time](followers-stay-an-entry-behind.md)
- [A client with a good token was turned away if it showed another authority's certificate](foreign-certificate-bars-token.md)
- [A recovered copy is believed by a node that has no majority, and has not seen the original go further](fork-meets-lone-seed.md)
- [A recovered copy is believed by nodes that are just back, and have not seen the original go further](fork-meets-seeds-just-back.md)
- [Fixes changed both formats, and left their numbers as they were](formats-changed-unannounced.md)
- [A replica that was removed to make room for itself did not always get that room](freed-room-is-taken.md)
- [With the survivors frozen, `recover` gave up a node that was only restarting](frozen-survivor-vouches-at-once.md)
- [A full disk beside a dead link refused writes, though two nodes had space](full-disk-beside-dead-link.md)
- [A node with a full disk confirmed a revocation, and forgot it](full-disk-forgets-revocation.md)
- [A full follower left the entries to a member that was lost](full-follower-counts-lost-member.md)
- [Leaders sent a full follower the same entries again and again](full-follower-is-flooded.md)
- [A full follower refused a small snapshot, though its range could not do without it](full-follower-refuses-needed-snapshot.md)
- [A full leader handed its ranges to nodes that could accept no token](full-leader-yields-to-uninformed.md)
- [What ioredis kept while a full node with tokens turned it away counted twice](full-node-holds-repeat.md)
- [A shared Redis connection whose socket was always full was refused every few seconds](full-shared-connection-refused.md)
- [A full voter that has fallen behind a large range does not catch up](full-voter-stays-behind.md)
- [`larch get` let a value drive the terminal](get-prints-escapes.md)
- [GETs of a key that was down held up their pipeline for 30 s](gets-stall-pipeline.md)
- [Two nodes that `larch recover` had given up served before they heard of it, with no cut](given-up-pair-serves-at-once.md)
- [A node that returned after `larch recover` brought back the tokens of the directory that had been given up](given-up-token-returns.md)
- [A token for one prefix stalled a node through gRPC](grpc-flood-stalls-node.md)
- [Repeats that gRPC's limit on calls held back were applied again](grpc-limit-holds-repeats-back.md)
- [A token that was refused over gRPC had no reason](grpc-refusal-lacks-reason.md)
- [A woken node closed its gRPC connections, and the repeats behind them came again as new](grpc-resends-after-pause.md)
- [A crash in the middle of `larch recover` left a replica that had applied uncommitted entries](half-a-reform.md)
- [Unfinished TLS messages took a node to three times its memory](half-handshakes-exhaust-memory.md)
- [A crash after `larch recover` had halted a replica left its earlier child waiting too](halt-spreads-to-child.md)
- [A repeat that waited for a stopped node to answer its handshake counted twice](handshake-holds-repeat.md)
- [A stranger's handshakes kept peers, probes and clients out](handshakes-keep-peers-out.md)
- [A quiet product with holds of mixed ttls could be oversold, with no fault](held-recount.md)
- [Short stalls of a range added up in all of its holds](hiccups-add-up-in-holds.md)
- [A hold was cut short if its leader stalled before applying it, and was then replaced](hold-behind-stalled-leader.md)
- [A restart made holds late by far more than the outage](hold-outlasts-restart.md)
- [The test of spilled holds failed under heavy load, once with UNKNOWN](holds-test-fails-under-load.md)
- [The longest id window remembered nothing](huge-id-window.md)
- [A disk that hung among slow ones kept its ranges](hung-disk-among-slow-keeps-ranges.md)
- [A follower with a hung disk stopped reads beside a healthy majority](hung-disk-vetoes-reads.md)
- [A leader with a hung disk never stepped down if no follower could take over](hung-leader-keeps-leading.md)
- [`larch node drain` of a node with a hung disk never ended](hung-node-never-drains.md)
- [A node whose reads hung, while its syncs went on, kept its ranges](hung-reads-keep-leading.md)
- [After a long pause a node had gRPC clients send their calls anew, and repeats counted twice](idle-goaway-repeats-calls.md)
- [A stock-take that had been taken over advised a command that undid sales](import-advises-another-stock-take.md)
- [An import that was run again with `--exact-keys` undid sales](import-flag-renames-record.md)
- [Rows that an import had refused before it was killed were never reported](import-forgets-refused-rows.md)
- [An import took half a count from a pipe whose writer had died](import-of-a-cut-stream.md)
- [An import took what reports and databases leave in a file for keys and counts](import-takes-leavings-for-keys.md)
- [A killed import, run again after half the id window, brought back stock that had sold out](import-undoes-sold-out.md)
- [A stored row with impossible counts was shown, or made the node panic](impossible-counts-in-snapshot.md)
- [`larch init` on a machine with a new disk founded a second cluster](init-on-a-new-disk.md)
- [`larch init` on a new disk founds a second cluster, if no seed has answered](init-without-seeds.md)
- [An inline command stored other bytes than it does in Redis](inline-quotes-store-other-bytes.md)
- [Nodes stayed frozen after an interrupted recover: the simulator's mistake](interrupted-freeze-stays.md)
- [A journal that is larger than all the room left gives none of its garbage back](journal-larger-than-room-left.md)
- [The room kept for a rebuilt replica kept it from being sent again](kept-room-bars-its-own-learner.md)
- [A stranger stalled the cluster by asking TLS for new keys](key-updates-stall-cluster.md)
- [Clocks that were behind by little, or had not been heard, hid a suspension](lag-hides-suspension.md)
- [A large SET waited for minutes behind senders that had stalled](large-set-behind-stalled-senders.md)
- [A node without a free byte exited, and could not start](last-byte-stops-node.md)
- [The simulator expected a range to serve with two replicas of three out](lasting-fault-meets-damage.md)
- [A command whose answer took half a second was never answered](late-answers.md)
- [A write that committed long after it was stamped had its id forgotten at once, and its hold cut short](late-commit-forgets-id.md)
- [A compaction from before a split could strand every replica at a merge](late-compaction-strands-merge.md)
- [A command that came with a late handshake was refused as too old](late-handshake-refuses-command.md)
- [An import that was resumed or woken late undid sales, or left rows unset and succeeded](late-import-restocks.md)
- [A killed import, run again after half the id window, left rows unset and succeeded](late-import-skips-rows.md)
- [Nodes that had joined while the survivor was down never accepted `larch recover`, and served their old counts for good](late-joiners-ignore-recover.md)
- [One late snapshot had a node copy the rest of a chain of splits](late-snapshot-skips-a-chain.md)
- [A Go client heard of its nodes too seldom, and its clock leapt for nothing](late-survey-makes-client-leap.md)
- [At a restore of all nodes, those with the later backups were taken for copies](later-backups-disowned.md)
- [An idle leader whose followers had both lost their replicas went on looking well, and `larch recover` passed it over](leader-of-lost-replicas.md)
- [When a long cut heals, busy connections to healthy nodes have their writes refused](leap-refuses-batches.md)
- [A node's return made the others refuse tokens for a moment](leap-refuses-tokens.md)
- [A stopping leader spoiled its successor's election](leaving-leader-spoils-election.md)
- [On a full disk, one record of an import kept a whole file of forgotten ids](load-record-keeps-forgotten-ids.md)
- [What ioredis kept counted twice if its node was paused, or if it had a certificate](lockout-forgets-pause.md)
- [A backup from when a node was alone serves its old counts, if it has no `--join` and nobody dials it](lone-backup-without-seeds.md)
- [A lone replica with a damaged log served nothing, and there was "nothing to recover"](lone-replica-wedged.md)
- [A Go client's lone large value stays on a narrow link](lone-value-stays-on-narrow-link.md)
- [Holds that ended freed no space, if their range's ids were larger than the room left](long-holds-wedge-full-disks.md)
- [A disk that was nine tenths free refused a snapshot of 33 MiB](long-key-blocks-snapshot.md)
- [After a pause of an id window, a connection that brings batches is refused for two minutes](long-pause-refuses-batches.md)
- [A long pipeline from go-redis timed out, and counted four times](long-pipeline-counts-four-times.md)
- [Scans with the longest bounds closed their gRPC connection](long-scan-closes-connection.md)
- [A Go client with the longest timeout gave up at the first refusal](longest-timeout-overflows.md)
- [A data folder that already existed kept a loose mode](loose-data-folder.md)
- [Verbs succeeded though their output was lost](lost-output-succeeds.md)
- [A range that had lost every replica blocked its keys, and the new disk, for ever](lost-range-blocks-new-disk.md)
- [A reform that a restart has lost leaves its range waiting, though every node is up](lost-reform-leaves-all-waiting.md)
- [A hold that was granted on slow disks could keep a margin that it did not need](lost-refund.md)
- [A majority that is suspended just after a leap can apply a late repeat twice](majority-sleeps-after-leap.md)
- [`make fuzz` failed within a second of reaching `FuzzRecovery`](make-fuzz-fails.md)
- [Another user could make a node overwrite any of its files](marks-folder-of-another-user.md)
- [A mark inside the data folder went back with it](marks-inside-data.md)
- [A write was trusted to one member of its range, which had slept with its sender](member-slept-too.md)
- [A merge could postpone any number of holds](merge-leaps-without-bound.md)
- [Two moved nodes seemed to wait for each other beside a disk that was put back](moved-nodes-wait-for-each-other.md)
- [Lost nodes that return ignore a survivor that has a new address, and serve their old counts](moved-survivor-ignored.md)
- [`ms_left` could promise more than a hold had](ms-left-overstates.md)
- [Two mutants no longer compiled, and every test passed](mutants-that-did-not-compile.md)
- [A named `ReserveCart` lost its deadline, and could still release part of a sale](named-cart-loses-deadline.md)
- [Behind a narrow link, the Go client never finished what gRPC did](narrow-link-starves-client.md)
- [A follower put off catching up though its range could not commit without it](needed-follower-puts-off-entries.md)
- [A node was admitted to a cluster of another format, and could talk to nobody](new-build-joins-old-cluster.md)
- [A node with a new disk took its own cluster for a stranger](new-disk-distrusts-its-cluster.md)
- [New neighbours can make cluster time leap, and writes are refused](new-neighbours-make-time-leap.md)
- [A node that was added to a full cluster got no replica](new-node-relieves-no-full-one.md)
- [Nodes that `larch recover` had given up took a node that had joined since for a stray copy](newcomer-called-a-fork.md)
- [A full follower never caught up, though the deletes that it had missed would have left it half empty](no-room-for-snapshot.md)
- [Numbers and flags were not read as Redis reads them](numbers-unlike-redis.md)
- [A founder that was restored from a backup of when it was alone served its old counts, for good](old-disk-of-only-member.md)
- [A node on an old disk vouched for a revoked token](old-disk-vouches.md)
- [A mark that was rolled back with its disk was believed](old-disk-with-its-mark.md)
- [A long pipeline with a plain write is refused, if its ioredis gives no name](old-ioredis-pipeline-refused.md)
- [One old write has a busy connection's reads refused](old-write-hurries-reads.md)
- [One dead link made two nodes refuse a third of the keys for good](one-dead-link.md)
- [One DNS name for all the nodes counted as one seed](one-name-one-seed.md)
- [On small disks that were filled through one range, deletes freed no space](one-range-wedges-full-disks.md)
- [A range's only voter waits for silent seeds, though only its process has restarted](only-voter-restart-waits.md)
- [An old folder from when its node was a range's only voter served its old counts](only-voter-trusts-its-mark.md)
- [The loss of most nodes paged nobody](outage-pages-nobody.md)
- [Two exports to one file left it damaged, and the first succeeded](overlapping-exports.md)
- [Many gRPC calls with overlong keys closed their connection](overlong-key-closes-connection.md)
- [A small disk with one large range counted as full with half of it free](overwrites-fill-small-disk.md)
- [Nodes that were given up served for a moment while they doubted those that had rebooted since](pair-doubts-rebooted-nodes.md)
- [A node that had stood still broke its Redis connections, on which libraries repeat what was applied](pause-breaks-connections.md)
- [A pause in a pipeline hid its write, and go-redis sent it again](pause-hides-write.md)
- [A pause of the leader in a merge ended the right range's holds early](pause-in-merge-ends-holds-early.md)
- [Holds were late by a pause of the followers, if their leader died meanwhile](paused-followers-lose-time.md)
- [`larch recover` dropped an acknowledged write that the survivor had in its log](pieces-drop-log-tail.md)
- [A long pipeline's deadline began again, and go-redis sent it twice](pipeline-deadline-begins-again.md)
- [After a power cut, ranges with two voters and a learner never elected a leader](power-cut-strands-two-voters.md)
- [A test's node could find its own port in use](probe-keeps-its-port.md)
- [If something else took the room that a range needed, deletes in it freed no space](range-larger-than-room-left.md)
- [A node that was short of CPU took its live peers for dead](reader-falls-behind-busy-pool.md)
- [`/readyz` passed on a node that has heard from nobody](ready-while-cut-off.md)
- [A reboot just after a new disk has been admitted leaves its ranges waiting](reboot-after-disk-replaced.md)
- [A reboot just after another node has lost its disk leaves their ranges waiting](reboot-after-new-disk.md)
- [A reboot beside a disk that was full to the last byte stopped every range](reboot-beside-full-disk.md)
- [A reboot beside a full node that has missed a split leaves the children waiting](reboot-beside-missed-split.md)
- [A rebooted voter waits for a learner that never got its replica](reboot-beside-new-learner.md)
- [A reboot beside a disk that can write nothing leaves their ranges waiting](reboot-beside-unwritable-disk.md)
- [A reboot while another machine is away leaves their ranges waiting](reboot-while-one-away.md)
- [A rebuilt replica that fell behind before it voted stayed a learner](rebuilt-replica-stays-learner.md)
- [`larch recover` gave one lost range's keys to two nodes](recover-carves-twice.md)
- [After a recovery, a key dropped a cart's sale or made it twice](recover-confuses-sales.md)
- [Once production had been recovered, an older staging copy was no longer known for one](recover-disarms-fork-check.md)
- [`larch recover` said that it kept the best log, and lost it](recover-drops-best-log.md)
- [`larch recover` emptied keys that the survivor had, and no plan said so](recover-empties-kept-keys.md)
- [`larch recover --yes` could give up its own survivor, if that restarted between rounds](recover-gives-up-restarting-survivor.md)
- [`larch recover` went on from a copy that the cluster had turned away](recover-goes-on-from-copy.md)
- [`larch recover` went on from a stale node, though a running one had every write](recover-ignores-new-node.md)
- [`recover` kept a frozen range that a merge had already absorbed](recover-keeps-absorbed-range.md)
- [A child that the survivor had never seen stayed in the directory after `larch recover`](recover-leaves-ghost-range.md)
- [`larch recover` could have to be run twice, if a piece needed an id](recover-needs-two-runs.md)
- [`larch recover` went on from a stale node that had just started, before a newer member had found it](recover-outruns-newcomer.md)
- [`larch recover` gave up writes that a running node had, if only the operator could not reach it](recover-overlooks-hidden-node.md)
- [`larch recover` said that no replica was left of keys which a running node had](recover-overlooks-stale-parent.md)
- [`larch recover` from behind a firewall reformed ranges that had leaders](recover-overrules-live-leader.md)
- [`larch recover` panicked if a removed node was still running](recover-panics-on-removed-node.md)
- [`larch recover --range` said that every range had a leader, during an outage](recover-range-says-all-is-well.md)
- [`larch recover` took back the keys of a child that was running where only the operator could not reach it](recover-reclaims-hidden-child.md)
- [`larch recover` behind a cut had every replica of a range erased when the cut healed](recover-then-heal-erases-range.md)
- [A copy on which `larch recover` had been run overruled nodes that had gone on with its original](recovered-copy-overrules-cluster.md)
- [A survivor that the lost majority had removed exited with the only copy](recovered-survivor-was-removed.md)
- [`larch recover` created a lost range anew over its children, which had leaders and were erased](recreate-erases-live-children.md)
- [A socket that ran dry while it refilled gave a pipeline a new deadline](refill-renews-deadline.md)
- [`larch recover` erased the writes of members that had returned while it waited for a halt](reform-after-slow-halt.md)
- [A survivor that had stood still erased the writes of members that had returned meanwhile](reform-after-standstill.md)
- [A folder from copies whose directory had been reformed was heard at its original's address](reformed-staging-comes-home.md)
- [A refusal came later than go-redis's timeout, so it sent the pipeline again](refusal-outlasts-library-timeout.md)
- [Commands that waited in a pipeline kept memory that nothing counted](refused-commands-exhaust-memory.md)
- [A recovered copy that the cluster had turned away served its old counts](refused-copy-serves.md)
- [One restart of its node ended Bun's Redis client for good](refused-handshake-ends-client.md)
- [What ioredis kept while its handshakes were refused counted twice](refused-handshakes-hold-repeat.md)
- [After a refused `MULTI`, go-redis gave one key's count for another](refused-multi-shifts-replies.md)
- [A refused repeat keeps the lines that it added, if the cart's sale begins meanwhile](refused-repeat-keeps-added-line.md)
- [A transaction was refused, and yet applied in part](refused-transaction-applies.md)
- [Writes that were refused kept a range's holds from expiring](refused-writes-stop-expiry.md)
- [After a restart on disks with no room, a range could not be read](regain-on-full-disks.md)
- [The replicas of a rebooted node could rejoin in bunches](rejoining-replicas-bunch.md)
- [`larch node remove` believed a copy that the cluster had shut out](remove-believes-copy.md)
- [`larch node remove` outlasted its `--timeout`](remove-outlasts-timeout.md)
- [Lost nodes that had been removed served their old counts for good, though their seeds knew better](removed-majority-serves-on.md)
- [A removed node kept a cut-off member sure of a revoked token](removed-node-keeps-revoked-token-alive.md)
- [Two removed nodes kept each other sure of a revoked token](removed-nodes-trust-each-other.md)
- [A renewed intermediate certificate was ignored](renewed-intermediate-ignored.md)
- [A repeat that waited on the caller's machine, behind a socket that the node did not read, was applied again](repeat-behind-full-socket.md)
- [`ReserveCart` reported a cart as held though one line was not](repeated-cart-half-held.md)
- [A repeated `ReserveCart` released part of a cart](repeated-cart-releases-part.md)
- [Nodes that keep standing still or losing touch serve nothing while a neighbour is dead](repeated-stalls-never-serve.md)
- [No test aimed at the moments at which a hold or an id changes](replicas-agree-with-a-model.md)
- [A write that committed late was applied again if its leader had restarted meanwhile](restart-then-late-commit.md)
- [A node that had been restored from its own backup was shunned, and `larch recover` refused to act](restored-node-shunned.md)
- [After a restore from backups of different ages, nodes were taken for copies on their own folders](restored-nodes-disowned.md)
- [Nodes that returned after `larch recover` led a child beside the parent that had taken its keys back](returning-nodes-own-keys-twice.md)
- [A node that returned after `larch recover` told two new ones that they were old copies](reused-id-inherits-past.md)
- [`token revoke` took any refusal for a confirmation](revoke-takes-refusal-for-consent.md)
- [A revoked token kept its connections, and the memory for large requests](revoked-token-blocks-large-writes.md)
- [A revoked token went on reading and writing through the Redis port](revoked-token-reads-on.md)
- [redis-rb sent a pipeline twice while replies waited for it](ruby-blocked-in-write.md)
- [redis-rb gave up before the deadline, and a library could lose its name](ruby-gives-up-first.md)
- [redis-rb sent a pipeline twice after its machine had taken a reply](ruby-socket-takes-reply.md)
- [redis-rb was taken for ioredis if its first command was `info`](ruby-taken-for-ioredis.md)
- [The files of one run changed their order at a restart](run-files-change-order.md)
- [A Go client's scan was refused for good after an outage](scan-stuck-after-leap.md)
- [Of two runs of `larch recover` at once, the slower halted the replica that the other had just reformed](second-recover-halts-survivor.md)
- [One seed could give two runs of the simulator](seed-gives-two-traces.md)
- [A seed failed for want of answers to commands that it had never sent](seed-sends-nothing.md)
- [Seeds with a file for each row seemed to hang](seeds-with-many-files-seem-to-hang.md)
- [A write in doubt was taken for settled while its range could still apply it](settled-before-its-range.md)
- [A Redis connection that many callers shared was refused every few seconds](shared-connection-refused.md)
- [A table of Pebble's that was cut short made a node exit at every start](short-table-not-rebuilt.md)
- [A token for one prefix kept Raft waiting with cheap commands](short-turns-stall-raft.md)
- [A leader that was cut off could cost a command more than a second](silent-node-costs-a-second.md)
- [A seed failed once in fifty runs](simulated-pebble-flushes.md)
- [The simulator delivered a message that had had no handshake](simulator-skips-handshake.md)
- [Holds ended early while a time daemon slewed the clock](slewed-clock-ends-hold.md)
- [`ReserveCart` succeeded though a line had lapsed while another was awaited](slow-cart-has-lapsed-line.md)
- [CommitCart sold part of a cart whose line had lapsed while another was awaited](slow-cart-partly-sold.md)
- [A node that was slow to refuse a pipeline gave the rest of it a second deadline](slow-refusals-renew-deadline.md)
- [A shared Redis connection is still taken for a pipeline if its callers are slow to serve](slow-shared-connection-refused.md)
- [A hold that was granted as slow disks recovered ran seconds late](slow-spell-lengthens-holds.md)
- [With a slow disk in a bare majority, some ranges held election after election](slow-voter-splits-the-vote.md)
- [No election ended while a voter that it needed had a slow disk](slow-voter-stops-elections.md)
- [A small call kept its whole message in memory, uncounted](small-calls-pin-large-messages.md)
- [Snapshots could take the whole reserve](snapshots-ignore-quota.md)
- [Splits used up half-full disks, and deletes then freed nothing](split-fills-disk.md)
- [Each split made the holds of its right half a few milliseconds late](splits-delay-expiry.md)
- [Splitting under a megabyte of rows filled empty disks, for good](splits-journal-the-parent-again.md)
- [One staging node with production's `--join` replaced production's counts with its own](staging-folder-rewrites-production.md)
- [A staging cluster made from one folder with `larch recover` replaced production's counts](staging-from-one-folder.md)
- [A node that was added to a staging copy stopped production](staging-newcomer.md)
- [One staging node with production's `--join` stopped production for good](staging-node-stops-production.md)
- [A hold that ran out during a stall had its name forgotten early](stall-uses-up-a-window.md)
- [Brief stalls added up to a lockout](stalls-add-up-to-lockout.md)
- [A node that refused handshakes as it started refuses new connections' first writes](start-refuses-new-connections.md)
- [A starved node applied timely gRPC repeats again](starved-grpc-counts-twice.md)
- [Changes of nodes' states could land late, or pass the check for too few nodes together](state-changes-race.md)
- [`larch status` said nothing of a node that refused every token](status-silent-on-refused-tokens.md)
- [`status --wait` reported a timeout in place of a refusal](status-wait-forgets-refusal.md)
- [A stock-take that ended before its first row was dropped, or advised undoing sales](stock-take-recorded-late.md)
- [The new planned stop cut pipelines in half, which libraries send again](stop-cuts-pipeline-again.md)
- [A node that was told to stop cut off a pipeline that was still coming, and it counted twice](stop-cuts-pipeline.md)
- [A node that was told to stop left writes unanswered, which libraries send again](stop-leaves-writes-unanswered.md)
- [A stranded follower that installed saves crashed its node](stranded-follower-holds-entries.md)
- [A stranded replica kept the only live copy of its merge to itself](stranded-replica-keeps-merge.md)
- [Another cluster was believed when the right seeds were slow](stranger-answers-first.md)
- [Lines of spaces from a stranger stopped every write](stranger-stalls-cluster.md)
- [Strangers took the memory with which clients work ahead](strangers-take-shared-memory.md)
- [A node that could not save its state kept its ranges](stuck-state-keeps-leading.md)
- [A node that was cut off and swapping stayed sure of its tokens](stuttering-node-trusts-revoked-token.md)
- [One suspension hid another, and what the second sleeper held was applied again](suspended-in-turn.md)
- [A suspended machine woke sure of its tokens](suspended-machine-trusts-revoked-token.md)
- [An outage hid a suspension, and what the sleeper held was applied again](suspended-node-after-outage.md)
- [Commands that lay in a suspended node's sockets were timestamped after its clock had caught up](suspended-node-reads-late.md)
- [A witness that had been suspended too vouched for a sleeper's clock](suspended-together.md)
- [A test's time limit included building the binary](test-limit-counts-the-build.md)
- [A test listed a simulated disk while Pebble's cleaner changed it](test-lists-a-mounted-disk.md)
- [A test of disk space counted files that Pebble was about to delete](test-outruns-pebbles-cleaner.md)
- [Cluster time went unrecorded while the directory had no majority, and a sleeper's write then applied twice](time-without-directory.md)
- [Streams and gRPC judged a token before a command waited, and kept its connection](token-judged-too-early.md)
- [A token that had taken every place could not be revoked](token-keeps-admin-out.md)
- [A test of the transport failed on busy cores](transport-test-starves.md)
- [What ioredis kept while a full node turned it away counted twice](turned-away-holds-repeat.md)
- [Two more tests raced their own set-up or ending](two-more-tests-race.md)
- [Input that waited through two pauses in a row looked younger than it was](two-pauses-count-twice.md)
- [Two tests failed now and then on busy cores](two-tests-race-their-set-up.md)
- [A `ReserveCart` that fails can release lines from under a sale that has no claims](unclaimed-sale-meets-release.md)
- [An undo misses an import that ran beside the undone one and was cut short](undo-misses-concurrent-import.md)
- [A rebooted node led ranges for which it could accept no token](uninformed-leader-blocks-range.md)
- [On full disks, a write in doubt bars its key on its Redis connection](unknown-write-bars-key-on-full-disks.md)
- [A busy node took its own delay for a client's silence](unnoticed-input-is-silence.md)
- [Two nodes that had been unplugged took a survivor that had rebooted for a copy, and served before they heard it](unplugged-pair-doubts-survivor.md)
- [Two nodes that `larch recover` had given up served before they heard of it, if they had been unplugged](unplugged-pair-serves-at-once.md)
- [A short pipeline and the node waited for each other, until go-redis sent it again](unread-replies-jam-pipeline.md)
- [After `larch recover`, an older staging copy that was never reformed was admitted](unreformed-copy-after-recover.md)
- [A machine whose clocks had all stopped applied the writes of a revoked token](unseen-suspension-applies-revoked-writes.md)
- [A machine that woke with all its clocks stopped trusted its old tokens for five seconds](unseen-suspension-trusts-token.md)
- [A running Go client was refused the ranges of a leader that was unsure of its tokens](unsure-leader-refuses-client.md)
- [After an upgrade, the directory's replicas differed](upgrade-divides-directory.md)
- [A stored value could pass for a batch of the log](value-poisons-log.md)
- [The verbs believed a seed that was cut off or behind](verbs-believe-first-seed.md)
- [`larch verify` ran for minutes beyond its timeout](verify-ignores-timeout.md)
- [`larch verify` ran for five minutes in silence if a range could take no entry](verify-waits-on-full-disks.md)
- [A suspended import that woke after another run had finished undid sales](woken-import-undoes-sales.md)
- [A delivery that was refused for the wrong type, or for overflow, applied when a late copy came](wrongtype-forgotten.md)
- [A zone that fails while a replica moves within it stops that range](zone-lost-during-move.md)

## Mended since d5ea168d

[Later reviews](../later-finds.md) found some of these.

- [An import took the rows above a header for titles, and said nothing](import-drops-rows-above-header.md)
- [An import that began in an outage could never be undone](import-in-outage-cannot-be-undone.md)
- [An import left a spreadsheet's guard on a code with letters](import-keeps-guard-on-mixed-sku.md)
- [An import refused sound files with tabs, and let stray quotes swallow rows in others](import-refuses-ordinary-tab-files.md)
- [An import refused an export](import-refuses-own-export.md)
- [An import cut rows at their decimal commas](import-splits-at-decimal-comma.md)
- [An import took a title for a header, and swapped keys and counts](import-swaps-key-and-count.md)
- [An undo left keys short, and said that none was](undo-hides-short-keys.md)
- [An undo reversed keys that the Go client had counted since](undo-overrides-go-stock-take.md)
- [An undo that woke after the id window took its keys back twice](woken-undo-takes-back-twice.md)
- [Two clusters claimed one prefix](backup-two-clusters-one-prefix.md)
- [A folder that had joined no cluster was too old for the next build](blank-folder-too-old.md)
- [A backup followed into a folder that had gone](follow-outlives-its-archive.md)
- [With the survivors frozen, `recover` gave up a node that was only restarting](frozen-survivor-vouches-at-once.md)
- [The remedy for damaged history named no time](history-remedy-names-no-time.md)
- [A kill made a node forget that its log was damaged](kill-forgets-damaged-log.md)
- [`recover` kept a frozen range that a merge had already absorbed](recover-keeps-absorbed-range.md)
- [One broken body ended a restore](s3-cut-body-ends-restore.md)
- [One stalled listing held a backup](s3-listing-hangs-backup.md)
- [A start deleted an operator's files in the log's folder](start-deletes-files-in-log.md)
- [A stranded replica kept the only live copy of its merge to itself](stranded-replica-keeps-merge.md)
- [Two tests failed on starved cores](two-tests-fail-on-starved-cores.md)
- [The backup's age was fresh though the data had no backup](backup-age-without-backup.md)
- [Folders from backups of different times erased the last copies](backups-erase-last-copy.md)
- [A busy range could not move beside a distant follower](busy-range-never-drains.md)
- [A Go cart's name showed another store's key](cart-names-leak-foreign-keys.md)
- [One node's catching up erased the cluster's history](catch-up-erases-history.md)
- [`larch get` added a newline in a pipe](cli-get-adds-newline.md)
- [`--json` mangled ids that are not UTF-8](cli-json-mangles-names.md)
- [`FORCE` was taken for an id](cli-takes-force-for-id.md)
- [A row that was damaged on a busy leader became everybody's](damaged-leader-row-spreads.md)
- [A dry run used only part of the import's record](dry-run-ignores-record.md)
- [An empty folder succeeded a node that had just taken a range's only replica](empty-folder-after-unpublished-move.md)
- [An ended cart showed a version that was never granted](ended-cart-shows-ungranted-version.md)
- [`larch recover --excuse` called ranges beyond mending, and then mended them](excuse-says-cannot-be-mended.md)
- [An expired certificate was reported as a node that does not speak gRPC](expired-certificate-misnamed.md)
- [Merges failed beside a distant node, and each failure lengthened holds](failed-merges-stop-the-clock.md)
- [A backup followed on after its storage had gone back in time](follow-outlives-its-base.md)
- [A following backup stalled beside a frozen node, and lost a cluster that had moved](follow-stalls-on-one-dead-node.md)
- [A reader of the feed was trimmed while it was catching up](gaining-reader-is-trimmed.md)
- [A `CommitCart` that found no cart made it unsellable](go-cart-unsellable-after-early-commit.md)
- [The Go client confirmed what it had not done to a cart without lines](go-cart-without-lines-says-ok.md)
- [Keys alone could not commit a cart with a product twice](go-commit-by-keys-refuses-repeated-key.md)
- [A commit by keys sold one unit of five](go-commit-by-keys-sells-one.md)
- [A `ReleaseCart` that came first barred nothing](go-early-release-cart-bars-nothing.md)
- [A confirmed cart was released by an earlier call](go-granted-cart-released-behind-caller.md)
- [A caller's hold was taken for a cart's name](go-hold-with-cart-mark.md)
- [A lone `StockGetMany` exceeded `WithMaxPending`](go-lone-call-exceeds-max-pending.md)
- [A hold of over 40 bytes sold twice on a key](go-long-hold-sells-twice.md)
- [`ReserveCart` outlasted its deadline](go-reserve-cart-outlasts-deadline.md)
- [A repeat of `ReserveCart` was refused while its cart held the units](go-reserve-cart-repeat-conflicts.md)
- [`ReserveCart` sold an order twice after `ErrStale`](go-reserve-cart-restamps-stale-repeat.md)
- [A reserve that was granted got `MISMATCH`](granted-cart-told-mismatch.md)
- [Two of gRPC's errors were unlike the schema](grpc-errors-unlike-schema.md)
- [Imports misjudged quotes, headings and typeset apostrophes](import-misjudges-quotes.md)
- [An interrupted `larch recover` left stock held for good](interrupted-recover-leaves-carts.md)
- [`larch recover` left the stray lines of busy carts held](busy-cart-keeps-stray-line.md)
- [After a recovery, `import --again` left out the lost rows](again-leaves-lost-rows.md)
- [A write in doubt could end as `ERR`](invalid-ends-call-in-doubt.md)
- [A late copy of an operator's command undid a later one](late-token-copy-undoes-rotation.md)
- [A log that had lost its oldest segment passed for whole](lost-oldest-segment-unnoticed.md)
- [A returning node dropped its merged replicas one at a time](merged-ranges-linger.md)
- [`status` and the console showed ranges that had been merged away](merged-ranges-still-shown.md)
- [The example mirror died on large plain values](mirror-dies-on-plain-values.md)
- [With one replica, a moved node stopped its ranges](moved-node-stops-its-ranges.md)
- [`larch recover --new-cluster` froze the original cluster](new-cluster-freezes-original.md)
- [A disk without inodes stopped commits and deletes](no-inodes-stop-commits.md)
- [A node could hold a repeat past the id window without reading it](node-holds-repeat-outside-socket.md)
- [A folder of format 8 was refused if its node had crashed during `larch recover`](old-folder-in-mid-recover.md)
- [A copy of format 8 displaced its original, and an original was taken for a copy](old-format-copy-takes-over.md)
- [An open order forgot its shipment](open-order-forgets-its-shipment.md)
- [With no fault, or at a planned stop, a library sent an applied pipeline again](pipelines-are-resent.md)
- [A planned stop beside a split refused commands](planned-stop-beside-split-refuses.md)
- [Pruning deleted a file of a paused follower](prune-spoils-paused-follower.md)
- [A reboot made a folder forget that it had lost whole replicas](reboot-forgets-lost-replicas.md)
- [`larch recover` emptied keys without `--empty-lost-keys`](recover-empties-keys-unasked.md)
- [`larch recover` gave up a running node within three seconds](recover-gives-up-live-node.md)
- [At 20,000 ranges, neither `larch recover` nor `larch restore` worked](recover-plan-too-large.md)
- [A revoked token fell back to the caller's certificate](redis-bad-token-keeps-certificate.md)
- [A refused commit sold on its repeat](refused-commit-sells-on-repeat.md)
- [A refused row of a load had the status `APPLIED`](refused-load-row-shows-applied.md)
- [A refused transfer left a key in a mirror](refused-transfer-leaves-key-in-mirror.md)
- [Ranges moved onto a node that had been removed](removed-node-takes-only-copies.md)
- [A rerun under another build missed the import's record](rerun-after-upgrade-undoes-sales.md)
- [A restore to a time had a later mistake](restore-to-has-later-writes.md)
- [A returning node erased the last copy of its ranges](returning-node-erases-last-copy.md)
- [A node's return stopped a cluster that was serving](returning-node-stops-serving-majority.md)
- [`roll.sh` probed a node by the name that only ssh knows](roll-fails-with-ssh-name.md)
- [Sectors doubled until merges were refused](sectors-double-until-merges-stop.md)
- [`config set` and `status --wait` succeeded before a setting held](setting-returns-before-it-holds.md)
- [A repeat that outlasted a shortened id window was told to retry](shortened-window-invites-double.md)
- [A cart's line was taken for a single hold](single-hold-shares-carts-name.md)
- [The only current node set its data aside](sound-node-sets-itself-aside.md)
- [Any token saw the keys at which ranges are split](split-keys-leak.md)
- [On tight disks, snapshots were outdated as they arrived](tight-disks-repeat-snapshots.md)
- [Transfers expired with both keys in reach](transfer-expires-with-keys-in-reach.md)
- [A cart that got `TRYAGAIN` spent its hold](tryagain-cart-spends-hold-name.md)
- [Small unfinished gRPC calls were never closed](unfinished-grpc-calls.md)
- [A node did not start under a parent that it could not list](unlistable-parent-stops-node.md)
- [`larch verify` failed on a sound cluster during merges](verify-fails-among-merges.md)
- [Readers that waited on a quiet feed hung, kept memory, and stretched deadlines](waiting-readers.md)
- [The mutants' runner passed over a seed that failed on the real code](mutants-hide-failing-seed.md)
- [A disk that was full only at a sync ended the node](no-space-at-sync-exits.md)
- [A repeated `larch recover` waited for ever on nodes of the last release](recover-waits-for-ever-on-released-nodes.md)
- [A lone `INCR` was refused after large values](lone-incr-refused-after-large-values.md)
- [`redis-cli --pipe` with a million `INCRBY`s did not end](refusals-flood-a-piped-load.md)
- [With one replica, `recover --restored` went on from a copy that was known to be outdated](recover-takes-outdated-copy.md)
- [`recover` succeeded while nodes stayed frozen](recover-leaves-nodes-frozen.md)
- [`larch recover` waited three minutes for a ticket whose keeper was up](excuse-outwaits-distant-keeper.md)
- [With one replica, an outdated copy that held no replica took ranges](empty-outdated-copy-takes-ranges.md)
- [With one replica, `recover --restored` went on from a copy that could not ask its witnesses](recover-takes-copy-from-before-reboot.md)
- [`recover` said that no node had keys which frozen nodes held](recover-ignores-frozen-half.md)
- [`recover` erased sound copies for one with a bad page](recover-erases-sound-copy-for-rotten-one.md)
- [A test of a stopping port took an error for a cut connection](stopping-port-test-takes-errors-for-a-cut.md)

## Found or narrowed since d5ea168d

Each page says what is mended, and what stays open.

- [A backup met a bad page, and nobody was told](backup-hides-bad-page.md)
- [A backup of 20,000 ranges had not ended after five minutes](backup-of-many-ranges-crawls.md)
- [A run of chaos failed because one cart was too large to judge](cart-could-not-be-judged.md)
- [A paused or starved node applied both copies of a library's write](copy-returns-to-its-node.md)
- [With one replica, damage to one range cost all of its node's ranges](damaged-only-replica-stops-node.md)
- [`larch dev` could wait for ever on a removed node](dev-awaits-removed-node.md)
- [`ReleaseCart` succeeded while a racing cart under its hold stayed held](go-release-misses-racing-cart.md)
- [`ReserveCart` said `ErrStale` after half a second](go-reserve-cart-stale-on-full-disk.md)
- [Large writes waited behind a crowd of stalled connections](large-writes-wait-behind-stalled-crowd.md)
- [A long chain of missed splits cost a round trip for each](long-chain-of-splits.md)
- [A lost file cost a whole store, or needed an operator](lost-file-condemns-store.md)
- [A merge hid the sales that a recovery had lost](merge-ends-mend-period.md)
- [MGET showed a stock record as missing, and DEL passed over it](mget-and-del-pass-over-stock.md)
- [An interrupted `recover --new-cluster` failed on every rerun](new-cluster-rerun-never-succeeds.md)
- [Larch's own pace kept a large node behind](pace-keeps-big-node-behind.md)
- [After a recovery, a range could never split or change its members](parent-awaits-replaced-child.md)
- [`recover` went on though the missing nodes had returned while it prepared](recover-commits-past-returned-nodes.md)
- [`larch recover` waited an hour for a paused node, with the cluster frozen](recover-waits-an-hour-on-paused-survivor.md)
- [Two removed replicas kept three ranges from serving](removed-replicas-wait-in-a-circle.md)
- [Replies that were ready in time did not reach their library](replies-miss-their-library.md)
- [After a recovery, a killed import undid sales](rerun-after-recover-undoes-sales.md)
- [A restore to a time lacked earlier writes](restore-to-stops-too-early.md)
- [A pipeline that its library had sent whole passed for a bulk load](sent-pipeline-passes-for-load.md)
- [Two slow survivors split their votes again and again](slow-survivors-split-votes.md)
- [`larch status` did not notice keys that no range holds](status-misses-unheld-keys.md)
- [A node that had just been rebuilt set its folder aside again](successor-taken-for-old-folder.md)
- [`status --wait` passed while a node lacked most of what it had missed](wait-passes-far-behind.md)
- [Histories that no node can tell apart](../histories-alike.md)
- [Four reports of slowness, looked at again](../slow-spots-rechecked.md)
- [A commit of all that was reserved succeeded after a commit of part](go-commit-all-confirms-part-sale.md)
- [Two releases' clients gave one cart two names](go-upgrade-renames-carts.md)
- [A write that waited out the id window could get `TRYAGAIN`](late-tryagain-invites-double.md)
- [Two racing undos reported the same keys](racing-undos-report-twice.md)
- [A late change of the id window followed a later one that kept its value](late-window-change-outlives-reset.md)
- [After two interrupted runs, `larch recover` proposed to give up four nodes of five](abandoned-plan-gives-up-majority.md)
- [An overloaded trial of carts said that it had sold nothing](cart-run-sold-nothing.md)
- [`larch dev` hung on a copy of a folder with a removed node](dev-copy-with-removed-node-hangs.md)
- [An undo took an empty id for none, and stopped for good at a huge count](empty-id-undoes-latest-import.md)
- [`STOCK.STATUS` called an expired cart's hold released](expired-line-shows-released.md)
- [The guard against resent pipelines refused loads, slowed SETs and doubled an increment](guard-refuses-loads.md)
- [The same node applied go-redis's copy of a pipeline](same-node-misses-copy.md)
- [A rebooted node stayed out, since it alone had met a later run of the leader](lone-witness-stays-out.md)
- [Replicas stayed lost after their bad pages had passed](mended-pages-stay-lost.md)
- [With one replica, an old copy that was called moved served its old counts](old-copy-is-called-moved.md)
- [After a recovery and then a restore, a repeated sale counted twice](restore-forgets-recovery-gaps.md)
- [A volume that was rolled back to before an excuse made a majority with the excused node](rollback-past-excuse.md)
- [After 2^32 connections, an old one could hang](socket-ids-come-round.md)
- [A cart with a sold-out line was told `OK`](sold-out-cart-is-granted.md)
- [Ranges wait when both survivors lose power during `larch recover`](survivors-lose-power-in-recover.md)
- [Tests of deadlines failed on a starved machine](timing-tests-starve.md)
- [In two seeds a replica stayed recovering](two-seeds-stay-recovering.md)

## Mended since 1b15e70e

Older pages on resends, on copies of an only replica and on the Go client's former carts name code and tests that have since been deleted.

- [An export went on asking a node that could reach no range](export-asks-one-seed.md)
- [A follower that could not keep up with an import filled its disk with log](slow-follower-fills-disk.md)
- [A merge had a range's clock skip 146 years](clock-skips-146-years.md)
- [An audit reported a line whose cart was withdrawn while it looked](audit-misses-withdrawn-record.md)
- [A client passed over a new leader that had once handed its ranges on](new-leader-is-passed-over.md)
- [With one replica, a crash just after a move needs `larch recover`](crash-after-move-needs-recover.md)
- [With one replica, a node waits after a planned stop until another hears it](offer-waits-for-a-witness.md)
- [With one replica, a copy that is not believed shuts out its original](refused-copy-locks-out-original.md)
- [`token revoke` succeeded while removed nodes went on accepting the token](removed-majority-trusts-token.md)
- [A healthy cluster refused long pipelines of plain writes](long-pipelines-are-refused.md)
- [A pause in a jammed pipeline left it and the node waiting for each other](pause-jams-pipeline.md)
- [A pipeline of SETs that its library could not send in time applied twice](slow-link-resends-sets.md)
- [An import took spoiled keys for new products](import-misreads-keys.md)
- [An import took headings for rows, and rows for a heading](import-takes-headings-for-rows.md)
- [After a restore, a part sale under a reused name said `OK` and sold nothing](restore-revives-sale-receipts.md)
- [A restore missed what had changed in a range's Meta since the base](restore-forgets-longer-id-window.md)
- [After a split, `Topology` left out a range](topology-has-holes.md)
- [An export counted transferred units twice](export-counts-transfers-twice.md)
- [`larch verify` passed over carts that were busy](verify-passes-over-busy-carts.md)
- [An upgrade left a node that neither build would start](upgrade-strands-a-node.md)
- [After weeks of uptime, a restart was slow and exceeded `--memory`](manifest-outgrows-memory.md)
- [Pebble's layers could use up the descriptors, and a compaction then spun](layers-exhaust-descriptors.md)
- [Three usual S3 settings did not work](s3-settings-ignored.md)
- [`token revoke --wiped` named the live copy as the folder to wipe](wiped-names-the-copy.md)
- [An export showed holds that were not of its moment](export-misdates-holds.md)
- [The client packages could apply a write twice, and mix up replies after a fork](client-packages-review.md)
- [A recovery took the generation of an interrupted one](two-plans-share-a-generation.md)
- [A new range refused a command of its own format](new-range-passes-for-an-old-format.md)
- [The last release dropped a message that had a new read in it](later-read-is-malformed-to-the-last-release.md)
- [A recovery from a former member could forget a sale that no split had listed](former-member-forgets-embedded-sale.md)
- [In a long run, carts expired late every 30 s](surveys-outlast-their-lead.md)
- [`CART.LIST` left out a cart whose units were still held](listing-runs-ahead-of-keys.md)
- [A listed cart could show the time of a change that was then refused](listing-overstates-time-left.md)
- [A follower could lose or spoil events, and some mistakes in sourcing were accepted](shops-commands-mislead.md)
- [In an overload, a pipelined commit overtook its refused reserve](commit-overtakes-refused-reserve.md)
- [A replica that was far behind with applying kept a leadership](elected-far-behind.md)
- [A recovered node was advised to start on an empty folder, though it had the only copy of some writes](advice-destroys-only-copy.md)
- [With regions, `larch status` blamed the wrong side, and some refusals came late or misled](regions-mislead.md)
- [A restore that was cancelled from elsewhere waited five minutes](cancelled-restore-waits.md)

## Mended since 377cd68f

- [With a beat on their links, healthy nodes said that they were pressed](beat-makes-nodes-look-pressed.md)
- [In a large cluster, a crowded link passed for dead, and every node gave up its leaderships](crowded-link-passes-for-dead.md)
- [A client whose deadlines passed on the way made idle nodes count as overloaded](hasty-client-overloads-idle-nodes.md)
- [A hot key whose commands are costly lowers its leader's capacity for minutes (open)](hot-key-lowers-capacities.md)
- [A package's last try could hide why it had refused a cluster](last-survey-hides-the-reason.md)
- [A node that was late with its probes campaigned thousands of times a second](late-node-campaigns-without-end.md)
- [Three overloaded nodes were never relieved by three idle ones](pressed-trio-is-never-relieved.md)
- [A node that was elected while it replayed the endings of carts kept those ranges (open)](replaying-leader-keeps-its-ranges.md)
- [A restore straight after `larch init` is sometimes refused (open)](restore-after-init-is-refused.md)
- [A node that repaired a damaged page kept its spare files until its next restart](salvage-strands-spares.md)
- [A hold's expiry reached the feed up to 50 s late, behind a longer hold on its key](short-hold-expiry-waits-for-longer-hold.md)
- [A spell of slow syncs starved the flushes, until all writes stopped](slow-syncs-starve-flushes.md)
- [`verify` left most cores idle, and an export at the peak outlasted the history](verify-leaves-cores-idle.md)
- [A node that replayed the endings of long carts took twice its memory](replayed-endings-overrun-memory.md)
- [A node with many cores and little memory went far beyond `--memory`](cores-overrun-memory.md)
- [Long carts that expired together took a small node beyond `--memory`](expiring-long-carts-overruns-memory.md)
- [Survivors of two releases could store a lost cart differently](lost-cart-differs-between-releases.md)
- [The mend of long orders took five times `--memory`, and killed one leader after another](mend-of-long-order-overruns-memory.md)
- [Two slow followers stalled their range, and one slow range swelled the log](slow-followers-stall-or-swell.md)
- [A slow follower of many ranges took no shortcut, and held their writes back (open)](many-small-backlogs-take-no-shortcut.md)
- [After a cancelled load, `larch bench --reuse` counted missing rows as wrong answers](cancelled-load-looks-like-wrong-answers.md)
- [A node that left just after a burst of writes needed snapshots](short-absence-takes-snapshots.md)
- [A learner that has crashed waited for the dead node that it was to replace](crashed-learner-delays-repair.md)
- [A follower's kept batch overwrote counts that had been read afresh](kept-batch-overwrites-fresh-counts.md)
- [Ending an order with hundreds of part sales took a node beyond `--memory`](long-order-overruns-memory.md)
- [Ranges forgot carts before a late recovery, if a lost node was back on an old folder](old-folder-lets-ticks-run.md)
- [The last release's `larch recover` sold a cart twice in a cluster of format 12](old-recover-sells-twice.md)
- [In a partition, the packages kept returning to a node that could not serve their keys](packages-return-to-a-home-without-their-keys.md)
- [A read error of a moment cost a node its whole store](passing-read-error-costs-store.md)
- [A copy that was dated ahead became valid once its id had been forgotten](postdated-copy-counts-twice.md)
- [For half a second after a restore, ranges answered by their backup's format](restored-ranges-serve-by-old-rules.md)
- [One silent name server locked the packages out of a healthy cluster](slow-lookups-lock-packages-out.md)
- [A backup of 35 MiB could not be restored onto the disk that it came from](splits-multiply-restore.md)
- [A restore took 90 times its data in memory](restore-overruns-memory.md)
- [Abandoned carts expired ever later beside many idle ranges](steady-carts-expire-ever-later.md)
- [A few listings of holds stopped the feed for over a minute](listing-holds-stalls-the-feed.md)
- [Millions of open carts made new leaders late, and listings fail](open-carts-slow-leaders-and-listings.md)
- [One node that the operator's machine could not reach stopped every backup](one-dead-link-stops-backups.md)
- [A restore to a moment just before a merge left holds late](restore-into-skip-lengthens-holds.md)
- [A leader answered from a page that had been damaged in its memory](damaged-page-in-memory-is-served.md)
- [A repair made a node without a region a voter](repair-votes-without-region.md)
- [The packages wrote to another cluster whose node shared a name with their own](stranger-in-a-name-misleads-packages.md)
- [With TLS, a name whose first address refused crashed Node.js](tls-with-two-addresses-crashes-node-js.md)
- [A roll mended an old recovery unasked, and lowered a right stock-take](upgrade-mends-over-stock-take.md)
- [`larch verify` had a quiet shop's writes refused](verify-refuses-quiet-callers.md)
- [The wait passed while ranges had no copy in the second region](wait-passes-with-one-region.md)
- [The admin client judged a removal by a part of the fleet](client-judges-part-of-fleet.md)
- [The survival of a zone was one flag for the whole fleet](zone-survival-was-one-flag.md)
- [A rule for one store moved other stores into one region](rule-takes-neighbours-along.md)
- [Keys that no rule matched lay in the range of a confined store](unwritten-keys-stay-confined.md)
- [After two regions were lost, each range kept one copy](recovered-ranges-keep-one-copy.md)
- [Going to three replicas beside two emptied disks wedged every range](two-emptied-voters-wedge.md)
- [With five replicas, a rebuilt node got no vote while another was away](no-vote-beside-dead-voter.md)
- [Removing a node or changing the replicas silently ended a survival](verbs-end-a-survival.md)
- [`status --wait` succeeded while one zone had the majority](wait-ignores-zones.md)
- [A restore put two replicas of a range in one zone](restore-ignores-zones.md)
- [A `--survive zone` rule in the east barred the removal of a node in the west](zone-rule-bars-removal-elsewhere.md)
- [One node's `--zone` disabled the admin verbs of the whole cluster](zone-name-disables-verbs.md)
- [Seven smaller faults of rules, waits and probes](small-faults-of-rules.md)
- [A range stayed away from a home that was short of CPU, and `status --wait` did not say why](busy-home-stays-unled.md)
- [A write that was answered `STALE` was applied afterwards](stale-write-applies-later.md)
- [A release that had ended with `WrongTypeError` ended a hold afterwards](wrongtype-ends-doubt-too-soon.md)
- [The packages applied a write twice after a sleep, a longer id window or a proxy's delay](packages-repeat-a-forgotten-write.md)
- [The packages believed a lone node of another cluster](packages-believe-a-stranger.md)
- [Calls of the packages outlasted their timeouts, or never got a long reply](calls-outlast-their-timeouts.md)
- [With TLS, a forked Python worker could hang in its first call](forked-worker-hangs-with-tls.md)
- [The packages stayed with a node that was cut off, and piled up on one after a roll](packages-stay-with-one-node.md)
- [Python's idle feed readers starved checkout](feed-readers-starve-checkout.md)
- [In an outage, the TypeScript package took its program's whole event loop](outage-saturates-node-event-loop.md)
- [The Go client's `Snapshot` outlasted `Close` and its timeout](go-snapshot-outlasts-close.md)
- [A planned stop failed the next call of a busy gRPC client](stop-drops-call-of-busy-grpc-client.md)
- [A gRPC error that quoted a long binary key lost its code](grpc-error-outgrows-trailers.md)
- [A removed node held each command for 2.5 s before refusing it](removed-node-stalls-its-clients.md)
- [One made-up id in 64 could not be given back to the command line](made-up-id-looks-like-a-flag.md)
- [With tokens, a woken node invited the retry of a write that it had held beyond the id window](woken-node-with-tokens-invites-double.md)
- [A gRPC reader of crossings that had fallen behind never moved again](grpc-reader-never-catches-up.md)
- [A feed of thousands of ranges could not be started across regions](feed-of-many-ranges-never-starts.md)
- [The Go client's reads of carts and of the feed each claimed a megabyte](go-reads-claim-a-megabyte.md)
- [One silent name server locked clients out, and made a planned reboot stop the cluster](dead-name-server.md)
- [A recovery from a leader that had been cut off sold a cart twice, or hid half a sale](forked-survivor-sells-twice.md)
- [A recovery from a leader that had slept applied a transfer twice, or lost a sale unsaid](woken-survivor-dates-gap-late.md)
- [An interrupted `larch recover` lost sales, and let wrong counts out](interrupted-mend-loses-sales.md)
- [After the first fix of forks, a stock-take was lowered, a part sale was `OK` unsold, and a late recovery halved a transfer](tail-misleads-the-mend.md)
- [A third recovery ended a cart that had lost nothing](third-recovery-ends-sound-cart.md)
- [`larch verify` listed carts as lost that had never existed](verify-lists-unknown-carts.md)
- [Two carts that wanted the same last units were both refused](rival-carts-are-all-refused.md)
- [An ended cart showed a version that had never been granted](ended-cart-shows-ungranted-version.md)
- [The repeat of a refused commit was a `CONFLICT` once another had sold the cart](refused-commit-repeats-as-conflict.md)
- [A guarded stock-take erased a till's sale](stock-take-erases-till-sale.md)
- [A cart in one range was seen half done](cart-in-one-range-seen-half-done.md)
- [A listing added up a hold and a cart's line that had one name](holds-listing-adds-up-two-holds.md)
- [The ending of a long order stopped every backup, and the rebuilding of a node](long-order-stops-backups.md)
- [A restore brought back ids that an idle range had forgotten](restore-revives-forgotten-id.md)
- [A restore erased confirmed writes that came just before a crash](restore-erases-confirmed-writes.md)
- [One full disk erased a range's history](full-follower-erases-history.md)
- [The entries that were kept for an absent node filled the others' memory](absent-node-fills-memory.md)
- [Emptied memtables kept a megabyte each, and a cart kept copies of plain values](large-values-linger-in-memory.md)
- [A returning node applied hundreds of entries without a save](returning-node-applies-all-at-once.md)
- [Moving the deadlines for a merge stopped a range, and overran its memory](skip-stops-range.md)
- [The delays of many merges added up](merges-add-up-to-late-holds.md)
- [Two bad sectors stopped every range](unreadable-pages-stop-cluster.md)
- [A refused offer threw away snapshots that were about to resume](refused-offer-drops-snapshots.md)
- [`larch verify` moved leaderships and split ranges](verify-moves-and-splits-ranges.md)
- [A brief network partition restarted a rebuild](brief-cuts-restart-rebuild.md)
- [A follower in another region caught up slowly](distant-follower-catches-up-slowly.md)
- [A transfer that was answered `STALE` was made afterwards](stale-cart-is-carried-out.md)
- [Three fixes broke what had worked](fixes-of-clients-regressed.md)
- [An audit said that a sound cart's line differed from its record](audit-doubts-embedded-cart.md)
