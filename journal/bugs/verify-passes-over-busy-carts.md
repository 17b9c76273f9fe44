# `larch verify` passed over carts that were busy

**How it showed.** A line that differed from its record was not reported if the cart was in the midst of a change each time that it was read. `verify` then succeeded.

**Cause.** A difference counts only between two reads that find the record at rest. The audit returned the other lines as unclear, and only the mending of carts looked at those.

**Fix.** `verify` audits just those lines again until each has been seen to agree or to differ. If none has become clear for `--timeout`, it names the rest and fails.
Lines that become unclear meanwhile are ignored, since traffic makes new ones for ever, and the first audit has seen them agree.

**Test.** `TestVerifyChecksABusyCartAgainOrNamesIt`.
