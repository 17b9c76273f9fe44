# A cart that got `TRYAGAIN` spent its hold

**How it showed.** One line met a full disk. On the other key the hold was then `RELEASED`.

**Found by.** An independent review of disks.

**Cause.** A line took the undoing of a withdrawn change for a release.

**Fix.** From format 10 that write says what it is, and the key forgets a hold that the change alone had used.

**Test.** `TestAChangeThatMetAFullDiskLeavesItsHoldAsItWas`.
