# Once production had been recovered, an older staging copy was no longer known for one

**How it showed.** A staging cluster was made from one folder with `recover`. Production later lost two nodes of six, and some of its ranges were recovered. The staging node was then given production's `--join`, and 9 keys of 20 took staging's values.

**Found by.** An independent attack on the fixes of `larch recover`.

**Cause.** A node whose directory was of an earlier generation bore no [trace](staging-folder-rewrites-production.md) at all, though its reform was still later than the ranges that production had not needed to reform.
And the one replica that it showed was judged by its own keys alone.

**Fix.** That replica stands for the whole reform. It is news if the cache has no range of that very generation, and any of an earlier one (`Directory.isNews`). Such news is a trace, however old the directory that comes with it.

**Test.** `TestAnOlderCopyIsStillKnownAfterTheClustersOwnReform`.

**Cost.** If two runs of `recover` went on from different nodes, and the later did not reform every range, a node that moved or joined on the earlier one's side is turned away. Empty its folder.

**Tried and failed.** By reading: showing every reformed replica would not fit in a connection's greeting.
