# A node on an old disk vouched for a revoked token

**How it showed.** One node slept through a revocation with all its clocks stopped. Another then went down, and the third came back on a copy of its folder from before. That one refused every token itself, but the sleeper accepted the revoked one
for as long as it was watched, and with one replica took its writes too.

**Found by.** An independent attack on [the fix for an unseen suspension](unseen-suspension-trusts-token.md).

**Cause.** A node vouched by its cache of the directory, though a folder that is put back forgets revocations that the node had confirmed.

**Fix.** A node vouches only once it has caught up with the directory in its present incarnation. It saves that, so a restart that proves the folder does not undo it, and a second restart does not excuse a first.

**Test.** `TestANodeThatMayHaveAnOldDiskVouchesForNoToken`.

**Cost.** One more small file in a folder of disk format 7. If a machine reboots while the directory has no majority, then until it has, commands with tokens are refused for the ranges in which it is the only other voter in reach, and at first also for [those that it led](uninformed-leader-blocks-range.md).

**Afterwards.** A node whose disk was full [could forget a revocation too](full-disk-forgets-revocation.md).
