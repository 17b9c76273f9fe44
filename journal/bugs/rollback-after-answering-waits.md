# Three running nodes held out for entries that nobody had

**How it showed.** A crashed while B restarted. C told A of entries that only C had, and its volume was then rolled back. A third of the ranges still refused writes a minute later.

**Found by.** [The simulator](moved-nodes-wait-for-each-other.md). We called it impossible to mend, and an independent review showed that it was not.

**Cause.** An answer named entries without handing them over. A could not rule out that it had acknowledged them.

**Fix.** While its survey waits for some member, a replica copies the best log that it has heard of. It acknowledges nothing. See `tail.go` in package `replica`.
In the twin history, where A's disk was old too, the write is now served at once.

**Rejected.** The review would also have dropped an answer whose entries never came, once its sender had rebooted. That ends the last wait too,
but by trusting A's disk: the twin then loses a write that the last release kept.

**Test.** Scenario `rollback-after-answering`.

**Cost.** A small message to each member that is ahead. Entries follow only if the range cannot serve without the asker.

**Open.** The wait remains if C goes before A has the entries: within a round trip, or while A has no room for them or is behind the start of C's log. That
[looks like a loss](../histories-alike.md#waits). `known-issue-rollback-after-answering-waits` is expected to fail.
