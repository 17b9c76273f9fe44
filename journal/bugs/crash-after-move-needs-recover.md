# With one replica, a crash just after a move needs `larch recover` (open)

**How it shows.** A moved node confirms writes, and its machine crashes within about 2 s. Its ranges then wait for `larch recover --restored`, as after any such move in the last release.

**Found by.** An independent review of the fixes.

**Cause.** The label still calls the folder a copy. Without its mark it is amnesiac again, and no longer as it was offered.

**What might mend it.** The label could settle before any range serves. That is untried.

**Test.** The scenario `known-issue-crash-after-move-needs-recover` is expected to fail.
