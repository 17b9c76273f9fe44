# The flood test failed on busy cores, and passed a crowd that was wholly refused

**How it showed.** `TestAFloodOfLargeValuesIsSlowedAndFitsInMemory` failed 8 of 13 runs of its package on busy cores, and none of 4 alone.

**Cause.** It allowed one `GET` to be refused for every ten served, whatever the reason. But a node must refuse a read that its leader has not answered by the
deadline, and how many do that depends on the machine alone: on two cores shared with six busy loops, 0, 0 and 196 of 3,000. The other crowds were only counted.

**Fix.** The test keeps its load and its bound, and leaves out the refusals on a connection that has been kept waiting for 1.5 s for one reply. On a machine where none
waits so long, that is the old test. A crowd of which nothing was served now comes again, and the test fails if it is never served.

**Test.** That a reader is slowed beyond the deadline, and not refused, is held without a flood by `TestAPipelineThatOnlyReadsIsSlowedAndNotRefused` and
`TestAReaderWaitsInAQueueForMemoryThatMovesUnlessItHasWritten`.

**Cost.** None of its own. But [the shorter deadline](refusal-outlasts-library-timeout.md) refuses more on those starved cores: 619, 927 and 1,060 of the 3,000.
So there the old bound could not be met. The new test passed all three times.

**Since then.** [An independent review](../changed-tests.md) found that this excused too much. The readers now come again until a round meets the old bound. On such starved cores their first did, three times of three.

**Found by.** An independent review.
