# `larch recover` erased the writes of members that had returned while it waited for a halt

**How it showed.** Two nodes were down, and the survivor's disk stalled during the halt. The two came back, reached it, and served for ten seconds.
Then the disk moved, and the command succeeded. All 5,467 acknowledged writes were lost.

**Found by.** An independent review, attacking [the fix for a stall one step later](failed-recover-strikes-later.md).

**Cause.** Only the halt looked for members that the operator had not heard, and it looked before it waited for the disk. A range that was recreated had no such check at all.

**Fix.** The node looks again at the moment of the decision (`objectToRemedy`), for a reform, a carving and a recreation alike. It refuses if it is in touch with a node that the operator has not heard,
and that is a member of the halted replica's range, or of any range in the directory that would be replaced or reclaimed. Members that return after that moment are told to wait, as before.

**Test.** The scenario `recover-meets-members-after-halt`, with the mutant `reform-overlooks-returned-members`, and `TestARangeIsNotRecreatedIfItsMembersHaveReturned`.

**Cost.** The command must be run again if even one such node returns while it runs. The halted replica rejoins its range when its halt lapses, within 30 s.

**What is left.** Members that return and are down again by the decision lose what they took, as they would to a `recover` begun then. Those that exchange no heartbeats with the chosen node are [behind a cut](majority-behind-a-cut.md), for all it can tell.
