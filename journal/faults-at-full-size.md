# At full size, crashes cost nothing, but a hurried roll turns shoppers away

**Problem.** [Most faults](faults-with-carts.md) had been timed only in small shops. Two promises had never been timed: catching up within 60 s after minutes away, and a planned stop above 60% of the held rate.
[The manual](../docs/faults.md#what-faults-cost) has the results. Both were missed. No answer was wrong, of 758 million.

## Method

There were two sittings of half an hour on 32-core AMD EPYC VMs, each with a new load of 900 million rows. The second ran 2cdbc8b4, and the first a build from earlier that day.
The held rate of 30,000 carts a second is from another machine. The stores had taken at most 25 minutes of checkout, and the history was set to five minutes to fit the disk.

```sh
shop="bin/larch bench --local --dir shop --ledger shop.ledger --profile larchmont --keys 900000000"
$shop --load-only
$shop --reuse --rate 18000 --warmup 8s --duration 300s --fault-for 180s --fault kill
$shop --reuse --rate 18000 --warmup 8s --duration 50s --fault-for 10s --cold --fault power-cut
```

A fill and an audit take two minutes. So we ran many such trials after one fill, with [a patch](patches/many-faults-after-one-fill.patch) that gives each event its own length and rate, and ends a trial 9 s after the event's work.
It also begins each reboot as soon as the last node is ready, as `deploy/roll.sh` then did. Trials were thus mostly shorter than the goal's minute. A rebooted machine was away for 2 s, and lost its page cache.

## A roll

Each cell has the commands that were given up, and then those that the generator never sent since too many were waiting.

| Carts a second | First reboot | Second | Third |
|---|--:|--:|--:|
| 18,000 | 0 | 0 | 325,305 and 311,116 |
| | 0 | 0 | 80,136 and 0 |
| | 0 | 0 | 267,843 and 49,775 |
| 25,000 | 0 | 0 | 595,719 and 902,989 |
| | 0 | 0, with 51,243 refusals | 564,074 and 1,293,532 |
| | 0 | 63,411 and 0 | 540,833 and 1,442,919 |
| 25,000, with 65 s from stop to stop | 0 | 0 | 0, in the 6 s before the trial ended |

**Wrong guess:** that the rate would decide it, since two nodes must do the work of three. They can, at 83%. What decides it is [whether they are warm](bugs/busy-stop-refuses.md).
Earlier rolls had small stores, or ended after the second reboot. Here all three nodes read one disk, which may slow their warming.

## Catching up

| | Ready after, s |
|---|--:|
| 180 s away, by the log, which had grown to 1.4 GiB | 79 |
| 45 s away, by snapshots, with `--tune follower-patience=10s` | 80 |
| 10 s away, with an empty page cache | 24, 31, 33 |
| An empty disk | 117 |

So [a snapshot is no quicker](bugs/catching-up-outlasts-a-minute.md). The rebuild, the growth and the chores ran with that setting too. The kill before the snapshots had 511 attempts refused, and a slowest command of 233 ms.

## Runs that the manual's tables leave out

In the last ten minutes of the second sitting, the host took about 600 core-seconds from the machine, and peers' traffic went through the generator's proxies. The manual's three cuts came first.
The calm p99 then rose to 34 to 42 ms. Nothing was given up.

| | |
|---|---|
| A node is killed for 120 s | It was not ready 80 s after its return, when the trial ended. The usual p99 was 50 ms, and 2,102 attempts were refused. |
| Two imports of 2 million rows | 19 s each, at a p99 of 39 and 40 ms |
| A backup | It wrote 9 GiB in 90 s, at a p99 of 46 ms, and had not ended. |

## Not measured

Three runs of the long absence, the rebuild, the growth and the chores; a zone's loss; and the end of any backup, export, scan or `verify`. We did not trace the holds that were seen late around boots and transfers.
