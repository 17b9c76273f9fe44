# A cart with a sold-out line was told `OK`

**Found by.** An independent review of the clients, under load with kills and pauses. No release had it.

**How it showed.** A line's leader paused, and a second `ReserveCart` of the same hold timed out. The first then succeeded, and held nothing.

**Cause.** [A reserve's answer is stored](granted-cart-told-mismatch.md) when a later version passes it. The test for that was also true of any command that was answered while the reserve
was undecided: an abandoned claim, or an adjustment with the cart's name. So the previous version's answer was stored, and the router's next copy got it.

**Fix.** Only a command that finds the record settled can pass a version. `Record.Outcome` now asserts that its record is settled. It costs nothing.

**Test.** `TestNoOtherCommandAnswersAReserveThatIsUndecided`.
