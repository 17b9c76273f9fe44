# `recover` lost part of a sale, and did not say so

**How it showed.** A cart sold two keys. One's range went on from a survivor that had missed the whole cart, so only the other stayed sold.

**Found by.** The design of carts, which took it for a limit.

**Cause.** A key forgets an empty line after ten seconds, and then counts any earlier sale as made. So a lost sale looked like an old one.

**Fix.** A range that a recovery founds holds its floor still for 15 minutes. A key that has no line for a sale from after that floor has then never made it.
The audit at the end of `larch recover` names each such cart, and its record makes the sale, once. Adjustments are mended alike.

**Rejected.** Applying the lost sales while the nodes are frozen would put every recent cart into the plan. Remembering the gap for good would need a rule for merges.

**Test.** Scenario `recover-completes-a-sale`.

**Cost.** Those ranges keep their empty lines for 15 minutes, which slows `STOCK.HOLDS` of a busy key. It takes format 10.

**Open.** If the record's range lost the cart too, [no survivor knows of the missing line](histories-alike.md). `known-issue-recover-loses-part-of-a-sale` is expected to fail.
Nor is a sale found whose record is older than the id window, a part sale of a cart that has since ended, or one that no audit reaches within those 15 minutes.
