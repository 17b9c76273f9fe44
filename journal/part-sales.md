# A part sale carries the time of its step, and not a total

**Problem.** `CART.SELL` sells some of a cart and keeps the rest. A release or an expiry may cut in before every line has heard of the sale, and its write then replaces
the sale's. If that write says only "hold nothing", a line that missed the sale frees units that have been shipped. If it repeats "sell one", a line that had the sale
makes it twice. The first model of carts had no part sales, and a commit needs no such care, since nothing follows it.

| Option | Verdict |
|---|---|
| Let a release wait for the sale | It is the least code. But one silent line would keep all the others held, past the ttl. Argued only. |
| Each write carries the line's total sold, and the line keeps its own | This was our first guess. An empty line is forgotten with its total, so a cart that sells out a key and adds it again would sell once more. Resetting the record's total fails the other way, if the line has not yet forgotten. Argued only. |
| **A sale has the logical time of its step, and rides on every write until it is noted** | Chosen. A line makes the sale if its own time is earlier, and a line that is absent if the floor has not passed that time. Lines store nothing more. |

It works because a record has one step at a time, so at most one sale is unconfirmed. The model has part sales beside changes, floors, full disks and backups.
Three mutants are the ways to get it wrong: the release drops the sale, it dates the sale anew, or a forgotten line sells again.

**A repeat of a sale must be `OK` for as long as ids are remembered**, whatever has become of the cart. `EXPIRED` or `MISMATCH` would tell a warehouse that nothing was sold.
A record knows only its last two versions, and a cart may have any number of sales, so each sale is a record of its own in the dedup table.

**A line that lacks the units still sells them**, as a till does. That happens only after `larch recover` has lost the line. Selling just what is held would be simpler, and safe to repeat
even without a floor, but the commit would then say `OK` for stock that stays on sale. So a restore must keep each range's floor.
