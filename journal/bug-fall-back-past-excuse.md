# A node that fell back to its old machine made a majority with an excused one

**How it showed.** B moved to another machine while A was cut off. `larch recover --excuse` promised no loss, and B and C took writes. C died, B fell back to the machine that had kept its mark, and A and B served without those writes.

**Found by.** [An independent review](histories-checked.md). A second one showed that it was not impossible to mend, as we had claimed.

**Cause.** The excuse took a move for a reboot. Only a reboot erases the old mark.

**Fix.** The label records the machine, by `/etc/machine-id`. While a folder that has changed machines has yet to catch up, `--excuse` alone is refused. It takes the operator's word that the old machine is off.

**Test.** Scenario `fall-back-past-excuse`. It was not run on two real machines.

**Open.** The loss remains if that word is false, or if the two machines have the same id or none. `known-issue-fall-back-past-excuse` is expected to fail.
