# A page packs an id at six bits a character, and a change as its difference from the last of its shape

## The problem

At 750,000 commands a second, the shop's forty minutes make 450 million writes, and its three nodes share about 70 GB.
Short trials show none of this, so we first wrote `BenchmarkFortyMinutes` in `statedb`. It takes four ranges through all of
their 3.6 million writes, with the real state machine. A write left 76 bytes of history and 26 of ids on each replica:
34 and 12 GB a node. The documents' 64 bytes for an event had been measured with ids of 12 bytes, and the Go client's have 22.

Those 22 characters are 16 random bytes, which nothing can shrink. About 54% of writes bring a new id.

## What was built

| Bytes kept, for each write | History | Ids | A save, as it is sent to a follower |
|---|--:|--:|--:|
| Before | 75.7 | 26.3 | 143 |
| Two new forms of pairs, `named` and `dated` | 33.0 | 21.6 | 90 |
| [Fewer merges](wider-merges.md), so smaller runs and more superseded records | 35.8 | 22.2 | 90 |
| A short form for the outcomes of ordinary adds and reserves | 35.3 | 21.3 | 86 |

An id thus takes 39 bytes where it took 49, counting its filter, its hold's entry among the expiries, and records that a merge has yet to drop.

**A named pair** has a header of four bytes, the changed digits of the key two to a byte, and the id at six bits a character. The name is packed in
the page and not in the tree, so old and new ids sort together and a look-up asks once. A header of three bytes was possible if a page remembered
where its keys end. We gave that byte up, so that a search can step over a pair without any state.

**A dated pair** writes a change's id once for neighbours that share it, as a hold's extension and sale do. The rest of a change has one of a few
shapes. The page keeps the last of each shape, and writes a bit for each byte and then the bytes that differ. It knows nothing of rows or holds.

## What was not built

These sizes are estimates, from counting the bytes of typical changes.

| For the history | Bytes | Why not |
|---|--:|---|
| Leave out of each change whatever it says twice | 44 | Each change must still stand alone, with its wall clock and its outcome. |
| Predict a change's pairs from its kind and quantity | 33 | It is a second copy of the rules of stock, for no more than the templates gain. |
| A general compressor over blocks | 42 | It cannot shrink the ids below six bits either, and every replica would run it. |
| Refer to the id's record in place of the id | 25 | The id window may be shorter than the history's. |

## The shared disk

By the benchmark, a node ends the run with 7.1 GB of rows, 9.6 of ids and 0.5 of carts, and would like 16 of history. With journals and logs,
three nodes need about 60 GB before any history. So the history cannot be kept whole there, however it is packed, and must give way.

We expected to change that rule, since each node takes a quarter of the spare space as if it were alone. But each also counts the others' histories as
data that must stay, so three settle at a sixth each. A model of that is now a test. It has not been seen on real nodes.

## What we got wrong

- We expected smaller pairs, and a merge that compares eight bytes as one number, to save CPU by themselves. Together they saved 2%: packing took what
  the comparisons gave. The CPU came from merging less often.
- We expected the short outcome to save 3.5 bytes an id. It saved 1.8.
- Entries of disk format 8 must still write the long outcome. Replicas had applied those to different points, and their checksums would differ for good.
