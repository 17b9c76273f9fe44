# A starved node applied timely gRPC repeats again

A plain gRPC call was timestamped when its handler ran, though it had lain in its socket for seconds. No single stall was long enough to count as a standstill.
It now gets its connection's timestamp, as [two-pauses-count-twice](two-pauses-count-twice.md) tells.

**Test.** The case "starvation" of `TestInputKeepsItsAgeHoweverTheProcessRuns`. `TestAGRPCRepeatThatWaitedThroughAShortPauseIsKnown` shows that gRPC calls get that timestamp.

**Found by.** An independent review.
