# A data folder that already existed kept a loose mode

**How it showed.** By reading: only a folder that the node made itself was closed to other users. Its small files hold the hashes of tokens, and now the log's salt.

**Cause.** The mode was given only to `mkdir`.

**Fix.** A node takes all rights from others, and the right to write from the group. If it cannot, or if the folder holds other programs' folders, as `/var/lib` does, it says so and does not start.

**Test.** `TestADataFolderThatExistsIsClosedToOthersUnlessItIsShared`.

**Cost.** On a loose volume that belongs to another user, `--data` must name a folder inside it.

**Tried and failed.** Nothing.

**Found by.** An independent review.
