# A range stayed away from a home that was short of CPU, and `status --wait` did not say why

**How it showed.** `larch status --wait 90s` failed with "it has yet to be led from its home". All nodes were live, and no range was troubled.
In the one such cluster that we looked into, `status` listed no problem.

**Found by.** [An independent review](../promises-with-format-11.md), in the trials `carts-in-regions` with seed 432 and `changing-rules` with seed 416. They ran on ten cores of a machine with a load of about 110.
There the home's voter had given away 12 leaderships for an ailment, and the range's leader had begun no transfer home.

**Cause**, by reading. `Balancer.Homeward` passes over a voter that is pressed, or has not been well for 5 s. `View.Misplacement` excuses only one that is full or draining.
So the range neither goes home nor counts as following its rule. We did not see which of the two conditions held in those runs.

**Fix.** The obstacle names the node and its state. To count the range as following would let `status --wait` succeed while its callers pay for the distance.

**Test.** `TestARangeThatWaitsForAHomeThatIsPressedNamesTheNode`.
