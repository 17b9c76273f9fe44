# Across regions the void audit was the generator's, a failover had two bugs, and writes still miss their p99

[The run on real links](regions-on-real-links.md) left three questions. An independent review took them up on one machine of 32 cores, with the relay.

Unless it says otherwise, a run had nine nodes with their data in memory, TLS and a token, and 18 stores with one client each, in its home:

```sh
larch bench --local --nodes 9 --certs certs --regions east,central,west \
    --round-trip east:central=25ms,central:west=45ms,east:west=70ms \
    --profile larchmont --stores 18 --clients 18 --id-window 24h --time-scale 20 --fill none ...
```

The bench reports all stores together. Figures by home or by store come from [a patch that writes down every attempt](patches/trace-attempts.patch).

## The void audit

One audit had reported 8,142 wrong answers after a region's ten minutes away. A second generator was blamed. It was also the audit of the region that had been away, so that needed checking.

**We judge that the second generator caused it.** The report has no times, so this is evidence and no proof.

- The run's own counters show the second generator's traffic from 08:01:30. The audit's first pass ended at about 08:01:41, and it read keys again until 08:02:18. The other two audits had ended by 08:00:04.
  West's was last because it reads 2,048 keys a round trip, and its round trip is the longest.
- The report's ten examples are 1 to 3 units more held, or fewer on hand. Those are new carts and sales. A lost sale would leave more on hand.
- The trial itself checked 90 s of west's answers after the return, and `larch verify` found its replicas equal to the others before the second generator began.

| Run | Answers checked | Keys audited | Wrong | `larch verify` |
|---|--:|--:|--:|---|
| West is cut off for 600 s, and back for 90; 600 carts a second, in real time | 6,316,691 | 346,134 | 0 | passed |
| The same, back for 60 s; 300 carts a second, time scale 10. Logs were kept for only a minute, so that it returned by snapshots as on the VMs. | 2,810,466 | 137,566 | 0 | passed |
| Three nodes without TLS, no fault, 40 s; one generator | 343,174 | 51,711 | 0 | |
| The same, and a second generator starts as the audit does, on a copy of the ledger | 342,624 | 51,696 | **1,311** | passed |
| That second generator | 553,501 | 70,544 | 0 | |

The 1,311 read like the 8,142: "has 1 held where the ledger allows 0", and "has 203 on hand where the ledger allows 204". On the VMs too, the second generator found nothing wrong.

The second long run gave nothing up. Its slowest command after the return took 528 ms, and its p99 was normal again after 7 s. The first shared four cores of a machine whose load was over 100.
Its callers gave up 8,008 commands, and 12,308 were never sent. Most came 70 s after the return, when the generator was starved too. They also retried for only 2 s: `--retry-for` was ignored with `--fault`, which is mended.

## After a region's loss

On the VMs the slowest commands took up to 5.4 s. **Half of that was the callers' own sleep.** The run's timelines show that nearly all failed attempts fell in the first two or three seconds of each fault.
After the freeze they had ended by 2.7 s. A caller's sixth pause is 0.8 to 2.4 s, and the last command was answered at its next attempt.

But elections take about a second, so 2.7 s was too long as well. Traces of each copy that a router sent showed two bugs. The VMs kept no such trace, so we cannot say which they met.

- [A client passed over a new leader that had once handed its ranges on.](bugs/new-leader-is-passed-over.md) That is mended.
- [A busy client takes a frozen node for one behind a narrow link.](bugs/frozen-node-seems-narrow.md) That is open.

The simulator shows the first, once a store has been led from each region in turn. These are the slowest commands of nine seeds, in seconds, at 400 commands a second to one store, whose callers pause for at most 20 ms.

| Its region is | killed | frozen | cut off | deaf | unheard |
|---|--:|--:|--:|--:|--:|
| Before | 0.46 | 0.98 | 1.02 | 16.47 | 2.10 |
| Only: a late answer shows who leads | | | | 9.14 | 2.10 |
| Only: being named as leader clears the mark | | | | 1.76 | 1.81 |
| **Both** | 0.45 | 0.97 | 0.97 | 1.76 | 1.81 |
| Both, and a refusal after the deadline does not move the guess of the leader | 0.45 | 0.97 | 0.97 | 1.76 | 1.81 |

The last gained nothing, and was dropped. Learning from late answers adds nothing here either. It stays because a trace of real processes had a leader answer late at 0.8 s, and then be ignored until 3.4.

On real processes the two builds ran side by side, on seven cores each, three times: `--keys 180000 --rate 1000 --retry-for 10s --duration 22s --fault-for 8s --fault region-kill,region-freeze,region-cut,region-deaf,region-mute`.
A cell has the seconds until the worst store's attempts stopped failing for a whole second, and then the slowest command. No answer was wrong, of 11 million.

| West is | killed | frozen | cut off | deaf | unheard | The generator's lag at the p99, ms |
|---|--:|--:|--:|--:|--:|--:|
| Before, on cores of its own | 0.6 / 0.8 | 2.2 / 3.4 | 1.0 / 1.3 | 12.8 / 16.4 | 1.4 / 2.4 | 3 to 6 |
| Now | 0.7 / 0.8 | 2.8 / 4.8 | 0.8 / 1.0 | 1.6 / 2.1 | 1.3 / 2.3 | 3 to 6 |
| Before, crowded | 0.5 / 0.5 | 1.9 / 3.2 | 1.2 / 2.0 | 4.6 / 5.0 | 2.4 / 4.6 | 17 to 63 |
| Now | 0.8 / 0.8 | 1.9 / 3.0 | 1.4 / 2.2 | 3.8 / 5.8 | 2.8 / 6.6 | 20 to 154 |
| Before, crowded | 1.1 / 1.4 | 1.3 / 1.9 | 2.3 / 6.0 | 3.3 / 5.6 | 1.4 / 2.5 | 36 to 78 |
| Now | 0.9 / 0.9 | 1.7 / 2.3 | 1.6 / 2.9 | 2.0 / 2.7 | 1.7 / 2.7 | 32 to 170 |

