# At a restore of all nodes, those with the later backups were taken for copies

**How it showed.** Six nodes were restored, the directory's three from earlier backups than the others. In 6 restores of 23, some of the others stood by on their own folders.

**Found by.** An independent attack on [the fix by stays](copy-in-originals-place.md), which caused it.

**Cause.** A stay that the directory lacked was proof if the node's ranges were served without it. But a directory that was put back lacks the later backups' stays, and may need none of those nodes.

**Fix.** That rule is gone. A stay is proof only to a listener that has seen the node go further than that folder.

**Test.** `TestADirectoryThatWasPutBackHearsALaterFolder`.

**Cost.** [Listeners that have all restarted since the original stopped](copies-come-home.md) believe a copy again.

**Tried and failed.** By reading: to ask that the node have some range would still turn away one whose ranges have a majority without it.
