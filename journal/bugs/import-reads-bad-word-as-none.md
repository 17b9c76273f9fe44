# An import took an unreadable note of a recovery for none

**Found by** an independent review of the design. The key that says which recovery the operator has settled is an ordinary value, and anything but a number was read as zero.
For a range of format 9 that key is also the only note of a loss, so a mistyped `larch put` ended the guard against reruns.

**Fix.** The import fails, and says what the key holds and how to mend it. Space around the number, as from `echo`, is allowed.

**Test.** `TestAWordOnARecoveryThatCannotBeReadIsNotTakenForNone`.
