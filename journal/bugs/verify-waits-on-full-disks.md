# `larch verify` ran for five minutes in silence if a range could take no entry

**How it showed.** Another program had filled two disks of three to the last byte. `larch verify --timeout 5s` printed nothing for 300 s.

**Found by.** An independent review of the operator's tools.

**Cause.** A checksum begins with an entry, which could not commit. The leader waited for that without a limit, and the command [gives up early only on a node that is silent](verify-ignores-timeout.md).

**Fix.** The leader gives a checksum up if its entry has not committed in 10 s, and says so. That holds for the routine comparisons too.

**Test.** `TestAChecksumIsGivenUpIfItsRangeTakesNoEntries`, which failed before.

**Cost.** None. **Tried and failed.** Nothing.
