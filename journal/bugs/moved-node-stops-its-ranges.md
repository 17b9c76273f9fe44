# With one replica, a moved node stopped its ranges

**Found by.** An independent review of the operator's tools.

**How it showed.** A node was moved as the manual says, by copying its folder and starting it with `--moved`. Its ranges had no
leader 65 s later.

**Cause.** A copy is amnesiac, and an amnesiac sole voter waits for an operator. `--moved` did not count as one.

**Fix.** The label notes that the copying is the only doubt, and that the operator has called it a move. A sole voter then goes
on, once [the other nodes bear that out](old-copy-is-called-moved.md). Any other loss, also one from before the copying, still
needs `larch recover`.

**Test.** Scenario `only-replica-moves`, `TestAMoveCoversNoLossButTheCopying`.

**Rejected.** Not making a moved copy amnesiac at all would let an old one vote in replicated ranges.

**Cost.** With one replica, `--moved` on an old copy is believed if no other node has heard the original since the copying.
