# `recover` lost part of a sale, and did not say so

**How it showed.** A cart sold two keys. One's range went on from a survivor that had missed the whole cart, so only the other stayed sold.

**Found by.** The design of carts, which took it for a limit.

**Cause.** A key forgets an empty line after ten seconds, and then counts any earlier sale as made. So a lost sale looked like an old one.

**Fix.** A range that a recovery founds holds its floor still for 15 minutes. A key that has no line for a sale from after that floor has then never made it.
The audit at the end of `larch recover` names each such cart, and its record makes the sale, once. Adjustments are mended alike.

**What an independent review then found.**

- A full disk raised the held floor at the first mend, which hid the other lost sales. It now stores those empty lines.
- A record forgets a part sale once it is noted. Its receipt now has the writes, and a mend sends them again.
- If it was the record that had lost a sale, the mend reserved the sold key again, and the caller's repeat sold it twice. Such a line is now named and left alone.
  [Its key knows the repeat](recover-confuses-sales.md).

**Rejected.** Applying the lost sales while the nodes are frozen would put every recent cart into the plan. Remembering the gap for good would need a rule for merges.

**Tests.** Scenario `recover-completes-a-sale`, and `TestAFullDiskLeavesAHeldFloorAlone`.

**Cost.** Those ranges keep their empty lines for 15 minutes, which slows `STOCK.HOLDS` of a busy key. It takes format 10.

**Open.** If the record's range lost the cart too, [no survivor knows of the missing line](../histories-alike.md). `known-issue-recover-loses-part-of-a-sale` is expected to fail.
Nor is a sale found whose record is older than the id window, or one that no audit reaches within those 15 minutes.

An independent review found three more cases, each with a test in `apply/linesales_test.go` that is expected to fail.

- In format 9 a key lists no sales, so a repeat sells twice. That format must apply entries as the last release does.
- After the id window a key has forgotten a lost part sale, and the cart's commit sells those units again. Keeping the list while the line holds units was weighed and not built: it would miss a line that is sold out.
- A cart that is run again can be `INSUFFICIENT` for units that it sold under a later reserve. The key cannot tell that repeat from a new reserve under the same version, which must not be granted without stock.

**From format 11** [a cart that has lost a sale ends with one error](../carts-in-doubt.md), and `larch recover` lists it. None of these cases then sells twice, and the half-made sale is named
(scenario `recover-names-a-half-made-sale`). The three expected failures remain for ranges that have yet to be finalized.
