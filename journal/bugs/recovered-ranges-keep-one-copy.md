# After two regions were lost, each range kept one copy

**How it showed.** `larch recover` in the last region, which had three nodes, left every range on one of them. `status` said that one more loss could stop none. One disk then lost confirmed counts.

**Found by.** An independent review of regions and rules, on real processes.

**Cause.** `widen` looked only in the leader's copysets, whose other nodes were all in the lost regions. `status` counted only the ranges that had a voter in a lost region.

**Fix.** `widen` takes any nodes in service, the least crowded region and zone first. It also replaces a dead voter that an operator drains, which had waited for the other dead nodes of its zone to be given up. `status` counts all ranges.

**Test.** `TestRepairNeverWedges`, and the mutant `recovered-range-keeps-one-copy`.
