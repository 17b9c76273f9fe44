# A shared Redis connection is still taken for a pipeline if its callers are slow to serve

**How it shows.** Callers share a connection whose library gives no name, and keep 32 KiB waiting in it. If their commands in hand take over 0.6 s to serve, or have over 1 MiB of replies, some get `TRYAGAIN` every few seconds. No answer is wrong.

**Found by.** Mending [the quicker case](full-shared-connection-refused.md).

**Why it is open.** The node tells such callers from one long pipeline by withholding replies until they have run dry. To withhold them for longer would take a real pipeline past its library's timeout, and that would send its writes again.

**Test.** `TestASharedConnectionWhoseCallersAreSlowToServeIsNeverLate`, which is expected to fail.

**Closed** by [one rule for deadlines](../one-deadline-rule.md), and the test is now an ordinary one. Such a connection is still refused if its callers send `INCR`s, as the rule states.
