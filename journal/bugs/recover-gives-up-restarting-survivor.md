# `larch recover --yes` could give up its own survivor, if that restarted between rounds

**How it showed.** `recover` plans again after each round, since a range that comes back may bring others to light. A survivor that was restarting just then was taken for lost.
The next round reformed its ranges from a staler node, in a later generation, and so gave up writes that the first plan had kept. With `--yes` nobody was asked.
On five real nodes, with the survivor killed as the first round ended, 15 counts of 20 lost their last delivery, and `recover` reported success.

**Found by.** An independent review of the operator's tools.

**Cause.** Each round judged afresh who was gone, though the operator had consented to the loss of only those in the first.

**Fix.** A later round has no remedies if a node that the one before heard does not answer. `recover` names that node, and fails.

**Test.** `TestALaterRoundGivesUpNoNodeThatTheFirstHeard`.

**Cost.** It must then be run again. A new run goes by who answers at its start, so read its plan.

**Tried and failed.** Nothing.
