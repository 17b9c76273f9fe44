# A cart is one record that decides, and its lines take units and no locks

**Problem.** Checkout is the main job, and it could not be done rightly with single holds. A checkout that crashed and resumed late sold one line of three.
Shipping one unit of three beside a rival lost the paid-for rest in 71 of 300 tries, and raising a quantity lost the hold in 114 of 300. A transfer was two
commands, and could stop between them. The Go client imitated carts with claims, and still had [two](bugs/unclaimed-sale-meets-release.md) [wrong answers](bugs/refused-repeat-keeps-added-line.md).

| Option | Verdict, by argument |
|---|---|
| Lines that expire, and two-phase commit at the sale | Expiry stays free. But a cart takes 3n + 2 writes, and its sale can fail after payment, on one lapsed line. |
| Write the record beside the lines, as in CockroachDB's parallel commits | It saves a reserve one round. Lines without a record would need a second kind of recovery. |
| Percolator's primary line | A cart must be found by name, and may drop that line. Its locks would block a busy product. |
| One log for all of a cart's keys | A store spans about 22 ranges. |
| **One record, and lines that never expire** | Chosen. Reserving is the prepare phase, so a sale cannot fail. An expiry now costs n + 2 writes, where a hold's costs none. |

[Package `carts`](../internal/statemachine/carts/doc.go) has the rules. [Part sales](part-sales.md) and [the driver](cart-driver.md) have entries of their own.

## What changed between the design and the code

- **A write that is too old repeats its step.** The design undid the change and answered `TRYAGAIN`. But the reply already carries the line's logical time, so the
  record can take a later step and ask again. The caller sees one more round. The same rule heals a record whose range `larch recover` has turned back.
  Since a late write is now harmless, the floor trails by ten seconds and not a minute, which keeps a sixth of the empty lines.
- **Every answer waits until nothing is owed**, even a refusal or a `CART.GET`. We first meant a read to answer at once, with a short grace for endings. One rule
  is simpler, and promises more: whatever a caller learns of a cart, the keys already show it. The price is that a cart cannot be read while a line's range is down.
- **A line that refused is not undone.** A product that is sold out thus costs its range one write for each cart, and not two. The driver must then never answer
  a refusal before its note is applied, since the line may forget, and grant the repeated step.
- **A delete does not wait for a credit.** The design refused `STOCK.DEL` while an adjustment had reserved room. The row now stays *provisionally*, which a credit on a
  missing key needed anyway, so that a refused transfer leaves no empty record.

## What it costs

Three `larch dev` nodes and the generator shared four cores of a machine whose load average was 80 to 100, so only the ratios mean much. There were 50,000 products
in 23 ranges, which split further under the load. Carts had one to six lines, drawn by Zipf's law, and were committed at once. Every run's units were counted afterwards.
950f4fe ran its unnamed `ReserveCart` and `CommitCart`. The builds took turns, three times each, and the table has the range of the three.

| | 950f4fe | Carts in the server |
|---|--:|--:|
| One caller: a reserve's median, ms | 1.9 to 2.6 | 2.4 to 3.0 |
| and its p99 | 6.9 to 8.3 | 8.7 to 10.8 |
| a commit's median | 5.6 to 7.6 | 2.3 to 2.9 |
| 2,000 carts a second: a reserve's median, ms | 10.1 to 11.6 | 7.1 to 11.6 |
| and its p99 | 31 to 38 | 26 to 36 |
| a commit's p99 | 63 to 88 | 24 to 33 |
| 256 callers: carts a second | 3,560 to 4,080 | 5,130 to 6,030 |
| with one product in every cart | 3,730 to 4,040 | 4,730 to 6,090 |
| the nodes' CPU for a cart, µs | 510 to 580 | 440 to 500 |
| the client's | 196 to 216 | 48 to 60 |

**We guessed** that a reserve's second round would nearly double its median. It adds about 0.6 ms for a lone caller, and nothing that these runs can show under load.

**The goal of twice the carts at a p99 of 20 ms is not met here**, though [it was on a quiet machine](timing-carts.md): the most that is answered is 1.5 times. In a profile at 256 callers, applying carts and lines took 16% of the nodes' CPU,
and the driver 7%, over half of that in the router beneath it. Most of the rest is what every entry costs in Raft, the log and the network. The mean cart has 11 writes, where it had 14.

Not tried: applying the lines that lie in the record's own range in the record's entry, which helps only small clusters; and holding a cart's last note
until its range has another entry, which would save up to one entry in eleven, and delay a read of the cart.

## How it is checked

The model explores the real functions: 170,000 states in `go test`, and 5.3 million with `-large`. It leaves out the ttl, and that is where the simulator found a bug:
a first reserve that met a full disk was answered `TRYAGAIN`, and its cart could still expire while it was being undone. An independent review found another there:
the ttl of a refused first version counted for the next.

`check.Carts` does not search for one order of everything, since carts have no isolation. It follows each cart alone, keeps every state that it can be in, and so
bounds what the cart has held and sold. Customers read products of their own after each answer, for which those bounds are tight.
On its first run it caught a refusal whose list of short lines lay in a buffer that the next cart overwrote.

The checker at first excused the versions of a cart that was released, because a release can cut in between an early `OK` and its note. The review's recorder did not,
and found 394 reads in which a cart denied a version that it had granted. A change that is cut short now counts as granted, and the checker holds it to that.

`larch recover` first mended each page of differences as it found them. A record that is being mended is not settled, so the audit then passed over its other stray lines.
The end-to-end test showed that on its first runs. It now audits everything, and then mends.
