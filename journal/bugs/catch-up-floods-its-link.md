# A follower behind a narrow link was sent the same entries again and again

**How it showed.** A node that had missed 100 MB returned behind a link of 50 Mbit/s, which could carry that and the new writes in 30 s. It was still behind after 60 s.

**Cause.** Fetched entries that were not acknowledged within a second were sent again, behind the first copy in the same queue. Raft did the same with entries
that were still in memory, at each heartbeat. Snapshots did it with their chunks, twice a second, and gave a transfer up after 4 s in the queue.

**Fix.** Nothing large is sent again on a timer. A small question follows it down the same lane, and it is repeated only if that arrives without it. For entries the
question is an empty append (`replica.catchUp`), and a large append that raft repeats goes that way too. For a chunk it is an `enquiry`. A snapshot is not given up while the
same two nodes get on with others.

**Test.** `TestEntriesThatAreSlowAreNotSentAgainAndThoseThatAreLostAre`, `TestALateAnswerLeavesNoGapInWhatIsSentNext` and `TestANarrowLinkCarriesEachChunkOnce`.

**Cost.** What really was lost is sent again later, by a round trip and, for entries, a heartbeat. Snapshots have two new messages, in wire format 7.

**Tried and failed.** At first the follower still took 44 to 56 s. The answer to an empty append made raft run ahead, so that the next entries left a gap and were
sent in vain: 32 MB in one run. Raft is now set back whenever a message is acknowledged.

**Found by.** An independent review.
