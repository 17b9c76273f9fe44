# Replicas stayed lost after their bad pages had passed

**Found by.** An independent review, with the trial `all-damaged`.

**How it showed.** Two of three nodes read a bad page, exited and were restarted. The pages then read well again, and the operator deleted `DAMAGED`, as the manual says.
Ten of eleven ranges had no leader until `larch recover`. The last release served again.

**Cause.** [An earlier fix](two-bad-pages-stop-cluster.md) put such replicas on record as amnesiac, though nothing had been erased. Only [lost files](lost-file-condemns-store.md) and only voters were spared.

**Fix.** Those two exceptions are now the rule. A damaged replica counts as away until it is erased.

**Test.** `TestARangeServesAgainOnceItsBadPagesAreSoundAndTheirReportsDeleted`.

**Cost.** Its range hears that it is lost only once it has been erased.
