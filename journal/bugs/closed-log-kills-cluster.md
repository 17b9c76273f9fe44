# When their logs' reader went away, stopping one node killed the others

**How it showed.** Three nodes lost the reader of their standard error, as when journald restarts. One was stopped, and the other two died as they logged that. SIGHUP ended a node without a word.

**Found by.** An independent review.

**Cause.** Go ends a process that writes to a broken standard error, unless it catches SIGPIPE. [The log's queue](blocked-log-stops-node.md) only allowed for a blocked one.

**Fix.** A node catches both signals, and logs SIGHUP. Libraries' lines go through the queue too. A node that has failed ends after a second even if its last message cannot be written.

**Test.** `TestANodeServesAndEndsThoughItsLogIsClosedOrBlocked`, `TestANodeSaysThatItIgnoresSIGHUPAndAnUnknownSetting`.

**Not covered.** The runtime writes a panic straight to standard error, which is [another bug](panic-with-blocked-log-hangs.md).
