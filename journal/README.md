# The journal

Each entry records one decision: the problem, what was tried, the numbers, and what we got wrong. Entries are history. Some have been
superseded, and most use [earlier names](the-house.md#old-and-new-names) for things. [The architecture](../docs/architecture.md) says what is true today.

[Bugs](bugs/README.md) have entries of their own: how each showed, its cause, its fix and what that cost. [The tests that changed with them](changed-tests.md) were reviewed.
[What the fixes since d5ea168d cost](cost-of-format-10.md) has a page, and so have [the stated limits of security](stated-limits-of-security.md).
So have [the histories that no node can tell apart](histories-alike.md), which are behind most of the open bugs.
Designs that lost are kept as [patches](patches), each named by the entry that measured it.

## Read these ten first

1. [All ranges share one log](shared-log.md), and so one sync.
2. [Installing a snapshot restarts the replica](snapshot-is-a-restart.md), so no queue or cache outlives it.
3. [Steady-state replication is Larch's own code](without-raft.md), and raft makes every other decision.
4. [Reads are confirmed by a majority](leases.md), and no answer rests on a clock.
5. [An id is remembered by the directory's ticks](ticks.md), which is how a command applies once.
6. [Each range has trees of its own, in files](rows-in-files.md), so that rows can outgrow memory.
7. [A cart is one record that decides](carts-in-the-server.md), and its lines take no locks.
8. [A replica whose disk is unverified asks every other member before it votes](old-disks.md).
9. [Every folder is closed to the old build before anything new is written](rolling-upgrades.md).
10. [Whole clusters of the production code run in a deterministic simulator](simulator.md).

## Raft, storage and time

| Decision | What we got wrong |
|---|---|
| [Installing a snapshot restarts the replica, and no replica exists without state](snapshot-is-a-restart.md) | We thought that a flush for each snapshot was harmless. Under load, many small moves slowed the whole store. |
| [All ranges share one log, and each range's step worker owns its index](shared-log.md) | We thought that replaying the log always restored the term of its truncation point. After some overwrites it did not. |
| [A leader reads first, and confirms its term afterwards](reads.md) | We treated a voter in a later term like one that could not answer, so some reads waited a second for a dead node. |
| [Reads are confirmed by a majority, not served under a lease](leases.md) | None is recorded. |
| [Steady-state replication is Larch's own code, and raft makes every other decision](without-raft.md) | We thought that raft would repeat any message that we dropped. It asks for a snapshot only once. |
| [Holds expire by a clock in the log, and only a request's age crosses a link](ids-and-time.md) ([superseded](ticks.md)) | We thought that a wrong timestamp could only get a write refused. It could get one applied twice. |
| [An extension has no id, a delete has one, and a cart is extended before it is committed](extend-and-delete.md) | We thought that the history checker needed only two more commands. It also allowed two answers that would have hidden a faulty delete. |
| [A replica whose disk is unverified asks every other member before it votes](old-disks.md) | We let a member answer while a change of members was unapplied, so the newest member was never asked and a write was lost. |
| [A parent keeps a child's keys until the child can do without it](children-outlive-parents.md) | We thought that the simulator would have found the loss. Its log replay took no time, so a removal never overtook a split. |
| [Peers remember a node's latest incarnation, and refuse earlier ones](ordered-eras.md) | We thought it harmless that Pebble takes a damaged manifest for a torn one. It lost the tombstone of a removed replica. |
| [Copied and empty data folders are kept out before they can begin an incarnation](copies-and-empty-folders.md) | We accepted messages from a node that was not yet in the directory. A copy of that node could then get in first. |
| [An id is remembered for at least a day, by the directory's ticks, and no age is guessed](ticks.md) | We promised that a name is free again after its window. That needed every command's age, which no node can know. |
| [An independent review of ids and time](once-checked.md) | A gate saved up credit while no tick came. Five tests that nobody had changed could no longer fail, since ids last longer. |
| [A day of ids is kept whole, and its filters go first when memory is short](a-day-of-ids.md) | Our estimate of their CPU left out the prefetch, and was a third of what we measured. |
| [Format 8 is read where it lies, and its entries keep their old rules](opening-format-8.md) | We meant to rewrite the state and the log. Our first old logs also missed three branches of the old rules. |
| [Two histories do not talk](two-histories.md) | We expected the code to shrink, and two phases to be enough for a recovery. |
| [A node lends its mark over a planned reboot](lent-marks.md) | We had proved that no fix was possible, by assuming that the node did nothing before it went down. |
| [An independent review of copies, clones, rollbacks and recoveries](histories-checked.md) | One clone could make a sound node set its data aside, and our stated assumptions were too few. |
| [A replica fetches the splits that it has missed, with or without a leader](missed-splits.md) | We blamed the ranges' coming one at a time. The fault was the cost of each step. |
| [Each use of a disk leaves the room of the uses that matter more](headroom.md) | We expected to delete the levels, and had rejected erasing in place on paper. |
| [A range changes its voters by joint consensus](joint-consensus.md) | We thought that a learner's log never matters. The model found a lost write after the seeds had passed. |
| [The right range freezes, and only the left one's log decides a merge](merges.md) | We took a wider descriptor, or an unchanged end, for proof about splits. A merge fools both. |
| [In a merge the slower clock leaps, and each side keeps what it has forgotten](time-across-merges.md) | We meant to take the higher of each pair of times, which loses ids and events. |
| [Ask the operator about each machine, and prove nothing about a copy](the-operators-word.md) | We thought that a copy which sends nothing can have no effect. It still locked and advanced its original's mark. |

## Carts and the shop floor

| Decision | What we got wrong |
|---|---|
| [A cart is one record that decides, and its lines take units and no locks](carts-in-the-server.md) | The model left out the ttl, and two bugs hid there. |
| [A part sale carries the time of its step, and not a total](part-sales.md) | We first had each line keep its total sold, which is lost when an empty line is forgotten. |
| [One driver a node finishes carts, and keeps in memory only what is due](cart-driver.md) | Carts that waited for one dead range stopped every expiry on their node. |
| [Each file of carts lists its pages by deadline and by key](indexes-of-carts.md) | We had planned on the earliest deadline of each page, which ended carts would have made useless. |
| [A Go cart is named after one of its keys, and its hold is an id on each](naming-carts.md) ([superseded](bugs/go-refused-commit-sells-on-repeat.md)) | We called a double sale a limit. An independent review met it in 10 carts of 30. |
| [A row keeps one signed count, and the shortfall is derived](shortfall.md) | We took `on_hand` to be unchanged by expiry, and let `FORCE` be an id. |
| [What carts cost a caller](timing-carts.md) | We judged the goal missed on a busy machine. On a quiet one it was met, by the commit alone. |
| [Carts, checked by an independent review](carts-checked.md) | We looked for trouble among the faults, and the double sale needed none. |
| [A cart that may have lost writes asks its keys, and ends with one error](carts-in-doubt.md) | We first let a gap stop counting after the id window, and a long outage then sold twice. |
| [A survivor's tail is doubted, and the cluster mends by itself](forks-and-the-mend.md) | Three designs had assumed that a log is only ever too short. It can also fork. |
| [A cart that is short gives its units back, and looks again](rival-carts.md) | A key cannot tell an undecided line from a granted one, so no cart can know whom to wait for. |
| [A cart within one range is one entry](one-entry-carts.md) | We thought that a split which does nothing was the simplest, until we followed it through a recovery. |
| [A rule keeps a group in one range, and each leader finds the edges in its own keys](rules.md) | We guessed that two workers would carry more of a store on sale than one. They carry half. |
| [Sourcing is a change that takes several steps](sourcing.md) | None is recorded. |
| [A page of carts ends before a cart that it would have to wait for](listing-carts.md) | We thought that short waits would not add up. |

## The history and backups

| Decision | What we got wrong |
|---|---|
| [The history records what a write put, and not what its command meant](history-of-changes.md) | The cache held settled rows, so a read could have taken an expiry's event away. |
| [Each entry says how much history to keep, and any member that lacks room shortens that](history-gives-way.md) | We counted the history in a snapshot's size, and a follower then had no room for a range that fitted. |
| [A backup copies each range's files as they are, and the history that brings them to one time](backups.md) | An image that is no older than the feed's start need not have every acknowledged write. |
| [A restore is a recovery whose ranges come from a backup](restores.md) | The design gave each range a lone voter, and one clock to both halves of a split. |
| [An undo adds the opposite of an import's events, by force](undo.md) | The design skipped keys that were oversold, which would have gone on selling. |
| [An independent review of backups and undo](backups-checked.md) | We dated a stretch as if logical time ran through an outage, and ordered imports by when they began. |
| [A backup is pruned without a lock](pruning-backups.md) | We first had a manifest that could be withdrawn, and one listing for both pins and bases. |
| [An export takes each range back to one logical time, and a node settles the carts](export-of-one-moment.md) | We meant to drop every undecided change, but a reserve is confirmed before its record hears of it. |
| [The history stays in order of key, and each change goes to one file](history-written-once.md) | We expected a general compressor to do most of the work. |
| [The leader filters the feed, and a follower saves its cursor after delivery](feed-filter.md) | We first meant to add a field to gRPC's `FeedRead`, which an old node would have dropped. |

## Speed

| Decision | What we got wrong |
|---|---|
| [Speed is compared with one baseline, commit `e035359`](baseline.md) | We thought that the baseline's rate did not depend on the load generator. A better generator raised it. |
| [Workers wake less often, and writes gather into fuller entries](wake-ups.md) | We expected the state store to cost most. Raft's bookkeeping and Go's scheduler did. |
| [Workers yield through the network poller, and short timers are the kernel's](the-tail.md) | We blamed the slowest commands on compactions, and then on the garbage collector's assists. The cause was how Go polls sockets and fires timers. |
| [The block cache shrinks, to give the garbage collector less to mark](less-to-collect.md) | We expected a smaller block cache to slow uncached reads. They became faster. |
| [The heap may grow to five times what is live, within `--memory`](garbage-collection.md) | We expected the setting to show in CPU. It made no difference that we could measure. |
| [Entries are applied on a pool of their own, for isolation and not for speed](inline-apply.md) | None is recorded. |
| [A busy node waits briefly before it syncs and proposes](at-once.md) ([superseded](rounds.md)) | None is recorded. |
| [Ids keep their generations and filters, since a plain layout is too slow](plain-ids.md) ([superseded](rows-in-files.md)) | None is recorded. |
| [Large tables go without Bloom filters, so that data can outgrow memory](density.md) ([superseded](rows-in-files.md)) | We thought that Go's scheduler limited reads from the disk. The VMs' buffered reads had a limit of their own. |
| [Every replica looks rows up ahead of applying](prefetch.md) ([superseded](rows-in-files.md)) | We thought that look-ups limited the shop's rate. Once they were out of the way, the clients' packets did. |
| [Stock rows are packed into pages](packed-rows.md) ([superseded](rows-in-files.md)) | We assumed that a bulk load arrives in key order. It comes in several streams, so at first nothing was packed. |
| [Holds spill to the store, and a scan brings them back to expire](spilled-holds.md) ([superseded](lazy-holds.md)) | We budgeted a fixed number of bytes for a hold, though its names may take over a kilobyte. |
| [Each range has trees of its own, in files](rows-in-files.md) | We thought that moving only the packed rows out of Pebble would be the smaller change. Moving everything deleted more code than it added. |
| [An expired hold leaves its row's count when the row is next used](lazy-holds.md) | We did not save a row whose counts a request had left unchanged. Its index of holds could still change, and replicas diverged. |
| [Nodes talk to each other in plain TCP frames, not gRPC](peer-protocol.md) | We expected gRPC to cost half as much CPU again. The difference was within the noise. |
| [The Go client sends its commands in plain TCP frames, not gRPC](client-frames.md) | We blamed gRPC for most of the cost of a small message. Much of it is the system calls. |
| [A busy node's connections write on one shared tick](send-policy.md) ([superseded](rounds.md)) | We meant to detect a busy node by its CPU use. What mattered was how many connections its messages were spread over. |
| [Many clients of one node write at the same moments](crowded-nodes.md) ([superseded](rounds.md)) | We expected a lower rate to have a lower p99. At a low rate each command travels alone, which kept the VMs nearly as busy. |
| [A busy node works in rounds](rounds.md) | None is recorded. |
| [Clients and nodes share one call protocol, and one poller reads the clients' sockets](one-call.md) | We expected the poller to halve the CPU of light traffic. It saved 8%. |
| [A hot key's ids are looked up by its one apply worker](hot-key.md) | We expected a second worker for the look-ups to raise the rate. It mostly cost more CPU, and the limit stayed where it was. |
| [A blocking call is made cheap by its cache misses, not by its instructions](a-cheap-client.md) | We expected the router's redesign to be the gain. It gave 14%, and the cache misses on sleeping callers' stacks mattered more. |
| [The fast paths replicate many ranges together, and a leader drops its RawNode](replication-by-rounds.md) | We thought that telling raft of entries in bulk was cheap, and that a leader's RawNode could not be made again without logging an entry. |
| [Busy followers install their leader's saves](installing-saves.md) | We thought that followers could afford to look up each changed row. |
| [A worker applies many ranges' entries together](applying-in-batches.md) | We took hand-overs and bookkeeping for most of a write's cost. |
| [A leader keeps its pages in a buffer pool, and finds rows in batches](buffer-pool.md) | We thought that pages of ids could share one log with rows. They raised the misses by over half. |
| [A node's front works by the batch, and a goroutine that is awake goes on working](front-in-batches.md) | We thought that few connections make a short task, and that handing off the processor during a sync would pay. |
| [Rounds begin when CPU is short](rounds-by-cpu.md) | We thought that a finer ladder of periods would be gentler. |
| [gRPC is served on the reactor, and not by its library's server](grpc-on-the-reactor.md) | We blamed packets and wake-ups. And the library's client gives out before the server does. |
| [The Redis port keeps its pipeline, and pays by the round](the-redis-port-by-rounds.md) | We thought that refusing shortens the wait of a client with a full pipeline. |
| [A page packs an id at six bits a character, and a change as its difference from the last of its shape](small-ids-and-changes.md) | We expected smaller pairs to save CPU by themselves. |
| [Runs are merged four at once, sixteen on a follower, and the history is written once](wider-merges.md) | We thought that writing holds up the log's syncs. Deleting does. |
| [New runs take the buffers of replaced ones](recycled-runs.md) | We thought that garbage without pointers could not matter. |
| [The redesigned path, measured beside 950f4fe and Redis](three-times-the-rate.md) | We chose the long run's rate from short trials, which have few holds and rare collections. |
| [An independent review of the new hot path](review-of-the-hot-path.md) | Reading passed over both faults, and running found them. |
| [The promises, checked after the hot path was redesigned](promises-after-the-redesign.md) | The manual said that three crashes beside two old disks stop a range of five. One does. |
| [The promises, checked across merges and upgrades](promises-across-merges.md) | Merges beside kills did not test the merging of clocks, since all ranges lost the same time. |
| [A hot key's apply worker only executes](hot-key-pipeline.md) | We took the row for most of the executing. The limit is now the leader's four cores. |
| [TLS, thin connections and chores, measured on a busy machine](the-other-goals.md) | We blamed TLS's records, and a load's compactions. |
| [A busy node's saves go to segments, and Pebble only points to them](journal-segments.md) | We took Pebble's copying of the journal for rare. |
| [An aged node makes a quarter of the garbage, and looks in fewer runs](the-fortieth-minute.md) | We thought that a run costs a look-up 25 ns, and that the generator grows dearer with age. |
| [An aged node's tail comes from collections and bursts of expiries](the-aged-tail.md) | We thought that a sync which keeps its processor wastes it, and that a marking takes only a quarter of a node. |
| [A read of many keys starts all its calls together](reads-of-many-keys.md) | We took rounds for the cause, and on a quiet machine there were none. |
| [The trees stay, and a store-sized range asks them less](trees-of-a-store.md) | We expected 11 µs from giving followers the pool. It is full, and what they take, leaders lose. |
| [At full size, 22,500 carts a second hold in a short trial](carts-at-full-size.md) | We loaded at four places that used to be four ranges. With a range for each store, one core applied them all. |
| [Where the time goes in 40 minutes of checkout](where-the-time-goes.md) | We had taken the surveys of open carts for a small cost. In a long run they made carts expire late. |
| [The recorder judges sourcing, listings and crossings](promises-of-sourcing.md) | Our model took a part sale that is told of an ending to have done nothing. |
| [Beside carts at 60% of the held rate, only growth turned shoppers away](faults-with-carts.md) | A learner was given its range before it had applied its log. Catching up is what is slow now. |
| [At full size, crashes cost nothing, but a hurried roll turns shoppers away](faults-at-full-size.md) | We thought that the rate would decide what a planned stop costs. It is whether the other nodes are warm. |
| [A cart costs the same on 24 servers as on six, but more commands are given up](flat-cost.md) | We expected the busiest node's cores to give out. Nodes refused while their hosts took time away. |
| [The whole shop by carts gives no wrong answer, and misses its goals for commands given up](the-whole-shop-by-carts.md) | We rehearsed on twelve machines, where nearly all nodes are neighbours. The worst bug needed some that are not. |
| [A node that is short of processor time gives its links a beat](links-on-the-beat.md) | We expected a beat of 3 ms to add 5 to 15 ms to a write. The shorter queues gave it all back. |
| [Regions hold on real links, and miss their goals for the tail](regions-on-real-links.md) | We expected 1% of lost packets to starve the links. Under BBR they carried the rate. |
| [Across regions the void audit was the generator's, a failover had two bugs, and writes still miss their p99](the-tail-across-regions.md) | We expected the slow commands to be only the callers' pauses. |
| [A sale holds 18,750 carts a second; many clients and a shop without a rule miss their goals](other-traffic.md) | Profile-guided optimisation showed no gain. |
| [Single holds reach 450,000 commands a second, a day's names cost a fifth more CPU, and a shop without a rule holds 8,000 to 10,000 carts](the-remaining-goals.md) | We began the trials with a day's names at too high a rate, so none held. |
| [Without a rule, a cart's twelve writes cost the CPU, and no order of work helps](many-ranges.md) | We took Raft's machinery for the cost, and then priority for the cure. |
| [A held row gets a short form, and a table of recent keys names a key's run](recent-keys.md) | We aimed to halve the cost of storage, and took off a fifth to a third, mostly by the short form. |
| [A cart's history takes 393 bytes, and two fifths of those are random names](history-is-mostly-names.md) | We expected the lines' changes to be most of the waste. The records' were. |
| [With a range for each store, backups and rebuilds are faster, and imports are up to a fifth slower](bulk-work-in-large-ranges.md) | We tried a wider fan-in for rows that nobody looks up. Every load looks one up. |
| [A long `STOCK.MGET` first tries all its keys at once, without flights](glancing-at-many-keys.md) | Each key had counted as a command, so we did not see that rounds were slowing the callers. |
| [A snapshot carries a range's files as they are](snapshots-by-files.md) | We had feared that it would take two mechanisms. |
| [A long replay races a snapshot](shortcuts.md) | We had concluded that snapshots were no quicker. They were only waiting. |
| [A rebuild waits once a millisecond and has a dozen heirs, and an audit of carts moves no range](rebuilds-and-audits-at-scale.md) | We blamed the steps of a move, and then the disk. The workers were making way for others. |

## Overload and memory

| Decision | What we got wrong |
|---|---|
| [Whatever grows has a share of memory, and the excess load is refused](overload.md) | We blamed the garbage collector for a slow node with little memory. Open iterators were keeping old memtables alive. |
| [A node refuses commands when tasks wait too long for its workers](refusing.md) | We took a task's wait in an idle pool for a message's wait, so a saturated node refused nothing. |
| [A node has one admission controller, and a router one send window for each node](one-admission.md) | We thought that a node could see every queue that matters. The worst was inside the client. |
| [Requests and replies claim memory from one budget](memory-budget.md) | We thought that bounding requests and replies would bound a flood. Followers and gRPC held memory outside the budget. |
| [Late compactions take longer turns, every write waits for them, and the pool gives way](keeping-within-memory.md) | We thought that refusing expiries would keep the journal small. The compactions had a hundredth of the processor. |
| [A slow follower drops the entries that it has no memory for](slow-node.md) | We blamed large values for a node that outgrew its memory. We could repeat that only with a node that was slower than the rest. |
| [Scans read several ranges at once, and `larch verify` does not wait for a quiet moment](scans-and-verify.md) | None is recorded. |
| [The Redis port leaves refusing to the router](refusing-redis-streams.md) | We expected a refusal in the port to cost next to nothing. |
| [A node refuses only while it has other work, and a busy range returns to its fast path](refusing-without-idling.md) | We steered two queues with one limit, by a wait that refusing does not shorten. |
| [Chores take what callers leave of a node](chores.md) | We took an import for the cause of a stall that came from the export before it. |
| [Bulk writes take turns at the disk](stalls.md) | We believed that starting each write-back early kept the log's syncs short. Nothing waited for it. |
| [New files overwrite deleted ones, since the log waited behind their discards](bytes-and-syncs.md) | We set out to cut 7.4 KB a cart. The disk got a third of that, and it was the deleting that hurt. |
| [An overloaded node takes only what its followers can apply](admitting-carts.md) | Short turns for followers looked like a gain of a quarter, and were a loan. |
| [An overloaded node refuses at its ports, keeps its batches large, and gives followers longer turns](refusing-at-the-door.md) | We had taken fewer calls to leave the followers time. Small batches cost as much, and freed next to nothing. |
| [A node works off the arrears of a pause, and its neighbours allow for it](a-pause-is-no-overload.md) | We had guessed that admission could be mended alone. Elections handed it surges. |

## Clients and APIs

| Decision | What we got wrong |
|---|---|
| [One router makes every retry](retries.md) | We thought that taking the router's lock for each reply was cheap. On four cores it made a command three times as slow. |
| [A router judges a node by its silence, whatever its callers' deadlines](silence.md) | We blamed the client's throttle for keeping callers from the new leaders after a disk stalled. The stalled node's own refusals did so too. |
| [A Redis connection has one request in flight for each key](redis-port.md) | We closed whichever connection grew while memory was short. That could close an innocent one. |
| [Refusals are worded so that no Redis library repeats a pipeline](library-retries.md) | We thought it safest to spell `TRYAGAIN` as Redis does. go-redis then sent whole pipelines again. |
| [Nodes and admins have certificates, and applications have tokens](security.md) | We thought that a reply stops taking memory when its handler returns. gRPC keeps it until the client reads it. |
| [The admin verbs ask every node, and no node asks another](admin-verbs.md) | We had `verify` send a leader 128 ranges at a time. Most of its time went on waiting for each batch's slowest range. |
| [An import sends blocks of rows, and records its progress in the cluster](import.md) | We expected rows that are sent to a few places at a time to leave nothing to compact. They left a minute's work. |
| [The node that serves the console gathers the rates and keeps their history](console.md) | We left a late node out of a second's totals, which looked like a fall in traffic. |
| [The Redis port hurries a connection for what it has sent, and not for its library](one-deadline-rule.md) ([superseded](the-redis-port-stops-guessing.md)) | We thought that it mattered which library had sent a command. |
| [A file's head decides its layout, and whatever could mean two things is refused](import-files.md) | We expected abbreviated keys to speed up the sort. They slowed it. |
| [A large value goes round a narrow link once it cannot cross in time](lone-values.md) | We thought that the other link had to be measured. |
| [The Redis port refuses plain counters, and no longer guesses at libraries](the-redis-port-stops-guessing.md) | We took a full socket for a jam, though the pipeline was still being served. |
| [An import creates no key unasked, and never goes on across a loss](import-is-told-or-refuses.md) | We expected the nodes' second scan to be the cost of the check. More of it was in the importer. |
| [The Python and TypeScript packages own their retries, and send a batch in waves](client-packages.md) | We thought that only `TRYAGAIN` could hide an earlier copy that may have been applied. |
| [The packages date their writes, and the node judges the date](dated-writes.md) | We thought that a second clock would do. |
| [One slow log has the commands of every API, and a flood of them is thinned](slow-log.md) | We took the token's name from the call, which a host clears. |

## The cluster

| Decision | What we got wrong |
|---|---|
| [The directory spreads by gossip, so no node depends on its leader](directory.md) | We kept a temporary gossip parent as long as a permanent one. Nodes could then form an island that heard nothing. |
| [Each leader balances its own ranges, and asks the nodes concerned first](balance.md) | We had leaders act on stale loads with a fixed safety margin. No margin was both quick and stable. |
| [A hot range splits only at a key that two samples agree on](hot-ranges.md) | We took two looks at one buffer of recent keys for independent samples. At low rates both saw the same keys. |
| [A range with a sudden sale is split into many pieces at once](sale.md) | We thought that only the repeated halving was slow. Three rules of balancing also held the pieces back. |
| [A range moves only for a clear gain, and moves share their flushes](coming-to-rest.md) | We took stalls of a second during moves for a time-out. They came mostly from flushes. |
| [A large cluster spreads its first ranges in two steps](the-fleet.md) | We thought that three nodes could spread the first ranges of a cluster of any size. With 1,008 nodes they could not. |
| [A slow node is found by its neighbours, and stops leading](outliers.md) | We thought that a leader's slow log delays its callers. Its two followers make a majority without it. |
| [One monitor watches peers, one watchdog connections, and one value gives a node's health](one-health.md) | None is recorded. |
| [A node with a full disk transfers its leaderships, and keeps a reserve](full-disks.md) | We thought that compacting the tables with deletions would give space back. That compaction did not fit on the disk. |
| [A node's new address counts before the directory has it](new-addresses.md) | We blamed the clients for a slow return after all nodes restarted. The nodes were replaying their logs. |
| [`/readyz` waits until a node has caught up, and load balancers have a probe of their own](readiness.md) | We assumed that a node which is behind stays a voter until it has caught up. Its leaders may remove it, and add it again. |
| [A cluster fixes its id window, clients keep to one cluster, and a revocation lasts](identity.md) | None is recorded. |
| [A roll asks whether one node can stop, and not whether the cluster is whole](can-stop.md) | We took starting a cluster one node at a time for a requirement. |
| [A stopping node waits for the balancers that it has seen, and refuses nothing](planned-stop.md) | We thought that writes had to be refused for connections to become quiet. |
| [A misspelt setting is an error only where it would change what the verb does](unknown-settings.md) | None is recorded. |
| [Close every folder to the old build before anything new is written](rolling-upgrades.md) | We took a folder's label for proof that finalizing had begun. Two kinds of folder would have finalized a cluster unasked. |
| [Try each upgrade with the real releases, against an exact ledger](upgrade-trials.md) | Our tests recovered the folders of formats 9 and 10, where they claimed to open them. |
| [The last check of format 11 found no loss, and two promises of time broken on starved cores](promises-with-format-11.md) | We blamed our own splits for failed waits. A range also stays away from a busy home. |
| [The last seeds found two bugs, and four mutants had come to survive](last-seeds-and-mutants.md) | We left the seeds to the end, and ran a third of those that we had meant to. |
| [A build reads every format, and talks only with its neighbours](reading-every-format.md) | We first refused every node of a distant build that asked a seed, so one wrongly upgraded node might have stopped the others. |
| [The number of replicas changes while the cluster serves](changing-replicas.md) | We expected the fewest copies, and no more copysets than before. |
| [Two old copies and a crash, among five, wait for the operator](two-copies-and-a-crash.md) | We thought that catching up in 60 s could be promised there. |
| [Recovery takes turns, and stays out of the callers' way](faults-at-peak.md) | We expected a death to be the trouble, and the return was far worse. |
| [An idle node pays for waking, not for working](idle-nodes.md) | We thought that probes cost only under traffic, and that an idle node syncs nothing. |
| [Rehearsing the fleet on twelve machines](fleet-rehearsal.md) | We expected longer rounds to halve the packets, and took the load for a first load. |
| [The whole of Larchmont, once](whole-fleet.md) | We thought that two full nodes could share four cores, and that catching up made healing slow. |
| [A snapshot keeps a window in flight](large-snapshots.md) | We let a sender earn patience by saying that it was still preparing. |
| [Before a merge, a busy range's clock skips](skipping-clocks.md) | We expected to rewrite a store's carts in half a second. It took 2.5. |
| [A node leads in proportion to a capacity that is found by feedback](capacities.md) | A node that had just been relieved was late and not busy, and so looked faulty. |
| [Regions constrain copysets, and homes only rank leaders](homes.md) | Our model came to rest because its moves took no time. Simulated nodes did not. |
| [A range survives the strictest demand of any key that it could hold](survival.md) | We took a range's first key to speak for all of it, and judged zones only among regions. |
| [Timers follow each link's quickest exchange](distance.md) | Stretching the limits on silence made failover much worse than the stretch. |

## Testing and measuring

| Decision | What we got wrong |
|---|---|
| [Whole clusters of the production code run in a deterministic simulator](simulator.md) | We let changes to one folder survive a simulated power cut in any order. Pebble relies on a file system that keeps their order. |
| [Known bugs are put back, to prove that the tests can fail](tests-that-can-fail.md) | We thought that crashing a split at each step would expose a half-saved one. Nothing had been flushed, so the crash forgot the evidence too. |
| [The simulator aims its faults at removals and old machines](sharper-seeds.md) | We expected slow replay, late flushes and moves to meet by chance. They did in none of 600 seeds. |
| [`larch chaos` checks real processes by what their clients saw](chaos.md) | We expected ordinary callers to expose a stale read. They leave a failing node too soon. |
| [An independent audit is repeated as Larch changes, and every run is kept on record](audits.md) | We took a checksum beside each page for enough. An older file, copied over an open one, passed and gave wrong answers. |
| [The load generator checks every answer](load-generator.md) | We expected the generator and the Go client to cost 2 or 3 µs a command. They took 8. |
| [The main benchmark is Larchmont's shop, with more rows than memory](the-shop.md) | We expected checking to be the generator's main cost. It is the many clients' small messages. |
| [The shop is measured in carts, with a long run's carts open at their real ages](the-yardstick.md) | We expected real carts to lower the earlier 3,750 a second. But 5,000 had never been tried. |
| [The shop is measured on one quiet machine, not on small VMs](shop-on-vms.md) | We thought that a p99 on those VMs would measure Larch. A program with no store missed it there too. |
| [The load generator keeps few pointers, so that its own pauses are not measured](generator-stalls.md) | We blamed its long garbage collections on its ledger of keys, which had no pointers. Its schedules of commands were one of three causes. |
| [The generator's records grow in small steps outside the heap, and it reports its own lag](a-generator-that-lasts.md) | We blamed the doubling of its tables, which arithmetic clears. We never reproduced the stalls. |
| [Power cuts, wrong clocks and failover are tested on separate machines](separate-machines.md) | We expected losing a node to be harder than getting it back. Losing it cost 2 s, and its return 13. |
| [Earlier figures, and the builds behind them, are kept in the journal](earlier-figures.md) | None is recorded. |
| [The performance page gives today's figures, and the earlier ones are kept here](earlier-performance.md) | None is recorded. |
| The manual's earlier pages on [three nodes](earlier-three-nodes.md), [scale](earlier-scale.md) and [faults](earlier-faults.md) are kept whole | None is recorded. |
| [Each accident of another Multi-Raft store has a rule against it](traps.md) | These were other stores' mistakes. |
| [Making a seed cheaper](cheaper-seeds.md) | We expected the simulator's own machinery to be the cost, and it was the product. |
| [An independent review before the release](review-before-release.md) | We suspected saves, resends and merges. The one bug was a token's prefix, on a read of the feed that waits. |
| [Trying release 0.1 as a buyer would](tried-as-a-buyer.md) | We guarded against `FORCE` as an id only in the Redis parser, so the command line lost sales. |
| [The promises, checked on the code that is released](promises-at-release.md) | The judge of late answers assumes that a gRPC call has reached its node. |
| [The Python audit is gone, and the two Go runners share one catalogue of faults](one-fault-runner.md) | Two of the audit's checks had stopped seeing anything, which only putting bugs back showed. |
| [`make check` is the quick part of `make test`, and takes two minutes](a-quick-check.md) | None is recorded. |

## The code

| Decision | What we got wrong |
|---|---|
| [The packages form ten groups, and things have the field's names](the-house.md) | We planned for `routing` to lie below `multiraft`. The imports run the other way. |
| [What needs no group has left package `host`](dividing-the-host.md) | We guessed that `Host` and `group` would shrink as `applier` did. Most of what they have is an interface, or one replica's life. |
| [Six places relied on what a library does not promise](library-contracts.md) | We thought that a test of the decoders' fields would notice any change of format. |
| [A node from `go install` keeps to its memory, and a pod keeps its mark in `/dev/shm`](release.md) | We blamed a stale share of the heap, which was in fact hiding glibc's arenas. |
