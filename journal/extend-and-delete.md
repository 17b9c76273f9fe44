# An extension has no id, a delete has one, and a cart is extended before it is committed

**Problem.** `CommitCart` committed every line at once, so a cart with one lapsed hold was sold but for that line. A
shopper who was slow to pay could not be given more time, and a delisted product stayed in the store for ever. These
were choices of meaning, so the options below were weighed and not timed.

**An extension has no id.** It sets the deadline to the later of the old one and now plus its ttl, so a second copy can
only keep a live hold somewhat longer. An id would have made repeats exact, at the price of a receipt for every line of
every sale. The reserve's receipt is not touched: overwriting its ttl would have turned an honest repeat of the reserve
into a `CONFLICT`. `STOCK.HOLDS` used that ttl to hide the padding for fast clocks, and now takes the padding off the
time that is left, so a hold stores nothing new.

**A delete is a command with an id, like an add.** Without one, a delayed copy could remove a record that had been
created since. Receipts already lay apart from rows, so they outlast the record with no tombstone.

**A cart is extended and then committed.**

| Option | Why not, or why |
|---|---|
| Read the holds first | One can lapse between the read and the commit |
| A transaction across ranges | It needs a coordinator's record and its recovery. The holds are already the first phase |
| Extend all, then commit all | Chosen. It costs a second write for each line, and a second round trip |

A line that answers `COMMITTED` is the only record that a sale has begun, so a second call goes on when it sees one, even
if another line has lapsed. The extension is five minutes, half the default id window, so that sold lines are still
remembered for as long as the others can be sold. A cart that fails keeps its live lines: releasing them would have
denied the shopper a smaller cart.

**The checkers leave out extensions of unknown outcome.** Their models let a hold outlast its ttl in any case, so such a
command explains nothing, and each would have doubled the search. Lateness is judged apart, on healthy clusters.

**Wrong guess.** The checker seemed to need only two more commands. But it allowed `WRONGTYPE` for a remembered id
on a plain value, and let a repeat create an empty record. Both would have hidden a delete that lost its key's ids or
did not last, and it now allows neither.

**What was run**, on three cores of a busy VM.

| Check | Result |
|---|---|
| 5,000 seeds of the simulator | All passed |
| Four bugs put into `rules`, from `extension-shortens` to `plain-value-hides-ids` | Each was caught by seed 2 or 3 |
| `larch chaos` for 152 s, with 39 faults and 131 splits | All kept |
| The audit's `contract`, `processes` and `holds` | No violation, with 2,561 acknowledged extensions and 1,357 deletes |
| `processes`, on a build that ignores extensions and deletes | 92 violations of `extended` and 105 of `deleted` |
