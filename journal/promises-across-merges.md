# The promises, checked across merges and upgrades

Merges, rolling upgrades, changes of replicas, joint consensus and saves in segments were new. An independent review added them to
[the recorder](../audit/promises), from the manual alone. Merges now run beside every fault. Of seventeen load runs, one failed, on a starved machine.
The table leaves out that one, and a last attempt to starve a run, which passed.

| Commit | Runs | Faults | Answers in the history | Additions to tallies | Writes to hot keys | Merges: asked for, automatic | Saves installed |
|---|--:|--:|--:|--:|--:|--:|--:|
| `b0c0039b` | 2 | 10 | 1,513,396 | 2,992,941 | 11,140,798 | 554, 62 | 358,878 |
| `3e319ba2` | 3 | 25 | 2,185,299 | 2,237,321 | 6,181,500 | 738, 17 | 190,769 |
| `8f018b57` | 5 | 46 | 3,492,851 | 4,882,930 | 9,551,845 | 1,017, 40 | 149,721 |
| `8c34d8b9` | 5 | 28 | 2,477,655 | 3,435,581 | 15,762,000 | 900, 18 | 135,559 |

They met 67 of the 68 kinds of fault, and were whole within 27 s of each. The 51 trials that were run all passed, thirteen of them on the last commit.
Most kept their data on tmpfs, where a sync costs nothing. Power cuts used ext4, and one load run of the last commit used the disk.

## The run that failed

It ran `b0c0039b` at a load average of 186, where a read took up to 3 s with no node harmed. It broke P42 (552 late answers), P21 (ten late
expiries), P40 (85 s to be whole), and P10 and P29: seven tallies were wrong. Only tallies that take `INCR` through go-redis count for P29, so all seven
were such, and the two that the report showed were too high. That library repeats a pipeline that times out, which is the likely cause, but is not proven.
The same binary and seed passed on quiet cores. Three attempts to starve a run again, down to one core, broke nothing.
The recorder now says when go-redis has waited that long. No judge was changed.
[A later review](review-before-release.md#the-seven-wrong-tallies) reproduced the symptom, and counted the library's resends at a proxy.

## Wrong guesses

- We expected merges beside kills and reboots to test the merging of clocks. But the mutant `merge-takes-faster-clock` passed: on three nodes,
  all ranges lose about the same time. The trial `holds-across-merges` takes the majority from only some ranges, and caught it at once.
- We expected any death among merges to meet a frozen range. `frozen-range-never-thaws` lasted for several rounds of `deaths-among-merges`
  before it was caught, even once a link was cut first to prolong the freezes.

## Not traced, and not covered

Under load and merges, the calm's `larch verify` and scan together took up to 35 s, where they mostly take two. Verify always passed.
No automatic merge was seen at the default two minutes; all those above came with `--tune merge-after=3s`.
The fault `reboot-after-empty-disk` and the trial `long-absences` were not run.
