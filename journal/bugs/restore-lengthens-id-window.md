# A restore changes the id window, which only `config set` should (open)

**Found by** an independent review of the promises. A cluster with a window of an hour has one of three after a restore of a backup that had three.

**Cause.** The backup's callers were promised three hours in which to repeat a command, and the new cluster's operator that its hour would stand. A cluster has one window, so one promise gives way.

**What was tried.** Where the last release kept the shorter window, a repeated delivery counted twice. To refuse the restore until the operator has run `config set` would end in the same window,
and would stop a documented procedure in the midst of a disaster. A longer window gives no wrong answer, since ids are remembered for at least the window. It only takes more disk.
So the restore still lengthens it, and now says so.

**Test.** `TestKnownIssueARestoreChangesTheIDWindow` is expected to fail.
