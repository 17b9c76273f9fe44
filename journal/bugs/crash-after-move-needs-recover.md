# With one replica, a crash just after a move needs `larch recover`

**How it shows.** A moved node confirms writes, and its machine crashes within about 2 s. Its ranges then wait for `larch recover --restored`, as after any such move in the last release.

**Found by.** An independent review of the fixes.

**Cause.** The label still calls the folder a copy. Without its mark it is amnesiac again, and no longer as it was offered.

**Fix.** Now [copies are no longer proved current](../the-operators-word.md). A copy serves only after `larch recover`, which makes the folder the node's own before any range serves.

**Test.** The first case of the scenario `only-replica-moves`.
