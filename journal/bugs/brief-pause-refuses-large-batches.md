# With a short id window, a brief pause can have large batches refused for minutes

**How it shows.** With a window of 30 s, a node was paused for 2. A client that sent 60 KB every 0.7 s had every write refused from 28 s to 102 s after that. No answer is wrong.

**Found by.** An independent attack on [the fix for small batches](brief-pause-refuses-batches.md).

**Cause.** 48 KiB in a pulse is taken for a backlog after any standstill, until 8 MiB have come. That can take three minutes, so it does not reach the default window.

**Thought through, and dropped.** Doubting large batches only after a long standstill. A real backlog could then count twice, and a right answer comes first.
[Withholding replies](long-pause-refuses-batches.md), to see whether the client waits for them, was tried after a long pause, and had repeats count twice.

**Test.** `TestABriefStandstillMakesNoLargeBatchTooOld`, which is expected to fail.

**Closed.** By [ticks](../ticks.md): no age is guessed. `TestLargeBatchesAreCurrentAtOnceAfterABriefPauseOrAnyPartition`.
