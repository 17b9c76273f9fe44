# A write in doubt could end as `ERR`

**How it showed.** By reading: `ERR` promises that nothing changed.

**Found by.** An independent review of the clients.

**Cause.** The router passed on `Invalid` for a later copy, whatever had become of an earlier one.

**Fix.** The call ends as `UNKNOWN`.

**Test.** A case of `TestOutcomes`.
