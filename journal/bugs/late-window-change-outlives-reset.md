# A late change of the id window followed a later one that kept its value

**How it showed.** By reading: a change gets no answer, its operator sets the old value again, and the first then lands.

**Found by.** [Mending its kin](late-token-copy-undoes-rotation.md).

**Cause.** Setting the value in force wrote nothing, so the version stayed.

**Fix.** From format 10 each change first stores its intent in a record of its own, which raises the version. The intent names the one reading that the change may replace. A later change that finds that reading still in force replaces it, and so bars a write that is already on its way to the directory.

**What failed.** Counting every setting as a change of the count stops forgetting for ten ticks, so a tool that keeps applying its settings would have kept every id for ever.

**Cost.** One more read and write of the directory for each setting.

**Test.** `TestALateCopyOfASettingLosesToALaterChangeThatKeptTheValue`, `TestNoStepOfAChangeLandsAfterTheOldWindowWasSetAgain`.
