# A large SET waited for minutes behind senders that had stalled

**Cause.** Its time began only once it had been read, and it waited for memory before that.

**Fix.** The wait counts against [its deadline](refusal-outlasts-library-timeout.md). Then it leaves the queue, is read and thrown away, and gets `TRYAGAIN`.
The stalled senders that are still in the queue leave it in the same way, so they no longer take a turn each.

**Test.** `TestOneDeadlineRunsThroughEveryQueue`, in its cases of memory.

**Cost.** In a flood of large writes, those that would have waited for over 2.5 s are refused.

**Found by.** An independent review.
