# A renewed intermediate certificate was ignored

**How it showed.** With an authority of one's own, `node.crt` was given a renewed intermediate behind the same certificate. Nothing was logged, and when the old one ran out no client could connect to any node.

**Found by.** An independent review of the clients.

**Cause.** A reload compared only the node's own certificate. The metric of expiry went by that alone too, so it gave no warning.

**Fix.** A reload compares the whole chain. The metric gives the earliest expiry in it, the authority's included (`certs/ring.go`).

**Test.** `TestARenewedIntermediateIsLoadedAndCountsForTheExpiry`, which failed before. The review's case passes on real processes.

**Cost.** None.

**Tried and failed.** At first the metric went by the best chain that `ca.crt` allowed. An independent review renewed the intermediate there alone, and it showed a year while the chain that was sent had 30 s. Now all that is sent counts too.
