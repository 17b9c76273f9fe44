# A late change of the id window can follow a later one that kept its value

**How it showed.** By reading: a change gets no answer, its operator sets the old value again, and the first then lands.

**Found by.** [Mending its kin](bug-late-token-copy-undoes-rotation.md).

**Cause.** Setting the value in force writes nothing, so the version stays.

**Fix.** None yet. The window needs a version apart from `Reading.Since`.

**What failed.** Counting it as a change stops forgetting for ten ticks, so a tool that keeps applying its settings would have kept every id for ever.

**Test.** `TestALateCopyOfASettingLosesToALaterChangeThatKeptTheValue`, which is expected to fail for this setting.
