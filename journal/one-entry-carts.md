# A cart within one range is one entry, and a split stores the lines of those that it parts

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
| **The split's entry converts whatever carts it would part** | **Chosen.** A range's own records then explain all its embedded units, so listing and checking them is local. A store has up to 400,000 open carts, so [earlier entries convert them](#a-split-in-small-entries). That is only a saving, and needs no abort. |

## Wrong guesses

- **We thought that a split which does nothing was the simplest.** It is, until `larch recover` takes two halves from different times. One half's rows then have embedded units of carts that
  the other half has never heard of, or has ended. Nothing names those rows, so freeing them takes a scan of every row, and `verify` could not tell them from a split that is under way.
  A record could also adopt another cart's units in place of those that it had sold.
- **We hoped that an ordinary write could adopt its line on the way**, so that the sale of a parted cart would take one step. But a key cannot tell a line that
  was never stored from one that was emptied and forgotten. A late copy of that write would take another cart's embedded units. So adoption is a step of its own.
- **We let a release cut in on that step**, as it may on others. It then frees a line that does not exist yet, and the units stay pinned for ever (mutant `cart-ends-while-adopting`).
- **We kept the time of an embedded sale when an ended record got lines.** A key has no memory of such a sale, so a mend made it again (`cart-mend-repeats-embedded-sale`).
- **We let a record's step be earlier than its change in the history.** A restore to a wall time could then keep a distant line without its record. We now give the step, the record and its
  local rows one logical time.

## One set of rules

A local line takes the same `Write` as a distant one, through `Shelf.Take`. `Local` only delivers it, and gives the shelf the line that the record implies.
A change is first tried on copies of its local shelves. If one refuses, nothing is kept and nothing is sent, so a refused cart never holds anything, and a
cart that is named beside a customer's allowance touches no stock once that is spent. If all agree, only the distant lines are left to the driver.

## The model

`TestEveryStateIsSafeAndCanBeFinished` visits every state of 23 small instances. Ranges split and merge at any moment, between lost,
repeated and late messages, full disks, moving floors, backups, mends and reused names. Eight new mutants break the rules above, and the model catches each.

The model does not lose writes across a split. The scenario `recover-across-a-split` does.

## What one entry gains by itself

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
merging runs 17%, executing 15% and checksums 7%. Both builds have stalls of about 100 ms in writes alone, with half of the cores idle. They decide most misses, and [are the log's syncs waiting behind bulk writes](stalls.md).

Without a range for each store, a cart's name sorts apart from its keys, so few carts are local and one entry gains little.

## A split in small entries

Nearly all of a store's carts straddle any boundary inside it, since their names sort together. At about 20 µs each, 400,000 would stop the range for 8 s (an estimate).
So the leader proposes `PrepareSplit` entries, one at a time, of up to 512 lines each. The range's `Meta` has the boundary and a cursor, and from the first such entry
no cart is embedded across that boundary. The split's entry does whatever is left, so nothing depends on the leader's finishing.

| Question | Answer |
|---|---|
| Why not let the split itself say "not yet"? | Recovery foresees a range's descriptors from its log alone. A split must not depend on the state. |
| How does a range know that a split was given up? | It cannot. The boundary lapses 10 s after the last step. A new term would show a lost leader, but not a refused proposal. |
| What does a step count? | Only pairs that every replica has. Forgotten pairs linger on some, and a limit that counted them would end the step at different places. |

## A recovery across a split

An embedded sale leaves its keys no memory. Suppose that a survivor has missed both the sale and a later split, and that the other half has lost nothing. If the record is
in the lost half, a rerun of the cart sells the other half's keys again. If a key is, its part of the sale is never made.

| Option | Why not, or why |
|---|---|
| `larch recover` reads the other half's history | A rerun can come before it has. The history is an hour long, and can be off. |
| A key reads its history when a record in doubt writes to it | It has the same limits, and is a search of the history for each line of each new cart, for a day. |
| The recovered half refuses unknown carts | That closes a store for a day. |
| A split waits until every member has the log | No range with a dead member could split. |
| A split has the keys list earlier sales, but stops after 256 steps once every member has the first `PrepareSplit` | We chose this first. It [sold a key twice](bugs/former-member-forgets-embedded-sale.md) after a recovery from a former member, an old folder or nothing. |
| **A split has the keys list every sale of the id window** | **Chosen.** It is exact. A store can have 20 million, which is minutes of work and gigabytes. But carts never split a store for load, so no such split is urgent, and all but its first steps are a chore. |

The survivor's own pieces must list their recent sales too, or the mend would take those for lost and make them again. A part sale is always listed at once, since a record does not keep its keys.
A cart that was open on the survivor is ended as lost. We first meant to let it ask its keys like any other, but its check would run while they were still local, and pass.

## A recovery beyond a merge

Entries can be committed together with a merge, and answered, while no follower has heard of that. A recovery then gives up the merge, and applies them to the left range alone.
A cart across the old boundary would be embedded on the leader, and distant in the replay, with other answers. Calling that a loss would drop writes that a majority has, and holding
writes back would need a new leader to read its log first. So an entry says whether its leader had applied the last change of the descriptor, and until one has, the old boundary is a *seam* that no cart is local across.

## The other changes

| Change | Why |
|---|---|
| A record is packed: keys by their shared prefixes, a product's digits in binary, and no zero fields | A cart of four lines went from 225 bytes to 76. Each record is stored twice more in the history. |
| The driver hears nothing of a cart that is settled in its entry and is not due soon | It decoded every record, and woke for every entry. |
| One command carries a step's writes to one range | The range takes them up to its last key, and the rest are sent again. So a stale map costs nothing but a second command. |
| A cart's first sale does not look up earlier ones | With a day's names that look-up can read the disk. It is still made if either range has a gap. |
| Expiries are paced by their lateness | The old pace grew only while answers took under 15 ms, or callers waited for the driver. Neither holds under load or at a distance, so expiries starved. |

## What an independent review found

- **A cart that was named like one of its keys made replicas differ.** The record and the row were two changes of one key at one logical time, and the history kept either. They are now one change, and an assertion checks every change.
- **An export showed half a cart.** It took a line back to its moment by events, and an adoption has none. It now reads the changes, which also tell a line from a single hold of the same name.
- **A mend held units for ever**, if it was the first write to a record after a recovery. The record's check had loaded the lines as embedded before the mend stored them. `verify` passed, and now compares each row's embedded units with the records.
- **`STOCK.HOLDS` crashed the node that was asked**, just after a restore across a merge. The listing said "not now" with no result, and the host finished it as done. We had tested the listing and the host apart.
- **`larch split` gave up after 15 s** on 600,000 open carts, while the range went on readying them.

It compared clients' answers with a ledger through splits, merges, kills, restores, recoveries and an upgrade. 100,000 carts that fell due together were gone 1.6 to 2.0 s later, on busy cores.
It did not try gRPC, or a recovery amid a split's preparation.

We found two more while writing tests. A record that a recovery ended as lost was stored without that flag, since only a doubt carried it. And a restore from a base of format 10 gave a
range of that format embedded records, on which the next command would have stopped the node.
