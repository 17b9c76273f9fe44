# The last release's `larch recover` sold a cart twice in a cluster of format 12

**Found by** an independent review of the operator's tools, on real processes.

**How it showed.** Every node ran this build, and the operator's machine still had 377cd68f. After its recovery, one sale of 3 from 10 left 4, and nothing was listed.

**Cause.** The command drafts the plan. The old one does not say where [a log's tail](../forks-and-the-mend.md) begins, which nodes take for the word of a mixed cluster that all of it is to be trusted.

**Fix.** An order ends in its command's format. A folder of format 12 refuses to be frozen, or to save a plan, by an order without one. It still takes an excuse or a thaw.

**Test.** `TestTheLastReleasesRecoverFreezesNoNodeOfALaterFormat`.
