# A late copy of an operator's command undid a later one

**How it showed.** A token was rotated while one seed's write was delayed. The new token was then revoked, or a revoked one came back.

**Found by.** An independent review of the operator's tools.

**Cause.** The request goes to a second seed after 100 ms, and named no version. The slow seed judged it again against the newer record.

**Fix.** The command asks for the record's next epoch, and its change applies only at that. A node judges no request a second time against another token. More of the kind were found by reading: a late note made the last backup look older, and a late split or merge could undo its opposite. Those now name the epoch of the range, which the node checks when it takes them.

**Cost.** One more round trip. Nodes of the last release ignore the epoch.

**Test.** `TestALateCopyChangesNoLaterTokenOfItsName`, `TestALateNoteDoesNotAgeTheLastBackup`, `TestALateSplitDoesNothingOnceItsRangeHasChanged`.
