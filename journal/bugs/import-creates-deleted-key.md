# An import created a key again that was deleted while it ran

**Found by** the author of [the check for new keys](../import-is-told-or-refuses.md).

**Cause.** The keys were looked up before the first row was sent, and a load then set whatever it was given.

**Fix.** From format 12, an import without `--create` marks its loads as `KnownLoad`, and the range refuses each row whose key holds nothing. The row is named, the others go in, and the run fails.
The look-up stays, since it alone can refuse a wrong file whole. The importer sends the mark only once a range says that it has format 12, because an older one would give every confirmed row an event.

**Cost.** One more read for each run.

**Test.** `TestAKeyThatIsDeletedDuringAnImportIsNotCreatedAgain`.
