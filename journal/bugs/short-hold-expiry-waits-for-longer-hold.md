# A hold's expiry reached the feed up to 50 s late, behind a longer hold on its key

**Found by** an independent review of expiry, on real processes. 377cd68f has it too.

**How it showed.** A key had a hold of 55 s, and then one of 15. The feed said that it was back in stock 38 s after the shorter had run out. Reads were right meanwhile.

**Cause.** The driver had an appointment for the longer hold. A survey found the key to be due sooner, and the driver dropped that finding, since the key had an appointment.

**Fix.** An earlier finding replaces the appointment.

**Test.** `TestAKeyIsSettledForAHoldThatIsDueBeforeItsAppointment`.
