# A restore brought back ids that an idle range had forgotten

**Found by** an independent review of backups, from a limit that [an earlier fix](restore-revives-sale-receipts.md) had accepted.

**How it showed.** Under `backup --follow`, a range forgot an id and a cart's name, and took no write afterwards. Once restored, both had their old answers again, and a new delivery under that id added nothing.

**Cause.** A restore took over a notice of forgetting only if a change of its range followed. That was meant to keep `--to` from forgetting what the range forgot after the time, but it also dropped every last notice.

**Fix.** The cutoff already judges a notice as it does any change. One that it keeps now counts. One that it leaves out still counts if a kept change follows, which may rest on it.

**Not covered.** Formats 9 and 10 record no notices. Their backups remember such ids for longer, as the contract allows.

**Test.** `TestWhatAnIdleRangeHasForgottenIsNotRestored`.
