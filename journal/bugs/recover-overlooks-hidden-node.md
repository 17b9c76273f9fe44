# `larch recover` gave up writes that a running node had, if only the operator could not reach it

**How it showed.** A node had missed some splits and moves when the power failed. It came back with two others, one of which a firewall hid from the operator alone.
`recover` left alone the ranges of which it knew that one to be a member, but went on from the stale node for others. Some 60 of 240 keys lost a delivery that the hidden node had, in 3 runs of 4.

**Found by.** An independent attack on other fixes to `recover`. It was older than those.

**Cause.** It looked for a hidden node only among a range's members, as the survivors knew them.

**Fix.** While any node that answers is in touch with one that does not, no range has a remedy. The plan names both nodes.

**Test.** `TestNothingIsRecoveredWhileAnyNodeRunsOutOfReach`, which failed before. On real processes the attack then lost nothing in 4 runs.

**Cost.** One such node holds up all of `recover`, until it is reached or stopped. A node that has just been stopped counts for a second or two, so run it again then.

**Tried and failed.** Nothing. A node that nobody hears is [another matter](majority-behind-a-cut.md).