Callers gave up 752 commands in the old build's first deaf trial, and none elsewhere. In the third cut the generators were too late to send 4,331 and 2,038.
A command that goes from west to a leader in east needs 95 ms of its 250, so a generator that lags by 100 makes attempts fail by itself.

Two earlier runs at 500 carts a second were more crowded still, with lags of up to 250 ms. Their slowest commands took 0.8, 2.0, 5.7, 6.6 and 2.1 s before, and 1.5, 2.2, 1.4, 7.8 and 2.9 now, when one took 8.6 s as the killed region came back.
Four more freezes of the new build, with lags under 11 ms, gave 1.4 / 2.0, 2.6 / 3.6, 2.6 / 3.6 and 2.2 / 3.2.

## The p99

Each node had one core, and the generator and its relay five: `--cores 1 --memory 512MiB --keys 1800000`. The other 18 cores were very busy, and we suspect that they disturbed ours, since trials of one build differed widely.
In one room, trials of 8 s held 12,000 carts a second, with a p99 of 12 ms, and not 16,000. So the rate was 7,000.

A write counts as *slow alone* if it missed the goal while no read of its store did, within 40 ms. Stalls of a machine or of the relay hold up both, so that share is Larch's own. The goal allows 1% in all.

| Trial | p99 of reads: east, central, west | Of reserves | Reads over the goal | Writes | Slow alone | CPU µs a cart |
|---|---|---|--:|--:|--:|--:|
| The goal | 41, 41, 66 | 41, 41, 66 | 1% | 1% | | |
| 15 s, 4 s after the load | 44, 43, 77 | 57, 53, 96 | 1.6% | 5.3% | 2.2% | 598 |
| The next | 48, 49, 68 | 53, 53, 76 | 2.1% | 3.5% | 0.43% | 591 |
| The next, when the generator lagged by 20 ms | 84, 80, 101 | 89, 90, 107 | 9.4% | 11.8% | 0.34% | 603 |
| **30 s, 15 s after another load** | 39, 39, 67 | 49, 44, 89 | 0.8% | 2.3% | 1.0% | 648 |
| **The next** | 39, 39, 59 | 42, 42, 64 | 0.4% | 1.0% | 0.41% | 682 |
| **The next** | 41, 42, 61 | 46, 46, 67 | 0.7% | 1.6% | 0.45% | 694 |
| `--no-fast-path`, 15 s | 45, 49, 86 | 50, 51, 103 | 2.2% | 3.2% | 0.12% | 751 |
| The next | 47, 48, 70 | 52, 50, 74 | 2.2% | 3.4% | 0.13% | 729 |
| [Heartbeats further apart](patches/distant-heartbeats-apart.patch), 30 s | 36, 38, 60 | 40, 45, 76 | 0.5% | 1.3% | 0.83%, then 0.39% | 679 |
| [No waiting for the fast path](patches/distant-ranges-stay-with-raft.patch), 30 s | 54, 52, 69 | 60, 58, 72 | 6.3%, then 0.5% | 8.6%, then 0.6% | 0.12%, then 0.04% | 677 |
| Three nodes of three cores, 12 s | 34, 34, 55 | 65, 64, 105 | | | | 583 |
| `--survive zone`, 24 s, with west cut off for 12 | 9, 10, 10 | 10, 11, 11 | | | | 634 |

"Then" is after the first 12 s. A trial at 1,000 carts a second, straight after the third, had p99s of 64 to 111 ms, while the generator lagged by 16. The manual has the three trials in bold, which came last and had the longest warm-up.

**What is Larch's own:**

- **Waiting for the fast path.** A heartbeat, about every 12 s, ends [the fast path](replication-by-rounds.md), which resumes only once all is committed. Writes wait meanwhile, and 0.4% miss the goal for it.
- **That can feed itself.** After an admin command, the wait leaves a tick with no acknowledgement, which causes a heartbeat, whose answers end the fast path again. One range went round so for 2 s. That is the first trial after each load.
- **A token, in a region of one node.** Every write then takes two round trips, [as is known](distance.md#a-token). With three nodes in a region the median write takes under 1 ms more than a read.

Nothing showed writes waiting for room behind entries in flight.

**What was the VMs'.** The median here is R + 5 ms, relay included, and was R + 17 to 22 there. The p99 of reserves is about half of theirs. So most of that miss was the machines' and their links'.
The relay cannot say how much, since it has no disks, no losses and two fifths of the rate.

**Neither change was taken.** Spacing the heartbeats ends the loop, but gains nothing in a settled cluster. Not waiting removes the 0.4%, but leaves every busy distant range with the Raft library.
Its cost at the peak was not measured, and one trial of each is too little for a change to replication. The better design is to enter the fast path with entries in flight.

The relay drops no packets, so losses were not tried again.

## What we got wrong

- We expected the slow commands to be only the callers' pauses, and nearly stopped there.
- We first took the loop of heartbeats for the steady state. It was the cluster settling after its load.
