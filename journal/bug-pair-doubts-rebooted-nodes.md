# Open: nodes that were given up can serve for a moment while they doubt those that have rebooted since

**How it shows.** Two nodes of five are lost, and `larch recover` reforms their ranges but not the directory. The others later reboot and restart. The two return together, and can give old counts and take writes that are erased.
The code as it stands lost nothing in three runs. Builds that doubted for a little longer lost up to ten writes in each.

**Found by.** An independent attack on [a longer doubt](bug-copy-outruns-proof.md), which was undone.

**Cause.** The two lack the others' [stays](bug-copy-in-originals-place.md), and keep them out for two seconds. Their [wait for news](bug-given-up-pair-serves-at-once.md) is as long, and may end first.

**Left to try.** A node could go on waiting for news for as long as it keeps a neighbour out, and a second more, up to two seconds in all.
With the longer doubt kept only where most of the directory is heard, a trial of that lost nothing in four runs and still kept the copy out. Nobody has attacked it, so it is not in the code.

**Test.** `TestANodeThatIsJustBackServesNothingWhileItDoubtsAnother`, which is expected to fail.
