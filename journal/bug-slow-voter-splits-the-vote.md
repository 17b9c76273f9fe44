# A voter with a slow disk stood against the candidate that it was about to vote for

**How it showed.** With one node dead and another's syncs taking 800 ms, some ranges went through four or five terms before they had a leader. The promise check
once found a range that took no write for 20 s while disks were slow. That run cannot be repeated exactly, so this is its likely cause, and not a proven one.

**Found by.** An independent attack on [the fix for slow elections](bug-slow-voter-stops-elections.md).

**Cause.** The answer to a pre-vote waited for the log's sync, like every other response. Meanwhile the voter's own turn came. Both then had their pre-votes, both voted for
themselves, and each such round was given longer than the last.

**Fix.** That answer leaves at once. It changes no term and no vote, so there is nothing to make durable. A node whose disk has stalled still holds it back, since its vote would not follow.

**Test.** `TestASlowVoterDoesNotSplitTheVote`.

**Cost.** None.

**Tried and failed.** Nothing.
