# Sourcing is a change that takes several steps

## The problem

To ship from the first of ten stores that has a product, a caller read, reserved and retried: 186 reserves for 50 orders. Nothing could keep the last two units for the shelf.

## The choice

A step's write can say "hold as much of this as leaves so many available". A key that gives less holds what it gave, and remembers that answer as it would a refusal.
The record's note then turns that line to its next key. Everything else is the ordinary change: one step at a time, a release cuts in, and a refusal sends back the lines that grew.

| Option | Why not |
|---|---|
| Ask all of a line's keys at once, and give back the excess | It takes one round for any number of keys. But each order would hold ten units for a moment, so 50 orders on 50 units would refuse each other. |
| Read the keys, and then reserve | It is what callers did. It cannot keep safety stock, and a crowd all reads the same first key. |
| A write that says how much to add | A repeated copy would take twice. The write says what the line holds at most, and its time makes a copy harmless. |

A line that its first key fills costs what a reserve does, since a step in which every key says yes is foregone. A line that needs `n` distant keys takes `n` steps.
Local keys are all asked within one entry.

Whether a cart is embedded must be known before its first step, but sourcing may never reach a distant key. So the range first works out from the rows whether it will.
Converting in the middle of a change would have been a second way to adopt lines.

**Units that the cart holds are not taken anew.** So `KEEP` never makes a cart give up what it has, and sourcing the same lines again cannot fail.

## How it was checked

The model has five instances with sourcing, among them splits, merges, floors, full disks and backups, and its replies carry quantities. Another test draws 900 commands
over ranges that split at random, and compares each allocation with a direct reading of the manual.

An ending used to free only the lines that were owed or held. A key that had given a part in an earlier step is neither (mutant `ending-forgets-a-key-that-gave-a-part`).

In the simulator and in `larch chaos`, half of a cart's changes are sourced. The check of histories enumerates every allocation that a command of unknown outcome may have got,
and judges each answer against the least and the most that its keys can have had to give. Fourteen doctored answers show that it can fail.
So do four mutants that we put into the simulator, three of sourcing and one of the listing: the first seed that was tried caught each. Seeds that begin in format 10 send no sourcing.

Those seeds found no fault in the protocol, and two beside it:

- **A new range refused sourcing with `ERR`, and told its caller to finalize the upgrade.** The right half of a split passes for format 9 until it has read its state. It took one seed in 300.
  We tried to show it on real nodes, with 32 callers through 40 splits, three times, and could not. So its test is a unit test. An import of a negative count had the same fault.
- **The simulator's check of a restore was wrong.** It took a line that is not owed to hold what the version in force does. A key that a plan has left behind holds what it gave.

## The interfaces

| Question | Answer |
|---|---|
| How does a Go caller say `MIN 0`? | `Min` is a pointer. With a plain number, a line that left it out would accept no units at all. |
| What does the command line take? | The Redis port's words, through the same parser. Any separator would also be a legal byte of a key. |
| What names a short line? | Its first key, in the Go client and the packages. No key is in two lines, so that is unambiguous. |

## What it costs

These figures are from a busy machine, whose load was 65 to 90 on 32 cores, so only their ratios mean much. Three nodes and the callers shared four cores. Ten stores had a range each, with keys of
22 bytes, and every cart was named in the first. Callers were in a closed loop, each command made a new cart, and CPU is that of all three nodes, from `/proc`.

The first key of each line had enough. With 256 callers by the Go client, each build ran three times in turn, and each run had three rounds of 30,000 commands:

| CPU µs a command: median (least to most) of nine | At first | Now |
|---|--:|--:|
| `CART.RESERVE`, 4 lines | 53 (43 to 61) | 53 (41 to 59) |
| `CART.SOURCE`, 4 lines of one key | 60 (57 to 68) | 60 (47 to 72) |
| `CART.SOURCE`, 4 lines of ten keys | 116 (102 to 171) | 97 (81 to 125) |

**We expected keys that are never asked to be free.** They cost 1.5 µs each. Every hop put them all in a map to find a repeat (9% of the profile, now 4%), and every replica grew the plan from nothing (12%, now 3%).
They now cost about 1 µs. No one function has much of that: the entry has 1 KB in place of 0.1, and is checked, sent, synced and decoded. To do better, the leader would have to drop keys from the entry before it knows the stock.

| Median ms, and CPU µs, in the middle run of three | Go client | gRPC | Redis | Command line | Python | TypeScript |
|---|--:|--:|--:|--:|--:|--:|
| Reserve 4 lines, 48 callers | 1.9; 87 | 2.8; 107 | 3.1; 157 | 42 | 1.5 | 1.3 |
| Source 4 lines of ten keys | 3.2; 142 | 4.8; 218 | 5.4; 225 | 43 | 1.5 | 1.5 |
| Reserve 256 lines, 8 callers | 5.6; 1,950 | 6.8; 2,000 | 7.4; 2,050 | 40 | 2.6 | 3.0 |
| Source 256 lines of one key | 8.0; 2,500 | 10.8; 2,900 | 8.3; 2,700 | 50 | 5.2 | 3.9 |

The last three columns had one caller, and the packages one run. The command line's time is mostly that of starting a process.

A line that only its last key fills took, for one caller by the three APIs, 3 to 7 ms for 256 keys in the cart's range, 13 to 34 ms for ten stores, and 340 to 810 ms for 256 distant keys.
That was 1 to 3 ms for each distant key, since each was a step. With 60 ms between regions, ten keys took 2.2 s, and twenty outlasted the call.

## Passing over empty keys

The promise is only that a key which is passed over had nothing to give at some moment of the call. A read shows that as well as a write does, and takes nothing however late it comes.
So once a line has been short, the driver reads all its later keys beside the next step, and that step's note names those that were empty.

| Option | Why not |
|---|---|
| Read them beside the first step | A line that its first key fills would cost a read for each spare key. |
| Read them after a shortfall, and wait for the answers | The second key, which is the likeliest, would cost one more round. A range that is down would hold up a cart that never needs it. |
| Ask several keys at once, by what the reads have shown | It would also speed up a line that takes a little from many. But a crowd would all read the same counts, and be short together. |

A record in doubt passes over nothing. We first overlooked that: a cart that is run again after a recovery would find empty the very key that it had sold, never learn of that sale, and sell from the next.

An independent review timed a line that only its last key fills, in six calls each on crowded cores. The slowest cell is one call.

| Keys | In one room, ms: before | After | With 60 ms between regions: before | After |
|--:|--:|--:|--:|--:|
| 10 | 4 to 22 | 2 to 5 | 1,990 | 625 to 833 |
| 20 | 8 to 21 | 2 to 5 | 4,000 | 616 to 633 |
| 256 | 102 to 197 | 3 to 6 | 49,500 | 623 to 829 |
