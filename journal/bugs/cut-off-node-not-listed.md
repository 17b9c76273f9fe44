# A node that was cut off from all its peers refused every command, and no problem was listed

**How it showed.** Clients and the operator could reach the node, and the other nodes could not. `larch status` called it live, and its `problems` were empty.

**Found by.** The promise check.

**Cause.** A node listed [a dead link](one-dead-link.md) only if it had found a way round, and this one had none. The ranges had leaders among the others.

**Fix.** A node that has not heard most of its neighbours for three seconds lists the problem `cut-off`.

**Test.** `TestOnlyANodeThatIsCutOffSaysSo` tests the judgement. That it reaches `larch status` was seen on real processes behind a firewall, and has no test of its own.

**Cost.** The survivors of a lost majority list it too, beside the sentence about their ranges.

**Tried and failed.** Nothing.
