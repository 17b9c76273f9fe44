# A folder that had joined no cluster was too old for the next build

**Found by** `TestAClusterRollsForwardBackAndForwardAndNoClientGetsAnError`, as soon as there was a format 10. That test fails without the fix.

**How it showed.** An old build was started on an empty folder, and an upgraded cluster refused it. The new build then refused the folder.

**Cause.** A new folder is labelled with the oldest format that its build speaks, which the next build does not speak.

**Fix.** A folder that has joined no cluster holds nothing, and takes the oldest format of whichever later build opens it. That costs nothing.
