# The packages applied a write twice after a sleep, a longer id window or a proxy's delay

**Found by** two independent reviews of the clients.

**How it showed.** One sale of 1 from 100 left 98, in all three clients. Either the caller's machine slept between the write and its reply, or the window was lengthened while the write was in doubt.
By reading, a proxy, a forked child's socket or a killed program's kernel could also deliver an abandoned copy after the window.

**Cause.** The client judged a copy's age, by a clock that can stand still and by the window in force, and only as it sent the copy.

**Fix.** [The client dates each write, and the node judges](../dated-writes.md).

**Tests.** `TestAWriteIsRefusedIfItWasSentBeforeIdsAreSureToBeRemembered`, `TestARepeatHasTheDateOfItsFirstCopy`, and `TestANodeThatDatesNoWritesIsUsedAllTheSame` for nodes of 377cd68f.
