# A refused transfer left a key in a mirror

**How it showed.** `RANGE` listed a key that then vanished without an event.

**Found by.** An independent review of retail work.

**Cause.** Reads showed a credit's provisional row.

**Fix.** Scans and `EXISTS` leave it out.

**Test.** `TestACreditThatIsUndecidedShowsNoKey`.
