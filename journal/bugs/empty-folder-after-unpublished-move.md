# An empty folder succeeded a node that had just taken a range's only replica

**Found by.** The log of a test of `larch recover`, once that command had begun to wait for 30 s.

**How it showed.** With one replica, a node started on an empty folder a moment after ranges had moved to it, and was admitted
though those were not served. Its real disk then counted as an old copy, and the ranges stayed down.

**Cause.** The seed read only the ranges that the directory had on that node, and the moves had yet to be published.

**Fix.** With one replica it reads every range that the directory lists.

**Test.** Scenario `empty-folder-after-unpublished-move`.

**Cost.** With one replica, an emptied node waits while any range is down, even another node's.
