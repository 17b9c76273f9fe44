# Whole clusters of the production code run in a deterministic simulator

The [failures that bite at scale](../docs/prior-art.md#the-three-that-bite-at-scale) need three or four unlikely things at once. Real processes meet them rarely and
never twice. [docs/testing.md](../docs/testing.md#the-simulator) says how to use what we built; this says why it is so, and
what it found.

## Decisions

**Coroutines for tasks.** A scheduler that only orders whole tasks cannot hold a split between its batch and its
publication, or cut the power during a sync. Each task therefore runs on a reused `iter.Pull` coroutine, and may be held
at the events where it has no lock. Timers and network readers run on the bare thread, which gives a check for
free: one that touches the disk fails the seed. That is the second of those failures, tested in every run.

**A killed process runs on.** Go cannot stop a function, and a panic would leave locks held, some of them Pebble's.
So a kill copies the disk as it is at that instruction, and closes the process's every way out. Its tasks finish
on files that nobody will see, and its Pebble is closed in the ordinary way. A node can thus die at any write, even
one made by Pebble's flush goroutine.

**Our own file system.** A power cut must keep the same bytes every time, though Pebble deletes old files on a goroutine
of its own. What a cut keeps of a file is drawn from the cut's seed and the file's path, and from nothing else. A failed
sync behaves as on Linux: the cache still shows the data, and no later sync saves it.

Our first version let changes to different names in a directory survive independently. Pebble then failed to open,
with a marker naming a manifest that did not exist: it relies on a journalling file system's order. We kept the order.

**Pebble tamed, not replaced.** Compactions and table statistics are off and memtables never fill, so Pebble works
only while a task waits for it. The price is that compactions are not simulated.

**Each seed knows only some faults**, about half of the kinds, and in two seeds of three some faults lie in wait for an
event such as an election. An even mix reached a snapshot over queued applies in 4 seeds of 3,000. A fault
made for it (stall applying, cut the node off, let it back) raised that to 193 of 6,000.

**Processes for batches**, since a hang or a panic inside Pebble must cost one seed and name it.

## Speed

One core each, on a shared 32-core Xeon whose load average was between 35 and 250, so these are on the slow side.
A seed averages 1,130 commands, 12 faults and 20 simulated seconds.

| Change | Core-seconds a seed | Simulated seconds a core-second |
|---|---|---|
| First run | 0.34 | 56 |
| A row cache of at most 64 KiB; at 16 MiB it was three quarters of all allocation | 0.20 | 96 |
| A tighter memory limit in place of `GOGC` (a mistake) | 0.44 | 45 |
| A ballast, and a new process every 200 seeds | 0.13 to 0.15 | 134 to 149 |

The mistake showed only in long runs. A Pebble that fails to open leaves goroutines behind, they keep a whole world
alive, and under a memory limit the collector then never rests. What is left of the profile is flat.

150 seeds gave the same digests of every event and message with `GOMAXPROCS` 1 and 4.

## Bugs found

None of these ten lost or doubled a write. Eight stopped a range or kept a replica out of it, one gave a wrong answer, and one
corrupted a store. Three need a power cut in the middle of a move. Seeds are as they were at the time.

| Seed | What happened | Fix | Scenario |
|---|---|---|---|
| 55 and 19 more of 1,000 | A node that had just started dated a write by a clock that it had not yet set. The write was refused as `STALE`, which forbids a retry. | A refusal as stale after the clock has leapt is reported as retryable. | router test |
| 818 | A bit flipped in the second record of Pebble's manifest. Pebble took it for a torn end, kept its tables and reused their sequence numbers; a later scan returned each range twice. | Opening compares the tables with the next sequence number, and sets the store aside. | |
| 747 | Rebooted replicas held out for an entry that a witness had reported and then lost with its disk. `status` showed nobody waiting, and no command helped. | They show as waiting, and `larch recover` can end it. | `lost-for-good` |
| 1315 | A disk was replaced during a repair. The steward added and removed a learner on the old one 9,000 times in three minutes. | A node's consent is good for one learner. | |
| 11911 | A learner was removed and erased, and a blackout made every voter forget the commit. All waited for it to vouch. | A learner that is gone for good is not waited for. | `reboot-during-move` |
| 13477 | An old disk asked only the members that it knew, and all had left. | It also asks whoever writes to it. | |
| 21583 | Rebooted voters waited for a new learner that had no state, and the only replica that could send it was not asking. | A replica that keeps losing elections asks around. | `reboot-during-move` |
| 20961 | A dead leader's late heartbeat was credited to its next process, and trusted for 35 s by the only replica that could be elected. | Being asked around shortens that trust, as a pre-vote does. | |
| 32755 | Rebooted voters held out for an uncommitted entry that only a learner had. | A learner's log does not count, unless there are just two voters. | `reboot-during-move` |
| 36548 | Of four voters, only the one being demoted heard of the commit before the leader died. It could not stand, and would not vote for a shorter log. Three were up, and none could be elected. | Replicas without a leader pass on the commit index. | `leader-dies-during-move` |

The last needs no disk fault or reboot, only one dead leader. Two of these seeds (13477, 20961) passed: we found them by reading
the slowest recovery of each batch, which is why a batch prints it.

Five failures were the simulator's own. Its client lacked the redirects that the real one gets. It waited for a
checksum from a process that had died. It took the writes that Pebble's table writer makes on another goroutine for a blocked
network reader. It timed a hold's expiry from before its held-up request had arrived. And it recorded as a customer's answer the `Stale` by which the router tells the Redis port to stop
asking after a write that the customer was already told is `UNKNOWN`; the history now has what the customer saw.

After the last of these fixes, seeds 100,000 to 119,999 passed. The slowest recovery that needed no operator took 16.9 s.

## What remains

A rebooted machine still needs an operator if a peer's disk is lost before that peer has vouched for it. That is the
design, and 795 seeds of 20,000 met it. A replica that is told to stop waiting and then gets a snapshot waits
afresh, and must be told again.

Seed 84 later ran the checker out of steps: ten reads of one key had waited out an outage together, and each doubled
the search. It was linearizable, as a budget twenty times larger showed. We left the budget alone, and the checker now
drops a read that spans another with the same answer, which changes no verdict.

## A hundred thousand seeds

Seeds 1,000,000 to 1,099,999 ran on `0cf79db`, and one failed: 1002267 applied a write twice, the only seed ever to do
so ([ids and time](ids-and-time.md)). With its fix, `e9c1a20`, all 100,000 passed, at 127 simulated seconds a
core-second. The slowest recovery that needed no operator took 37.9 s, in seed 1048060.

In that seed a leader's machine came back as a new store, and both followers then waited out their full 35 s. A follower
tied its leader to whichever process of that node was live when the leader spoke, so a message that outlived its sender
vouched for the sender's successor. Seed 20961 had shown as much, and we had mended it by letting one follower's doubt
spread to the other, on the guess that both would never be fooled at once. A leader's messages now name its process, at five
bytes each. Scenario `late-word-from-a-dead-leader` fails without that.
