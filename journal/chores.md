# Chores take what callers leave of a node, by one budget with a floor

## The problem

Background work had five paces, and none of them knew how busy the node was.

| Work | Its pace |
|---|---|
| A learner's snapshot | 64 MiB a second, which is more than one core can pack, so in effect none |
| A voter's snapshot, and old entries | The same, with two more pacers that gave up after 10 and 20 s, and a slow start of 12 s |
| A checksum | A yield for each 256 KiB. An awaited one then ran three times as long as it had waited. |
| A backup | 32 MiB a second, one part at a time, set by the client |
| An import or an export | None. An import kept 64 loads of 1,024 rows in flight. |

Beside 10,000 carts a second, an import of 600,000 rows took 0.7 s, and `verify` 1 s. The p99 of the seconds around the import was 85 to 175 ms, against a calm 5 to 7.

## The options

Only the last was built. The others were judged by reading.

| Option | Why not, or why |
|---|---|
| Yield more | A yield helps only a goroutine that is already waiting. It does nothing about a load in a range's log, the compactions that follow, or the disk. |
| Threads of the lowest priority | Such a thread holds one of Go's processors, and the collector waits for all of those. |
| A fixed rate of bytes for each chore | A byte of packed rows costs a hundred times what a byte of a large value does. A rate that suits the peak makes an idle cluster slow. |
| Follow admission's queueing delay | It rises when callers are already late, and is not sampled on a node that is merely busy. |
| **Charge each piece its time, and steer the sum by the process's load** | The load includes what a chore causes later. A wrong estimate matters only at the floor. |

So `base/chores` keeps a node that has callers at 60% of its processors, if chores can make up the difference. Otherwise they have a floor: a sixteenth of the node, an eighth
while a range is being repaired, and a sixty-fourth for the periodic checksums. A repair weighs eight times as much as another chore. A node without callers limits only the bytes.
The 60% and the floors were our first guess. We measured no others.

A piece is charged by the clock, since Go cannot time one goroutine. So a piece that waits for the disk is overcharged, up to 20 ms. That errs the right way.

**Each kind has its own queue.** With one queue for all that operators ask for, a checksum's one piece would wait behind an import's 64, and a scan would be refused for that wait.

**A load waits at its leader, and is refused only after 2 s.** To refuse at once would have each of 64 senders send its 50 KB again every 40 ms.
When a repair leaves an import very little, some loads can be refused for over a minute, which the importer took for an outage. It now goes on while any of its loads is answered.

**A voter that is behind is paced for only 15 s.** It must be current within a minute, and that promise comes before the p99.

## What it gains

Three nodes had four cores each on a 32-core AMD EPYC VM, with 8 million rows in six stores of one range each. The builds took turns three times:

```sh
chores -larch bin/larch -beside 10000 -rows 600000 -for 68s -- --keys 8000000 --stores 6 --time-scale 20 --fill none --warmup 6s --clients 12
```

Each cell has the median of a phase's p99s in ms, one for each second, and in brackets the seconds that the chore took. No command was given up, and no answer was wrong.

| | Before | After |
|---|---|---|
| Calm | 6.8; 5.6; 4.9 | 5.8; 5.2; 4.9 |
| `verify` | 23; 8.4; 9.0 [1.0 to 1.1] | 6.2; 5.2; 5.0 [4.3 to 6.0] |
| Backup | 15; 9.3; 8.3 [2.2 to 2.9] | 8.6; 7.1; 7.7 [2.0 to 2.4] |
| Export | 11; 9.0; 8.4 [12 to 14] | 8.4; 7.3; 7.5 [11 to 12] |
| Import | 85; 163; 175 [0.7 to 1.0] | 7.6; 7.0; 10.9 [2.5 to 3.9] |
| One node down | 10; 9.5; 8.9 | 5.6; 6.3; 5.2 |
| Its rebuild | 7.8; 8.5; 7.0 [8.3 to 9.0] | 7.4; 7.2; 6.6 [8.6 to 10] |

**The import's row flatters the change.** Both builds had one second of 85 to 163 ms as the export ended, and the old import was short enough to lie within that second.
We put it down to the export's one sync of its whole file, on the nodes' disk. An export now syncs as it goes.

The export's own cost was 1.4 to 1.5 times the calm p99, and the backup's 1.4 to 1.6, against a goal of 1.5. A range's writes wait while a page of 10,000 rows is read, so a node with callers
now ends a page at 2,500. **Neither that nor the export's syncing has been measured.** Nor has any chore beside ranges of full size, or a move to a new node under load.
