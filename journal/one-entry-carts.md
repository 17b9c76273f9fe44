# A cart within one range is one entry, and a split stores the lines of those that it parts

**State: the protocol and its model are in `internal/statemachine/carts/local.go`. No node uses them yet. [A patch](patches/one-entry-carts.patch) has nodes use them, and
[is not finished](#what-the-patch-lacks).**

## The problem

At full size, 1b15e70e holds 5,000 carts a second. A cart of 3.5 lines takes 12.6 Raft writes, and every replica stores each line twice. A prototype,
on 20 million rows, showed which half matters:

| Build | Carts a second held |
|---|--:|
| 1b15e70e | 7,500 to 11,250 |
| Local lines are applied in the record's entry, and stored as before | 11,250 |
| That, and each store is one range | 15,000 |
| That, and no line is stored | 22,500 to 30,000 |

So the line must not be stored at all. But the last build is wrong once its range splits, since a key that leaves takes pinned units that no line explains.

A row therefore counts in `Embedded` those of its pinned units that only a record explains. *Adopting* moves units from that count to a stored line, and changes no answer.

## What a split could do

None of these was timed.

| Option | Why not, or why |
|---|---|
| The split copies the records to both halves | Two records could then decide for one cart. |
| The split does nothing. A record that finds a key gone has its keys adopt their lines | We chose this first, and modelled it. It fails after a recovery; see below. It stays for a restore, which divides ranges at boundaries that a merge has since removed. |
| Two phases: convert the carts in batches, and split only when that is done | The split then depends on a task that must survive failovers, and needs an abort. |
| **The split's entry converts whatever carts it would part** | **Chosen**, and in the patch. A range's own records then explain all its embedded units, so listing and checking them is local. A store has up to 400,000 open carts, so earlier entries should convert most of them. That is only a saving, and needs no abort. |

## Wrong guesses

- **We thought that a split which does nothing was the simplest.** It is, until `larch recover` takes two halves from different times. One half's rows then have embedded units of carts that
  the other half has never heard of, or has ended. Nothing names those rows, so freeing them takes a scan of every row, and `verify` could not tell them from a split that is under way.
  A record could also adopt another cart's units in place of those that it had sold.
- **We hoped that an ordinary write could adopt its line on the way**, so that the sale of a parted cart would take one step. But a key cannot tell a line that
  was never stored from one that was emptied and forgotten. A late copy of that write would take another cart's embedded units. So adoption is a step of its own.
- **We let a release cut in on that step**, as it may on others. It then frees a line that does not exist yet, and the units stay pinned for ever (mutant `cart-ends-while-adopting`).
- **We kept the time of an embedded sale when an ended record got lines.** A key has no memory of such a sale, so a mend made it again (`cart-mend-repeats-embedded-sale`).
- **We let a record's step be earlier than its change in the history.** A restore to a wall time could then keep a distant line without its record. The patch gives the step, the record and its
  local rows one logical time.

## One set of rules

A local line takes the same `Write` as a distant one, through `Shelf.Take`. `Local` only delivers it, and gives the shelf the line that the record implies.
A change is first tried on copies of its local shelves. If one refuses, nothing is kept and nothing is sent, so a refused cart never holds anything, and a
cart that is named beside a customer's allowance touches no stock once that is spent. If all agree, only the distant lines are left to the driver.

## The model

`TestEveryStateIsSafeAndCanBeFinished` visits every state of 18 small instances, the largest with 132,469 states. Ranges split and merge at any moment, between lost,
repeated and late messages, full disks, moving floors, backups, mends and reused names. Eight new mutants break the rules above, and the model catches each.

The model does not lose writes across a split.

## What the patch gains by itself

Three nodes had four cores each on a 32-core AMD EPYC VM, with 20 million rows. Each of 23 stores was one range that never split, in both builds, which took turns three times:

```sh
larch bench --local --profile larchmont --keys 20000000 --split-stores --warmup 8s --duration 15s --rate RATES \
  --node-flag=--split-size=8GiB --node-flag=--tune --node-flag=split-rate=0
```

Each cell has the p99 of reserves in ms, and the CPU µs a cart on all nodes. Bold trials did not hold. None of 133 million answers was wrong.

| Build | Carts/s | Run 1, on a busy host | Run 2 | Run 3 |
|---|--:|--:|--:|--:|
| Without | 5,000 | **469**; 1,352 | 9.3; 1,222 | 9.9; 1,364 |
| | 7,500 | **393**; 1,127 | **148**; 1,008 | 15.4; 998 |
| | 10,000 | **52**; 1,001 | **338**; 874 | **125**; 895 |
| With | 7,500 | 11.5; 728 | **87**; 741 | 6.3; 749 |
| | 15,000 | 15.4; 482 | 8.9; 463 | 11.4; 484 |
| | 22,500 | **1,360**; 505 | **129**; 391 | 12.5; 389 |

The first trial at 22,500 made only 18,951 carts a second, while it was being profiled, and 664,453 of its answers showed a late expiry. In that profile, look-ups in saved runs took 27% of a node's CPU,
merging runs 17%, executing 15% and checksums 7%. Both builds have stalls of about 100 ms in writes alone, with half of the cores idle. We have not found their cause, and it decides most misses.

Without a range for each store, a cart's name sorts apart from its keys, so few carts are local and the patch gains little.

## What the patch lacks

It passed 1,000 simulated seeds, whose check of every cut now compares `Row.Embedded` with the records. The unit tests of the state machine and the scenarios pass, two of those with changed output.
The tests on real processes have not been run, and nobody else has reviewed it.

| Part | What is left |
|---|---|
| Splits | Convert a large range's carts in earlier entries, with a boundary and a cursor in its `Meta`. The split's own scan stalls the range. |
| A survivor that has missed a split | The patch ends the carts that its pieces would part, as lost, and no test covers that. But a cart that began and sold after the survivor's state, and before the split, leaves its keys no memory. Its rerun sells again. Only the other half's history names it, so `recover` must read that. |
| A survivor that has missed the keys' half of such a sale | The sale is neither made again nor listed. It is lost just if it is later than the key's gap. |
| A recovery that applies a log beyond a merge | It leaves the right half's keys out, so a cart across both is applied otherwise than it was. The left half must then count as having lost writes. |
| `verify` | It skips embedded lines. A checksum's scan could compare `Row.Embedded` with the records. A restore must first wait for its parted carts to be adopted. |
| Names | Carts and single holds become separate namespaces, and `STOCK.STATUS` no longer shows a line. An export tells their events apart only by name. |
| Other carts | Lines in one other range still take a write each. |
| The driver | It is told of every write, though most carts are settled and not due soon. It paces expiries by the carts that callers wait for, and now none waits. |
| Storage | A record still encodes `Want`, `Sell`, `Owed`, its asker and its keys' shared prefix. Scouts lack the second pass of the look-ahead. |
