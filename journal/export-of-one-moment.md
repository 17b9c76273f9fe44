# An export takes each range back to one logical time, and a node settles the carts

## The problem

An export was a plain scan. Beside 200 transfers a second towards higher keys, an independent review found three exports in a row 46 to 78 units too high.
It had to become exact, and still stream in bounded memory, work with a read token that has a prefix, and cost under a tenth more on a quiet cluster.

## The decision

1. A node chooses a logical time, and finds the records that then owed their lines a write (package `cut`). It does so as a backup would: a list of the
   unsettled records, and the history up to that time.
2. It asks each owed line what it holds now, and takes that back by the key's events. The record's decision then gives a small correction for each key.
   The reader gets only those corrections, and only for its own keys.
3. The reader scans with `ScanAt`. A range reads its rows as usual, and replaces each that has a later event by what that event found.

## What else we considered

None of these was built, so they have no figures.

| Option | Why it lost |
|---|---|
| Scan, and then roll forward by the feed, as a restore does | Nothing can be written until the scan has ended, so the whole export lies in a temporary file. Every idle range needs two entries, not one. |
| Pin a view of each range | Views would pin files for a slow reader, and be lost in a failover. They would still show half of a transfer. |
| Settle from the reader's own events | A credit that has yet to be made has no event, so half of a transfer looks like a whole one. |
| Leave out a sale that some line has yet to make | The credited units may have been sold on already, which would show as a shortfall that never was. |
| Count every command that had begun | A debit can be granted from a delivery that comes after the moment, with the same result. |
| Ask the record of every line | A hundred thousand open carts would cost a quiet export more than its scan. |
| Find a record's earlier state in the history, without listing records first | A missing change could mean a cart that was long settled, or one that was stuck for longer than the history. |

## Wrong guesses

- We meant to drop every change that its record had yet to decide. But a reserve's caller is told `OK` before the note reaches the record, so a confirmed
  hold could have been missing. A change that only adds units therefore stays if all its lines had granted it.
- We asked that only of the lines in the span, and we took every expiry to have its event at once. [Both gave wrong holds](bugs/export-misdates-holds.md).
- We expected an event to say all that a key held before it. It cannot tell a count of zero from no record, so a key that was created during an export
  would have shown as zero. From format 11 a change has one bit for that.
- We first swept every range for records, which makes one store's export wake the whole cluster. A cut now sweeps its own span, and starts again over all
  keys only if it meets a line whose cart is named outside, or an undecided reserve that has a line outside.
- We kept `on_hand` at zero or more, as it had been while imports refused negative counts. An independent review exported and imported a shop's file, and 28 keys lost what they owed.

## What it costs

Three nodes of `larch dev` and the client shared three cores of a machine whose load average was 16 in the first series and 40 in the second. Each build had
its own cluster of 900,000 rows, with no traffic. The two were timed alternately, 11 and then 15 times each. These are medians in ms, with the extremes.

| Export | 1b15e70e | This | 1b15e70e, again | This, again |
|---|--:|--:|--:|--:|
| All rows, as the import left the ranges | 573 (493–698) | 595 (456–767) | 618 (486–797) | 629 (481–868) |
| All rows, with a range for each of 900 stores | 741 (589–944) | 787 (661–955) | 742 (525–908) | 755 (542–1,353) |
| One store of 1,000 rows | 34 (26–53) | 36 (27–41) | 39 (30–52) | 45 (38–65) |

So a whole export takes 2 to 6% longer. The smallest takes 2 to 6 ms longer, which in one series is more than a tenth. It pays for one more call, and for the
empty entry that keeps an idle range from later writing before the moment.

## What is left

- A cart that has been stuck in a sale for longer than the history is kept fails the exports of its keys, until it ends.
- While the lines of a recovered cluster differ from their records, an export can be wrong by what `larch recover` has yet to mend.
