# A restore to a time lacked earlier writes

**Found** by an independent review of backups. `restore --to` succeeded with 22 of 100 confirmed deliveries.

**Cause.** Nodes that return early from an outage give a late write an old logical time, and every range was cut just before that.

**Fix.** Each key is cut by its changes' own wall times, and whatever rests on a change that is left out goes too: `archive/cutoff.go` lists the rules.
We first planned to drop all that follows a dropped change of the same cart. But a cart's lines are not each other's causes, so that would have lost
confirmed writes on the other lines' keys. A line goes only with the step that it carries out.
It costs one more reading of the last stretches when early and late changes overlap, which was not timed.

**Test.** TestATimeBeforeAnOutageHasEveryEarlierWrite, TestACutoffLeavesOutWhatIsLateAndWhatRestsOnThat and TestRestoresToRandomTimesAcrossOutages.
That last test needs room on the disk. Of 105 runs, nine at a time on one core, it failed in just the four during which another program had filled it: the restore rightly refused.
