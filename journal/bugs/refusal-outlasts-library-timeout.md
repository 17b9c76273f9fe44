# A refusal came later than go-redis's timeout, so it sent the pipeline again

**How it showed.** While one range was down, go-redis at its defaults applied an `INCR` on another range up to four times.

**Cause.** The router tried a call for 5 s, and the library waits for 5 s, or in most versions 3. And those 5 s began only when the call left the connection, so they
were paid again after each queue: a listing, the window of `GET`s, the 4,096 parts, a key's earlier commands, memory, and each page of a listing.

**Fix.** A command has one deadline, 2.5 s from its arrival (`resp/deadline.go`). The router is given what is left, in `Call.Timeout`. What comes to its turn too late
is refused untried, and what waits for memory leaves the queue. Input that was held back in the socket keeps the date of its backlog.
A command that is too large is now skipped up to a length of 2 GiB, holding no memory meanwhile; at 64 MiB it used to break its connection.

Two kinds of pipeline are slowed instead, while they are being served: one that only reads, and one too long for any deadline, such as a bulk load, [unless its library would send it again](long-pipeline-counts-four-times.md).
A write is not begun behind reads that have been given longer than it has.

**Test.** `TestOneDeadlineRunsThroughEveryQueue`, `TestTheDeadlineEndsBeforeGoRedisGivesUp`, `TestHowABacklogIsDated`, `TestCommandThatIsTooLargeIsSkipped`;
for the slowed, `TestAPipelineThatOnlyReadsIsSlowedAndNotRefused` and `TestAReaderWaitsInAQueueForMemoryThatMovesUnlessItHasWritten`.

**Cost.** Availability. An outage of 2.5 to 5 s now shows as errors. Commands for healthy ranges are refused if they sat behind a listing, or behind 4,096 parts,
for one that is down. A listing has 3.75 s in all. A bulk load that meets an outage, or whose first 16,000 commands take over 2.5 s, is refused for 1.25 s, [or longer](slow-refusals-renew-deadline.md).
On starved cores, [a fifth to a third](flood-test-fails-on-busy-cores.md) of a flood's large reads are refused, where under a tenth had been.

**Not covered.** [A very long pipeline](long-pipeline-outlasts-library.md). And no deadline helps a node that stands still.

**Tried and failed.** Counting a reader's wait for memory against its deadline: on a slow machine 772 of a flood's 3,000 `GET`s were refused, where none had been.
Dating input by when it reached this machine: the rest of a long pipeline waits on the client's, and got a new deadline after each refusal.

**Found by.** An independent review.
