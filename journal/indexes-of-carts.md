# Expiry and listings need indexes of carts, which are not built yet

**Problem.** A survey and a `STOCK.HOLDS` both read all of a range's open carts, at about 0.4 s of a core for each million. A new leader must make a survey before it expires anything.
Beside six million carts, a listing of one hold never ends within its deadline. We have only kept [listings out of others' way](bugs/listing-holds-stalls-the-feed.md), and [shared the dockets fairly](bugs/steady-carts-expire-ever-later.md).

None of the options below has been built or measured. The costs are counts of writes, and the choices are what we would try first.

## Finding what is due

| Option | For | Against |
|---|---|---|
| A tree ordered by deadline and then by name | A survey reads only what is due. | Trees split by key, so a split or a merge would rewrite it. Each cart costs a put and a delete more, and each extension two more. |
| A heap in memory on every replica | It needs no format. | Millions of carts take hundreds of megabytes, and a restart needs the whole pass again. |
| **The earliest deadline, kept with each block and file of the tree of carts** | A survey skips every block that has nothing due. A command writes nothing more, and the bound follows its keys through splits and merges. | Names are random, so this skips well only while files are roughly in order of age. A merge of runs mixes old carts with new. |

We would begin with the third, since checkout pays nothing for it, and the tree of ids already skips by time (`ScanSince`). A record that owes a write would count as due at once, so a new leader would find its work in the same way.
The count of open carts would move into the range's metadata. A skipped block may hide a newer version of a record, so each finding must be checked by a look-up. Findings are only hints already.

If mixed files defeat it, we would take the first option, in buckets of a second that list names and are never updated. An ended cart then costs no delete, since a bucket is dropped whole when its time has passed.
Both halves of a split would keep the buckets, and pass over the names that are not theirs.

## Finding a key's carts

| Option | For | Against |
|---|---|---|
| A stored line for every key of every cart | A listing reads only that key's lines. | It undoes the saving of carts within one range, which store no lines: each line costs a put and a delete. |
| A filter of keys for each block | A command writes nothing more. | A popular key is in every block. |
| **Stored lines only for carts that outlive their first merge of runs** | Most carts end before that, and cost nothing. A listing reads the key's lines and the few young records. | The index is made by compactions, so it is each replica's own, and must stay out of checksums and backups. |

We would build the first and the third, and measure both on checkout. The first is far simpler, and should win if it costs under a few percent.
