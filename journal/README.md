# The journal

One file for each decision: the problem, what was tried, the numbers, and what we got wrong.

## The core

| Decision | Wrong guess |
|---|---|
| [A snapshot is a restart](snapshot-is-a-restart.md), and no replica exists without state | That a flush for each snapshot was harmless |
| [One log](shared-log.md), whose index belongs to the step worker | That replay always kept the term of a range's base |
| [Read first, confirm afterwards](reads.md) | That a voter's "no" is one answer |
| [Ids in generations, and two clocks](ids-and-time.md) | That a wrong date could only get a write refused |
| [Extensions without ids, deletes with them, and carts](extend-and-delete.md) | That the checker needed only two more commands |
| [A disk without evidence asks every member](old-disks.md) | That a witness's applied descriptor names all the members |
| [A parent keeps a child's keys](children-outlive-parents.md) until the child can do without it | That the simulator would have found it |
| [Peers remember a node's latest era](ordered-eras.md), and only proven corruption costs data | That a damaged manifest which looks torn does no harm |
| [Copies and empty folders are kept out](copies-and-empty-folders.md) before they can begin an era | That a node which nobody knows can safely be heard |

## Speed

| Decision | Wrong guess |
|---|---|
| [Fewer wake-ups, fuller entries, rarer collections](wake-ups.md) | That the state store would be the cost |
| [The tail was the Go runtime's](the-tail.md) | That compactions caused it, and then that the collector's assists did |
| [Less to collect](less-to-collect.md), and a lock that made it worse | That a smaller block cache would cost cold reads something |
| [The steady state does without raft](without-raft.md) | That raft says again whatever we drop |
| [More data than memory](density.md) | That Go was what kept the disk's queue short |
| [Look rows up ahead of applying](prefetch.md), on every replica | That look-ups were what limited the shop's rate |
| [Stock rows are packed into pages](packed-rows.md) | That a load arrives in order |
| [Holds spill to the store](spilled-holds.md) | That a hold costs a fixed number of bytes |
| [Each range has trees of its own, in files](rows-in-files.md) | That moving only the pages out would be the small change |
| [A busy node works in rounds](rounds.md) | None recorded |
| [One framed call, and one poller](one-call.md) | That a poller would halve the CPU of thin traffic |
| [One admission controller, and one send window](one-admission.md) | That the node could see every queue that matters |
| [One view of health](one-health.md) | None recorded |
| [A hold expires when its row is used](lazy-holds.md), and an index by deadline lost | That a row which a request leaves as it was need not be saved |
| [The clients of a crowded node write together](crowded-nodes.md) | That a lower rate would have a lower tail |
| [The collector's first settings](garbage-collection.md) | That they would show in CPU |
| [Overload, and small memory](overload.md) | That the collector was the cause |
| [Refusing by queueing delay](refusing.md) | That a task in an idle pool waits as long as a message does |
| [Scans and `larch verify` under overload](scans-and-verify.md) | None recorded |
| [One budget for requests and replies](memory-budget.md), and descriptors | That bounding requests and replies would bound a flood |
| [What a slow node holds](slow-node.md) | That large values alone would fill the memory |
| [Connections write on a shared beat, when busy](send-policy.md) | That CPU use would say when |
| [TCP frames between nodes, not gRPC](peer-protocol.md) | That gRPC would cost half as much again |
| [The Go client's frames leave gRPC](client-frames.md) | That most of a thin frame's cost was gRPC; much of it is the system calls |

## The doors

| Decision | Wrong guess |
|---|---|
| [One router for every retry](retries.md) | That a lock for each reply was cheap |
| [Noticing silence, whatever the deadlines](silence.md) | That the client's throttle alone kept callers from a stalled node's heirs |
| [The Redis port keeps order by key](redis-port.md) | That any connection which grows over budget is the guilty one |
| [Refusals that no library acts on](library-retries.md) | That Redis's own spelling of `TRYAGAIN` was the safest |
| [Certificates for nodes, tokens for clients](security.md) | That a reply stops taking memory when its handler returns |
| [Admin verbs ask every node](admin-verbs.md) | That `verify` should send a leader 128 ranges at a time |
| [An import that can be run again](import.md), a block of rows to a command | That sending in waves would leave nothing to compact |
| [A console that aggregates on the nodes](console.md) | That a late node could be left out of a second's totals |

## The fleet

| Decision | Wrong guess |
|---|---|
| [A directory that spreads by gossip](directory.md) | That a stand-in guide could be kept as long as any other |
| [Balancing without a balancer](balance.md) | That a fixed caution could be both quick and stable |
| [When a range is hot, and where to cut it](hot-ranges.md) | That two looks at one ring of keys were two samples |
| [A slow node is found by its neighbours](outliers.md), and hedged reads were not needed | That a slow log delays a leader's callers |
| [A sale is cut up at once](sale.md) | That halving was the only thing that was slow |
| [Moves that end, and that nobody notices](coming-to-rest.md) | That stalls of a second were a time-out |
| [At the fleet's size, and at 1,000 nodes](the-fleet.md) | That three nodes could spread the first ranges of a cluster of any size |
| [A full disk hands over, and keeps a reserve](full-disks.md) | That compacting the tables with deletions would give space back |
| [An address counts before the directory has it](new-addresses.md) | That clients were what made a restart of all nodes slow |
| [A probe for rolling, which asks the leaders](readiness.md), one for balancers, and the list of problems | That a node which is behind stays a voter until it has caught up |
| [One window, one cluster, and a revocation that lasts](identity.md) | None recorded |

## Doubt

| Decision | Wrong guess |
|---|---|
| [The simulator](simulator.md), and the bugs that it found | That changes to a directory survive a power cut independently |
| [Tests that can fail](tests-that-can-fail.md) | That crashing a split at each step would show a half-saved one |
| [Seeds that reach a replica's end](sharper-seeds.md), and old machines | That slow replay and late flushes, drawn at random, would be enough |
| [Checking from outside](chaos.md), and what that found | That ordinary callers would expose a stale read |
| [A load generator that checks every answer](load-generator.md) | That the Go client would cost 2 or 3 µs a command; it took 8 |
| [Larchmont's shop as a benchmark](the-shop.md) | That checking would be the generator's main cost; it is the clients' thin frames |
| [The shop on small VMs](shop-on-vms.md) | That a p99 on those VMs would measure Larch |
| [The generator's own stalls](generator-stalls.md) | That the ledger was what took long to mark |
| [Power, clocks, disks and failover on separate machines](separate-machines.md) | That losing a node is harder than getting it back |

## Speed, measured both ways

| Decision | Wrong guess |
|---|---|
| [The baseline](baseline.md) | That its rate did not depend on the generator |
| [Confirmed reads, not leases](leases.md) | None recorded |
| [A pool for applying](inline-apply.md), for isolation and not for speed | None recorded |
| [Shelves and filters for ids](plain-ids.md) | None recorded |
| [Short delays before syncing and proposing](at-once.md) | None recorded |
