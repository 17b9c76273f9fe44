# A lone replica with a damaged log served nothing, and there was "nothing to recover"

**How it showed.** With `--replicas 1`, one bad byte in the log stopped every range for good.

**Cause.** The replica waited, but had no other member to name, so it looked like one that is about to be elected. `recover` passed over those in silence.

**Fix.** It names its own node, `status` says that it has lost writes, and `recover` reforms it. `recover` now lists every range without a leader, and fails if it has no remedy for one.

**Test.** The scenario `recover-lone-replica`, and the mutant `lone-replica-hides-its-wait`.

**Cost.** None.

**Found by.** An independent review.
