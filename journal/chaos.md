# `larch chaos` checks real processes by what their clients saw

## Keeping the search small

Linearizability is exponential in a key's concurrent commands and unknown outcomes, and an outage makes plenty of
both. These choices were made before the first run, from reading Porcupine's search; the alternatives were not measured.

- **Attempts with one id are one event**, from the first sending to the first answer. Left apart, an unknown attempt is
  placed early, and the search learns that it was wrong only at the retry's answer, hundreds of steps on.
- **Holds expire lazily.** The model expires only as much as the next answer needs, since a state in which a hold is
  overdue can still become one in which it has expired. Following every subset would be 2^n after an outage.
- **An id leaves the model's state after its last event**, so that states which differ only in the past merge again.
- **Keys retire** after 400 commands or one unsettled outcome, and take three callers at a time. Otherwise every
  caller piles onto the keys of whichever range is down.
- **Effort is counted in steps**, not seconds, so that the simulator gets one verdict for one seed.

No search ran out of steps in the runs below. To say *which* promise broke, a failed key is searched again with
pipeline order waived, and then with ttls waived. That names the mildest explanation: overselling reads as early expiry.

Partitions are made by a proxy at each node's advertised address. Firewall rules need root, and a dialler inside
the node would test a different binary from the one we ship.

## What it found in Larch

1. **A fresh command refused as `STALE`** (seed 3, round 2: six commands, under a second old). After every node was
   killed, a wiped node opened its Redis port before it had heard a beat, and dated writes by a clock that read zero.
   Re-dating after `STALE` looked simplest and is wrong: a clock that leaps is also what a frozen machine sees, and
   that command must stay refused. Now the router refuses writes, retryably, until the node has heard a neighbour or
   leads a range. Two nodes that were both down for a window, and hear only each other, can still give a needless `STALE`.
2. **Five ranges unavailable for good, with two healthy replicas each** (seed 3, round 6). A split's child inherited its
   members' eras from when they joined the parent. So a node that had *ever* rebooted doubted each child that reached it
   by snapshot, and waited for all the other members to vouch. One of them was gone. A split now records the members'
   present eras in the child. Scenario `split-after-reboot` fails without that. The member was gone because the run had
   removed a node without draining it, which it no longer does; any dead node would have done the same.
3. **Catch-ups of 16 and 19 s**, where 1 s is usual, in rounds that struck during snapshots. A dead sender's reservation
   shut out other senders for 15 s. Senders now say that they are still preparing, and a receiver waits 4 s. The cause
   was inferred from the faults and the figure, not traced.
4. **A range that took no write for 31 s**, until the run was stopped (seed 21, 3,000 ranges, a node draining). No
   leader was ticking and no follower had lost faith. A replica elected with its own demotion in its log steps down as a
   learner, which cannot stand again, and its followers trusted it for their full 35 s because its node was live. They
   now drop a leader that asks around for one. Scenario `leader-demotes-itself` fails without that. An earlier catch-up
   of 36.7 s (seed 6) was probably the same.

None of the four lost, doubled or misreported a write.

## What was wrong with the checks

- **The ledger took a hold's quantity from the largest claim to its id**, so an unanswered `RESERVE` that could only have
  been a `CONFLICT` put it out by one (seeds 5 and 7). The claim that was granted now decides.
- **A write of unknown outcome landed between the read-back and the scan** (seed 23, on a disk that took over a second to
  sync), and was called a bad split. It may land then. The scan is now part of the history, which judges such keys; they are
  held to an exact value again once two id windows have passed.
- **The first soak failed in its 19th round**, at the 60 s limit, after 244 faults and 916 splits. Other work had
  saturated the machine's disk: writes took about 1 s while reads took 3 ms, and the check was sending its 900 probes 32 at
  a time. It now sends 1,024 at once, against the same limit. That the cluster would have met it is likely, not shown.

## Can it fail?

Four bugs were put into real binaries, one at a time.

| Bug | Caught |
|---|---|
| Ids lost in a split | round 1: repeats, ledger and linearizability |
| No guard against a pause of the process | the first `long-pause`: ledger and linearizability |
| Holds last 90% of their ttl | round 1: early expiry, on 37 keys |
| Reads without the leadership check | **missed** in 7 rounds and 47 faults |

Callers leave a sick node within seconds, so hardly any read was waiting when a deposed leader woke. Each node now has
a reader that never leaves it. With that the bug was caught in two runs of three, in rounds 1 and 2; the third was stopped
after three rounds.

Even then a read had to win a race with the news that the leader was deposed. The fault `wake-deposed` keeps that news
away. By itself it exposed the bug in ten runs of ten, each within three faults. With all the faults, ten runs of ten
did, nine of them in the first round; most of those catches came at the end of an ordinary pause, so the new fault does
not deserve all the credit. Four of the same seeds, run for one round without the bug, passed.

With the nodes under the race detector, 79 faults and 230 splits raised nothing.

After these fixes, a 12-minute run at twenty splits a second (seed 23 again) kept every promise through 104 faults,
5,387 splits and 46,099 snapshots. Its slowest catch-up took 5.1 s.

## The soaks

Both ran on a busy shared machine, and kept every promise. Neither is the last commit: the work on overload and memory,
and the fix for seed 1002267, came later.

| Commit | Length | Answers | Faults | Splits | Snapshots | Slowest catch-up |
|---|---|---|---|---|---|---|
| `502940c`, with the seed of the soak that had failed | 60 min | 3,522,816 | 848 | 3,407 | 115,940 | 2.9 s |
| `6d055da`, with most of the work on speed | 61 min | 3,668,355 | 841 | 3,371 | 122,582 | 4.8 s |
