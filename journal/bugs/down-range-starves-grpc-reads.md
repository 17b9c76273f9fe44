# Reads of a range that was down starved those of healthy ranges, over gRPC

**How it showed.** With two of five nodes killed, a connection sent 40 `Get`s for a range that had lost its majority. Three were refused every 5 s, and a `Get` for a healthy range had no answer in 30 s. No answer was wrong.

**Found by.** An independent review of the clients.

**Cause.** A read that may have a large reply first claims memory for it. It kept that claim for all the 5 s in which its router looked for a leader, and the connection's other reads queued behind it.

**Fix.** While a read holds a claim its router waits for no leader. If there is none, the read gives the claim back, waits with a small read of the same range, and then claims again. A scan does the same for the range at which it stopped.

**Test.** `TestReadsOfARangeThatIsDownHoldNoMemory`.

**Cost.** A large read that meets an election takes one more round trip, and a scan begins again.

**Thought through, and dropped.** A deadline on the wait for memory. The healthy range's read would then be refused instead of served.
