# A log that had lost its oldest segment passed for whole

**How it showed.** After a crash of the machine, a lone replica served 100 where 40 had been confirmed. Its oldest segment had been deleted, and the later ones held only other ranges.

**Found by.** An independent review of upgrades and disks.

**Cause.** Only the mark said where the log must begin, and a crash erases the mark.

**Fix.** The name of an empty file, `log/from-N`, says it too. It is renamed before any segment is retired. A folder whose log begins later is amnesiac, as it is by the mark.
A record inside the log was rejected: it needs space just when a full disk is to be relieved, and it goes stale under d5ea168d. That build deletes the file as it starts, so a roll back and forward raises no false alarm.

**Test.** A case of `TestNoCrashForgetsALoss`.

**Cost.** A rename and a sync of the folder for each burst of retired segments, off the path of writes.
