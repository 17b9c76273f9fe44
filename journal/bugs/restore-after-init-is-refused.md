# A restore straight after `larch init` is sometimes refused (open)

**Found by** an independent review of expiry, on real processes with crowded cores: in 2 of 16 tries, and in 1 of 14 with 377cd68f. After a wait of 3 s, none of 9 failed.

**How it shows.** `larch init` has succeeded, and `larch restore` says that the cluster is still being founded. Nothing is harmed, and a second try works.

**Cause, by reading.** A restore goes by the copies of the directory in the nodes' folders, and none has the cluster's settings yet. `larch init` waits only for every range to have a leader.

**Not tried.** A running node could report its directory from memory, or `larch init` could wait until one copy has been saved.

**Test.** None.
