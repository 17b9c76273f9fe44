# A restore to a time lacks earlier writes (open)

**Found** by an independent review of backups: `restore --to` succeeded with 22 of 100 confirmed deliveries.

**Cause.** Nodes that return early from an outage give a late write an old logical time, and every range is cut just before that.

**Not fixed.** This plan is only argued. Cut each range before its own first later change, and then drop whatever follows a dropped change of the same cart, load or leap.
Have each range tell a sweep its newest logical time, and date a stretch by the start of the last sweep whose times it has passed.

**Test.** TestATimeBeforeAnOutageHasEveryEarlierWrite is expected to fail.
