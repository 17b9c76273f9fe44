# A cart within one range is one entry, and a split does nothing to it

**State: the protocol and its model are in `internal/statemachine/carts/local.go`. No node uses them yet.**

## The problem

At full size, 1b15e70e holds 3,750 carts a second. A cart of 3.5 lines takes 12.6 Raft writes, and every replica stores each line twice. A prototype,
on 20 million rows, showed which half matters:

| Build | Carts a second held |
|---|--:|
| 1b15e70e | 7,500 to 11,250 |
| Local lines are applied in the record's entry, and stored as before | 11,250 |
| That, and each store is one range | 15,000 |
| That, and no line is stored | 22,500 to 30,000 |

So the line must not be stored at all. But the last build is wrong once its range splits, since a key that leaves takes pinned units that no line explains.

## What a split could do

None of these was timed. They were judged by reasoning, and the last by the model.

| Option | Why not, or why |
|---|---|
| The split's entry writes every cart's lines | A store has up to 400,000 open carts, so that entry would stall the range for seconds on every replica. |
| Two phases: convert the carts in batches, and then split | The split then waits for a task whose length grows with the traffic, just when the range is overloaded. It needs a state that survives failovers, and an abort. And a restore divides ranges at boundaries that a merge has since removed, where nothing was prepared. |
| The split copies the records to both halves | Two records could then decide for one cart. |
| **The split does nothing. A record that finds a key gone has its keys adopt their lines.** | **Chosen.** Splits, merges and restores need not know of carts, and only the carts that straddle the new boundary pay. |

A row counts in `Embedded` those of its pinned units that only a record explains. Adopting moves units from that count to a stored line, and changes no answer.

## Wrong guesses

- **We hoped that an ordinary write could adopt its line on the way**, so that the sale of a straddling cart would take one step. But a key cannot tell a line that
  was never stored from one that was emptied and forgotten. A late copy of that write would take another cart's embedded units. So adoption is a step of its own,
  which only moves units into lines, and whose late copies are stopped by the floor like any other.
- **We let a release cut in on that step**, as it may on others. It then frees a line that does not exist yet, and the units stay pinned for ever. Now nothing cuts in
  (mutant `cart-ends-while-adopting`). A cart whose new range is down thus expires late, as a distant line's units do already.
- **We kept the time of an embedded sale when an ended record got lines.** A key has no memory of such a sale, so a mend made it again
  (`cart-mend-repeats-embedded-sale`).

## One set of rules

A local line takes the same `Write` as a distant one, through `Shelf.Take`. `Local` only delivers it, and gives the shelf the line that the record implies.
A change is first tried on copies of its local shelves. If one refuses, nothing is kept and nothing is sent, so a refused cart never holds anything, and a
cart that is named beside a customer's allowance touches no stock once that is spent. If all agree, only the distant lines are left to the driver.

## The model

`TestEveryStateIsSafeAndCanBeFinished` visits every state of 18 small instances, the largest with 132,469 states. Ranges split and merge at any moment, between lost,
repeated and late messages, full disks, moving floors, backups, mends and reused names. Eight new mutants break the rules above, and the model catches each.

## What using it takes

| Part | What it must do |
|---|---|
| Apply | Store each `Visit` once, with one event for each key. Give the record and its rows one logical time, or an export or a restore could cut between them. Call `StoreLines` before `Mend`. Do not embed a name that ends in a hold. |
| Look-ahead | Fetch the rows of a request's lines, and in a second pass those of the record's. |
| `STOCK.HOLDS` | Find embedded lines by scanning the range's records. If they do not add up to `Row.Embedded`, some record lies in another range: answer `TRYAGAIN` until it has been adopted. The leader's survey must therefore find straddling records. |
| `STOCK.STATUS`, and names | An embedded line is not under its key, so carts and single holds can no longer share a namespace. |
| Export | A record that has `Heard` from a local line still counts it as owed. A narrow export finds outside records by their lines' names, so it needs another sign while a straddling cart is embedded. |
| `verify` | Compare `Row.Embedded` with the records. Receipts of embedded part sales must list no writes, or a mend would sell again. |
| `recover` | A recovery across a split can leave `Embedded` units that no record owns, which must be freed. And a key keeps no trace of an embedded sale. So if a record goes back to before a split and its key does not, only `Row.Embedded` falling short can show that. This is the weakest part of the design, and the model does not lose writes across a split yet. |
| Storage | Encode an embedded record without `Want`, `Sell` and `Owed`, and its keys without their shared prefix. Skip the driver's update for a cart that is settled and not due soon. |
