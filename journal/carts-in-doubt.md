# A cart that may have lost writes asks its keys, and ends with one error

## The problem

`larch recover` can set a cart's record back while its keys keep the sale. The caller then repeats its commit, or the record expires, and the record must neither sell again nor say
that nothing was sold.

Format 10 tried to give the repeat exactly the right effect. Each key listed its sales under the caller's versions and digests, and worked out from each write what the record
would have written had it lost nothing. That took nine fields in four structures, and three reviews each found another history that it got wrong:

- after the id window a key had forgotten a lost part sale, and the commit sold it again;
- a rerun was granted a reserve that had been refused, and its next sale got `MISMATCH`;
- a rerun could be `INSUFFICIENT` for units that it had itself sold;
- the retry of a sale that every range had lost barred its version with `NOHOLD`.

It also cost every sale about 25 bytes on each key, for a day, whether or not there was ever a recovery.

## The choice

The record does not work out what it has lost. It finds out *whether* it has lost anything that a key has seen, and then gives up.

1. A record whose range has a gap after its last step is *in doubt*. Its first step writes to every line, and nothing cuts in on that step.
2. A key says `Lost` if it remembers a sale from after the gap that this record did not make. It says so too if the line holds less than the record counts on, and has been written since.
3. Keys that the cart adds later are asked the first question, by the write that adds them.
4. A lost cart frees its lines and answers `STALE`. `larch recover` lists it.

A key now remembers only the time of each sale, and one number: 10 bytes for the usual single sale.

## What was weighed

| Option | Why not |
|---|---|
| End every cart that was open in a range at risk | It is the simplest rule. But a store's range has hundreds of thousands of open carts, and orders that are held for weeks. Nearly all have lost nothing, and a list of them all tells a person nothing. |
| Tell the record's own later sales from lost ones by time | Logical time follows a hint, and after a recovery it can be behind the lost writes. A label is exact, so each sale carries the generation of the recovery. |
| Have the record keep the keys that it has checked | It grows with every version. |
| Have `larch recover` read the history, and store no trace | The history is an hour long and can be off, and a repeat can come before the tool has read it. |
| Keep only the last sale's time | A key that has lost one part sale can take the next before it is mended, and must still make the first. So it keeps a list, which nearly always has one entry. |
| A new error word | `STALE` already means "it may have been applied; do not retry", to every client. The text says why. Inside Larch it is a code and not the status, since a router turns a young `Stale` into `TRYAGAIN`. |

## How it was checked

The test sets the record and one key back to every earlier moment, after every command of every history of up to four. The caller then repeats everything, with the mend before or after.
Of 472,950 such runs, 279,276 ended exactly as if nothing had been lost, and 193,674 with the error. In none did a key sell more than the history does, or less than it had.
Those proportions say nothing of practice, where a recovery loses the last moments of few carts.

## What we got wrong

- We first let a gap stop counting after the id window, as format 10 does, and relied on the leader's survey to reach every record before then. A test with a long outage sold twice.
  A record that was open before a gap is now checked however late it is first read, so a range keeps its gaps.
- We meant to let an expiry cut in on the check. Its write frees the line, which destroys the second kind of evidence.
- Format 10 notes a gap in every range that a recovery founds, even one that lost nothing. That was harmless while doubt only added inference. Now it would end carts, so format 11 notes none there.
  We overlooked the gaps that such a recovery had left before a finalize, which seed 91001865 found. A range that has never lost a write now drops its gaps as it switches.

An independent review on real processes then found five more, which that exhaustive test could not, since its caller repeats everything and it has one recovery:

- **A caller repeats only its last command.** A reserve of version 2 was lost from record and keys alike. The part sale of version 3 was accepted on version 1's lines, and the commit
  sold 57 units in place of 2. Versions may skip numbers, so refusing every skip would fail sound carts for a day. Only a cart that was open at the gap is refused, until a reserve is granted.
- **A mend sold on top of a stock-take**, which had allowed for the goods already. The mend now sends each sale as a copy that is marked late, and a key whose history has a recount since
  its gap only lists that sale. Comparing the sale's time with the recount's would not do, since the two ranges' clocks are unrelated after a recovery. With the history off the sale is still made,
  which hides units but sells none that are not there.
- **A second recovery, and a finalize after a recovery, took the cart's own sales for lost ones**, and ended sound carts. We had kept the earliest time with the latest label. A doubt now keeps both
  pairs, and a record from format 10 knows its own sales by their times. After a third recovery some own sales are still taken for lost, which ends the cart with the error.
- **A mend that came after 15 minutes found nothing**, and a half sale stayed unnamed. That time was the holding of the floor. A key's list of sales says the same for as long as the gap counts,
  so it now decides for the whole id window. Holding the floor until a mend reports that it is done would have needed a new command, and would bar merges for ever if nobody ran it.

## What stays

[A later review](forks-and-the-mend.md) found that a log can also fork, and moved the mend into the cluster.

- Until an upgrade is finalized, ranges apply format 10, with its bugs. The code is in `carts/format10.go`.
- If the record and one key have both lost a sale, nobody knows of that key. The cart is listed, and a person makes up the rest.
- A cart whose lines all lie in its record's range is set back whole. Once such carts store no lines, one case needs thought: a survivor from before a split, whose other half has kept the sale.
