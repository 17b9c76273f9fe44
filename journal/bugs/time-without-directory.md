# Cluster time went unrecorded while the directory had no majority, and a sleeper's write then applied twice

**How it showed.** For three id windows the directory had no majority, and the other range was only read. Every machine restarted while a Go client slept with a delivery in hand. It was repeated meanwhile, and counted twice.

**Found by.** Mending [suspended-node-after-outage](suspended-node-after-outage.md).

**Cause.** A sleeper allows for the others' silence, and for a quarter of a window more. That relied on the directory's entries, which need a majority, and which other nodes may not hear after a restart.

**Fix.** Each node records cluster time in its own log, whenever that has moved by a quarter of a window (`datadir/time.go`). Without a reboot it adds the time since, and loses none. The directory no longer makes entries for this.

**Test.** Scenario `time-without-directory`, which catches the mutant `idle-cluster-time-not-recorded`; `TestAReadingOutlastsItsSegment`.

**Cost.** An idle node syncs its log four times in a window. The log has a new kind of record.

**Tried and failed.** Nothing.
