# A cart's history takes 393 bytes, and two fifths of those are random names

## The problem

A cart took 497 bytes of history on each replica in `BenchmarkHistoryOfCarts`, and 543 in a 40-minute run at 18,000 carts a second, where tokens and clocks are less regular.
At 30,000 a second, three nodes that share a disk of 79 GB cannot keep their window. In that run's profile the history was also about 9% of a node's CPU.
We aimed at half the bytes, for no more CPU. **We took off a fifth.**

## Where the bytes went

In one file of that run, a change of a line took 36 bytes, and one of a record 95. Three things were waste:

- A line's change had a bit for each of its 33 bytes, though only a few of them ever vary.
- A record of over 128 bytes was stored in full. A shorter one seldom found a template of its length. Its name took eight bits a character.
- A sale repeated the keys of the extension that lay just before it.

## What was built

1. **Siblings.** A record gives its next product as the difference of two numbers. A line takes 8 bytes where it took 11, in the trees of carts and ids too.
2. **New forms of a change and of a page's pair**, for format 11. What varies comes last in a change, and a *terse* pair has bits only for that end. A record has a *preface*:
   only its first 64 bytes use a template, its name is packed, and its end may echo the record before.
3. **A short row** for a key that only embedded lines hold. That was made for the tree of rows, and each line's change has a row.

Each build took one store through 900 s, once, on one core of a busy Xeon VM. The bytes do not depend on the machine. Times are for packing, saving, merging and flushing.

| Build | Bytes kept | Bytes written | µs a cart | One key's history, ms |
|---|--:|--:|--:|--:|
| None | 497 | 1,000 | 10.3 | 2.7 |
| Only 1 | 484 | 974 | 10.3 | 2.9 |
| Only 3 | 480 | 963 | 10.2 | 2.6 |
| 1 and 2 | 411 | 827 | 11.0 | 4.1 |
| All | 393 | 792 | 10.4 | 3.1 |

The times differ by less than that machine's noise. A page has more changes now, so a seek reads more of them.

## What is left

This is seven seconds of the benchmark's changes, packed as one run, with all three.

| Change | For each cart | Bytes each | Bytes a cart | Of which names |
|---|--:|--:|--:|--:|
| A line's reserve, sale or release | 6.9 | 29 | 200 | 118 |
| The record's reserve or extension | 1.7 | 79 | 133 | 26 |
| Its sale, after an extension | 0.7 | 33 | 23 | 0 |
| Its release | 0.3 | 38 | 11 | 4 |
| Another write | 0.9 | 34 | 31 | 15 |

Each line's event must name its cart, and lies among the changes of its product, far from any other of that cart. Besides the name it has about 3 bytes of key, 3 of time,
3 of counts and 3 of framing. A record has a digest of 8 random bytes, and an open one also its request's token, of 12.

## What was not built

The savings are estimates, from the table above.

| Option | Saves | Why not |
|---|--:|---|
| A table of names and times in each file, to which lines and records refer | 115 | It would leave about 280, which is still over half. Each change that is read needs a second read at a random place. A checksum or a snapshot reads a range's 600 files at once, and their tables, 300 MB, do not fit in memory. Both would have to go file by file. |
| A line has the first characters of the name, and a reader finds the record's change at the same time | 90 | Each event of a feed then costs a seek and half a page, about 6 µs. A split may put the record in another range. |
| Leave the token out of a record's change | 22 | A restore would no longer give the very pairs that the range had, which is what its tests compare. |
| An extension stores only its deadline | 15 | The sale after it must then carry the keys. And a change would no longer stand alone. |
| Changes in order of time, sorted when they are read | 200 | See [the earlier page](history-written-once.md#why-not-in-order-of-time). It remains the only design that halves the bytes, and the only one that would save most of the CPU. |

Even 235 bytes would be 51 GB for three replicas of 40 minutes at 30,000 carts a second, beside about 45 GB of rows and names. No packing makes that fit in 79.

## Giving the space back

A split used to rewrite each half's history as one run, in order of key. Every file then had changes of every age, and none could go until the newest was trimmed.
Now a history of more than one file is rewritten by a pass, file by file, so the files stay in order of time.

A snapshot still comes in order of key. When half of such a run has been trimmed, and that is a quarter of the tree, a pass rewrites the files that have trimmed changes.
So it takes at most about half as much again as it should.

## What we got wrong

- We expected the lines' changes to be most of the waste. The records' were: they took half of the bytes, in three changes of eleven.
- The benchmark flatters the history by a tenth, since its tokens are alike and its clocks do not jitter.
