# An undo reversed keys that the Go client had counted since

**Found by** an independent review of backups.

**How it showed.** An import set keys from 10 to 100, and a `StockLoad` then found some of them right. `larch undo` took all of them back to 10, with "0 skipped".

**Cause.** Of the rows that a load confirmed, only the first had an event. The undo learned of the rest from the records of `larch import`, and another program's load has none.

**Fix.** From format 10, a load is what its name promises, a stock-take of each key: every count that it confirms has a `set` event. Only `larch import`, which keeps a record, marks its loads as quiet.
If an undo meets a quiet load that no record accounts for, it skips every key from that load's event on. That covers a deleted record and a cluster of format 9, but only if the event lies among the undone import's keys.

**Tests.** `TestEachCountThatALoadConfirmsHasAnEventUnlessTheLoadIsQuiet` and `TestUndoLeavesWhatAProgramsLoadHasCounted`.

**Cost.** A program that loads unchanged counts, or the last release's `larch import`, now adds about 35 bytes of history for each.

**Not chosen.** Events for an import's unchanged rows too would be simpler, but a nightly file would flood the feed and the backups. Judging by the one event alone misses a load that begins before the undone import's first key.
